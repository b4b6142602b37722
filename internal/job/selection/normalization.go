package selection

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// listSpellings returns the canonically equivalent encodings of the character that the literal tokens[0] starts, and
// the number of its tokens, which include its combining marks. An escaped character has only its own encoding.
func listSpellings(tokens []string) (spellings []string, tokenCount int) {
	if escaped, isEscaped := strings.CutPrefix(tokens[0], `\`); isEscaped {
		return []string{escaped}, 1
	}
	tokenCount = 1
	for tokenCount < len(tokens) && !norm.NFC.PropertiesString(tokens[tokenCount]).BoundaryBefore() {
		tokenCount++
	}
	text := strings.Join(tokens[:tokenCount], "")
	spellings = []string{text, norm.NFC.String(text), norm.NFD.String(text)}
	slices.Sort(spellings)
	return slices.Compact(spellings), tokenCount
}

// findRequiredPrefix returns the leading literals of tokens, up to the first one that has several encodings.
func findRequiredPrefix(tokens []string) (prefix string) {
	for len(tokens) > 0 && isLiteral(tokens[0]) {
		spellings, tokenCount := listSpellings(tokens)
		if len(spellings) > 1 {
			break
		}
		prefix += spellings[0]
		tokens = tokens[tokenCount:]
	}
	return prefix
}

// translateSpellings returns the regular expression that matches any of spellings.
func translateSpellings(spellings []string) string {
	if len(spellings) == 1 {
		return regexp.QuoteMeta(spellings[0])
	}
	quoted := make([]string, len(spellings))
	for index, spelling := range spellings {
		quoted[index] = regexp.QuoteMeta(spelling)
	}
	return `(?:` + strings.Join(quoted, `|`) + `)`
}

// translateClass returns the regular expression of a class that also matches the NFD form of each character it names.
func translateClass(class string) string {
	expression := norm.NFC.String(class)
	branches := []string{expression}
	for _, character := range expression {
		if decomposed := norm.NFD.String(string(character)); utf8.RuneCountInString(decomposed) > 1 {
			branches = append(branches, regexp.QuoteMeta(decomposed))
		}
	}
	return `(?-i:` + strings.Join(branches, `|`) + `)`
}
