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
	// maxReproductionCount bounds the runs of a history whose bug depends on the order of goroutines.
	maxReproductionCount = 100
)

// A knownBug is a history whose first line has a regular expression for its violation.
type knownBug struct {
	name, text string
	pattern    *regexp.Regexp
}

func readKnownBugs(t *testing.T) (bugs []knownBug) {
	paths, err := filepath.Glob("testdata/known-bugs/*.history")
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		firstLine, _, _ := strings.Cut(string(content), "\n")
		expression, hasPrefix := strings.CutPrefix(firstLine, violationPrefix)
		require.True(t, hasPrefix, "%s must start with %q", path, violationPrefix)
		bugs = append(bugs, knownBug{filepath.Base(path), string(content), regexp.MustCompile(expression)})
	}
	return bugs
}

// findKnownBug returns "" if violation is new.
func findKnownBug(bugs []knownBug, violation *oracle.Violation) (name string) {
	for _, bug := range bugs {
		if bug.pattern.MatchString(violation.Error()) {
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
					require.Regexp(t, bug.pattern, violation.Error())
					return
				}
			}
			t.Error("the history passes; remove its first line, and move it to testdata")
		})
	}
}
