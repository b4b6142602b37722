package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/harness"
)

// startLongCopy starts a job of about ten seconds and returns while it is running.
func startLongCopy(t *testing.T) (*fixture, *harness.Process, harness.Job) {
	f := newFixture(t)
	f.generateSource(80*units.MB, 400)
	process, job := f.startCopy("--max-cost", "0.025")
	return f, process, job
}

func TestJobFinishesAfterGatewayIsKilled(t *testing.T) {
	for _, region := range []string{relayRegion, sourceRegion, destinationRegions[0]} {
		t.Run(region, func(t *testing.T) {
			f, process, _ := startLongCopy(t)
			require.NoError(t, syscall.Kill(f.findGateway(region).PID, syscall.SIGKILL))
			f.requireDone(f.WaitForJob(process, 0))
		})
	}
}

func TestSameCommandResumesAfterAllProcessesAreKilled(t *testing.T) {
	f, process, before := startLongCopy(t)
	nodes := f.GetStatus().Nodes
	require.NoError(t, process.Process.Kill())
	for _, node := range nodes {
		if node.PID > 0 {
			// A gateway may already have died with the emulator.
			_ = syscall.Kill(node.PID, syscall.SIGKILL)
		}
	}
	process.WaitForResult()
	f.WaitUntil("all processes have exited", func() bool { return len(f.GetStatus().Nodes) == 0 })
	inodes := f.readInodes()

	after := f.runCopy(0, "--max-cost", "0.025")
	f.requireDone(after)
	require.Equal(t, before.ID, after.ID)
	require.Subset(t, f.readInodes(), inodes)
}

func TestInterruptLeavesNoProcessAndKeepsProgress(t *testing.T) {
	f, process, before := startLongCopy(t)
	nodes := f.GetStatus().Nodes
	require.NoError(t, process.Process.Signal(os.Interrupt))
	result := process.WaitForResult()
	require.Equal(t, harness.ExitPaused, result.ExitCode)
	require.Contains(t, result.Stderr, "interrupted")
	require.Empty(t, f.GetStatus().Nodes)
	for _, node := range nodes {
		f.WaitUntil(node.ID+" has been reaped", func() bool { return node.PID == 0 || syscall.Kill(node.PID, 0) != nil })
	}
	f.requireDone(f.RunJobCommand(0, "job", "resume", before.ID))
}

func TestPausedJobReleasesGatewaysAndResumes(t *testing.T) {
	f, process, job := startLongCopy(t)
	f.StartCluster()
	paused := f.RunJobCommand(0, "job", "pause", job.ID)
	require.Equal(t, "paused", f.WaitForJob(process, 4).State)
	require.Len(t, f.GetStatus().Nodes, 2, "only the coordinator and the emulator remain")
	f.requireWithinCap(paused)
	f.requireDone(f.RunJobCommand(0, "job", "resume", job.ID))
}

func TestCancelRemovesStagedParts(t *testing.T) {
	f := newFixture(t)
	f.writeSourceFile("large", generateBytes(80e6))
	process, job := f.startCopy("--max-cost", "1")
	require.Equal(t, "canceled", f.RunJobCommand(0, "job", "cancel", job.ID).State)
	f.requireWithinCap(f.WaitForJob(process, 1))
	for _, destination := range f.destinations {
		require.NoError(t, filepath.Walk(destination, func(path string, info fs.FileInfo, err error) error {
			require.True(t, err != nil || info.IsDir() || info.Size() < 1024, "%s remains", path)
			return err
		}))
	}
}

func TestClusterUpReplacesAnEmulatorThatWasJustKilled(t *testing.T) {
	f := newFixture(t)
	previousPID := 0
	for range 5 {
		nodes := f.StartCluster().Nodes
		require.Len(t, nodes, 2)
		require.NotContains(t, []int{0, previousPID}, nodes[1].PID)
		previousPID = nodes[1].PID
		require.NoError(t, syscall.Kill(previousPID, syscall.SIGKILL))
	}
}

func TestClusterUpReplacesACoordinatorThatIsStillExiting(t *testing.T) {
	f := newFixture(t)
	lock := f.acquireLock("coordinator-1")
	process := f.StartCommand("cluster", "up", "--detach", "--coordinators", "3", "--json")
	f.WaitUntil("the other coordinators start", func() bool {
		_, err := os.Stat(filepath.Join(f.CLI.StateDirectory, "coordinator-3"))
		return err == nil
	})
	require.NoError(t, lock.Close())
	status, err := harness.DecodeResult[harness.Status](process.WaitForResult(), 0)
	require.NoError(t, err)
	require.Len(t, status.Nodes, 4)
}

func TestClusterUpReturnsOnceARestartedCoordinatorVotes(t *testing.T) {
	f := newFixture(t)
	nodes := f.StartCluster("--coordinators", "3").Nodes[:3]
	follower := nodes[slices.IndexFunc(nodes, func(node harness.Node) bool { return !node.Leader })]
	require.NoError(t, syscall.Kill(follower.PID, syscall.SIGKILL))
	require.Len(t, f.StartCluster().Nodes, 4)
	f.signalLeader(syscall.SIGKILL)
	require.Empty(t, f.ListJobs())
}

func TestGroupLeadsAfterACrashDuringItsFirstStart(t *testing.T) {
	f := newFixture(t)
	// etcd creates its log before the entry that adds the first member.
	directory := filepath.Join(f.CLI.StateDirectory, "coordinator-1/log-first/member")
	require.NoError(t, os.MkdirAll(directory, 0o700))
	log, err := wal.Create(zap.NewNop(), filepath.Join(directory, "wal"), nil)
	require.NoError(t, err)
	require.NoError(t, log.Close())
	require.Len(t, f.StartCluster("--coordinators", "3").Nodes, 4)
}
