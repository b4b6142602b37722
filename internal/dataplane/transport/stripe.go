package transport

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

// maxTransferCount bounds the transfers in flight on a session, and keeps their IDs at two bytes in a frame.
const maxTransferCount = 1 << 14

// batchDuration is the latency that a fast connection accepts for larger writes. See journal/relay-cpu.md.
const batchDuration = 10 * time.Millisecond

const (
	// efficientFragmentBytes keeps the framing of fragments under 0.05%.
	efficientFragmentBytes = 32 << 10
	// Fragments are smaller if the planned rate needs more than maxStripeDuration to send one on each connection,
	// because every hop stores a chunk until its last fragment has arrived. See journal/ramp-and-tail.md.
	maxStripeDuration = 600 * time.Millisecond
	// A fragment is one burst, so on a paced link it takes at most maxBurstDuration, unless it has only minBurstBytes.
	maxBurstDuration = 4 * time.Millisecond
	minBurstBytes    = 64 << 10
	// maxQueuedFragments keeps a connection busy between two assignments.
	maxQueuedFragments = 2
)

// A transfer is a chunk or a large message in flight. Its body is payload followed by suffix.
type transfer struct {
	layout
	session *outboundSession
	// lane is the one whose credit a chunk uses.
	lane uint32
	// sequence is that of a chunk's request, and zero for a message.
	sequence uint64
	// payload is nil for a message. The transfer owns one reference.
	payload *buffer.Buffer
	suffix  []byte
	// onFinish is called once with the mutex held: with nil on confirmation, or when the session ends.
	onFinish func(error)
	// assignedCount is the number of fragments that have a connection, of which queuedCount wait for its writer.
	assignedCount int
	queuedCount   int
	// undeliveredBytes is the transfer's part of the session's.
	undeliveredBytes units.Bytes
	isAborted        bool
}

func (t *transfer) payloadBytes() []byte {
	if t.payload == nil {
		return nil
	}
	return t.payload.Bytes()
}

// sliceBody returns the parts of the payload and of the suffix that lie between the body offsets start and end.
func (t *transfer) sliceBody(start, end int) (payload, suffix []byte) {
	size := len(t.payloadBytes())
	return t.payloadBytes()[min(start, size):min(end, size)], t.suffix[max(start-size, 0):max(end-size, 0)]
}

func (t *transfer) appendBody(output []byte, start, end int) []byte {
	payload, suffix := t.sliceBody(start, end)
	return append(append(output, payload...), suffix...)
}

type fragment struct {
	transfer *transfer
	index    int
	size     int
}

// A fragmentWriter is the sending end of a data connection.
type fragmentWriter struct {
	// connection is nil until it is established.
	connection      *connection
	wake            signal
	queuedFragments []fragment
	isWriting       bool
	// sentFragments were taken for writing, and the receiver has not reported them.
	sentFragments []fragment
	// outstandingBytes counts queued and sent fragments. Socket and proxy buffers hide a slow
	// connection from Write, so only the receiver's reports reduce it.
	outstandingBytes   int
	lastAssignSequence uint64
	// stalledTime is the time with bytes outstanding since the last report, and serviceTime its moving average.
	stalledTime time.Duration
	serviceTime time.Duration
	// The session ends when timeUntilStall passes without a report.
	timeUntilStall time.Duration
}

// estimateLoad returns a value proportional to the time that the outstanding bytes and size more need to arrive.
func (w *fragmentWriter) estimateLoad(size int) float64 {
	return float64(w.outstandingBytes+size) * (max(w.serviceTime, w.stalledTime/2) + tickInterval).Seconds()
}

// isBlocked reports whether the socket has stopped accepting writes.
func (w *fragmentWriter) isBlocked() bool {
	return len(w.queuedFragments) == maxQueuedFragments && w.isWriting
}

// resizeStripe sets the number of data connections in use. Surplus connections stay open, which costs nothing.
func (s *outboundSession) resizeStripe(width int) {
	s.stripeWidth = width
	for len(s.writers) < width {
		w := &fragmentWriter{wake: newSignal(), timeUntilStall: stallTimeout}
		s.writers = append(s.writers, w)
		s.startDial(len(s.writers), func(established *connection) {
			w.connection = established
			w.stalledTime = 0
			s.peer.link.crossesNetwork = s.peer.link.crossesNetwork || established.socket.CrossesNetwork()
			tuneSocket(established.socket.Conn.Conn, s.computeBatchBytes()/width)
			s.peer.startTask(func() error { return s.writeFragments(w) }, s.end)
		})
	}
}

// computeBatchBytes returns what the whole stripe sends in batchDuration at the planned rate.
func (s *outboundSession) computeBatchBytes() int {
	return int(min(s.peer.link.computeRatePerPeer()*batchDuration.Seconds(), maxBodyBytes))
}

// computeMinStripeBytes returns the size of one fragment for each connection, unless chunks or batches are larger.
func (s *outboundSession) computeMinStripeBytes() int {
	size := s.stripeWidth * efficientFragmentBytes
	if rate := s.peer.link.computeRatePerPeer(); rate > 0 {
		return min(size, int(rate*maxStripeDuration.Seconds()))
	}
	return size
}

// computeMaxStripeBytes divides a body that takes longer than maxStripeDuration into several fragments per connection.
// With one or two each, some connections would be idle for half of its transfer.
func (s *outboundSession) computeMaxStripeBytes() int {
	if rate := s.peer.link.computeRatePerPeer(); rate > 0 {
		return max(2*s.stripeWidth*efficientFragmentBytes, int(rate*maxStripeDuration.Seconds()))
	}
	return maxBodyBytes
}

func (s *outboundSession) selectFragmentExponent(bodySize int) int {
	stripeBytes := max(min(bodySize, s.computeMaxStripeBytes()), s.computeBatchBytes(), s.computeMinStripeBytes())
	preferredBytes := stripeBytes / s.stripeWidth
	if rate := s.peer.link.pacer.GetBytesPerSecond(); rate > 0 {
		preferredBytes = min(preferredBytes, max(int(rate*maxBurstDuration.Seconds()), minBurstBytes))
	}
	return selectExponent(bodySize, preferredBytes)
}

// canStartTransfer requires half of the stripe, or the first connection would get a whole window.
func (s *outboundSession) canStartTransfer() bool {
	establishedCount := 0
	for _, w := range s.writers[:s.stripeWidth] {
		if w.connection != nil {
			establishedCount++
		}
	}
	isAnswering := s.connection != nil && !s.peer.isSilent && s.sinceRead < stallTimeout-resumeTimeout
	return isAnswering && 2*establishedCount >= max(s.stripeWidth, 1) && len(s.transfers) < maxTransferCount
}

// startTransfer adds t to the egressQueue. The caller must then call advanceTransfers.
func (s *outboundSession) startTransfer(t *transfer) {
	// Reusing low IDs keeps confirmations short.
	if len(s.transfers) < 64 {
		s.lastTransferID = 0
	}
	for s.transfers[s.lastTransferID] != nil {
		s.lastTransferID = (s.lastTransferID + 1) % maxTransferCount
	}
	bodySize := len(t.payloadBytes()) + len(t.suffix)
	t.layout = layout{t.payload == nil, bodySize, t.hasCRC, s.lastTransferID, s.selectFragmentExponent(bodySize)}
	t.session = s
	s.transfers[t.transferID] = t
	s.peer.egress.queue.addTransfer(t)
}

// assignFragment queues the next fragment of t, and returns its size.
func (w *fragmentWriter) assignFragment(t *transfer) int {
	start, end := t.locateFragment(t.assignedCount)
	w.queuedFragments = append(w.queuedFragments, fragment{t, t.assignedCount, end - start})
	t.assignedCount++
	t.queuedCount++
	w.outstandingBytes += end - start
	w.lastAssignSequence = t.session.peer.egress.allocateSequence()
	w.wake.notify()
	return end - start
}

// selectWriter returns the least loaded connection that can queue a fragment of size bytes. It returns nil if there
// is none, or if waiting for another would deliver the fragment in less than half the time.
func (s *outboundSession) selectWriter(size int) (best *fragmentWriter) {
	minLoad := math.Inf(1)
	for _, w := range s.writers[:s.stripeWidth] {
		if w.connection == nil {
			continue
		}
		minLoad = min(minLoad, w.estimateLoad(size))
		if len(w.queuedFragments) < maxQueuedFragments && (best == nil || cmp.Or(
			cmp.Compare(w.estimateLoad(0), best.estimateLoad(0)),
			cmp.Compare(w.lastAssignSequence, best.lastAssignSequence),
		) < 0) {
			best = w
		}
	}
	if best == nil || best.estimateLoad(0) > 2*minLoad {
		return nil
	}
	return best
}

func (s *outboundSession) finishTransfer(t *transfer, err error) {
	delete(s.transfers, t.transferID)
	s.peer.egress.queue.removeTransfer(t)
	s.undeliveredBytes -= t.undeliveredBytes
	t.undeliveredBytes = 0
	if t.payload != nil {
		t.payload.Release()
	}
	t.onFinish(err)
}

// recordProgress applies the receiver's report about the data connection with connectionIndex.
func (s *outboundSession) recordProgress(connectionIndex int, isWholeFragment bool) error {
	if connectionIndex < 1 || connectionIndex > len(s.writers) {
		return fmt.Errorf("%w: progress on unknown connection %d", errProtocol, connectionIndex)
	}
	w := s.writers[connectionIndex-1]
	w.serviceTime += (w.stalledTime - w.serviceTime) / 4
	w.stalledTime = 0
	w.timeUntilStall = stallTimeout
	if isWholeFragment {
		if len(w.sentFragments) == 0 {
			return fmt.Errorf("%w: report of an unsent fragment on connection %d", errProtocol, connectionIndex)
		}
		f := popFront(&w.sentFragments)
		w.outstandingBytes -= f.size
		deliveredBytes := min(f.transfer.countChunkBytes(f.index), f.transfer.undeliveredBytes)
		f.transfer.undeliveredBytes -= deliveredBytes
		s.undeliveredBytes -= deliveredBytes
		s.peer.link.deliveredBytes += deliveredBytes
	}
	return nil
}

func (s *outboundSession) writeFragments(w *fragmentWriter) error {
	var next fragment
	for {
		err := s.peer.runLocked(s.ctx, func() error {
			if next.transfer != nil {
				next.recordWrite()
			}
			wasFull := len(w.queuedFragments) == maxQueuedFragments
			next = w.takeFragment()
			w.isWriting = next.transfer != nil
			if wasFull && s.assigningCount > 0 {
				s.peer.egress.advanceTransfers()
			}
			return nil
		})
		switch {
		case err != nil:
		case next.transfer == nil:
			err = waitForEvent(s.ctx, w.wake)
		default:
			err = next.writeTo(w.connection)
		}
		if err != nil {
			return fmt.Errorf("write data connection: %w", err)
		}
	}
}

// takeFragment returns the next fragment with a reference to its payload, or the zero fragment.
func (w *fragmentWriter) takeFragment() (next fragment) {
	if len(w.queuedFragments) == 0 {
		return fragment{}
	}
	next = popFront(&w.queuedFragments)
	if next.transfer.payload != nil {
		next.transfer.payload.Retain()
	}
	next.transfer.queuedCount--
	w.sentFragments = append(w.sentFragments, next)
	return next
}

func (f fragment) recordWrite() {
	size := f.transfer.countChunkBytes(f.index)
	f.transfer.session.peer.link.writtenBytes += size
}

// writeTo writes the fragment and releases its reference to the payload.
func (f fragment) writeTo(c *connection) error {
	t := f.transfer
	if t.payload != nil {
		defer t.payload.Release()
	}
	return c.records.writeFragment(t, f.index)
}
