package topology

import (
	"cmp"
	"slices"

	"github.com/hopcopy/hopcopy/internal/wire"
)

// SelectionName is a key of Selections. Only test/linerate changes it. See journal/peer-selection.md.
var SelectionName = "arcs3"

// Selections holds the compared ways of computing the slots of active[index].
var Selections = map[string]func(active []Member, index int) wire.SlotMask{
	"arcs2": func(active []Member, index int) wire.SlotMask { return computeArc(index, len(active), 2) },
	"arcs3": func(active []Member, index int) wire.SlotMask { return computeArc(index, len(active), gatewaysPerSlot) },
	"arcs4": func(active []Member, index int) wire.SlotMask { return computeArc(index, len(active), 4) },
	"cells": computeCell,
	"fixed": computeNearestSlots,
	"mesh":  func([]Member, int) wire.SlotMask { return wire.AllSlots },
}

// computeCell divides the gateways into disjoint groups, whose slots are proportional to their sizes.
func computeCell(active []Member, index int) (slots wire.SlotMask) {
	const cellSize = 4
	count := len(active)
	cellCount := max(count/cellSize, 1)
	for slot := range wire.SlotCount {
		if slot*count/wire.SlotCount*cellCount/count == index*cellCount/count {
			slots |= 1 << slot
		}
	}
	return slots
}

// computeNearestSlots is consistent hashing: a slot belongs to the nearest ranks, so a loss moves only its own slots.
func computeNearestSlots(active []Member, index int) (slots wire.SlotMask) {
	for slot := range wire.SlotCount {
		computeDistance := func(m Member) uint64 {
			offset := uint64(m.Position.Rank)*goldenRatioFraction - uint64(slot)<<58
			return min(offset, -offset)
		}
		sorted := slices.SortedFunc(slices.Values(active),
			func(a, b Member) int { return cmp.Compare(computeDistance(a), computeDistance(b)) })
		if slices.Index(sorted, active[index]) < gatewaysPerSlot {
			slots |= 1 << slot
		}
	}
	return slots
}
