package overlay

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A Binding makes pieces meet at one gateway of each destination, their target. All of them travel through the
// gateways of one slot, each of which is a neighbor of every target. The zero value is bound by its first piece.
type Binding struct {
	slot wire.SlotMask
	// lastSendTime is when the latest piece was first sent. No earlier piece can be acknowledged without it.
	bindTime, lastSendTime time.Time
	// targets is keyed by region.
	targets map[string]gatewayKey
}

// isFormerTarget reports whether the pieces at a gateway of region are useless to that region's destinations.
func (b *Binding) isFormerTarget(region string, key gatewayKey) bool {
	return b != nil && b.targets[region] != 0 && b.targets[region] != key
}

// A targetSelector chooses slots and targets by their load. A target whose chunk has just been routed has the least,
// so it gets the next one and its flow does not pause, unless it is far behind the others.
type targetSelector struct {
	view        *view
	targetBytes map[gatewayKey]units.Bytes
	slotBytes   map[wire.SlotMask]units.Bytes
}

func (s *sender) newTargetSelector() targetSelector {
	v := s.members.view
	selector := targetSelector{v, maps.Clone(s.targetBacklogs), map[wire.SlotMask]units.Bytes{}}
	for _, open := range s.splits {
		weight := open.size
		if open.routedCount == len(open.pieces) {
			weight /= 2
		}
		selector.slotBytes[open.binding.slot] += weight
		for region, key := range open.binding.targets {
			if v.isRelayRegion(region) || v.computeRegionMask(region)&open.missingMask != 0 {
				selector.targetBytes[key] += weight
			}
		}
	}
	return selector
}

// selectTarget returns the least loaded active peer of region that covers slot, or zero if there is none.
// It returns avoided only if there is no other.
func (s targetSelector) selectTarget(region string, slot wire.SlotMask, avoided gatewayKey) (best gatewayKey) {
	keys := s.view.activePeersByRegion[region]
	start := rand.IntN(max(len(keys), 1))
	for index := range keys {
		key := keys[(start+index)%len(keys)]
		if s.view.peers[key].GetSlots().Overlaps(slot) &&
			(best == 0 || best == avoided || key != avoided && s.targetBytes[key] < s.targetBytes[best]) {
			best = key
		}
	}
	return best
}

// selectSlot returns the one of ownSlots with the least loaded targets for the destinations in mask. Of equal ones it
// takes the least loaded slot, which spreads the pieces over the relays.
func (s targetSelector) selectSlot(ownSlots wire.SlotMask, mask uint32) (best wire.SlotMask) {
	var regions []string
	for index := range bitmask.IterateIndexes(mask) {
		regions = append(regions, s.view.getDestinationRegion(index))
	}
	slices.Sort(regions)
	regions = slices.Compact(regions)
	bestBytes := units.Bytes(math.MaxInt64)
	start := rand.IntN(wire.SlotCount)
	for index := range wire.SlotCount {
		slot := wire.SlotMask(1) << ((start + index) % wire.SlotCount)
		if !slot.Overlaps(ownSlots) {
			continue
		}
		var totalBytes units.Bytes
		for _, region := range regions {
			totalBytes += s.targetBytes[s.selectTarget(region, slot, 0)]
		}
		if cmp.Or(cmp.Compare(totalBytes, bestBytes), cmp.Compare(s.slotBytes[slot], s.slotBytes[best])) < 0 {
			best = slot
			bestBytes = totalBytes
		}
	}
	return best
}
