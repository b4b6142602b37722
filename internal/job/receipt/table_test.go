package receipt

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/job/scan"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
	"github.com/hopcopy/hopcopy/internal/wire"
)

var errCrash = errors.New("injected crash")

// newFileID returns the ID of a file of the job with the given ordinal.
func newFileID(jobOrdinal, segmentIndex int) FileID {
	pass := &wire.Pass{Number: 1, StartUnixNanos: int64(jobOrdinal)}
	return FileID{JobID: fmt.Sprint("job-", jobOrdinal), Pass: pass, SegmentIndex: uint64(segmentIndex)}
}

// writeKeys writes a receipt file and returns its name.
func writeKeys(t require.TestingT, destination store.Metadata, id FileID, keys ...string) string {
	receipts := make([]Receipt, len(keys))
	for i, key := range keys {
		receipts[i] = Receipt{Key: key, JobID: id.JobID}
	}
	require.NoError(t, WriteFile(context.Background(), destination, id, receipts))
	return formatFileName(formatPassDirectory(id.JobID, id.Pass)+string(id.Run), id.SegmentIndex)
}

// readJobIDs returns the job of each receipt after startAfter, by key, and checks the key order.
func readJobIDs(t require.TestingT, destination store.Metadata, startAfter string) map[string]string {
	jobIDs := map[string]string{}
	lastKey := startAfter
	table, err := OpenTable(context.Background(), destination)
	require.NoError(t, err)
	for receipt, err := range table.Iterate(context.Background(), startAfter, "") {
		require.NoError(t, err)
		require.Greater(t, receipt.Key, lastKey)
		jobIDs[receipt.Key] = receipt.JobID
		lastKey = receipt.Key
	}
	return jobIDs
}

func TestTableYieldsTheNewestIntactReceiptOfEachKey(t *testing.T) {
	keyGenerator := rapid.StringMatching(`[a-c/]{1,3}`)
	sortedKeys := rapid.Map(rapid.SliceOfDistinct(keyGenerator, rapid.ID), func(keys []string) []string {
		return slices.Sorted(slices.Values(keys))
	})
	rapid.Check(t, func(t *rapid.T) {
		ctx := t.Context()
		destination := fakestore.New()
		expected := map[string]string{}
		require.NoError(t, destination.WriteMetadata(ctx, "receipts/.DS_Store", nil))
		for jobOrdinal := range rapid.IntRange(0, 12).Draw(t, "jobCount") {
			for segmentIndex, keys := range slices.Collect(slices.Chunk(sortedKeys.Draw(t, "keys"), 2)) {
				id := newFileID(jobOrdinal, segmentIndex)
				if rapid.IntRange(0, 4).Draw(t, "publishLast") == 4 {
					id.Run = FormatSentinelRun(0, false)
				}
				name := writeKeys(t, destination, id, keys...)
				if rapid.IntRange(0, 4).Draw(t, "isCorrupt") == 4 {
					require.NoError(t, destination.WriteMetadata(ctx, name, []byte("corrupt")))
					continue
				}
				for _, key := range keys {
					expected[key] = id.JobID
				}
			}
		}
		require.Equal(t, expected, readJobIDs(t, destination, ""))

		table, err := OpenTable(ctx, destination)
		require.NoError(t, err)
		lookupKeys := sortedKeys.Draw(t, "lookupKeys")
		receipts, err := table.LookupKeys(ctx, lookupKeys)
		require.NoError(t, err)
		for i, key := range lookupKeys {
			require.Equal(t, expected[key], receipts[i].JobID, key)
		}

		startAfter := keyGenerator.Draw(t, "startAfter")
		maps.DeleteFunc(expected, func(key, _ string) bool { return key <= startAfter })
		require.Equal(t, expected, readJobIDs(t, destination, startAfter))
	})
}

func TestStartAfterReadsFewFiles(t *testing.T) {
	runWithAndWithoutIndex(t, func(t *testing.T, hasIndex bool) {
		destination := fakestore.New()
		for i := range 1024 {
			writeKeys(t, destination, newFileID(1, i), fmt.Sprintf("%04d", i))
		}
		if hasIndex {
			updateIndex(t, destination, "job-1")
		}
		var readCount atomic.Int64
		destination.Intercept = func(string, string) error {
			readCount.Add(1)
			return nil
		}
		require.Len(t, readJobIDs(t, destination, "1021"), 2)
		if !hasIndex {
			readCount.Add(-2) // The first and the last file give the run's key range.
		}
		require.LessOrEqual(t, readCount.Load(), int64(11+3))
	})
}

func TestReadErrorIsNotTreatedAsAbsence(t *testing.T) {
	destination := fakestore.New()
	id := newFileID(1, 0)
	writeKeys(t, destination, id, "a")
	table, err := OpenTable(t.Context(), destination)
	require.NoError(t, err)
	destination.Intercept = func(string, string) error { return store.ErrUnavailable }
	var iterateErr error
	for _, err := range table.Iterate(t.Context(), "", "") {
		iterateErr = err
	}
	require.ErrorIs(t, iterateErr, store.ErrUnavailable)
	require.ErrorIs(t, checkPass(t.Context(), destination, id, 1, 1), store.ErrUnavailable)
}

func TestWriteFileSortsKeysAndRejectsDuplicates(t *testing.T) {
	destination := fakestore.New()
	writeKeys(t, destination, newFileID(1, 0), "b", "a")
	require.Len(t, readJobIDs(t, destination, ""), 2)
	require.ErrorContains(t, WriteFile(t.Context(), destination, newFileID(1, 1), []Receipt{{Key: "c"}, {Key: "c"}}),
		`"c"`)
}

func TestCheckPassDetectsLostFiles(t *testing.T) {
	for lostIndex := range 3 {
		ctx := t.Context()
		destination := fakestore.New()
		id := newFileID(2, 0)
		lastID := newFileID(2, 1)
		lastID.Run = FormatSentinelRun(0, false)
		names := []string{
			writeKeys(t, destination, newFileID(1, 0), "unchanged"),
			writeKeys(t, destination, id, "a", "c"),
			writeKeys(t, destination, lastID, "b"),
		}
		require.NoError(t, checkPass(ctx, destination, id, 2, 4))

		require.NoError(t, destination.WriteMetadata(ctx, names[lostIndex], []byte("corrupt")))
		require.ErrorIs(t, checkPass(ctx, destination, id, 2, 4), ErrLost)
		require.NotContains(t, destination.GetMetadataNames(receiptDirectory), names[lostIndex])
		require.ErrorIs(t, checkPass(ctx, destination, id, 2, 4), ErrLost)
	}
}

func TestCompactBoundsTheRunCountOverYears(t *testing.T) {
	destination := fakestore.New()
	expected := map[string]string{}
	for week := range 260 {
		id := newFileID(week, 0)
		key := fmt.Sprint("key-", week%50)
		writeKeys(t, destination, id, key)
		expected[key] = id.JobID
		require.NoError(t, compactRuns(t, destination, id.JobID))
		require.NoError(t, checkPass(t.Context(), destination, id, 1, int64(len(expected))))
		require.LessOrEqual(t, len(destination.GetMetadataNames(receiptDirectory)), maxRunCount)
	}
	require.Equal(t, expected, readJobIDs(t, destination, ""))
}

// newCompactableStore returns maxRunCount overlapping runs whose merged output has two files.
func newCompactableStore(t *testing.T) *fakestore.Store {
	destination := fakestore.New()
	for jobOrdinal := range maxRunCount {
		keys := []string{"shared"}
		for i := range recordfile.MaxRecords/maxRunCount + 1 {
			keys = append(keys, fmt.Sprintf("%05d", i*maxRunCount+jobOrdinal))
		}
		writeKeys(t, destination, newFileID(jobOrdinal, 0), keys...)
	}
	return destination
}

func TestCompactPreservesReceiptsAtEveryCrashPoint(t *testing.T) {
	expected := readJobIDs(t, newCompactableStore(t), "")
	// Each input is deleted, and first gets a delivery record of three files.
	const mutationCount = 2 + 4*maxRunCount
	for crashPoint := range int64(mutationCount) {
		destination := newCompactableStore(t)
		var startedCount atomic.Int64
		destination.Intercept = func(method, _ string) error {
			if method != "ReadMetadata" && startedCount.Add(1) > crashPoint {
				return errCrash
			}
			return nil
		}
		require.ErrorIs(t, compactRuns(t, destination, "next"), errCrash)
		destination.Intercept = nil
		require.Equal(t, expected, readJobIDs(t, destination, ""))
		require.NoError(t, compactRuns(t, destination, "next"))
		require.Equal(t, expected, readJobIDs(t, destination, ""))
		table, err := OpenTable(t.Context(), destination)
		require.NoError(t, err)
		require.Len(t, table.CountFiles(), 1, "an input remains after crash point %d", crashPoint)
	}
}

func TestCompactDeletesNothingWhenAnInputDisappears(t *testing.T) {
	destination := newCompactableStore(t)
	inputs := destination.GetMetadataNames(receiptDirectory)
	destination.Intercept = func(_, name string) error {
		if strings.Contains(name, "job-3.1/") {
			return store.ErrNotFound
		}
		return nil
	}
	require.ErrorIs(t, compactRuns(t, destination, "next"), ErrLost)
	require.Subset(t, destination.GetMetadataNames(receiptDirectory), inputs)
}

func checkPass(ctx context.Context, destination store.Metadata, id FileID, fileCount, objectCount int64) error {
	table, err := OpenTable(ctx, destination)
	if err != nil {
		return err
	}
	expected := PassTotals{JobID: id.JobID, Pass: id.Pass, FileCount: fileCount, ObjectCount: objectCount}
	affected, others := table.ListAffectedFiles(id.JobID)
	counts, err := expected.CheckFiles(ctx, destination, affected, scan.NewWholeSlice(), math.MaxInt64)
	if err == nil && counts.ReceiptCount < objectCount {
		var added FileCounts
		added, err = expected.CheckFiles(ctx, destination, others, scan.NewWholeSlice(), objectCount-counts.ReceiptCount)
		counts.ReceiptCount += added.ReceiptCount
	}
	return cmp.Or(err, expected.CheckRuns(table), expected.CheckFileCount(counts.PassFileCount),
		expected.CheckReceiptCount(counts.ReceiptCount))
}

// Compact runs a whole compaction as one slice.
func (t *Table) Compact(ctx context.Context, jobID string) error {
	plan, err := t.PlanCompaction(ctx, jobID, 0)
	if plan == nil {
		return err
	}
	if plan.Blocks.OutputFileCount, err = t.CompactSlice(ctx, plan, scan.NewWholeSlice()); err != nil {
		return err
	}
	return t.FinishCompaction(ctx, plan)
}

func compactRuns(t *testing.T, destination store.Metadata, jobID string) error {
	table, err := OpenTable(t.Context(), destination)
	require.NoError(t, err)
	return table.Compact(t.Context(), jobID)
}

func TestSmallJobsNeverRewriteALargeHistory(t *testing.T) {
	runWithAndWithoutIndex(t, func(t *testing.T, hasIndex bool) {
		destination := fakestore.New()
		for index := range 100 {
			writeKeys(t, destination, newFileID(0, index), fmt.Sprintf("history-%03d", index))
		}
		if hasIndex {
			updateIndex(t, destination, "job-0")
		}
		destination.Intercept = func(operation, name string) error {
			readsKeyRange := !hasIndex && operation == "ReadMetadata" &&
				(strings.HasSuffix(name, "/0000000000") || strings.HasSuffix(name, "/0000000099"))
			if strings.Contains(name, "job-0") && !readsKeyRange {
				return errCrash
			}
			return nil
		}
		for week := 1; week <= 50; week++ {
			id := newFileID(week, 0)
			writeKeys(t, destination, id, fmt.Sprint("week-", week))
			table, err := OpenTable(t.Context(), destination)
			require.NoError(t, err)
			require.NoError(t, table.WriteDelivery(t.Context(), &Delivery{Origin: Origin{JobID: id.JobID}}))
			require.NoError(t, table.Compact(t.Context(), id.JobID))
			require.LessOrEqual(t, len(table.CountFiles()), maxRunCount)
		}
		destination.Intercept = nil
		require.Len(t, readJobIDs(t, destination, ""), 150)
	})
}

func TestCompactionKeepsATombstoneWhileAnOlderRunRemains(t *testing.T) {
	for historyFileCount, expectsTombstone := range map[int]bool{1: false, 100: true} {
		destination := fakestore.New()
		for index := range historyFileCount {
			writeKeys(t, destination, newFileID(0, index), fmt.Sprintf("%03d", index))
		}
		for ordinal := 1; ordinal < maxRunCount; ordinal++ {
			tombstone := Receipt{Key: "000", JobID: "tombstone", State: StateDeleted}
			require.NoError(t, WriteFile(t.Context(), destination, newFileID(ordinal, 0), []Receipt{tombstone}))
		}
		require.NoError(t, compactRuns(t, destination, "next"))
		jobID, exists := readJobIDs(t, destination, "")["000"]
		require.Equal(t, expectsTombstone, exists)
		require.NotEqual(t, "job-0", jobID)
	}
}

func TestRunWhoseStartTimeOverflowsIsIgnored(t *testing.T) {
	destination := fakestore.New()
	writeKeys(t, destination, newFileID(1, 0), "key")
	name := receiptDirectory + "/9999999999999999999-000000-job-2.1/0000000000"
	require.NoError(t, destination.WriteMetadata(t.Context(), name, Encode(nil)))
	table, err := OpenTable(t.Context(), destination)
	require.NoError(t, err)
	start, err := table.GetNewestStart()
	require.NoError(t, err)
	require.EqualValues(t, 1, start)
}

func runWithAndWithoutIndex(t *testing.T, test func(t *testing.T, hasIndex bool)) {
	t.Run("indexed", func(t *testing.T) { test(t, true) })
	t.Run("unindexed", func(t *testing.T) { test(t, false) })
}
