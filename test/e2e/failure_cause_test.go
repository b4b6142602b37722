package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

func TestEachDestinationReportsItsOwnCauseOfAFailedKey(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("run/key")
	require.NoError(t, os.MkdirAll(filepath.Join(f.destinations[0], "run/key/lane"), 0o755))
	require.NoError(t, os.MkdirAll(f.destinations[1], 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(f.destinations[1], "run"), nil, 0o644))
	f.StartCluster()
	job := f.runCopy(1, "--max-cost", "1")
	for index, expected := range []string{"the key is a directory", "a parent of the key is a file"} {
		report := harness.RequireDocument[struct{ Objects []struct{ Cause string } }](f, 0,
			"job", "report", job.ID, "--destination", f.destinations[index])
		require.Len(t, report.Objects, 1)
		require.Contains(t, report.Objects[0].Cause, expected)
		require.NotContains(t, report.Objects[0].Cause, f.destinations[1-index])
	}
}

func TestConflictAtSeveralDestinationsNamesEach(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("key")
	for _, destination := range f.destinations {
		require.NoError(t, os.MkdirAll(destination, 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(destination, "key"), []byte("partner"), 0o644))
	}
	job := f.runCopy(1, "--max-cost", "1", "--existing", "fail")
	require.Contains(t, job.Reason, "destinations 1, 2 have other content")
}
