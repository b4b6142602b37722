package selection

import "iter"

// ConfirmGlobs follows the last AddVerdict of a job that has listed only a part of its source. If a glob seems mistyped
// there, it reads verdicts until the globs pass their checks, and then disables those. It reports whether they pass.
// verdicts are those of all keys of the source, from a counter with the same globs and no directories.
func (t *MatchCounter) ConfirmGlobs(verdicts iter.Seq2[Verdict, error]) (areValid bool, _ error) {
	counts := t.sumCounts()
	if t.isPartial || t.checkGlobs(counts) == nil {
		return true, nil
	}
	for verdict, err := range verdicts {
		if err != nil {
			return false, err
		}
		hasFirstMatch := false
		for _, index := range verdict.counterIndexes {
			hasFirstMatch = hasFirstMatch || counts[index] == 0
			counts[index]++
		}
		if hasFirstMatch && t.checkGlobs(counts) == nil {
			t.hasConfirmedGlobs = true
			break
		}
	}
	return t.hasConfirmedGlobs, nil
}
