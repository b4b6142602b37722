package e2e

import (
	"crypto/md5"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/test/harness"
)

// At the rate of their store, the listing hashes the first 5 of these files, and leaves the others to segment tasks.
const (
	inPlaceFileCount = 40
	inPlaceFileBytes = 1_000_000
)

func formatInPlaceKey(index int) string { return fmt.Sprintf("sample%d/%02d", index/10, index) }

// writeInPlaceFiles writes the source and, as another tool would, its copies. It returns an MD5 list's path.
func (f *fixture) writeInPlaceFiles(destinations ...string) string {
	f.limitStoreReads(0.096)
	var list strings.Builder
	for index := range inPlaceFileCount {
		content := generateBytes(inPlaceFileBytes + index)
		f.writeSourceFile(formatInPlaceKey(index), content)
		fmt.Fprintf(&list, "%x  %s\n", md5.Sum(content), formatInPlaceKey(index))
	}
	for _, destination := range destinations {
		require.NoError(f.T, os.CopyFS(destination, os.DirFS(f.source)))
	}
	path := filepath.Join(f.T.TempDir(), "md5sums")
	require.NoError(f.T, os.WriteFile(path, []byte(list.String()), 0o600))
	return path
}

func TestSegmentTasksAdoptCopiesWhileAnotherDestinationIsSentTo(t *testing.T) {
	f := newFixture(t)
	f.writeSourceFile("split", generateBytes(3*inPlaceFileBytes))
	f.writeInPlaceFiles(f.destinations...)
	for _, key := range []string{"split", formatInPlaceKey(30)} {
		require.NoError(t, os.Remove(filepath.Join(f.destinations[1], key)))
	}
	require.NoError(t, os.Chmod(filepath.Join(f.source, formatInPlaceKey(35)), 0o600))
	dryRun := f.RunCommand(f.buildCopyArguments("--max-cost", "1", "--dry-run")...)
	require.Contains(t, dryRun.Stdout, "include hashing 38")

	job := f.runCopy(0, "--max-cost", "1", "--existing", "replace")
	f.requireDone(job)
	require.Empty(t, job.FindEvents("relisting"))
	require.Zero(t, job.Destinations[0].ObjectsNeeded)
	require.EqualValues(t, 2, job.Destinations[1].ObjectsNeeded)
	for key, status := range f.getStatuses(job, 0) {
		require.Equal(t, "adopted", status, key)
	}
	for _, destination := range f.destinations {
		requireMode(t, 0o600, filepath.Join(destination, formatInPlaceKey(35)))
		require.EqualValues(t, job.ObjectsTotal, harness.RequireDocument[verification](f, 0, "verify",
			destination).ObjectsVerified)
	}
}

func TestCopyThatDiffersInSegmentTaskIsReplacedAfterItsSentinelIsWithdrawn(t *testing.T) {
	f := newFixture(t)
	const sentinel = "sample3/done"
	f.writeSourceFile(sentinel, nil)
	f.writeInPlaceFiles(f.destinations...)
	key := formatInPlaceKey(33)
	otherContent := make([]byte, inPlaceFileBytes+33)
	require.NoError(t, os.WriteFile(filepath.Join(f.destinations[1], key), otherContent, 0o644))

	job := f.runCopy(0, "--max-cost", "1", "--publish-last", "done", "--existing", "replace")
	f.requireDone(job)
	require.Len(t, job.FindEvents("copy_differs"), 1)
	require.EqualValues(t, len(otherContent), job.Destinations[1].BytesNeeded)
	require.Equal(t, "copied", f.getStatuses(job, 1)[sentinel])
	require.Zero(t, job.Destinations[0].ObjectsNeeded)
}

func TestCopyThatDiffersInSegmentTaskIsKeptAndWithholdsItsSentinel(t *testing.T) {
	for _, existing := range []string{"update", "fail"} {
		t.Run(existing, func(t *testing.T) {
			f := newFixture(t)
			const sentinel = "sample3/done"
			f.writeSourceFile(sentinel, nil)
			f.writeInPlaceFiles(f.destinations...)
			path := filepath.Join(f.destinations[0], formatInPlaceKey(33))
			otherContent := make([]byte, inPlaceFileBytes+33)
			require.NoError(t, os.WriteFile(path, otherContent, 0o644))

			job := f.runCopy(1, "--max-cost", "1", "--publish-last", "done", "--existing", existing)
			require.EqualValues(t, 1, job.ObjectsFailed)
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, otherContent, content)
			require.NoFileExists(t, filepath.Join(f.destinations[0], sentinel))
			require.FileExists(t, filepath.Join(f.destinations[1], sentinel))
			require.Equal(t, "adopted", f.getStatuses(job, 1)[formatInPlaceKey(33)])
		})
	}
}

func TestSegmentTasksCheckUnchangedObjectsAgainstChecksumList(t *testing.T) {
	f := newFixture(t)
	listPath := f.writeInPlaceFiles(f.destinations...)
	for _, expectedStatus := range []string{"adopted", "unchanged"} {
		job := f.runCopy(0, "--max-cost", "1", "--checksums", listPath)
		f.requireDone(job)
		require.Equal(t, expectedStatus, f.getStatuses(job, 0)[formatInPlaceKey(33)])
	}
	list, err := os.ReadFile(listPath)
	require.NoError(t, err)
	digest := fmt.Sprintf("%x", md5.Sum(generateBytes(inPlaceFileBytes+33)))
	wrongList := strings.Replace(string(list), digest, strings.Repeat("0", len(digest)), 1)
	require.NoError(t, os.WriteFile(listPath, []byte(wrongList), 0o600))
	require.NoError(t, os.RemoveAll(filepath.Join(f.destinations[1], ".hopcopy")))

	job := f.runCopy(1, "--max-cost", "1", "--checksums", listPath)
	require.Contains(t, job.Reason, "MD5 checksum is "+digest)
	for index, destination := range job.Destinations {
		require.EqualValues(t, inPlaceFileCount-1, destination.ObjectsVerified)
		require.Equal(t, "failed", f.getStatuses(job, index)[formatInPlaceKey(33)])
	}
}

func TestAdoptionSendsNothingAfterKillsOfHashingGateways(t *testing.T) {
	f := newFixture(t)
	f.writeInPlaceFiles(f.destinations...)
	inodes := f.readInodes()
	f.StartCluster()
	process, _ := f.startCopy("--max-cost", "1")
	for _, node := range f.GetStatus().Nodes {
		if strings.HasPrefix(node.ID, harness.GatewayPrefix) && node.Region != destinationRegions[1] {
			f.CLI.SignalProcess(node.PID, syscall.SIGKILL)
		}
	}
	job := f.WaitForJob(process, 0)
	f.requireDone(job)
	require.Zero(t, job.Destinations[0].ObjectsNeeded+job.Destinations[1].ObjectsNeeded)
	require.Equal(t, inodes, f.readInodes())
	t.Logf("%d gateways were lost", len(job.FindEvents("gateway_lost")))
}

func (f *fixture) limitStoreReads(rate units.Gbps) {
	network, err := profile.LoadOrBuiltin(f.CLI.Flags[1])
	require.NoError(f.T, err)
	f.CLI.Flags[1] = f.T.TempDir()
	limited := network.EditRegions(func(region *profile.Region) { region.StoreRead.Bandwidth = rate })
	require.NoError(f.T, limited.Save(f.CLI.Flags[1]))
}

func TestSentinelOfAnotherToolIsWithdrawnBeforeItsDirectoryChanges(t *testing.T) {
	f := newFixture(t)
	oldTime := time.Now().Add(-2 * time.Hour)
	f.writeSourceKeys("sample/done", "sample/reads")
	require.NoError(t, os.CopyFS(f.destinations[0], os.DirFS(f.source)))
	f.writeSourceFile("sample/reads", []byte("edited"))
	for _, key := range []string{"sample/done", "sample/reads"} {
		require.NoError(t, os.Chtimes(filepath.Join(f.source, key), oldTime, oldTime))
	}
	f.writeSourceKeys("sample/recent") // It keeps the sentinel from being published again.
	f.runCopy(0, "--max-cost", "1", "--publish-last", "done", "--min-age", "1h", "--existing", "replace")
	require.NoFileExists(t, filepath.Join(f.destinations[0], "sample/done"))
	f.requireDone(f.runCopy(0, "--max-cost", "1", "--publish-last", "done"))
}

func TestRequiredCostIsPartialWhileCopiesAreUncompared(t *testing.T) {
	f := newFixture(t)
	f.writeInPlaceFiles(f.destinations[0])
	job := f.runCopy(harness.ExitRefused, "--max-cost", "0.002")
	require.Contains(t, job.Reason, "too low for the cheapest plan")
	require.True(t, job.IsCostPartial)
	require.Contains(t, f.RunCommand("job", "status", job.ID).Stdout, "not compared yet")
}

func TestChecksumThatFailsInASegmentTaskWithdrawsTheSentinel(t *testing.T) {
	f := newFixture(t)
	f.destinations = f.destinations[:1]
	listPath := f.writeInPlaceFiles(f.destinations...)
	f.writeSourceKeys("DONE")
	flags := []string{"--max-cost", "1", "--publish-last", "DONE"}
	f.runCopy(0, flags...)
	list, err := os.ReadFile(listPath)
	require.NoError(t, err)
	digest := fmt.Sprintf("%x", md5.Sum(generateBytes(inPlaceFileBytes+33)))
	wrongList := strings.Replace(string(list), digest, strings.Repeat("0", len(digest)), 1)

	job := f.runCopy(1, append(flags, "--checksums", f.writeList(wrongList))...)
	require.Contains(t, job.Reason, "MD5 checksum is "+digest)
	require.NoFileExists(t, filepath.Join(f.destinations[0], "DONE"))
}

func TestJobIsRefusedIfItsCapDoesNotCoverTheCopiesThatDiffer(t *testing.T) {
	f := newFixture(t)
	f.writeInPlaceFiles(f.destinations...)
	for index := inPlaceFileCount / 2; index < inPlaceFileCount; index++ {
		for _, destination := range f.destinations {
			path := filepath.Join(destination, formatInPlaceKey(index))
			require.NoError(t, os.WriteFile(path, make([]byte, inPlaceFileBytes+index), 0o600))
		}
	}
	job := f.runCopy(harness.ExitRefused, "--max-cost", "0.002", "--compress", "off", "--existing", "replace")
	require.False(t, job.IsCostPartial)
	f.requireWithinCap(job)
	require.Greater(t, job.RequiredCostUSD, job.MaxCostUSD)
}

func TestEqualCopiesAreAdoptedUnderACapBelowTheirReplacement(t *testing.T) {
	f := newFixture(t)
	f.writeInPlaceFiles(f.destinations...)
	job := f.runCopy(0, "--max-cost", "0.002", "--compress", "off", "--existing", "replace")
	f.requireDone(job)
	require.Len(t, job.FindEvents("relisting"), 1)
	require.Zero(t, job.Destinations[0].ObjectsNeeded+job.Destinations[1].ObjectsNeeded)
}

func TestDefaultAdoptsEqualCopiesUnderACapBelowTheirReplacement(t *testing.T) {
	f := newFixture(t)
	f.writeInPlaceFiles(f.destinations...)
	job := f.runCopy(0, "--max-cost", "0.002", "--compress", "off")
	f.requireDone(job)
	require.Zero(t, job.Destinations[0].ObjectsNeeded+job.Destinations[1].ObjectsNeeded)
}

func TestDefaultWithdrawsAnEqualSentinelOfAnotherToolOverADeferredKey(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("sample/done")
	require.NoError(t, os.CopyFS(f.destinations[0], os.DirFS(f.source)))
	require.NoError(t, os.Chtimes(filepath.Join(f.source, "sample/done"), time.Time{}, time.Now().Add(-2*time.Hour)))
	f.writeSourceKeys("sample/recent")
	f.runCopy(0, "--max-cost", "1", "--publish-last", "done", "--min-age", "1h")
	require.NoFileExists(t, filepath.Join(f.destinations[0], "sample/done"))
	f.requireDone(f.runCopy(0, "--max-cost", "1", "--publish-last", "done"))
}
