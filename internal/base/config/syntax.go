package config

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"gopkg.in/ini.v1"
)

// Each line is blank, a comment, a section header or one assignment, and must match its pattern as a whole.
// So no text is ignored, and no value continues on another line. See journal/configuration-syntax.md.

const (
	spaceClass        = `[\t\p{Z}]`
	trailingComment   = `(?:` + spaceClass + `*#.*)?$`
	settingNameSyntax = `^(?:export` + spaceClass + `+)?([\w.]+)` + spaceClass + `*[=:]`
)

var (
	lineEndPattern = regexp.MustCompile(`\r\n|[\r\n\v\f\x{85}\x{2028}\x{2029}]`)
	headerPattern  = regexp.MustCompile(`^\[([^\]]+)\]` + trailingComment)

	settingPattern      = regexp.MustCompile(settingNameSyntax + `(.*)$`)
	doubleQuotedPattern = regexp.MustCompile(`^"((?:[^"\\]|\\.)*)"` + trailingComment)
	singleQuotedPattern = regexp.MustCompile(`^'([^']*)'` + trailingComment)
	commentStartPattern = regexp.MustCompile(spaceClass + `#`)
	escapePattern       = regexp.MustCompile(`\\.`)
	// variablePattern leaves a "$" before a digit, as in an amount.
	variablePattern = regexp.MustCompile(`\$[A-Z_{]`)
	// embeddedSettingPattern matches the name of a setting, after any separator or none.
	embeddedSettingPattern = regexp.MustCompile(
		`(?i:(hopcopy_\w+))` + spaceClass + `*=|(HOPCOPY_\w+)(?::|` + spaceClass + `)`,
	)
	strayDelimiterPattern = regexp.MustCompile(spaceClass + `;|;$`)

	quotedKeyValuePattern = regexp.MustCompile("^(?:\"[^\"]*\"|'[^']*'|`.*`|\"\"\".*\"\"\")$")
	inlineCommentPattern  = regexp.MustCompile(spaceClass + `[#;]`)

	valueEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`, `$`, `\$`, "\n", `\n`, "\r", `\r`)
)

// A scanner checks the lines of a file in order.
type scanner struct {
	settings map[string]string
	// settingLineIndexes is keyed like settings.
	settingLineIndexes map[string]int
	// unquotedValues holds the values of each section by key. A quoted value is empty here.
	unquotedValues map[string]map[string]string
	// sectionName is empty before the first header.
	sectionName string
}

// scanLine returns errors that name settings, sections and keys, but no value, because it may be a secret.
func (s *scanner) scanLine(lineIndex int, line string) error {
	switch line = strings.TrimSpace(line); {
	case line == "" || line[0] == '#' || line[0] == ';':
		return nil
	case line[0] == '[':
		return s.scanHeader(line)
	case s.sectionName == "":
		return s.scanSetting(lineIndex, line)
	}
	return s.scanKey(line)
}

func (s *scanner) scanHeader(line string) error {
	match := headerPattern.FindStringSubmatch(line)
	if match == nil {
		return errors.New("expected a [SECTION] header on a line of its own")
	}
	s.sectionName = match[1]
	if s.unquotedValues[s.sectionName] != nil || s.sectionName == ini.DefaultSection {
		return fmt.Errorf("the section name %.64q is repeated or reserved; rename it", s.sectionName)
	}
	s.unquotedValues[s.sectionName] = map[string]string{}
	return nil
}

func (s *scanner) scanSetting(lineIndex int, line string) error {
	match := settingPattern.FindStringSubmatch(line)
	if match == nil {
		return errors.New("expected NAME=value, a comment or a [SECTION] header")
	}
	name := match[1]
	if _, exists := s.settings[name]; exists {
		return fmt.Errorf("%.64s is set twice; keep one line, with commas between the items of a list", name)
	}
	value, err := parseValue(match[2])
	if err != nil {
		return fmt.Errorf("%.64s %w", name, err)
	}
	s.settings[name] = value
	s.settingLineIndexes[name] = lineIndex
	return nil
}

// parseValue parses the text after the delimiter of a setting. Its errors continue a sentence after the setting's name.
func parseValue(text string) (string, error) {
	trimmed := strings.TrimSpace(text)
	if match := singleQuotedPattern.FindStringSubmatch(trimmed); match != nil {
		return match[1], nil
	}
	if match := doubleQuotedPattern.FindStringSubmatch(trimmed); match != nil {
		return escapePattern.ReplaceAllStringFunc(match[1], decodeEscape), checkVariables(match[1])
	}
	value := strings.TrimSpace(commentStartPattern.Split(text, 2)[0])
	switch name := findEmbeddedSetting(value); {
	case name != "":
		return "", fmt.Errorf("shares its line with %.64s; put each setting on its own line, or quote the whole value", name)
	case strings.IndexAny(value, `"'`) == 0:
		return "", errors.New("lacks its closing quote, or has text after it; put each setting on its own line")
	case strayDelimiterPattern.MatchString(value):
		return "", errors.New(`has a ";" after its value; remove it, start a comment with "#", or quote the whole value`)
	}
	return strings.ReplaceAll(value, `\$`, "$"), checkVariables(value)
}

func decodeEscape(sequence string) string {
	switch sequence {
	case `\n`:
		return "\n"
	case `\r`:
		return "\r"
	}
	return sequence[1:]
}

func checkVariables(escapedValue string) error {
	if variablePattern.MatchString(escapePattern.ReplaceAllString(escapedValue, " ")) {
		return errors.New("refers to a variable; write out its value, or enclose it in single quotes")
	}
	return nil
}

// findEmbeddedSetting returns the name of the first setting in text, or "".
func findEmbeddedSetting(text string) string {
	if match := embeddedSettingPattern.FindStringSubmatch(text); match != nil {
		return match[1] + match[2]
	}
	return ""
}

// scanKey rejects what the INI parser would merge, drop or take for a part of a value.
func (s *scanner) scanKey(line string) error {
	key, value, hasDelimiter := strings.Cut(line, "=")
	key, value = strings.TrimSpace(key), strings.TrimSpace(value)
	if quotedKeyValuePattern.MatchString(value) {
		value = ""
	}
	_, isRepeated := s.unquotedValues[s.sectionName][key]
	switch name := findEmbeddedSetting(key + "=" + value); {
	case name != "":
		return fmt.Errorf("%.64s is inside a section; move it above the first [SECTION] header", name)
	case !hasDelimiter || key == "" || strings.ContainsAny(key, "\"`"):
		return errors.New("expected KEY = value, a comment or a [SECTION] header")
	case isRepeated:
		return fmt.Errorf("[%.64s] has several values of %.24q", s.sectionName, key)
	case inlineCommentPattern.MatchString(value):
		return fmt.Errorf("[%.64s] has a comment after the value of %.24q; move it to its own line, or quote the value",
			s.sectionName, key)
	case strings.IndexAny(value, "\"'`") == 0:
		return fmt.Errorf("[%.64s] has a value of %.24q that lacks its closing quote, or has text after it",
			s.sectionName, key)
	}
	s.unquotedValues[s.sectionName][key] = value
	return nil
}

// findEmbeddedKey returns the first of keys that an unquoted value assigns after a space or a semicolon, or "".
// An item of a comma-separated list, such as a tag, may have any name.
func findEmbeddedKey(value string, keys []string) string {
	for _, key := range keys {
		pattern := `(?:;` + spaceClass + `*|(?:^|[^,\t\p{Z}])` + spaceClass + `+)` + regexp.QuoteMeta(key) + spaceClass + `*=`
		if regexp.MustCompile(pattern).MatchString(value) {
			return key
		}
	}
	return ""
}

func formatSetting(name, value string) string { return name + `="` + valueEscaper.Replace(value) + `"` }

// quoteValue adds the quotes that the value of a key needs.
func quoteValue(value string) string {
	switch {
	case !strings.ContainsAny(value, " #;\"'") && findEmbeddedSetting(value) == "" || strings.Contains(value, "`"):
		return value // The INI writer quotes a value with a backtick.
	case strings.Contains(value, `"`):
		return "'" + value + "'"
	default:
		return `"` + value + `"`
	}
}
