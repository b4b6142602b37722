package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedJobReportsNoLossBesideTheReceiptsOfAnotherSource(t *testing.T) {
	f := newSingleDestinationFixture(t)
	f.StartCluster()
	flags := []string{"--max-cost", "1", "--publish-last", "DONE"}
	f.writeSourceKeys("week1/data", "week1/DONE")
	f.runCopy(0, flags...)
	require.NoError(t, os.Rename(f.source, f.source+"-moved"))
	f.source += "-moved"
	f.writeSourceKeys("week2/data", "week2/DONE")
	f.runCopy(0, flags...)

	require.NoError(t, os.Remove(filepath.Join(f.destinations[0], "week2/DONE")))
	require.NoError(t, os.MkdirAll(filepath.Join(f.destinations[0], "week3/data/partner"), 0o755))
	f.writeSourceKeys("week3/data", "week3/DONE")
	job := f.runCopy(1, flags...)
	require.Contains(t, job.Reason, `"week3/data"`)
	require.Empty(t, job.FindEvents("relisting"))
}
