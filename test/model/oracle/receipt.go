package oracle

import (
	"slices"

	"github.com/hopcopy/hopcopy/test/model/history"
)

// A certainty is a fact that an interrupted job, or the freedom of the specification, may leave open.
type certainty int

const (
	no certainty = iota
	maybe
	yes
)

func convertToCertainty(isTrue bool) certainty {
	if isTrue {
		return yes
	}
	return no
}

// chooseOutcomes returns both sets if c is maybe.
func (c certainty) chooseOutcomes(ifYes, ifNo outcomeSet) outcomeSet {
	return [...]outcomeSet{no: ifNo, maybe: ifYes | ifNo, yes: ifYes}[c]
}

// A receipt is what a destination may have recorded: that it held the content of a source object.
// At most one receipt of a path certainly exists.
type receipt struct {
	// source is the path of the source object, and root the destination's root.
	source, root history.Path
	Value
	exists certainty
	// isWritten means that a job from source wrote the content, and did not only adopt it.
	isWritten certainty
	// isIntent means that a job has only been about to write this value.
	isIntent bool
	// isSourceGone means that a job may have found the source object absent since.
	isSourceGone bool
	// The generations are those that a job has verified, or zero.
	sourceGeneration, copyGeneration int64
	// The receipt is that of a job with a number from minJobNumber to maxJobNumber.
	minJobNumber, maxJobNumber int
}

// doubtReceipts lets each receipt for which isDoubted returns true be absent.
func (s *keyState) doubtReceipts(isDoubted func(*receipt) bool) {
	for _, r := range s.receipts {
		if isDoubted(r) {
			r.exists = maybe
		}
	}
}

// addPossibleReceipt records that the job may have a receipt of value, which would supersede all others.
func (t *target) addPossibleReceipt(value Value) *receipt {
	isSame := func(r *receipt) bool {
		return r.source == t.sourcePath && r.root == t.root && r.Value == value && !r.isIntent
	}
	t.copy.doubtReceipts(func(r *receipt) bool { return !isSame(r) })
	if index := slices.IndexFunc(t.copy.receipts, isSame); index >= 0 {
		t.copy.receipts[index].maxJobNumber = t.job.number
		return t.copy.receipts[index]
	}
	added := &receipt{source: t.sourcePath, root: t.root, Value: value, exists: maybe}
	added.minJobNumber, added.maxJobNumber = t.job.number, t.job.number
	added.isWritten = min(maybe, t.findReceipt(value.Content, isWritten))
	t.copy.receipts = append(t.copy.receipts, added)
	return added
}

// addPossibleIntent supersedes nothing, because an intent also describes the copy that it is to replace.
func (t *target) addPossibleIntent(value Value) {
	t.copy.receipts = append(t.copy.receipts,
		&receipt{source: t.sourcePath, root: t.root, Value: value, exists: maybe, isWritten: maybe, isIntent: true,
			maxJobNumber: t.job.number})
}

// confirmReceipt records that the job has verified the copy, which equals the source.
func (t *target) confirmReceipt() {
	value := t.source.object.Value
	confirmed := t.addPossibleReceipt(value)
	if t.isWritten {
		confirmed.isWritten, confirmed.minJobNumber, t.copy.hasLostMount = yes, t.job.number, no
	} else if confirmed.exists != yes {
		confirmed.isWritten = min(maybe, confirmed.isWritten)
	}
	confirmed.exists, confirmed.isSourceGone = yes, false
	confirmed.sourceGeneration, confirmed.copyGeneration = t.source.object.Generation, t.copy.object.Generation
	t.copy.receipts = slices.DeleteFunc(t.copy.receipts, func(r *receipt) bool {
		return r.root == t.root && (r.source == t.sourcePath || r.isIntent) && r != confirmed
	})
}

func isAny(*receipt) certainty { return yes }

func isWritten(r *receipt) certainty { return r.isWritten }

// findReceipt reports whether the job finds a receipt of content from its source that satisfies condition.
func (t *target) findReceipt(content history.Content, condition func(*receipt) certainty) certainty {
	found := no
	for _, r := range t.copy.receipts {
		if r.source == t.sourcePath && r.Content == content {
			found = max(found, min(r.exists, condition(r), max(maybe, convertToCertainty(r.root == t.root))))
		}
	}
	return found
}

// hasOtherReceipt reports whether another source may have a receipt of content.
func (t *target) hasOtherReceipt(content history.Content) bool {
	return slices.ContainsFunc(t.copy.receipts, func(r *receipt) bool {
		return r.source != t.sourcePath && r.Content == content
	})
}

// hasReceiptInOtherRoot reports whether a job into a root above or below has certainly verified this version of the copy.
func (t *target) hasReceiptInOtherRoot() bool {
	return !t.copy.object.IsCorrupt && slices.ContainsFunc(t.copy.receipts, func(r *receipt) bool {
		return r.exists == yes && r.source == t.sourcePath && r.root != t.root && r.copyGeneration == t.copy.object.Generation
	})
}

func (t *target) hasOtherSource() bool {
	return slices.ContainsFunc(t.copy.receipts, func(r *receipt) bool { return r.source != t.sourcePath })
}

// isSettled reports whether neither side has changed since a job from this source verified the copy.
func (t *target) isSettled() bool {
	source, copied := t.source.object, t.copy.object
	return source != nil && (copied != nil || t.job.DeliversOnce) && yes == t.findReceipt(source.Content,
		func(r *receipt) certainty {
			return convertToCertainty(r.sourceGeneration == source.Generation &&
				(copied == nil || r.copyGeneration == copied.Generation && !copied.IsCorrupt))
		})
}
