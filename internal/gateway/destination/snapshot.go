package destination

import (
	"context"
	"math/rand/v2"

	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/scan"
)

// A finishSnapshot holds what a gateway reads only once for all its tasks with one wire.FinishState.snapshot_id.
type finishSnapshot struct {
	table, rangeTable scan.Cache[*receipt.Table]
	recordNames       scan.Cache[receipt.RecordNames]
	expectationNames  scan.Cache[scan.Names]
	isDeferred        scan.Cache[func(key string) bool]
	isFailed          scan.Cache[func(key string) bool]
}

// discardSnapshot makes the later steps read the store again, on every gateway.
func (f *finisher) discardSnapshot() { f.state.SnapshotId = rand.Uint64() }

// openTable returns the receipts of the current snapshot.
func (f *finisher) openTable(ctx context.Context) (*receipt.Table, error) {
	table, err := f.snapshot.table.Load(f.state.SnapshotId,
		func() (*receipt.Table, error) { return receipt.OpenTable(ctx, f.target) })
	if err != nil {
		return nil, err
	}
	return table.BindStore(f.target), nil
}

// openRangeTable is openTable for only the job's directories.
func (f *finisher) openRangeTable(ctx context.Context) (*receipt.Table, error) {
	table, err := f.snapshot.rangeTable.Load(f.state.SnapshotId, func() (*receipt.Table, error) {
		table, err := f.openTable(ctx)
		if err != nil {
			return nil, err
		}
		return table.SelectDirectories(ctx, f.policy.Directories, f.config.JobID)
	})
	if err != nil {
		return nil, err
	}
	return table.BindStore(f.target), nil
}
