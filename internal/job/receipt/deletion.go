package receipt

import (
	"context"
	"errors"
	"path"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/store"
)

// HasUnconfirmedDeletion reports whether a job has begun to delete the copy, and has not recorded the outcome.
func (r *Receipt) HasUnconfirmedDeletion() bool {
	return r.State == StateRemovedAtSource && r.Flags&FlagDeleting != 0
}

// ResolveDeletions records the outcome of each unconfirmed deletion of jobID, whose writers must be revoked.
func (t *Table) ResolveDeletions(ctx context.Context, destination store.Store, jobID string) error {
	var names []string
	for _, r := range t.selectJob(jobID).runs {
		if path.Ext(r.directory) == string(RunRetired) {
			for _, file := range r.files {
				names = append(names, file.name)
			}
		}
	}
	return pipeline.RunEach(ctx, pipeline.StreamSlice(names), deliveryWriteConcurrency,
		func(ctx context.Context, name string) error { return resolveFileDeletions(ctx, destination, name) })
}

// resolveFileDeletions removes the receipt of each copy that still exists, so that its previous one holds again.
func resolveFileDeletions(ctx context.Context, destination store.Store, name string) error {
	receipts, err := readFile(ctx, destination, name, Decode)
	if errors.Is(err, ErrLost) {
		return nil
	} else if !slices.ContainsFunc(receipts, func(r Receipt) bool { return r.HasUnconfirmedDeletion() }) {
		return err
	}
	err = pipeline.VisitIndexes(ctx, len(receipts), checkConcurrency, func(ctx context.Context, i int) error {
		stored := &receipts[i]
		if !stored.HasUnconfirmedDeletion() {
			return nil
		}
		switch _, err := destination.Stat(ctx, stored.Key); {
		case errors.Is(err, store.ErrNotFound):
			stored.State, stored.UnixSeconds = StateDeleted, time.Now().Unix()
			stored.Flags &^= FlagDeleting | FlagDeletionRefused
		case err == nil:
			*stored = Receipt{}
		case !store.IsObjectError(err):
			return err
		}
		return nil
	})
	if err != nil {
		return err
	}
	return writeReceipts(ctx, destination, name, slices.DeleteFunc(receipts, func(r Receipt) bool { return r.Key == "" }))
}

// LookupDeletions returns, for each of keys, the receipt of a deletion that a job has made or begun, or a zero one if
// there is none or a delivery has followed it. It reads the delivery records for a key without a receipt, because
// compaction drops tombstones. keys ascend.
func LookupDeletions(ctx context.Context, destination store.Metadata, keys []string) ([]Receipt, error) {
	table, err := OpenTable(ctx, destination)
	if err != nil {
		return nil, err
	}
	deletions, err := table.LookupKeys(ctx, keys)
	if err != nil {
		return nil, err
	}
	var unknownKeys []string
	var unknownIndexes []int
	for i := range deletions {
		if deletions[i].Key == "" {
			unknownKeys, unknownIndexes = append(unknownKeys, keys[i]), append(unknownIndexes, i)
		} else if deletions[i].State != StateDeleted && deletions[i].Flags&FlagDeleting == 0 {
			deletions[i] = Receipt{}
		}
	}
	if len(unknownKeys) == 0 {
		return deletions, nil
	}
	records, err := openFiles(ctx, destination, listRecordFiles(destination, deliveryDirectory))
	if err != nil {
		return nil, err
	}
	_, err = records.LookupMatches(ctx, unknownKeys, func(i int, stored *Receipt) bool {
		if newest := &deletions[unknownIndexes[i]]; stored.State == StateDeleted && stored.UnixSeconds >= newest.UnixSeconds {
			*newest = stored.cloneStrings()
		}
		return false
	})
	return deletions, err
}

// MayFollow reports whether r, a result of LookupDeletions, may concern the copy of delivered, a receipt of any root.
// A deletion that has only begun has the time of its copy's verification.
func (r *Receipt) MayFollow(delivered *Receipt) bool {
	return r.Key != "" && (r.UnixSeconds >= delivered.UnixSeconds ||
		!r.State.IsTombstone() && r.DestinationVersion == delivered.DestinationVersion)
}
