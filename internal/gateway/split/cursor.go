// Package split lets a running list task give the end of its key range to new shards. The task alone moves its bound,
// and only to a key that it has not passed, so no task is revoked and no key is listed twice.
// See journal/sharded-listing.md.
package split

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hopcopy/hopcopy/internal/job/shard"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// samplesPerMinKeyCount is the number of keys that a cursor examines among SplitTerms.MinKeyCount.
	samplesPerMinKeyCount = 256
	// searchTimeout ends a search in a store that cannot start a listing at a key without reading those before it.
	searchTimeout = 10 * time.Second
)

// Config describes one list task.
type Config struct {
	Source store.Store
	Task   *wire.ListTask
	// GetSplitLimit returns the task's element of Directive.split_limits.
	GetSplitLimit func() int
	// SuggestPieces divides keys into up to count pieces by what an earlier job has listed. It may return none.
	SuggestPieces func(ctx context.Context, keys store.KeyRange, count int) []Piece
	// Emit reports a split to the leader. It precedes the task's result.
	Emit func(*wire.ShardSplit) error
}

// A Cursor follows the listing of one shard. A nil Cursor stands for a listing of all keys that is never split.
type Cursor struct {
	config   Config
	terms    *wire.SplitTerms
	lastKey  atomic.Pointer[string]
	keyCount atomic.Int64

	// The other fields belong to the caller of Advance.
	indexes    shard.IndexRange
	history    keyHistory
	splitCount int
	// nextSampleCount and nextSearchCount are values of keyCount. searchInterval doubles after each search in vain.
	nextSampleCount, nextSearchCount, searchInterval int64
	// results is nil unless a search is running.
	results  chan []Piece
	searches sync.WaitGroup
	cancel   context.CancelFunc
}

// NewCursor returns a cursor that must be closed. It splits nothing if the task has no SplitTerms.
func NewCursor(config Config) *Cursor {
	task := config.Task
	c := &Cursor{
		config: config, terms: task.GetSplitTerms(), cancel: func() {},
		indexes: shard.IndexRange{First: task.GetFirstIndex(), Limit: task.GetIndexLimit()},
	}
	c.searchInterval, c.nextSearchCount = c.terms.GetMinKeyCount(), c.terms.GetMinKeyCount()
	c.lastKey.Store(new(string(task.GetKeys().GetLastKey())))
	return c
}

// Close ends any search. It follows the last call of Advance.
func (c *Cursor) Close() {
	c.cancel()
	c.searches.Wait()
}

// GetLastKey returns the end of the shard, or "" for no bound. Only Advance lowers it.
func (c *Cursor) GetLastKey() string {
	if c == nil {
		return ""
	}
	return *c.lastKey.Load()
}

// HasAllKeys reports whether the shard is the only one of its listing.
func (c *Cursor) HasAllKeys() bool {
	return c == nil || len(c.config.Task.GetKeys().GetStartAfter()) == 0 && c.GetLastKey() == ""
}

// CountKeys returns the number of keys that Advance has accepted.
func (c *Cursor) CountKeys() int64 { return c.keyCount.Load() }

// Advance takes the next key of the source before the listing uses it, and reports whether it is in the shard.
func (c *Cursor) Advance(ctx context.Context, key string) (isInside bool, err error) {
	if c == nil {
		return true, nil
	}
	if (store.KeyRange{LastKey: c.GetLastKey()}).EndsBefore(key) {
		return false, nil
	}
	keyCount := c.keyCount.Add(1)
	if c.terms == nil || keyCount < c.nextSampleCount {
		return true, nil
	}
	c.nextSampleCount = keyCount + c.terms.MinKeyCount/samplesPerMinKeyCount
	c.history.addKey(key, keyCount)
	if c.results == nil && keyCount >= c.nextSearchCount {
		c.startSearch(ctx, key)
	}
	if c.results != nil && (len(c.results) > 0 || c.terms.AwaitsSearch) {
		err = c.applyPieces(key, <-c.results)
	}
	return true, err
}

func (c *Cursor) startSearch(ctx context.Context, key string) {
	order, hasOrder := c.config.Source.(store.OrderReporter)
	requestedCount := c.config.GetSplitLimit() - c.splitCount
	if requestedCount <= 0 || c.indexes.CountShards() < 2 || hasOrder && order.IsUnordered() {
		return
	}
	s := &search{
		Config: c.config, keys: store.KeyRange{StartAfter: key, LastKey: c.GetLastKey()}, history: c.history.clone(),
		minKeyCount: c.terms.MinKeyCount, requestedCount: requestedCount + 1,
		followsFailure: c.searchInterval > c.terms.MinKeyCount,
		maxCount:       min(c.indexes.CountMaxParts(), maxPieceCount),
	}
	if c.HasAllKeys() {
		s.minTotalCount = c.terms.MinListingKeyCount - c.CountKeys()
	}
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	results := make(chan []Piece, 1)
	c.results, c.cancel = results, cancel
	c.searches.Go(func() {
		defer cancel()
		results <- s.findPieces(ctx)
	})
}

// applyPieces keeps the first of pieces that does not end before key, and reports the others as new shards.
func (c *Cursor) applyPieces(key string, pieces []Piece) error {
	c.results = nil
	pieces = slices.DeleteFunc(pieces, func(p Piece) bool { return (store.KeyRange{LastKey: p.LastKey}).EndsBefore(key) })
	split := &wire.ShardSplit{}
	for i, piece := range pieces {
		if i == 0 {
			split.EstimatedKeyCount = piece.KeyCount
			continue
		}
		split.Points = append(split.Points, &wire.SplitPoint{
			Key: []byte(pieces[i-1].LastKey), FirstIndex: c.indexes.FindPartStart(i, len(pieces)),
			EstimatedKeyCount: piece.KeyCount,
		})
	}
	if len(split.Points) > 0 {
		c.lastKey.Store(new(pieces[0].LastKey))
		c.indexes.Limit = split.Points[0].FirstIndex
		c.splitCount += len(split.Points)
		c.searchInterval = c.terms.MinKeyCount
	} else {
		c.searchInterval *= 2
	}
	c.nextSearchCount = c.CountKeys() + c.searchInterval
	return c.config.Emit(split)
}
