package manifest_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/shard"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// drawRanges divides all keys at bounds that need not be listed.
func drawRanges(t *rapid.T) (ranges []store.KeyRange) {
	bounds := rapid.SliceOfNDistinct(rapid.StringMatching(`([bcx]/){0,3}[afmz]`), 1, 6, rapid.ID).Draw(t, "bounds")
	startAfter := ""
	for _, bound := range append(slices.Sorted(slices.Values(bounds)), "") {
		ranges, startAfter = append(ranges, store.KeyRange{StartAfter: startAfter, LastKey: bound}), bound
	}
	return ranges
}

func listShard(t *rapid.T, entries []manifest.Entry, checkpoint *wire.ListCheckpoint, lastKey string,
) (outputs []manifest.Output, final *wire.ListCheckpoint) {
	segmenter := manifest.NewTestSegmenter(&outputs)
	require.NoError(t, segmenter.RestoreCheckpoint(checkpoint))
	for _, entry := range entries {
		if (store.KeyRange{StartAfter: string(checkpoint.GetLastKey()), LastKey: lastKey}).Contains(entry.Key) {
			require.NoError(t, segmenter.AddEntry(entry.Clone(), manifest.IsSentinel(entry)))
		}
	}
	final, err := segmenter.FinishShard(lastKey)
	require.NoError(t, err)
	return outputs, final
}

// buildShardedOutputs resumes each shard from one of its checkpoints, and returns all segments in index order.
func buildShardedOutputs(t *rapid.T, entries []manifest.Entry) (all []manifest.Output) {
	merger := manifest.NewTestSegmenter(&all)
	for i, keys := range drawRanges(t) {
		task := &wire.ListTask{Keys: shard.EncodeRange(keys), FirstIndex: uint64(i) * 100 * shard.IndexSpan}
		outputs, final := listShard(t, entries, shard.GetStartCheckpoint(task), keys.LastKey)
		if count := rapid.IntRange(0, len(outputs)).Draw(t, "count"); count > 0 && outputs[count-1].Checkpoint != nil {
			var resumed []manifest.Output
			resumed, final = listShard(t, entries, outputs[count-1].Checkpoint, keys.LastKey)
			outputs = append(outputs[:count], resumed...)
		}
		all = append(all, outputs...)
		require.NoError(t, merger.MergeShard(final))
	}
	slices.SortFunc(all, func(a, b manifest.Output) int { return cmp.Compare(a.Index, b.Index) })
	return all
}

func mapDecisions(outputs []manifest.Output) map[[2]any][]decision.Decision {
	decisions := map[[2]any][]decision.Decision{}
	for _, output := range outputs {
		for _, entry := range output.Entries {
			if entry.Role != manifest.RoleRange {
				id := [2]any{entry.Key, output.Stage}
				decisions[id] = append(decisions[id], entry.Decisions...)
			}
		}
	}
	return decisions
}

func TestShardsDecideAndOrderSentinelsLikeOneListing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries := manifest.DrawTree(t)
		outputs := buildShardedOutputs(t, entries)
		require.Equal(t, mapDecisions(manifest.BuildOutputs(t, entries)), mapDecisions(outputs))
		lastKeys := map[manifest.Stage]string{}
		for i, output := range outputs {
			require.True(t, i == 0 || outputs[i-1].Index < output.Index)
			for _, entry := range output.Entries {
				require.GreaterOrEqual(t, entry.Key, lastKeys[output.Stage])
				lastKeys[output.Stage] = entry.Key
				if output.Summarize(manifest.DirectoryLayout).PublishLast {
					requireSubtreePrecedes(t, outputs, output, entry.Key)
				}
			}
		}
	})
}

func requireSubtreePrecedes(t *rapid.T, outputs []manifest.Output, own manifest.Output, sentinelKey string) {
	for _, other := range outputs {
		if !other.IsWithdrawal && slices.ContainsFunc(other.Entries, func(entry manifest.Entry) bool {
			return entry.Key != sentinelKey && strings.HasPrefix(entry.Key, manifest.GetParentPrefix(sentinelKey))
		}) {
			require.Less(t, other.Index, own.Index)
			require.True(t, own.SubtreeStart == nil || *own.SubtreeStart <= other.Index)
		}
	}
}

func TestEachShardFindsTheNeededKeysOfAShardedPass(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		work := fakestore.New()
		var expected, found []string
		for _, output := range buildShardedOutputs(t, manifest.DrawTree(t)) {
			_, err := manifest.WriteSegment(t.Context(), work, "job", 1, output.Index, shard.Attempt{}.Encode(0), output.Segment)
			require.NoError(t, err)
			for _, entry := range output.Entries {
				if entry.Role != manifest.RoleRange && (slices.ContainsFunc(entry.Decisions, shard.WasNeeded) ||
					slices.ContainsFunc(entry.Decisions, decision.Decision.MayDelete)) {
					expected = append(expected, entry.Key)
				}
			}
		}
		passes := shard.NewPreviousPasses(newReader(work), 2)
		for _, keys := range drawRanges(t) {
			for entry, err := range passes.StreamNeeded(keys, true, func(err error) { t.Error(err) }).Iterate(t.Context()) {
				require.NoError(t, err)
				found = append(found, entry.Key)
			}
		}
		slices.Sort(expected)
		require.Equal(t, slices.Compact(expected), slices.Compact(found))
	})
}
