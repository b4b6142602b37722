// Package synthetic implements a store for load tests whose objects are a function of its URL.
//
// synthetic://?objects=N is a read-only source. synthetic:///DIRECTORY?objects=N is a destination: it checks every
// byte against the same dataset, discards the content, and keeps arrival counts and real metadata in DIRECTORY.
package synthetic

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"net/url"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/local"
)

// listBatchSize is the number of indexes that List examines between cancellation checks.
const listBatchSize = 1 << 14

// jobStore is the part of store.Store that a destination delegates to its directory.
type jobStore interface {
	store.Metadata
	OpenWriter(ctx context.Context, jobID, gatewayID string) (store.Writer, error)
	FenceWriter(ctx context.Context, jobID, gatewayID string) error
	FinishJob(ctx context.Context, jobID string) error
}

// Store is a synthetic source or destination.
type Store struct {
	jobStore
	dataset *dataset
	// arrivalPath is empty for a source.
	arrivalPath string

	// mutex is held for reading while the mapping is in use.
	mutex    sync.RWMutex
	arrivals *arrivalTable
	isClosed bool
}

var _ store.Store = (*Store)(nil)

// Open parses a synthetic URL. It writes nothing.
func Open(location string) (*Store, error) {
	parsed, err := url.Parse(location)
	if err != nil {
		return nil, err
	}
	if parsed.Scheme != "synthetic" || parsed.Host != "" || parsed.Opaque != "" || parsed.Fragment != "" {
		return nil, errors.New("expected synthetic://?PARAMETERS or synthetic:///DIRECTORY?PARAMETERS")
	}
	s := &Store{jobStore: readOnlyStore{}}
	if s.dataset, err = parseDataset(parsed.RawQuery); err != nil {
		return nil, err
	}
	if parsed.Path != "" && parsed.Path != "/" {
		s.arrivalPath = filepath.Join(parsed.Path, arrivalFilePrefix+string(s.dataset.version))
		s.jobStore, err = local.Open(parsed.Path, local.SyncHedged)
	}
	return s, err
}

// useArrivals calls use with the arrival table, which is nil if it is missing and extraFlags lacks os.O_CREATE.
func (s *Store) useArrivals(extraFlags int, use func(*arrivalTable)) error {
	s.mutex.RLock()
	if s.arrivals != nil || s.arrivalPath == "" {
		defer s.mutex.RUnlock()
		use(s.arrivals)
		return nil
	}
	s.mutex.RUnlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var err error
	if s.isClosed {
		err = os.ErrClosed
	} else if s.arrivals == nil {
		s.arrivals, err = mapArrivalTable(s.arrivalPath, s.dataset.objectCount, extraFlags)
	}
	if err != nil && (extraFlags&os.O_CREATE != 0 || !errors.Is(err, fs.ErrNotExist)) {
		return fmt.Errorf("%w: %w", store.ErrUnavailable, err)
	}
	use(s.arrivals)
	return nil
}

// appendPresentIndexes appends the indexes in [start, end) of the objects that the store holds.
func (s *Store) appendPresentIndexes(indexes []uint64, start, end uint64) ([]uint64, error) {
	err := s.useArrivals(0, func(arrivals *arrivalTable) {
		for index := start; index < end; index++ {
			if s.arrivalPath == "" || arrivals.getWriteCount(index) > 0 {
				indexes = append(indexes, index)
			}
		}
	})
	return indexes, err
}

// List implements store.Store.
func (s *Store) List(ctx context.Context, keys store.KeyRange) iter.Seq2[store.Object, error] {
	return func(yield func(store.Object, error) bool) {
		scratch := make([]uint64, 0, listBatchSize)
		end := s.dataset.objectCount
		if keys.LastKey != "" {
			end = s.dataset.findIndexAfter(keys.LastKey)
		}
		for start := s.dataset.findIndexAfter(keys.StartAfter); start < end; start += listBatchSize {
			indexes, err := s.appendPresentIndexes(scratch, start, min(start+listBatchSize, end))
			if err := errors.Join(err, ctx.Err()); err != nil {
				yield(store.Object{}, err)
				return
			}
			for _, index := range indexes {
				if !yield(s.dataset.describeObject(index), nil) {
					return
				}
			}
		}
	}
}

func (s *Store) findIndex(key string) (uint64, error) {
	index, isPresent := s.dataset.parseKey(key)
	if isPresent && s.arrivalPath != "" {
		if err := s.useArrivals(0, func(arrivals *arrivalTable) {
			isPresent = arrivals.getWriteCount(index) > 0
		}); err != nil {
			return 0, err
		}
	}
	if !isPresent {
		return 0, store.ErrNotFound
	}
	return index, nil
}

// Stat implements store.Store.
func (s *Store) Stat(_ context.Context, key string) (store.Object, error) {
	index, err := s.findIndex(key)
	if err != nil {
		return store.Object{}, fmt.Errorf("stat %q: %w", key, err)
	}
	return s.dataset.describeObject(index), nil
}

// CheckObject implements store.Store.
func (s *Store) CheckObject(store.Object) error { return nil }

// ReadRange implements store.Store.
func (s *Store) ReadRange(
	_ context.Context, object store.Object, offset units.Bytes, content []byte,
) (store.Attributes, error) {
	index, err := s.findIndex(object.Key)
	if errors.Is(err, store.ErrNotFound) || object.Version != s.dataset.version {
		return nil, &store.ObjectError{Key: object.Key, Err: store.ErrChanged}
	}
	if err := errors.Join(err, object.ValidateRange(offset, len(content))); err != nil {
		return nil, err
	}
	s.dataset.generateContent(index, offset, content)
	return nil, nil
}

// Close implements store.Store.
func (s *Store) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	arrivals := s.arrivals
	s.arrivals = nil
	s.isClosed = true
	if arrivals == nil {
		return nil
	}
	return unix.Munmap(arrivals.mapping)
}
