package source

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/history"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// maxConflictCount bounds the conditional writes of one key that find another object. The last one fails the key.
const maxConflictCount = 3

var (
	errContentChanged = fmt.Errorf("%w: two reads of one version returned different content", store.ErrChanged)
	errKeepsChanging  = errors.New(
		"the key has an object that is not a regular one, is open for writing or keeps changing",
	)
)

// A tracker records what became of each entry of a segment at each destination. It replaces a decision to publish by
// decision.Adopt once the destination has the object, or by decision.Fail.
// The methods that operations call are safe for concurrent use. An entry's Object and range are immutable.
type tracker struct {
	abortTransfer func(error)
	// planned holds, by entry index, the decisions of the listing.
	planned [][]decision.Decision
	// attributeHashes holds, by entry index, the result of HashForCopy once the source object has been read.
	attributeHashes []atomic.Uint64
	// mayLackProvenance means that MayDisplaceProvenance was true for an entry of the segment.
	mayLackProvenance atomic.Bool
	// attributes is indexed and set like attributeHashes.
	attributes []atomic.Pointer[history.EncodedAttributes]
	// attemptMasks holds, by entry index, the destinations that may have published the entry, whatever its decision says.
	attemptMasks []atomic.Uint32

	mutex   sync.Mutex
	entries []manifest.Entry
	// sourceErrors holds, by entry index, a failure that is no destination's error, and so may concern all of them.
	sourceErrors map[int]error
	// conflictCounts is keyed by entry index and destination index.
	conflictCounts map[[2]int]int
	// retryCause is the last error that left an entry pending, and hasRejection means that one was neither a conflict nor
	// transient.
	retryCause   error
	hasRejection bool
	// oldestKeys holds, by destination index, the key that a destination verified first.
	oldestKeys map[int]string
	// differingKey, unless it is empty, is a key on which only another listing can decide.
	differingKey string
}

// newTracker takes ownership of entries, each of which has work.
func newTracker(entries []manifest.Entry, task *wire.SegmentTask, abortTransfer func(error)) *tracker {
	t := &tracker{
		abortTransfer: abortTransfer, entries: entries, planned: make([][]decision.Decision, len(entries)),
		sourceErrors: map[int]error{}, conflictCounts: map[[2]int]int{}, oldestKeys: map[int]string{},
		attributeHashes: make([]atomic.Uint64, len(entries)), attemptMasks: make([]atomic.Uint32, len(entries)),
		attributes: make([]atomic.Pointer[history.EncodedAttributes], len(entries)),
	}
	var planned []decision.Decision
	if len(entries) > 0 {
		planned = make([]decision.Decision, 0, len(entries)*len(entries[0].Decisions))
	}
	for index := range entries {
		planned = append(planned, entries[index].Decisions...)
	}
	for index := range entries {
		count := len(entries[index].Decisions)
		t.planned[index], planned = planned[:count], planned[count:]
		if cause := task.GetDependencyFailure(); cause != "" {
			t.recordError(index, ^task.GetDependencyUnaffectedMask(), outcome.WithClass(outcome.ObjectFailed, errors.New(cause)))
		}
	}
	return t
}

// getPlannedMask returns the destinations at which the listing has chosen action for the entry.
func (t *tracker) getPlannedMask(entryIndex int, action decision.Action) uint32 {
	return (&manifest.Entry{Decisions: t.planned[entryIndex]}).GetMask(action)
}

func (t *tracker) hasPendingEntries() bool {
	return slices.ContainsFunc(t.entries, func(entry manifest.Entry) bool { return entry.GetNeedMask() != 0 })
}

func (t *tracker) getPendingMask(entryIndex int) uint32 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.entries[entryIndex].GetNeedMask()
}

// describeConditions returns whether one of the entries at entryIndexes needs an intent as if it replaced a key with a
// receipt, and their conditions. Those are nil if each entry requires an absent key.
func (t *tracker) describeConditions(entryIndexes ...int) (mayReplace bool, conditions []*wire.PublishCondition) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for i, entryIndex := range entryIndexes {
		entry := &t.entries[entryIndex]
		mayReplace = mayReplace || entry.MayReplace() || t.mayLackProvenance.Load()
		var versions map[uint32][]byte
		for index := range bitmask.IterateIndexes(entry.GetNeedMask()) {
			if version := entry.Decisions[index].Version; version != "" {
				if versions == nil {
					versions = map[uint32][]byte{}
				}
				versions[uint32(index)] = []byte(version)
			}
		}
		if versions != nil || entry.IsFromCopy {
			if conditions == nil {
				conditions = make([]*wire.PublishCondition, len(entryIndexes))
			}
			conditions[i] = &wire.PublishCondition{ReplaceableVersions: versions, IsFromCopy: entry.IsFromCopy}
		}
	}
	return mayReplace, conditions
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

// recordAttributes must precede the publication of the entry.
func (t *tracker) recordAttributes(entryIndex int, attributes store.Attributes) {
	t.attributeHashes[entryIndex].Store(attributes.HashForCopy(t.entries[entryIndex].Object))
	if attributes.MayDisplaceProvenance() {
		t.mayLackProvenance.Store(true)
	}
	if attributes != nil {
		t.attributes[entryIndex].Store(new(history.EncodeAttributes(attributes)))
	}
}

// recordAttempt must precede a request that publishes the entry at the destinations of mask. Even an error of that
// request may follow an attempt that the store has applied.
func (t *tracker) recordAttempt(entryIndex int, mask uint32) { t.attemptMasks[entryIndex].Or(mask) }

// clearAttempt records that the destinations of mask have published nothing.
func (t *tracker) clearAttempt(entryIndex int, mask uint32) { t.attemptMasks[entryIndex].And(^mask) }

// recordPublished records that a destination has published the content that has the entry's pinned checksum.
// It overrides a failure, because a destination may commit a chunk that could not be loaded a second time.
func (t *tracker) recordPublished(entryIndex, destinationIndex int, version store.Version) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := &t.entries[entryIndex]
	if t.oldestKeys[destinationIndex] == "" {
		t.oldestKeys[destinationIndex] = cmp.Or(t.findVerifiedKey(destinationIndex), entry.Key)
	}
	decided := &entry.Decisions[destinationIndex]
	if !decision.Recording.Contains(decided.Action) {
		*decided = decision.Decision{Reason: decision.Published}
	}
	decided.Action, decided.Version = decision.Adopt, version
}

// findVerifiedKey returns the first key that a destination holds, or "". It requires mutex.
func (t *tracker) findVerifiedKey(destinationIndex int) string {
	for index := range t.entries {
		if entry := &t.entries[index]; decision.Recording.Contains(entry.Decisions[destinationIndex].Action) {
			return entry.Key
		}
	}
	return ""
}

// recordStaged records that a destination holds all parts of a range entry.
func (t *tracker) recordStaged(entryIndex, destinationIndex int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := &t.entries[entryIndex]
	entry.SetDecisions(entry.GetNeedMask()&(1<<destinationIndex), decision.Decision{Action: decision.Omit})
}

// recordError fails the entry at the pending destinations of mask, leaves it to the next round, or aborts the transfer,
// according to the class of err.
func (t *tracker) recordError(entryIndex int, mask uint32, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	mask &= t.entries[entryIndex].GetNeedMask()
	switch outcome.ClassifyError(err) {
	case outcome.ObjectFailed:
		t.failEntry(entryIndex, mask, err)
	case outcome.Conflict:
		t.retryCause = err
		for index := range bitmask.IterateIndexes(mask) {
			position := [2]int{entryIndex, index}
			if t.conflictCounts[position]++; t.conflictCounts[position] == maxConflictCount {
				t.failEntry(entryIndex, 1<<index, fmt.Errorf("%w: %w", err, errKeepsChanging))
			}
		}
	case outcome.Transient:
		t.retryCause = err
	case outcome.Rejected, outcome.Incomplete:
		t.retryCause, t.hasRejection = err, true
	default:
		t.abortTransfer(err)
	}
}

// recordFailure fails the entry at the destinations of mask, whatever they hold.
func (t *tracker) recordFailure(entryIndex int, mask uint32, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.failEntry(entryIndex, mask, err)
}

// failEntry requires mutex.
func (t *tracker) failEntry(entryIndex int, mask uint32, err error) {
	if mask != 0 && !outcome.HasDestination(err) {
		t.sourceErrors[entryIndex] = err
	}
	reason := decision.TransferFailure
	if store.IsNameTaken(err) {
		reason = decision.NameTaken
	}
	if objectErr, isObjectError := errors.AsType[*store.ObjectError](err); isObjectError {
		err = objectErr.Err // The key is reported separately.
	}
	t.entries[entryIndex].FailDestinations(mask, reason, err.Error())
}

// failLateDeferrals fails each key that an inspection has deferred since the listing, which has counted it as needed.
// No operation may be open.
func (t *tracker) failLateDeferrals() {
	for entryIndex := range t.entries {
		entry := &t.entries[entryIndex]
		for index := range bitmask.IterateIndexes(entry.GetMask(decision.Defer) &^ t.getPlannedMask(entryIndex, decision.Defer)) {
			entry.Decisions[index].Action = decision.Fail
			t.differingKey = cmp.Or(t.differingKey, entry.Key)
		}
	}
}

func (t *tracker) hasRejectedContent() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.hasRejection
}

// getFailedMask returns the destinations at which the entry has failed since the listing. No operation may be open.
func (t *tracker) getFailedMask(entryIndex int) uint32 {
	return t.entries[entryIndex].GetMask(decision.Fail) &^ t.getPlannedMask(entryIndex, decision.Fail)
}
