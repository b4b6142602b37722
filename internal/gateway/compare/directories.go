package compare

import (
	"context"
	"fmt"
	"iter"
	"strings"

	"github.com/hopcopy/hopcopy/internal/gateway/split"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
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

// checkOwnersAbove checks the job records that a scan from startAfter does not list.
func (b *pageBuilder) checkOwnersAbove(ctx context.Context, startAfter string) error {
	if err := b.checkAncestorOwners(ctx, startAfter); err != nil {
		return err
	}
	isChecked := map[string]bool{"": true}
	for _, prefix := range b.policy.Directories {
		parent := manifest.GetParentPrefix(prefix)
		if isChecked[parent] {
			continue
		}
		isChecked[parent] = true
		if err := b.checkAncestorOwners(ctx, parent+receipt.OwnerPath); err != nil {
			return err
		}
		for _, ceded := range b.page.CededPrefixes {
			if strings.HasPrefix(prefix, string(ceded)) {
				return fmt.Errorf("%w: it writes to %q, which contains the directory %q", receipt.ErrOwned, ceded, prefix)
			}
		}
	}
	return nil
}
