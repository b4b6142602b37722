package selection

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

// maxFilterBytes bounds a filter file, whose rules every source and destination gateway receives.
const maxFilterBytes = 256 << 10

// ParseFilterFile reads one rule from each line: "+ GLOB" includes and "- GLOB" excludes.
// It skips blank lines and those that start with "#" or ";". A byte-order mark selects UTF-8 or UTF-16.
// ValidateDelivery checks the syntax and the order of the globs.
func ParseFilterFile(input io.Reader) (*hopcopyv1.Selection, error) {
	content, err := io.ReadAll(
		io.LimitReader(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), maxFilterBytes+1),
	)
	if err != nil {
		return nil, err
	}
	if len(content) > maxFilterBytes {
		return nil, fmt.Errorf("the file exceeds the limit of %d bytes", maxFilterBytes)
	}
	parsed := &hopcopyv1.Selection{}
	for index, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content)), "\n") {
		// Each of several concatenated files may start with a byte-order mark.
		line = strings.TrimSpace(strings.TrimPrefix(line, "\ufeff"))
		if line == "" || line[0] == '#' || line[0] == ';' {
			continue
		}
		rule, err := ParseFilterRule(line)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", index+1, err)
		}
		parsed.Rules = append(parsed.Rules, rule)
	}
	if len(parsed.Rules) == 0 {
		return nil, errors.New("the file has no rules")
	}
	return parsed, nil
}

// ParseFilterRule parses "+ GLOB" or "- GLOB". It ignores the spaces around the glob.
func ParseFilterRule(text string) (*hopcopyv1.FilterRule, error) {
	text = strings.TrimSpace(text)
	if len(text) <= 2 || text[0] != '+' && text[0] != '-' || text[1] != ' ' && text[1] != '\t' || !utf8.ValidString(text) {
		return nil, fmt.Errorf(`found %.80q, expected "+ GLOB" or "- GLOB" in UTF-8`, text)
	}
	pattern := strings.TrimSpace(text[2:])
	return &hopcopyv1.FilterRule{Glob: pattern, Exclude: text[0] == '-'}, checkAmbiguity(pattern, true)
}
