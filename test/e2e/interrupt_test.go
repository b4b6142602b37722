package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestUnrelatedCopyDoesNotContinueAStoppedJob(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			f := newFixture(t)
			f.generateSource(80*units.MB, 100)
			process, stopped := f.startCopy("--max-cost", "1")
			require.NoError(t, process.Process.Signal(signal))
			require.NotZero(t, process.WaitForResult().ExitCode)

			f.RunJobCommand(0, "cp", sourceRegion+"="+t.TempDir(), relayRegion+"="+t.TempDir(),
				"--max-cost", "1")
			stopped = f.RunJobCommand(harness.ExitPaused, "job", "wait", stopped.ID)
			require.Less(t, stopped.Destinations[0].BytesVerified, stopped.BytesTotal)
		})
	}
}

func TestJobOfAStoppedClusterCanBePaused(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("a")
	f.StartCluster()
	require.NoError(t, f.CLI.ChangeLink(f.Ctx, sourceRegion, destinationRegions[0], "--rate-factor", "0.001"))
	f.writeSourceFile("large", generateBytes(80e6))
	id := f.runCopy(0, "--max-cost", "1", "--detach").ID
	require.NoError(t, f.CLI.StopCluster())
	require.Equal(t, "paused", f.RunJobCommand(0, "job", "pause", id).State)
}

func TestSignalEndsTheReadOfAList(t *testing.T) {
	f := newFixture(t)
	path := filepath.Join(t.TempDir(), "list")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	process := f.StartCommand(f.buildCopyArguments("--max-cost", "1", "--files-from", path)...)
	writer, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, process.Process.Signal(os.Interrupt))
	require.Contains(t, process.WaitForResult().Stderr, "interrupt")
}

func TestEndlessBlankListIsRefused(t *testing.T) {
	f := newFixture(t)
	arguments := f.buildCopyArguments("--max-cost", "1", "--files-from", "/dev/zero")
	failure := harness.RequireDocument[struct{ Error string }](f, 2, arguments...)
	require.Contains(t, failure.Error, "blank lines")
}
