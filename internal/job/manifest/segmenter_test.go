package manifest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

var directoryLayout = Layout{ChunkBytes: 64 * units.KiB}

// buildDecisions returns the decisions of two destinations. Those of needMask lack the key, and the others have it.
func buildDecisions(needMask uint32) []decision.Decision {
	decisions := []decision.Decision{{Action: decision.Keep}, {Action: decision.Keep}}
	for index := range bitmask.IterateIndexes(needMask) {
		decisions[index] = decision.Decision{Action: decision.Send, IsNew: true}
	}
	return decisions
}

func newEntry(index int, size units.Bytes, needMask uint32) Entry {
	return Entry{
		Object:    store.Object{Key: fmt.Sprintf("key-%08d", index), Size: size, Version: "v1"},
		Decisions: buildDecisions(needMask),
	}
}

func isSentinel(entry Entry) bool { return entry.Size%7 == 3 }

func buildOutputs(t require.TestingT, layout Layout, checkpoint *wire.ListCheckpoint, entries []Entry) []Output {
	outputs := []Output{}
	segmenter := NewSegmenter(layout, func(output Output) error {
		outputs = append(outputs, output)
		return nil
	})
	require.NoError(t, segmenter.RestoreCheckpoint(checkpoint))
	for _, entry := range entries {
		if entry.Key > string(checkpoint.GetLastKey()) {
			require.NoError(t, segmenter.AddEntry(entry.Clone(), isSentinel(entry)))
		}
	}
	require.NoError(t, segmenter.Flush())
	return outputs
}

func drawListing(t *rapid.T) (Layout, []Entry) {
	layout := Layout{
		ChunkBytes: 64 * units.KiB << rapid.IntRange(0, 6).Draw(t, "chunkShift"),
		HasBucket:  rapid.Bool().Draw(t, "hasBucket"),
	}
	entries := make([]Entry, rapid.IntRange(0, 40).Draw(t, "entryCount"))
	for i := range entries {
		size := units.Bytes(rapid.Int64Range(0, 1<<27).Draw(t, "size"))
		entries[i] = newEntry(i, size, rapid.Uint32Max(3).Draw(t, "needMask"))
		if isSentinel(entries[i]) {
			entries[i].Decisions = buildDecisions(3) // sentinel_test.go covers the withdrawal of existing sentinels.
		}
	}
	return layout, entries
}

func TestSegmentsCoverEachObjectExactlyOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layout, entries := drawListing(t)
		coveredBytes := map[string]units.Bytes{}
		rangeCounts := map[string]uint32{}
		lastKeys := map[bool]string{}
		publishedCount := 0
		for index, output := range buildOutputs(t, layout, nil, entries) {
			require.EqualValues(t, index, output.Index)
			for _, entry := range output.Entries {
				require.True(t, entry.Role == RoleWhole || len(output.Entries) == 1)
				if entry.Role == RoleRange {
					require.Equal(t, coveredBytes[entry.Key], entry.Offset)
					require.Zero(t, entry.Offset%layout.PartSize(entry.Size))
					require.Nil(t, output.Checkpoint)
					coveredBytes[entry.Key] += entry.Length
					rangeCounts[entry.Key]++
					continue
				}
				require.Equal(t, entry.Size, coveredBytes[entry.Key]+entry.Length)
				require.Equal(t, rangeCounts[entry.Key], output.DependencyCount)
				require.Equal(t, isSentinel(entry), output.PublishLast)
				require.Greater(t, entry.Key, lastKeys[output.PublishLast])
				lastKeys[output.PublishLast] = entry.Key
				publishedCount++
			}
		}
		require.Equal(t, len(entries), publishedCount)
	})
}

func TestResumedSegmenterProducesTheRemainingSegments(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layout, entries := drawListing(t)
		outputs := buildOutputs(t, layout, nil, entries)
		for i, output := range outputs {
			if output.Checkpoint != nil || i == len(outputs)-1 {
				require.Equal(t, outputs[i+1:], buildOutputs(t, layout, output.Checkpoint, entries))
			}
		}
	})
}

func TestSummariesAddUpToTheListing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layout, entries := drawListing(t)
		type volume struct{ objects, bytes int64 }
		expected := map[string]volume{}
		actual := map[string]volume{}
		addVolume := func(totals map[string]volume, name string, objects, bytes int64) {
			if objects != 0 || bytes != 0 {
				totals[name] = volume{totals[name].objects + objects, totals[name].bytes + bytes}
			}
		}
		for _, entry := range entries {
			addVolume(expected, "listed", 1, int64(entry.Size))
			if entry.GetNeedMask()&2 == 0 {
				addVolume(expected, "unchanged", 1, int64(entry.Size))
			}
			if entry.GetNeedMask() != 0 {
				addVolume(expected, fmt.Sprint(entry.GetNeedMask()), 1, int64(entry.Size))
			}
		}
		for _, output := range buildOutputs(t, layout, nil, entries) {
			summary := output.Summarize(layout)
			addVolume(actual, "listed", summary.Listed.Objects, summary.Listed.Bytes)
			addVolume(actual, "unchanged", summary.Unchanged[1].Objects, summary.Unchanged[1].Bytes)
			for _, demand := range summary.Demands {
				require.True(t, summary.HasWork)
				addVolume(actual, fmt.Sprint(demand.DestinationMask), demand.Payload.Objects, demand.Payload.Bytes)
			}
		}
		require.Equal(t, expected, actual)
	})
}

func TestSampleKeyIsNeverOmittedAtItsDestination(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layout, entries := drawListing(t)
		omitMasks := map[string]uint32{}
		for i := range entries {
			omitMask := rapid.Uint32Max(3).Draw(t, "omitMask") &^ entries[i].GetNeedMask()
			entries[i].SetDecisions(omitMask, decision.Decision{Action: decision.Omit})
			omitMasks[entries[i].Key] = omitMask
		}
		for _, output := range buildOutputs(t, layout, nil, entries) {
			for index, key := range output.Summarize(layout).SampleKeys {
				require.Zero(t, omitMasks[string(key)]&(1<<index), "key %q", key)
			}
		}
	})
}

func TestAdoptedObjectDemandsAReceiptButNoPayload(t *testing.T) {
	adopted := newEntry(0, units.GiB, 2)
	failed := newEntry(1, 5, 3)
	adopted.Decisions[1] = decision.Decision{Action: decision.Adopt, Reason: decision.FoundInPlace, Version: "v9"}
	adopted.Checksum = checksum.Digest{1}
	failed.FailDestinations(3, decision.SourceFailure, "permission denied")
	outputs := buildOutputs(t, directoryLayout, nil, []Entry{adopted, failed})
	require.Len(t, outputs, 1)

	summary := outputs[0].Summarize(directoryLayout)
	require.True(t, summary.HasWork)
	require.Equal(
		t,
		[]int64{2, 1, 1, 0},
		[]int64{
			summary.Listed.Objects,
			summary.Failed.Objects,
			summary.Unchanged[0].Objects,
			summary.Unchanged[1].Objects,
		},
	)
	require.Len(t, summary.Demands, 1)
	require.Zero(t, summary.Demands[0].Payload.Bytes)
	require.EqualValues(t, 2, summary.Demands[0].WriteRequests, "the receipt file and the sender's record")
}

func TestFirstSegmentHoldsMoreObjectsWithLargerChunks(t *testing.T) {
	entries := make([]Entry, 2000)
	for index := range entries {
		entries[index] = newEntry(index, 1, 1)
	}
	for chunkBytes, expectedCount := range map[units.Bytes]int{64 * units.KiB: 256, 4 * units.MiB: 1024} {
		require.Len(t, buildOutputs(t, Layout{ChunkBytes: chunkBytes}, nil, entries)[0].Entries, expectedCount)
	}
}

func TestSegmentsOfALaterDemandStartSmall(t *testing.T) {
	const objectCount = 4096
	var entries []Entry
	for index := range 2 * objectCount {
		entries = append(entries, newEntry(index, directoryLayout.ChunkBytes, 1<<(index/objectCount)))
	}
	var entryCounts []int
	for _, output := range buildOutputs(t, directoryLayout, nil, entries) {
		if output.Entries[0].GetNeedMask() == 0b10 {
			entryCounts = append(entryCounts, len(output.Entries))
		}
	}
	require.Equal(t, minSegmentChunks, entryCounts[0])
	require.InDelta(t, objectCount/growthDivisor, entryCounts[len(entryCounts)-2], 1)
}

func TestHugeObjectFitsInOneCommit(t *testing.T) {
	outputs := buildOutputs(t, directoryLayout, nil, []Entry{newEntry(0, 50*units.TB, 1)})
	require.LessOrEqual(t, len(outputs), maxRangeCount+1)
}

func TestSegmentsWithoutWorkStayWithinFileLimits(t *testing.T) {
	for _, keyLength := range []int{10, 4000} {
		entries := make([]Entry, recordfile.MaxRecords+1)
		for i := range entries {
			entries[i] = BuildKeyEntry(fmt.Sprintf("%0*d", keyLength, i), RoleWhole, buildDecisions(0)...)
		}
		for _, output := range buildOutputs(t, directoryLayout, nil, entries) {
			_, err := DecodeSegment(EncodeSegment(output.Segment))
			require.NoError(t, err)
			require.False(t, output.Summarize(directoryLayout).HasWork)
		}
	}
}

func TestPartSizeFollowsBucketLimits(t *testing.T) {
	bucketLayout := Layout{ChunkBytes: units.MiB, HasBucket: true}
	for size, expected := range map[units.Bytes]units.Bytes{
		0: 8 * units.MiB, 80_000 * units.MiB: 8 * units.MiB, 80_000*units.MiB + 1: 16 * units.MiB, units.TB: 128 * units.MiB,
	} {
		require.Equal(t, expected, bucketLayout.PartSize(size))
		require.Equal(t, directoryLayout.ChunkBytes, directoryLayout.PartSize(size))
	}
	require.False(t, directoryLayout.IsMultipart(directoryLayout.ChunkBytes))
	require.True(t, directoryLayout.IsMultipart(directoryLayout.ChunkBytes+1))
}

func TestReusedEntryNamesOnlyTheSegmentOfItsOrigin(t *testing.T) {
	entries := make([]Entry, 4*minSegmentObjects)
	for i := range entries {
		entries[i] = newEntry(i, 1, 1)
	}
	origin := &entries[2*minSegmentObjects+1]
	origin.Size = MinReusedSize
	reused := newEntry(len(entries), MinReusedSize, 1)
	reused.Reuse(0, Origin{Key: origin.Key, IsSent: true})

	outputs := buildOutputs(t, Layout{ChunkBytes: units.MiB}, nil, append(entries, reused))
	require.Len(t, outputs, 5)
	require.Equal(t, []uint64{2}, outputs[4].OriginIndexes)
}
