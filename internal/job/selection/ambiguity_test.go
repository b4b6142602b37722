package selection

import (
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/unicode/norm"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

func TestAmbiguousGlobIsRejectedWithItsCause(t *testing.T) {
	for pattern, expected := range map[string]string{
		`"patient data/"`:       "remove the quotes",
		`'private/'`:            "remove the quotes",
		`“private/”`:            "remove the quotes",
		`lane2/"patient data"/`: "remove the quotes",
		`{a,"b c"}`:             "remove the quotes",
		`lane2\private`:         "separate directories with /",
		"\u202aprivate/":        "is invisible",
		"patient\u00a0data/":    "is invisible",
		"private/\tnote":        "is invisible",
		"private/ tmp/":         "start or end of a name",
		"private /":             "start or end of a name",
		"{private, tmp}/":       "start or end of a name",
		"private/,tmp/":         "its own rule",
		"run0//private/":        "is repeated",
		"private//":             "is repeated",
		"//run0/private/":       "is repeated",
		".//run0/private/":      "is repeated",
		"run0/./private/":       "without . and ..",
		"././run0/private/":     "without . and ..",
		"private/.":             "without . and ..",
		"../private/":           "without . and ..",
		"./.git/.../a./..b":     "",
		"{./a,./b}/":            "",
		"a/[/]b/[.]/c":          "",
		"patient data/":         "",
		"Smith, John/*.{a,b}":   "",
		"{a,b} c/d {e,f}":       "",
		"O'Brien's/'90s":        "",
		`["]a"/[ ]b\[1\]`:       "",
		"sample [#]3/a#b":       "",
		"می\u200cخواهم":         "",
	} {
		_, fileErr := ParseFilterFile(strings.NewReader("# title\n- " + pattern))
		ruleErr := Validate(&hopcopyv1.Selection{Rules: []*hopcopyv1.FilterRule{{Glob: pattern, Exclude: true}}})
		for _, err := range []error{fileErr, ruleErr, Validate(&hopcopyv1.Selection{PublishLast: []string{pattern}})} {
			if expected == "" {
				assert.NoError(t, err, pattern)
			} else {
				assert.ErrorContains(t, err, expected, pattern)
			}
		}
	}
	assert.ErrorContains(t, Validate(&hopcopyv1.Selection{PublishLast: []string{"Done\r"}}), "is invisible")
}

func TestCommentAndEscapedWildcardAreAmbiguousOnlyInAFile(t *testing.T) {
	for _, pattern := range []string{"sample #3", "private/# note", "*.log ; note", "#note", `private\*`, `a\Über`} {
		_, err := ParseFilterFile(strings.NewReader("\n- " + pattern))
		assert.ErrorContains(t, err, "line 2: glob", pattern)
		assert.NoError(t, Validate(&hopcopyv1.Selection{PublishLast: []string{pattern}}), pattern)
	}
}

func FuzzEscapedNameMatchesOnlyItself(f *testing.F) {
	for _, seed := range []string{`"a"`, " a ", "Müller", "Mu\u0308ller", `a\b*{c,d}`, "a\r", ",a", "\u202a", "`a`"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, name string) {
		if name == "" || strings.Contains(name, "/") || !utf8.ValidString(name) {
			return
		}
		selected := &hopcopyv1.Selection{Rules: []*hopcopyv1.FilterRule{{Glob: "/" + EscapeName(name)}}}
		require.NoError(t, Validate(selected))
		matcher, err := Compile(selected)
		require.NoError(t, err)
		for _, key := range []string{name, norm.NFC.String(name), norm.NFD.String(name)} {
			require.Equal(t, key == name, matcher.IsIncluded(key, false), "%+q", key)
		}
	})
}
