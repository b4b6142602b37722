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
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
)

// countEntries omits ranges.
func countEntries(outputs []Output) (entryCount int) {
	for _, output := range outputs {
		if !output.hasRole(RoleRange) {
			entryCount += len(output.Entries)
		}
	}
	return entryCount
}

func TestCheckpointNeverSeparatesTwoEntriesOfOneKey(t *testing.T) {
	for name, listing := range map[string]struct {
		keyCount int
		size     units.Bytes
	}{"split objects": {4, 7 * units.MiB}, "full segments": {recordfile.MaxRecords, 0}} {
		t.Run(name, func(t *testing.T) {
			// The odd entry makes a segment fill up at an absence.
			entries := []Entry{newEntry(0, 0, 0)}
			for index := 1; index <= listing.keyCount; index++ {
				object := newEntry(index, listing.size, uint32(min(listing.size, 1)))
				missing := decision.Decision{Action: decision.Retire, Reason: decision.MissingCopy}
				entries = append(entries, BuildKeyEntry(object.Key, RoleAbsent, decision.Decision{}, missing), object)
			}
			outputs := buildOutputs(t, directoryLayout, nil, entries)
			require.NotNil(t, outputs[len(outputs)-1].Checkpoint)
			for i, output := range outputs {
				if output.Checkpoint != nil {
					resumed := buildOutputs(t, directoryLayout, output.Checkpoint, entries)
					require.Equal(t, len(entries), countEntries(outputs[:i+1])+countEntries(resumed))
				}
			}
		})
	}
}

func TestSearchFindsKeysAmongReusedAndAbsentEntries(t *testing.T) {
	const directoryCount = 8
	rapid.Check(t, func(t *rapid.T) {
		var entries []Entry
		for index := range rapid.IntRange(1, 40).Draw(t, "entryCount") {
			entry := newEntry(index, 7*units.Bytes(rapid.SampledFrom([]int{1, 50_000, 200_000}).Draw(t, "size")), 1)
			entry.Key = fmt.Sprintf("%d/%s", rapid.IntRange(1, directoryCount).Draw(t, "directory"), entry.Key)
			switch rapid.SampledFrom([]string{"sent", "reused", "absent"}).Draw(t, "kind") {
			case "reused":
				entry.Reuse(0, Origin{Key: "0", IsSent: rapid.Bool().Draw(t, "isSent")})
			case "absent":
				entry = BuildKeyEntry(entry.Key, RoleAbsent,
					decision.Decision{Action: decision.Keep, Reason: decision.RemovedAtSource}, decision.Decision{})
			}
			entries = append(entries, entry)
		}
		slices.SortFunc(entries, func(a, b Entry) int { return strings.Compare(a.Key, b.Key) })
		work := fakestore.New()
		for _, output := range buildOutputs(t, directoryLayout, nil, entries) {
			_, err := WriteSegment(t.Context(), work, "job", 1, output.Index, 0, output.Segment)
			require.NoError(t, err)
		}
		for directory := range directoryCount + 2 {
			prefix := fmt.Sprintf("%d/", directory)
			key, err := newReader(work).FindKeyBelow(t.Context(), 1, prefix)
			require.NoError(t, err)
			isDelivered := func(entry Entry) bool { return strings.HasPrefix(entry.Key, prefix) && entry.Role != RoleAbsent }
			require.Equal(t, slices.ContainsFunc(entries, isDelivered), key != "", prefix)
		}
	})
}
