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

func (w *writer) PutPart(ctx context.Context, upload store.Upload, part store.Part, partContent store.Content) error {
	if err := cmp.Or(upload.ValidatePart(part, partContent.GetLength()), w.root.CheckObject(upload.Source)); err != nil {
		return err
	}
	requestCtx, cancelRequest := context.WithCancel(ctx)
	defer cancelRequest()
	body := &partBody{content: partContent, part: part, cancelRequest: cancelRequest}
	content, err := body.addChecksum(newPartHash(w.root.client))
	if err != nil {
		return err
	}
	batch := w.enterBatch(w.formatUploadDirectory(upload))
	label := PartLabel{Index: int(part.Offset / upload.PartSize), Digest: part.Digest}
	var shared *Upload
	err = w.runKeyRequest(ctx, upload.Source.Key, func() (err error) {
		if shared, err = w.stagePart(requestCtx, batch, upload, label, content); errors.Is(err, store.ErrNotFound) {
			shared, err = w.stagePart(requestCtx, batch, upload, label, content)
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
	ctx context.Context, batch *partBatch, upload store.Upload, label PartLabel, content CheckedContent,
) (*Upload, error) {
	if implicit, isImplicit := w.uploads.buildImplicitUpload(batch.directory); isImplicit && label.Index > 0 {
		return &implicit, w.root.client.PutPart(ctx, implicit, label, content)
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
	if err = w.root.client.PutPart(ctx, *shared, label, content); errors.Is(err, store.ErrNotFound) {
		if current, _ := w.uploads.readUpload(ctx, batch.directory); current.ID == shared.ID {
			err = cmp.Or(w.metadata.deleteFile(ctx, joinName(batch.directory, recordName)), err)
		}
		batch.shared.CompareAndSwap(shared, nil)
	}
	return shared, err
}
