package selection

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"sync/atomic"
)

// A caseVariant finds a selected key that an exclude rule would match if letter case were ignored.
// Classes stay case-sensitive, so that a user can state that the case is intended.
type caseVariant struct {
	ruleIndex int
	folded    *glob
	// Once either of these is set, the listing does not evaluate folded.
	hasRuleApplied atomic.Bool
	spelling       atomic.Pointer[string]
}

func newCaseVariant(r rule, ruleIndex int) *caseVariant {
	folded := r.glob
	folded.Regexp = regexp.MustCompile(`(?i)` + r.String())
	return &caseVariant{ruleIndex: ruleIndex, folded: &folded}
}

// isFirstVariant reports whether key increments the counter of v. ruleIndex and isIncluded are the result of applyRules.
func (v *caseVariant) isFirstVariant(key string, ruleIndex int, isIncluded bool) bool {
	switch {
	case v.hasRuleApplied.Load() || v.spelling.Load() != nil:
	case ruleIndex == v.ruleIndex:
		v.hasRuleApplied.Store(true)
	case isIncluded && (ruleIndex < 0 || ruleIndex > v.ruleIndex) && v.folded.matchesKey(key):
		v.spelling.Store(new(strings.Clone(strings.TrimPrefix(cmp.Or(v.folded.FindString(key), key), "/"))))
		return true
	}
	return false
}

// buildError has no spelling to name if another gateway has listed the key.
func (v *caseVariant) buildError() error {
	variant := "a name in the source"
	if spelling := v.spelling.Load(); spelling != nil {
		variant = fmt.Sprintf("%q", *spelling)
	}
	return fmt.Errorf("%s matches nothing, but differs only in letter case from %s, which would be copied; "+
		"correct the glob, or enclose the letter in [] if its case is intended", v.folded.flag, variant)
}
