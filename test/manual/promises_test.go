package manual

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

var (
	// markup matches a link's brackets and target, emphasis, and the start of a comment.
	markup = regexp.MustCompile(`\]\([^)]*\)|\[|\*\*|//`)
	// promiseList matches the numbered list from the first promise to the end of the fourth's line.
	promiseList = regexp.MustCompile(`(?s)1\. No partial object.*?4\. [^\n]*`)
)

// extractPromises returns the words of the list of promises in text, separated by single spaces.
func extractPromises(text string) string {
	return strings.Join(strings.Fields(promiseList.FindString(markup.ReplaceAllString(text, ""))), " ")
}

func TestPromisesHaveOneWording(t *testing.T) {
	t.Parallel()
	expected := extractPromises(harness.CLI{Binary: binaryPath}.RunCommand(t.Context(), "--help").Stdout)
	require.NotEmpty(t, expected)
	for _, path := range []string{"README.md", "docs/guarantees.md", "api/hopcopy/v1/job.proto"} {
		content, err := os.ReadFile(filepath.Join(repositoryRoot, path))
		require.NoError(t, err)
		assert.Equal(t, expected, extractPromises(string(content)), path)
	}
}
