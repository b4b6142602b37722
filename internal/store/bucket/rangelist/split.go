package rangelist

import (
	"slices"
	"strings"
)

const (
	// A range is split only if the density of its last page implies minLocalPageCount more pages.
	minLocalPageCount = 8
	// One page within a small directory overstates that density. So the density of the latest emitted pages must also
	// imply minHistoricPageCount, unless the range has returned splitInterval pages since its last split.
	minHistoricPageCount = 16
	splitInterval        = 8
	minHistoryPageCount  = 4
	maxHistoryPageCount  = 256
	// expectedOverlap is the mean part of a range's last page that the next range also returns.
	expectedOverlap = 0.5
)

// isWorthSplitting reports whether the remainder of r is expected to have many pages.
func (l *lister) isWorthSplitting(r *keyRange) bool {
	switch {
	case strings.HasSuffix(r.bound, endOfNames):
		return true
	case l.alphabets.estimatePageCount(r.lastName, r.bound, []string{r.pageStartName, r.lastName}) < minLocalPageCount:
		return false
	}
	return r.pageCount >= splitInterval || len(l.emittedNames) <= minHistoryPageCount ||
		l.alphabets.estimatePageCount(r.lastName, r.bound, l.emittedNames) >= minHistoricPageCount
}

// splitRange starts a new range in the remainder of a range. It does so even if no request slot is free,
// which keeps the requests near the consumer. The split counts as one wasted request until settleWaste.
func (l *lister) splitRange(index int) {
	r := l.ranges[index]
	isAllowed, isInitial := l.Budget.allowsSplit()
	if r.lastName == "" || !isAllowed || !l.CanSplit() || !isInitial && !l.isWorthSplitting(r) {
		return
	}
	maxLength := countCommonBytes(r.pageStartName, r.lastName)
	// A range that starts at the end of a prefix has found further names, so a shorter prefix may divide them.
	if prefix, isPrefixEnd := strings.CutSuffix(r.startAfter, highCharacter); isPrefixEnd {
		if len(prefix) > countCommonBytes(r.lastName, r.bound) {
			maxLength = min(maxLength, len(prefix))
		}
	}
	names := []string{l.alphabets.findMidpoint(r.lastName, r.bound), findPrefixEnd(r.lastName, r.bound, maxLength)}
	if r.prefersPrefixEnd {
		slices.Reverse(names)
	}
	for _, name := range names {
		if name > r.lastName && name < r.bound && isPlainName(name) {
			l.ranges = slices.Insert(l.ranges, index+1, l.openRange(name, r.bound))
			r.bound = name
			r.prefersPrefixEnd, r.pageCount = false, 0
			l.Budget.addWaste(1)
			return
		}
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
