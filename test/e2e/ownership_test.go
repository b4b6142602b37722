package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

// addCluster returns a fixture with its own state directory and source, whose only destination is the given one.
func (f *fixture) addCluster(destination string) *fixture {
	other := *f
	other.CLI.StateDirectory = filepath.Join(f.T.TempDir(), "state")
	other.source = f.T.TempDir()
	other.destinations = []string{destination}
	f.T.Cleanup(func() { require.NoError(f.T, other.CLI.StopCluster()) })
	return &other
}

func (f *fixture) changeRegionLinks(region, flag string) {
	require.NoError(f.T, f.CLI.ChangeLink(f.Ctx, region, "*", flag))
	require.NoError(f.T, f.CLI.ChangeLink(f.Ctx, "*", region, flag))
}

func (f *fixture) waitUntilExists(path string) {
	f.WaitUntil(path+" exists", func() bool {
		_, err := os.Stat(path)
		return err == nil
	})
}

func TestJobOwnsItsSubtreeFromBeforeItCompares(t *testing.T) {
	f := newFixture(t)
	f.destinations[0] = filepath.Join(f.destinations[0], "copy")
	f.writeSourceKeys("nested/shared")
	f.StartCluster()
	f.runCopy(0, "--max-cost", "1")
	f.writeSourceKeys("added")

	// The listing waits for the second destination's inventory, after it has compared the first.
	for _, region := range []string{sourceRegion, relayRegion, destinationRegions[0]} {
		require.NoError(f.T, f.CLI.ChangeLink(f.Ctx, region, destinationRegions[1], "--cut"))
	}
	job := f.runCopy(0, "--max-cost", "1", "--detach")
	f.waitUntilExists(filepath.Join(f.destinations[0], ".hopcopy/owner.json"))
	for path, key := range map[string]string{".": "nested/shared", "nested": "shared", "..": "copy/nested/shared"} {
		other := f.addCluster(filepath.Join(f.destinations[0], path))
		other.writeSourceFile(key, []byte("from another cluster"))
		require.Contains(t, other.runCopy(1, "--max-cost", "1").Reason, job.ID, path)
	}
	f.changeRegionLinks(destinationRegions[1], "--heal")
	f.requireDone(f.RunJobCommand(0, "job", "wait", job.ID))
}

func TestBucketsOfOneNameOnTwoServersAreDifferentWorkStores(t *testing.T) {
	f := newFixture(t)
	other := f.addCluster(f.destinations[0])
	for _, cluster := range []*fixture{f, other} {
		server, _ := f.startBucketServer("s3", "source")
		cluster.CLI.Environment = server.ListEnvironment()
		cluster.writeSourceKeys("first")
	}
	f.StartCluster("--work-store", "s3://data/work")
	f.runCopy(0, "--max-cost", "1")
	f.writeSourceKeys("added")
	// The listing claims the first destination, and waits for the second.
	for _, region := range []string{sourceRegion, relayRegion, destinationRegions[0]} {
		require.NoError(t, f.CLI.ChangeLink(f.Ctx, region, destinationRegions[1], "--cut"))
	}
	job := f.runCopy(0, "--max-cost", "1", "--detach")
	f.waitUntilExists(filepath.Join(f.destinations[0], ".hopcopy/owner.json"))

	require.NoError(t, os.Mkdir(other.CLI.StateDirectory, 0o700))
	authorityPath := filepath.Join(other.CLI.StateDirectory, "authority.pem")
	require.NoError(t, os.WriteFile(authorityPath, f.readStateFile("authority.pem"), 0o600))
	other.StartCluster("--work-store", "s3://data/work")
	require.Contains(t, other.runCopy(1, "--max-cost", "1").Reason, job.ID)

	require.NoError(t, other.CLI.StopCluster())
	other.CLI.Environment = f.CLI.Environment
	rejected := other.CLI.RunCommand(f.Ctx, "job", "list")
	require.Equal(t, 2, rejected.ExitCode)
	require.Contains(t, rejected.Stderr, "this environment names")
}

func TestRefusedJobReleasesItsDestinations(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("first")
	f.runCopy(0, "--max-cost", "1")
	f.writeSourceFile("second", generateBytes(1_000_000))
	f.runCopy(harness.ExitRefused, "--max-cost", "1", "--min-gbps", "100")
	for _, destination := range f.destinations {
		require.NoFileExists(t, filepath.Join(destination, ".hopcopy/owner.json"))
		require.True(t, harness.RequireDocument[verification](f, 0, "verify", destination).Complete)
	}
}

func TestNextJobCleansUpAfterACancelThatCouldNotReachTheDestination(t *testing.T) {
	f := newFixture(t)
	path := f.writeSourceFile("large", generateBytes(30_000_000))
	f.startSlowCluster()
	process, canceled := f.startCopy("--max-cost", "1", "--retry-for", "10s")
	ownerPath := filepath.Join(f.destinations[1], ".hopcopy/owner.json")
	f.waitUntilExists(ownerPath)
	f.changeRegionLinks(destinationRegions[1], "--cut")
	f.RunCommand("job", "cancel", canceled.ID)
	require.Equal(t, "canceled", f.WaitForJob(process, 1).State)
	require.FileExists(t, ownerPath)
	f.changeRegionLinks(destinationRegions[1], "--heal")

	// The cluster must not need the record of the canceled job, which expires after 397 days.
	owner, err := os.ReadFile(ownerPath)
	require.NoError(t, err)
	expiredOwner := bytes.ReplaceAll(owner, []byte(canceled.ID), []byte("job-expired"))
	claimTime := `"claim_time": "` + time.Now().AddDate(0, 0, -398).Format(time.RFC3339) + `"`
	expiredOwner = regexp.MustCompile(`"claim_time": ?"[^"]*"`).ReplaceAll(expiredOwner, []byte(claimTime))
	require.NoError(t, os.WriteFile(filepath.Join(f.destinations[0], ".hopcopy/owner.json"), expiredOwner, 0o644))

	require.NoError(t, os.Truncate(path, 1000))
	f.requireDone(f.runCopy(0, "--max-cost", "1"))
	staged, err := os.ReadDir(filepath.Join(f.destinations[1], ".hopcopy/staging"))
	require.NoError(t, err)
	require.Empty(t, staged)
}

func TestSourceThatIsEmptyAtResumeFailsTheUncopiedObjects(t *testing.T) {
	f := newFixture(t)
	f.writeSamples(30, 1_000_000)
	f.startSlowCluster()
	process, job := f.startCopy("--max-cost", "1")
	f.RunCommand("job", "pause", job.ID)
	f.WaitForJob(process, harness.ExitPaused)
	require.NoError(t, os.Rename(f.source, f.source+".unmounted"))
	require.NoError(t, os.Mkdir(f.source, 0o755))

	job = f.RunJobCommand(1, "job", "resume", job.ID)
	require.Equal(t, "failed", job.State)
	statuses := f.getStatuses(job, 0)
	for index := range 30 {
		if _, err := os.Stat(filepath.Join(f.destinations[0], formatSampleKey(index))); err != nil {
			require.Equal(t, "failed", statuses[formatSampleKey(index)])
		}
	}
	require.NoFileExists(t, filepath.Join(f.destinations[0], ".hopcopy/complete.json"))
}

func TestSecondLossOfVerifiedObjectsPausesTheJob(t *testing.T) {
	f := newFixture(t)
	f.writeSamples(30, 500_000)
	stopPartner := f.startPartner("sample-*/reads", os.Remove)
	job := f.runCopy(harness.ExitPaused, "--max-cost", "1")
	require.Contains(t, job.Reason, "--deliver-once")
	for key, count := range stopPartner() {
		require.LessOrEqual(t, count, 2, key)
	}
}

func TestJobMayUseAnUnusedSubdirectoryOfABusyInbox(t *testing.T) {
	f := newFixture(t)
	f.writeSamples(20, 1_000_000)
	f.startSlowCluster()
	process, weekly := f.startCopy("--max-cost", "1")
	f.RunCommand("job", "pause", weekly.ID)
	f.WaitForJob(process, harness.ExitPaused)

	urgent := *f
	urgent.source = t.TempDir()
	urgent.writeSourceKeys("reads")
	for _, index := range []int{0, 7, 19} {
		urgent.destinations = []string{filepath.Join(f.destinations[0], filepath.Dir(formatSampleKey(index)))}
		require.Contains(t, urgent.runCopy(1, "--max-cost", "1").Reason, formatSampleKey(index))
	}
	urgent.destinations = []string{filepath.Join(f.destinations[0], "sample-007-urgent")}
	urgent.requireDone(urgent.runCopy(0, "--max-cost", "1"))

	require.Equal(t, "done", f.RunJobCommand(0, "job", "resume", weekly.ID).State)
	for _, destination := range []string{f.destinations[0], urgent.destinations[0]} {
		require.True(t, harness.RequireDocument[verification](f, 0, "verify", destination).Complete)
	}
}
