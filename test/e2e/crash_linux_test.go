package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/sizing"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/test/harness"
)

// setRegionColumn selects a copy of testdata/relay in which every region has value in the optional column.
func (f *fixture) setRegionColumn(column string, value float64) {
	directory := f.T.TempDir()
	require.NoError(f.T, os.CopyFS(directory, os.DirFS("testdata/relay")))
	path := filepath.Join(directory, "regions.csv")
	content, err := os.ReadFile(path)
	require.NoError(f.T, err)
	header, rows, _ := strings.Cut(string(content), "\n")
	rows = strings.ReplaceAll(rows, "\n", ","+harness.FormatNumber(value)+"\n")
	require.NoError(f.T, os.WriteFile(path, fmt.Appendf(nil, "%s,%s\n%s", header, column, rows), 0o644))
	f.CLI.Flags = []string{"--profile", directory}
}

// crashCluster kills the command and all nodes.
func (f *fixture) crashCluster(command *harness.Process) {
	require.NoError(f.T, command.Process.Kill())
	command.WaitForResult()
	require.NoError(f.T, f.CLI.KillCluster(f.Ctx))
}

func TestListingOutlastsFiveLeases(t *testing.T) {
	const size, listingDuration = 4 * units.MB, 5 * quote.DefaultLease
	f := newFixture(t)
	// The listing itself hashes a sentinel that is already present, at the destinations and then at the source.
	f.setRegionColumn("store_read_gbps", 2*0.9*8*float64(size)/1e9/listingDuration.Seconds())
	f.writeSourceFile("unchanged/present", generateBytes(int(size)))
	for _, destination := range f.destinations {
		require.NoError(t, os.CopyFS(destination, os.DirFS(f.source)))
	}
	f.writeSourceFile("absent", []byte("content"))
	startTime := time.Now()
	job := f.runCopy(0, "--max-cost", "0.002", "--publish-last", "present")
	f.requireDone(job)
	planIndex := slices.IndexFunc(job.Events, func(event harness.Event) bool { return event.Kind == "planned" })
	planTime, err := time.Parse(time.RFC3339Nano, job.Events[planIndex].Time)
	require.NoError(t, err)
	require.Greater(t, planTime.Sub(startTime), listingDuration)
	require.EqualValues(t, 1, job.Destinations[0].ObjectsNeeded)
	require.False(t, slices.ContainsFunc(job.Events, func(event harness.Event) bool {
		return strings.Contains(event.Kind, "lost")
	}), job.Events)
}

func TestListingResumesAfterACrash(t *testing.T) {
	const objectCount = 8000
	f := newFixture(t)
	f.destinations = f.destinations[:1]
	// The listing hashes the last key, a sentinel that is already present. At this read rate, that outlasts the test.
	f.writeSourceFile("unchanged/present", generateBytes(int(8*units.MB)))
	require.NoError(t, os.CopyFS(f.destinations[0], os.DirFS(f.source)))
	f.generateSource(units.MB, objectCount-1)
	f.setRegionColumn("store_read_gbps", 0.0002)
	flags := []string{"--max-cost", "1", "--publish-last", "present"}
	process := f.StartCommand(f.buildCopyArguments(flags...)...)
	var jobs []harness.Job
	f.WaitUntil("a part of the listing is committed", func() bool {
		if len(f.GetStatus().Nodes) > 0 {
			jobs = f.ListJobs()
		}
		return len(jobs) == 1 && jobs[0].ObjectsTotal > 0
	})
	f.crashCluster(process)
	require.Less(t, jobs[0].ObjectsTotal, int64(objectCount))

	f.setRegionColumn("store_read_gbps", 100)
	job := f.runCopy(0, flags...)
	f.requireDone(job)
	require.Equal(t, jobs[0].ID, job.ID)
	require.EqualValues(t, objectCount, job.ObjectsTotal)
	// A job that was interrupted may compare again after it has copied. It must be admitted on its first pass.
	planIndex := slices.IndexFunc(job.Events, func(event harness.Event) bool { return event.Kind == "planned" })
	require.Positive(t, planIndex)
	for _, event := range job.Events[:planIndex] {
		require.NotContains(t, []string{"relisting", "recovered"}, event.Kind)
	}
	segments, err := filepath.Glob(filepath.Join(f.CLI.StateDirectory, "work/.hopcopy/jobs/*/1/*.segment"))
	require.NoError(t, err)
	firstSegments := slices.DeleteFunc(segments, func(path string) bool {
		return strings.TrimLeft(filepath.Base(path), "0")[0] != '-'
	})
	require.Len(t, firstSegments, 1, "the committed part is listed once")
	require.NoDirExists(t, filepath.Join(f.CLI.StateDirectory, "work/.hopcopy/jobs", job.ID, "3"))
}

func TestCrashAfter95Of100PartsSendsOnlyTheRest(t *testing.T) {
	checkCrashWithinAnObject(t, "direct", 100, func(f *fixture, waitForDurableParts func(int64)) {
		// The link has 19 parts per second. Each step leaves about 5 s until the last part.
		require.NoError(t, f.CLI.ChangeLink(f.Ctx, sourceRegion, destinationRegions[0], "--rate-factor", "0.2"))
		waitForDurableParts(80)
		require.NoError(t, f.CLI.ChangeLink(f.Ctx, sourceRegion, destinationRegions[0], "--rate-factor", "0.05"))
		waitForDurableParts(95)
	})
}

func TestCrashWithinARelayedObjectSendsOnlyTheRest(t *testing.T) {
	checkCrashWithinAnObject(t, "multicast", 800, func(_ *fixture, waitForDurableParts func(int64)) {
		waitForDurableParts(601)
	})
}

func checkCrashWithinAnObject(
	t *testing.T, strategy string, partCount int64, waitForCrashPoint func(*fixture, func(int64)),
) {
	// The rates of testdata/relay select the smallest chunk, and in a directory each chunk is a part.
	const partSize = int64(sizing.MinChunkBytes)
	f := newFixture(t)
	f.destinations = f.destinations[:1]
	f.writeSourceFile("large", generateBytes(int(partCount*partSize)))
	process, job := f.startCopy("--max-cost", "1", "--strategy", strategy)
	waitForCrashPoint(f, func(durableCount int64) {
		f.WaitUntil(fmt.Sprint(durableCount, " parts are durable"), func() bool {
			job = f.GetJob(job.ID)
			return job.Destinations[0].BytesDelivered >= durableCount*partSize
		})
	})
	f.crashCluster(process)
	require.NoFileExists(t, filepath.Join(f.destinations[0], "large"))
	sumReceivedBytes := func() (total int64) {
		for _, link := range f.getInvoice(job).Links {
			if link.Dst == destinationRegions[0] {
				total += link.Bytes
			}
		}
		return total
	}
	receivedBytes := sumReceivedBytes()
	missingBytes := partCount*partSize - job.Destinations[0].BytesDelivered
	f.requireDone(f.RunJobCommand(0, "job", "wait", job.ID))
	require.Less(t, sumReceivedBytes()-receivedBytes, missingBytes+partCount*partSize/100, "no durable part is sent again")
}

func TestVMsOfAKilledCoordinatorExpireAndWerePrepaid(t *testing.T) {
	f := newFixture(t)
	f.generateSource(units.MB, 10)
	// The VMs are still booting when the coordinator dies, so it never hears from them.
	f.setRegionColumn("vm_boot_seconds", 3)
	f.StartCluster()
	job := f.runCopy(0, "--max-cost", "1", "--detach")
	f.WaitUntil("a VM is billed", func() bool { return f.getInvoice(job).VMUSD > 0 })
	require.True(t, f.CLI.SignalProcess(f.CLI.FindProcesses()["coordinator-1"], syscall.SIGKILL))
	f.WaitUntil("the gateways have started", func() bool { return len(f.CLI.FindProcesses()) > 2 })
	f.WaitUntil("only the emulator remains", func() bool { return len(f.CLI.FindProcesses()) == 1 })
	// Without its disk, the coordinator has no record of the VMs.
	require.NoError(t, os.RemoveAll(filepath.Join(f.CLI.StateDirectory, "coordinator-1")))
	billed := f.getInvoice(job).TotalUSD
	f.StartCluster()
	require.GreaterOrEqual(t, f.GetJob(job.ID).SpentUSD, billed)
	f.requireDone(f.RunJobCommand(0, "job", "wait", job.ID))
}

// A killed gateway keeps its descriptors until its sync returns, and an inherited lock would delay the emulator's
// restart.
func TestGatewaysDoNotInheritTheEmulatorsLock(t *testing.T) {
	f := newFixture(t)
	f.generateSource(20*units.MB, 10)
	process, _ := f.startCopy("--max-cost", "1", "--strategy", "direct")
	defer f.crashCluster(process)
	openFiles := listOpenFiles(t, f.findGateway(sourceRegion).PID)
	require.NotEmpty(t, openFiles)
	for path := range openFiles {
		require.NotContains(t, path, "run/emulator")
	}
}
