package manifest

// No shard can decide on the sentinels of a directory that spans shards, so each only describes its part. The shard in
// which the directory ends reserves the indexes that the segments of those sentinels would have in a single listing.
// See journal/sharded-listing.md.

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/wire"
)

// BlockSize is the number of indexes that are reserved for one directory. Indexes are consecutive within a block.
const BlockSize = 1 << 24

// closeInherited leaves the innermost directory, which began in an earlier shard.
func (s *Segmenter) closeInherited(depth int) error {
	if err := s.emitOpenSegments(true); err != nil {
		return err
	}
	directory := s.subtrees[depth].exportDirectory()
	directory.ReservedIndex = (s.totals.NextIndex/BlockSize + 1) * BlockSize
	s.totals.NextIndex = directory.ReservedIndex + BlockSize
	s.closed, s.subtrees, s.inheritedCount = append(s.closed, directory), s.subtrees[:depth], depth
	return nil
}

// FinishShard is Flush for a shard that ends at lastKey, or at the end of the source if that is "". It returns the
// checkpoint of the shard's wire.ShardSummary.
func (s *Segmenter) FinishShard(lastKey string) (_ *wire.ListCheckpoint, err error) {
	if lastKey == "" {
		err = s.Flush()
	} else {
		err = s.flushDirectories(CountSharedDirectories(s.lastKey, lastKey) + 1)
		s.enterDirectories(lastKey, s.totals.NextIndex)
	}
	final := proto.CloneOf(s.totals)
	final.ClosedDirectories = s.closed
	for depth := range s.subtrees {
		final.OpenDirectories = append(final.OpenDirectories, s.subtrees[depth].exportDirectory())
	}
	return final, err
}

// MergeShard takes the results of FinishShard in key order, and emits the sentinels of the directories that have ended.
func (s *Segmenter) MergeShard(final *wire.ListCheckpoint) error {
	s.totals.PrivateMasks.Group |= final.GetPrivateMasks().GetGroup()
	s.totals.PrivateMasks.Other |= final.GetPrivateMasks().GetOther()
	for _, closed := range final.GetClosedDirectories() {
		depth := len(s.subtrees) - 1
		if depth < 0 {
			return fmt.Errorf("%w: a shard ends a directory that no earlier shard has begun", ErrSegmentLost)
		}
		s.totals.NextIndex = closed.ReservedIndex
		if err := s.importDirectory(depth, closed); err != nil {
			return err
		}
		if err := s.flushDirectories(depth); err != nil {
			return err
		}
		if s.totals.NextIndex > closed.ReservedIndex+BlockSize {
			return fmt.Errorf("the sentinels of a directory of depth %d need more than %d segments", depth, BlockSize)
		}
	}
	return s.importDirectories(final.GetOpenDirectories())
}
