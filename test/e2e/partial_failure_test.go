package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

func TestDryRunFailsAKeyOnlyAtTheDestinationsThatRejectIt(t *testing.T) {
	f := newFixture(t)
	f.StartCluster()
	f.writeSourceKeys("edited")
	f.runCopy(0, "--max-cost", "1")
	f.editCopy("edited", "partner")
	f.writeSourceKeys("blocked", "blocked-twice")
	for _, path := range []string{
		filepath.Join(f.destinations[0], "blocked"),
		filepath.Join(f.destinations[0], "blocked-twice"), filepath.Join(f.destinations[1], "blocked-twice"),
	} {
		require.NoError(t, os.MkdirAll(filepath.Join(path, "child"), 0o755))
	}
	job := f.runCopy(1, "--max-cost", "1", "--existing", "fail", "--dry-run")
	require.EqualValues(t, 3, job.ObjectsFailed)
	type causeReport struct{ Objects []struct{ Cause string } }
	objects := harness.RequireDocument[causeReport](f, 0, "job", "report", job.ID, "--destination",
		destinationRegions[0]).Objects
	require.Contains(t, objects[0].Cause, "the key is a directory")
	require.Equal(t, map[string]string{"edited": "failed", "blocked": "failed", "blocked-twice": "failed"},
		f.getStatuses(job, 0))
	require.Equal(t, map[string]string{"edited": "unchanged", "blocked": "pending", "blocked-twice": "failed"},
		f.getStatuses(job, 1))
}

func TestEditedOriginalDoesNotFailAtAnotherDestination(t *testing.T) {
	f := newFixture(t)
	original, copied := f.copyOriginals()
	other := destinationRegions[1] + "=" + f.destinations[1]
	f.copyLocations(0, copied, other)
	f.writeSourceFile("run/first", []byte("new"))
	for _, flags := range [][]string{{"--dry-run"}, nil} {
		job := f.copyLocations(1, append([]string{copied, original, other}, flags...)...)
		require.EqualValues(t, 1, job.ObjectsFailed)
		require.Equal(t, "unchanged", f.getStatuses(job, 1)["run/first"])
		requireContent(t, "new", f.source, "run/first")
	}
}
