package receipt

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/hopcopy/hopcopy/internal/store"
)

// unconfirmedDirectory holds copies of the receipts that were in force for keys that failed in transfer.
// An interrupted attempt may have published such a key, and if the source has deleted it, no job writes a new receipt.
const unconfirmedDirectory = "unconfirmed"

// MarkUnconfirmed records the receipts of the keys that failed in one segment. keys ascend.
func (t *Table) MarkUnconfirmed(ctx context.Context, id FileID, keys []string) error {
	receipts, err := t.LookupKeys(ctx, keys)
	receipts = slices.DeleteFunc(receipts, func(r Receipt) bool { return r.DestinationVersion == "" })
	if err != nil || len(receipts) == 0 {
		return err
	}
	directory := fmt.Sprintf("%s/%s.%d", unconfirmedDirectory, id.JobID, id.Pass.GetNumber())
	return writeReceipts(ctx, t.destination, formatFileName(directory, id.SegmentIndex), receipts)
}

// PruneUnconfirmed deletes each marked receipt that is still in force although its object was replaced by other content,
// and then deletes the marks. The receipt of any other altered object stays, so that Verify reports it.
func PruneUnconfirmed(ctx context.Context, destination store.Store) error {
	var table *Table
	for name, err := range destination.ListMetadata(ctx, unconfirmedDirectory) {
		if err == nil && table == nil {
			table, err = OpenTable(ctx, destination)
		}
		if err != nil {
			return err
		}
		marked, err := readFile(ctx, destination, name, Decode)
		if err != nil && !errors.Is(err, ErrLost) {
			return err
		}
		keys, err := selectReplacedKeys(ctx, destination, table, marked)
		if err != nil {
			return err
		}
		if err := table.deleteKeys(ctx, keys); err != nil {
			return err
		}
	}
	if table == nil {
		return nil
	}
	return destination.DeleteMetadata(ctx, unconfirmedDirectory)
}

func selectReplacedKeys(ctx context.Context, destination store.Store, table *Table, marked []Receipt) ([]string, error) {
	inForce, err := table.LookupKeys(ctx, ListKeys(marked))
	if err != nil {
		return nil, err
	}
	var candidates []Receipt
	for i := range marked {
		if inForce[i] == marked[i] {
			candidates = append(candidates, marked[i])
		}
	}
	return selectKeys(ctx, candidates, func(ctx context.Context, candidate Receipt) (bool, error) {
		object, err := destination.Stat(ctx, candidate.Key)
		if errors.Is(err, store.ErrNotFound) {
			return false, nil
		}
		if err != nil || candidate.MatchesObject(object) {
			return false, err
		}
		difference, err := describeDifference(ctx, destination, object, &candidate)
		return difference != "", err
	})
}
