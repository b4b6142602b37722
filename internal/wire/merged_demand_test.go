package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	_ "github.com/hopcopy/hopcopy/internal/base/rapidseed"
)

func drawDemands(t *rapid.T) (demands []*Demand) {
	for _, mask := range rapid.SliceOfN(rapid.Uint32Min(1), 1, 20).Draw(t, "masks") {
		quantity := rapid.Int64Range(1, 1000)
		demands = append(demands, &Demand{
			DestinationMask: mask, OverheadBytes: quantity.Draw(t, "overhead"), WriteRequests: quantity.Draw(t, "writes"),
			Payload: &Volume{Objects: quantity.Draw(t, "objects"), Bytes: quantity.Draw(t, "bytes")},
		})
	}
	return demands
}

func mergeDemands(demands []*Demand) *Demand {
	merged := NewDemand(0)
	for _, demand := range demands {
		merged.Merge(demand, 1)
	}
	return merged
}

func sumPayload(demands []*Demand, mask uint32) *Volume {
	return (&Segment{Demands: demands}).SumVolumes(mask, (*Demand).GetPayload)
}

func TestMergedDemandIsExactForEachDestinationAndBoundsAnySubset(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		demands := drawDemands(t)
		merged := []*Demand{mergeDemands(demands)}
		require.True(t, proto.Equal(sumPayload(demands, 1<<32-1), sumPayload(merged, 1<<32-1)))
		for index := range 32 {
			require.True(t, proto.Equal(sumPayload(demands, 1<<index), sumPayload(merged, 1<<index)))
			var writeCount int64
			for _, demand := range demands {
				writeCount += demand.FindPart(index).GetWriteRequests()
			}
			require.Equal(t, writeCount, merged[0].FindPart(index).GetWriteRequests())
		}
		mask := rapid.Uint32().Draw(t, "mask")
		require.GreaterOrEqual(t, sumPayload(merged, mask).Bytes, sumPayload(demands, mask).Bytes)
		restricted := RestrictDemands(merged, mask)
		require.True(t, proto.Equal(sumPayload(merged, mask), sumPayload(restricted, 1<<32-1)))
		for index := range 32 {
			require.True(t, proto.Equal(sumPayload(demands, mask&(1<<index)), sumPayload(restricted, 1<<index)))
		}
	})
}

func TestMergeSubtractsWhatItAdded(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		kept, removed := drawDemands(t), drawDemands(t)
		merged := mergeDemands(append(removed, kept...))
		merged.Merge(mergeDemands(removed), -1)
		require.True(t, proto.Equal(mergeDemands(kept), merged))
	})
}
