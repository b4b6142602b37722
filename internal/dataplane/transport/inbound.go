package transport

import (
	"fmt"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/pacing"
)

// progressInterval is how long a data connection may receive part of a fragment before the sender is told.
const progressInterval = stallTimeout / 5

// An inboundSession is the receiving end of a session.
type inboundSession struct {
	control
	readers    map[uint16]*fragmentReader
	assemblies map[uint16]*assembly
	aborts     map[uint16]abort
	// unusedCredit is summed over lanes. It bounds allocation, because a chunk's lane is known only when it is
	// complete.
	unusedCredit        units.Bytes
	partialChunkBytes   units.Bytes
	partialMessageBytes units.Bytes
	confirmDelay        time.Duration
	// flushTime is when the last timer of sendFrameSoon fires.
	flushTime time.Time

	// crossesNetwork is true once a data connection was TCP over a network. The sender then gets limits.
	crossesNetwork bool
	sender         pacing.Sender
	sentLimit      float64
}

func newInboundSession(p *peer) *inboundSession {
	s := &inboundSession{
		control:    newControl(p),
		readers:    map[uint16]*fragmentReader{},
		assemblies: map[uint16]*assembly{},
		aborts:     map[uint16]abort{},
	}
	s.sendFrame(framePoolSize, uint64(p.ingress.pool.capacity))
	return s
}

func (s *inboundSession) attachConnection(accepted *connection) error {
	switch index := accepted.hello.connectionIndex; {
	case index == 0 && s.connection == nil:
		s.unusedCredit = units.Bytes(accepted.hello.initialCredit)
		if s.unusedCredit > 0 {
			if err := s.peer.ingress.pool.claimInitialCredit(s.peer.id, s.unusedCredit); err != nil {
				s.end(err)
				return err
			}
		}
		s.peer.connector.joins.allowJoins(s.ctx, accepted)
		s.start(accepted, s.handleFrame, s.end)
	case index > 0 && index <= maxDataConnections && s.readers[index] == nil:
		s.readers[index] = &fragmentReader{session: s, connection: accepted, index: index}
		s.crossesNetwork = s.crossesNetwork || accepted.socket.CrossesNetwork()
		s.peer.startTask(s.readers[index].readFragments, s.end)
	default:
		return fmt.Errorf("%w: connection index %d is repeated or out of range", errProtocol, index)
	}
	return nil
}

// attributeTraffic bills the connections to the peer's region, once a topology has named it. A peer is not trusted to.
func (s *inboundSession) attributeTraffic() {
	if s.peer.link == nil {
		return
	}
	if s.connection != nil {
		s.connection.socket.SetRegion(s.peer.link.region)
	}
	for _, r := range s.readers {
		r.connection.socket.SetRegion(s.peer.link.region)
	}
}

func (s *inboundSession) handleFrame(f frame) error {
	pool := &s.peer.ingress.pool
	key := accountKey{s.peer.id, f.getLane()}
	size := units.Bytes(f.fields[1])
	switch f.kind {
	case frameOpenLane:
		s.confirmDelay = min(time.Duration(f.fields[3])/confirmDelayDivisor, maxConfirmDelay)
		pool.openLane(key, laneParameters{size, float64(f.fields[2]), time.Duration(f.fields[3])}, s)
		return nil
	case frameCloseLane:
		s.unusedCredit -= size
		return pool.closeLane(key, size)
	case frameReturn:
		s.unusedCredit -= size
		return pool.returnCredit(key, size)
	case frameAbort:
		return s.handleAbort(f)
	default:
		return fmt.Errorf("%w: frame type %d from a sender", errProtocol, f.kind)
	}
}

// sendFrameSoon sends a frame with the next urgent one or message, or after confirmDelay.
func (s *inboundSession) sendFrameSoon(kind frameType, fields ...uint64) {
	s.deferFrame(kind, fields...)
	if s.confirmDelay <= 2*flushDelay {
		s.wakeWriter.notify()
	} else if now := time.Now(); !now.Before(s.flushTime) {
		s.flushTime = now.Add(s.confirmDelay)
		time.AfterFunc(s.confirmDelay, s.wakeWriter.notify)
	}
}

func (s *inboundSession) grantCredit(lane uint32, size units.Bytes) {
	s.unusedCredit += size
	s.sendFrameSoon(frameCredit, uint64(lane), uint64(size))
}

func (s *inboundSession) reclaimCredit(lane uint32, size units.Bytes) {
	s.sendFrame(frameReclaim, uint64(lane), uint64(size))
}

func (s *inboundSession) recallCredit(lane uint32) { s.sendFrame(frameRecall, uint64(lane)) }

// pollProgress reports whether bytes arrived on any connection since the last tick. It also tells
// the sender about connections that are too slow to complete a fragment, so that they do not time out.
func (s *inboundSession) pollProgress() bool {
	hasProgress := s.pollControlProgress()
	for _, r := range s.readers {
		if r.connection.pollProgress() {
			hasProgress = true
			r.hasUnreportedBytes = true
		}
		if r.hasUnreportedBytes {
			r.unreportedTime += tickInterval
			if r.unreportedTime >= progressInterval {
				r.reportProgress(frameProgress)
			}
		}
	}
	return hasProgress
}

// end closes the connections and frees all credit except that of delivered chunks. It is idempotent.
func (s *inboundSession) end(cause error) {
	if s.peer.inbound != s {
		return
	}
	s.peer.inbound = nil
	s.cancel()
	for _, a := range s.assemblies {
		a.body.Release()
	}
	clear(s.assemblies)
	s.peer.ingress.pool.closeSender(s.peer.id)
	s.peer.logger.Debug("inbound session ended", "peer", s.peer.id, "cause", cause)
}
