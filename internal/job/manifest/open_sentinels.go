package manifest

import (
	"fmt"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/store"
)

// maxOpenSentinelCount bounds the sentinels that a checkpoint carries. A listing with more cannot resume until it has
// left their directories. It is also the number that are released between two looks for a full segment.
const maxOpenSentinelCount = 64

// siblingStates summarizes the sentinels of one directory. It is indexed by destination.
type siblingStates [MaxDestinationCount]decision.Siblings

func (s *siblingStates) addSentinel(sentinel *Entry) {
	for index, own := range sentinel.Decisions {
		s[index].AddSentinel(own)
		if sentinel.Class == store.ClassOffline && own.Action != decision.Omit {
			s[index].HasArchived = true
		}
	}
}

// overflowedSentinels holds the sentinels of one directory that no checkpoint carries, in key order.
type overflowedSentinels struct {
	// batches holds encoded segments of up to maxOpenSentinelCount entries, which take little memory.
	batches  [][]byte
	siblings siblingStates
}

// openSentinels holds the sentinels whose directories a listing has not left.
type openSentinels struct {
	// recent is in key order.
	recent []Entry
	// overflowed is keyed by depth. Its sentinels precede those of recent.
	overflowed map[int]*overflowedSentinels
}

func (o *openSentinels) addSentinel(sentinel Entry) {
	for isFull := len(o.recent) == maxOpenSentinelCount; isFull && len(o.recent) > 0; {
		o.moveToOverflow(computeSentinelDepth(o.recent[0].Key))
	}
	o.recent = append(o.recent, sentinel)
}

func (o *openSentinels) moveToOverflow(depth int) {
	if o.overflowed == nil {
		o.overflowed = map[int]*overflowedSentinels{}
	}
	if o.overflowed[depth] == nil {
		o.overflowed[depth] = &overflowedSentinels{}
	}
	directory := o.overflowed[depth]
	moved := o.takeRecent(depth)
	for i := range moved {
		directory.siblings.addSentinel(&moved[i])
	}
	directory.batches = append(directory.batches, EncodeEntries(moved))
}

func (o *openSentinels) takeRecent(depth int) (taken []Entry) {
	o.recent = slices.DeleteFunc(o.recent, func(sentinel Entry) bool {
		isTaken := computeSentinelDepth(sentinel.Key) == depth
		if isTaken {
			taken = append(taken, sentinel)
		}
		return isTaken
	})
	return taken
}

// describeDirectory reports whether the directory of depth may have several selected sentinels, and whether they are
// many or one exceeds minSplitBytes.
func (o *openSentinels) describeDirectory(depth int, minSplitBytes units.Bytes) (hasSiblings, maySpanSegments bool) {
	if o.overflowed[depth] != nil {
		return true, true
	}
	selectedCount := 0
	for i := range o.recent {
		if s := &o.recent[i]; s.Role != RoleAbsent && s.IsSelected() && computeSentinelDepth(s.Key) == depth {
			selectedCount++
			maySpanSegments = maySpanSegments || s.Size > minSplitBytes
		}
	}
	return selectedCount > 1, maySpanSegments
}

// closeDirectory passes each sentinel of depth to release, in key order, with the state of its siblings.
// It calls endBatch after each overflowed batch, while the directory still counts as overflowed.
func (o *openSentinels) closeDirectory(depth int, release func(*Entry, *siblingStates), endBatch func() error) error {
	if len(o.recent)+len(o.overflowed) == 0 {
		return nil
	}
	var directory overflowedSentinels
	if overflowed := o.overflowed[depth]; overflowed != nil {
		directory = *overflowed
	}
	recent := o.takeRecent(depth)
	for i := range recent {
		directory.siblings.addSentinel(&recent[i])
	}
	for _, batch := range directory.batches {
		segment, err := DecodeSegment(batch)
		if err != nil {
			return fmt.Errorf("decode the open sentinels of depth %d: %w", depth, err)
		}
		for i := range segment.Entries {
			release(&segment.Entries[i], &directory.siblings)
		}
		if err := endBatch(); err != nil {
			return err
		}
	}
	delete(o.overflowed, depth)
	for i := range recent {
		release(&recent[i], &directory.siblings)
	}
	return nil
}

// overflowMarker replaces the sentinels in a checkpoint from which no listing can resume.
const overflowMarker = "overflowed"

func (o *openSentinels) encodeCheckpoint() []byte {
	switch {
	case len(o.overflowed) > 0:
		return []byte(overflowMarker)
	case len(o.recent) > 0:
		return EncodeEntries(o.recent)
	}
	return nil
}

func (o *openSentinels) restoreCheckpoint(encoded []byte) error {
	switch string(encoded) {
	case "":
		return nil
	case overflowMarker:
		return fmt.Errorf("%w: the listing stopped with more than %d open sentinels", ErrSegmentLost, maxOpenSentinelCount)
	}
	segment, err := DecodeSegment(encoded)
	if err != nil {
		return fmt.Errorf("%w: the sentinels of the checkpoint: %w", ErrSegmentLost, err)
	}
	o.recent = segment.Entries
	return nil
}
