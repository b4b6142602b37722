package shards

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/shard"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// CountRemainingKeys estimates the keys that a shard of a listing has left. Once a shard has exceeded its estimate, as
// many keys as that excess are expected to follow.
func CountRemainingKeys(s *wire.Shard) int64 { return max(s.EstimatedKeyCount, -s.EstimatedKeyCount) }

// DivideSplits returns, for each of running, how many of pointCount further split points it may report. The largest
// shards get them, in proportion to their keys.
func DivideSplits(running []*wire.Shard, pointCount int) map[*wire.Shard]uint32 {
	running = slices.SortedStableFunc(slices.Values(running), func(a, b *wire.Shard) int {
		return cmp.Compare(CountRemainingKeys(b), CountRemainingKeys(a))
	})
	var totalCount int64
	for _, s := range running {
		totalCount += CountRemainingKeys(s) + 1
	}
	pieceSize := max(totalCount/int64(len(running)+pointCount), 1)
	allowances := map[*wire.Shard]uint32{}
	for _, s := range running {
		count := min(max(int((CountRemainingKeys(s)+1)/pieceSize), 1), pointCount)
		if len(running) == 1 {
			count = pointCount
		}
		allowances[s], pointCount = uint32(count), pointCount-count
	}
	return allowances
}

// ApplySplit ends the shard of taskID at the first point of split, and adds a waiting shard after each point.
func ApplySplit(set *wire.ShardSet, taskID uint64, split *wire.ShardSplit) error {
	parent := Find(set, taskID)
	if len(split.Points) == 0 {
		parent.EstimatedKeyCount = split.EstimatedKeyCount
		return nil
	}
	if bytes.Compare(split.Points[0].Key, parent.Checkpoint.GetLastKey()) < 0 {
		return fmt.Errorf("task %d splits at key %q, before its checkpoint", taskID, split.Points[0].Key)
	}
	parts := []*wire.Shard{{
		Keys: &wire.KeyRange{StartAfter: parent.Keys.GetStartAfter()}, TaskId: taskID, Checkpoint: parent.Checkpoint,
		FirstIndex: parent.FirstIndex, EstimatedKeyCount: split.EstimatedKeyCount,
		SplitCount: parent.SplitCount + uint32(len(split.Points)), SplitLimit: parent.SplitLimit,
	}}
	for _, point := range split.Points {
		previous := parts[len(parts)-1]
		if point.FirstIndex <= previous.FirstIndex || point.FirstIndex%shard.IndexSpan != 0 ||
			parent.IndexLimit != 0 && point.FirstIndex >= parent.IndexLimit {
			return fmt.Errorf("task %d starts a shard at index %d, expected a multiple of %d between %d and %d",
				taskID, point.FirstIndex, shard.IndexSpan, previous.FirstIndex, parent.IndexLimit)
		}
		previous.Keys.LastKey, previous.IndexLimit = point.Key, point.FirstIndex
		parts = append(parts, &wire.Shard{
			Keys: &wire.KeyRange{
				StartAfter: point.Key,
			},
			FirstIndex:        point.FirstIndex,
			EstimatedKeyCount: point.EstimatedKeyCount,
		})
	}
	last := parts[len(parts)-1]
	last.Keys.LastKey, last.IndexLimit = parent.Keys.GetLastKey(), parent.IndexLimit
	return Replace(set, taskID, parts)
}

// FinishListed removes the shard of taskID, and reports whether that completes the listing. After the last of several
// shards, it adds the one that merges them.
func FinishListed(set *wire.ShardSet, taskID uint64) (isComplete bool) {
	index := findIndex(set, taskID)
	isComplete = shard.DecodeRange(set.Shards[index].Keys) == shard.DecodeRange(nil)
	if set.Shards = slices.Delete(set.Shards, index, index+1); len(set.Shards) == 0 && !isComplete {
		set.Shards = []*wire.Shard{{Keys: &wire.KeyRange{}, MergesShards: true}}
	}
	return isComplete
}

// ApplyCheckpoint replaces the checkpoint of s, and adds the difference to totals, which cover all shards.
func ApplyCheckpoint(s *wire.Shard, checkpoint, totals *wire.ListCheckpoint) error {
	if s.IndexLimit != 0 && checkpoint.GetNextIndex()-s.FirstIndex > shard.IndexSpan {
		return fmt.Errorf("a shard from index %d reaches index %d, expected at most %d more",
			s.FirstIndex, checkpoint.GetNextIndex(), shard.IndexSpan)
	}
	previous := s.Checkpoint
	s.Checkpoint = checkpoint
	totals.SegmentCount += checkpoint.GetSegmentCount() - previous.GetSegmentCount()
	totals.SentinelFileCount += checkpoint.GetSentinelFileCount() - previous.GetSentinelFileCount()
	totals.NeededObjects += checkpoint.GetNeededObjects() - previous.GetNeededObjects()
	totals.NeededBytes += checkpoint.GetNeededBytes() - previous.GetNeededBytes()
	totals.Hashed = &wire.Volume{
		Objects: totals.Hashed.GetObjects() + checkpoint.GetHashed().GetObjects() - previous.GetHashed().GetObjects(),
		Bytes:   totals.Hashed.GetBytes() + checkpoint.GetHashed().GetBytes() - previous.GetHashed().GetBytes(),
	}
	totals.MaxChunkBytes = max(totals.MaxChunkBytes, checkpoint.GetMaxChunkBytes())
	totals.NewestRunStart = max(totals.NewestRunStart, checkpoint.GetNewestRunStart())
	if masks := checkpoint.GetPrivateMasks(); masks != nil {
		totals.PrivateMasks = &wire.PrivateMasks{
			Group: totals.PrivateMasks.GetGroup() | masks.Group, Other: totals.PrivateMasks.GetOther() | masks.Other,
		}
	}
	return nil
}

// ListUncountedSegments returns the indexes after the checkpoint of each unfinished shard, if there are several shards.
func ListUncountedSegments(set *wire.ShardSet) (ranges []*hopcopyv1.SegmentRange) {
	for _, s := range set.GetShards() {
		if s.FirstIndex != 0 || s.IndexLimit != 0 || s.MergesShards {
			ranges = append(ranges, &hopcopyv1.SegmentRange{
				First: max(s.FirstIndex, s.Checkpoint.GetNextIndex()), Limit: s.IndexLimit, HasOnlyMergedSegments: s.MergesShards,
			})
		}
	}
	return ranges
}
