package transport

import (
	"fmt"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/pacing"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A creditSink is the session through which a sender receives credit.
type creditSink interface {
	grantCredit(lane uint32, size units.Bytes)
	// reclaimCredit asks for a call of returnCredit, and recallCredit for a call of closeLane.
	reclaimCredit(lane uint32, size units.Bytes)
	recallCredit(lane uint32)
}

type accountKey struct {
	senderID string
	lane     uint32
}

// laneRankShift is the position of the rank in a lane number.
const laneRankShift = 24

// ComposeLane returns a lane number for SendChunk. A received chunk may wait only for lanes of a lower rank.
func ComposeLane(rank uint8, hash uint32) uint32 {
	return uint32(rank)<<laneRankShift | hash&(1<<laneRankShift-1)
}

func (k accountKey) getRank() uint8 { return uint8(k.lane >> laneRankShift) }

// laneParameters is what a sender declares when it opens a lane.
type laneParameters struct {
	// chunkBytes is the largest chunk body, and therefore the size of the lane's reservation.
	chunkBytes            units.Bytes
	plannedBytesPerSecond float64
	transitTime           time.Duration
}

// An account is the credit state of one (sender, lane). It outlives the lane and the session while
// it holds bytes, so a sender cannot enlarge its window by reopening either.
type account struct {
	accountKey
	laneParameters
	// sink is nil while the lane is closed.
	sink creditSink
	// grantedBytes is credit that is unused or in flight. heldBytes is received and not released.
	grantedBytes units.Bytes
	heldBytes    units.Bytes
	// reservedBytes is chunkBytes once the open lane is admitted, and zero otherwise.
	reservedBytes units.Bytes
	// chargedBytes is the account's part of creditPool.chargedBytes.
	chargedBytes units.Bytes
	isReclaiming bool
	isRecalled   bool
	drainRate    rateEstimator
}

// A creditPool divides a number of bytes among accounts, which only growForRank raises. It performs no I/O and reads
// no clock.
//
// Invariant: the sum over accounts of max(granted + held, reserved) is at most capacity.
// An admitted account can therefore always receive one chunk, whatever the other accounts hold.
// When reservations do not fit, accounts wait in FIFO order and the admitted ones are recalled.
type creditPool struct {
	capacity        units.Bytes
	fullPoolWindows bool
	isDestination   bool
	// maxRank and maxChunkBytes bound the lanes that the topology allows, and so what a sender can make the pool grow to.
	maxRank       int
	maxChunkBytes units.Bytes

	accounts     map[accountKey]*account
	waiting      []*account
	chargedBytes units.Bytes
	heldBytes    units.Bytes
	// demandBytes is the sum of the open accounts' unconstrained windows, and drainBytesPerSecond that of their rates.
	demandBytes         units.Bytes
	drainBytesPerSecond float64
	// commits measures all accounts together, because their chunks queue for the same store.
	commits pacing.Window
}

func newCreditPool(capacity units.Bytes, fullPoolWindows bool) creditPool {
	return creditPool{
		capacity:        min(capacity, maxQuantity),
		fullPoolWindows: fullPoolWindows,
		accounts:        map[accountKey]*account{},
	}
}

// openLane opens a lane, or changes the parameters of an open one.
func (p *creditPool) openLane(key accountKey, parameters laneParameters, sink creditSink) {
	a := p.accounts[key]
	if a == nil {
		a = &account{accountKey: key}
		p.accounts[key] = a
	}
	parameters.chunkBytes = min(parameters.chunkBytes, p.capacity)
	a.laneParameters = parameters
	a.sink = sink
	p.growForRank(a)
	a.drainRate.applyPlan(parameters.plannedBytesPerSecond, parameters.transitTime)
	if a.reservedBytes != a.chunkBytes && !slices.Contains(p.waiting, a) {
		a.reservedBytes = 0
		p.waiting = append(p.waiting, a)
	}
	p.sumDemand()
	p.settleAccount(a)
}

// growForRank makes the pool hold one chunk more than the rank of a. In a smaller pool, the chunks of crossing routes
// can wait for each other forever.
func (p *creditPool) growForRank(a *account) {
	chunkCount := units.Bytes(min(int(a.getRank()), p.maxRank) + 1)
	p.capacity = max(p.capacity, chunkCount*min(a.chunkBytes, p.maxChunkBytes))
}

// applyTopology takes the limits of the lanes from topology. A route passes through each region at most once.
func (p *creditPool) applyTopology(topology *wire.Topology) {
	regions := map[string]bool{}
	for _, peer := range topology.GetPeers() {
		regions[peer.GetRegion()] = true
	}
	p.maxRank = len(regions)
	p.maxChunkBytes = units.Bytes(topology.GetMaxChunkBytes()) + buffer.ChunkFramingBytes
	for _, a := range p.accounts {
		p.growForRank(a)
	}
}

// closeLane closes a lane and takes back unusedBytes of its credit. Chunks in flight may still arrive.
func (p *creditPool) closeLane(key accountKey, unusedBytes units.Bytes) error {
	a, err := p.debitCredit(key, unusedBytes)
	if err != nil {
		return err
	}
	p.closeAccount(a)
	p.admitWaiting()
	return nil
}

// returnCredit takes back unusedBytes of an open lane's credit.
func (p *creditPool) returnCredit(key accountKey, unusedBytes units.Bytes) error {
	a, err := p.debitCredit(key, unusedBytes)
	if err != nil {
		return err
	}
	a.isReclaiming = false
	p.settleAccount(a)
	return nil
}

// closeSender closes the lanes of a sender whose session ended, and takes back all their credit.
func (p *creditPool) closeSender(senderID string) {
	for _, a := range p.accounts {
		if a.senderID == senderID {
			a.grantedBytes = 0
			p.closeAccount(a)
		}
	}
	p.admitWaiting()
}

func (p *creditPool) closeAccount(a *account) {
	a.sink = nil
	a.reservedBytes = 0
	a.isReclaiming = false
	a.isRecalled = false
	p.waiting = slices.DeleteFunc(p.waiting, func(other *account) bool { return other == a })
	p.updateCharge(a)
}

func (p *creditPool) debitCredit(key accountKey, size units.Bytes) (*account, error) {
	a := p.accounts[key]
	if a == nil || size > a.grantedBytes {
		return nil, fmt.Errorf("%w: %d bytes exceed the credit of lane %d", errProtocol, size, key.lane)
	}
	a.grantedBytes -= size
	return a, nil
}

// holdChunk accounts for a received chunk until releaseChunk.
func (p *creditPool) holdChunk(key accountKey, size units.Bytes) error {
	a, err := p.debitCredit(key, size)
	if err != nil {
		return err
	}
	a.heldBytes += size
	p.heldBytes += size
	return nil
}

func (p *creditPool) releaseChunk(key accountKey, size units.Bytes, arrivalTime, now time.Time) {
	a := p.accounts[key]
	p.commits.RecordChunk(size, arrivalTime.Add(-a.transitTime), now.Sub(arrivalTime), now)
	a.heldBytes -= size
	p.heldBytes -= size
	a.drainRate.recordBytes(size)
	p.settleAccount(a)
}

// rebalanceCredit resizes the windows, and recalls credit while accounts wait for a reservation.
func (p *creditPool) rebalanceCredit(now time.Time) {
	for _, a := range p.accounts {
		a.drainRate.updateEstimate(now, a.heldBytes > a.grantedBytes)
	}
	p.sumDemand()
	p.admitWaiting()
	for _, a := range p.accounts {
		p.fillWindow(a)
		if len(p.waiting) > 0 && a.sink != nil && !a.isRecalled && a.grantedBytes > 0 {
			a.isRecalled = true
			a.sink.recallCredit(a.lane)
		}
		p.reclaimExcess(a)
	}
}

// settleAccount offers the bytes that a freed to the waiting accounts, and the rest to a itself.
func (p *creditPool) settleAccount(a *account) {
	p.updateCharge(a)
	p.admitWaiting()
	p.fillWindow(a)
}

func (p *creditPool) updateCharge(a *account) {
	charge := max(a.grantedBytes+a.heldBytes, a.reservedBytes)
	p.chargedBytes += charge - a.chargedBytes
	a.chargedBytes = charge
	if charge == 0 && a.sink == nil {
		delete(p.accounts, a.accountKey)
	}
}

func (p *creditPool) admitWaiting() {
	p.waiting = slices.DeleteFunc(p.waiting, func(a *account) bool {
		increase := max(a.chunkBytes-a.chargedBytes, 0)
		freeBytes := p.capacity - p.chargedBytes - increase
		// Further senders of one lane leave half the headroom, or a stalled lane could fill the pool.
		if increase > 0 &&
			(freeBytes < 0 || freeBytes < p.computeHeadroom(a)/2 && p.hasOtherSender(a) ||
				!p.leavesCapacityForLowerRanks(a, increase)) {
			return false
		}
		a.reservedBytes = a.chunkBytes
		p.updateCharge(a)
		p.fillWindow(a)
		return true
	})
}

// leavesCapacityForLowerRanks keeps the accounts of rank r and above out of r chunks of the pool, for every r.
// The lanes that a held chunk waits for can then be admitted even if the pool has fewer chunks than accounts.
// A lane of a rank that the topology does not allow is still admitted alone.
func (p *creditPool) leavesCapacityForLowerRanks(a *account, increase units.Bytes) bool {
	for rank := a.getRank(); rank > 0; rank-- {
		var occupiedBytes units.Bytes
		for _, other := range p.accounts {
			if other != a && other.getRank() >= rank {
				occupiedBytes += other.chargedBytes
			}
		}
		if occupiedBytes > 0 && occupiedBytes+a.chargedBytes+increase > p.capacity-units.Bytes(rank)*a.chunkBytes {
			return false
		}
	}
	return true
}

// hasOtherSender reports whether another account of a's lane occupies part of the pool.
func (p *creditPool) hasOtherSender(a *account) bool {
	for _, other := range p.accounts {
		if other != a && other.lane == a.lane && other.chargedBytes > 0 {
			return true
		}
	}
	return false
}

// withholdsCredit reports whether most accounts that hold chunks have filled most of their windows with them.
func (p *creditPool) withholdsCredit() bool {
	var holdingCount, exhaustedCount int
	for _, a := range p.accounts {
		if a.heldBytes > 0 {
			holdingCount++
			if a.grantedBytes < a.chunkBytes || a.heldBytes > 2*a.grantedBytes {
				exhaustedCount++
			}
		}
	}
	return 2*exhaustedCount > holdingCount
}
