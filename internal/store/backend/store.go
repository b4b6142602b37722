package backend

import (
	"context"
	"errors"
	"io/fs"
	"iter"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/retry"
)

// listPageSize is the number of keys that a bucket returns for one list request.
const listPageSize = 1000

// outageProbeCount is the number of further unreadable objects from which a failed read counts as an outage.
const outageProbeCount = 16

var (
	oneRead  = store.Usage{Reads: 1}
	oneWrite = store.Usage{Writes: 1}
	// noUsage applies to fencing and deletion, which must work when the budget is exhausted.
	noUsage = store.Usage{}
)

type retryingStore struct {
	retrier
	inner store.Store
}

// WrapStore retries the transient errors of inner for 30 seconds. After that, a failed object read is a
// *store.ObjectError and any other failure is store.ErrUnavailable. If admit is not nil, it is called before
// each attempt with the requests that a bucket would need.
func WrapStore(inner store.Store, admit store.AdmitFunc) store.Store {
	wrapped := &retryingStore{retrier: retrier{admit: admit}, inner: inner}
	if reader, ok := inner.(store.BlockReader); ok {
		return retryingBlockReader{wrapped, reader}
	}
	return wrapped
}

// List resumes after the last yielded key when it retries.
func (s *retryingStore) List(ctx context.Context, keys store.KeyRange) iter.Seq2[store.Object, error] {
	return retryListing(ctx, s.retrier, keys.StartAfter, func(object store.Object) string { return object.Key },
		func(lastKey string) iter.Seq2[store.Object, error] {
			return s.inner.List(ctx, store.KeyRange{StartAfter: lastKey, LastKey: keys.LastKey})
		})
}

func (s *retryingStore) ListMetadata(ctx context.Context, directory string) iter.Seq2[string, error] {
	return retryListing(ctx, s.retrier, "", func(name string) string { return name },
		func(lastName string) iter.Seq2[string, error] {
			return func(yield func(string, error) bool) {
				for name, err := range s.inner.ListMetadata(ctx, directory) {
					if (err != nil || name > lastName) && !yield(name, err) {
						return
					}
				}
			}
		})
}

// resumableListing is the state of one iteration over a listing that is restarted after transient errors.
type resumableListing[T any] struct {
	retrier
	getKey   func(T) string
	lastKey  string
	failures retry.Backoff
}

func retryListing[T any](
	ctx context.Context, r retrier, startAfter string, getKey func(T) string, listAfter func(string) iter.Seq2[T, error],
) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		listing := resumableListing[T]{retrier: r, getKey: getKey, lastKey: startAfter}
		var err error
		for isDone := false; !isDone && err == nil; {
			isDone, err = listing.yieldItems(ctx, listAfter(listing.lastKey), yield)
		}
		if err != nil {
			var zero T
			yield(zero, err)
		}
	}
}

// yieldItems runs one attempt. It returns false and nil if the listing is to be resumed.
func (l *resumableListing[T]) yieldItems(
	ctx context.Context, items iter.Seq2[T, error], yield func(T, error) bool,
) (isDone bool, err error) {
	if err := l.admit.AdmitUsage(ctx, oneWrite); err != nil {
		return false, err
	}
	itemCount := 0
	for item, err := range items {
		if err == nil {
			l.lastKey = l.getKey(item)
		} else if objectErr, ok := errors.AsType[*store.ObjectError](err); ok {
			l.lastKey = objectErr.Key
		} else {
			return false, l.failures.WaitForRetry(ctx, err)
		}
		l.failures = (retry.Backoff{})
		if !yield(item, err) {
			break
		}
		itemCount++
		if itemCount%listPageSize == 0 {
			if err := l.admit.AdmitUsage(ctx, oneWrite); err != nil {
				return false, err
			}
		}
	}
	return true, nil
}

func (s *retryingStore) Stat(ctx context.Context, key string) (object store.Object, err error) {
	err = s.retryRequest(ctx, oneRead, func() (err error) {
		object, err = s.inner.Stat(ctx, key)
		return err
	})
	return object, err
}

func (s *retryingStore) CheckObject(source store.Object) error { return s.inner.CheckObject(source) }

func (s *retryingStore) RestrictMetadata(ctx context.Context, directories []string, deniedBits fs.FileMode) error {
	inner, isSupported := s.inner.(store.MetadataRestricter)
	if !isSupported {
		return nil
	}
	return s.retryRequest(ctx, noUsage, func() error { return inner.RestrictMetadata(ctx, directories, deniedBits) })
}

func (s *retryingStore) CheckReadable(object store.Object) error {
	if inner, isSupported := s.inner.(store.ReadChecker); isSupported {
		return inner.CheckReadable(object)
	}
	return nil
}

// ReadProviderCRC is not retried, because a directory makes no request for it.
func (s *retryingStore) ReadProviderCRC(ctx context.Context, object store.Object) (checksum.CRC, error) {
	if inner, isSupported := s.inner.(store.CRCReporter); isSupported {
		return inner.ReadProviderCRC(ctx, object)
	}
	return checksum.CRC{}, nil
}

func (s *retryingStore) ReadFreeBytes() (freeBytes units.Bytes, isKnown bool) {
	if inner, isSupported := s.inner.(store.SpaceReporter); isSupported {
		return inner.ReadFreeBytes()
	}
	return 0, false
}

func (s *retryingStore) ReadRange(
	ctx context.Context, object store.Object, offset units.Bytes, buffer []byte,
) (attributes store.Attributes, err error) {
	err = s.retryRead(ctx, object.Key, units.Bytes(len(buffer)), func() (err error) {
		attributes, err = s.inner.ReadRange(ctx, object, offset, buffer)
		return err
	})
	return attributes, err
}

type retryingBlockReader struct {
	*retryingStore
	reader store.BlockReader
}

func (s retryingBlockReader) ReadBlocks(
	ctx context.Context, object store.Object, offset, length units.Bytes, consume func(units.Bytes, []byte),
) (attributes store.Attributes, err error) {
	err = s.retryRead(ctx, object.Key, length, func() (err error) {
		attributes, err = s.reader.ReadBlocks(ctx, object, offset, length, consume)
		return err
	})
	return attributes, err
}

func (s *retryingStore) retryRead(ctx context.Context, key string, length units.Bytes, read func() error) error {
	err := s.retryRequest(ctx, store.Usage{Reads: 1, BytesRead: length}, read)
	// An outage of the whole store pauses the job instead of failing each object after its own timeout.
	if timeout, ok := errors.AsType[*retry.TimeoutError](err); ok && s.isReadable(ctx, key) {
		return &store.ObjectError{Key: key, Err: timeout.Cause}
	}
	return err
}

// isReadable reports whether the store can be listed and fewer than outageProbeCount objects
// other than failedKey fail before one is read.
func (s *retryingStore) isReadable(ctx context.Context, failedKey string) bool {
	if s.admit.AdmitUsage(ctx, oneWrite) != nil {
		return false
	}
	failureCount := 0
	keyCount := 0
	for object, err := range s.inner.List(ctx, store.KeyRange{}) {
		if err != nil && !store.IsObjectError(err) {
			return false
		}
		if err == nil && object.Key != failedKey && object.Size > 0 {
			if s.admit.AdmitUsage(ctx, store.Usage{Reads: 1, BytesRead: 1}) != nil {
				return false
			}
			if _, err := s.inner.ReadRange(ctx, object, 0, make([]byte, 1)); err == nil {
				return true
			}
			failureCount++
		}
		keyCount++
		if keyCount == listPageSize || failureCount == outageProbeCount {
			break
		}
	}
	return failureCount < outageProbeCount
}

func (s *retryingStore) OpenWriter(ctx context.Context, jobID, gatewayID string) (store.Writer, error) {
	writer := &retryingWriter{retrier: s.retrier}
	err := s.retryRequest(ctx, noUsage, func() (err error) {
		writer.inner, err = s.inner.OpenWriter(ctx, jobID, gatewayID)
		return err
	})
	if err != nil {
		return nil, err
	}
	return writer, nil
}

func (s *retryingStore) FenceWriter(ctx context.Context, jobID, gatewayID string) error {
	return s.retryRequest(ctx, noUsage, func() error { return s.inner.FenceWriter(ctx, jobID, gatewayID) })
}

func (s *retryingStore) ListOpenJobs(ctx context.Context) (jobIDs []string, err error) {
	if inner, isSupported := s.inner.(store.JobLister); isSupported {
		err = s.retryRequest(ctx, noUsage, func() (err error) {
			jobIDs, err = inner.ListOpenJobs(ctx)
			return err
		})
	}
	return jobIDs, err
}

func (s *retryingStore) FinishJob(ctx context.Context, jobID string) error {
	return s.retryRequest(ctx, noUsage, func() error { return s.inner.FinishJob(ctx, jobID) })
}

func (s *retryingStore) ReadMetadata(ctx context.Context, name string) (content []byte, err error) {
	err = s.retryRequest(ctx, oneRead, func() (err error) {
		content, err = s.inner.ReadMetadata(ctx, name)
		return err
	})
	return content, err
}

func (s *retryingStore) WriteMetadata(ctx context.Context, name string, content []byte) error {
	return s.retryRequest(ctx, oneWrite, func() error { return s.inner.WriteMetadata(ctx, name, content) })
}

func (s *retryingStore) CreateMetadata(ctx context.Context, name string, content []byte) error {
	return s.retryRequest(ctx, oneWrite, func() error { return s.inner.CreateMetadata(ctx, name, content) })
}

func (s *retryingStore) DeleteMetadata(ctx context.Context, name string) error {
	return s.retryRequest(ctx, noUsage, func() error { return s.inner.DeleteMetadata(ctx, name) })
}

func (s *retryingStore) Close() error { return s.inner.Close() }

func (s *retryingStore) IsWrittenDuring(
	ctx context.Context, copied, source store.Object, periods []store.Period,
) (isWritten bool, err error) {
	inner, isSupported := s.inner.(store.WriteRecognizer)
	if !isSupported {
		return false, nil
	}
	err = s.retryRequest(ctx, noUsage, func() (err error) {
		isWritten, err = inner.IsWrittenDuring(ctx, copied, source, periods)
		return err
	})
	return isWritten, err
}

// IsWrittenByJob is not retried, because only hashContent can fail in a directory.
func (s *retryingStore) IsWrittenByJob(
	ctx context.Context, object store.Object, jobIDs []string, hashContent func() (checksum.Digest, error),
) (bool, error) {
	if inner, isSupported := s.inner.(store.ContentRecognizer); isSupported {
		return inner.IsWrittenByJob(ctx, object, jobIDs, hashContent)
	}
	return false, nil
}

func (s *retryingStore) ReadWriterID(ctx context.Context, object store.Object) (string, error) {
	if inner, isSupported := s.inner.(store.WriterIDReader); isSupported {
		return inner.ReadWriterID(ctx, object)
	}
	return "", nil
}
