package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

func TestChangesWhileAJobIsStoppedAreCopied(t *testing.T) {
	for name, stopJob := range map[string]func(*fixture, *harness.Process, harness.Job){
		"pause": func(f *fixture, _ *harness.Process, job harness.Job) {
			f.RunJobCommand(0, "job", "pause", job.ID)
		},
		"interrupt": func(f *fixture, process *harness.Process, _ harness.Job) {
			require.NoError(f.T, process.Process.Signal(os.Interrupt))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.writeSourceFile("deleted", []byte("content"))
			f.writeSourceFile("edited", []byte("before"))
			f.runCopy(0, "--max-cost", "1")
			f.writeSourceFile("large", generateBytes(40e6))
			// startCopy expects a cluster without other jobs.
			f.CLI.StateDirectory += "-second"
			process, before := f.startCopy("--max-cost", "1")
			stopJob(f, process, before)
			require.NotZero(t, process.WaitForResult().ExitCode)

			require.NoError(t, os.Remove(filepath.Join(f.destinations[0], "deleted")))
			f.writeSourceFile("edited", []byte("after"))
			f.writeSourceFile("added", []byte("content"))
			after := f.runCopy(0, "--max-cost", "1")
			require.Equal(t, before.ID, after.ID)
			f.requireDone(after)
			require.EqualValues(t, 4, after.Destinations[0].ObjectsNeeded)
			report := f.RunCommand("job", "report", after.ID, "--format", "csv",
				"--destination", destinationRegions[0])
			require.Contains(t, report.Stdout, "copied")
			require.NotContains(t, report.Stdout, "unchanged")
		})
	}
}

func TestCapBelowTheListingCostStatesASufficientCap(t *testing.T) {
	f := newFixture(t)
	f.writeSourceFile("object", generateBytes(12e6))
	refused := f.runCopy(3, "--max-cost", "0.0000001")
	require.Zero(t, refused.SpentUSD)
	f.requireDone(f.runCopy(0, "--max-cost", harness.FormatNumber(refused.RequiredCostUSD)))
}
