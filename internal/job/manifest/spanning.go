package manifest

// No shard can decide on the sentinels of a directory that spans shards, so each only describes its part. The shard in
// which the directory ends reserves the indexes that the segments of those sentinels would have in a single listing.
// See journal/sharded-listing.md.

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/wire"
)

// BlockSize is the number of indexes that are reserved for one directory. Indexes are consecutive within a block.
const BlockSize = 1 << 24

func (s *Segmenter) reserveIndexes() (firstIndex uint64) {
	firstIndex = (s.totals.NextIndex/BlockSize + 1) * BlockSize
	s.totals.NextIndex = firstIndex + BlockSize
	return firstIndex
}

// exportDirectory describes the open directory of depth, and removes its sentinels.
func (t *sentinelTracker) exportDirectory(depth int) *wire.OpenDirectory {
	directory := t.subtrees[depth].encodeDirectory()
	if overflowed := t.open.overflowed[depth]; overflowed != nil {
		directory.Sentinels = slices.Concat(overflowed.batches, [][]byte{EncodeEntries(t.open.takeRecent(depth))})
		delete(t.open.overflowed, depth)
	} else if recent := t.open.takeRecent(depth); len(recent) > 0 {
		directory.Sentinels = [][]byte{EncodeEntries(recent)}
	}
	return directory
}

// closeInherited leaves the innermost directory, which began in an earlier shard.
func (t *sentinelTracker) closeInherited(depth int) error {
	if err := t.emitAllSegments(); err != nil {
		return err
	}
	directory := t.exportDirectory(depth)
	directory.ReservedIndex = t.reserveIndexes()
	t.closed, t.subtrees, t.inheritedCount = append(t.closed, directory), t.subtrees[:depth], depth
	return nil
}

// FinishShard is Flush for a shard that ends at lastKey, or at the end of the source if that is "". It returns the
// checkpoint of the shard's wire.ShardSummary.
func (s *Segmenter) FinishShard(lastKey string) (*wire.ListCheckpoint, error) {
	t := &s.sentinels
	var err error
	if lastKey == "" {
		err = s.Flush()
	} else {
		err = s.flushDirectories(CountSharedDirectories(s.lastKey, lastKey) + 1)
		t.enterDirectories(lastKey, s.totals.NextIndex)
	}
	final := proto.CloneOf(s.totals)
	final.OpenSentinels, final.ClosedDirectories = nil, t.closed
	for depth := range t.subtrees {
		final.OpenDirectories = append(final.OpenDirectories, t.exportDirectory(depth))
	}
	return final, err
}

// MergeShard takes the results of FinishShard in key order, and emits the sentinels of the directories that have ended.
func (s *Segmenter) MergeShard(final *wire.ListCheckpoint) error {
	t := &s.sentinels
	s.totals.PrivateMasks.Group |= final.GetPrivateMasks().GetGroup()
	s.totals.PrivateMasks.Other |= final.GetPrivateMasks().GetOther()
	for _, closed := range final.GetClosedDirectories() {
		depth := len(t.subtrees) - 1
		if depth < 0 {
			return fmt.Errorf("%w: a shard ends a directory that no earlier shard has begun", ErrSegmentLost)
		}
		s.totals.NextIndex = closed.ReservedIndex
		if err := t.importDirectory(depth, closed); err != nil {
			return err
		}
		if err := s.flushDirectories(depth); err != nil {
			return err
		}
		if s.totals.NextIndex > closed.ReservedIndex+BlockSize {
			return fmt.Errorf("the sentinels of a directory of depth %d need more than %d segments", depth, BlockSize)
		}
	}
	for depth, open := range final.GetOpenDirectories() {
		if depth == len(t.subtrees) {
			t.subtrees = append(t.subtrees, subtree{firstSegment: open.FirstSegment})
		}
		if err := t.importDirectory(depth, open); err != nil {
			return err
		}
	}
	return nil
}

func (t *sentinelTracker) importDirectory(depth int, directory *wire.OpenDirectory) error {
	t.subtrees[depth].addStates(directory)
	for _, encoded := range directory.Sentinels {
		segment, err := DecodeSegment(encoded)
		if err != nil {
			return fmt.Errorf("%w: the sentinels of a shard: %w", ErrSegmentLost, err)
		}
		for _, sentinel := range segment.Entries {
			t.open.addSentinel(sentinel)
		}
	}
	return nil
}
