// Package manifest divides the listing of a source into segments, and stores them in a job's work store.
package manifest

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/selection/keylist"
	"github.com/hopcopy/hopcopy/internal/store"
)

// maxFailureBytes keeps the failures of a full segment within the size limit of a file.
const maxFailureBytes = 1024

// VanishedFailure is the Failure of a key that an earlier pass had to copy. An entry with RoleAbsent may precede it, for
// the destinations of its OmitMask.
const VanishedFailure = "the object disappeared from the source after it was listed, and before a copy had a receipt"

// releasedVanishedFailure is VanishedFailure in the segments of release 36b45491.
const releasedVanishedFailure = "the object disappeared from the source after it was listed, and was never copied"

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
	// RoleAbsent is a key that has a receipt at a destination but is not in the listing, or a sentinel to withdraw.
	// The latter has the size, kind and any checksum of its source. With ParentModes, the entry instead restricts the
	// directories above a key that the job leaves as it is.
	RoleAbsent
)

// Entry is a listed source object, or a range of one. Bit i of a mask refers to destination i.
// Unless the entry failed, a destination that is in no mask already has the object and its receipt.
type Entry struct {
	store.Object
	Role Role
	// Offset and Length select the bytes to send: all for RoleWhole, whole parts for RoleRange,
	// and none for RoleCompletion.
	Offset, Length units.Bytes
	// NeedMask holds the destinations that lack the content.
	NeedMask uint32
	// ReuseMask holds the destinations of NeedMask that copy the content from another key. Origins is indexed like
	// VerifiedVersions.
	ReuseMask uint32
	Origins   []Origin
	// CompareMask holds the destinations with a copy that has no valid receipt. The segment's task hashes it in place,
	// and adopts it or leaves it to the next pass.
	CompareMask uint32
	// CheckMask holds the destinations that wait for the segment's task to check ListedDigests. NeedMask is then zero.
	CheckMask uint32
	// MayReplace means that a destination of NeedMask may have a receipt of the key, so publishing it needs an intent.
	MayReplace bool
	// VerifiedMask holds the destinations that have the content and need only a receipt.
	VerifiedMask uint32
	// ModeTimeMask holds the destinations of VerifiedMask whose copy also needs the permission bits and modification time.
	ModeTimeMask uint32
	// OwnCopyMask holds the destinations of VerifiedMask whose copy was written by a job from this source.
	OwnCopyMask uint32
	// Checksum is set if VerifiedMask is not zero.
	Checksum checksum.Digest
	// VerifiedVersions is indexed by destination, and ends at the highest destination of VerifiedMask.
	VerifiedVersions []store.Version
	// Failure is the reason why the object cannot be copied. A failed entry has no NeedMask or VerifiedMask.
	Failure string
	// HasUnknownKind means that the lookup of a failed key has failed, so it may be a directory. It is not stored.
	HasUnknownKind bool
	// OmitMask holds the destinations that do not get the object. DeferMask holds those of them that a later job will
	// serve. For a withdrawal, OmitMask holds the destinations at which the job does not select the sentinel.
	OmitMask, DeferMask uint32
	// ExistingMask holds the destinations that have other content under the key.
	ExistingMask uint32
	// ConflictMask holds the destinations at which the entry fails without being sent. Unless ConflictCause is set, they
	// are those of ExistingMask, and the segment's task reports the failure.
	ConflictMask uint32
	// ConflictCause is the failure at ConflictMask, if the listing has counted it.
	ConflictCause string
	// WithdrawableMask holds the destinations of ExistingMask whose content a job from this source has written.
	WithdrawableMask uint32
	// IntactMask holds the destinations that are known to have the content of a failed entry. It is not stored.
	IntactMask uint32
	// ExposedMask holds the destinations at which this is the first key below a directory that grants more than its
	// source, if the job may not update that key.
	// It is not stored.
	ExposedMask uint32
	// OtherSourceMask holds the destinations whose receipt is of no copy from this source. It is not stored.
	OtherSourceMask uint32
	// Absence is set for RoleAbsent.
	Absence
	// ListedDigests holds the checksums that the user expects. They are stored only with a CheckMask.
	ListedDigests []keylist.Digest
}

// Absence describes an entry with RoleAbsent.
type Absence struct {
	// RemovedMask holds the destinations with a copy from this source. With DeletesCopies, a job has written that copy.
	RemovedMask uint32
	// KeptMask holds the destinations with a copy from this source that --delete must keep, such as an adopted one.
	KeptMask uint32
	// MissingMask holds the destinations whose inventory has a receipt but no object.
	MissingMask uint32
	// RetireMask holds the destinations whose receipt must change its state.
	RetireMask uint32
	// RepublishedMask holds the destinations to which the job sends a withdrawn sentinel again. There it is withdrawn even
	// if it has no receipt. If the job keeps existing objects, it omits those that lacked the sentinel.
	RepublishedMask uint32
	// IncompleteMask holds the destinations at which a withdrawn sentinel's directory has a deferred object. There the
	// sentinel's key fails if the store refuses to delete it.
	IncompleteMask uint32
	// RefusedMask holds the destinations of RemovedMask that have refused an earlier deletion. It is not stored.
	RefusedMask uint32
	// DeletesCopies means that the copies of RemovedMask are deleted. KeptDepth is as in store.Deletion.
	// If the source has an empty directory at KeptDepth, the entry has its ModTime.
	DeletesCopies bool
	KeptDepth     uint16
}

// BuildEntry returns the entry of the absent key.
func (a Absence) BuildEntry(key string) Entry {
	return Entry{Object: store.Object{Key: key}, Role: RoleAbsent, Absence: a}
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
	// IsReuse means that each entry has a ReuseMask, so the segment may have to wait for its origins.
	IsReuse bool
}

// Segment is the content of one manifest file.
type Segment struct {
	Stage
	// Entries are in key order.
	Entries []Entry
}

// MarkVerified records that a destination holds the object's content, whose checksum is digest, under version.
func (e *Entry) MarkVerified(destinationIndex int, version store.Version, digest checksum.Digest) {
	e.NeedMask &^= 1 << destinationIndex
	e.VerifiedMask |= 1 << destinationIndex
	versions := make([]store.Version, bits.Len32(e.VerifiedMask))
	copy(versions, e.VerifiedVersions)
	versions[destinationIndex] = version
	e.VerifiedVersions = versions
	e.Checksum = digest
}

// RestrictWork drops the entry's work at the destinations outside mask, and reports whether any remains.
func (e *Entry) RestrictWork(mask uint32) bool {
	e.NeedMask &= mask
	e.ReuseMask &= mask
	e.VerifiedMask &= mask
	e.ModeTimeMask &= mask
	e.OwnCopyMask &= mask
	e.RetireMask &= mask
	e.CompareMask &= mask
	e.CheckMask &= mask
	e.ConflictMask &= mask
	return e.NeedMask|e.ConflictMask|e.VerifiedMask|e.RetireMask|e.GetHashMask() != 0
}

// ReliesOnReceipt reports whether the entry counts as delivered to a destination by a receipt that precedes the pass.
func (e *Entry) ReliesOnReceipt(destinationIndex int) bool {
	mask := e.NeedMask | e.VerifiedMask | e.OmitMask | e.CompareMask | e.ConflictMask
	return e.Failure == "" && e.Role != RoleAbsent && e.Role != RoleRange && mask&(1<<destinationIndex) == 0
}

// DeferDelivery leaves the object to a later job at the destinations of mask that need it.
func (e *Entry) DeferDelivery(mask uint32) {
	e.DeferMask |= e.NeedMask & mask
	e.OmitMask |= e.DeferMask
	e.NeedMask &^= mask
}

// DescribeConflict returns the failure of an entry that has other content at the destinations of mask.
func DescribeConflict(mask uint32) string {
	var numbers []string
	for index := range bitmask.IterateIndexes(mask) {
		numbers = append(numbers, strconv.Itoa(index+1))
	}
	if len(numbers) == 1 {
		return fmt.Sprintf("destination %s has other content under this key", numbers[0])
	}
	return fmt.Sprintf("destinations %s have other content under this key", strings.Join(numbers, ", "))
}

// CauseSeparator separates the causes of one key at several destinations.
const CauseSeparator = "; and "

// JoinCauses returns the first of causes, and each other one that is distinct and fits in maxFailureBytes.
func JoinCauses(causes []string) string {
	joined := causes[0]
	for index, cause := range causes {
		isDistinct := slices.Index(causes, cause) == index
		if index > 0 && isDistinct && len(joined)+len(CauseSeparator)+len(cause) <= maxFailureBytes {
			joined += CauseSeparator + cause
		}
	}
	return joined
}

// limitCause returns cause as valid UTF-8, and keeps the two ends of a cause that exceeds maxFailureBytes.
func limitCause(cause string) string {
	if len(cause) > maxFailureBytes {
		cause = cause[:maxFailureBytes/2] + "..." + cause[len(cause)-maxFailureBytes/2:]
	}
	return strings.ToValidUTF8(cause, "?")
}

// SetFailure marks the entry as failed and clears its masks.
func (e *Entry) SetFailure(cause string) {
	*e = Entry{
		Object: e.Object, Role: e.Role, Offset: e.Offset, Length: e.Length, Failure: limitCause(cause),
		OmitMask: e.OmitMask &^ e.DeferMask, ExposedMask: e.ExposedMask,
	}
}

// SetFailureAfterComparison is SetFailure for an entry whose masks show which destinations lack the content.
func (e *Entry) SetFailureAfterComparison(cause string) {
	intactMask := ^(e.NeedMask | e.ConflictMask | e.DeferMask | e.GetHashMask())
	e.SetFailure(cause)
	e.IntactMask = intactMask
}

// FailDestinations makes the listing fail the entry at the destinations of mask, which are in its NeedMask. The job's
// other destinations keep their work.
func (e *Entry) FailDestinations(mask uint32, cause string, destinationCount int) {
	e.NeedMask &^= mask
	e.ExistingMask &^= mask
	e.ConflictMask |= mask
	e.ConflictCause = cmp.Or(e.ConflictCause, limitCause(cause))
	if e.ConflictMask|e.OmitMask == 1<<destinationCount-1 {
		e.SetFailureAfterComparison(e.ConflictCause)
	}
}

// GetUncountedConflictMask returns the destinations of ConflictMask whose failure the segment's task must report.
func (e *Entry) GetUncountedConflictMask() uint32 {
	if e.ConflictCause != "" {
		return 0
	}
	return e.ConflictMask
}

// GetCause returns why the entry has failed at one destination or at all, or "".
func (e *Entry) GetCause() string { return cmp.Or(e.Failure, e.ConflictCause) }

// CountTextBytes returns the total length of the entry's variable-length fields.
func (e *Entry) CountTextBytes() int {
	total := len(e.Key) + len(e.Version) + len(e.ParentModes) + len(e.GetCause())
	for _, origin := range e.Origins {
		total += len(origin.Key)
	}
	for _, version := range e.VerifiedVersions {
		total += len(version)
	}
	for _, digest := range e.ListedDigests {
		total += len(digest)
	}
	return total
}
