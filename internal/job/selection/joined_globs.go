package selection

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A joinedPiece is a part of exclude rules that may be lists of globs, such as "*.vcf" of "*.vcf,*.log", or the glob
// that a rule would be if its brackets and braces were part of a name.
type joinedPiece struct {
	pattern   string
	isLiteral bool
	// ruleIndexes ascends.
	ruleIndexes []int
}

// joinedGlobs finds the selected keys that a piece of an exclude rule matches.
type joinedGlobs struct {
	// rules holds the compiled form of each of pieces.
	pieces []joinedPiece
	rules  []rule
	index  *literalIndex
}

func newJoinedGlobs(rules []rule) *joinedGlobs {
	j := &joinedGlobs{}
	indexByPattern := map[string]int{}
	for ruleIndex, r := range rules {
		if !r.excludes {
			continue
		}
		literals := []string{escapeCharacters(r.pattern, "[]"), escapeCharacters(r.pattern, "[]{}")}
		patterns := slices.Concat(splitJoinedGlobs(r.pattern), []string{expandRanges(r.pattern)}, slices.Compact(literals))
		for _, pattern := range patterns {
			if pattern == r.pattern {
				continue
			}
			if index, isKnown := indexByPattern[pattern]; isKnown {
				j.pieces[index].ruleIndexes = append(j.pieces[index].ruleIndexes, ruleIndex)
			} else if compiled, err := compileGlob(pattern, r.flag, true); err == nil && !compiled.isCatchAll() {
				indexByPattern[pattern] = len(j.pieces)
				j.pieces = append(j.pieces, joinedPiece{pattern, slices.Contains(literals, pattern), []int{ruleIndex}})
				j.rules = append(j.rules, rule{glob: compiled})
			}
		}
	}
	j.index = newLiteralIndex(j.rules)
	return j
}

// escapeOrCharacter matches one character, with its escape if it has one.
var escapeOrCharacter = regexp.MustCompile(`(?s)\\?.`)

func escapeCharacters(pattern, characters string) string {
	if !strings.ContainsAny(pattern, characters) {
		return pattern
	}
	return escapeOrCharacter.ReplaceAllStringFunc(pattern, func(token string) string {
		if len(token) == 1 && strings.Contains(characters, token) {
			return `\` + token
		}
		return token
	})
}

var (
	letterRange = regexp.MustCompile(`\{([a-zA-Z])\.\.([a-zA-Z])\}`)
	numberRange = regexp.MustCompile(`\{(\d{1,9})\.\.(\d{1,9})\}`)
)

// expandRanges turns a shell's ranges, such as {a..c} and {08..10}, into glob syntax. It omits the numbers after the
// first maxAlternativeCount.
func expandRanges(pattern string) string {
	return numberRange.ReplaceAllStringFunc(letterRange.ReplaceAllString(pattern, "[$1-$2]"), func(text string) string {
		bounds := numberRange.FindStringSubmatch(text)
		first, _ := strconv.Atoi(bounds[1]) // The expression admits only digits.
		last, _ := strconv.Atoi(bounds[2])
		var numbers []string
		for number := min(first, last); number <= max(first, last) && len(numbers) < maxAlternativeCount; number++ {
			numbers = append(numbers, fmt.Sprintf("%0*d", min(len(bounds[1]), len(bounds[2])), number))
		}
		return "{" + strings.Join(numbers, ",") + "}"
	})
}

// alternationToBraces turns the alternatives of a regular expression into those of a glob.
var alternationToBraces = strings.NewReplacer("(", "{", "|", ",", ")", "}")

// splitJoinedGlobs returns the pieces between the separators ",", ";" and "|" and spaces outside braces, or nil if
// pattern has none. Names such as "patient data" are common, so a piece after a space counts only if it starts with "*".
// A pattern such as "(a|b)" also yields "{a,b}".
func splitJoinedGlobs(pattern string) (pieces []string) {
	if !strings.ContainsAny(pattern, ",;| ") {
		return nil
	}
	if strings.Contains(pattern, "|") && strings.ContainsAny(pattern, "({") {
		pieces = append(pieces, alternationToBraces.Replace(pattern))
	}
	var piece strings.Builder
	braceDepth := 0
	followsSpace := false
	for _, token := range append(globToken.FindAllString(pattern, -1), ",") {
		switch {
		case token == "{":
			braceDepth++
		case token == "}" && braceDepth > 0:
			braceDepth--
		case braceDepth == 0 && (token == "," || token == ";" || token == "|" || token == " "):
			if text := piece.String(); text != "" && text != pattern && (!followsSpace || text[0] == '*') {
				pieces = append(pieces, text)
			}
			piece.Reset()
			followsSpace = token == " "
			continue
		}
		piece.WriteString(token)
	}
	return pieces
}

// listMatches returns the indexes of the pieces that would exclude a selected key. ruleIndex is that of applyRules.
func (j *joinedGlobs) listMatches(key string, ruleIndex int) (indexes []int) {
	for _, index := range j.index.listCandidates(key) {
		if (ruleIndex < 0 || ruleIndex > j.pieces[index].ruleIndexes[0]) && j.rules[index].matchesKey(key) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// checkPieces rejects a rule without a match of which a piece has one, and any rule whose literal piece has one.
// The counts are those of the pieces and of rules.
func (j *joinedGlobs) checkPieces(pieceCounts []int64, rules []rule, ruleCounts []int64) error {
	for index, piece := range j.pieces {
		if piece.isLiteral && pieceCounts[index] > 0 {
			return fmt.Errorf("%s does not match a key that has exactly that name, which would be copied; "+
				"write %s to match the brackets and braces themselves", rules[piece.ruleIndexes[0]].flag, quoteGlob(piece.pattern))
		}
		unused := slices.IndexFunc(piece.ruleIndexes, func(ruleIndex int) bool { return ruleCounts[ruleIndex] == 0 })
		if pieceCounts[index] > 0 && unused >= 0 {
			return fmt.Errorf("%s matches nothing, but its part %s matches a key that would be copied; give each glob its "+
				"own rule or list them as {a,b}, or enclose the separator in [] to match it",
				rules[piece.ruleIndexes[unused]].flag, quoteGlob(piece.pattern))
		}
	}
	return nil
}
