package synthetic

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/local"
)

// writer verifies and counts content. It uses a directory's writer for fencing and part logs.
type writer struct {
	*local.Writer
	store *Store
}

// OpenWriter implements store.Store.
func (s *Store) OpenWriter(ctx context.Context, jobID, gatewayID string) (store.Writer, error) {
	directoryWriter, err := s.jobStore.OpenWriter(ctx, jobID, gatewayID)
	if err != nil {
		return nil, err
	}
	return &writer{Writer: directoryWriter.(*local.Writer), store: s}, nil
}

// KeepsProvenance implements store.ProvenanceKeeper. A key has only one content, so no copy needs an intent.
func (*writer) KeepsProvenance(store.Object, bool) bool { return true }

// verifyContent returns the object's index if content is intact and equals the dataset's bytes at offset.
func (w *writer) verifyContent(source store.Object, offset units.Bytes, content []byte, isIntact bool) (uint64, error) {
	dataset := w.store.dataset
	index, isInDataset := dataset.parseKey(source.Key)
	switch {
	case !isInDataset || source.Size != dataset.computeSize(index):
		return 0, &store.ObjectError{
			Key: source.Key, Err: errors.New("the key or size is not in the destination's synthetic dataset"),
		}
	case !isIntact:
		return 0, fmt.Errorf("%q at offset %d: %w", source.Key, offset, store.ErrCorrupt)
	case !dataset.matchContent(index, offset, content):
		return 0, &store.ObjectError{
			Key: source.Key, Err: fmt.Errorf("%d bytes at offset %d differ from the synthetic dataset", len(content), offset),
		}
	}
	return index, nil
}

func (w *writer) PutObjects(ctx context.Context, objects []store.WholeObject) ([]store.PutResult, error) {
	results := make([]store.PutResult, len(objects))
	indexes := make([]uint64, 0, len(objects))
	var byteCount units.Bytes
	for i, object := range objects {
		if err := object.Guard.Wait(ctx, object.Checksum); err != nil {
			return nil, err
		}
		isIntact := len(object.Content) == int(object.Source.Size) && checksum.HashObject(object.Content) == object.Checksum
		index, err := w.verifyContent(object.Source, 0, object.Content, isIntact)
		results[i].Err = err
		if err == nil {
			results[i].Version = w.store.dataset.version
			indexes = append(indexes, index)
			byteCount += object.Source.Size
		}
	}
	if err := w.CheckFence(); err != nil {
		return nil, err
	}
	return results, w.store.useArrivals(os.O_CREATE, func(arrivals *arrivalTable) {
		arrivals.totals.rejectedWrites.Add(int64(len(objects) - len(indexes)))
		arrivals.totals.writtenBytes.Add(int64(byteCount))
		for _, index := range indexes {
			arrivals.recordArrival(index)
		}
	})
}

func (w *writer) PutPart(ctx context.Context, upload store.Upload, part store.Part, partContent store.Content) error {
	memory := buffer.Get(int(partContent.GetLength()))
	defer memory.Release()
	content := memory.Bytes()
	_, err := partContent.ReadAt(content, 0)
	if err := errors.Join(err, upload.ValidatePart(part, partContent.GetLength())); err != nil {
		return err
	}
	if _, err := w.verifyContent(upload.Source, part.Offset, content,
		checksum.HashPart(content, part.Offset) == part.Digest); err != nil {
		return errors.Join(err, w.store.useArrivals(os.O_CREATE, func(arrivals *arrivalTable) {
			arrivals.totals.rejectedWrites.Add(1)
		}))
	}
	if err := w.RecordPart(ctx, upload, part); err != nil {
		return err
	}
	return w.store.useArrivals(os.O_CREATE, func(arrivals *arrivalTable) {
		arrivals.totals.writtenParts.Add(1)
		arrivals.totals.writtenBytes.Add(int64(part.Length))
	})
}

func (w *writer) CompleteUpload(ctx context.Context, upload store.Upload) (store.Version, checksum.Digest, error) {
	parts, err := w.ListParts(ctx, upload)
	if err == nil && len(parts) != upload.CountParts() {
		err = fmt.Errorf("%q has %d of %d parts: %w", upload.Source.Key, len(parts), upload.CountParts(), store.ErrIncomplete)
	}
	if err := cmp.Or(w.CheckFence(), err); err != nil {
		return "", checksum.Digest{}, err
	}
	digests := make([]checksum.Digest, len(parts))
	for i, part := range parts {
		digests[i] = part.Digest
	}
	digest := checksum.CombineParts(digests)
	if err := upload.Guard.Wait(ctx, digest); err != nil {
		return "", checksum.Digest{}, err
	}
	index, _ := w.store.dataset.parseKey(upload.Source.Key) // PutPart has verified the key.
	err = w.store.useArrivals(os.O_CREATE, func(arrivals *arrivalTable) {
		if arrivals.recordArrival(index) {
			arrivals.totals.arrivedParts.Add(int64(len(parts)))
		}
	})
	if err != nil {
		return "", checksum.Digest{}, err
	}
	return w.store.dataset.version, digest, w.AbortUpload(ctx, upload)
}
