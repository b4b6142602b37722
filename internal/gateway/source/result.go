package source

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/bitmask"
	"github.com/hopcopy/hopcopy/internal/manifest"
	"github.com/hopcopy/hopcopy/internal/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
)

// maxReportedFailureCount bounds the failures in a task's result. The work store holds all of them.
const maxReportedFailureCount = 8

// recordResult makes the receipts and failures of a segment without pending entries durable.
func (t *Transfer) recordResult(ctx context.Context, publishLast bool) (*hopcopyv1.TaskResult, error) {
	result := &hopcopyv1.TaskResult{Verified: make([]*hopcopyv1.Volume, len(t.source.destinations))}
	group, ctx := errgroup.WithContext(ctx)
	for index, destination := range t.source.destinations {
		group.Go(func() (err error) {
			result.Verified[index], err = t.writeReceipts(ctx, destination, publishLast)
			return err
		})
	}
	failed := t.tracker.collectFailures()
	if len(failed) > 0 && failed[0].Role == manifest.RoleRange {
		result.RangeFailure, failed = failed[0].Failure, nil // The object's completion segment records it.
	}
	result.FailedObjects = int64(len(failed))
	for _, entry := range failed[:min(len(failed), maxReportedFailureCount)] {
		result.Failures = append(result.Failures, &hopcopyv1.ObjectFailure{Key: []byte(entry.Key), Cause: entry.Failure})
	}
	if len(failed) > 0 || t.task.GetInspectFirst() {
		group.Go(func() error {
			return manifest.WriteFailures(ctx, t.stores.work, t.source.config.JobID, t.pass.GetNumber(), t.task.GetIndex(), failed)
		})
	}
	t.abortFailedUploads(ctx)
	return result, group.Wait()
}

func (t *Transfer) writeReceipts(ctx context.Context, destination *destinationClient, publishLast bool) (*hopcopyv1.Volume, error) {
	volume := &hopcopyv1.Volume{}
	receipts := make([]receipt.Receipt, 0, len(t.tracker.entries))
	for i := range t.tracker.entries {
		if entry := &t.tracker.entries[i]; entry.AdoptMask&(1<<destination.index) != 0 {
			receipts = append(receipts, receipt.Receipt{
				Key: entry.Key, Size: entry.Size, Kind: entry.Kind, Checksum: entry.Checksum,
				SourceVersion: entry.Version, DestinationVersion: entry.AdoptedVersions[destination.index],
			})
			volume.Objects++
			volume.Bytes += int64(entry.Size)
		}
	}
	if len(receipts) == 0 {
		return volume, nil
	}
	return volume, destination.writeReceipts(ctx, &hopcopyv1.WriteReceiptsRequest{
		Pass: t.pass, SegmentIndex: t.task.GetIndex(), PublishLast: publishLast, Receipts: receipt.Encode(receipts),
		OldestKey:         []byte(cmp.Or(t.tracker.oldestKeys[destination.index], receipts[0].Key)),
		HasAdoptedObjects: len(receipts) > t.tracker.publishedCounts[destination.index],
	})
}

// abortFailedUploads frees the staged parts of failed objects, which might otherwise fill a destination.
func (t *Transfer) abortFailedUploads(ctx context.Context) {
	for entryIndex, failed := range t.tracker.failures {
		entry := &t.tracker.entries[entryIndex]
		if entry.Role == manifest.RoleRange || !t.source.layout.IsMultipart(entry.Size) {
			continue
		}
		upload := store.Upload{Source: entry.Object, PartSize: t.source.layout.PartSize(entry.Size)}
		for destinationIndex := range bitmask.IterateIndexes(failed.mask) {
			// After an error the parts remain until the job finishes.
			t.operations.Go(func() { _ = t.source.destinations[destinationIndex].abortUpload(ctx, upload) })
		}
	}
	t.operations.Wait()
}
