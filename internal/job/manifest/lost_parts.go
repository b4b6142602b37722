package manifest

import (
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// preferredLostRangeCount keeps several source gateways busy. Each further range would list the upload's parts again.
const preferredLostRangeCount = 32

// SplitLostParts returns at most completion.DependencyCount segments that send the lost parts of entry, the object of
// that task. getLostMask returns the destinations that lack the part at offset.
func SplitLostParts(
	layout Layout, completion *wire.SegmentTask, entry *Entry, getLostMask func(offset units.Bytes) uint32,
) []*wire.Segment {
	var offsets []units.Bytes
	partSize := layout.PartSize(entry.Size)
	for offset := units.Bytes(0); offset < entry.Size; offset += partSize {
		if getLostMask(offset) != 0 {
			offsets = append(offsets, offset)
		}
	}
	lostBytes := units.Bytes(len(offsets)) * partSize
	targetBytes := max(min(lostBytes/preferredLostRangeCount, maxSegmentBytes), minSegmentChunks*layout.ChunkBytes,
		divideRoundingUp(lostBytes, units.Bytes(max(completion.GetDependencyCount(), 1))))
	var segments []*wire.Segment
	for group := range slices.Chunk(offsets, int(divideRoundingUp(targetBytes, partSize))) {
		output := Output{Index: completion.GetIndex() - 1 - uint64(len(segments))}
		lost := &wire.LostRange{CompletionIndex: completion.GetIndex(), Offset: int64(group[0])}
		for _, offset := range group {
			part := entry.BuildRange(offset, min(partSize, entry.Size-offset), getLostMask(offset))
			output.Entries = append(output.Entries, part)
			lost.Length = int64(offset+part.Length) - lost.Offset
			lost.DestinationMask |= part.GetNeedMask()
		}
		segments = append(segments, &wire.Segment{
			Index:     output.Index,
			Digest:    completion.GetDigest(),
			Demands:   output.Summarize(layout).Demands,
			HasWork:   true,
			LostRange: lost,
		})
	}
	return segments
}

// BuildRange returns the entry that sends a range of the object to the destinations of needMask.
func (e *Entry) BuildRange(offset, length units.Bytes, needMask uint32) Entry {
	decisions := make([]decision.Decision, len(e.Decisions))
	for index := range bitmask.IterateIndexes(needMask) {
		decisions[index] = decision.Decision{Action: decision.Send, IsNew: true}
	}
	return Entry{
		Object: e.Object, Role: RoleRange, HasSiblings: e.HasSiblings, Offset: offset, Length: length, Decisions: decisions,
	}
}
