package oracle

import (
	"slices"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/test/model/history"
)

// An outcomeSet holds the results that the specification permits for one key at one destination.
type outcomeSet uint16

const (
	// outcomeIgnored has no row in the report.
	outcomeIgnored outcomeSet = 1 << iota
	outcomeSent
	// outcomePresent is an equal copy that the job did not write.
	outcomePresent
	// outcomeConsumed counts as delivered, although the copy is gone.
	outcomeConsumed
	outcomeFailed
	outcomeDeferred
	// outcomeKept is a copy that stays after its source object has gone.
	outcomeKept
	outcomeDeleted
	outcomePending

	outcomesDelivered = outcomeSent | outcomePresent | outcomeConsumed
	outcomesBlocked   = outcomeFailed | outcomeDeferred
)

var outcomeNames = []string{
	"ignored",
	"sent",
	"present",
	"consumed",
	"failed",
	"deferred",
	"kept",
	"deleted",
	"pending",
}

func (s outcomeSet) String() string {
	var names []string
	for index, name := range outcomeNames {
		if s&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, " or ")
}

// predictOutcomes applies to a job that runs to its end while nobody else changes the key.
// It ignores the other keys of a sentinel's directory.
func (t *target) predictOutcomes() outcomeSet {
	source := t.source.object
	switch {
	case t.isExcluded():
		return t.predictExclusion()
	case !t.isSelected():
		return outcomeIgnored
	case source == nil && len(t.job.ListedKeys) > 0:
		return outcomeFailed
	case source == nil:
		return t.predictRemoval()
	case t.isInCompleteDirectory() == no: // The report has the key only if the destination may have a record of it.
		return outcomeIgnored | outcomeDeferred | t.predictDelivery()&(outcomePresent|outcomeConsumed)
	}
	outcomes := t.predictDelivery()
	if t.hasUnreadableSource() && !t.isSettled() {
		// Only provenance can show that a copy equals an object that cannot be read.
		outcomes = outcomes&^outcomeSent | convertToCertainty(
			t.job.SkipsArchived,
		).chooseOutcomes(outcomeDeferred, outcomeFailed)
	}
	return outcomes
}

// hasUnreadableSource reports whether the source object is archived, and stays so during the job.
func (t *target) hasUnreadableSource() bool {
	return t.source.object != nil && t.source.object.IsArchived && !t.job.RestoresArchived
}

// isRecent reports whether --min-age defers the source object in a job that has ended at endTime.
func (t *target) isRecent(endTime time.Time) certainty {
	const timePrecision = time.Second
	if t.source.object == nil || !t.isSelected() || t.isInCompleteDirectory() == no {
		return no
	} else if t.job.MinAge == 0 {
		// The listing of a job that has waited for another may start before the model's view of it.
		wasWrittenInWait := t.source.object.ModTime.After(t.job.SubmitTime) && !t.source.object.ModTime.After(t.job.startTime)
		return min(maybe, convertToCertainty(t.isSentinel() && wasWrittenInWait))
	}
	// A version that a job has already delivered need not be deferred.
	mayBeDelivered := t.expected&(outcomePresent|outcomeConsumed) != 0
	switch matureTime := t.source.object.ModTime.Add(t.job.MinAge); {
	case matureTime.Before(t.job.startTime.Add(-timePrecision)):
		return no
	case matureTime.After(endTime.Add(timePrecision)) && !mayBeDelivered:
		return yes
	}
	return maybe
}

// predictDelivery is the table of docs/selection.md for a readable source object.
func (t *target) predictDelivery() outcomeSet {
	source, copied := t.source.object, t.copy.object
	switch {
	case copied == nil:
		return t.isConsumed(source.Value).chooseOutcomes(outcomeConsumed, outcomeSent)
	case copied.Content != source.Content:
		return t.predictConflict()
	case t.isSettled() && copied.Label != source.Label && t.job.Existing == history.PolicyReplace:
		return outcomePresent | outcomeSent // It inspects a copy whose mode was kept, and then finds the edit.
	case t.isSettled():
		return outcomePresent
	case copied.Label != source.Label:
		// A change of the copy's metadata alone need not change its version, and update may adopt on content alone.
		hasStaleReceipt := t.findReceipt(source.Content, hasLabel(source.Label)) != no
		if hasStaleReceipt || t.job.Existing == history.PolicyUpdate && t.isReplaceable() != yes {
			return t.predictConflict() | outcomePresent
		}
		return t.predictConflict()
	case copied.IsArchived:
		return t.predictConflict() | outcomePresent
	}
	return outcomePresent
}

func hasLabel(label string) func(*receipt) certainty {
	return func(r *receipt) certainty { return convertToCertainty(r.Label == label) }
}

// predictConflict applies to a copy that is not known to equal the source.
func (t *target) predictConflict() outcomeSet {
	if t.job.Existing == history.PolicySkip {
		return outcomeDeferred
	}
	return t.isReplaceable().chooseOutcomes(outcomeSent, outcomeFailed)
}

// hasDelivery reports whether --deliver-once has published the present version of the source object.
func (t *target) hasDelivery() bool {
	published, source := t.copy.delivery, t.source.object
	return published != nil && source != nil &&
		*published == delivery{t.sourcePath, t.root, source.Value, source.Generation}
}

// mayHaveUnknownWrite reports whether a bucket may be unable to show what became of an unanswered write with
// --deliver-once. That holds for an upload of several parts, and for the plain write that may follow a deletion.
func (t *target) mayHaveUnknownWrite() bool {
	return t.job.DeliversOnce &&
		(t.copy.hasJobDeletion || t.hasSourceVersion(func(version *Object) bool { return version.Content.IsMultipart() }))
}

// isConsumed reports whether an absent copy counts as a delivery of value.
func (t *target) isConsumed(value Value) certainty {
	if !t.job.DeliversOnce || t.copy.deletingRoot != "" {
		return no
	}
	if t.hasDelivery() && t.copy.delivery.Value == value && !t.isSentinel() && !t.mayHaveUnknownWrite() {
		return yes
	}
	consumed := t.findReceipt(value.Content, func(r *receipt) certainty {
		return min(convertToCertainty(!r.isIntent), max(maybe, hasLabel(value.Label)(r)))
	})
	if t.hasOtherReceipt(value.Content) {
		return max(maybe, consumed)
	}
	return consumed
}

// isReplaceable reports whether the job replaces the existing copy if that differs from the source.
func (t *target) isReplaceable() certainty {
	copied := t.copy.object
	switch {
	case t.job.Existing != history.PolicyUpdate:
		return convertToCertainty(t.job.Existing == history.PolicyReplace)
	case copied.IsCorrupt:
		// Another source, or one that is a copy, need not repair it. A fence may change the version that verify has recorded.
		isOwn := copied.writtenFrom == t.sourcePath && !t.job.isFromCopy && !t.hasOtherSource()
		return max(maybe, convertToCertainty(isOwn && !copied.isRewritten))
	case t.job.isFromCopy:
		return t.isOwnCopy(isWritten)
	}
	return t.isOwnCopy(isAny)
}

// isOwnCopy reports whether the job finds the copy unchanged since a receipt from its source that satisfies condition,
// or finds other evidence that a job from its source wrote the copy.
func (t *target) isOwnCopy(condition func(*receipt) certainty) certainty {
	copied := t.copy.object
	// Only a receipt of its version identifies an archived object.
	isWrittenHere := copied.writtenFrom == t.sourcePath && copied.writtenRoot == t.root && !copied.IsArchived
	if isWrittenHere && !t.hasOtherReceipt(copied.Content) && !copied.IsCorrupt {
		return yes
	}
	if copied.writtenFrom == t.sourcePath && !t.hasOtherReceipt(copied.Content) && t.hasReceiptInOtherRoot() {
		return yes
	}
	return t.findReceipt(copied.Content, func(r *receipt) certainty {
		isUnreadable := copied.IsArchived && r.copyGeneration != copied.Generation
		if r.Label != copied.Label && copied.isEditedBetweenJobs {
			return no
		} else if isUnreadable || r.Label != copied.Label {
			return min(maybe, condition(r))
		}
		return condition(r)
	})
}

// isDeletable reports whether the job deletes the existing copy of a key that the source lacks.
func (t *target) isDeletable() certainty {
	copied := t.copy.object
	mayBeOriginal := t.job.isFromCopy && t.job.Existing != history.PolicyReplace &&
		(!t.isExcluded() || t.job.PartnerPrefix == "")
	switch {
	case !t.job.Deletes || !t.isSelected() && !t.isExcluded() || mayBeOriginal:
		return no
	case copied.IsCorrupt:
		return min(maybe, t.isMountKnown())
	}
	// A copy that has replaced one with a receipt may count as edited until a job has completed.
	hasOlderReceipt := slices.ContainsFunc(
		t.copy.receipts,
		func(r *receipt) bool { return r.Value != copied.Value && !r.isIntent },
	)
	if t.isOwnWrite() && !hasOlderReceipt {
		return t.isMountKnown()
	}
	return min(t.isMountKnown(), t.isOwnCopy(isWritten), max(maybe, t.findReceipt(copied.Content, isWritten)))
}

// isOwnWrite reports whether a job between the same roots has written the copy, and a later one must recognize that,
// with or without a receipt.
func (t *target) isOwnWrite() bool {
	copied := t.copy.object
	return copied.writtenFrom == t.sourcePath && copied.writtenRoot == t.root && !copied.isLate && !copied.IsArchived &&
		!copied.IsCorrupt && !t.hasOtherSource() && !t.copy.hasSeveralRoots
}

// predictExclusion requires a row for each object that stays, unless its key is neither the source's nor recorded.
func (t *target) predictExclusion() outcomeSet {
	outcomes := t.predictRemoval()
	if t.copy.object == nil || outcomes == outcomeDeleted {
		return outcomes
	}
	if t.source.object != nil ||
		slices.ContainsFunc(t.copy.receipts, func(r *receipt) bool { return r.exists == yes && r.root == t.root }) {
		return outcomes&^outcomeIgnored | outcomeKept
	}
	// The sender's record also has the keys that a job only planned to write.
	if slices.ContainsFunc(
		t.job.model.jobs,
		func(job *Job) bool { return job != t.job && job.targetsByPath[t.path] != nil },
	) {
		return outcomes | outcomeKept
	}
	return outcomes
}

func (t *target) predictRemoval() outcomeSet {
	copied := t.copy.object
	if copied == nil {
		return outcomeIgnored
	}
	kept := outcomeIgnored
	for _, r := range t.copy.receipts {
		if r.source == t.sourcePath {
			kept |= outcomeKept
		}
	}
	if t.findReceipt(copied.Content, isAny) == yes || t.isOwnWrite() {
		kept = outcomeKept
	}
	// Without --delete, only the job that finds a removal reports it.
	if !t.job.Deletes && slices.ContainsFunc(t.copy.receipts, func(r *receipt) bool { return r.isSourceGone }) {
		kept |= outcomeIgnored
	}
	return t.isDeletable().chooseOutcomes(outcomeDeleted, kept)
}
