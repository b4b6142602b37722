package history

import (
	"context"
	"iter"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
)

func TestMayHaveChangedFindsOnlyTheKeysOfTheJob(t *testing.T) {
	for _, prefix := range []string{"", strings.Repeat("long/", 40)} {
		work := fakestore.New()
		intentNames := writeKeys(t, work, "job-1", 1, UnconfirmedCopy, prefix+"a", prefix+"c")
		writeKeys(t, work, "job-2", 2, Copied, prefix+"b")
		index := NewIndex(work, buildJob("job-1").SourceID)
		mayHaveChanged := func(key string) bool {
			result, err := index.MayHaveChanged(t.Context(), "job-1", []string{prefix + key})
			require.NoError(t, err)
			return result
		}
		require.True(t, mayHaveChanged("c"))
		require.False(t, mayHaveChanged("b"))
		require.NoError(t, work.DeleteMetadata(t.Context(), intentNames[0]))
		require.True(t, mayHaveChanged("c"), "the task has ended since the listing")
	}
}

// A cancelableLister fails a listing whose context has ended.
type cancelableLister struct{ store.Metadata }

func (l cancelableLister) ListMetadata(ctx context.Context, directory string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		if ctx.Err() != nil {
			yield("", ctx.Err())
		} else {
			l.Metadata.ListMetadata(ctx, directory)(yield)
		}
	}
}

func TestIndexDoesNotCacheTheErrorOfACanceledCaller(t *testing.T) {
	work := cancelableLister{fakestore.New()}
	writeKeys(t, work, "job-1", 1, Copied, "a")
	index := NewIndex(work, buildJob("job-1").SourceID)
	canceledCtx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := index.loadBlocks(canceledCtx, Directory)
	require.ErrorIs(t, err, context.Canceled)
	blocks, err := index.loadBlocks(t.Context(), Directory)
	require.NoError(t, err)
	require.Len(t, blocks, 1)
}
