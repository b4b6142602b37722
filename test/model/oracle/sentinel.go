package oracle

import (
	"path"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/test/model/history"
)

func (t *target) isSentinel() bool {
	return t.job.PublishesLast && slices.Contains(history.Sentinels, path.Base(t.key))
}

// coversKey reports whether other is in or below the directory of the sentinel t.
func (t *target) coversKey(other *target) bool {
	directory, _ := path.Split(t.key)
	return other != t && strings.HasPrefix(other.key, directory)
}

func (t *target) isSiblingSentinel(other *target) bool {
	return other.isSentinel() && path.Dir(other.key) == path.Dir(t.key)
}

// listCovered returns the selected keys whose delivery the sentinel t signals.
func (t *target) listCovered() []*target {
	return slices.DeleteFunc(t.job.listTargets(t.root), func(other *target) bool {
		return !t.coversKey(other) || !other.isSelected()
	})
}

// hasUnsettledDirectory reports whether the job may find a reason to withdraw the sentinel t.
func (t *target) hasUnsettledDirectory() bool {
	hasExclusion := slices.ContainsFunc(t.job.listTargets(t.root), func(other *target) bool {
		return t.coversKey(other) && other.isExcluded() && (other.expected != outcomeIgnored || other.isCopyContended)
	})
	return hasExclusion || slices.ContainsFunc(append(t.listCovered(), t), func(other *target) bool {
		isRecent := other.isRecent(t.job.startTime) != no
		// A listing cannot tell a modified copy, which --delete keeps, from one that it deletes.
		isDeletionCandidate := t.job.Deletes && other.expected&(outcomeDeleted|outcomeKept) != 0
		isInert := other.source.object == nil && !isDeletionCandidate && other.expected != outcomeFailed ||
			other.wasSettled && !isRecent
		return other.isContended() || !isInert
	})
}

// isWithdrawable reports whether the job removes the existing sentinel t before it changes its directory.
func (t *target) isWithdrawable() certainty {
	if !t.hasSourceVersion(func(*Object) bool { return true }) {
		return no
	}
	copied := t.copy.object
	if copied.IsCorrupt {
		return maybe
	}
	own := t.isOwnCopy(isWritten)
	hasReceipt := t.findReceipt(copied.Content, isAny)
	isReplaced := t.isSelected() && t.expected == outcomeSent
	if t.isContended() || hasReceipt != yes && !t.isWritten && !isReplaced {
		own = min(maybe, own)
	}
	isForeignAllowed := t.isSelected() && (!t.job.isFromCopy || t.job.Existing == history.PolicyReplace)
	if isForeignAllowed && (hasReceipt != no || t.hasOtherReceipt(copied.Content) || t.isReplaceable() != no) {
		return max(maybe, own)
	}
	return own
}

// isObstacle reports whether update may have to keep the sentinel t, so that the changes of its directory fail.
func (t *target) isObstacle() bool {
	return t.isSentinel() && t.job.Existing == history.PolicyUpdate && (t.isContended() || t.wasForeign)
}

// isBelowObstacle reports whether a sentinel of another writer may cover t.
func (t *target) isBelowObstacle() bool {
	return slices.ContainsFunc(t.job.listTargets(t.root), func(sentinel *target) bool {
		return sentinel.coversKey(t) && sentinel.isObstacle()
	})
}

// checkSentinelsWithdrawn runs when the job changes t.
func (t *target) checkSentinelsWithdrawn() {
	for _, sentinel := range t.job.listTargets(t.root) {
		if sentinel.isSentinel() && sentinel.copy.object != nil && sentinel.coversKey(t) &&
			!sentinel.isSiblingSentinel(t) && sentinel.isWithdrawable() == yes {
			t.job.model.AddViolation("change under a sentinel", "%s changes while %s exists", t.path, sentinel.path)
		}
	}
}

// checkDirectoryComplete runs when the job publishes the sentinel t.
func (t *target) checkDirectoryComplete() {
	for _, other := range t.listCovered() {
		if !t.isSiblingSentinel(other) && !other.wasAbsentAtSource() && !other.isCopyContended && !other.isDelivered() {
			t.job.model.AddViolation("sentinel over an incomplete directory", "%s precedes %s", t.path, other.path)
		}
	}
}

// confirmCoveredReceipts runs when the job has published the sentinel t, which follows the receipts of its directory.
func (t *target) confirmCoveredReceipts() {
	for _, other := range t.listCovered() {
		if !other.isSentinel() && !other.isContended() && other.source.object != nil && other.copy.object != nil {
			other.confirmReceipt()
		}
	}
}

// isDelivered reports whether the destination has, or may have consumed, a content that the source had during the job.
func (t *target) isDelivered() bool {
	if t.copy.object != nil {
		return t.hasSourceContent(t.copy.object.Content)
	}
	return t.hasSourceVersion(func(version *Object) bool { return t.isConsumed(version.Value) != no })
}

// hasFailedChangedKey reports whether key has changed at the source during the job, and failed at some destination.
func (j *Job) hasFailedChangedKey(key string, result Result) bool {
	return len(j.listSourceVersions(key)) > 1 && slices.ContainsFunc(j.Destinations, func(root history.Path) bool {
		return result.RowsByPath[root+history.Path(key)].Status == "failed"
	})
}

// predictSentinel revises the expected outcomes of the sentinel t by those that the other keys have had.
func (t *target) predictSentinel(expected outcomeSet, actual map[*target]outcomeSet, result Result) outcomeSet {
	if !t.isSelected() || t.source.object == nil {
		return expected
	}
	if t.hasUnsettledDirectory() && t.hasUnreadableSource() {
		expected |= convertToCertainty(t.job.SkipsArchived).chooseOutcomes(outcomeDeferred, outcomeFailed)
	} else if t.isDeleted || t.hasUnsettledDirectory() && (expected&outcomeConsumed != 0 || t.isBelowObstacle()) {
		expected |= outcomeSent
	}
	// A failure in transfer withholds whole segments, which may hold the sentinels of neighbouring directories.
	if expected&(outcomeSent|outcomePresent) != 0 &&
		slices.ContainsFunc(t.job.listTargets(t.root), func(other *target) bool {
			isArchivedSentinel := other.isSentinel() && other.hasUnreadableSource()
			// A source object that fails because it has changed also outdates the copies that needed no transfer.
			return other.isSelected() && t.job.hasFailedChangedKey(other.key, result) ||
				actual[other] == outcomeFailed && (other.isContended() || other.isBelowObstacle() || isArchivedSentinel)
		}) {
		expected |= outcomeDeferred
	}
	for _, other := range t.listCovered() {
		// Two sentinels of one directory are no reason for each other.
		hasOwnCause := !t.isSiblingSentinel(other) || other.isContended() || other.expected&outcomesBlocked != 0 ||
			other.hasUnreadableSource() || other.isRecent(t.job.startTime) != no
		switch {
		case actual[other]&outcomesBlocked != 0 && hasOwnCause && other.isContended():
			expected |= outcomesBlocked
		case actual[other]&outcomesBlocked != 0 && hasOwnCause:
			return outcomesBlocked
		case other.isWritten && !t.isSiblingSentinel(other) && expected != outcomeConsumed:
			expected &^= outcomeConsumed
		}
	}
	return expected
}
