package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSkipFailsAKeyWhoseConflictNoListingFinds(t *testing.T) {
	f := newSingleDestinationFixture(t)
	f.writeSourceKeys("pipe", "reads")
	require.NoError(t, os.MkdirAll(f.destinations[0], 0o755))
	require.NoError(t, syscall.Mkfifo(filepath.Join(f.destinations[0], "pipe"), 0o644))
	job := f.runCopy(1, "--max-cost", "1", "--existing", "skip")
	require.Equal(t, "failed", f.getStatuses(job, 0)["pipe"])
	require.LessOrEqual(t, len(job.FindEvents("relisting")), 2)
}
