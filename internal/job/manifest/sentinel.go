package manifest

import (
	"fmt"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// maxOpenSentinelCount bounds the sentinels that a checkpoint carries. It names files with the others.
	// It is also the number that are released between two looks for a full segment.
	maxOpenSentinelCount = 64
	// overflowMarker replaces the sentinels in a checkpoint that needs ReadOpenSentinels. An earlier release, which stored
	// none of them, does not resume from it.
	overflowMarker = "overflowed"
)

// computeSentinelDepth returns the depth of the directory that a sentinel covers.
// The marker of a nested copy covers the parent of its own directory.
func computeSentinelDepth(key string) int {
	directory := GetParentPrefix(key)
	if strings.HasSuffix(directory, "/"+store.MetadataDirectory+"/") {
		return strings.Count(directory, "/") - 1
	}
	return strings.Count(directory, "/")
}

// addSentinel requires that the directories of sentinel are open.
func (s *Segmenter) addSentinel(sentinel Entry) {
	recentCount := 0
	for depth := range s.subtrees {
		recentCount += len(s.subtrees[depth].recent)
	}
	for depth := 0; depth < len(s.subtrees) && recentCount == maxOpenSentinelCount; depth++ {
		s.subtrees[depth].moveToOverflow()
	}
	s.subtrees[computeSentinelDepth(sentinel.Key)].addSentinel(sentinel)
}

// enterDirectories opens the directories of key that are not open yet.
func (s *Segmenter) enterDirectories(key string, segmentIndex uint64) {
	for depth := strings.Count(key, "/"); len(s.subtrees) <= depth; {
		s.subtrees = append(s.subtrees, subtree{firstSegment: segmentIndex})
	}
}

// leaveDirectories closes all but the first keptCount directories.
func (s *Segmenter) leaveDirectories(keptCount int) (err error) {
	for depth := len(s.subtrees) - 1; depth >= keptCount && err == nil; depth-- {
		if depth < s.inheritedCount {
			err = s.closeInherited(depth)
		} else {
			err = s.closeDirectory(depth)
		}
	}
	return err
}

// closeDirectory leaves the innermost directory, and releases its sentinels in key order.
func (s *Segmenter) closeDirectory(depth int) error {
	directory := &s.subtrees[depth]
	hasSiblings, maySpanSegments := directory.describeSentinels(s.minSplitBytes)
	// A failure withholds whole segments. That of a neighbouring directory must not withhold only some siblings.
	isIsolated := depth > 0 && hasSiblings && maySpanSegments
	if isIsolated {
		if err := s.emitOpenSegments(true); err != nil {
			return err
		}
	}
	closed := subtree{states: directory.states}
	releaseSentinels := func(sentinels []Entry) {
		for i := range sentinels {
			sentinels[i].HasSiblings = hasSiblings
			s.releaseSentinel(&sentinels[i], depth)
			closed.addEntry(&sentinels[i])
		}
	}
	for _, batch := range directory.overflowed {
		segment, err := DecodeSegment(batch)
		if err != nil {
			return fmt.Errorf("decode the open sentinels of depth %d: %w", depth, err)
		}
		releaseSentinels(segment.Entries)
		if err := s.emitFullSegments(); err != nil {
			return err
		}
	}
	releaseSentinels(directory.recent)
	s.subtrees = s.subtrees[:depth]
	for index := 0; depth > 0 && index < len(closed.states); index++ {
		s.subtrees[depth-1].states[index] |= closed.states[index]
	}
	if isIsolated {
		return s.emitOpenSegments(true)
	}
	return nil
}

// releaseSentinel applies decision.DecideSentinel at each destination.
func (s *Segmenter) releaseSentinel(sentinel *Entry, depth int) {
	withdrawalStage := Stage{PublishLast: true, Depth: depth, IsWithdrawal: true}
	if sentinel.Key != s.retiredKey {
		s.retiredKey, s.retiredMask = sentinel.Key, 0
	}
	if sentinel.Role == RoleAbsent { // Its deletion precedes the other changes of its directory.
		s.retiredMask |= sentinel.SelectMask(decision.Retiring)
		s.addStagedEntry(*sentinel, withdrawalStage, nil)
		return
	}
	source := decision.SourcePresent
	if sentinel.HasReason(decision.Vanished) {
		source = decision.SourceVanished
	} else if sentinel.Class == store.ClassOffline {
		source = decision.SourceArchived
	}
	directory := &s.subtrees[depth]
	withdrawal := sentinel.Clone()
	withdrawal.Role, withdrawal.ParentModes, withdrawal.Length = RoleAbsent, "", 0
	for index, own := range sentinel.Decisions {
		state := directory.states[index] | directory.siblings[index].GetOthers(own)
		if source != decision.SourceArchived {
			state |= directory.siblings[index].GetArchivalEffect(directory.states[index], s.Options)
		}
		withdrawal.Decisions[index], sentinel.Decisions[index] = decision.DecideSentinel(own, source, state, s.Options)
	}
	withdrawal.SetDecisions(s.retiredMask, decision.Decision{Action: decision.Omit})
	if withdrawal.IsSelected() && sentinel.Kind != store.KindDirectory {
		s.addStagedEntry(withdrawal, withdrawalStage, nil)
	}
	var firstSegment *uint64
	if depth > 0 {
		firstSegment = new(directory.firstSegment)
	}
	if sentinel.IsSelected() {
		s.addStagedEntry(*sentinel, Stage{PublishLast: true, Depth: depth}, firstSegment)
	}
}

// saveDirectories adds the state of the directories to the checkpoint of output.
func (s *Segmenter) saveDirectories(output *Output) {
	checkpoint := output.Checkpoint
	checkpoint.InheritedCount = uint32(s.inheritedCount)
	if slices.ContainsFunc(s.closed, func(closed *wire.OpenDirectory) bool { return len(closed.Sentinels) > 1 }) ||
		slices.ContainsFunc(s.subtrees, func(directory subtree) bool { return len(directory.overflowed) > 0 }) {
		s.saveOverflowedDirectories(output)
		return
	}
	checkpoint.ClosedDirectories = slices.Clip(s.closed)
	var recent []Entry
	for depth := range s.subtrees {
		checkpoint.OpenDirectories = append(checkpoint.OpenDirectories, s.subtrees[depth].encodeDirectory())
		recent = append(recent, s.subtrees[depth].recent...)
	}
	if len(recent) > 0 {
		checkpoint.OpenSentinels = EncodeEntries(recent)
	}
}

func (s *Segmenter) restoreDirectories(checkpoint *wire.ListCheckpoint) error {
	s.inheritedCount, s.closed = int(checkpoint.GetInheritedCount()), slices.Clip(checkpoint.GetClosedDirectories())
	if err := s.importDirectories(checkpoint.GetOpenDirectories()); err != nil {
		return err
	}
	// A directory that was closed before the checkpoint has no state.
	s.enterDirectories(string(checkpoint.GetLastKey()), 0)
	switch string(checkpoint.GetOpenSentinels()) {
	case "":
		return nil
	case overflowMarker:
		return fmt.Errorf("%w: the listing stopped with more than %d open sentinels", ErrSegmentLost, maxOpenSentinelCount)
	}
	return s.importSentinels(checkpoint.OpenSentinels)
}

// importDirectories adds directories, which start at the root, to the open ones.
func (s *Segmenter) importDirectories(directories []*wire.OpenDirectory) (err error) {
	for depth := 0; depth < len(directories) && err == nil; depth++ {
		if depth == len(s.subtrees) {
			s.subtrees = append(s.subtrees, subtree{firstSegment: directories[depth].GetFirstSegment()})
		}
		err = s.importDirectory(depth, directories[depth])
	}
	return err
}

func (s *Segmenter) importDirectory(depth int, directory *wire.OpenDirectory) error {
	for index, state := range directory.GetStates()[:min(len(directory.GetStates()), MaxDestinationCount)] {
		s.subtrees[depth].states[index] |= decision.Directory(state)
	}
	return s.importSentinels(directory.GetSentinels()...)
}

func (s *Segmenter) importSentinels(batches ...[]byte) error {
	for _, batch := range batches {
		segment, err := DecodeSegment(batch)
		if err != nil {
			return fmt.Errorf("%w: the sentinels of a checkpoint or a shard: %w", ErrSegmentLost, err)
		}
		for _, sentinel := range segment.Entries {
			s.addSentinel(sentinel)
		}
	}
	return nil
}
