package manifest

import (
	"encoding/binary"
	"maps"
	"math"
	"math/bits"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/varfield"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// BuildUnselectedSentinel returns the entry of a sentinel that the job sends nowhere, but may have to withdraw.
func BuildUnselectedSentinel(key string, destinationCount int) Entry {
	return Entry{Object: store.Object{Key: key}, OmitMask: 1<<destinationCount - 1}
}

// IsUnselected recognizes the result of BuildUnselectedSentinel, which no segment holds.
func (e *Entry) IsUnselected(destinationCount int) bool {
	return e.OmitMask != 0 && e.OmitMask&^e.DeferMask == 1<<destinationCount-1
}

// BuildUnlistedWithdrawal returns the entry that withdraws, at the destinations of mask, a sentinel below a directory
// that the job could not list. It is treated like a sentinel that the job does not select.
func BuildUnlistedWithdrawal(key string, mask uint32) Entry {
	withdrawal := Absence{RetireMask: mask}.BuildEntry(key)
	withdrawal.OmitMask = mask
	return withdrawal
}

// removesSentinel reports whether an entry with RoleAbsent, whose key is a sentinel, deletes or withdraws it.
func (e *Entry) removesSentinel() bool { return e.DeletesCopies || e.OmitMask != 0 }

// subtreeState summarizes the entries that the listing has found below one directory.
type subtreeState struct {
	// firstSegment is the lowest index of a segment that may hold one of them.
	firstSegment uint64
	// changedMask and deferredMask hold the destinations at which the job changes, or defers, one of them.
	// failedMask holds those that do not omit a failed one, and changedMask also those that may lack it. Both may then
	// have bits beyond the last destination.
	changedMask, deferredMask, failedMask uint32
}

func (s *subtreeState) addEntry(entry *Entry) {
	child := subtreeState{
		changedMask:  entry.NeedMask | entry.ConflictMask,
		deferredMask: entry.DeferMask | entry.ConflictMask,
	}
	if entry.DeletesCopies {
		child.changedMask = entry.RemovedMask &^ entry.RefusedMask
	}
	if entry.Failure != "" {
		child.failedMask = ^entry.OmitMask
		child.changedMask |= ^(entry.OmitMask | entry.IntactMask)
	}
	s.addChild(child)
}

func (s *subtreeState) addChild(child subtreeState) {
	s.changedMask |= child.changedMask
	s.deferredMask |= child.deferredMask
	s.failedMask |= child.failedMask
}

// A sentinelTracker keeps each sentinel until the listing has left its directory, and so knows what it covers.
type sentinelTracker struct {
	// subtrees has one element for each directory from the root to the parent of the last key.
	subtrees       []subtreeState
	failedPrefixes FailedPrefixes
	open           openSentinels
	// keepsExisting means that the job replaces no other content, so a destination of a NeedMask lacked the key.
	keepsExisting bool
	// skipsArchived means that the job defers an archived object.
	skipsArchived bool
	// destinationMask holds all destinations of the job.
	destinationMask uint32
	// addEntry receives each sentinel and withdrawal. firstSegment is nil unless a sentinel can precede other segments.
	addEntry func(entry Entry, stage Stage, firstSegment *uint64)
	// emitFullSegments bounds the open segments while many sentinels are released.
	emitFullSegments func() error
}

// CountSharedDirectories returns the number of leading directories that two keys have in common.
func CountSharedDirectories(first, second string) int {
	return strings.Count(first[:varfield.CountSharedBytes(first, second)], "/")
}

// GetParentPrefix returns the directory that holds key, with its final "/", or "" for the root.
func GetParentPrefix(key string) string {
	return key[:strings.LastIndexByte(strings.TrimSuffix(key, "/"), '/')+1]
}

// GroupSiblings returns the indexes of the sentinels that the segment sends, by directory, for each directory with
// several of them.
func (s Segment) GroupSiblings() map[string][]int {
	if !s.PublishLast {
		return nil
	}
	groups := map[string][]int{}
	for i := range s.Entries {
		if s.Entries[i].NeedMask != 0 {
			prefix := GetParentPrefix(s.Entries[i].Key)
			groups[prefix] = append(groups[prefix], i)
		}
	}
	maps.DeleteFunc(groups, func(_ string, indexes []int) bool { return len(indexes) == 1 })
	return groups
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
		t.subtrees = append(t.subtrees, subtreeState{firstSegment: segmentIndex})
	}
}

// leaveDirectories closes all but the first keptCount directories, and releases their sentinels.
func (t *sentinelTracker) leaveDirectories(keptCount int) error {
	for depth := len(t.subtrees) - 1; depth >= keptCount; depth-- {
		state := t.subtrees[depth]
		t.open.resumeWithdrawable(depth, state.changedMask&^state.failedMask)
		err := t.open.closeDirectory(depth, func(sentinel *Entry, siblings subtreeState) {
			directory := t.subtrees[depth]
			directory.addChild(siblings)
			t.releaseSentinel(sentinel, depth, directory)
			state.addEntry(sentinel)
		}, t.emitFullSegments)
		if err != nil {
			return err
		}
		t.subtrees = t.subtrees[:depth]
		if depth > 0 {
			t.subtrees[depth-1].addChild(state)
		}
	}
	return nil
}

// releaseSentinel withdraws and republishes a sentinel where its directory changes, and withdraws and withholds it
// where that directory stays incomplete. Where it is not selected, a change only withdraws it.
func (t *sentinelTracker) releaseSentinel(sentinel *Entry, depth int, directory subtreeState) {
	if sentinel.Role == RoleAbsent { // Its deletion precedes the other changes of its directory.
		t.addEntry(*sentinel, Stage{PublishLast: true, Depth: depth, IsWithdrawal: true}, nil)
		return
	}
	withdrawnMask := directory.changedMask | directory.deferredMask
	if directory.failedMask != 0 {
		withdrawnMask &= t.destinationMask
	}
	unselectedMask := sentinel.OmitMask &^ sentinel.DeferMask
	withdrawnMask &^= unselectedMask &^ directory.changedMask
	if sentinel.Failure == VanishedFailure {
		withdrawnMask &^= unselectedMask
	}
	if !sentinel.MayReplace {
		withdrawnMask &^= sentinel.NeedMask | sentinel.DeferMask
	}
	if withdrawnMask != 0 && sentinel.Kind != store.KindDirectory {
		withdrawal := Absence{RetireMask: withdrawnMask}.BuildEntry(sentinel.Key)
		withdrawal.OmitMask = withdrawnMask & unselectedMask
		if sentinel.Failure == "" {
			if t.skipsArchived && sentinel.Class == store.ClassOffline {
				sentinel.NeedMask |= withdrawnMask &^ (sentinel.OmitMask | sentinel.ConflictMask)
				sentinel.DeferDelivery(withdrawnMask)
			}
			conflictMask := sentinel.ConflictMask
			republishedMask := withdrawnMask &^ (sentinel.OmitMask | conflictMask)
			withdrawal.RepublishedMask = republishedMask
			withdrawal.IncompleteMask = withdrawnMask & directory.deferredMask &^ conflictMask
			withdrawal.Size, withdrawal.Kind, withdrawal.Checksum = sentinel.Size, sentinel.Kind, sentinel.Checksum
			if t.keepsExisting {
				withdrawal.RepublishedMask &^= sentinel.NeedMask // An object that appears there is another program's.
			}
			sentinel.RestrictWork(^withdrawnMask)
			sentinel.NeedMask |= republishedMask
			sentinel.ConflictMask = conflictMask
			sentinel.MayReplace = true
		}
		t.addEntry(withdrawal, Stage{PublishLast: true, Depth: depth, IsWithdrawal: true}, nil)
	}
	if sentinel.IsUnselected(bits.Len32(t.destinationMask)) {
		return
	}
	sentinel.DeferDelivery(directory.deferredMask)
	var firstSegment *uint64
	if depth > 0 && (directory.failedMask == 0 || sentinel.NeedMask&^directory.failedMask != 0) {
		sentinel.DeferDelivery(directory.failedMask)
		firstSegment = &directory.firstSegment
	}
	t.addEntry(*sentinel, Stage{PublishLast: true, Depth: depth}, firstSegment)
}

func (t *sentinelTracker) saveCheckpoint(checkpoint *wire.ListCheckpoint) {
	checkpoint.OpenSentinels = t.open.encodeCheckpoint()
	checkpoint.SubtreeStates = t.failedPrefixes.encodePrefixes()
	for _, state := range t.subtrees {
		encoded := binary.AppendUvarint(checkpoint.SubtreeStates, state.firstSegment)
		encoded = binary.AppendUvarint(encoded, uint64(state.changedMask))
		encoded = binary.AppendUvarint(encoded, uint64(state.deferredMask))
		checkpoint.SubtreeStates = binary.AppendUvarint(encoded, encodeFailedMask(state.failedMask))
	}
}

// encodeFailedMask returns 0 for no destination and 1 for all of them, which older checkpoints store as a bool.
func encodeFailedMask(mask uint32) uint64 {
	if mask == 0 {
		return 0
	}
	return uint64(^mask) + 1
}

func decodeFailedMask(encoded uint64) uint32 {
	if encoded == 0 {
		return 0
	}
	return ^uint32(encoded - 1)
}

func (t *sentinelTracker) restoreCheckpoint(checkpoint *wire.ListCheckpoint) error {
	if err := t.open.restoreCheckpoint(checkpoint.GetOpenSentinels()); err != nil {
		return err
	}
	t.enterDirectories(string(checkpoint.GetLastKey()), 0)
	// A directory that was closed before the checkpoint has no state, and reads as zeros.
	decoder := varfield.NewDecoder(checkpoint.GetSubtreeStates())
	t.failedPrefixes = decodePrefixes(decoder)
	for depth := range t.subtrees {
		t.subtrees[depth] = subtreeState{
			firstSegment: decoder.ReadInteger(math.MaxUint64),
			changedMask:  uint32(decoder.ReadInteger(math.MaxUint32)),
			deferredMask: uint32(decoder.ReadInteger(math.MaxUint32)),
			failedMask:   decodeFailedMask(decoder.ReadInteger(math.MaxUint32)),
		}
	}
	return nil
}
