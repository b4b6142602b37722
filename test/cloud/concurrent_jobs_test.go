package cloud

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

func TestCopyOnATerminalAsksWhileAnotherJobIsActive(t *testing.T) {
	t.Parallel()
	f, _ := newThrottledFixture(t)
	f.startJob()
	arguments := []string{"cp", "s3://bucket/run42", "gs://bucket/other", "--max-cost", "500", "--detach"}
	declined := f.runOnTerminal("n", arguments...)
	require.Contains(t, declined.Stdout, "Quote for all 60 objects")
	require.Contains(t, declined.Stdout, "spend up to $500")
	require.Len(t, fetchDocument[harness.JobList](f, 0, "job", "list").Jobs, 1)

	attached := f.runOnTerminal("n", f.buildCopyArguments("--detach", "--compress", "off")...)
	require.Zero(t, attached.ExitCode, attached.Stdout)
	require.Zero(t, f.runOnTerminal("y", arguments...).ExitCode)
	require.Len(t, fetchDocument[harness.JobList](f, 0, "job", "list").Jobs, 2)
}

func TestJobsOfOtherWorkStoresAreVisibleWhileACoordinatorRuns(t *testing.T) {
	t.Parallel()
	f, _ := newThrottledFixture(t)
	f.runRclone("copy", f.joinPath("profile"), "gs:bucket/small")
	first := fetchDocument[harness.Job](f, 0, "cp", "gs://bucket/small", "s3://bucket/small", "--max-cost", "20")
	second := f.startJob()
	jobs := fetchDocument[harness.JobList](f, 0, "job", "list").Jobs
	require.Len(t, jobs, 2)
	require.Equal(t, []string{first.ID, second.ID}, []string{jobs[0].ID, jobs[1].ID})
	require.Equal(t, "done", f.getJob(first.ID).State)
	require.Contains(t, f.cli.RunCommand(f.ctx, "job", "resume", first.ID).Stderr, "is done")
}
