package source

// The last segments of a job are small. Their uploads are completed by the call that writes their receipts,
// which ends the job one round trip earlier. See journal/ramp-and-tail.md.

import (
	"context"
	"math/bits"
	"sync"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/chunk"
	"github.com/hopcopy/hopcopy/internal/units"
)

// maxDeferringChunkCount is the size of the largest segment whose completions wait for all of its chunks.
const maxDeferringChunkCount = 16

// startCompletion publishes an upload whose parts one destination has acknowledged, or defers that to the end of the round.
func (u *upload) startCompletion(ctx context.Context, destinationIndex int) {
	t := u.transfer
	if err := u.pinChecksum(); err != nil {
		t.tracker.recordError(u.entryIndex, 1<<destinationIndex, err)
	} else if units.Bytes(t.task.GetPayloadBytes()) > maxDeferringChunkCount*t.source.layout.ChunkBytes {
		t.operations.Go(func() { u.completeAt(ctx, t.source.destinations[destinationIndex]) })
	} else {
		t.tracker.mutex.Lock()
		defer t.tracker.mutex.Unlock()
		t.deferredUploads[destinationIndex] = append(t.deferredUploads[destinationIndex], u)
	}
}

// completeDeferredUploads ends a round. No other operation may be open.
func (t *Transfer) completeDeferredUploads(ctx context.Context) {
	isLastStep := t.lacksOnlyDeferredUploads()
	var calls sync.WaitGroup
	for index, uploads := range t.deferredUploads {
		destination := t.source.destinations[index]
		if isLastStep && len(uploads) > 0 {
			calls.Go(func() { t.hasReceipts[index] = t.completeWithReceipts(ctx, destination, uploads) })
			continue
		}
		for _, u := range uploads {
			calls.Go(func() { u.completeAt(ctx, destination) })
		}
	}
	calls.Wait()
	clear(t.deferredUploads)
}

func (t *Transfer) lacksOnlyDeferredUploads() bool {
	remainingCount := 0
	for i := range t.tracker.entries {
		remainingCount += bits.OnesCount32(t.tracker.entries[i].NeedMask) + bits.OnesCount32(t.tracker.entries[i].ModeTimeMask)
	}
	for index, uploads := range t.deferredUploads {
		for _, u := range uploads {
			if t.tracker.getPendingMask(u.entryIndex)&(1<<index) == 0 {
				return false // A reload for another destination failed the entry.
			}
			remainingCount--
		}
	}
	return remainingCount == 0
}

func (u *upload) completeAt(ctx context.Context, destination *destinationClient) {
	reference := chunk.EncodeUpload(u.Upload)
	completions := destination.completeUploads(ctx, computeAffinity(reference.GetKey()), 1, &hopcopyv1.DestinationRequest{
		Kind:            &hopcopyv1.DestinationRequest_CompleteUpload{CompleteUpload: reference},
		IntentPassStart: u.transfer.getIntentPassStart(u.entryIndex),
	})
	u.recordCompletion(destination, completions[0])
}

// completeWithReceipts reports whether the destination has published all uploads and written the segment's receipts.
func (t *Transfer) completeWithReceipts(ctx context.Context, destination *destinationClient, uploads []*upload) bool {
	request, passStart := t.buildReceiptsRequest(destination.index, t.listReceipts(destination.index), len(uploads)), int64(0)
	for _, u := range uploads {
		request.Uploads = append(request.Uploads, chunk.EncodeUpload(u.Upload))
		passStart = max(passStart, t.getIntentPassStart(u.entryIndex))
	}
	completions := destination.completeUploads(ctx, request.GetSegmentIndex(), len(uploads), &hopcopyv1.DestinationRequest{
		Kind: &hopcopyv1.DestinationRequest_WriteReceipts{WriteReceipts: request}, IntentPassStart: passStart,
	})
	isWritten, isAccepted := true, true
	for i, u := range uploads {
		isWritten = isWritten && completions[i].err == nil
		isAccepted = u.recordCompletion(destination, completions[i]) && isAccepted
	}
	if isWritten && !isAccepted {
		// The destinations disagree on a checksum. Without its upload, a receipt keeps its empty version, which matches no object.
		request.Uploads = nil
		if err := destination.writeReceipts(ctx, request); err != nil {
			t.stopDispatch(err)
		}
	}
	return isAccepted
}
