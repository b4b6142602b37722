package local

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"sync"

	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	statBatchSize   = 256
	statConcurrency = 16
)

// listEntry starts with a key, and with an error if the walk already failed for that key.
type listEntry struct {
	object store.Object
	err    error
}

// statBatch is a sequence of consecutive keys that one goroutine describes.
type statBatch struct {
	entries []listEntry
	done    chan struct{}
}

var entryPool = sync.Pool{New: func() any { return new([statBatchSize]listEntry) }}

func allocateEntries() []listEntry { return entryPool.Get().(*[statBatchSize]listEntry)[:0] }

// List implements store.Store as a pipeline: a walker produces keys in byte order, batches of keys are described
// in parallel, and the caller's goroutine yields the batches in order.
func (s *Store) List(ctx context.Context, startAfter string) iter.Seq2[store.Object, error] {
	return func(yield func(store.Object, error) bool) {
		if err := s.checkDirectory(""); errors.Is(err, fs.ErrNotExist) {
			yield(store.Object{}, fmt.Errorf("directory %q: %w", s.root, store.ErrNotFound))
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		batches := make(chan statBatch, statConcurrency)
		var walkErr error
		go func() {
			defer close(batches)
			walkErr = s.produceBatches(ctx, startAfter, batches)
		}()
		for batch := range batches {
			if <-batch.done; !yieldEntries(batch.entries, yield) {
				return
			}
			entryPool.Put((*[statBatchSize]listEntry)(batch.entries[:statBatchSize]))
		}
		if walkErr != nil {
			yield(store.Object{}, classifyError(walkErr))
		}
	}
}

// yieldEntries reports whether the listing continues.
func yieldEntries(entries []listEntry, yield func(store.Object, error) bool) bool {
	for _, entry := range entries {
		err := entry.err
		switch {
		case err == nil || store.IsObjectError(err):
		case errors.Is(err, store.ErrNotFound):
			continue // The file was deleted after its directory was read.
		case errors.Is(err, store.ErrChanged) || errors.Is(err, fs.ErrPermission) && !errors.Is(err, errRoot):
			err = &store.ObjectError{Key: entry.object.Key, Err: err}
		default:
			yield(store.Object{}, classifyError(err))
			return false
		}
		if !yield(entry.object, err) {
			return false
		}
	}
	return true
}

func (s *Store) produceBatches(ctx context.Context, startAfter string, batches chan<- statBatch) error {
	entries := allocateEntries()
	flushEntries := func() error {
		batch := statBatch{entries: entries, done: make(chan struct{})}
		entries = allocateEntries()
		select {
		case batches <- batch:
			go s.describeBatch(batch)
		case <-ctx.Done():
		}
		return ctx.Err()
	}
	err := s.walkKeys(ctx, "", startAfter, func(key string, err error) error {
		if entries = append(entries, listEntry{object: store.Object{Key: key}, err: err}); len(entries) < statBatchSize {
			return nil
		}
		return flushEntries()
	})
	if err != nil {
		return err
	}
	return flushEntries()
}

func (s *Store) describeBatch(batch statBatch) {
	defer close(batch.done)
	parents := parentCache{store: s, readsModes: true}
	defer parents.close()
	for i := range batch.entries {
		if entry := &batch.entries[i]; entry.err == nil {
			entry.object, entry.err = statKey(&parents, entry.object.Key)
		}
	}
}
