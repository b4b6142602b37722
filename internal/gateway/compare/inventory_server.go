package compare

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// ListPartsFunc returns the staged parts of one of the job's uploads, like store.Writer.ListParts.
type ListPartsFunc func(ctx context.Context, upload store.Upload) ([]store.Part, error)

// InventoryServer answers the reads of Destination from a store. It writes nothing, and its state is only a cache.
type InventoryServer struct {
	destination store.Store
	policy      Policy
	listParts   ListPartsFunc
	hasher      *hasher
	intents     *receipt.IntentIndex

	// lifetime ends at Close. A scan outlives the request that started it, because it prepares the next page.
	lifetime    context.Context
	endLifetime context.CancelFunc

	// scans is keyed by salt.
	scans *concurrent.IdleTable[uint64, inventoryScan]

	// rootMarkers caches, by name, whether a root marker exists.
	rootMarkers sync.Map

	tableMutex concurrent.IOMutex
	table      *receipt.Table
	// rangeTable is the job's part of rangeSource, which is or was table.
	rangeTable, rangeSource *receipt.Table
	// pass is the job's pass for which table and writers were read.
	pass uint32
	// writers caches the result of receipt.ListUnfinishedWriters if hasWriters is set.
	writers    []receipt.Delivery
	hasWriters bool
	// mountRecords is nil until ListMountRecords has read it.
	mountRecords MountRecords
}

// scanIdleTimeout ends the scan of a task that has finished, has failed or calls another gateway.
const scanIdleTimeout = 30 * time.Second

// inventoryScan is the listing of the destination for one list task. The zero value is not running.
type inventoryScan struct {
	pages chan pageResult
	stop  func()
	// lastKey is that of the newest request.
	lastKey atomic.Pointer[string]
	// firstSizes holds the object sizes of the first page. It is constant once that page is sent.
	firstSizes []units.Bytes
	// nextRequest asks for the page that the scan is preparing.
	nextRequest *wire.ListInventoryRequest
	// lastRequest and lastPage answer a repeated call.
	lastRequest *wire.ListInventoryRequest
	lastPage    *wire.ListInventoryResponse
}

// NewInventoryServer returns an inventory server, which must be closed.
// Only Reconciler.Reconcile causes calls of listParts.
func NewInventoryServer(
	destination store.Store, policy Policy, hashMemory units.Bytes, listParts ListPartsFunc,
) *InventoryServer {
	inventoryServer := &InventoryServer{destination: destination, policy: policy, listParts: listParts}
	inventoryServer.hasher = newHasher(destination, hashMemory)
	inventoryServer.intents = receipt.NewIntentIndex(destination)
	inventoryServer.scans = concurrent.NewIdleTable[uint64](scanIdleTimeout, (*inventoryScan).stopScan)
	inventoryServer.lifetime, inventoryServer.endLifetime = context.WithCancel(context.Background())
	return inventoryServer
}

// Close stops the running scans.
func (r *InventoryServer) Close() {
	r.endLifetime()
	r.scans.Close()
}

// ListInventory returns a page of fingerprints. The caller must not modify it. A missing root is an empty inventory.
func (r *InventoryServer) ListInventory(
	ctx context.Context, request *wire.ListInventoryRequest,
) (*wire.ListInventoryResponse, error) {
	if request.GetLimit() == 0 || request.GetLimit() > maxPageLimit {
		return nil, fmt.Errorf("inventory limit is %d, expected 1 to %d", request.GetLimit(), maxPageLimit)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.lifetime, cancel)()

	scan, release := r.scans.Acquire(request.Salt)
	defer release()
	if isSamePage(request, scan.lastRequest) {
		return scan.lastPage, nil
	}
	if !isSamePage(request, scan.nextRequest) {
		r.restartScan(scan, request)
	}
	scan.lastKey.Store(new(string(request.LastKey)))
	page, err := receivePage(ctx, scan.pages)
	if err != nil {
		scan.stopScan()
		return nil, err
	}
	scan.lastRequest, scan.lastPage, scan.nextRequest = request, page, buildNextRequest(request, page)
	return page, nil
}

// isSamePage reports whether the page for prepared, which may be nil, also answers request.
func isSamePage(request, prepared *wire.ListInventoryRequest) bool {
	return prepared != nil && bytes.Equal(request.StartAfter, prepared.StartAfter) && request.Limit == prepared.Limit &&
		(len(prepared.LastKey) == 0 || len(request.LastKey) > 0 && bytes.Compare(request.LastKey, prepared.LastKey) <= 0)
}

func (s *inventoryScan) stopScan() {
	if s.stop != nil {
		s.stop()
	}
	s.stop, s.firstSizes, s.nextRequest, s.lastRequest, s.lastPage = nil, nil, nil, nil, nil
}

func (r *InventoryServer) restartScan(scan *inventoryScan, request *wire.ListInventoryRequest) {
	if string(request.StartAfter) <= r.policy.StartAfter { // The other shards, and a seek, keep the listing's table.
		r.discardTable()
	}
	scan.stopScan()
	r.rootMarkers.Clear()
	ctx, cancel := context.WithCancel(r.lifetime)
	var scanner sync.WaitGroup
	scan.lastKey.Store(new(string(request.LastKey)))
	scan.pages, scan.stop = make(chan pageResult), func() {
		cancel()
		scanner.Wait()
	}
	scanner.Go(func() {
		if err := r.scanPages(ctx, request, scan); err != nil {
			_ = sendPage(ctx, scan.pages, pageResult{err: err})
		}
	})
}

// scanPages joins the destination's objects with their receipts, and sends the requested page and all later ones.
func (r *InventoryServer) scanPages(
	ctx context.Context, request *wire.ListInventoryRequest, scan *inventoryScan,
) error {
	startAfter := string(request.StartAfter)
	table, err := r.GetTable(ctx)
	if err != nil {
		return err
	}
	newestRunStart, err := table.GetNewestStart()
	if err != nil {
		return err
	}
	if table, err = r.GetRangeTable(ctx); err != nil {
		return err
	}
	nextReceipt, stop := iter.Pull2(table.IterateForJob(ctx, r.policy.JobID, startAfter, string(request.LastKey)))
	defer stop()
	hider, _ := r.destination.(store.KeyHider)
	builder := &pageBuilder{
		InventoryServer: r, scan: scan, request: request, nextReceipt: nextReceipt,
		page:    &wire.ListInventoryResponse{NewestRunStart: newestRunStart},
		skipped: r.policy.listSkippedRanges(table), hiddenKeys: newHiddenKeyFinder(r.destination, hider),
	}
	if err := cmp.Or(builder.advanceReceipt(), builder.checkOwnersAbove(ctx, startAfter)); err != nil {
		return err
	}
	var next store.Object
	batches := pipeline.Batch(r.listObjects(scan, startAfter, &next), batchEntryCount, batchTextBytes,
		func(o store.Object) int { return len(o.Key) })
	err = pipeline.Prefetch(batches, prefetchedBatchCount)(ctx, func(objects []store.Object) (err error) {
		for i := 0; i < len(objects) && err == nil; i++ {
			err = builder.addObject(ctx, &objects[i])
		}
		return err
	})
	if err == nil {
		err = builder.addOrphans(ctx, &next)
	}
	if err != nil {
		return err
	}
	return builder.finishPage(ctx)
}

// listObjects streams the destination's objects. A key that cannot be listed counts as absent,
// so a source object of that key is sent as a new one, and fails by name if it cannot be written as such.
// It sets next to an object after the shard, if it reaches one. That shows whether a directory is empty.
func (r *InventoryServer) listObjects(scan *inventoryScan, startAfter string, next *store.Object,
) pipeline.Stream[store.Object] {
	return func(ctx context.Context, emit func(store.Object) error) error {
		keys := store.KeyRange{StartAfter: startAfter}
		if !r.policy.HasDirectoryModes {
			keys.LastKey = *scan.lastKey.Load()
		}
		for object, err := range listDirectories(ctx, r.destination, r.policy.Directories, keys) {
			switch {
			case err == nil && store.KeyRange{LastKey: *scan.lastKey.Load()}.EndsBefore(object.Key):
				*next = object
				return nil
			case err == nil:
				if err := emit(object); err != nil {
					return err
				}
			case !isObjectFailure(err):
				return fmt.Errorf("list the destination: %w", err)
			}
		}
		return ctx.Err()
	}
}

// SetPass discards what was cached for another pass of the job, whose receipts it may lack.
func (r *InventoryServer) SetPass(pass uint32) {
	r.tableMutex.Lock()
	defer r.tableMutex.Unlock()
	if r.pass != pass {
		r.pass, r.table, r.hasWriters, r.mountRecords = pass, nil, false, nil
	}
}

// LookupReceipts returns, for each of keys, the receipt that the pass's listing saw or a newer one, or a zero Receipt.
func (r *InventoryServer) LookupReceipts(ctx context.Context, keys []string) ([]receipt.Receipt, error) {
	table, err := r.GetTable(ctx)
	if err != nil {
		return nil, err
	}
	return table.LookupKeys(ctx, keys)
}

// GetTable returns the receipts that the pass's listing has seen.
func (r *InventoryServer) GetTable(ctx context.Context) (table *receipt.Table, err error) {
	r.tableMutex.Lock()
	defer r.tableMutex.Unlock()
	if r.table == nil {
		r.table, err = receipt.OpenTable(ctx, r.destination)
	}
	return r.table, err
}

// GetRangeTable is GetTable for only the job's directories.
func (r *InventoryServer) GetRangeTable(ctx context.Context) (*receipt.Table, error) {
	table, err := r.GetTable(ctx)
	if err != nil {
		return nil, err
	}
	r.tableMutex.Lock()
	defer r.tableMutex.Unlock()
	if r.rangeSource != table {
		selected, err := table.SelectDirectories(ctx, r.policy.Directories, r.policy.JobID)
		if err != nil {
			return nil, err
		}
		r.rangeTable, r.rangeSource = selected, table
	}
	return r.rangeTable, nil
}

func (r *InventoryServer) discardTable() {
	r.tableMutex.Lock()
	defer r.tableMutex.Unlock()
	r.table, r.hasWriters = nil, false
}
