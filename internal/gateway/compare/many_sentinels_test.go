package compare

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestListingResumesAmongManyOpenSentinels(t *testing.T) {
	const objectCount = 3 * recordfile.MaxRecords
	f := newFixture(t)
	f.config.PublishLast = func(key string) bool { return strings.HasSuffix(key, "0.bcl") }
	var expectedKeys []string
	for index := range objectCount {
		expectedKeys = append(expectedKeys, f.source.PutObject(strings.ReplaceAll(formatKey(index), "/", "-"), "x").Key)
	}
	require.NoError(t, runListing(t.Context(), f.config))

	// Only the batches up to the middle of the directory were committed.
	f.batches = f.batches[:1+slices.IndexFunc(f.batches, func(batch *wire.ListBatch) bool {
		return string(batch.Checkpoint.LastKey) > expectedKeys[objectCount/2]
	})]
	f.config.Checkpoint = f.batches[len(f.batches)-1].Checkpoint
	require.Positive(t, f.config.Checkpoint.SentinelFileCount)
	require.NoError(t, runListing(t.Context(), f.config))
	keys := getKeys(f.readEntries())
	slices.Sort(keys)
	require.Equal(t, expectedKeys, keys)
}
