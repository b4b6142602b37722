package selection

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// globToken matches an escaped character, a run of stars, a character class or any other character.
var globToken = regexp.MustCompile(`(?s)\\.|\*+|\[[!^]?\]?(?:\[:[a-z]+:\]|\\.|[^\]])*\]|.`)

// glob is a compiled pattern. The key of a directory ends in "/".
type glob struct {
	*regexp.Regexp
	// requiredPrefix starts every matching key. It is empty unless the pattern is anchored.
	requiredPrefix string
}

// compileGlob compiles pattern. If coversSubtree is set, a match of a directory extends to all keys below it.
func compileGlob(pattern string, coversSubtree bool) (compiled glob, err error) {
	body, start := pattern, `(?:^|/)`
	if rest, isAnchored := strings.CutPrefix(strings.TrimPrefix(pattern, "."), "/"); isAnchored {
		body, start = rest, `^`
		compiled.requiredPrefix = body[:strings.IndexAny(body+"*", `*?[{\`)]
	}
	end := `/?$`
	switch isDirectory := strings.HasSuffix(body, "/"); {
	case isDirectory && coversSubtree:
		end = ``
	case coversSubtree:
		end = `(?:/|$)`
	}
	expression, err := translateGlob(body)
	if err == nil {
		compiled.Regexp, err = regexp.Compile(`(?s)` + start + expression + end)
	}
	if err != nil {
		return glob{}, fmt.Errorf("invalid glob %q: %w", pattern, err)
	}
	return compiled, nil
}

// translateGlob returns the regular expression of a pattern without its anchor.
func translateGlob(pattern string) (string, error) {
	if pattern == "" {
		return "", errors.New("the pattern is empty")
	}
	var expression strings.Builder
	braceDepth, tokens := 0, globToken.FindAllString(pattern, -1)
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
			expression.WriteString(`[^/-/` + strings.Replace(token[2:3], "]", `\]`, 1) + token[3:])
		case token[0] == '[':
			expression.WriteString(token)
		case token == "{":
			expression.WriteString(`(?:`)
			braceDepth++
		case token == "," && braceDepth > 0:
			expression.WriteString(`|`)
		case token == "}" && braceDepth > 0:
			expression.WriteString(`)`)
			braceDepth--
		default:
			expression.WriteString(regexp.QuoteMeta(strings.TrimPrefix(token, `\`)))
		}
	}
	if braceDepth > 0 {
		return "", errors.New(`{ is not closed; write \{ for the character itself`)
	}
	return expression.String(), nil
}

// canMatchBelow reports whether the glob could match a key below directory.
func (g glob) canMatchBelow(directory string) bool {
	return strings.HasPrefix(directory, g.requiredPrefix) || strings.HasPrefix(g.requiredPrefix, directory)
}
