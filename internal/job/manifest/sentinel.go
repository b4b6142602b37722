package manifest

import (
	"bytes"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A subtree summarizes the entries that the listing has found below one directory.
type subtree struct {
	// firstSegment is the lowest index of a segment that may hold one of them.
	firstSegment uint64
	// states is indexed by destination.
	states [MaxDestinationCount]decision.Directory
}

func (s *subtree) encodeDirectory() *wire.OpenDirectory {
	states := make([]byte, len(s.states))
	for index, state := range s.states {
		states[index] = byte(state)
	}
	return &wire.OpenDirectory{FirstSegment: s.firstSegment, States: bytes.TrimRight(states, "\x00")}
}

func (s *subtree) addStates(directory *wire.OpenDirectory) {
	for index, state := range directory.GetStates()[:min(len(directory.GetStates()), len(s.states))] {
		s.states[index] |= decision.Directory(state)
	}
}

func (s *subtree) addEntry(entry *Entry) {
	for index := range entry.Decisions {
		s.states[index] |= entry.Decisions[index].GetEffect()
	}
}

// A sentinelTracker keeps each sentinel until the listing has left its directory, and so knows what it covers.
type sentinelTracker struct {
	options decision.Options
	// subtrees has one element for each directory from the root to the parent of the last key.
	subtrees []subtree
	open     openSentinels
	// inheritedCount and closed are as in wire.ListCheckpoint.
	inheritedCount int
	closed         []*wire.OpenDirectory
	reserveIndexes func() (firstIndex uint64)
	// addEntry receives each sentinel and withdrawal. firstSegment is nil unless a sentinel can precede other segments.
	addEntry func(entry Entry, stage Stage, firstSegment *uint64)
	// emitFullSegments bounds the open segments while many sentinels are released. emitAllSegments leaves none open.
	emitFullSegments, emitAllSegments func() error
	// minSplitBytes is a size up to which no sentinel has its own segments.
	minSplitBytes units.Bytes
	// retiredKey is the last released sentinel with RoleAbsent. It needs no withdrawal at the destinations of retiredMask.
	retiredKey  string
	retiredMask uint32
}

// computeSentinelDepth returns the depth of the directory that a sentinel covers.
// The marker of a nested copy covers the parent of its own directory.
func computeSentinelDepth(key string) int {
	directory := GetParentPrefix(key)
	if strings.HasSuffix(directory, "/"+store.MetadataDirectory+"/") {
		return strings.Count(directory, "/") - 1
	}
	return strings.Count(directory, "/")
}

// enterDirectories opens the directories of key that are not open yet.
func (t *sentinelTracker) enterDirectories(key string, segmentIndex uint64) {
	for depth := strings.Count(key, "/"); len(t.subtrees) <= depth; {
		t.subtrees = append(t.subtrees, subtree{firstSegment: segmentIndex})
	}
}

// leaveDirectories closes all but the first keptCount directories, and releases their sentinels.
func (t *sentinelTracker) leaveDirectories(keptCount int) error {
	for depth := len(t.subtrees) - 1; depth >= keptCount; depth-- {
		if depth < t.inheritedCount {
			if err := t.closeInherited(depth); err != nil {
				return err
			}
			continue
		}
		hasSiblings, maySpanSegments := t.open.describeDirectory(depth, t.minSplitBytes)
		// A failure withholds whole segments. That of a neighbouring directory must not withhold only some siblings.
		isolate := func() error {
			if depth == 0 || !hasSiblings || !maySpanSegments {
				return nil
			}
			return t.emitAllSegments()
		}
		if err := isolate(); err != nil {
			return err
		}
		closed := t.subtrees[depth]
		err := t.open.closeDirectory(depth, func(sentinel *Entry, siblings *siblingStates) {
			sentinel.HasSiblings = hasSiblings
			t.releaseSentinel(sentinel, depth, siblings)
			closed.addEntry(sentinel)
		}, t.emitFullSegments)
		if err != nil {
			return err
		}
		t.subtrees = t.subtrees[:depth]
		for index := 0; depth > 0 && index < len(closed.states); index++ {
			t.subtrees[depth-1].states[index] |= closed.states[index]
		}
		if err := isolate(); err != nil {
			return err
		}
	}
	return nil
}

// releaseSentinel applies decision.DecideSentinel at each destination.
func (t *sentinelTracker) releaseSentinel(sentinel *Entry, depth int, siblings *siblingStates) {
	withdrawalStage := Stage{PublishLast: true, Depth: depth, IsWithdrawal: true}
	if sentinel.Key != t.retiredKey {
		t.retiredKey, t.retiredMask = sentinel.Key, 0
	}
	if sentinel.Role == RoleAbsent { // Its deletion precedes the other changes of its directory.
		t.retiredMask |= sentinel.SelectMask(decision.Retiring)
		t.addEntry(*sentinel, withdrawalStage, nil)
		return
	}
	source := decision.SourcePresent
	if sentinel.HasReason(decision.Vanished) {
		source = decision.SourceVanished
	} else if sentinel.Class == store.ClassOffline {
		source = decision.SourceArchived
	}
	directory := t.subtrees[depth]
	withdrawal := sentinel.Clone()
	withdrawal.Role, withdrawal.ParentModes, withdrawal.Length = RoleAbsent, "", 0
	for index, own := range sentinel.Decisions {
		state := directory.states[index] | siblings[index].GetOthers(own)
		if source != decision.SourceArchived {
			state |= siblings[index].GetArchivalEffect(directory.states[index], t.options)
		}
		withdrawal.Decisions[index], sentinel.Decisions[index] = decision.DecideSentinel(own, source, state, t.options)
	}
	withdrawal.SetDecisions(t.retiredMask, decision.Decision{Action: decision.Omit})
	if withdrawal.IsSelected() && sentinel.Kind != store.KindDirectory {
		t.addEntry(withdrawal, withdrawalStage, nil)
	}
	var firstSegment *uint64
	if depth > 0 {
		firstSegment = &directory.firstSegment
	}
	if sentinel.IsSelected() {
		t.addEntry(*sentinel, Stage{PublishLast: true, Depth: depth}, firstSegment)
	}
}

func (t *sentinelTracker) saveCheckpoint(checkpoint *wire.ListCheckpoint) {
	checkpoint.OpenSentinels = t.open.encodeCheckpoint()
	checkpoint.InheritedCount, checkpoint.ClosedDirectories = uint32(t.inheritedCount), slices.Clip(t.closed)
	if slices.ContainsFunc(t.closed, func(closed *wire.OpenDirectory) bool { return len(closed.Sentinels) > 1 }) {
		checkpoint.OpenSentinels, checkpoint.ClosedDirectories = []byte(overflowMarker), nil
	}
	for i := range t.subtrees {
		checkpoint.OpenDirectories = append(checkpoint.OpenDirectories, t.subtrees[i].encodeDirectory())
	}
}

func (t *sentinelTracker) restoreCheckpoint(checkpoint *wire.ListCheckpoint) error {
	t.inheritedCount, t.closed = int(checkpoint.GetInheritedCount()), slices.Clip(checkpoint.GetClosedDirectories())
	for depth, open := range checkpoint.GetOpenDirectories() {
		t.subtrees = append(t.subtrees, subtree{firstSegment: open.GetFirstSegment()})
		t.subtrees[depth].addStates(open)
	}
	// A directory that was closed before the checkpoint has no state.
	t.enterDirectories(string(checkpoint.GetLastKey()), 0)
	return t.open.restoreCheckpoint(checkpoint.GetOpenSentinels())
}
