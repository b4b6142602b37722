package model

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/model/oracle"
)

const (
	violationPrefix = "# violation: "
	historyPrefix   = "# history: "
	// maxReproductionCount bounds the runs of a history whose bug depends on the order of goroutines.
	maxReproductionCount = 100
)

// A knownBug is a history whose comments have regular expressions for its violation, and for the histories that
// can reach it.
type knownBug struct {
	name, text                       string
	violationPattern, historyPattern *regexp.Regexp
}

func readKnownBugs(t *testing.T) (bugs []knownBug) {
	paths, err := filepath.Glob("testdata/known-bugs/*.history")
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		text := string(content)
		require.Contains(t, text, violationPrefix, path)
		bugs = append(bugs,
			knownBug{filepath.Base(path), text, compileComment(text, violationPrefix), compileComment(text, historyPrefix)})
	}
	return bugs
}

// compileComment returns a pattern that matches anything if text lacks prefix.
func compileComment(text, prefix string) *regexp.Regexp {
	_, suffix, _ := strings.Cut(text, prefix)
	expression, _, _ := strings.Cut(suffix, "\n")
	return regexp.MustCompile(expression)
}

// findKnownBug returns "" if violation is new.
func findKnownBug(bugs []knownBug, text string, violation *oracle.Violation) (name string) {
	for _, bug := range bugs {
		if bug.violationPattern.MatchString(violation.Error()) && bug.historyPattern.MatchString(text) {
			return bug.name
		}
	}
	return ""
}

func TestKnownBugsStillOccur(t *testing.T) {
	for _, bug := range readKnownBugs(t) {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			for range maxReproductionCount {
				if violation := runText(t, bug.text, &Coverage{}); violation != nil {
					require.Regexp(t, bug.violationPattern, violation.Error())
					return
				}
			}
			t.Error("the history passes; remove its patterns, and move it to testdata")
		})
	}
}
