package manifest

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestSummaryOfOneMaskPerKeyIsBoundedAndExactForEachDestination(t *testing.T) {
	const keyCount = 4000
	random := rand.New(rand.NewPCG(1, 1))
	var output Output
	var expectedCounts [MaxDestinationCount]int64
	for keyIndex := range keyCount {
		entry := newEntry(keyIndex, 100, 0)
		entry.Length = entry.Size
		entry.Decisions = make([]decision.Decision, MaxDestinationCount)
		for index := range entry.Decisions {
			entry.Decisions[index].Action = decision.Omit
		}
		for index := range bitmask.IterateIndexes(random.Uint32() | 1) {
			entry.Decisions[index] = decision.Decision{Action: decision.Send, IsNew: true}
			expectedCounts[index]++
		}
		output.Entries = append(output.Entries, entry)
	}
	summary := output.Summarize(directoryLayout)
	require.Len(t, summary.Demands, largeDemandCount+1)
	require.EqualValues(t, 100*keyCount, summary.SumVolumes(1<<32-1, (*wire.Demand).GetPayload).Bytes)
	for index, expectedCount := range expectedCounts {
		require.Equal(t, expectedCount, summary.SumVolumes(1<<index, (*wire.Demand).GetPayload).Objects)
		var writeCount int64
		for _, demand := range summary.Demands {
			writeCount += demand.FindPart(index).GetWriteRequests()
		}
		require.InDelta(t, expectedCount, writeCount, largeDemandCount+1+2, "one receipt file, and the sender's record")
	}
}
