package local

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"sync"
	"time"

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
	// endTime receives the time at which all entries were described.
	endTime chan time.Time
}

var entryPool = sync.Pool{New: func() any { return new([statBatchSize]listEntry) }}

func allocateEntries() []listEntry { return entryPool.Get().(*[statBatchSize]listEntry)[:0] }

// List implements store.Store as a pipeline: a walker produces keys in byte order, batches of keys are described
// in parallel, and the caller's goroutine yields the batches in order.
func (s *Store) List(ctx context.Context, keys store.KeyRange) iter.Seq2[store.Object, error] {
	return func(yield func(store.Object, error) bool) {
		if err := s.checkDirectory(""); errors.Is(err, fs.ErrNotExist) {
			yield(store.Object{}, cmp.Or(s.checkParent(), wrapPathError("directory", s.root, store.ErrNotFound)))
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		batches := make(chan statBatch, statConcurrency)
		var walkErr error
		go func() {
			defer close(batches)
			walkErr = s.produceBatches(ctx, keys, batches)
		}()
		output := listOutput{startAfter: keys.StartAfter, deletions: deletionChecker{tree: &s.directoryTree}, yield: yield}
		for batch := range batches {
			if !output.yieldBatch(ctx, batch) {
				return
			}
			entryPool.Put((*[statBatchSize]listEntry)(batch.entries[:statBatchSize]))
		}
		if walkErr != nil {
			yield(store.Object{}, classifyError(walkErr))
		}
	}
}

// listOutput converts described keys to the results of List.
type listOutput struct {
	startAfter string
	deletions  deletionChecker
	yield      func(store.Object, error) bool
}

// yieldBatch reports whether the listing continues.
func (o *listOutput) yieldBatch(ctx context.Context, batch statBatch) bool {
	lookupTime := <-batch.endTime
	for _, entry := range batch.entries {
		err := entry.err
		if errors.Is(err, store.ErrNotFound) {
			if err = o.checkMissingKey(ctx, entry.object.Key, lookupTime); err == nil {
				continue
			}
		}
		switch {
		case err == nil || store.IsObjectError(err):
		case errors.Is(err, store.ErrChanged) || errors.Is(err, fs.ErrPermission) && !errors.Is(err, errRoot):
			err = &store.ObjectError{Key: entry.object.Key, Err: err}
		default:
			o.yield(store.Object{}, classifyError(err))
			return false
		}
		if !o.yield(entry.object, err) {
			return false
		}
	}
	return true
}

// checkMissingKey returns nil if the listing may omit a key that was not found.
func (o *listOutput) checkMissingKey(ctx context.Context, key string, lookupTime time.Time) error {
	isDeleted, err := o.deletions.isDeleted(ctx, key, lookupTime)
	switch {
	case err != nil || isDeleted || key == o.startAfter:
		return err
	case key < o.startAfter:
		// The listing resumes inside this directory, so a failure cannot be reported in key order.
		return wrapPathError("list", key, errLookupFailed)
	}
	return &store.ObjectError{Key: key, Err: errLookupFailed}
}

func (s *Store) produceBatches(ctx context.Context, keys store.KeyRange, batches chan<- statBatch) error {
	entries := allocateEntries()
	flushEntries := func() error {
		batch := statBatch{entries: entries, endTime: make(chan time.Time, 1)}
		entries = allocateEntries()
		select {
		case batches <- batch:
			go s.describeBatch(batch)
		case <-ctx.Done():
		}
		return ctx.Err()
	}
	err := s.walkKeys(ctx, "", keys, func(key string, err error) error {
		entries = append(entries, listEntry{object: store.Object{Key: key}, err: err})
		if len(entries) < statBatchSize {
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
	defer func() { batch.endTime <- time.Now() }()
	parents := parentCache{store: s, readsModes: true}
	defer parents.close()
	for i := range batch.entries {
		if entry := &batch.entries[i]; entry.err == nil {
			entry.object, entry.err = statKey(&parents, entry.object.Key)
		}
	}
}
