package manifest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestLostRangesCoverEachLostPartOnce(t *testing.T) {
	layout := Layout{ChunkBytes: units.KiB}
	entry := &Entry{Object: store.Object{Size: 1000*units.KiB - 1}, Decisions: buildDecisions(3)}
	getLostMask := func(offset units.Bytes) uint32 { return uint32(offset / units.KiB % 4) }
	addLostBytes := func(totals map[uint32]int64, lost *wire.LostRange) {
		for offset := lost.Offset; offset < lost.Offset+lost.Length; offset += int64(units.KiB) {
			if mask := getLostMask(units.Bytes(offset)) & lost.DestinationMask; mask != 0 {
				totals[mask] += min(int64(units.KiB), lost.Offset+lost.Length-offset)
			}
		}
	}
	for dependencyCount, expectedCount := range map[uint32]int{1: 1, 7: 7, 100: preferredLostRangeCount} {
		segments := SplitLostParts(layout, &wire.SegmentTask{Index: 100, DependencyCount: dependencyCount}, entry,
			getLostMask)
		require.Len(t, segments, expectedCount)
		covered := map[uint32]int64{}
		demanded := map[uint32]int64{}
		for index, segment := range segments {
			require.EqualValues(t, 99-index, segment.Index)
			addLostBytes(covered, segment.LostRange)
			for _, demand := range segment.Demands {
				demanded[demand.DestinationMask] += demand.Payload.Bytes
			}
		}
		require.Equal(t, map[uint32]int64{1: 256_000, 2: 256_000, 3: 255_999}, covered)
		require.Equal(t, covered, demanded)
	}
}
