package manifest

import (
	"fmt"
	"slices"

	"github.com/hopcopy/hopcopy/internal/store"
)

// maxOpenSentinelCount bounds the sentinels that a checkpoint carries. A listing with more cannot resume until it has
// left their directories. It is also the number that are released between two looks for a full segment.
const maxOpenSentinelCount = 64

// A sentinelBatch holds up to maxOpenSentinelCount sentinels of one directory in little memory.
type sentinelBatch []byte

// A siblingState summarizes the sentinels of one directory.
type siblingState struct {
	// once holds what applies to at least one of them, and twice what applies to at least two.
	once, twice subtreeState
}

func (s *siblingState) addSentinel(sentinel *Entry) {
	var own subtreeState
	own.addEntry(sentinel)
	s.twice.addChild(subtreeState{
		changedMask: s.once.changedMask & own.changedMask, deferredMask: s.once.deferredMask & own.deferredMask,
		failedMask: s.once.failedMask & own.failedMask,
	})
	s.once.addChild(own)
}

// summarizeOthers returns the state of all sentinels except one of them.
func (s *siblingState) summarizeOthers(sentinel *Entry) subtreeState {
	var own subtreeState
	own.addEntry(sentinel)
	others := s.twice
	others.addChild(subtreeState{
		changedMask: s.once.changedMask &^ own.changedMask, deferredMask: s.once.deferredMask &^ own.deferredMask,
		failedMask: s.once.failedMask &^ own.failedMask,
	})
	return others
}

// overflowedSentinels holds the sentinels of one directory that no checkpoint carries, in key order.
type overflowedSentinels struct {
	batches  []sentinelBatch
	siblings siblingState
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
	batch := sentinelBatch(EncodeSegment(Segment{Entries: moved}))
	for i := range moved {
		directory.siblings.addSentinel(&moved[i])
	}
	directory.batches = append(directory.batches, batch)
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

// resumeWithdrawable ends the deferral of each sentinel of depth whose own older copy is withdrawn at a destination of
// changedMask, because that key is then absent.
func (o *openSentinels) resumeWithdrawable(depth int, changedMask uint32) {
	for i := range o.recent {
		sentinel := &o.recent[i]
		if computeSentinelDepth(sentinel.Key) == depth && sentinel.Class != store.ClassOffline {
			mask := sentinel.DeferMask & sentinel.WithdrawableMask & changedMask
			sentinel.DeferMask &^= mask
			sentinel.OmitMask &^= mask
			sentinel.NeedMask |= mask
		}
	}
}

// closeDirectory passes each sentinel of depth to release, in key order, with the state of its siblings.
// It calls endBatch after each overflowed batch, while the directory still counts as overflowed.
func (o *openSentinels) closeDirectory(depth int, release func(*Entry, subtreeState), endBatch func() error) error {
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
			sentinel := &segment.Entries[i]
			release(sentinel, directory.siblings.summarizeOthers(sentinel))
		}
		if err := endBatch(); err != nil {
			return err
		}
	}
	delete(o.overflowed, depth)
	for i := range recent {
		release(&recent[i], directory.siblings.summarizeOthers(&recent[i]))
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
		return EncodeSegment(Segment{Entries: o.recent})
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
