package manifest

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hopcopy/hopcopy/internal/store/fakestore"
)

func TestSearchFindsAKeyBelowExactlyTheListedDirectories(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries := drawTree(t)
		work := fakestore.New()
		for _, output := range buildOutputs(t, directoryLayout, nil, entries) {
			_, err := WriteSegment(t.Context(), work, "job", 1, output.Index, 0, output.Segment)
			require.NoError(t, err)
		}
		for _, prefix := range []string{"b/", "x/", "b/b/", "b/x/", "x/b/", "x/x/", "b/x/b/", "x/b/x/"} {
			key, err := newReader(work).FindKeyBelow(t.Context(), 1, prefix)
			require.NoError(t, err)
			isListed := slices.ContainsFunc(entries, func(entry Entry) bool { return strings.HasPrefix(entry.Key, prefix) })
			require.Equal(t, isListed, key != "", prefix)
		}
	})
}
