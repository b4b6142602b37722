package transport

import (
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// An egress schedules a node's chunks: its links bind them to peers, and its queue paces their fragments.
type egress struct {
	// links is indexed by the receiving region.
	links         map[string]*link
	queue         egressQueue
	cpu           *cpuMonitor
	maxChunkBytes units.Bytes
	sequence      uint64
	ownSlots      wire.SlotMask
}

func newEgress(cpu *cpuMonitor) *egress {
	return &egress{
		links: map[string]*link{}, queue: egressQueue{timer: time.NewTimer(tickInterval)}, cpu: cpu,
		ownSlots: wire.AllSlots,
	}
}

// allocateSequence returns a number greater than all that it returned before.
func (e *egress) allocateSequence() uint64 {
	e.sequence++
	return e.sequence
}

func (e *egress) ensureLink(region string) *link {
	if e.links[region] == nil {
		e.links[region] = &link{egress: e, region: region, lanes: map[uint32]*laneQueue{}}
	}
	return e.links[region]
}

func (e *egress) applyPlan(topology *wire.Topology) {
	e.maxChunkBytes = units.Bytes(topology.GetMaxChunkBytes())
	e.queue.pacer.SuggestCapacity(units.Gbps(topology.GetVmEgressGbps()))
	for _, l := range e.links {
		// A link that the plan dropped keeps its connection count for the chunks still routed over it.
		l.plannedRate = 0
		l.isPlanned = false
	}
	for _, planned := range topology.GetLinks() {
		e.ensureLink(planned.GetRegion()).applyPlan(planned)
	}
}

// advanceTransfers assigns fragments and dispatches chunks until everything waits.
func (e *egress) advanceTransfers() {
	for hasDispatched := true; hasDispatched && e.queue.assignFragments(); {
		hasDispatched = false
		for _, l := range e.links {
			hasDispatched = l.dispatchOldestChunk() || hasDispatched
		}
	}
}

// runTimer locks the mutex whenever a pacer allows the next fragment.
func (e *egress) runTimer(executor *executor) {
	for waitForEvent(executor.ctx, e.queue.timer.C) == nil {
		executor.mutex.Lock()
		e.advanceTransfers()
		executor.mutex.Unlock()
	}
}

func (e *egress) handleTick(t tick) {
	for _, l := range e.links {
		l.closeIdleLanes()
		l.dispatchChunks()
		if t.timeoutStep > 0 {
			l.recordTick(t.now)
		}
	}
	// A connection that makes no progress stops being the best choice for a fragment.
	e.advanceTransfers()
	e.queue.sampleWaiting()
}
