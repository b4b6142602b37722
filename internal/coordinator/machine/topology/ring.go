package topology

// The gateways of each region cover a ring of slots in overlapping arcs, and a gateway exchanges chunks and messages
// only with those that share a slot with it. See journal/peer-selection.md.

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// maxMeshSize is the largest region of a fleet in which every gateway covers the whole ring.
	maxMeshSize = 8
	// gatewaysPerSlot is the number of a region's gateways among which each hop can choose.
	gatewaysPerSlot = 3
	// minArcSlots keeps adjacent arcs overlapping in a region with more gateways than slots.
	minArcSlots = 2
	// A gateway keeps a slot as a former one for one to two slotRetention periods. That outlasts the chunks, parts and
	// calls that were started for it.
	slotRetention = 2 * time.Minute
	// goldenRatioFraction is 2^64 divided by the golden ratio. Its multiples spread evenly, whatever their number, so a
	// join moves no other gateway by more than about one arc.
	goldenRatioFraction = 0x9e3779b97f4a7c15
)

// A Member is a peer and its stored position, which PlaceMembers updates.
type Member struct {
	Peer     *wire.Peer
	Position *wire.RingPosition
}

// isMesh reports whether a fleet is small enough that all gateways are neighbors.
func isMesh(plannedCounts map[string]int32, membersByRegion map[string][]Member) bool {
	for _, count := range plannedCounts {
		if count > maxMeshSize {
			return false
		}
	}
	for _, members := range membersByRegion {
		// Replacements start before the gateways that they replace have drained.
		if len(members) > 2*maxMeshSize {
			return false
		}
	}
	return true
}

// PlaceMembers divides the ring among each region's active members, and sets the slots of all peers. An inactive
// member keeps its slots. startsPeriod forgets the slots that were given up before the previous such call.
func PlaceMembers(members []Member, plannedCounts map[string]int32, startsPeriod bool) {
	byRegion := map[string][]Member{}
	for _, member := range members {
		byRegion[member.Peer.Region] = append(byRegion[member.Peer.Region], member)
		if position := member.Position; startsPeriod {
			position.PreviousPeriodSlots = position.PeriodSlots
			position.PeriodSlots = position.Slots
		}
	}
	coversRing := isMesh(plannedCounts, byRegion)
	for _, siblings := range byRegion {
		assignRanks(siblings)
		active := slices.DeleteFunc(siblings, func(m Member) bool { return !m.Peer.IsActive() })
		slices.SortFunc(active, func(a, b Member) int {
			return cmp.Compare(uint64(a.Position.Rank)*goldenRatioFraction, uint64(b.Position.Rank)*goldenRatioFraction)
		})
		for index, member := range active {
			member.Position.Slots = uint64(wire.AllSlots)
			if !coversRing {
				member.Position.Slots = uint64(computeArc(index, len(active), gatewaysPerSlot))
			}
		}
	}
	for _, member := range members {
		position := member.Position
		position.Slots = cmp.Or(position.Slots, uint64(wire.AllSlots))
		position.PeriodSlots |= position.Slots
		member.Peer.UncoveredSlots = ^position.Slots
		member.Peer.FormerSlots = (position.PeriodSlots | position.PreviousPeriodSlots) &^ position.Slots
	}
}

// assignRanks gives each new member of a region the lowest free rank, so a replacement takes over a lost arc.
func assignRanks(siblings []Member) {
	isTaken := map[uint32]bool{}
	for _, member := range siblings {
		if member.Peer.IsActive() {
			// A suspect that returns may find its rank taken.
			if isTaken[member.Position.Rank] {
				member.Position.Rank = 0
			}
			isTaken[member.Position.Rank] = true
		}
	}
	isTaken[0] = true
	var rank uint32
	for _, member := range siblings {
		if member.Peer.IsActive() && member.Position.Rank == 0 {
			for isTaken[rank] {
				rank++
			}
			member.Position.Rank = rank
			isTaken[rank] = true
		}
	}
}

// computeArc returns the slots of the gateway at index among count, such that coverCount gateways cover each slot.
func computeArc(index, count, coverCount int) wire.SlotMask {
	findSlot := func(offset float64) int {
		return int(math.Round((float64(index) + 0.5 + offset) * wire.SlotCount / float64(count)))
	}
	start := findSlot(-float64(coverCount) / 2)
	length := min(max(findSlot(float64(coverCount)/2)-start, minArcSlots), wire.SlotCount)
	return wire.SlotMask(bits.RotateLeft64(uint64(wire.AllSlots)>>(wire.SlotCount-length), start))
}

// countNeighbors estimates with how many planned gateways of region dst one gateway of region src shares a slot.
func countNeighbors(plannedCounts map[string]int32, src, dst string) int32 {
	if isMesh(plannedCounts, nil) {
		return plannedCounts[dst]
	}
	return min(plannedCounts[dst], gatewaysPerSlot*plannedCounts[dst]/max(plannedCounts[src], 1)+gatewaysPerSlot-1)
}

// listKnownPeers returns the peers that have lately shared a slot with own, itself included.
func listKnownPeers(peers []*wire.Peer, own *wire.Peer) (known []*wire.Peer) {
	for _, peer := range peers {
		if peer.GetRecentSlots().Overlaps(own.GetRecentSlots()) {
			known = append(known, peer)
		}
	}
	return known
}
