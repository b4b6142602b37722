package manifest

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/store"
)

func buildSizedEntry(key string, size units.Bytes, needMask uint32) Entry {
	return Entry{Object: store.Object{Key: key, Size: size}, Decisions: buildDecisions(needMask)}
}

// drawTree returns the entries of a tree. Those named "m" have the size that isSentinel selects.
func drawTree(t *rapid.T) (entries []Entry) {
	keys := rapid.SliceOfNDistinct(rapid.StringMatching(`([bx]/){0,3}[amz]`), 0, 30, rapid.ID).Draw(t, "keys")
	for _, key := range slices.Sorted(slices.Values(keys)) {
		entry := buildSizedEntry(key, 3, rapid.Uint32Max(3).Draw(t, "needMask"))
		if strings.HasSuffix(key, "m") {
			entry.Size += 7 * rapid.SampledFrom([]units.Bytes{0, units.MiB}).Draw(t, "sentinelSize")
		} else {
			entry.Size = 7 * units.Bytes(rapid.IntRange(0, 100_000).Draw(t, "size"))
			if rapid.IntRange(0, 9).Draw(t, "isYoung") == 9 {
				entry.SetDecisions(entry.GetNeedMask(), decision.Decision{Action: decision.Defer, Reason: decision.TooRecent})
			}
		}
		entries = append(entries, entry)
	}
	return entries
}

func TestSentinelFollowsExactlyTheChangesBelowItsDirectory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries := drawTree(t)
		outputs := map[string]Output{}
		results := map[string]Entry{}
		withdrawnMasks := map[string]uint32{}
		lastKeys := map[Stage]string{}
		for _, output := range buildOutputs(t, directoryLayout, nil, entries) {
			for _, entry := range output.Entries {
				require.GreaterOrEqual(t, entry.Key, lastKeys[output.Stage])
				lastKeys[output.Stage] = entry.Key
				withdrawnMasks[entry.Key] |= entry.GetMask(decision.Withdraw)
				if !output.IsWithdrawal {
					outputs[entry.Key] = output
					results[entry.Key] = entry
				}
			}
		}
		require.Len(t, results, len(entries))
		for _, sentinel := range slices.DeleteFunc(entries, func(entry Entry) bool { return !isSentinel(entry) }) {
			var changedMask, deferredMask uint32
			directory := strings.TrimSuffix(sentinel.Key, "m")
			own := outputs[sentinel.Key]
			require.Equal(t, directory == "", own.SubtreeStart == nil)
			for key, other := range results {
				if key != sentinel.Key && strings.HasPrefix(key, directory) {
					require.Less(t, outputs[key].Index, own.Index)
					require.True(t, own.SubtreeStart == nil || *own.SubtreeStart <= outputs[key].Index)
					changedMask |= other.GetNeedMask()
					deferredMask |= other.GetMask(decision.Defer)
				}
			}
			require.Equal(t, (changedMask|deferredMask)&^sentinel.GetNeedMask(), withdrawnMasks[sentinel.Key])
			result := results[sentinel.Key]
			require.Equal(t, (sentinel.GetNeedMask()|changedMask)&^deferredMask, result.GetNeedMask())
		}
	})
}

func TestCheckpointCarriesTheOpenSentinels(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries := drawTree(t)
		outputs := buildOutputs(t, directoryLayout, nil, entries)
		for i, output := range outputs {
			if output.Checkpoint != nil {
				require.Equal(t, outputs[i+1:], buildOutputs(t, directoryLayout, output.Checkpoint, entries))
			}
		}
	})
}

func TestAllOfManySentinelsFollowAChangeAfterThem(t *testing.T) {
	const sentinelCount = 2*recordfile.MaxRecords + 1
	for changedMask := range uint32(2) {
		var entries []Entry
		for index := range sentinelCount {
			entries = append(entries, buildSizedEntry(fmt.Sprintf("run/%05d", index), 3, 0))
		}
		entries = append(entries, buildSizedEntry("run/reads", 0, changedMask))
		counts := map[string]uint32{}
		outputs := buildOutputs(t, directoryLayout, nil, entries)
		for _, output := range outputs {
			require.LessOrEqual(t, len(output.Entries), recordfile.MaxRecords)
			for i := 0; output.PublishLast && i < len(output.Entries); i++ {
				counts["withdrawn"] += output.Entries[i].GetMask(decision.Withdraw)
				counts["sent"] += output.Entries[i].GetNeedMask()
			}
		}
		expectedCount := changedMask * sentinelCount
		require.Equal(t, map[string]uint32{"withdrawn": expectedCount, "sent": expectedCount}, counts)

		index := slices.IndexFunc(outputs, func(output Output) bool { return output.Checkpoint != nil })
		require.ErrorIs(t, NewSegmenter(directoryLayout, nil).RestoreCheckpoint(outputs[index].Checkpoint), ErrSegmentLost)
		require.NoError(t, NewSegmenter(directoryLayout, nil).RestoreCheckpoint(outputs[len(outputs)-1].Checkpoint))
	}
}

func TestSkippedArchivedSentinelIsWithdrawnAndDeferred(t *testing.T) {
	var entries []Entry
	segmenter := NewSegmenter(directoryLayout, func(output Output) error {
		entries = append(entries, output.Entries...)
		return nil
	})
	segmenter.Options = decision.Options{SkipsArchived: true}
	sentinel := buildSizedEntry("DONE", 0, 0)
	sentinel.Class = store.ClassOffline
	require.NoError(t, segmenter.AddEntry(sentinel, true))
	require.NoError(t, segmenter.AddEntry(buildSizedEntry("report", 0, 1), false))
	require.NoError(t, segmenter.Flush())
	var masks [3]uint32
	for _, entry := range entries {
		if entry.Key == "DONE" {
			for i, action := range []decision.Action{decision.Withdraw, decision.Defer, decision.Send} {
				masks[i] |= entry.GetMask(action)
			}
		}
	}
	require.Equal(t, [3]uint32{1, 1, 0}, masks, "the masks of Withdraw, Defer and Send")
}

func TestSiblingsInSeveralSegmentsAreMarkedAndShareNoneWithOtherDirectories(t *testing.T) {
	entries := []Entry{
		buildSizedEntry("before/a", 3, 1),
		buildSizedEntry("run/a", 3, 1),
		buildSizedEntry("run/b", 7*units.GiB+3, 1),
		buildSizedEntry("run/c", 3, 1),
		buildSizedEntry("run2/a", 3, 1),
		buildSizedEntry("run2/data", 7, 1),
	}
	var publishedKeys [][]string
	rangeCount := 0
	for _, output := range buildOutputs(t, directoryLayout, nil, entries) {
		var keys []string
		for _, entry := range output.Entries {
			require.Equal(t, GetParentPrefix(entry.Key) == "run/", entry.HasSiblings, entry.Key)
			keys = append(keys, entry.Key)
		}
		if output.hasRole(RoleRange) {
			rangeCount++
		} else if !output.IsWithdrawal {
			publishedKeys = append(publishedKeys, keys)
		}
	}
	require.Greater(t, rangeCount, 1, "all gateways share a large sentinel")
	require.Equal(t, [][]string{{"before/a"}, {"run/a"}, {"run/b"}, {"run/c"}, {"run2/data"}, {"run2/a"}}, publishedKeys)
}

// The segments of one stage write one run of receipts, whose keys must ascend.
func TestSentinelsOfFailedAndIntactDirectoriesAscendInTheirStage(t *testing.T) {
	var entries []Entry
	var expectedKeys, sentinelKeys []string
	for index := range 3 * maxStagedSegmentCount {
		data := buildSizedEntry(fmt.Sprintf("%05d/data", index), 7, 0)
		if index%2 == 0 {
			data.FailDestinations(3, decision.SourceFailure, "unreadable")
		}
		sentinel := buildSizedEntry(fmt.Sprintf("%05d/done", index), 3, 3)
		entries = append(entries, data, sentinel)
		expectedKeys = append(expectedKeys, sentinel.Key)
	}
	for _, output := range buildOutputs(t, directoryLayout, nil, entries) {
		for i := 0; output.PublishLast && !output.IsWithdrawal && i < len(output.Entries); i++ {
			expected := decision.Decision{Action: decision.Send, IsNew: true}
			if len(sentinelKeys)%2 == 0 {
				expected.Action, expected.Reason = decision.Defer, decision.Withheld
			}
			require.Equal(t, []decision.Decision{expected, expected}, output.Entries[i].Decisions, output.Entries[i].Key)
			require.NotNil(t, output.SubtreeStart)
			sentinelKeys = append(sentinelKeys, output.Entries[i].Key)
		}
	}
	require.Equal(t, expectedKeys, sentinelKeys)
}
