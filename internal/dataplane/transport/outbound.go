package transport

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/pacing"
)

const (
	// transitSlack is the part of the transit time that absorbs scheduling jitter.
	transitSlack = 100 * time.Millisecond
	// These bound the terms of the transit time that come from one handshake and from a tiny planned rate.
	maxMeasuredRoundTripTime = time.Second
	maxSerializationTime     = time.Second
)

// An outboundSession is the sending end of a session.
type outboundSession struct {
	control
	id     uint32
	remote endpoint
	// poolBytes is the receiver's BufferBytes, or maxQuantity until it is known.
	poolBytes units.Bytes
	// roundTripTime is the duration of the fastest TCP or TLS handshake.
	roundTripTime time.Duration

	// writers[i] has connection index i+1. Only the first stripeWidth get new fragments.
	writers        []*fragmentWriter
	stripeWidth    int
	transfers      map[uint16]*transfer
	lastTransferID uint16
	// assigningCount is the number of transfers in the egressQueue.
	assigningCount int
	lastAssignTime time.Time
	// limitBytesPerSecond is zero until the receiver has set it. limitSchedule paces the chunks at it.
	limitBytesPerSecond float64
	limitSchedule       pacing.Schedule

	// lanes holds the open lanes.
	lanes map[uint32]*laneCredit
	// initialCredit is the unused part of the hello's claim.
	initialCredit units.Bytes
	age           time.Duration
	// unreleasedBytes counts chunks that are in flight, or that the receiver has not finished.
	unreleasedBytes units.Bytes
	// unreleasedByLane divides them by lane modulo laneKeyCount.
	unreleasedByLane map[uint32]units.Bytes
	// inFlightBytes counts chunks that are dispatched and not confirmed.
	inFlightBytes units.Bytes
	// undeliveredBytes counts their payload and headers, less the fragments that the receiver has reported.
	undeliveredBytes     units.Bytes
	deliveryRate         rateEstimator
	lastDispatchSequence uint64
	lastChunkBytes       units.Bytes
	// unsentBytes is an estimate as of lastDispatchTime.
	unsentBytes      float64
	lastDispatchTime time.Time
}

// A laneCredit is a sender's view of an open lane.
type laneCredit struct {
	laneParameters
	availableBytes units.Bytes
}

func dialSession(p *peer) *outboundSession {
	p.lastOutboundID++
	s := &outboundSession{
		control:       newControl(p),
		id:            p.lastOutboundID,
		remote:        p.getEndpoint(),
		poolBytes:     maxQuantity,
		roundTripTime: maxMeasuredRoundTripTime,
		transfers:     map[uint16]*transfer{},
		lanes:         map[uint32]*laneCredit{},

		unreleasedByLane: map[uint32]units.Bytes{},
	}
	s.startDial(0, func(established *connection) { s.start(established, s.handleFrame, s.end) })
	return s
}

// startDial dials in the background, and calls attach with the mutex held. The session's timers bound the dial.
func (s *outboundSession) startDial(connectionIndex int, attach func(*connection)) {
	s.peer.goroutines.Go(func() {
		established, roundTripTime, err := s.dialConnection(uint16(connectionIndex))
		s.peer.mutex.Lock()
		defer s.peer.mutex.Unlock()
		if err != nil {
			s.end(err)
		} else if s.peer.outbound == s {
			s.roundTripTime = min(s.roundTripTime, roundTripTime)
			attach(established)
			s.peer.flushMessages()
			s.peer.link.dispatchChunks()
		}
	})
}

// dialConnection performs I/O. It returns a connection that lasts as long as the session, and a sample of the
// round-trip time.
func (s *outboundSession) dialConnection(
	index uint16,
) (established *connection, roundTripTime time.Duration, err error) {
	startTime := time.Now()
	stream, err := s.peer.connector.dialSocket(s.ctx, s.remote)
	if err != nil {
		return nil, 0, err
	}
	connectTime := time.Now()
	if index == 0 || s.peer.connector.hasTLSPayload {
		established, err = s.peer.connector.writeHello(stream, s.remote, func() helloMessage {
			return helloMessage{s.id, index, s.takeInitialCredit(index)}
		})
		return established, time.Since(connectTime), err
	}
	if err := waitForEvent(s.ctx, s.established); err != nil {
		return nil, 0, err
	}
	established, err = s.connection.writeJoin(stream, index)
	return established, connectTime.Sub(startTime), err
}

// computeTransitTime returns a generous bound on the time from dispatch to confirmation without
// congestion. It exceeds the real time, so a window of rate * transit time lets the rate grow.
func (s *outboundSession) computeTransitTime() time.Duration {
	l := s.peer.link
	transitTime := 2*max(l.roundTripTime, s.roundTripTime) + transitSlack
	if rate := l.computeRatePerPeer(); rate > 0 {
		stripeBytes := max(units.Bytes(s.computeMinStripeBytes()), s.peer.egress.maxChunkBytes)
		transitTime += min(units.ConvertSeconds(float64(stripeBytes)/rate), maxSerializationTime)
	}
	return min(transitTime, maxTransitTime)
}

// isCongested reports whether the undelivered bytes exceed the bandwidth-delay product by at least size.
// A further chunk would only wait in a socket, where it cannot be steered to another peer.
func (s *outboundSession) isCongested(size units.Bytes) bool {
	return s.undeliveredBytes >= s.deliveryRate.predictTransitBytes(s.peer.egress.maxChunkBytes)+size
}

// openLane asks for credit, unless the lane is open with at least chunkBytes and the planned rate.
func (s *outboundSession) openLane(lane uint32, chunkBytes units.Bytes) *laneCredit {
	credit := s.lanes[lane]
	rate := s.peer.link.computeRatePerPeer()
	if credit == nil {
		if len(s.lanes) == 0 && s.inFlightBytes == 0 {
			// The estimate decayed while the session was idle.
			s.deliveryRate = rateEstimator{}
		}
		credit = &laneCredit{}
		s.lanes[lane] = credit
	}
	if chunkBytes > credit.chunkBytes || rate > credit.plannedBytesPerSecond {
		credit.laneParameters = laneParameters{max(chunkBytes, credit.chunkBytes), rate, s.computeTransitTime()}
		s.deliveryRate.applyPlan(rate, credit.transitTime)
		s.sendFrame(frameOpenLane, uint64(lane), uint64(credit.chunkBytes), uint64(rate), uint64(credit.transitTime))
	}
	return credit
}

// closeLane returns the lane's unused credit, if it is open.
func (s *outboundSession) closeLane(lane uint32) {
	if credit := s.lanes[lane]; credit != nil {
		s.sendFrame(frameCloseLane, uint64(lane), uint64(credit.availableBytes))
		delete(s.lanes, lane)
	}
}

func (s *outboundSession) handleFrame(f frame) error {
	switch f.kind {
	case framePoolSize:
		// The first frame proves that the peer accepted the session.
		s.poolBytes = units.Bytes(f.fields[0])
		s.peer.isFailing = false
	case frameCredit:
		if credit := s.lanes[f.getLane()]; credit != nil {
			credit.availableBytes += units.Bytes(f.fields[1])
		} else {
			s.sendFrame(frameCloseLane, f.fields[0], f.fields[1])
		}
	case frameReclaim:
		if credit := s.lanes[f.getLane()]; credit != nil {
			size := min(units.Bytes(f.fields[1]), max(credit.availableBytes-credit.chunkBytes, 0))
			credit.availableBytes -= size
			s.sendFrame(frameReturn, f.fields[0], uint64(size))
		}
	case frameRelease:
		s.addUnreleasedBytes(uint32(f.fields[1]), -units.Bytes(f.fields[0]))
	case frameRateLimit:
		s.limitBytesPerSecond = float64(f.fields[0])
	case frameRecall:
		s.closeLane(f.getLane())
	case frameFragment, frameProgress:
		return s.recordProgress(int(f.fields[0]), f.kind == frameFragment)
	case frameConfirm:
		t := s.transfers[uint16(f.fields[0])]
		if t == nil || t.queuedCount > 0 || !t.isAborted && t.assignedCount < t.countFragments() {
			return fmt.Errorf("%w: confirmation of unsent transfer %d", errProtocol, f.fields[0])
		}
		s.finishTransfer(t, nil)
		s.peer.redialBackoff.Reset()
	default:
		return fmt.Errorf("%w: frame type %d from a receiver", errProtocol, f.kind)
	}
	s.peer.link.dispatchChunks()
	return nil
}

// handleTick returns an error if the session timed out.
func (s *outboundSession) handleTick(t tick, hasPeerProgress bool) error {
	// A peer that only the leader cannot hear still confirms its chunks.
	if s.peer.isSuspected && s.inFlightBytes > 0 && s.sincePeerRead > 2*heartbeatInterval {
		return fmt.Errorf("%w: the peer is suspected, and silent for %v", errTimeout, s.sincePeerRead)
	}
	s.expireInitialCredit()
	s.deliveryRate.updateEstimate(t.now, s.isCongested(0))
	for i, w := range s.writers {
		if w.connection != nil && w.outstandingBytes == 0 {
			w.timeUntilStall = stallTimeout
		} else if !s.peer.isSilent {
			w.stalledTime += t.timeoutStep
			w.timeUntilStall -= t.timeoutStep
		}
		if w.timeUntilStall < 0 {
			return fmt.Errorf("no progress on data connection %d for %v", i+1, stallTimeout)
		}
	}
	return s.advanceTimers(t, hasPeerProgress)
}

// end closes the connections and fails the transfers in flight. It is idempotent.
func (s *outboundSession) end(cause error) {
	p := s.peer
	if p.outbound != s {
		return
	}
	p.outbound = nil
	s.cancel()
	level := slog.LevelDebug
	if len(s.transfers) > 0 {
		level = slog.LevelInfo
	}
	p.logger.Log(s.ctx, level, "outbound session ended", "peer", p.id, "unconfirmed_transfers", len(s.transfers), "cause",
		cause)
	for _, t := range s.transfers {
		s.finishTransfer(t, fmt.Errorf("%w: session with %s ended: %w", ErrOutcomeUnknown, p.id, cause))
	}
	wasAccepted := s.poolBytes != maxQuantity
	p.scheduleRedial(!wasAccepted || p.isSilent)
}
