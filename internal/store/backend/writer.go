package backend

import (
	"context"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

type retryingWriter struct {
	retrier
	inner store.Writer
}

func (w *retryingWriter) PutObjects(
	ctx context.Context, objects []store.WholeObject,
) (results []store.PutResult, err error) {
	usage := store.Usage{Writes: int64(len(objects))}
	for i := range objects {
		usage.BytesWritten += units.Bytes(len(objects[i].Content))
	}
	err = w.retryRequest(ctx, usage, func() (err error) {
		results, err = w.inner.PutObjects(ctx, objects)
		return err
	})
	return results, err
}

// SetModeAndTime leaves the objects as they are if the store would have to write them again.
func (w *retryingWriter) SetModeAndTime(
	ctx context.Context, updates []store.ModeTimeUpdate,
) (results []store.PutResult, err error) {
	inner, isSupported := w.inner.(store.ModeTimeWriter)
	if !isSupported {
		for _, update := range updates {
			results = append(results, store.PutResult{Version: update.Version})
		}
		return results, nil
	}
	err = w.retryRequest(ctx, store.Usage{Writes: int64(len(updates))}, func() (err error) {
		results, err = inner.SetModeAndTime(ctx, updates)
		return err
	})
	return results, err
}

// SyncObjects does nothing if every visible object of the store is durable.
func (w *retryingWriter) SyncObjects(ctx context.Context, keys []string) error {
	inner, isSupported := w.inner.(store.ObjectSyncer)
	if !isSupported {
		return nil
	}
	return w.retryRequest(ctx, noUsage, func() error { return inner.SyncObjects(ctx, keys) })
}

func (w *retryingWriter) KeepsProvenance(source store.Object, isUpload bool) bool {
	inner, isSupported := w.inner.(store.ProvenanceKeeper)
	return !isSupported || inner.KeepsProvenance(source, isUpload)
}

func (w *retryingWriter) PutPart(
	ctx context.Context, upload store.Upload, part store.Part, content store.Content,
) error {
	usage := store.Usage{Writes: 1, BytesWritten: part.Length}
	return w.retryRequest(ctx, usage, func() error { return w.inner.PutPart(ctx, upload, part, content) })
}

func (w *retryingWriter) ListParts(ctx context.Context, upload store.Upload) (parts []store.Part, err error) {
	err = w.retryRequest(ctx, oneWrite, func() (err error) {
		parts, err = w.inner.ListParts(ctx, upload)
		return err
	})
	return parts, err
}

func (w *retryingWriter) CompleteUpload(
	ctx context.Context, upload store.Upload,
) (version store.Version, digest checksum.Digest, err error) {
	err = w.retryRequest(ctx, oneWrite, func() (err error) {
		version, digest, err = w.inner.CompleteUpload(ctx, upload)
		return err
	})
	return version, digest, err
}

func (w *retryingWriter) AbortUpload(ctx context.Context, upload store.Upload) error {
	return w.retryRequest(ctx, noUsage, func() error { return w.inner.AbortUpload(ctx, upload) })
}

func (w *retryingWriter) Close() error { return w.inner.Close() }

func (w *retryingWriter) WriteMetadata(ctx context.Context, name string, content []byte) error {
	return w.retryRequest(ctx, oneWrite, func() error { return w.inner.WriteMetadata(ctx, name, content) })
}

func (w *retryingWriter) WriteRevocableMetadata(ctx context.Context, name string, content []byte) error {
	return w.retryRequest(ctx, oneWrite, func() error { return w.inner.WriteRevocableMetadata(ctx, name, content) })
}

func (w *retryingWriter) DeleteMetadata(ctx context.Context, name string) error {
	return w.retryRequest(ctx, noUsage, func() error { return w.inner.DeleteMetadata(ctx, name) })
}

func (w *retryingWriter) DeleteObject(ctx context.Context, deletion store.Deletion) error {
	return w.retryRequest(ctx, oneRead, func() error { return w.inner.DeleteObject(ctx, deletion) })
}
