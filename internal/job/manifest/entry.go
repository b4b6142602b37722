// Package manifest divides the listing of a source into segments, and stores them in a job's work store.
package manifest

import (
	"iter"
	"slices"
	"sort"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/base/varfield"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/selection/keylist"
	"github.com/hopcopy/hopcopy/internal/store"
)

// Role is the share of an object's transfer that an entry stands for.
type Role uint8

const (
	// RoleWhole sends and publishes an object, in one chunk or in several parts.
	RoleWhole Role = iota
	// RoleRange sends some parts of an object that spans segments. It is the only entry of its segment.
	RoleRange
	// RoleCompletion publishes an object whose ranges are in the preceding segments.
	// It is the only entry of its segment.
	RoleCompletion
	// RoleAbsent is no listed object. It holds the decision.Retiring actions of its key, and the removed copies that stay.
	RoleAbsent
)

// Entry is a listed source object, or a range of one.
type Entry struct {
	store.Object
	Role Role
	// IsFromCopy is as in decision.Facts.
	IsFromCopy bool
	// HasSiblings means that the entry is a sentinel, and that its directory may have another one.
	HasSiblings bool
	// HasReceiptChecksum means that Checksum comes from a destination's receipt, and not from the source object.
	HasReceiptChecksum bool
	// HasUnknownKind means that the lookup of a failed key has failed, so it may be a directory. It is not stored.
	HasUnknownKind bool
	// IsMissing means that the key fails because a list names it and the source lacks it. It is not stored.
	IsMissing bool
	// KeptDepth is as in store.Deletion. If the source has an empty directory at that depth, the entry has its ModTime.
	KeptDepth uint16
	// Offset and Length select the bytes to send: all for RoleWhole, whole parts for RoleRange,
	// and none for RoleCompletion.
	Offset, Length units.Bytes
	// Decisions is indexed by destination. In a call to one destination it holds only that one's.
	Decisions []decision.Decision
	// Origins is indexed like Decisions. It is nil unless one of them is decision.Reuse.
	Origins []Origin
	// Checksum is zero unless the source object has been hashed.
	Checksum checksum.Digest
	// ListedDigests holds the checksums that the user expects, until the object has been checked.
	ListedDigests []keylist.Digest
	// ListedMD5 is the MD5 among those once the object has passed, if a bucket may get it in several parts.
	ListedMD5 keylist.Digest
}

// Stage orders a segment relative to the others. The zero value is that of ordinary segments.
// The keys of one stage ascend from segment to segment, but interleave with those of other stages.
type Stage struct {
	// PublishLast means that the entries are sentinels, which are held back until their directories are verified.
	PublishLast bool
	// Depth is the number of directories above the sentinels, or zero if they wait for all other segments.
	Depth int
	// IsWithdrawal means that the segment instead removes the sentinels, before any other segment starts.
	IsWithdrawal bool
	// IsReuse means that each entry has Origins, so the segment may have to wait for them.
	IsReuse bool
}

// Segment is the content of one manifest file.
type Segment struct {
	Stage
	// Entries are in key order.
	Entries []Entry
}

// BuildKeyEntry returns an entry that has only a key and decisions.
func BuildKeyEntry(key string, role Role, decisions ...decision.Decision) Entry {
	return Entry{Object: store.Object{Key: key}, Role: role, Decisions: decisions}
}

// SelectMask returns the destinations whose action is one of actions.
func (e *Entry) SelectMask(actions decision.Actions) (mask uint32) {
	for index := range e.Decisions { // FindMask cost a listing about 8% more CPU time.
		if actions.Contains(e.Decisions[index].Action) {
			mask |= 1 << index
		}
	}
	return mask
}

// FindMask returns the destinations whose decision satisfies isMatch.
func (e *Entry) FindMask(isMatch func(*decision.Decision) bool) (mask uint32) {
	for index := range e.Decisions {
		if isMatch(&e.Decisions[index]) {
			mask |= 1 << index
		}
	}
	return mask
}

// GetMask returns the destinations with action.
func (e *Entry) GetMask(action decision.Action) uint32 { return e.SelectMask(1 << action) }

// GetNeedMask returns the destinations that lack the content, and get it.
func (e *Entry) GetNeedMask() uint32 { return e.SelectMask(decision.Publishing) }

// HasReason reports whether a destination's decision has reason.
func (e *Entry) HasReason(reason decision.Reason) bool {
	return slices.ContainsFunc(e.Decisions, func(d decision.Decision) bool { return d.Reason == reason })
}

// IsSelected reports whether the entry concerns a destination.
func (e *Entry) IsSelected() bool { return e.SelectMask(decision.Selecting) != 0 }

// IsListed reports whether the entry counts in the totals of its job.
func (e *Entry) IsListed() bool { return e.Role != RoleAbsent && e.SelectMask(^decision.Omitting) != 0 }

// MayReplace reports whether a destination that gets the content may have a record of the key, so that its publication
// needs an intent.
func (e *Entry) MayReplace() bool {
	return slices.ContainsFunc(e.Decisions,
		func(d decision.Decision) bool { return decision.Publishing.Contains(d.Action) && !d.IsNew })
}

// SetDecisions gives the destinations of mask one decision.
func (e *Entry) SetDecisions(mask uint32, decided decision.Decision) {
	for index := range bitmask.IterateIndexes(mask) {
		e.Decisions[index] = decided
	}
}

// Clone returns a copy whose decisions can change independently.
func (e *Entry) Clone() Entry {
	clone := *e
	clone.Decisions = slices.Clone(e.Decisions)
	return clone
}

// SelectDestination returns the entry for a call to one destination, which learns nothing about the others.
func (e *Entry) SelectDestination(destinationIndex int) Entry {
	selected := *e
	selected.Decisions = []decision.Decision{e.Decisions[destinationIndex]}
	selected.Origins, selected.ListedDigests = nil, nil
	if selected.Decisions[0].Action == decision.Reuse {
		selected.Origins = []Origin{e.Origins[destinationIndex]}
	}
	return selected
}

// RestrictWork drops the entry's work at the destinations outside mask, and reports whether any remains.
func (e *Entry) RestrictWork(mask uint32) bool {
	workMask := e.SelectMask(decision.Working)
	e.SetDecisions(workMask&^mask, decision.Decision{Action: decision.Omit})
	return workMask&mask != 0
}

// CountTextBytes returns the total length of the entry's variable-length fields.
func (e *Entry) CountTextBytes() int {
	total := len(e.Key) + len(e.Version) + len(e.ParentModes) + len(e.ListedMD5)
	for index := range e.Decisions {
		total += len(e.Decisions[index].Version) + len(e.Decisions[index].Cause)
	}
	for _, origin := range e.Origins {
		total += len(origin.Key)
	}
	for _, digest := range e.ListedDigests {
		total += len(digest)
	}
	return total
}

// SearchEntries is slices.BinarySearch for entries in key order.
func SearchEntries(entries []Entry, key string) (index int, isFound bool) {
	return sort.Find(len(entries), func(i int) int { return strings.Compare(key, entries[i].Key) })
}

// CountSharedDirectories returns the number of leading directories that two keys have in common.
func CountSharedDirectories(first, second string) int {
	return strings.Count(first[:varfield.CountSharedBytes(first, second)], "/")
}

// GetParentPrefix returns the directory that holds key, with its final "/", or "" for the root.
func GetParentPrefix(key string) string {
	return key[:strings.LastIndexByte(strings.TrimSuffix(key, "/"), '/')+1]
}

// IterateParents yields each prefix of key that ends in "/", the shortest first. It omits the root.
func IterateParents(key string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for end := range len(key) {
			if key[end] == '/' && !yield(key[:end+1]) {
				return
			}
		}
	}
}
