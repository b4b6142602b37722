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
