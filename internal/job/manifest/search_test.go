package manifest_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/shard"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
)

func TestSearchFindsAKeyBelowExactlyTheListedDirectories(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries := manifest.DrawTree(t)
		work := fakestore.New()
		for _, output := range manifest.BuildOutputs(t, entries) {
			_, err := manifest.WriteSegment(t.Context(), work, "job", 1, output.Index, shard.Attempt{}.Encode(0), output.Segment)
			require.NoError(t, err)
		}
		for _, prefix := range []string{"b/", "x/", "b/b/", "b/x/", "x/b/", "x/x/", "b/x/b/", "x/b/x/"} {
			key, err := newReader(work).FindKeyBelow(t.Context(), 1, prefix)
			require.NoError(t, err)
			isListed := slices.ContainsFunc(
				entries,
				func(entry manifest.Entry) bool { return strings.HasPrefix(entry.Key, prefix) },
			)
			require.Equal(t, isListed, key != "", prefix)
		}
	})
}

func TestSearchFindsKeysAmongReusedAndAbsentEntries(t *testing.T) {
	const directoryCount = 8
	rapid.Check(t, func(t *rapid.T) {
		var entries []manifest.Entry
		for index := range rapid.IntRange(1, 40).Draw(t, "entryCount") {
			entry := manifest.NewEntry(index, 7*units.Bytes(rapid.SampledFrom([]int{1, 50_000, 200_000}).Draw(t, "size")), 1)
			entry.Key = fmt.Sprintf("%d/%s", rapid.IntRange(1, directoryCount).Draw(t, "directory"), entry.Key)
			switch rapid.SampledFrom([]string{"sent", "reused", "absent"}).Draw(t, "kind") {
			case "reused":
				entry.Reuse(0, manifest.Origin{Key: "0", IsSent: rapid.Bool().Draw(t, "isSent")})
			case "absent":
				entry = manifest.BuildKeyEntry(entry.Key, manifest.RoleAbsent,
					decision.Decision{Action: decision.Keep, Reason: decision.RemovedAtSource}, decision.Decision{})
			}
			entries = append(entries, entry)
		}
		slices.SortFunc(entries, func(a, b manifest.Entry) int { return strings.Compare(a.Key, b.Key) })
		work := fakestore.New()
		for _, output := range manifest.BuildOutputs(t, entries) {
			_, err := manifest.WriteSegment(t.Context(), work, "job", 1, output.Index, shard.Attempt{}.Encode(0), output.Segment)
			require.NoError(t, err)
		}
		for directory := range directoryCount + 2 {
			prefix := fmt.Sprintf("%d/", directory)
			key, err := newReader(work).FindKeyBelow(t.Context(), 1, prefix)
			require.NoError(t, err)
			isDelivered := func(entry manifest.Entry) bool {
				return strings.HasPrefix(entry.Key, prefix) && entry.Role != manifest.RoleAbsent
			}
			require.Equal(t, slices.ContainsFunc(entries, isDelivered), key != "", prefix)
		}
	})
}

func newReader(work store.Metadata) shard.Reader {
	return shard.Reader{Work: work, JobID: "job", Decode: manifest.DecodeSegment}
}
