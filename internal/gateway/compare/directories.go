package compare

import (
	"context"
	"iter"

	"github.com/hopcopy/hopcopy/internal/gateway/split"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store"
)

// listDirectories is target.List for only the keys in directories.
func listDirectories(ctx context.Context, target store.Store, directories selection.Directories, keys store.KeyRange,
) iter.Seq2[store.Object, error] {
	if directories.IsWholeRoot() {
		return target.List(ctx, keys)
	}
	return func(yield func(store.Object, error) bool) {
		for _, prefix := range directories {
			bounds := store.KeyRange{
				StartAfter: max(keys.StartAfter, split.FindPredecessor(prefix)),
				LastKey:    selectLowerKey(keys.LastKey, selection.FindDirectoryEnd(prefix)),
			}
			if bounds.StartAfter >= bounds.LastKey {
				continue
			}
			for object, err := range target.List(ctx, bounds) {
				if (err != nil || directories.ContainsKey(object.Key)) && !yield(object, err) {
					return
				}
			}
		}
	}
}
