package destination

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/scan"
	"github.com/hopcopy/hopcopy/internal/store"
)

// maxCachedBytes holds the receipts of about 300,000 keys. The check of many more is divided among several tasks.
const maxCachedBytes = 16 * units.MiB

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

// openRangeTable is openTable for the check, which covers only the job's directories.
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
	return table.BindStore(f.getCheckedStore()), nil
}

// getCheckedStore returns the store from which the check reads receipt files. The later steps use f.target, because they
// must read what has been written up to the revocation of the job's writers.
func (f *finisher) getCheckedStore() store.Store {
	if f.scan.HasShard() { // The task has only one step.
		return f.target
	}
	return fileCachingStore{f.target, &f.checkedFiles}
}

// A fileCache holds the metadata files that were read first, up to maxCachedBytes.
type fileCache struct {
	contentByName sync.Map
	readBytes     atomic.Int64
}

type fileCachingStore struct {
	store.Store
	cache *fileCache
}

func (s fileCachingStore) ReadMetadata(ctx context.Context, name string) ([]byte, error) {
	if content, isCached := s.cache.contentByName.Load(name); isCached {
		return content.([]byte), nil
	}
	content, err := s.Store.ReadMetadata(ctx, name)
	if err == nil && units.Bytes(s.cache.readBytes.Add(int64(cap(content)))) <= maxCachedBytes {
		s.cache.contentByName.Store(name, content)
	}
	return content, err
}
