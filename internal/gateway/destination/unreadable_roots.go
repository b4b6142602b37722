package destination

// A job of another root may have deleted a copy that this root's receipt shows as consumed. If that root is unreadable,
// only its known absence excludes that. See journal/bug-633-deleted-copy-counts-as-taken.md.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
)

// enclosingDeletionName is an empty metadata file of a root in a bucket. It means that a job of an enclosing root has
// deleted a copy there. A grant for one prefix shows nothing else about the roots above it.
const enclosingDeletionName = "enclosing-deletion"

// mayHaveDeletions takes a root whose receipts could not be read.
func (d *Destination) mayHaveDeletions(ctx context.Context, root otherRoot) (bool, error) {
	switch {
	case root.hasOtherSource:
		return false, nil
	case d.policy.HasDirectoryModes:
		_, err := os.Lstat(filepath.Join(root.url, store.MetadataDirectory))
		return err == nil, nil
	case root.removedPrefix != "":
		return true, nil
	}
	target, err := d.config.GetStore()
	if err == nil {
		_, err = target.ReadMetadata(ctx, enclosingDeletionName)
	}
	if errors.Is(err, store.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// warnOfUnreadableRoot names the first root for which mayHaveDeletions holds, and the cause.
func (d *Destination) warnOfUnreadableRoot(root otherRoot, cause error) {
	if d.config.Warn == nil || d.hasUnreadableRoot.Swap(true) {
		return
	}
	remedy := "grant read access to those receipts"
	if !d.policy.HasDirectoryModes && root.removedPrefix == "" {
		remedy += fmt.Sprintf(", or delete %s/%s at the destination to count them as taken",
			store.MetadataDirectory, enclosingDeletionName)
	}
	d.config.Warn(fmt.Sprintf("--deliver-once cannot tell taken copies from those that a job into %q has deleted; %s: %v",
		root.url, remedy, cause))
}

// announceDeletions precedes the deletions among entries, and follows suspendForRemovals. In a bucket, it writes
// enclosingDeletionName in each nested root that has a receipt of one of them.
func (d *Destination) announceDeletions(ctx context.Context, entries []manifest.Entry) error {
	d.markerSuspender.mutex.Lock()
	nestedNames := d.markerSuspender.nestedNames
	d.markerSuspender.mutex.Unlock()
	if d.policy.HasDirectoryModes || len(nestedNames) == 0 {
		return nil
	}
	var keys []string
	for i := range entries {
		if entries[i].Decisions[0].Action == decision.Delete {
			keys = append(keys, entries[i].Key)
		}
	}
	return d.visitOtherRoots(keys, func(root otherRoot, start, end int) error {
		if root.removedPrefix == "" || !nestedNames[d.locateNestedRoot(root.removedPrefix)] {
			return nil
		}
		sourceID := d.computeSourceID(root)
		return d.useOtherRoot(ctx, root, func(opened store.Store) error {
			receipts, err := lookUpReceipts(ctx, opened, root.convertKeys(keys[start:end]))
			// A metadata directory that was copied as data has the receipts of another source.
			if slices.ContainsFunc(receipts, func(r receipt.Receipt) bool { return r.Key != "" && r.SourceID == sourceID }) {
				err = opened.WriteMetadata(ctx, enclosingDeletionName, nil)
			}
			if err != nil && !errors.Is(err, store.ErrOutage) && d.config.Warn != nil {
				d.config.Warn(fmt.Sprintf("--deliver-once into %q may count the copies that this job deletes as taken: %v",
					root.url, err))
			}
			return err
		})
	})
}
