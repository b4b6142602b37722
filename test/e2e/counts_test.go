package e2e

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/harness"
)

type destinationCounts struct {
	Counts, Kept    map[string]int
	ObjectsVerified int `json:"objects_verified"`
	ObjectsNeeded   int `json:"objects_needed"`
	ObjectsNew      int `json:"objects_new"`
	ObjectsReplaced int `json:"objects_replaced"`
}

// getCheckedCounts returns the status of a stopped job's destinations, without the counts that are zero.
// It requires those counts to equal the rows of the job's report.
func (f *fixture) getCheckedCounts(job harness.Job) []destinationCounts {
	f.T.Helper()
	destinations := harness.RequireDocument[struct{ Destinations []destinationCounts }](f, 0, "job", "status",
		job.ID).Destinations
	for index, destination := range destinations {
		rowCounts := map[string]int{}
		for _, status := range f.getStatuses(job, index) {
			rowCounts[status]++
		}
		require.Equal(f.T, rowCounts["copied"]+rowCounts["reused"]+rowCounts["adopted"]+rowCounts["unchanged"],
			destination.ObjectsVerified, "destination %d", index)
		maps.DeleteFunc(destination.Counts, func(_ string, count int) bool { return count == 0 })
		require.Equal(f.T, rowCounts, destination.Counts, "destination %d", index)
	}
	return destinations
}

func (f *fixture) writeNumberedFiles(count int, size units.Bytes) {
	for index := range count {
		f.writeSourceFile(fmt.Sprintf("file-%03d", index), fmt.Append(generateBytes(int(size)), index))
	}
}

func TestStatusOfAStoppedJobCountsEveryReceipt(t *testing.T) {
	for command, exitCode := range map[string]int{"pause": 4, "cancel": 1} {
		t.Run(command, func(t *testing.T) {
			f := newFixture(t)
			f.StartCluster()
			f.writeNumberedFiles(300, 300*units.KB)
			process, job := f.startCopy("--max-cost", "1", "--compress", "off")
			f.readOutput(0, "job", command, job.ID)
			f.WaitForJob(process, exitCode)
			require.NotZero(t, f.getCheckedCounts(job)[0].Counts["copied"])
		})
	}
}

func TestKeyThatTwoPassesWriteCountsOnce(t *testing.T) {
	const fileCount = 300
	f := newFixture(t)
	f.StartCluster()
	f.writeNumberedFiles(fileCount, 200*units.KB)
	process, job := f.startCopy("--max-cost", "1", "--compress", "off")
	f.readOutput(0, "job", "pause", job.ID)
	f.WaitForJob(process, 4)
	var editedCount int
	for key, status := range f.getStatuses(job, 0) {
		if status == "copied" && f.getStatuses(job, 1)[key] == "copied" && editedCount < 5 {
			f.writeSourceFile(key, []byte("edited"))
			editedCount++
		}
	}
	require.NotZero(t, editedCount)
	require.NoError(t, syscall.Mkfifo(filepath.Join(f.source, "pipe"), 0o644))
	f.readOutput(1, "job", "resume", job.ID)
	for _, destination := range f.getCheckedCounts(job) {
		require.Equal(t, map[string]int{"copied": fileCount, "failed": 1}, destination.Counts)
		require.Equal(t, fileCount, destination.ObjectsNeeded)
		require.Equal(t, editedCount, destination.ObjectsReplaced)
		require.Equal(t, fileCount-editedCount, destination.ObjectsNew)
	}
}

// deleteWithKeptCopies runs a job with --delete whose second destination keeps both copies, for different reasons.
func (f *fixture) deleteWithKeptCopies() harness.Job {
	f.writeSourceKeys("adopted", "edited", "stays")
	require.NoError(f.T, os.MkdirAll(f.destinations[1], 0o755))
	require.NoError(f.T, os.WriteFile(filepath.Join(f.destinations[1], "adopted"), []byte("adopted"), 0o644))
	f.runCopy(0, "--max-cost", "1")
	require.NoError(f.T, os.WriteFile(filepath.Join(f.destinations[1], "edited"), []byte("EDITED"), 0o644))
	f.removeMatches(f.source, "*ted")
	return f.runCopy(0, "--max-cost", "1", "--delete")
}

func TestStatusTellsDeletedCopiesFromKeptOnes(t *testing.T) {
	f := newFixture(t)
	f.StartCluster()
	job := f.deleteWithKeptCopies()
	destinations := f.getCheckedCounts(job)
	require.Equal(t, map[string]int{"deleted": 2, "unchanged": 1}, destinations[0].Counts)
	require.Empty(t, destinations[0].Kept)
	require.Equal(t, map[string]int{"removed_at_source": 2, "unchanged": 1}, destinations[1].Counts)
	require.Len(t, destinations[1].Kept, 2)
	require.Regexp(t, `(?s)Deleted +2 of them.*Deleted +0 of them\s+Kept +1 of them: .*changed.*Kept +1 of them: no job`,
		f.readOutput(0, "job", "status", job.ID))
	require.Regexp(t, `"adopted": no job`, f.readOutput(0, "job", "report", job.ID))
}

func TestJobWithoutDeleteCountsOnlyTheRemovalsThatItFinds(t *testing.T) {
	for _, removedCount := range []int{3, 600} {
		t.Run(fmt.Sprint(removedCount), func(t *testing.T) {
			f := newFixture(t)
			f.StartCluster()
			f.writeNumberedFiles(removedCount, 0)
			f.writeSourceKeys("stays")
			f.runCopy(0, "--max-cost", "1")
			f.removeMatches(f.source, "file-*")
			copyAndCount := func(flags ...string) map[string]int {
				return f.getCheckedCounts(f.runCopy(0, append(flags, "--max-cost", "1")...))[0].Counts
			}
			require.Equal(t, map[string]int{"removed_at_source": removedCount, "unchanged": 1}, copyAndCount())
			require.Equal(t, map[string]int{"unchanged": 1}, copyAndCount())
			require.Len(t, harness.RequireDocument[verification](f, 0, "verify", f.destinations[0]).Notices, removedCount)
			require.Equal(t, map[string]int{"deleted": removedCount, "unchanged": 1}, copyAndCount("--delete"))
		})
	}
}

func TestRemovalsOfAnEarlierPassStayCounted(t *testing.T) {
	for flag, status := range map[string]string{"--delete=true": "deleted", "--delete=false": "removed_at_source"} {
		t.Run(status, func(t *testing.T) {
			f := newFixture(t)
			f.writeSourceKeys("a-removed", "a-returned", "stays")
			f.runCopy(0, "--max-cost", "1")
			f.removeMatches(f.source, "a-*")
			f.writeSourceFile("large", generateBytes(40e6))
			f.CLI.StateDirectory += "-second" // startCopy expects a cluster without other jobs.
			f.StartCluster()
			process, job := f.startCopy("--max-cost", "1", flag)
			f.readOutput(0, "job", "pause", job.ID)
			f.WaitForJob(process, 4)
			f.getCheckedCounts(job)
			f.writeSourceFile("a-returned", []byte("other content"))
			f.readOutput(0, "job", "resume", job.ID)
			require.Equal(t, map[string]int{"copied": 2, "unchanged": 1, status: 1}, f.getCheckedCounts(job)[0].Counts)
		})
	}
}
