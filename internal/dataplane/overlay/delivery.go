package overlay

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// maxRejectionCount bounds, per destination, how often a delivery pays for a transmission that is rejected.
const maxRejectionCount = 6

// ErrRejected reports a chunk for which HandleChunk keeps returning an error.
var ErrRejected = errors.New("a destination repeatedly rejected a chunk")

// A delivery is the source's state of one chunk. One goroutine, runDelivery, runs its callbacks.
type delivery struct {
	Delivery
	id uint64
	// admitted is closed when the delivery leaves the admission queue.
	admitted         chan struct{}
	loadRequests     chan struct{}
	loadStartTime    time.Time
	loadDuration     time.Duration
	acknowledgements chan *wire.ChunkResult
	failure          chan error

	// wireSize is Size until the first Load returns, and then the loaded length.
	wireSize units.Bytes
	// missingMask holds the destinations that have not acknowledged.
	missingMask uint32
	// unsentMask holds the destinations for which the source has yet to load or route the chunk.
	unsentMask uint32
	// slots holds those that the source had at each of its transmissions.
	slots wire.SlotMask
	// isLoading is true from the reservation of load memory until Load returns.
	isLoading bool
	// payload is set while the delivery is in the ready queue, and always for a piece.
	payload *payload
	layout  pieceLayout
	// split is nil unless the delivery is a piece, which has neither callbacks nor a goroutine.
	split *split
	// failureCount counts a piece's losses since its targets last changed.
	failureCount int
	// resendTree, if set, is used instead of a planned route.
	resendTree *tree
	// isRepeated is true if resendTree's transmission counts as resent.
	isRepeated  bool
	assignments []assignment
	// resendDelay is the last value of resendBackoff, or zero if the chunk was never resent.
	resendDelay   time.Duration
	resendBackoff backoff.ExponentialBackOff
	// hasDeferredResend is true if a lost chunk waits for the end of a reload for other destinations.
	hasDeferredResend bool
	// A positive rejectionCount means that retained copies may be corrupt, so only the source may resend.
	rejectionCount int
	// refusal is why a gateway could not pass the chunk on since its last transmission, if one said so.
	refusal []byte
	// wasCorrupt is true if a destination has found the chunk altered since its last transmission.
	wasCorrupt bool
	// carriers lists the relays of the last corrupt transmission, and lastChunkStates is the status after it.
	carriers        []gatewayKey
	lastChunkStates map[gatewayKey]chunkState
}

// An assignment records which route carries a chunk to the destinations in mask, until they have it or it is resent.
type assignment struct {
	route    *route
	mask     uint32
	size     float64
	sendTime time.Time
}

func newDelivery(request Delivery) *delivery {
	request.DemandMask |= request.Mask
	return &delivery{
		Delivery:         request,
		admitted:         make(chan struct{}),
		loadRequests:     make(chan struct{}, 1),
		acknowledgements: make(chan *wire.ChunkResult, bits.OnesCount32(request.Mask)),
		failure:          make(chan error, 1),
		wireSize:         request.Size,
		missingMask:      request.Mask,
		unsentMask:       request.Mask,
		resendBackoff: backoff.ExponentialBackOff{
			InitialInterval: minResendBackoff, Multiplier: 2, MaxInterval: maxOverdueTimeout,
		},
	}
}

func (d *delivery) addAssignment(r *route, now time.Time) {
	d.assignments = append(d.assignments, assignment{r, r.mask & d.unsentMask, float64(d.wireSize), now})
	r.window.inFlightBytes += float64(d.wireSize)
}

// endAssignments takes the destinations in mask off their routes.
func (d *delivery) endAssignments(mask uint32) {
	for index := range d.assignments {
		d.assignments[index].mask &^= mask
	}
	d.assignments = slices.DeleteFunc(d.assignments, func(a assignment) bool {
		if a.mask == 0 {
			a.route.window.inFlightBytes -= a.size
		}
		return a.mask == 0
	})
}

// recordLatency updates the route on which d has reached the destination of result.
func (d *delivery) recordLatency(result *wire.ChunkResult, isSample bool, now time.Time) {
	destinationMask := uint32(1) << result.GetDestinationIndex()
	for _, a := range d.assignments {
		latency := now.Sub(a.sendTime)
		if a.mask&destinationMask != 0 && isSample && !result.GetRetransmitted() {
			a.route.latency.addSample(latency)
		}
		if a.mask == destinationMask {
			a.route.window.recordAcknowledgement(a.size, a.sendTime, a.route.planned.bytesPerSecond*latency.Seconds())
		}
	}
}

func (d *delivery) recordAcknowledgement(result *wire.ChunkResult, now time.Time) {
	destinationMask := uint32(1) << result.GetDestinationIndex()
	d.recordLatency(result, true, now)
	d.endAssignments(destinationMask)
	d.missingMask &^= destinationMask
	d.acknowledgements <- result
}

// getWhole returns the delivery that d is a piece of, or else d.
func (d *delivery) getWhole() *delivery {
	if d.split != nil {
		return d.split.whole
	}
	return d
}

func describeRejection(result *wire.ChunkResult) error {
	return fmt.Errorf("%w: destination %d: %s", ErrRejected, result.GetDestinationIndex()+1, result.GetReply())
}

// recordRejection fails the delivery with err if it has paid for too many useless transmissions.
func (d *delivery) recordRejection(err error) {
	d.rejectionCount++
	if d.missingMask != 0 && d.rejectionCount >= maxRejectionCount*bits.OnesCount32(d.missingMask) {
		d.missingMask = 0
		d.failure <- err
	}
}

// compactBuffer moves a truncated buffer's contents to a smaller one, because memory is accounted by length.
func compactBuffer(b *buffer.Buffer) *buffer.Buffer {
	const minUnusedBytes = 8 << 10
	if cap(b.Bytes())-b.Len() <= b.Len()/4+minUnusedBytes {
		return b
	}
	defer b.Release()
	compacted := buffer.Get(b.Len())
	copy(compacted.Bytes(), b.Bytes())
	return compacted
}
