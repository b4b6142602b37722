package source

import (
	"context"
	"slices"
	"sync"

	"github.com/hopcopy/hopcopy/internal/job/history"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
)

// A recordIndexCache lets the tasks of a gateway share one listing of the sender's record.
type recordIndexCache struct {
	mutex      sync.Mutex
	generation int64
	index      *history.Index
}

// getRecordIndex returns an index that has all files from before the first call with generation.
func (s *Source) getRecordIndex(cache *recordIndexCache, stores *stores, generation int64) *history.Index {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.index == nil || cache.generation != generation {
		cache.generation, cache.index = generation, history.NewIndex(stores.work, s.historyJob.SourceID)
	}
	return cache.index
}

// checkEarlierStart reports whether another task may have sent one of entries. It must precede this task's intent.
func (t *Transfer) checkEarlierStart(ctx context.Context, entries []manifest.Entry) (mayHaveStarted bool, _ error) {
	lossTime := t.task.GetLostCommitsUnixNanos()
	// The record has no ranges of a large object.
	if lossTime == 0 || slices.ContainsFunc(entries, func(e manifest.Entry) bool { return e.Role == manifest.RoleRange }) {
		return t.task.GetInspectFirst(), nil
	}
	keys := make([]string, len(entries))
	for i := range entries {
		keys[i] = entries[i].Key
	}
	slices.Sort(keys)
	s := t.source
	return s.getRecordIndex(&s.lostCommitsRecord, t.stores, lossTime).MayHaveChanged(ctx, s.config.JobID, keys)
}
