package transport

import (
	"math"
	"time"

	"github.com/hopcopy/hopcopy/internal/dataplane/pacing"
)

// minLimitChange is the relative change of a sender's limit that is worth a frame.
const minLimitChange = 0.02

// limitSenders is called at every tick. It divides the ingress among the sessions that have credit and cross a network.
func (i *ingress) limitSenders(peers *peerTable, now time.Time) {
	elapsed := now.Sub(i.divisionTime)
	if elapsed < pacing.IngressInterval-tickInterval/2 {
		return
	}
	i.divisionTime = now
	var sessions []*inboundSession
	var senders []*pacing.Sender
	for _, p := range peers.byID {
		s := p.inbound
		if s != nil && s.crossesNetwork && s.unusedCredit+s.partialChunkBytes+s.sender.ReceivedBytes > 0 {
			sessions = append(sessions, s)
			senders = append(senders, &s.sender)
		}
	}
	i.capacity.DivideCapacity(senders, elapsed)
	for _, s := range sessions {
		if limit := min(s.sender.Limit, maxQuantity); math.Abs(limit-s.sentLimit) > minLimitChange*limit {
			s.sentLimit = limit
			s.sendFrame(frameRateLimit, uint64(limit))
		}
	}
}
