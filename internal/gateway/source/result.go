package source

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// recordResult makes the receipts and failures of a segment without pending entries durable.
func (t *Transfer) recordResult(taskCtx context.Context) (*wire.TaskResult, error) {
	if err := t.recorder.writeOutcomes(taskCtx); err != nil {
		return nil, err
	}
	result := &wire.TaskResult{Verified: make([]*wire.Volume, len(t.source.destinations))}
	result.Counts = make([]*hopcopyv1.ObjectCounts, len(t.source.destinations))
	group, ctx := errgroup.WithContext(taskCtx)
	group.Go(func() error { return t.recorder.deleteIntent(ctx) })
	var encoders sync.WaitGroup
	var requestBytes atomic.Int64
	for index, destination := range t.source.destinations {
		if failedKeys := t.tracker.selectFailedKeys(index); len(failedKeys) > 0 {
			group.Go(func() error { return compare.RecordFailedKeys(ctx, destination, failedKeys) })
		}
		encoders.Go(func() {
			receipts := t.receipts.listReceipts(index)
			defer receiptBuffers.ReleaseBuffer(receipts)
			result.Verified[index] = sumReceipts(receipts)
			result.Counts[index] = receipt.CountReceipts(receipts).AddCounts(t.tracker.countFailures(index))
			if len(receipts) > 0 {
				request := t.receipts.buildRequest(index, receipts)
				requestBytes.Add(int64(cap(request.Receipts) + len(request.Receipts))) // The call seals a copy.
				group.Go(func() error { return destination.writeReceipts(ctx, request) })
			}
		})
	}
	encoders.Wait()
	result.ObjectsWithoutProviderChecksum = t.sender.countUncheckedObjects()
	result.Unchanged = t.hashing.countUnchanged(t.tracker)
	failed := t.tracker.reportFailures(t.source.config.Assignment.GetSpec(), result)
	writeFailures := func(ctx context.Context) error {
		return manifest.WriteFailures(ctx, t.stores.work, t.source.config.JobID, t.token.GetPass().GetNumber(), t.task,
			failed)
	}
	if len(failed) == 0 && t.task.GetInspectFirst() {
		group.Go(func() error { return writeFailures(ctx) })
	}
	t.abortFailedUploads(ctx)
	// The receipts take a round trip, during which the entries' memory can serve another segment.
	t.tracker.entries = nil
	t.reservation.reduceEntrySlots(requestBytes.Load()/entryBytes + int64(len(failed)+len(t.hashing.entries)))
	if err := group.Wait(); err != nil || len(failed) == 0 {
		return result, err
	}
	return result, writeFailures(taskCtx) // Only a finished task counts them, so they are its last write.
}

func sumReceipts(receipts []receipt.Receipt) *wire.Volume {
	volume := &wire.Volume{Objects: int64(len(receipts))}
	for i := range receipts {
		volume.Bytes += int64(receipts[i].Size)
	}
	return volume
}

// abortFailedUploads frees the staged parts of failed objects, which might otherwise fill a destination.
func (t *Transfer) abortFailedUploads(ctx context.Context) {
	var calls sync.WaitGroup
	for entryIndex := range t.tracker.entries {
		entry := &t.tracker.entries[entryIndex]
		if entry.Role == manifest.RoleRange || !t.source.layout.IsMultipart(entry.Size) {
			continue
		}
		hashedMask := t.tracker.getPlannedMask(
			entryIndex,
			decision.Inspect,
		) | t.tracker.getPlannedMask(
			entryIndex,
			decision.Check,
		)
		upload := store.Upload{Source: entry.Object, PartSize: t.source.layout.PartSize(entry.Size)}
		for destinationIndex := range bitmask.IterateIndexes(t.tracker.getFailedMask(entryIndex) &^ hashedMask) {
			// After an error the parts remain until the job finishes.
			calls.Go(func() { _ = t.source.destinations[destinationIndex].abortUpload(ctx, upload) })
		}
	}
	calls.Wait()
}
