package source

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// maxReportedFailureCount bounds the failures in a task's result. The work store holds all of them.
const maxReportedFailureCount = 8

// recordResult makes the receipts and failures of a segment without pending entries durable.
func (t *Transfer) recordResult(ctx context.Context) (*wire.TaskResult, error) {
	result := &wire.TaskResult{Verified: make([]*wire.Volume, len(t.source.destinations))}
	result.Written = make([]*hopcopyv1.WrittenObjects, len(t.source.destinations))
	group, ctx := errgroup.WithContext(ctx)
	var encoders sync.WaitGroup
	var requestBytes atomic.Int64
	for index, destination := range t.source.destinations {
		if failedKeys := t.tracker.selectFailedKeys(index); len(failedKeys) > 0 {
			group.Go(func() error { return compare.RecordFailedKeys(ctx, destination, failedKeys) })
		}
		encoders.Go(func() {
			receipts := t.receipts.listReceipts(index)
			result.Verified[index] = sumReceipts(receipts)
			result.Written[index] = t.receipts.countWritten(index)
			if len(receipts) > 0 && !t.completer.hasWrittenReceipts(index) {
				request := t.receipts.buildRequest(index, receipts, 0)
				requestBytes.Add(int64(cap(request.Receipts) + len(request.Receipts))) // The call seals a copy.
				group.Go(func() error { return destination.writeReceipts(ctx, request) })
			}
		})
	}
	encoders.Wait()
	result.ObjectsWithoutProviderChecksum = t.sender.countUncheckedObjects()
	t.hashing.fillResult(result, t.tracker, len(t.source.config.Assignment.GetSpec().GetSelection().GetPublishLast()) > 0)
	if result.DifferingKey == nil {
		result.DifferingKey = t.findSkippableKey()
	}
	result.UnaffectedMask = t.tracker.computeUnaffectedMask()
	result.HasTakenName = len(t.tracker.takenNameMasks) > 0
	failed := t.tracker.collectFailures()
	if len(failed) > 0 && failed[0].Role == manifest.RoleRange {
		result.RangeFailure = failed[0].Failure
		failed = nil // The object's completion segment records it.
	}
	result.FailedObjects = int64(len(failed))
	for _, entry := range failed {
		if t.tracker.countedKeys[entry.Key] {
			result.RecountedObjects++
		} else if len(result.Failures) < maxReportedFailureCount {
			result.Failures = append(result.Failures, &hopcopyv1.ObjectFailure{Key: []byte(entry.Key), Cause: entry.Failure})
		}
	}
	if len(failed) > 0 || t.task.GetInspectFirst() {
		group.Go(func() error {
			return manifest.WriteFailures(ctx, t.stores.work, t.source.config.JobID, t.token.GetPass().GetNumber(), t.task,
				failed)
		})
	}
	t.abortFailedUploads(ctx)
	// The receipts take a round trip, during which the entries' memory can serve another segment.
	t.tracker.entries = nil
	t.reservation.reduceEntrySlots(requestBytes.Load()/entryBytes + int64(len(failed)+len(t.hashing.entries)))
	return result, group.Wait()
}

// writePartialReceipts writes the receipts of the objects that a drained transfer has verified. No operation may be
// open. It has no timeout of its own, because a late write could replace the file of the segment's next task.
func (t *Transfer) writePartialReceipts(ctx context.Context) error {
	// Sentinels, in-place hashes and updates of a mode or time are complete only at the end of the segment.
	if t.stage.PublishLast || !t.hashing.isEmpty() ||
		slices.ContainsFunc(t.tracker.entries, func(entry manifest.Entry) bool { return entry.ModeTimeMask != 0 }) {
		return nil
	}
	var group errgroup.Group
	for index, destination := range t.source.destinations {
		receipts := slices.DeleteFunc(t.receipts.listReceipts(index),
			func(r receipt.Receipt) bool { return r.DestinationVersion == "" })
		if len(receipts) > 0 {
			group.Go(func() error { return destination.writeReceipts(ctx, t.receipts.buildRequest(index, receipts, 0)) })
		}
	}
	return group.Wait()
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
	for entryIndex, failed := range t.tracker.failures {
		entry := &t.tracker.entries[entryIndex]
		if entry.Role == manifest.RoleRange || !t.source.layout.IsMultipart(entry.Size) {
			continue
		}
		upload := store.Upload{Source: entry.Object, PartSize: t.source.layout.PartSize(entry.Size)}
		for destinationIndex := range bitmask.IterateIndexes(failed.mask &^ entry.GetHashMask()) {
			// After an error the parts remain until the job finishes.
			calls.Go(func() { _ = t.source.destinations[destinationIndex].abortUpload(ctx, upload) })
		}
	}
	calls.Wait()
}

// findSkippableKey returns a key under which other content has appeared, and which the next listing will defer, or nil.
func (t *Transfer) findSkippableKey() []byte {
	if t.source.config.Assignment.GetSpec().GetSelection().GetExisting() != hopcopyv1.ExistingPolicy_EXISTING_POLICY_SKIP {
		return nil
	}
	for entryIndex := range t.tracker.entries {
		if errors.Is(t.tracker.failures[entryIndex].cause, errOtherContent) {
			return []byte(t.tracker.entries[entryIndex].Key)
		}
	}
	return nil
}

// selectFailedKeys returns the keys that have failed at a destination that may have an earlier receipt of them,
// and with a NeedMask those whose name was taken. The listing has recorded those of ConflictMask.
func (t *tracker) selectFailedKeys(destinationIndex int) (selected []manifest.Entry) {
	for index := range t.entries {
		entry := &t.entries[index]
		failedMask := t.failures[index].mask &^ (entry.ConflictMask | entry.VerifiedMask)
		switch {
		case failedMask&(1<<destinationIndex) == 0:
		case t.takenNameMasks[index]&(1<<destinationIndex) != 0:
			object := store.Object{Key: entry.Key, Kind: entry.Kind, Size: min(entry.Size, 1)}
			selected = append(selected, manifest.Entry{Object: object, NeedMask: 1})
		case entry.Role != manifest.RoleRange && (entry.MayReplace || entry.GetHashMask() != 0):
			selected = append(selected, manifest.Entry{Object: store.Object{Key: entry.Key}})
		}
	}
	return selected
}

// computeUnaffectedMask returns the destinations whose directories no failed entry leaves incomplete.
func (t *tracker) computeUnaffectedMask() uint32 {
	var affectedMask uint32
	for index := range t.entries {
		switch entry := &t.entries[index]; {
		case entry.Failure == "" && t.failures[index].cause == nil:
		case entry.Role == manifest.RoleRange && !t.failures[index].hasSourceCause():
			affectedMask |= t.failures[index].mask
		case entry.Role == manifest.RoleRange: // It has no OmitMask. Its completion segment fails too.
			affectedMask |= t.demandMasks[index]
		case entry.Failure == "" && t.failures[index].mask == entry.ConflictMask:
			affectedMask |= entry.ConflictMask
		case entry.Failure != "":
			affectedMask |= ^entry.OmitMask | entry.DeferMask
		case errors.Is(t.failures[index].cause, store.ErrChanged): // A copy of the listed version may be outdated.
			affectedMask |= ^(entry.OmitMask | entry.VerifiedMask) | entry.DeferMask | t.failures[index].mask
		default:
			affectedMask |= entry.GetHashMask()&^entry.VerifiedMask | entry.DeferMask | t.failures[index].mask
		}
	}
	return ^affectedMask
}
