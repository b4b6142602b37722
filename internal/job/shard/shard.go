// Package shard lays out the results of a listing whose key ranges are listed by several tasks at once, and merges them
// for its readers. See journal/sharded-listing.md.
//
// Each shard owns a range of segment indexes, and the ranges ascend with the keys. A split divides both. So whatever is
// named by segment index, such as a run of receipts, is in key order without any renumbering.
package shard

import (
	"math"
	"strings"

	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// MaxSplitDepth bounds the directories above a split point. The end of each takes two blocks of the next shard.
	MaxSplitDepth = 24
	// IndexSpan is the number of indexes that one shard can use itself.
	IndexSpan = 64 * manifest.BlockSize
)

// DecodeRange returns all keys for nil.
func DecodeRange(keys *wire.KeyRange) store.KeyRange {
	return store.KeyRange{StartAfter: string(keys.GetStartAfter()), LastKey: string(keys.GetLastKey())}
}

// EncodeRange is the inverse of DecodeRange.
func EncodeRange(keys store.KeyRange) *wire.KeyRange {
	return &wire.KeyRange{StartAfter: []byte(keys.StartAfter), LastKey: []byte(keys.LastKey)}
}

// An IndexRange holds the indexes of a shard and of all that it may split off. Its bounds are multiples of IndexSpan.
type IndexRange struct {
	First uint64
	// Limit is zero for no bound.
	Limit uint64
}

// CountShards returns the number of shards for which the range has indexes.
func (r IndexRange) CountShards() uint64 {
	if r.Limit == 0 {
		return (math.MaxUint64-r.First)/IndexSpan + 1
	}
	return (r.Limit - r.First) / IndexSpan
}

// CountMaxParts returns the most parts into which one split may divide the range. Any part may prove to hold most of the
// keys, so each keeps three quarters of the bits for its own splits.
func (r IndexRange) CountMaxParts() int {
	count := r.CountShards()
	return int(min(max(uint64(math.Sqrt(math.Sqrt(float64(count)))), 2), count))
}

// FindPartStart returns the first index of one of partCount equal parts. partCount is at most CountShards.
func (r IndexRange) FindPartStart(part, partCount int) uint64 {
	return r.First + r.CountShards()/uint64(partCount)*uint64(part)*IndexSpan
}

// GetStartCheckpoint returns the checkpoint from which task continues.
func GetStartCheckpoint(task *wire.ListTask) *wire.ListCheckpoint {
	startAfter := task.GetKeys().GetStartAfter()
	if task.GetCheckpoint().GetSegmentCount() > 0 || len(startAfter) == 0 {
		return task.GetCheckpoint()
	}
	return &wire.ListCheckpoint{
		LastKey: startAfter, NextIndex: task.GetFirstIndex(),
		InheritedCount: uint32(strings.Count(string(startAfter), "/")) + 1,
	}
}

// isMerged reports whether index is in a block that a shard has reserved for the task that merges the shards. Those
// blocks are odd, unless a shard fills a block.
func isMerged(index uint64) bool { return index/manifest.BlockSize%2 == 1 }
