package gateway

import (
	"context"
	"iter"
	"path/filepath"
	"sync/atomic"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
)

// A storeCall describes one attempt of a store request.
type storeCall struct {
	// storeName is the base name of the store's directory, which for a destination is its region.
	storeName, method, key string
	offset                 units.Bytes
}

// storeFaults injects faults below the retry layer of all stores of a job.
type storeFaults struct {
	// hasPlainStores disables the faults, which need a directory.
	hasPlainStores bool
	interceptor    atomic.Pointer[func(context.Context, storeCall) error]
	// writtenBytes is the payload that the destinations together were asked to write.
	writtenBytes atomic.Int64
}

// interceptCalls runs interceptor before each call. Its error replaces the call's result.
func (f *storeFaults) interceptCalls(interceptor func(context.Context, storeCall) error) {
	f.interceptor.Store(&interceptor)
}

func (f *storeFaults) openStore(ctx context.Context, url string, options store.Options) (store.Store, error) {
	if f.hasPlainStores {
		return backend.Open(ctx, url, options)
	}
	inner, err := backend.Open(ctx, url, store.Options{RootCheck: options.RootCheck})
	if err != nil {
		return nil, err
	}
	return backend.WrapStore(faultyStore{inner, f, filepath.Base(url)}, options.Admit), nil
}

type faultyStore struct {
	store.Store
	faults *storeFaults
	name   string
}

func (s faultyStore) injectFault(ctx context.Context, method, key string, offset units.Bytes) error {
	if interceptor := s.faults.interceptor.Load(); interceptor != nil {
		return (*interceptor)(ctx, storeCall{s.name, method, key, offset})
	}
	return nil
}

func (s faultyStore) List(ctx context.Context, keys store.KeyRange) iter.Seq2[store.Object, error] {
	return func(yield func(store.Object, error) bool) {
		for object, err := range s.Store.List(ctx, keys) {
			if err == nil {
				err = s.injectFault(ctx, "List", object.Key, 0)
			}
			if !yield(object, err) {
				return
			}
		}
	}
}

func (s faultyStore) ReadRange(
	ctx context.Context, object store.Object, offset units.Bytes, buffer []byte,
) (store.Attributes, error) {
	if err := s.injectFault(ctx, "ReadRange", object.Key, offset); err != nil {
		return nil, err
	}
	return s.Store.ReadRange(ctx, object, offset, buffer)
}

// ReadBlocks is intercepted as the method "ReadRange", and afterwards as "ReadBlocks.reply".
func (s faultyStore) ReadBlocks(
	ctx context.Context, object store.Object, offset, length units.Bytes, consume func(units.Bytes, []byte),
) (store.Attributes, error) {
	if err := s.injectFault(ctx, "ReadRange", object.Key, offset); err != nil {
		return nil, err
	}
	attributes, err := s.Store.(store.BlockReader).ReadBlocks(ctx, object, offset, length, consume)
	if err != nil {
		return nil, err
	}
	return attributes, s.injectFault(ctx, "ReadBlocks.reply", object.Key, offset)
}

func (s faultyStore) OpenWriter(ctx context.Context, jobID, gatewayID string) (store.Writer, error) {
	writer, err := s.Store.OpenWriter(ctx, jobID, gatewayID)
	return faultyWriter{writer, s}, err
}

type faultyWriter struct {
	store.Writer
	store faultyStore
}

func (w faultyWriter) PutObjects(ctx context.Context, objects []store.WholeObject) ([]store.PutResult, error) {
	if len(objects) == 0 { // The destination has rejected every object of the chunk.
		return w.Writer.PutObjects(ctx, objects)
	}
	if err := w.store.injectFault(ctx, "PutObjects", objects[0].Source.Key, 0); err != nil {
		return nil, err
	}
	for _, object := range objects {
		w.store.faults.writtenBytes.Add(int64(len(object.Content)))
	}
	return w.Writer.PutObjects(ctx, objects)
}

func (w faultyWriter) PutPart(ctx context.Context, upload store.Upload, part store.Part, content store.Content) error {
	if err := w.store.injectFault(ctx, "PutPart", upload.Source.Key, part.Offset); err != nil {
		return err
	}
	w.store.faults.writtenBytes.Add(int64(part.Length))
	return w.Writer.PutPart(ctx, upload, part, content)
}

// CompleteUpload is also intercepted afterwards, as the method "CompleteUpload.reply".
func (w faultyWriter) CompleteUpload(
	ctx context.Context, upload store.Upload,
) (version store.Version, digest checksum.Digest, err error) {
	if err = w.store.injectFault(ctx, "CompleteUpload", upload.Source.Key, 0); err == nil {
		version, digest, err = w.Writer.CompleteUpload(ctx, upload)
	}
	if err == nil {
		err = w.store.injectFault(ctx, "CompleteUpload.reply", upload.Source.Key, 0)
	}
	return version, digest, err
}

func (w faultyWriter) DeleteObject(ctx context.Context, deletion store.Deletion) error {
	if err := w.store.injectFault(ctx, "DeleteObject", deletion.Key, 0); err != nil {
		return err
	}
	return w.Writer.DeleteObject(ctx, deletion)
}

func (s faultyStore) IsWrittenByJob(
	ctx context.Context, object store.Object, jobIDs []string, hashContent func() (checksum.Digest, error),
) (bool, error) {
	return s.Store.(store.ContentRecognizer).IsWrittenByJob(ctx, object, jobIDs, hashContent)
}
