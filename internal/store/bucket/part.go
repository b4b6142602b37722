package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/hopcopy/hopcopy/internal/store"
)

// A partBatch is the parts of one upload that overlap in time at one writer, and start within maxFenceCheckAge.
// They share one read of the upload's record, and only the first and the last to finish check the fence.
type partBatch struct {
	directory string
	startTime time.Time
	// openCount is guarded by writer.batchMutex.
	openCount           int
	hasPassedFenceCheck atomic.Bool
	// shared is nil until the record has been read or created.
	shared atomic.Pointer[Upload]
	joins  singleflight.Group
}

func (w *writer) enterBatch(directory string) *partBatch {
	w.batchMutex.Lock()
	defer w.batchMutex.Unlock()
	batch := w.batches[directory]
	if batch == nil || time.Since(batch.startTime) > w.root.maxFenceCheckAge {
		batch = &partBatch{directory: directory, startTime: time.Now()}
		w.batches[directory] = batch
	}
	batch.openCount++
	return batch
}

// leaveBatch reports whether the caller must check the fence, for its own part or for those that left unchecked.
func (w *writer) leaveBatch(batch *partBatch, isStaged bool) (needsFenceCheck bool) {
	w.batchMutex.Lock()
	defer w.batchMutex.Unlock()
	batch.openCount--
	if batch.openCount == 0 && w.batches[batch.directory] == batch {
		delete(w.batches, batch.directory)
	}
	if batch.hasPassedFenceCheck.Load() {
		return batch.openCount == 0
	}
	return isStaged
}

// A partSender sends the content of one part to the provider's upload.
type partSender func(ctx context.Context, shared Upload) error

func (w *writer) PutPart(ctx context.Context, upload store.Upload, part store.Part, partContent store.Content) error {
	if err := cmp.Or(upload.ValidatePart(part, partContent.GetLength()), w.root.CheckObject(upload.Source)); err != nil {
		return err
	}
	body := &partBody{content: partContent, part: part}
	content, err := body.addChecksum(partContent, newPartHash(w.root.client))
	if err != nil {
		return err
	}
	label := PartLabel{Index: int(part.Offset / upload.PartSize), Digest: part.Digest}
	return w.writePart(ctx, upload, body, func(ctx context.Context, shared Upload) error {
		return w.root.client.PutPart(withFence(ctx, w.fence), shared, label, content)
	})
}

// CanStreamParts implements store.PartStreamer.
func (w *writer) CanStreamParts() bool {
	_, isStreamer := w.root.client.(PartStreamer)
	return isStreamer
}

// StreamPart implements store.PartStreamer.
func (w *writer) StreamPart(
	ctx context.Context, upload store.Upload, part store.Part, content store.StreamedContent,
) error {
	if err := cmp.Or(upload.ValidatePart(part, content.GetLength()), w.root.CheckObject(upload.Source)); err != nil {
		return err
	}
	body := &partBody{content: content, stream: content, part: part}
	return w.writePart(ctx, upload, body, func(ctx context.Context, shared Upload) error {
		return w.root.client.(PartStreamer).StreamPart(ctx, shared, int(part.Offset/upload.PartSize), body.describeStream())
	})
}

func (w *writer) writePart(ctx context.Context, upload store.Upload, body *partBody, send partSender) error {
	requestCtx, cancelRequest := context.WithCancel(ctx)
	defer cancelRequest()
	body.cancelRequest = cancelRequest
	isFirst := body.part.Offset == 0
	batch := w.enterBatch(w.formatUploadDirectory(upload))
	var shared *Upload
	err := w.runKeyRequest(ctx, upload.Source.Key, func() (err error) {
		if shared, err = w.stagePart(requestCtx, batch, upload, isFirst, send); errors.Is(err, store.ErrNotFound) {
			shared, err = w.stagePart(requestCtx, batch, upload, isFirst, send)
		}
		return err
	})
	if bodyErr := body.Close(); bodyErr != nil {
		err = fmt.Errorf("%q: %w", upload.Source.Key, bodyErr)
	}
	if !w.leaveBatch(batch, err == nil) {
		return err
	}
	// A check follows the batch's writes, so the parts that FinishJob did not see are discarded here.
	fenceErr := w.fence.checkOpen(ctx)
	if fenceErr == nil {
		batch.hasPassedFenceCheck.Store(true)
	} else if errors.Is(fenceErr, store.ErrFenced) {
		return errors.Join(fenceErr, w.discardIfFinished(ctx, batch.directory, shared))
	}
	return cmp.Or(err, fenceErr)
}

// discardIfFinished also aborts shared, which may be nil, because FinishJob may have deleted its record.
func (w *writer) discardIfFinished(ctx context.Context, directory string, shared *Upload) (err error) {
	if isFinished, _ := w.writers.IsJobFinished(ctx, w.jobID); !isFinished {
		return nil
	}
	if shared != nil {
		err = ignoreNotFound(w.root.client.AbortUpload(ctx, *shared))
	}
	return errors.Join(err, w.uploads.discardUpload(ctx, directory))
}

// stagePart returns store.ErrNotFound, and deletes the record, if the provider has completed or expired the upload.
func (w *writer) stagePart(
	ctx context.Context, batch *partBatch, upload store.Upload, isFirst bool, send partSender,
) (*Upload, error) {
	if implicit, isImplicit := w.uploads.buildImplicitUpload(batch.directory); isImplicit && !isFirst {
		return &implicit, send(ctx, implicit)
	}
	shared, err := shareCall(ctx, &batch.joins, func() (*Upload, error) {
		if shared := batch.shared.Load(); shared != nil {
			return shared, nil
		}
		shared, err := w.uploads.joinUpload(ctx, batch.directory, upload)
		if err == nil {
			batch.shared.Store(&shared)
		}
		return &shared, err
	})
	if err != nil {
		return nil, err
	}
	if err = send(ctx, *shared); errors.Is(err, store.ErrNotFound) {
		if current, _ := w.uploads.readUpload(ctx, batch.directory); current.ID == shared.ID {
			err = cmp.Or(w.metadata.deleteFile(ctx, joinName(batch.directory, recordName)), err)
		}
		batch.shared.CompareAndSwap(shared, nil)
	}
	return shared, err
}
