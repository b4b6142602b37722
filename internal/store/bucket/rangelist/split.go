package rangelist

import (
	"slices"
)

const (
	// A range is meant to have 1/historyDivisor of the pages that the listing has emitted, and at least
	// minRangePageCount. Each round trip opens up to maxSplitCount ranges, and each has one request in flight.
	historyDivisor      = 8
	minRangePageCount   = 12
	maxSplitCount       = 4
	maxHistoryPageCount = 512
	// Each range opens the next, so a listing that refused splits would fall to one request in flight. Its ranges instead
	// grow overdrawnFactor times as long once the budget is used, and it refuses them only at maxBudgetUse.
	overdrawnFactor = 2
	maxBudgetUse    = 2
	// A split that follows no listed name is a guess, and needs a budget of which less than maxGuessBudgetUse is used.
	maxGuessBudgetUse = 0.5
	// expectedOverlap is the mean part of a range's last page that the next range also returns.
	expectedOverlap = 0.5
)

// splitRange starts new ranges at intervals of one stride in the remainder of a range. The requests so stay just ahead
// of the consumer, which may end the listing at any name. A split counts as one wasted request until settleWaste.
func (l *lister) splitRange(index int) {
	r := l.ranges[index]
	if r.lastName == "" || l.stride.count == 0 || !l.CanSplit() {
		return
	}
	// A range that keeps the consumer waiting for long is divided more finely than the emitted pages suggest.
	stride, isDense := l.stride, r.pageCount >= l.rangePageCount
	if index == 0 && r.pageCount >= minRangePageCount/2 && len(r.pages) <= 1 || l.isInTail(r) {
		stride, isDense = measureStride(l.emittedNames, minRangePageCount/2), false
	}
	for previous, count := r.lastName, 0; count < maxSplitCount; count++ {
		name, hasSibling := stride.advanceName(previous)
		following, _ := stride.advanceName(name)
		if name <= previous || name >= r.bound || following > r.bound && !isDense || !isPlainName(name) {
			return
		}
		if use := l.Budget.measureUse(); use >= maxBudgetUse || count > 0 && use >= maxGuessBudgetUse {
			return
		}
		next := l.openRange(name, r.bound)
		r.bound, r.pageCount = name, 0
		l.ranges = slices.Insert(l.ranges, index+count+1, next)
		l.Budget.addWaste(1)
		if r, previous, isDense = next, name, false; !hasSibling {
			return
		}
	}
}

// isInTail reports whether r delays the end of the listing: no further range opens after the last name, so the request
// slots stay free while the open ranges continue in sequence. See journal/large-fleet.md.
func (l *lister) isInTail(r *keyRange) bool {
	return l.hasFoundEnd && r.pageCount >= minRangePageCount/4 && l.requestCount < l.Concurrency/2 &&
		l.Budget.measureUse() < maxGuessBudgetUse
}

// recordPageEnd takes the last name of each emitted page.
func (l *lister) recordPageEnd(name string) {
	if count := len(l.emittedNames); count > 0 && l.emittedNames[count-1] == name {
		return
	}
	l.emittedNames = append(l.emittedNames[max(0, len(l.emittedNames)-maxHistoryPageCount):], name)
	l.rangePageCount = max(min(len(l.emittedNames)/historyDivisor, l.Concurrency), minRangePageCount)
	if l.Budget.measureUse() >= 1 {
		l.rangePageCount *= overdrawnFactor
	}
	if len(l.emittedNames) > 1 {
		l.stride = measureStride(l.emittedNames, l.rangePageCount)
	}
}

// settleWaste corrects the budget after a page. A split whose first page has names of its own wastes only the
// overlap, which the preceding range's last page shows.
func (l *lister) settleWaste(isFirstOfSplit bool, result pageResult) {
	if isFirstOfSplit {
		l.Budget.addWaste(expectedOverlap - 1)
	}
	if result.ownShare == 1 {
		l.Budget.addPage(result.latency)
	} else {
		l.Budget.addWaste(1 - result.ownShare - expectedOverlap)
	}
}
