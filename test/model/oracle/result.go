package oracle

import (
	"slices"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/test/model/history"
)

// The states in which a job ends.
const (
	StateDone     = "done"
	StateFailed   = "failed"
	StateCanceled = "canceled"
	StateRefused  = "refused"
)

// A Row is one row of job report.
type Row struct {
	Status string
	// Content is the one that has the row's checksum, or empty without a checksum.
	Content history.Content
	Cause   string
}

// A Result is what the user sees of a job that has ended.
type Result struct {
	State, Reason string
	EndTime       time.Time
	RowsByPath    map[history.Path]Row
	// IsCancelRequested means that the coordinator has accepted a cancel.
	IsCancelRequested bool
	// HasFailedCleanup means that Reason warns of staged data.
	HasFailedCleanup bool
	// IsPartialByRoot has an element for each destination with this job's marker.
	IsPartialByRoot map[history.Path]bool
}

// CheckResult checks the end of the job, and records the receipts that its report proves.
func (j *Job) CheckResult(result Result) {
	m := j.model
	j.hasFailedCleanup = result.HasFailedCleanup
	hasFailedKey := false
	for _, row := range result.RowsByPath {
		hasFailedKey = hasFailedKey || row.Status == "failed"
	}
	isComplete := result.State == StateDone ||
		result.State == StateFailed && hasFailedKey
	isStopped := j.isStoppedBySentinel(result) || j.isStoppedByWithdrawal(result)
	if result.State == StateFailed && j.mayBeEmpty() || isStopped {
		isComplete = false // A later listing may have failed the job, after an earlier one had failed a key.
	}
	switch {
	case result.State == StateDone && hasFailedKey:
		m.AddViolation("done with a failed key", "%v", result.RowsByPath)
	case isComplete && j.isRefused != yes, result.State == StateCanceled && result.IsCancelRequested:
	case result.State == StateFailed && !isComplete && j.mayBeEmpty(), isStopped:
	case result.State == StateFailed && !isComplete && j.isRefused != no,
		result.State == StateRefused && (j.MaxCostUSD < history.GenerousCostUSD || j.lacksRoute):
		j.checkNoChange()
	default:
		m.AddViolation("unexpected final state", "%s: %s", result.State, result.Reason)
	}
	if j.isRefused == yes {
		j.checkNoChange()
	}
	for _, root := range j.Destinations {
		j.checkDestination(root, result, isComplete)
	}
	j.checkRowsInRange(result)
	j.hasEnded, j.isDone = true, result.State == StateDone
}

func (j *Job) checkNoChange() {
	for _, t := range j.targetsByPath {
		if t.isWritten || t.isDeleted {
			j.model.AddViolation("change by a refused job", "%s", t.path)
		}
	}
}

func (j *Job) checkDestination(root history.Path, result Result, isComplete bool) {
	targets := j.listTargets(root)
	actual := map[*target]outcomeSet{}
	// A marker describes one listing, which a contended key may have followed.
	var allOutcomes outcomeSet
	for _, t := range targets {
		actual[t] = t.checkRow(result.RowsByPath[t.path])
		if t.isWritten && t.isInCompleteDirectory() == no {
			j.model.AddViolation("write in an incomplete directory", "%s", t.path)
		}
		if isComplete && actual[t] == outcomePending {
			j.model.AddViolation("pending key after the end", "%s", t.path)
		}
		if !t.isContended() && (!t.isSentinel() || !slices.ContainsFunc(t.listCovered(), (*target).isContended)) {
			allOutcomes |= actual[t]
		}
	}
	for _, t := range targets {
		if isComplete && !t.isContended() {
			t.checkOutcome(actual, result)
		}
	}
	isPartial, hasMarker := result.IsPartialByRoot[root]
	isRestricted := slices.ContainsFunc(targets, func(t *target) bool {
		return (!t.isSelected() || t.isInCompleteDirectory() == no) && !t.wasAbsentAtSource()
	})
	switch {
	case result.State == StateDone && !hasMarker:
		j.model.AddViolation("done without a marker", "%s", root)
	case hasMarker && allOutcomes&(outcomeFailed|outcomePending) != 0:
		j.model.AddViolation("marker over an incomplete destination", "%s has keys that are %v", root, allOutcomes)
	case hasMarker && !isPartial && (isRestricted || len(j.Directories) > 0 || allOutcomes&outcomeDeferred != 0):
		j.model.AddViolation("marker is not partial", "%s", root)
	}
	for _, t := range targets {
		t.updateReceipts(actual[t])
	}
}

// checkRow returns the outcome that row states, after it has compared that with what the job did.
func (t *target) checkRow(row Row) outcomeSet {
	outcome, isKnown := map[string]outcomeSet{
		"": outcomeIgnored, "copied": outcomeSent, "reused": outcomeSent, "adopted": outcomePresent,
		"unchanged": outcomePresent, "failed": outcomeFailed, "deferred": outcomeDeferred, "pending": outcomePending,
		"removed_at_source": outcomeKept, "excluded": outcomeKept, "deleted": outcomeDeleted,
	}[row.Status]
	if outcome == outcomePresent && t.isWritten {
		outcome = outcomeSent // A later listing has found a write whose receipt was lost.
	} else if outcome&outcomesDelivered != 0 && t.copy.object == nil && !t.isWritten {
		outcome = outcomeConsumed // The job may send an object before its writer finds that it was taken.
	}
	isTrue := isKnown
	switch {
	case outcome&outcomesDelivered != 0 && !t.hasSourceContent(row.Content):
		isTrue = false
	case outcome == outcomeKept:
		isTrue = (row.Status == "excluded") == t.isExcluded()
	case t.isCopyContended:
	case outcome&outcomesDelivered != 0:
		// A job may send a sentinel again, and find that an earlier one from its source has written it.
		copied := t.copy.object
		isOwn := t.isWritten || t.isSentinel() && copied != nil && copied.writtenFrom == t.sourcePath
		isTrue = t.isDelivered() && (outcome != outcomeSent || isOwn) && (copied == nil || copied.Content == row.Content)
		if outcome == outcomeSent && !t.isWritten {
			outcome = outcomePresent
		}
	case outcome == outcomeDeleted:
		isTrue = t.isDeleted && t.copy.object == nil
	case outcome == outcomeFailed:
		isTrue = row.Cause != ""
	}
	if !isTrue {
		t.job.model.AddViolation("false report", "%s is reported as %+v, but is %v", t.path, row, t.copy.object)
	}
	return outcome
}

func (t *target) checkOutcome(actual map[*target]outcomeSet, result Result) {
	m := t.job.model
	expected := t.isRecent(result.EndTime).chooseOutcomes(outcomeDeferred|t.expected&outcomeFailed, t.expected)
	if t.isSentinel() {
		expected = t.predictSentinel(expected, actual, result)
	}
	if t.mayHaveUnknownWrite() && strings.Contains(result.RowsByPath[t.path].Cause, "got no reply") {
		expected |= outcomeFailed
	}
	if t.isBelowObstacle() {
		// Without a receipt, only the attempt to send a key shows that it was consumed.
		isChange := expected&outcomeSent != 0 || expected&outcomeConsumed != 0 && !t.wasSettled ||
			t.isSentinel() && t.source.object != nil && t.hasUnsettledDirectory()
		expected |= convertToCertainty(isChange).chooseOutcomes(outcomeFailed, 0)
		expected |= convertToCertainty(expected&outcomeDeleted != 0).chooseOutcomes(outcomeKept, 0)
	}
	if expected&(outcomeDeleted|outcomeKept) != 0 && t.job.mayBeEmpty() && !t.job.DeletesExcluded {
		expected |= outcomeKept | outcomeIgnored // Nothing is deleted if the source has no file.
	}
	switch outcome := actual[t]; {
	case outcome&expected == 0:
		m.AddViolation("unexpected outcome", "%s is %v, expected %v; its row is %+v",
			t.path, outcome, expected, result.RowsByPath[t.path])
	case t.isSentinel() && outcome&outcomesBlocked != 0:
		if t.copy.object != nil && t.isWithdrawable() == yes && t.hasIncompleteDirectory(actual) && !t.isBelowObstacle() {
			m.AddViolation("sentinel over an incomplete directory", "%s stays", t.path)
		}
	case t.isWritten && outcome != outcomeSent, t.isDeleted && !t.isSentinel() && outcome != outcomeDeleted:
		m.AddViolation("unreported change", "%s is reported as %v", t.path, outcome)
	}
}

func (t *target) hasIncompleteDirectory(actual map[*target]outcomeSet) bool {
	return slices.ContainsFunc(t.listCovered(), func(other *target) bool {
		return actual[other]&outcomesBlocked != 0 && !other.isContended() && !t.isSiblingSentinel(other)
	})
}

func (t *target) updateReceipts(outcome outcomeSet) {
	for _, r := range t.copy.receipts {
		r.isSourceGone = r.isSourceGone || r.source == t.sourcePath && t.mayBeRemoved()
	}
	switch copied := t.copy.object; {
	case t.isCopyContended && len(t.job.listSourceVersions(t.key)) == 1 && t.job.DeliversOnce && copied == nil &&
		!t.isSentinel():
		t.copy.doubtReceipts(func(r *receipt) bool { return r.source != t.sourcePath })
	case t.isContended():
		t.copy.doubtReceipts(func(*receipt) bool { return true })
	case outcome&(outcomeSent|outcomePresent) != 0 && copied != nil && t.source.object != nil:
		t.confirmReceipt()
	case outcome == outcomeDeleted:
		t.copy.receipts = slices.DeleteFunc(t.copy.receipts, func(r *receipt) bool {
			return r.source == t.sourcePath && r.root == t.root
		})
	case copied == nil:
		// Only --deliver-once promises to keep the receipt of an absent copy, unless that is a withheld sentinel.
		t.copy.doubtReceipts(func(r *receipt) bool {
			return !t.job.DeliversOnce || r.source != t.sourcePath || t.isSentinel() && outcome != outcomeConsumed
		})
	default:
		mayBeWithdrawn := t.isSentinel() && t.hasUnsettledDirectory()
		t.copy.doubtReceipts(func(r *receipt) bool { return r.Content != copied.Content || mayBeWithdrawn })
	}
}
