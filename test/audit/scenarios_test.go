//go:build linux

package audit

import (
	"os"
	"os/signal"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestConcurrentJobsSurviveFaults(t *testing.T) {
	c := newCluster(t, 4)
	c.startNodes(3)
	// The floors leave VMs for the other jobs. The fifth job exceeds the quota and must wait.
	transfers := []*transfer{
		c.newTransfer("multicast", 40e6, "--min-gbps", "0.005"),
		c.newTransfer("unicast", 20e6, "--min-gbps", "0.003", "--strategy", "unicast", "--deny-region", offshoreRegion),
		c.newTransfer("direct", 20e6, "--min-gbps", "0.003", "--strategy", "direct", "--compress", "off"),
		c.newTransfer("canceled", 60e6, "--min-gbps", "0.003"),
		c.newTransfer("queued", 20e6),
	}
	for _, x := range transfers {
		x.submitJob()
	}
	transfers[0].waitForProgress(0.1)
	c.setLink("*", "*", "--corrupt", "5")
	c.signalNode(syscall.SIGKILL, matchRegions(sourceRegion))
	c.signalNode(syscall.SIGKILL, isLeader)
	c.startNodes(3)
	transfers[0].waitForProgress(0.3)
	c.freezeNode(matchRegions(destinationRegions...))
	c.freezeNode(isLeader)
	canceled := transfers[3]
	assert.Equal(t, "canceled", canceled.runJobCommand("job", "cancel", canceled.latestJob.Load().ID).State)
	canceled.checkCleanup()
	transfers[2].runJobCommand("job", "pause", transfers[2].latestJob.Load().ID)
	c.signalNode(syscall.SIGKILL, matchRegions(relayRegion, offshoreRegion))
	c.signalNode(syscall.SIGKILL, matchRegions(destinationRegions...))
	for _, index := range []int{2, 0, 1, 4} {
		transfers[index].completeJob()
	}
}

func TestIncrementalJobsOverwriteWhileNodesDie(t *testing.T) {
	runIncrementalJobs(newCluster(t, 2))
}

func TestIncrementalJobsOverwriteBucketsWhileNodesDie(t *testing.T) {
	runIncrementalJobs(newBucketCluster(t))
}

func TestIncrementalJobsReadABucketWhileNodesDie(t *testing.T) {
	c := newCluster(t, 2)
	if err := bucketserver.CheckRclone(); err != nil {
		t.Skip(err)
	}
	c.startBucketServer(bucketserver.Schemes[*seed%uint64(len(bucketserver.Schemes))], sourceRegion)
	c.startFlags = []string{"--work-store", c.createBucket(c.bucketServers[sourceRegion], "work").location}
	runIncrementalJobs(c)
}

func runIncrementalJobs(c *cluster) {
	c.startNodes(3)
	x := c.newTransfer("weekly", 60e6)
	x.submitJob()
	x.completeJob()
	faults := c.listNodeFaults()
	for faultIndexes := range slices.Chunk(c.random.Perm(len(faults)), 3) {
		x.source.prepareNextWeek()
		x.submitJob()
		for step, faultIndex := range faultIndexes {
			x.waitForProgress(0.25 * (float64(step) + c.random.Float64()))
			faults[faultIndex]()
		}
		x.completeJob()
	}
	x.submitJob()
	for _, destination := range x.completeJob().Destinations {
		assert.Zero(c.T, destination.ObjectsNeeded, "an unchanged rerun sends objects to %s", destination.Region)
	}
}

func TestCanceledOverwriteVerifies(t *testing.T) {
	runCanceledOverwrite(newCluster(t, 2))
}

func TestCanceledOverwriteOfBucketsVerifies(t *testing.T) {
	runCanceledOverwrite(newBucketCluster(t))
}

func runCanceledOverwrite(c *cluster) {
	c.startNodes(1)
	x := c.newTransfer("overwritten", 50e6, "--compress", "off")
	x.submitJob()
	x.completeJob()
	x.source.prepareNextWeek()
	job := x.submitJob()
	x.waitForProgress(0.05 + 0.25*c.random.Float64())
	// The open segments of a dead source gateway get no receipts, and the frozen gateway resumes after the cancel.
	frozenPID := c.signalNode(syscall.SIGSTOP, matchRegions(destinationRegions...))
	c.signalNode(syscall.SIGKILL, matchRegions(sourceRegion))
	require.Equal(c.T, "canceled", x.runJobCommand("job", "cancel", job.ID).State)
	c.CLI.SignalProcess(frozenPID, syscall.SIGCONT)
	x.checkCleanup()
	x.verifyIncompleteCopies()

	// No later job can write a receipt for a key that the source no longer has.
	x.source.deleteFiles(slices.DeleteFunc(x.source.listEditableKeys(), func(string) bool {
		return c.random.IntN(2) == 0
	}))
	x.source.prepareNextWeek()
	x.submitJob()
	x.completeJob()
}

func TestLowestAcceptedCapHoldsUnderFaults(t *testing.T) {
	c := newCluster(t, 2)
	c.startNodes(3)
	x := c.newTransfer("tight", 40e6, "--compress", "off")
	x.maxCostUSD = 0.002
	x.submitJob()
	require.Equal(t, "refused", x.waitForJob().State)
	faults := append(c.listNodeFaults(),
		func() { c.signalNode(syscall.SIGKILL, matchRegions(relayRegion, offshoreRegion)) },
		func() { c.setLink("*", "*", "--corrupt", "20") })
	for step, faultIndex := range c.random.Perm(len(faults))[:4] {
		// Each stated cap is the lowest that is accepted, so the next fault again has no slack.
		if job := x.runJobCommand("job", "status", x.latestJob.Load().ID); job.State == "refused" || job.State == "paused" {
			x.maxCostUSD = max(x.maxCostUSD, job.RequiredCostUSD)
			x.submitJob()
		}
		x.waitForProgress(0.24 * (float64(step) + c.random.Float64()))
		require.NotEqual(t, "refused", x.latestJob.Load().State, "state under the stated cap of $%v", x.maxCostUSD)
		faults[faultIndex]()
	}
	job := x.completeJob()
	assert.Greater(t, job.SpentUSD, 0.8*job.MaxCostUSD, "the cap is too high to be tested")
}

func TestSourceChangesDuringTheCopy(t *testing.T) {
	c := newCluster(t, 2)
	c.startNodes(1)
	x := c.newTransfer("edited", 80e6)
	x.submitJob()
	x.waitForProgress(0.1)
	x.source.editFiles(0.3)
	c.signalNode(syscall.SIGKILL, matchRegions(sourceRegion))
	failed := x.finishJob()
	require.Equal(t, "failed", failed.State)
	assert.Positive(t, failed.ObjectsFailed)
	x.runCommand("job", "report", failed.ID, "--format", "jsonl")
	x.checkCleanup()
	c.RequireExitCode(1, "verify", x.getPath(westRegion))

	// A job that is paused during the edits must deliver them too.
	x.source.prepareNextWeek()
	job := x.submitJob()
	x.waitForProgress(0.2)
	require.Equal(t, "paused", x.runJobCommand("job", "pause", job.ID).State)
	listedKeys := x.source.listEditableKeys()
	x.source.editFiles(0.3)
	deletedKeys := slices.DeleteFunc(listedKeys, func(key string) bool { return x.source.digests[key] != "" })
	assert.Equal(t, job.ID, x.submitJob().ID)
	resumed := x.finishJob()
	// Only an object that was deleted before its copy may fail, which withholds the sentinel.
	report := harness.RequireDocument[struct{ Objects []reportRow }](c, 0, "job", "report", job.ID)
	for _, row := range report.Objects {
		if row.Status == "failed" {
			assert.Contains(t, deletedKeys, row.Key)
		}
	}
	for _, region := range destinationRegions {
		copies, err := newDirectoryStore(x.getPath(region)).scanObjects()
		require.NoError(t, err)
		for key, digest := range x.source.digests {
			isWithheld := key == sentinelKey && resumed.ObjectsFailed > 0
			assert.Equal(t, !isWithheld, digest == copies[key].Digest, "%q in %s", key, region)
		}
	}
	x.waitForScans()
	x.submitJob()
	x.completeJob()
}

func TestSentinelWaitsForALaggingDestination(t *testing.T) {
	const cutDuration = 8 * time.Second
	c := newCluster(t, 2)
	c.startNodes(1)
	x := c.newTransfer("lagging", 20e6, "--strategy", "direct")
	x.submitJob()
	x.waitForProgress(0.5 + 0.3*c.random.Float64())
	c.setLink(sourceRegion, eastRegion, "--cut")
	time.Sleep(cutDuration)
	c.signalNode(syscall.SIGKILL, isLeader)
	c.startNodes(1)
	c.setLink("*", "*", "--heal")
	x.waitForProgress(0.98)
	c.signalNode(syscall.SIGKILL, matchRegions(eastRegion))
	c.signalNode(syscall.SIGKILL, matchRegions(sourceRegion))
	x.completeJob()
}

func TestReplansKeepTheCapAndAvoidADeniedRegion(t *testing.T) {
	c := newCluster(t, 2)
	c.startNodes(1)
	x := c.newTransfer("resident", 50e6, "--deny-region", offshoreRegion, "--compress", "off")
	x.maxCostUSD = 0.004
	x.submitJob()
	refused := x.waitForJob()
	require.Equal(t, "refused", refused.State)
	assert.Empty(t, (&directoryScanner{root: x.getPath(westRegion)}).scanFiles(t), "objects of a refused job")

	x.maxCostUSD = refused.RequiredCostUSD
	x.submitJob()
	x.waitForProgress(0.1 + 0.2*c.random.Float64())
	// Only the denied region could now finish the job under its cap.
	c.setLink(sourceRegion, relayRegion, "--cut")
	c.setLink(spareRegion, relayRegion, "--cut")
	paused := x.waitForJob()
	require.Equal(t, "paused", paused.State, paused.Reason)
	invoice := c.RequireExitCode(0, "cluster", "invoice", "--job", paused.ID, "--json")
	c.killAllNodes()
	c.startNodes(1)
	c.RequireExitCode(0, "cp", "--dry-run", "--max-cost", "0.1", sourceRegion+"="+x.source.root,
		westRegion+"="+t.TempDir()) // The new leader rents VMs for another job meanwhile.
	assert.JSONEq(t, invoice.Stdout, c.RequireExitCode(0, "cluster", "invoice", "--job", paused.ID, "--json").Stdout,
		"invoice of a paused job")

	x.maxCostUSD = 2 * paused.RequiredCostUSD
	x.runJobCommand("job", "resume", paused.ID, "--detach", "--max-cost", harness.FormatNumber(x.maxCostUSD))
	assert.Equal(t, paused.ID, x.completeJob().ID)
}

func TestInterruptedCommandContinuesItsJob(t *testing.T) {
	c := newCluster(t, 2)
	x := c.newTransfer("interrupted", 80e6, c.profileFlags...)
	destination := &directoryScanner{root: x.getPath(westRegion)}
	// A command inherits an ignored SIGHUP, as under nohup, but not a handled one.
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)
	for _, signal := range []os.Signal{syscall.SIGKILL, syscall.SIGINT, syscall.SIGHUP} {
		fileCount := len(destination.scanFiles(t))
		process := c.StartCommand(x.buildCopyCommand()...)
		x.waitUntil("a new object", func() bool { return len(destination.scanFiles(t)) > fileCount })
		time.Sleep(time.Duration(c.random.IntN(1500)) * time.Millisecond)
		c.logFault("cp: %v", signal)
		require.NoError(t, process.Process.Signal(signal))
		assert.NotZero(t, process.WaitForResult().ExitCode)
		x.waitUntil("the end of the temporary cluster", func() bool { return len(c.CLI.FindProcesses()) == 0 })
	}
	job := x.runJobCommand(x.buildCopyCommand()...)
	x.latestJob.Store(&job)
	x.completeJob()
	list, err := harness.FetchDocument[harness.JobList](c.Ctx, c.CLI, "job", "list")
	require.NoError(t, err)
	assert.Len(t, list.Jobs, 1)
}
