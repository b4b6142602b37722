package transport

// Opening a lane takes a round trip on every hop, which a saturated link never makes up. At the start of a job, a hello
// therefore claims credit that any lane may use until its own arrives. The leader keeps the claims far below the
// receiver's pool. A receiver without capacity refuses the session, and the next session claims nothing. See
// journal/ramp-and-tail.md.

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

const (
	// initialLane replaces the lane of a chunk that uses initial credit. No tree is as high as its rank.
	initialLane          = math.MaxUint32 - 1
	initialCreditTimeout = 5 * time.Second
)

// claimInitialCredit charges size to a closed account, which is never refilled.
func (p *creditPool) claimInitialCredit(senderID string, size units.Bytes) error {
	key := accountKey{senderID, initialLane}
	if freeBytes := p.capacity - p.chargedBytes; size > freeBytes || p.accounts[key] != nil {
		return fmt.Errorf("initial credit of %d bytes is repeated or exceeds the %d free bytes", size, freeBytes)
	}
	p.accounts[key] = &account{accountKey: key, grantedBytes: size}
	p.updateCharge(p.accounts[key])
	return nil
}

// takeInitialCredit locks the mutex, and returns what the hello of the connection with index claims.
func (s *outboundSession) takeInitialCredit(index uint16) uint32 {
	if index > 0 || s.id > 1 {
		return 0
	}
	s.peer.mutex.Lock()
	defer s.peer.mutex.Unlock()
	s.initialCredit = units.Bytes(s.peer.link.initialCredit)
	return s.peer.link.initialCredit
}

// debitCredit charges a chunk to its lane, or else to initialLane, and returns which.
func (s *outboundSession) debitCredit(lane uint32, request *chunkRequest) uint32 {
	if credit := s.lanes[lane]; credit.availableBytes >= request.bodySize {
		credit.availableBytes -= request.bodySize
		return lane
	}
	s.initialCredit -= request.bodySize
	binary.BigEndian.PutUint32(request.suffix[len(request.suffix)-chunkTrailerBytes:], initialLane)
	return initialLane
}

// expireInitialCredit is called at every tick. It returns the credit that is still unused after initialCreditTimeout.
func (s *outboundSession) expireInitialCredit() {
	s.age += tickInterval
	if s.initialCredit > 0 && s.age >= initialCreditTimeout {
		s.deferFrame(frameCloseLane, initialLane, uint64(s.initialCredit))
		s.initialCredit = 0
	}
}
