package e2e

import (
	"bufio"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommandReportsThatItWaitsForTheStartLock(t *testing.T) {
	f := newFixture(t)
	lock := f.acquireLock("start")
	command := exec.CommandContext(f.Ctx, f.CLI.Binary, "job", "list", "--state-dir", f.CLI.StateDirectory)
	stderr, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	line, err := bufio.NewReader(stderr).ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, line, "another command")
	require.NoError(t, lock.Close())
	require.NoError(t, command.Wait())
}

func TestSourceThatIsAnUnfinishedCopyCausesAWarning(t *testing.T) {
	f := newFixture(t)
	f.writeSourceFile(".hopcopy/owner.json", []byte(`{"format_version": 1, "job_id": "job-1"}`))
	result := f.RequireExitCode(0, f.buildCopyArguments("--max-cost", "1")...)
	require.Contains(t, result.Stderr, "destination of an unfinished job")
}
