package selection

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

const quoteCharacters = "\"'`‘’‚“”„«»"

// specialCharacter matches the characters of a name that are glob syntax, that checkAmbiguity rejects, or that may have
// several encodings.
var specialCharacter = regexp.MustCompile("[][*?{},\\\\\"'`]|[^ -~]|^ | $|^[.]{1,2}$")

// EscapeName returns the glob that matches exactly the bytes of name, which has no "/".
func EscapeName(name string) string { return specialCharacter.ReplaceAllString(name, `\$0`) }

// inlineComment matches a comment that follows a glob on its line.
var inlineComment = regexp.MustCompile(`(?:^|[/\s\pZ])([#;])`)

// urlScheme matches what precedes the second "/" of a URL. A glob that starts with the source's URL has its own error.
var urlScheme = regexp.MustCompile(`^[a-z0-9]+:/$`)

// checkAmbiguity rejects a glob with a character that is more likely the syntax of a shell, an editor or Windows than
// a part of a key. Such a glob would match nothing. isFromFile adds the checks that only a filter file needs.
func checkAmbiguity(pattern string, isFromFile bool) error {
	buildError := func(character, problem string) error {
		return fmt.Errorf("glob %q is ambiguous: %q %s, or enclose the character in [] to match it",
			pattern, character, problem)
	}
	if match := inlineComment.FindStringSubmatch(pattern); isFromFile && match != nil {
		return buildError(match[1], "may start a comment; move the comment to its own line")
	}
	tokens := globToken.FindAllString(pattern, -1)
	braceDepth := 0
	isNameStart := true
	for index, token := range tokens {
		rest := tokens[index+1:]
		character, _ := utf8.DecodeRuneInString(token)
		isNameEnd := len(rest) == 0 || rest[0] == "/"
		switch {
		case isPathSeparator(token, isFromFile):
			return buildError(token[1:], `is escaped by the \ before it; separate directories with /`)
		case isQuote(token) && isNameStart && (index == 0 || slices.ContainsFunc(rest, isQuote)):
			return buildError(token, "would be matched as part of the key; remove the quotes")
		case isInvisible(character):
			return buildError(token, "is invisible, and would be matched as part of the key; remove or retype it")
		case unicode.IsSpace(character) && (isNameStart || isNameEnd):
			return buildError(token, "would be matched at the start or end of a name; remove it")
		case token == "," && braceDepth == 0 && isNameStart:
			return buildError(token, "does not separate globs; give each glob its own rule")
		case token == "/" && index > 0 && tokens[index-1] == "/" && !urlScheme.MatchString(strings.Join(tokens[:index], "")):
			return buildError(token, "is repeated, and would match only a key with an empty name; remove it")
		case isNameStart && isDotComponent(tokens[index:], index == 0 || tokens[index-1] != "/"):
			return buildError(token, "would be matched as a name; write the path without . and ..")
		case token == "{":
			braceDepth++
			continue
		case token == "}" && braceDepth > 0:
			braceDepth--
		}
		isNameStart = token == "/" || token == "," && braceDepth > 0
	}
	return nil
}

// isDotComponent reports whether tokens start with the name "." or "..", other than the anchor "./".
func isDotComponent(tokens []string, allowsAnchor bool) bool {
	name, _, hasSeparator := strings.Cut(strings.Join(tokens[:min(len(tokens), len("../"))], ""), "/")
	return name == ".." || name == "." && (!allowsAnchor || !hasSeparator)
}

func isQuote(token string) bool { return strings.Contains(quoteCharacters, token) }

// isInvisible exempts the zero-width joiner and non-joiner, which several scripts need.
func isInvisible(character rune) bool {
	return character == '\u00a0' || unicode.IsControl(character) ||
		unicode.Is(unicode.Cf, character) && !unicode.Is(unicode.Join_Control, character)
}

// isPathSeparator reports whether token is an escape that is more likely a Windows path separator and a name's start.
func isPathSeparator(token string, isFromFile bool) bool {
	escaped, isEscaped := strings.CutPrefix(token, `\`)
	character, _ := utf8.DecodeRuneInString(escaped)
	isNameCharacter := unicode.IsLetter(character) || unicode.IsDigit(character) || character == '_'
	if isFromFile {
		return isEscaped && (isNameCharacter || character == '*' || character == '.')
	}
	return isEscaped && isNameCharacter && character < utf8.RuneSelf
}
