package selection

import (
	"cmp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// minIndexedRuleCount is the number of rules from which a lookup is cheaper than evaluating each rule.
const minIndexedRuleCount = 32

// A literalIndex finds the rules that can match a key, even if letter case is ignored. It stores each alternative
// under one literal that all of its matches contain.
type literalIndex struct {
	rulesByLiteral map[string][]int
	literalLengths []int
	// unindexedRules are candidates for every key.
	unindexedRules []int
}

func newLiteralIndex(rules []rule) *literalIndex {
	index := &literalIndex{rulesByLiteral: map[string][]int{}}
	if len(rules) < minIndexedRuleCount {
		index.unindexedRules = listIndexes(len(rules))
		return index
	}
	useCounts := map[string]int{}
	for _, r := range rules {
		for _, a := range r.alternatives {
			for _, literal := range a.listLiterals() {
				useCounts[literal]++
			}
		}
	}
	for ruleIndex, r := range rules {
		for _, a := range r.alternatives {
			literals := a.listLiterals()
			if len(literals) == 0 {
				index.unindexedRules = append(index.unindexedRules, ruleIndex)
				continue
			}
			rarest := slices.MinFunc(literals, func(x, y string) int {
				return cmp.Or(useCounts[x]-useCounts[y], len(y)-len(x))
			})
			index.rulesByLiteral[rarest] = append(index.rulesByLiteral[rarest], ruleIndex)
			index.literalLengths = append(index.literalLengths, len(rarest))
		}
	}
	slices.Sort(index.literalLengths)
	index.literalLengths = slices.Compact(index.literalLengths)
	index.unindexedRules = slices.Compact(index.unindexedRules)
	return index
}

func listIndexes(count int) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

// listCandidates returns the ascending indexes of the rules that can match key. The caller must not modify them.
func (x *literalIndex) listCandidates(key string) []int {
	if len(x.rulesByLiteral) == 0 {
		return x.unindexedRules
	}
	candidates := x.appendMatches(slices.Clone(x.unindexedRules), foldCase(key))
	if !norm.NFC.IsNormalString(key) {
		candidates = x.appendMatches(candidates, foldCase(norm.NFC.String(key)))
	}
	slices.Sort(candidates)
	return slices.Compact(candidates)
}

func (x *literalIndex) appendMatches(candidates []int, foldedKey string) []int {
	for _, length := range x.literalLengths {
		for start := 0; start+length <= len(foldedKey); start++ {
			candidates = append(candidates, x.rulesByLiteral[foldedKey[start:start+length]]...)
		}
	}
	return candidates
}

// listLiterals returns case-folded substrings of every key that a matches.
func (a alternative) listLiterals() (literals []string) {
	var literal strings.Builder
	braceDepth := 0
	for i := 0; i < len(a.tokens); {
		spellings, tokenCount := []string(nil), 1
		switch token := a.tokens[i]; {
		case token == "{":
			braceDepth++
		case token == "}" && braceDepth > 0:
			braceDepth--
		case token == "/" && i > 0 && strings.HasPrefix(a.tokens[i-1], "**"): // "**/" also matches no directory.
		case braceDepth == 0 && isLiteral(token):
			spellings, tokenCount = listSpellings(a.tokens[i:])
		}
		if len(spellings) == 1 {
			literal.WriteString(spellings[0])
		}
		i += tokenCount
		if (len(spellings) != 1 || i == len(a.tokens)) && literal.Len() > 0 {
			literals = append(literals, foldCase(literal.String()))
			literal.Reset()
		}
	}
	return literals
}

// foldCase maps the characters that a case-insensitive regular expression equates to the same one.
func foldCase(text string) string {
	return strings.Map(func(character rune) rune {
		lowest := character
		for other := unicode.SimpleFold(character); other != character; other = unicode.SimpleFold(other) {
			lowest = min(lowest, other)
		}
		return lowest
	}, text)
}
