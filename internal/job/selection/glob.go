package selection

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	"golang.org/x/text/unicode/norm"
)

// globToken matches an escaped character, a run of stars, a character class or any other character.
var globToken = regexp.MustCompile(`(?s)\\.|\*+|\[[!^]?\]?(?:\[:[a-z]+:\]|\\.|[^\]])*\]|.`)

// maxAlternativeCount bounds the expansion of one pattern.
const maxAlternativeCount = 4096

// keyEndExpression ends the expression of an alternative that does not cover a subtree.
const keyEndExpression = `/?$`

// glob is a compiled pattern. The key of a directory ends in "/".
type glob struct {
	*regexp.Regexp
	// flag is pattern as the user's command line has it.
	pattern, flag string
	alternatives  []alternative
	// countsCharacters is set for a pattern with "?" or a class, which match one code point.
	countsCharacters bool
	// compileSubtrees returns the union of the alternatives that satisfy isGeneralSubtree, and
	// compileFloatingSubtrees that of those without an anchor.
	compileSubtrees, compileFloatingSubtrees func() *regexp.Regexp
}

// An alternative is a pattern whose braces contain neither "/" nor "**".
type alternative struct {
	// tokens and expression omit the anchor.
	tokens     []string
	expression string
	isAnchored bool
	// coversSubtree means that a match of a directory extends to all keys below it.
	coversSubtree bool
	// requiredPrefix starts each matching key.
	requiredPrefix string
}

// compileGlob compiles pattern. A pattern that ends in "/" covers the subtrees that it matches.
// If alwaysCoversSubtree is set, so does any other.
func compileGlob(pattern, flag string, alwaysCoversSubtree bool) (glob, error) {
	alternatives, err := parseAlternatives(pattern, alwaysCoversSubtree)
	compiled := glob{
		pattern: pattern, flag: flag, alternatives: alternatives, countsCharacters: strings.ContainsAny(pattern, "?["),
	}
	if err == nil {
		compiled.Regexp, err = regexp.Compile(joinExpressions(alternatives))
	}
	if err != nil {
		return glob{}, fmt.Errorf("invalid glob %q: %w", pattern, err)
	}
	prepareSubtrees := func(allowsAnchor bool) func() *regexp.Regexp {
		return sync.OnceValue(func() *regexp.Regexp {
			return mustCompileUnion(slices.DeleteFunc(slices.Clone(alternatives), func(a alternative) bool {
				return !a.isGeneralSubtree() || a.isAnchored && !allowsAnchor
			}))
		})
	}
	compiled.compileSubtrees = prepareSubtrees(true)
	compiled.compileFloatingSubtrees = prepareSubtrees(false)
	return compiled, nil
}

// matchesKey reports whether g matches key or, if that makes a difference, its composed encoding.
func (g glob) matchesKey(key string) bool {
	return g.MatchString(key) || g.countsCharacters && !norm.NFC.IsNormalString(key) && g.MatchString(norm.NFC.String(key))
}

// expandBraces appends a pattern for each alternative of the braces that contain "/" or "**", whose meaning depends on
// their position in the whole pattern. It stops once expanded exceeds maxAlternativeCount.
func expandBraces(expanded [][]string, tokens []string) [][]string {
	for start := 0; start < len(tokens); start++ {
		if tokens[start] != "{" {
			continue
		}
		delimiters := findBraceDelimiters(tokens, start)
		if delimiters == nil {
			break
		}
		end := delimiters[len(delimiters)-1]
		if !slices.ContainsFunc(tokens[start:end], func(t string) bool { return t == "/" || t == "**" }) {
			start = end
			continue
		}
		for i := 1; i < len(delimiters) && len(expanded) <= maxAlternativeCount; i++ {
			expanded = expandBraces(expanded, selectBranch(tokens, delimiters, i))
		}
		return expanded
	}
	return append(expanded, tokens)
}

// findBraceDelimiters returns the indexes of the open brace at start, of its commas and of its closing brace, or nil if
// it is not closed.
func findBraceDelimiters(tokens []string, start int) []int {
	delimiters, depth := []int{start}, 0
	for i := start; i < len(tokens); i++ {
		switch token := tokens[i]; {
		case token == "{":
			depth++
		case token == "," && depth == 1:
			delimiters = append(delimiters, i)
		case token == "}":
			if depth--; depth == 0 {
				return append(delimiters, i)
			}
		}
	}
	return nil
}

// selectBranch replaces the braces at delimiters by their alternative that ends at delimiters[index].
func selectBranch(tokens []string, delimiters []int, index int) []string {
	return slices.Concat(tokens[:delimiters[0]], tokens[delimiters[index-1]+1:delimiters[index]],
		tokens[delimiters[len(delimiters)-1]+1:])
}

func parseAlternatives(pattern string, alwaysCoversSubtree bool) (alternatives []alternative, err error) {
	expanded := expandBraces(nil, globToken.FindAllString(pattern, -1))
	if len(expanded) > maxAlternativeCount {
		return nil, fmt.Errorf("braces that contain / or ** have more than %d combinations", maxAlternativeCount)
	}
	for _, tokens := range expanded {
		text := strings.Join(tokens, "")
		// The rsync idiom --include '*/' names no particular directory, and selects only the directories themselves.
		namesDirectory := strings.HasSuffix(text, "/") && text != "*/" && text != "**/"
		a := alternative{tokens: tokens, coversSubtree: alwaysCoversSubtree || namesDirectory}
		if body, isAnchored := strings.CutPrefix(strings.TrimPrefix(text, "."), "/"); isAnchored {
			a.isAnchored = true
			a.tokens = tokens[len(text)-len(body):]
			a.requiredPrefix = findRequiredPrefix(a.tokens)
		}
		if a.expression, err = translateGlob(a.tokens); err != nil {
			return nil, err
		}
		if !a.coversSubtree {
			a.expression += keyEndExpression
		} else if !strings.HasSuffix(text, "/") {
			a.expression += `(?:/|$)`
		}
		alternatives = append(alternatives, a)
	}
	return alternatives, nil
}

func isLiteral(token string) bool { return !strings.ContainsAny(token[:1], "*?[{") }

// joinExpressions returns the regular expression that matches what any of the alternatives matches.
func joinExpressions(alternatives []alternative) string {
	// Alternatives share their start, so that the regular expression can merge their common prefixes.
	expressionsByStart := map[string][]string{}
	for _, a := range alternatives {
		start := `(?:^|/)`
		if a.isAnchored {
			start = `^`
		}
		expressionsByStart[start] = append(expressionsByStart[start], a.expression)
	}
	var branches []string
	for start, expressions := range expressionsByStart {
		branches = append(branches, start+`(?:`+strings.Join(expressions, `|`)+`)`)
	}
	const noMatch = `[^\s\S]`
	return `(?s)` + cmp.Or(strings.Join(branches, `|`), noMatch)
}

// mustCompileUnion compiles some of the alternatives of a valid glob.
func mustCompileUnion(alternatives []alternative) *regexp.Regexp {
	return regexp.MustCompile(joinExpressions(alternatives))
}

// translateGlob returns the regular expression of a pattern without its anchor.
func translateGlob(tokens []string) (string, error) {
	if len(tokens) == 0 {
		return "", errors.New("the pattern is empty")
	}
	if slices.Equal(tokens, []string{"**", "/"}) {
		return `.*/`, nil // The root is not a key, so at least one directory must match.
	}
	var expression strings.Builder
	braceDepth := 0
	for i := 0; i < len(tokens); i++ {
		switch token := tokens[i]; {
		case token == "*":
			expression.WriteString(`[^/]*`)
		case token[0] == '*' && (i == 0 || tokens[i-1] == "/") && i+1 < len(tokens) && tokens[i+1] == "/":
			expression.WriteString(`(?:.*/)?`)
			i++
		case token[0] == '*':
			expression.WriteString(`.*`)
		case token == "?":
			expression.WriteString(`[^/]`)
		case token == "[" || token == `\`:
			return "", fmt.Errorf(`%s is incomplete; write \%s for the character itself`, token, token)
		case strings.HasPrefix(token, "[!") || strings.HasPrefix(token, "[^"):
			// The separator is written as a range, so that it cannot form one with a leading "-".
			class := norm.NFC.String(token)
			expression.WriteString(`(?-i:[^/-/` + strings.Replace(class[2:3], "]", `\]`, 1) + class[3:] + `)`)
		case token[0] == '[':
			expression.WriteString(translateClass(token))
		case token == "{":
			expression.WriteString(`(?:`)
			braceDepth++
		case token == "," && braceDepth > 0:
			expression.WriteString(`|`)
		case token == "}" && braceDepth > 0:
			expression.WriteString(`)`)
			braceDepth--
		default:
			spellings, tokenCount := listSpellings(tokens[i:])
			expression.WriteString(translateSpellings(spellings))
			i += tokenCount - 1
		}
	}
	if braceDepth > 0 {
		return "", errors.New(`{ is not closed; write \{ for the character itself`)
	}
	return expression.String(), nil
}

// canMatchBelow reports whether the glob could match a key below directory.
func (g glob) canMatchBelow(directory string) bool {
	return slices.ContainsFunc(g.alternatives, func(a alternative) bool {
		isRelated := strings.HasPrefix(directory, a.requiredPrefix) || strings.HasPrefix(a.requiredPrefix, directory)
		return isRelated && !a.endsAbove(strings.Count(directory, "/"))
	})
}

// endsAbove reports whether every match has fewer than depth directories.
func (a alternative) endsAbove(depth int) bool {
	pattern := strings.Join(a.tokens, "")
	return a.isAnchored && !a.coversSubtree && !strings.Contains(pattern, "**") && strings.Count(pattern, "/") < depth
}
