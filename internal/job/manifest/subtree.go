package manifest

import (
	"bytes"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A subtree summarizes the entries that the listing has found below one directory. It keeps the directory's sentinels
// until the listing has left it, and so knows what they cover.
type subtree struct {
	// firstSegment is the lowest index of a segment that may hold one of the entries.
	firstSegment uint64
	// states and siblings are indexed by destination. Only siblings covers the directory's own sentinels.
	states   [MaxDestinationCount]decision.Directory
	siblings [MaxDestinationCount]decision.Siblings
	// overflowed holds the sentinels that no checkpoint carries, as encoded segments of up to maxOpenSentinelCount
	// entries, which take little memory. recent follows them in key order.
	overflowed [][]byte
	recent     []Entry
	// saved describes the part of overflowed that is in the work store.
	saved sentinelChain
}

func (s *subtree) addEntry(entry *Entry) {
	for index := range entry.Decisions {
		s.states[index] |= entry.Decisions[index].GetEffect()
	}
}

func (s *subtree) addSentinel(sentinel Entry) {
	s.recent = append(s.recent, sentinel)
	for index, own := range sentinel.Decisions {
		s.siblings[index].AddSentinel(own)
		if sentinel.Class == store.ClassOffline && own.Action != decision.Omit {
			s.siblings[index].HasArchived = true
		}
	}
}

func (s *subtree) moveToOverflow() {
	if len(s.recent) > 0 {
		s.overflowed, s.recent = append(s.overflowed, EncodeEntries(s.recent)), nil
	}
}

// describeSentinels reports whether the directory may have several selected sentinels, and whether they are many or one
// exceeds minSplitBytes.
func (s *subtree) describeSentinels(minSplitBytes units.Bytes) (hasSiblings, maySpanSegments bool) {
	if len(s.overflowed) > 0 {
		return true, true
	}
	selectedCount := 0
	for i := range s.recent {
		if sentinel := &s.recent[i]; sentinel.Role != RoleAbsent && sentinel.IsSelected() {
			selectedCount++
			maySpanSegments = maySpanSegments || sentinel.Size > minSplitBytes
		}
	}
	return selectedCount > 1, maySpanSegments
}

// encodeDirectory omits the sentinels.
func (s *subtree) encodeDirectory() *wire.OpenDirectory {
	states := make([]byte, len(s.states))
	for index, state := range s.states {
		states[index] = byte(state)
	}
	return &wire.OpenDirectory{FirstSegment: s.firstSegment, States: bytes.TrimRight(states, "\x00")}
}

// exportDirectory is encodeDirectory with the sentinels.
func (s *subtree) exportDirectory() *wire.OpenDirectory {
	s.moveToOverflow()
	directory := s.encodeDirectory()
	directory.Sentinels = s.overflowed
	return directory
}
