package manual

import (
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	knownIssueLink = regexp.MustCompile(`(?m)^\| \[\d+\]\(journal/bug-(\d{3})-`)
	knownBugTest   = regexp.MustCompile(`(?m)^func TestKnownBug(\d{3})`)
)

func TestEachKnownIssueHasAnExpectedFailureTest(t *testing.T) {
	t.Parallel()
	repository := os.DirFS("../..")
	collectNumbers := func(path string, pattern *regexp.Regexp, numbers map[string]bool) {
		content, err := fs.ReadFile(repository, path)
		require.NoError(t, err)
		for _, match := range pattern.FindAllSubmatch(content, -1) {
			numbers[string(match[1])] = true
		}
	}
	listed, tested := map[string]bool{}, map[string]bool{}
	collectNumbers("README.md", knownIssueLink, listed)
	for _, root := range []string{"internal", "test"} {
		require.NoError(t, fs.WalkDir(repository, root, func(path string, _ fs.DirEntry, err error) error {
			if strings.HasSuffix(path, "_test.go") {
				collectNumbers(path, knownBugTest, tested)
			}
			return err
		}))
	}
	require.Equal(t, slices.Sorted(maps.Keys(tested)), slices.Sorted(maps.Keys(listed)))
}
