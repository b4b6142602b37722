package transport

import (
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

const (
	// A window covers the time for which the consumer holds a chunk although nothing is congested:
	// scheduling jitter at a relay, and a durable commit at a destination. A destination's window also follows the
	// measured commits, where those need more.
	relayHoldTime       = 150 * time.Millisecond
	destinationHoldTime = time.Second
	// On a short path, these bound the parts of a window that cover jitter and a commit. More chunks only wait for the
	// consumer, outside the CPU caches and in memory that must first be faulted in. Smaller chunks count as
	// minQueueChunkBytes, and each bound is at least what drains in minQueueTime. See journal/relay-cpu.md.
	maxJitterChunks    = 8
	baseCommitChunks   = 64
	minQueueChunkBytes = 4 * units.MiB
	minQueueTime       = 10 * time.Millisecond
	// maxHeadroomChunks bounds the part of the pool that is kept free for lanes that open later.
	maxHeadroomChunks = 128
)

// computeHeadroom returns the part of the pool that a's window must leave free for reservations.
func (p *creditPool) computeHeadroom(a *account) units.Bytes {
	return max(min(p.capacity/4, maxHeadroomChunks*a.chunkBytes), units.Bytes(max(2, a.getRank()))*a.chunkBytes)
}

func (p *creditPool) computeSharedBytes(a *account) units.Bytes {
	return max(p.capacity-p.computeHeadroom(a), 0)
}

// computeDemand returns a's window in an unlimited pool: its bandwidth-delay product plus two chunks.
func (p *creditPool) computeDemand(a *account) units.Bytes {
	if p.fullPoolWindows {
		return p.capacity
	}
	demand := a.drainRate.predictTransitBytes(a.chunkBytes)
	if p.isDestination {
		share := a.drainRate.bytesPerSecond / max(p.drainBytesPerSecond, a.drainRate.bytesPerSecond, 1)
		demand = p.commits.ScaleBytes(demand + max(units.Bytes(share*float64(p.commits.PredictBytes())),
			a.drainRate.predictQueueBytes(destinationHoldTime, baseCommitChunks, a.chunkBytes)))
	} else {
		demand += a.drainRate.predictQueueBytes(relayHoldTime, maxJitterChunks, a.chunkBytes)
	}
	return min(demand+2*a.chunkBytes, p.capacity)
}

// getWireTime returns the transit time without its allowance for jitter.
func (e *rateEstimator) getWireTime() time.Duration { return max(e.transitTime-transitSlack, 0) }

// predictTransitBytes returns what is dispatched and not confirmed when nothing is congested.
func (e *rateEstimator) predictTransitBytes(chunkBytes units.Bytes) units.Bytes {
	return e.predictBytes(e.getWireTime()) +
		e.predictQueueBytes(e.transitTime-e.getWireTime(), maxJitterChunks, chunkBytes)
}

// predictQueueBytes returns what drains in queueTime, which on a short path is at most maxChunkCount chunks.
func (e *rateEstimator) predictQueueBytes(
	queueTime time.Duration, maxChunkCount int, chunkBytes units.Bytes,
) units.Bytes {
	limit := max(units.Bytes(maxChunkCount)*max(chunkBytes, minQueueChunkBytes),
		e.predictBytes(max(e.getWireTime(), minQueueTime)))
	return min(e.predictBytes(queueTime), limit)
}

func (p *creditPool) sumDemand() {
	p.drainBytesPerSecond = 0
	for _, a := range p.accounts {
		if a.sink != nil {
			p.drainBytesPerSecond += a.drainRate.bytesPerSecond
		}
	}
	p.demandBytes = 0
	for _, a := range p.accounts {
		if a.sink != nil {
			p.demandBytes += p.computeDemand(a)
		}
	}
}

// computeWindow returns a's demand, scaled down if the demands of all accounts do not fit.
func (p *creditPool) computeWindow(a *account) units.Bytes {
	window := p.computeDemand(a)
	if sharedBytes := p.computeSharedBytes(a); p.demandBytes > sharedBytes {
		window = units.Bytes(float64(window) * float64(sharedBytes) / float64(p.demandBytes))
	}
	return max(window, a.chunkBytes)
}

// fillWindow grants an admitted account what its window and the pool allow.
func (p *creditPool) fillWindow(a *account) {
	if a.reservedBytes == 0 || a.isRecalled {
		return
	}
	window := max(min(p.computeWindow(a), p.computeSharedBytes(a)-(p.chargedBytes-a.chargedBytes)), a.reservedBytes)
	size := window - a.grantedBytes - a.heldBytes
	// A small grant is not worth a frame, unless it completes the credit for a chunk.
	completesChunk := a.grantedBytes < a.chunkBytes && a.grantedBytes+size >= a.chunkBytes
	if size > a.chunkBytes/2 || completesChunk {
		a.grantedBytes += size
		p.updateCharge(a)
		a.sink.grantCredit(a.lane, size)
	}
}

// reclaimExcess asks for the credit above a's window while the pool is exhausted. Every lane starts
// with a window for its link's whole rate, which a lane with a small share would take minutes to use.
func (p *creditPool) reclaimExcess(a *account) {
	if a.sink == nil || a.isReclaiming || a.isRecalled || p.chargedBytes+a.chunkBytes <= p.computeSharedBytes(a) {
		return
	}
	if excess := a.grantedBytes - p.computeWindow(a); excess > a.chunkBytes {
		a.isReclaiming = true
		a.sink.reclaimCredit(a.lane, excess)
	}
}
