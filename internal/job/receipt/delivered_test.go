package receipt

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestDeliveredReceiptsAreIteratedAcrossExcludedRanges(t *testing.T) {
	stored := []Receipt{{Key: "a/1"}, {Key: "b/1"}, {Key: "b/2", State: StateAbsent}}
	for index := range 40_000 {
		stored = append(stored, Receipt{Key: fmt.Sprintf("c/%05d", index)})
	}
	stored = append(stored, Receipt{Key: "d/"}, Receipt{Key: "d/1"}, Receipt{Key: "e/1"})
	destination := fakestore.New()
	id := FileID{JobID: "earlier", Pass: &wire.Pass{}}
	for receipts := range slices.Chunk(stored, recordfile.MaxRecords) {
		require.NoError(t, WriteFile(t.Context(), destination, id, receipts))
		id.SegmentIndex++
	}
	id = FileID{JobID: "later", Pass: &wire.Pass{StartUnixNanos: 1}}
	require.NoError(t, WriteFile(t.Context(), destination, id, []Receipt{{Key: "d/2"}}))
	table, err := OpenTable(t.Context(), destination)
	require.NoError(t, err)
	findCandidate := func(key string) (string, bool) {
		for _, prefix := range []string{"b/", "d/"} {
			if key < prefix || strings.HasPrefix(key, prefix) {
				return max(key, prefix), true
			}
		}
		return "", false
	}

	for jobID, expected := range map[string][]string{"": {"b/1", "d/", "d/1", "d/2"}, "later": {"d/2"}} {
		var keys []string
		for delivered, err := range table.SelectDeliveries(jobID, findCandidate).Iterate(t.Context(), store.KeyRange{}) {
			require.NoError(t, err)
			keys = append(keys, delivered.Key)
		}
		require.Equal(t, expected, keys)
	}
}
