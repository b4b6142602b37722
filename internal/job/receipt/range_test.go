package receipt

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hopcopy/hopcopy/internal/job/scan"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// testDirectories has names that are neighbors in byte order.
var testDirectories = []string{"a-1/", "a/", "a0/", "b/c/", "b/d/", "e/"}

// writeDirectoryRun writes some keys of directories, in files of a few receipts, and adds them to jobIDsByKey.
func writeDirectoryRun(t *rapid.T, destination *fakestore.Store, id FileID, directories []string,
	jobIDsByKey map[string]string,
) {
	var receipts []Receipt
	for _, prefix := range directories {
		for _, name := range []string{"", "x", "y"}[rapid.IntRange(0, 2).Draw(t, "firstName"):] {
			receipts = append(receipts, Receipt{Key: prefix + name, JobID: id.JobID, DestinationVersion: "v"})
			jobIDsByKey[prefix+name] = id.JobID
		}
	}
	for file := range slices.Chunk(receipts, rapid.IntRange(1, 4).Draw(t, "fileSize")) {
		require.NoError(t, WriteFile(t.Context(), destination, id, file))
		id.SegmentIndex++
	}
}

func drawDirectories(t *rapid.T, candidates []string, maxCount int) selection.Directories {
	return selection.NewDirectories(rapid.SliceOfN(rapid.SampledFrom(candidates), 1, maxCount).Draw(t, "directories")...)
}

func collectJobIDs(t *rapid.T, table *Table) map[string]string {
	jobIDsByKey := map[string]string{}
	for stored, err := range table.Iterate(t.Context(), "", "") {
		require.NoError(t, err)
		jobIDsByKey[stored.Key] = stored.JobID
	}
	return jobIDsByKey
}

func selectKeys(jobIDsByKey map[string]string, directories selection.Directories) map[string]string {
	selected := maps.Clone(jobIDsByKey)
	maps.DeleteFunc(selected, func(key, _ string) bool { return !directories.ContainsKey(key) })
	return selected
}

func TestSelectedDirectoriesHaveExactlyTheirReceiptsAndRuns(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		destination, expected := fakestore.New(), map[string]string{}
		selected := drawDirectories(t, testDirectories, 3)
		expectedRunCount := 0
		for index := range rapid.IntRange(1, 12).Draw(t, "runCount") {
			directories := drawDirectories(t, testDirectories, 4)
			writeDirectoryRun(t, destination, newFileID(index, 0), directories, expected)
			if directories.Overlaps(selected) {
				expectedRunCount++
			}
		}
		table, err := OpenTable(t.Context(), destination)
		require.NoError(t, err)
		table, err = table.SelectDirectories(t.Context(), selected, "")
		require.NoError(t, err)
		require.Equal(t, selectKeys(expected, selected), collectJobIDs(t, table))
		require.Len(t, table.runs, expectedRunCount)
	})
}

// A rangeJob takes one step of its use of the table at a time.
type rangeJob struct {
	*Owner
	stepIndex int
	// listed is the table of its listing, which had listedJobIDs in the job's directories.
	listed       *Table
	listedJobIDs map[string]string
	plan         *wire.CompactionPlan
}

// A sharedTable is a destination with the jobs that own its ranges.
type sharedTable struct {
	destination *fakestore.Store
	jobs        []*rangeJob
	jobIDsByKey map[string]string
	jobCount    int
	mergeCount  int
}

func (s *sharedTable) listOtherOwners(own *rangeJob) (owners []*Owner) {
	for _, job := range s.jobs {
		if job != own {
			owners = append(owners, job.Owner)
		}
	}
	return owners
}

func (s *sharedTable) startJob(t *rapid.T) {
	_, owned := joinOwners(s.listOtherOwners(nil))
	directories := drawDirectories(t, slices.DeleteFunc(slices.Clone(testDirectories), owned.ContainsKey), 2)
	s.jobCount++
	origin := Origin{JobID: fmt.Sprint("job", s.jobCount*37%101), Directories: directories} // IDs are in no order.
	s.jobs = append(s.jobs, &rangeJob{Owner: &Owner{Origin: origin}})
}

func (s *sharedTable) advanceJob(t *rapid.T, job *rangeJob) {
	ctx := t.Context()
	table, err := OpenTable(ctx, s.destination)
	require.NoError(t, err)
	switch job.stepIndex++; job.stepIndex {
	case 1:
		job.listed, job.listedJobIDs = table, selectKeys(s.jobIDsByKey, job.Directories)
	case 2: // Each job has the earliest start that its listing permits, so concurrent ones have the same.
		newestStart, err := job.listed.GetNewestStart()
		require.NoError(t, err)
		id := FileID{JobID: job.JobID, Pass: &wire.Pass{Number: 1, StartUnixNanos: newestStart + 1}}
		writeDirectoryRun(t, s.destination, id, job.Directories, s.jobIDsByKey)
		id.Run = RunReused
		writeDirectoryRun(t, s.destination, id, job.Directories, s.jobIDsByKey)
	case 3:
		if job.listed = nil; !slices.ContainsFunc(s.jobs, func(other *rangeJob) bool { return other.plan != nil }) {
			job.plan, err = table.PlanRangeCompaction(ctx, job.JobID, s.listOtherOwners(job), 0)
		}
	case 4:
		if job.plan != nil {
			job.plan.Blocks.OutputFileCount, err = table.CompactSlice(ctx, job.plan, scan.NewWholeSlice())
		}
	default:
		mayDelete := false
		if job.plan != nil {
			mayDelete, err = table.MayDeleteInputs(ctx, job.plan, s.listOtherOwners(job))
		}
		if mayDelete {
			s.mergeCount++
			require.NoError(t, table.FinishCompaction(ctx, job.plan))
			s.requireReceipts(t)
		}
		require.NoError(t, table.WriteRangeIndex(ctx, s.listOtherOwners(job)))
		s.jobs = slices.DeleteFunc(s.jobs, func(other *rangeJob) bool { return other == job })
	}
	require.NoError(t, err)
}

// requireReceipts checks the table, and what each job sees in the table of its listing.
func (s *sharedTable) requireReceipts(t *rapid.T) {
	table, err := OpenTable(t.Context(), s.destination)
	require.NoError(t, err)
	require.Equal(t, s.jobIDsByKey, collectJobIDs(t, table))
	for _, job := range s.jobs {
		if job.listed != nil {
			selected, err := job.listed.SelectDirectories(t.Context(), job.Directories, job.JobID)
			require.NoError(t, err)
			require.Equal(t, job.listedJobIDs, collectJobIDs(t, selected), job.JobID)
		}
	}
}

func TestMergesOfConcurrentJobsChangeNoReceiptThatAnyJobSees(t *testing.T) {
	mergeCount := 0
	rapid.Check(t, func(t *rapid.T) {
		s := &sharedTable{destination: fakestore.New(), jobIDsByKey: map[string]string{}}
		for range 80 {
			if index := rapid.IntRange(0, 2).Draw(t, "jobIndex"); index < len(s.jobs) {
				s.advanceJob(t, s.jobs[index])
			} else {
				s.startJob(t)
			}
		}
		s.requireReceipts(t)
		mergeCount += s.mergeCount
	})
	require.Positive(t, mergeCount)
}

func TestRangeJobMergesTheFilesOfEarlierPassesUpToItsAllowance(t *testing.T) {
	destination := fakestore.New()
	for ordinal, fileCount := range []int{400, 200, 100} {
		writeKeyRange(t, destination, newFileID(ordinal, 0), StateDelivered, 0, fileCount, 1)
	}
	own := newFileID(3, 0)
	for ownFileCount, expectedCount := range map[int]int{1: 300, 30: 700} {
		require.NoError(t, destination.DeleteMetadata(t.Context(), formatPassDirectory(own.JobID, own.Pass)))
		writeKeyRange(t, destination, own, StateDelivered, 0, ownFileCount, 1)
		table, err := OpenTable(t.Context(), destination)
		require.NoError(t, err)
		plan, err := table.PlanRangeCompaction(t.Context(), own.JobID, nil, 0)
		require.NoError(t, err)
		require.EqualValues(t, expectedCount, plan.GetBlocks().GetInputFileCount())
	}
}

func TestUnfinishedDeliveryIsResolvedDirectoryByDirectory(t *testing.T) {
	destination := fakestore.New()
	for jobID, directories := range map[string]selection.Directories{"batch": {"a/", "b/"}, "root": nil} {
		table, err := OpenTable(t.Context(), destination)
		require.NoError(t, err)
		delivery := &Delivery{Origin: Origin{JobID: jobID, Directories: directories}, IsUnfinished: true}
		require.NoError(t, table.WriteDelivery(t.Context(), delivery))
	}
	resolve := func(directories ...string) []Origin {
		remaining, err := ResolveUnfinished(t.Context(), destination, Origin{Directories: directories}, CoversAllKeys)
		require.NoError(t, err)
		return remaining
	}
	require.Equal(t, []Origin{{JobID: "batch", Directories: []string{"b/"}}, {JobID: "root"}}, resolve("a/", "b/c/"))
	require.Equal(t, []Origin{{JobID: "root"}}, resolve("b/"))
	require.Empty(t, resolve())
}
