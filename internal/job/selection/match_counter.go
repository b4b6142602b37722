package selection

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// The first counters of a MatchCounter. One follows for each rule, each publish-last glob and each prefixed glob, and
// then those of each directoryInclude, and one for each caseVariant and each joinedPiece.
const (
	selectedCounter = iota
	checkedCounter
	firstRuleCounter
)

// A MistakeError reports a selection that a complete listing shows not to be what the user intended.
type MistakeError struct{ error }

// MatchCounter counts how a selection applies to the keys of one listing. It is safe for concurrent use.
type MatchCounter struct {
	selection         *hopcopyv1.Selection
	matcher           *Matcher
	prefixedGlobs     []prefixedGlob
	directoryIncludes []*directoryInclude
	caseVariants      []*caseVariant
	joinedGlobs       *joinedGlobs
	// checkIndexes holds each exclude rule's index in caseVariants, and each other's in directoryIncludes or -1.
	checkIndexes []int
	// isPartial means that the keys before the checkpoint were not counted.
	isPartial bool
	// hasConfirmedGlobs is set by ConfirmGlobs.
	hasConfirmedGlobs bool

	mutex sync.Mutex
	// counts covers the keys up to the last checkpoint, and pending the later ones, in key order.
	counts  []int64
	pending []increment
	// skipped covers the keys after the last selected one. No checkpoint falls between them.
	skipped []increment
}

type increment struct {
	// key is the first selected key whose checkpoint includes the increment.
	key          string
	counterIndex int
	count        int64
}

// Verdict is the result of applying a selection's globs to one key.
type Verdict struct {
	IsIncluded     bool
	counterIndexes []int
}

// NewMatchCounter returns the counter of a listing of sourceURL. matcher is the compiled form of selection.
func NewMatchCounter(selection *hopcopyv1.Selection, matcher *Matcher, sourceURL string) *MatchCounter {
	sourcePath, _ := storeurl.GetDirectory(sourceURL)
	sourcePaths := []string{sourcePath, selection.GetWrittenSourcePath()}
	t := &MatchCounter{selection: selection, matcher: matcher, joinedGlobs: newJoinedGlobs(matcher.rules)}
	for index, rule := range matcher.rules {
		checkIndex := -1
		if include := newDirectoryInclude(rule, index); include != nil {
			checkIndex = len(t.directoryIncludes)
			t.directoryIncludes = append(t.directoryIncludes, include)
		}
		if rule.excludes {
			checkIndex = len(t.caseVariants)
			t.caseVariants = append(t.caseVariants, newCaseVariant(rule, index))
		}
		t.checkIndexes = append(t.checkIndexes, checkIndex)
		t.prefixedGlobs = append(t.prefixedGlobs, rule.findPrefixedGlobs(sourcePaths, rule.excludes)...)
	}
	for _, compiled := range matcher.publishLast {
		t.prefixedGlobs = append(t.prefixedGlobs, compiled.findPrefixedGlobs(sourcePaths, false)...)
	}
	t.counts = make([]int64, t.getPieceCounter(len(t.joinedGlobs.pieces)))
	return t
}

// CloneEmpty returns a counter that has counted nothing, and shares the compiled globs of t.
func (t *MatchCounter) CloneEmpty() *MatchCounter {
	clone := &MatchCounter{
		selection: t.selection, matcher: t.matcher, prefixedGlobs: t.prefixedGlobs, joinedGlobs: t.joinedGlobs,
		checkIndexes: t.checkIndexes, counts: make([]int64, len(t.counts)),
	}
	for _, d := range t.directoryIncludes {
		clone.directoryIncludes = append(clone.directoryIncludes,
			&directoryInclude{ruleIndex: d.ruleIndex, descendants: d.descendants, requiredText: d.requiredText})
	}
	for _, v := range t.caseVariants {
		clone.caseVariants = append(clone.caseVariants, &caseVariant{ruleIndex: v.ruleIndex, folded: v.folded})
	}
	return clone
}

func (t *MatchCounter) getFirstPublishLastCounter() int {
	return firstRuleCounter + len(t.matcher.rules)
}

func (t *MatchCounter) getFirstPrefixedCounter() int {
	return t.getFirstPublishLastCounter() + len(t.matcher.publishLast)
}

func (t *MatchCounter) getFirstDirectoryCounter(includeIndex int) int {
	return t.getFirstPrefixedCounter() + len(t.prefixedGlobs) + includeIndex*directoryIncludeCounterCount
}

func (t *MatchCounter) getCaseCounter(variantIndex int) int {
	return t.getFirstDirectoryCounter(len(t.directoryIncludes)) + variantIndex
}

func (t *MatchCounter) getPieceCounter(pieceIndex int) int {
	return t.getCaseCounter(len(t.caseVariants)) + pieceIndex
}

// AddCounts adds the concatenated results of CountThrough, of a checkpoint or of another shard, to counters. It discards
// counts of another length, which are those of other rules or of another release.
func AddCounts(counters []*MatchCounter, counts []int64) {
	expectedLength := 0
	for _, counter := range counters {
		expectedLength += len(counter.counts)
	}
	counts = expandZeros(counts, expectedLength)
	isPartial := len(counts) != expectedLength
	for _, counter := range counters {
		counter.mutex.Lock()
		for index := 0; index < len(counter.counts) && !isPartial; index++ {
			counter.counts[index], counts = counter.counts[index]+counts[0], counts[1:]
		}
		counter.isPartial = counter.isPartial || isPartial
		counter.mutex.Unlock()
	}
}

// ClassifyKey is Matcher.IsIncluded that also finds the counters of key.
// isChecked means that key has a listed checksum.
func (t *MatchCounter) ClassifyKey(key string, isSubtree, isChecked bool) Verdict {
	candidates := t.matcher.index.listCandidates(key)
	ruleIndex, isIncluded := t.matcher.applyRules(key, isSubtree, candidates)
	indexes := make([]int, 0, 2)
	if ruleIndex >= 0 {
		indexes = append(indexes, firstRuleCounter+ruleIndex)
	}
	for index, prefixed := range t.prefixedGlobs {
		if prefixed.MatchString(key) {
			indexes = append(indexes, t.getFirstPrefixedCounter()+index)
		}
	}
	for _, candidate := range candidates {
		switch index := t.checkIndexes[candidate]; {
		case index < 0:
		case t.matcher.rules[candidate].excludes:
			if t.caseVariants[index].isFirstVariant(key, ruleIndex, isIncluded) {
				indexes = append(indexes, t.getCaseCounter(index))
			}
		default:
			if counter := t.directoryIncludes[index].findCounter(key, ruleIndex, isIncluded); counter >= 0 {
				indexes = append(indexes, t.getFirstDirectoryCounter(index)+counter)
			}
		}
	}
	if isIncluded {
		indexes = append(indexes, selectedCounter)
		for _, index := range t.joinedGlobs.listMatches(key, ruleIndex) {
			indexes = append(indexes, t.getPieceCounter(index))
		}
		if isChecked {
			indexes = append(indexes, checkedCounter)
		}
		if index := t.matcher.findPublishLast(key); index >= 0 {
			indexes = append(indexes, t.getFirstPublishLastCounter()+index)
		}
	}
	return Verdict{isIncluded, indexes}
}

// AddVerdict counts key. The keys of successive calls ascend. isListed means that a checkpoint may end at key.
func (t *MatchCounter) AddVerdict(key string, verdict Verdict, isListed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, counterIndex := range verdict.counterIndexes {
		hasCounter := func(i increment) bool { return i.counterIndex == counterIndex }
		if index := slices.IndexFunc(t.skipped, hasCounter); index >= 0 {
			t.skipped[index].count++
		} else {
			t.skipped = append(t.skipped, increment{counterIndex: counterIndex, count: 1})
		}
	}
	if isListed {
		for _, skipped := range t.skipped {
			t.pending = append(t.pending, increment{key, skipped.counterIndex, skipped.count})
		}
		t.skipped = t.skipped[:0]
	}
}

// CountThrough returns the counters over the keys up to the selected key lastKey. The keys of successive calls ascend.
// For "", it returns those over all keys. The result is encoded by compressZeros.
func (t *MatchCounter) CountThrough(lastKey string) []int64 {
	if lastKey == "" {
		return compressZeros(t.sumCounts())
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for ; len(t.pending) > 0 && t.pending[0].key <= lastKey; t.pending = t.pending[1:] {
		t.counts[t.pending[0].counterIndex] += t.pending[0].count
	}
	return compressZeros(t.counts)
}

// BuildReport follows the last AddVerdict. It returns an error if the selection cannot be what the user intended.
func (t *MatchCounter) BuildReport() (*hopcopyv1.SelectionReport, error) {
	if t.isPartial {
		return nil, nil
	}
	counts := t.sumCounts()
	return &hopcopyv1.SelectionReport{
		RuleMatchCounts:        counts[firstRuleCounter:t.getFirstPublishLastCounter()],
		PublishLastMatchCounts: counts[t.getFirstPublishLastCounter():t.getFirstPrefixedCounter()],
		ObjectsChecked:         counts[checkedCounter],
	}, wrapMistake(t.checkCounts(counts))
}

func wrapMistake(err error) error {
	if err == nil {
		return nil
	}
	return MistakeError{err}
}

func (t *MatchCounter) sumCounts() []int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	counts := slices.Clone(t.counts)
	for _, remaining := range slices.Concat(t.pending, t.skipped) {
		counts[remaining.counterIndex] += remaining.count
	}
	return counts
}

// checkGlobs rejects a glob that matched nothing because it repeats the source's path, has another letter case
// or joins several globs, or that lacks a trailing "/".
func (t *MatchCounter) checkGlobs(counts []int64) error {
	if t.hasConfirmedGlobs {
		return nil
	}
	if index := slices.Index(counts[t.getFirstPrefixedCounter():t.getFirstDirectoryCounter(0)], 0); index >= 0 {
		return t.prefixedGlobs[index].mismatchErr
	}
	for index, include := range t.directoryIncludes {
		err := checkDirectoryInclude(t.matcher.rules[include.ruleIndex], counts[t.getFirstDirectoryCounter(index):])
		if err != nil {
			return err
		}
	}
	for index, variant := range t.caseVariants {
		if counts[t.getCaseCounter(index)] > 0 && counts[firstRuleCounter+variant.ruleIndex] == 0 {
			return variant.buildError()
		}
	}
	return t.joinedGlobs.checkPieces(counts[t.getPieceCounter(0):], t.matcher.rules, counts[firstRuleCounter:])
}

func (t *MatchCounter) checkCounts(counts []int64) error {
	if err := t.checkGlobs(counts); err != nil {
		return err
	}
	// The rules may leave nothing of one directory. Without rules, such a directory does not exist.
	switch hasDirectories := len(t.selection.GetDirectories()) > 0; {
	case counts[selectedCounter] > 0:
	case hasDirectories && !hasKeyFilter(t.selection):
		return errors.New("the source has none of the job's directories; check --directory")
	case !hasDirectories && hasKeyFilter(t.selection):
		return errors.New("no key of the source is selected; check --include, --exclude and --files-from")
	}
	if list := t.selection.GetChecksumList(); list != nil && counts[checkedCounter] == 0 {
		return fmt.Errorf("--checksums checks nothing: none of its %d entries names a selected object; "+
			"its paths must be relative to the source, without added spaces", list.GetRecordCount())
	}
	return nil
}
