package harness

import (
	"context"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// TestTimeout only ends a hung test.
	TestTimeout  = 4 * time.Minute
	logTailBytes = 4000
)

// NewTestContext returns a context that ends after TestTimeout. Unlike t.Context, it outlives later cleanups.
func NewTestContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), TestTimeout)
	t.Cleanup(cancel)
	return ctx
}

// WaitUntil polls condition until it is true. It fails the test if ctx ends first.
func WaitUntil(
	ctx context.Context, t *testing.T, pollInterval time.Duration, description string, condition func() bool,
) {
	t.Helper()
	for !condition() {
		require.NoError(t, ctx.Err(), "waiting until %s", description)
		time.Sleep(pollInterval)
	}
}

// PrintLogOnFailure adds the end of the file at path to the output of a failed test.
func PrintLogOnFailure(t *testing.T, label, path string) {
	if t.Failed() {
		content, _ := os.ReadFile(path)
		t.Logf("%s:\n%s", label, content[max(0, len(content)-logTailBytes):])
	}
}

// SkipWithoutPrograms skips the test unless each of names is on PATH.
func SkipWithoutPrograms(t *testing.T, names ...string) {
	t.Helper()
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil {
			t.Skip(err)
		}
	}
}
