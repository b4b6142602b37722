package source

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

var errContentChanged = fmt.Errorf("%w: two reads of one version returned different content", store.ErrChanged)

// A tracker records what became of each entry of a segment at each destination. A destination leaves an
// entry's NeedMask either for its VerifiedMask, once it has published the object, or for the mask of a failure.
// The methods that operations call are safe for concurrent use. An entry's Object and range are immutable.
type tracker struct {
	abortTransfer func(error)
	// demandMasks holds, by entry index, the destinations for which the plan counts the entry.
	demandMasks []uint32
	// countedKeys holds the keys whose failure at some destination the listing has counted.
	countedKeys map[string]bool
	// originals changes only while no operation is open.
	originals compare.Originals

	mutex   sync.Mutex
	entries []manifest.Entry
	// failures is keyed by entry index.
	failures map[int]failure
	// conflictMasks holds, by entry index, the destinations that have reported an unresolved outcome.Conflict.
	conflictMasks map[int]uint32
	// equalConflictMasks holds those that resolveConflicts has found equal to the source.
	equalConflictMasks map[int]uint32
	// publishedCounts holds, by destination index, the number of objects that this transfer has written.
	publishedCounts map[int]int
	// takenNameMasks holds, by entry index, the destinations that have reported a store.NameTakenError.
	takenNameMasks map[int]uint32
	// retryCause is the last error that left an entry pending.
	retryCause error
	// oldestKeys holds, by destination index, the key that a destination verified first.
	oldestKeys map[int]string
}

type failure struct {
	mask  uint32
	cause error
	// earlierCauses holds the causes at the other destinations of mask.
	earlierCauses []error
}

// addCause returns f after a failure at the destinations of mask.
func (f failure) addCause(mask uint32, cause error) failure {
	if f.cause != nil {
		f.earlierCauses = append(f.earlierCauses, f.cause)
	}
	return failure{f.mask | mask, cause, f.earlierCauses}
}

// hasSourceCause reports whether a cause is no destination's error, and so may concern every destination.
func (f failure) hasSourceCause() bool {
	return slices.ContainsFunc(append([]error{f.cause}, f.earlierCauses...),
		func(cause error) bool { return !outcome.HasDestination(cause) })
}

func (f failure) formatCauses() string {
	var texts []string
	for _, cause := range append([]error{f.cause}, f.earlierCauses...) {
		if objectErr, ok := errors.AsType[*store.ObjectError](cause); ok {
			cause = objectErr.Err // The key is reported separately.
		}
		texts = append(texts, cause.Error())
	}
	return manifest.JoinCauses(texts)
}

// newTracker takes ownership of entries, each of which needs content or a receipt.
func newTracker(entries []manifest.Entry, task *wire.SegmentTask, abortTransfer func(error)) *tracker {
	t := &tracker{
		abortTransfer: abortTransfer, entries: entries, countedKeys: map[string]bool{},
		failures: map[int]failure{}, publishedCounts: map[int]int{}, oldestKeys: map[int]string{},
		conflictMasks: map[int]uint32{}, equalConflictMasks: map[int]uint32{}, takenNameMasks: map[int]uint32{},
	}
	for index := range entries {
		t.demandMasks = append(t.demandMasks, entries[index].GetSendMask())
		if entries[index].ConflictCause != "" {
			t.countedKeys[entries[index].Key] = true
		}
		if mask := entries[index].GetUncountedConflictMask(); mask != 0 {
			t.failures[index] = failure{mask: mask, cause: errors.New(manifest.DescribeConflict(mask))}
		}
	}
	if cause := task.GetDependencyFailure(); cause != "" {
		for index := range entries {
			t.recordError(index, entries[index].NeedMask&^task.GetDependencyUnaffectedMask(),
				outcome.WithClass(outcome.ObjectFailed, errors.New(cause)))
		}
	}
	return t
}

func (t *tracker) hasPendingEntries() bool {
	return slices.ContainsFunc(t.entries, func(entry manifest.Entry) bool { return entry.NeedMask != 0 })
}

func (t *tracker) mayReplace(entryIndex int) bool { return t.entries[entryIndex].MayReplace }

func (t *tracker) getPendingMask(entryIndex int) uint32 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.entries[entryIndex].NeedMask
}

// getConflictMask returns the pending destinations at which the entry has a conflict.
func (t *tracker) getConflictMask(entryIndex int) uint32 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.conflictMasks[entryIndex] & t.entries[entryIndex].NeedMask
}

// pinDigest sets *pinned on first use, and afterwards fails unless digest equals it.
// A resent chunk therefore never carries other content than the first transmission.
func (t *tracker) pinDigest(pinned *checksum.Digest, digest checksum.Digest) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if *pinned != (checksum.Digest{}) && *pinned != digest {
		return errContentChanged
	}
	*pinned = digest
	return nil
}

// recordPublished records that a destination has published the content that has the entry's pinned checksum.
// It overrides a failure, because a destination may commit a chunk that could not be loaded a second time.
func (t *tracker) recordPublished(entryIndex, destinationIndex int, version store.Version) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := &t.entries[entryIndex]
	if t.oldestKeys[destinationIndex] == "" {
		t.oldestKeys[destinationIndex] = cmp.Or(t.findVerifiedKey(destinationIndex), entry.Key)
	}
	if entry.NeedMask&(1<<destinationIndex) != 0 {
		t.publishedCounts[destinationIndex]++
	}
	entry.OwnCopyMask |= 1 << destinationIndex &^ entry.VerifiedMask
	entry.MarkVerified(destinationIndex, version, entry.Checksum)
	if failed, ok := t.failures[entryIndex]; ok && failed.mask&^entry.VerifiedMask == 0 {
		delete(t.failures, entryIndex)
	}
}

// findVerifiedKey returns the first key that a destination holds, or "". It requires mutex.
func (t *tracker) findVerifiedKey(destinationIndex int) string {
	for index := range t.entries {
		if entry := &t.entries[index]; entry.VerifiedMask&(1<<destinationIndex) != 0 {
			return entry.Key
		}
	}
	return ""
}

// recordStaged records that a destination holds all parts of a range entry.
func (t *tracker) recordStaged(entryIndex, destinationIndex int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.entries[entryIndex].NeedMask &^= 1 << destinationIndex
}

// recordError fails the entry at the destinations of mask, leaves it to resolveConflicts or the next round, or
// aborts the transfer, according to the class of err.
func (t *tracker) recordError(entryIndex int, mask uint32, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch outcome.ClassifyError(err) {
	case outcome.ObjectFailed:
		entry := &t.entries[entryIndex]
		mask &= entry.NeedMask
		if mask != 0 {
			entry.NeedMask &^= mask
			t.failures[entryIndex] = t.failures[entryIndex].addCause(mask, err)
			if store.IsNameTaken(err) {
				t.takenNameMasks[entryIndex] |= mask
			}
		}
	case outcome.Conflict:
		t.conflictMasks[entryIndex] |= mask
	case outcome.Rejected, outcome.Incomplete:
		t.retryCause = err
	default:
		t.abortTransfer(err)
	}
}

// revokeVerification fails an entry at a destination of its VerifiedMask.
func (t *tracker) revokeVerification(entryIndex, destinationIndex int, cause error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.entries[entryIndex].VerifiedMask &^= 1 << destinationIndex
	t.failures[entryIndex] = t.failures[entryIndex].addCause(1<<destinationIndex, cause)
}

func (t *tracker) hasRejection() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.retryCause != nil
}

// collectFailures returns the entries that at least one destination could not get, in key order.
func (t *tracker) collectFailures() []manifest.Entry {
	var failed []manifest.Entry
	for index, entry := range t.entries {
		if t.failures[index].cause != nil {
			entry.SetFailure(t.failures[index].formatCauses())
		}
		if entry.Failure != "" {
			failed = append(failed, entry)
		}
	}
	return failed
}
