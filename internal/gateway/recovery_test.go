package gateway

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/migration"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// errNotProcessed makes a destination refuse a chunk, as a stopping gateway does, so the source loads it again.
var errNotProcessed = errors.Join(context.Canceled, store.ErrUnavailable)

func TestTransientReadErrorsAreRetried(t *testing.T) {
	j := startJob(t)
	j.writeSource("large", 3*chunkBytes)
	j.writeSource("small", 10)
	segments := j.listSegments()
	recoveryTime := time.Now().Add(5 * time.Second)
	j.interceptCalls(func(_ context.Context, call storeCall) error {
		if call.method == "ReadRange" && time.Now().Before(recoveryTime) {
			return syscall.EIO
		}
		return nil
	})
	j.requireCompleteCopy(j.transferSegments(segments, false))
}

func TestPartOfSeveralBlocksIsReadAgainAfterAnError(t *testing.T) {
	const partBytes = int(4 * store.BlockBytes)
	t.Parallel()
	j := createJob(t)
	j.assignment.ChunkBytes = int64(partBytes)
	j.startGateways()
	j.writeSource("large", 2*partBytes+int(store.BlockBytes)+1)
	var readCount atomic.Int64
	j.interceptCalls(func(_ context.Context, call storeCall) error {
		if call.method == "ReadBlocks.reply" && readCount.Add(1) <= 3 {
			return syscall.EIO
		}
		return nil
	})
	j.requireCompleteCopy(j.transferSegments(j.listSegments(), false))
	require.EqualValues(t, 6, readCount.Load())
}

func TestSourceFaultsFailOnlyTheirObjects(t *testing.T) {
	j := startJob(t)
	sizes := map[string]int{
		"deleted\xff": 10, "intact": 10, "intact-multipart": 3 * chunkBytes, "rewritten": 10,
		"rewritten-multipart": 4 * chunkBytes, "rewritten-ranges": 20 * chunkBytes, "unreadable": 4 * chunkBytes,
	}
	for key, size := range sizes {
		j.writeSource(key, size)
	}
	require.NoError(t, os.Chtimes(filepath.Join(j.sourceDirectory, "intact"), time.Time{}, time.Unix(1_600_000_000, 1)))
	segments := j.listSegments()
	require.NoError(t, os.Remove(filepath.Join(j.sourceDirectory, "deleted\xff")))
	j.writeSource("rewritten", 11)
	j.interceptCalls(func(_ context.Context, call storeCall) error {
		switch {
		case call.method != "ReadRange" || call.offset != 3*chunkBytes:
			return nil
		case call.key == "unreadable":
			return &store.ObjectError{Key: call.key, Err: syscall.EIO}
		default:
			return os.WriteFile(filepath.Join(j.sourceDirectory, call.key), make([]byte, sizes[call.key]+1), 0o640)
		}
	})

	totals := j.transferSegments(segments, false)
	expectedKeys := []string{"deleted\xff", "rewritten", "rewritten-multipart", "rewritten-ranges", "unreadable"}
	require.Equal(t, expectedKeys, slices.Sorted(maps.Keys(totals.failures)))
	require.Contains(t, totals.failures["rewritten-ranges"], store.ErrChanged.Error())
	require.Contains(t, totals.failures["unreadable"], syscall.EIO.Error())
	var recordedKeys []string
	passes := migration.OpenManifest(j.openDirectory(j.assignment.GetWorkStoreUrl()), j.id, 2)
	for segment, err := range passes.StreamPass(1).Iterate(t.Context()) {
		require.NoError(t, err)
		for _, entry := range segment.Entries {
			if entry.GetMask(decision.Fail) != 0 {
				recordedKeys = append(recordedKeys, entry.Key)
				require.NoFileExists(t, filepath.Join(j.destinationDirectories[0], entry.Key))
			}
		}
	}
	require.Equal(t, expectedKeys, recordedKeys)
	j.requireReceipts(0, "intact", "intact-multipart")
	j.requireReceipts(1, "intact", "intact-multipart")
}

func TestObjectChangedBeforeResendHasReceiptOnlyWhereAcknowledged(t *testing.T) {
	j := startJob(t)
	for _, key := range []string{"a", "b", "c"} {
		j.writeSource(key, 100)
	}
	var isRefused atomic.Bool
	j.interceptCalls(func(_ context.Context, call storeCall) error {
		if call.method != "PutObjects" || call.storeName != "west" || isRefused.Swap(true) {
			return nil
		}
		return errors.Join(errNotProcessed, os.WriteFile(filepath.Join(j.sourceDirectory, "b"), []byte("new"), 0o640))
	})
	totals := j.transferSegments(j.listSegments(), false)
	require.Equal(t, []string{"b"}, slices.Collect(maps.Keys(totals.failures)))
	require.Equal(t, [2]int64{3, 2}, totals.verifiedCounts)
	j.requireReceipts(0, "a", "b", "c")
	j.requireReceipts(1, "a", "c")
}

func TestKeyConflictFailsAtOneDestinationOnly(t *testing.T) {
	j := startJob(t)
	j.writeSource("intact", 10)
	for key, size := range map[string]int{"large": 3 * chunkBytes, "small": 10} {
		j.writeSource(key, size)
		require.NoError(t, os.MkdirAll(filepath.Join(j.destinationDirectories[1], key, "child"), 0o755))
	}
	totals := j.transferSegments(j.listSegments(), false)
	require.Equal(t, []string{"large", "small"}, slices.Sorted(maps.Keys(totals.failures)))
	require.Contains(t, totals.failures["large"], j.destinationDirectories[1])
	j.requireReceipts(0, "intact", "large", "small")
	j.requireReceipts(1, "intact")
}

func TestReplacementGatewaysSendOnlyMissingParts(t *testing.T) {
	j := startJob(t)
	j.writeSource("object", 100*chunkBytes)
	j.interceptCalls(func(ctx context.Context, call storeCall) error {
		if call.method == "ReadRange" && call.offset >= 95*chunkBytes {
			<-ctx.Done()
		}
		return ctx.Err()
	})
	segments := j.listSegments()
	g := j.live["source"]
	for _, segment := range segments[:len(segments)-1] {
		j.startSegment(segment, false, "")
	}
	// Range segments have 8 parts, so 11 of them are done and the next has delivered 7 parts.
	j.waitUntil(func() bool {
		return len(g.results) == 1+11 &&
			slices.Equal(g.report.GetOpenDeliveredBytes(), []int64{7 * chunkBytes, 7 * chunkBytes})
	})
	lostWriterID := j.live["east"].peer.GetId()
	for _, region := range []string{"source", "east"} {
		j.stopGateway(region)
		j.startGateway(region)
	}
	j.interceptor.Store(nil)

	totals := j.transferSegments(segments, true)
	require.EqualValues(t, 2*100*chunkBytes, j.writtenBytes.Load())
	_, err := j.openDirectory(j.destinationDirectories[0]).OpenWriter(t.Context(), j.id, lostWriterID)
	require.ErrorIs(t, err, store.ErrFenced)
	j.requireCompleteCopy(totals)
}

func TestRepeatedCompletionAdoptsThePublishedObject(t *testing.T) {
	j := startJob(t)
	j.writeSource("multipart", 3*chunkBytes)
	j.writeSource("ranges", 20*chunkBytes)
	j.interceptCalls(func(_ context.Context, call storeCall) error {
		if call.method == "CompleteUpload.reply" {
			return store.ErrIncomplete
		}
		return nil
	})
	j.requireCompleteCopy(j.transferSegments(j.listSegments(), false))
	require.EqualValues(t, 2*23*chunkBytes, j.writtenBytes.Load())
}

func TestDeletedStagingAreaIsSentAgainToThatDestination(t *testing.T) {
	j := startJob(t)
	j.writeSource("ranges", 20*chunkBytes)
	deleteStaging := sync.OnceValue(func() error {
		return os.RemoveAll(filepath.Join(j.destinationDirectories[1], store.MetadataDirectory))
	})
	j.interceptCalls(func(_ context.Context, call storeCall) error {
		if call.method == "CompleteUpload" && call.storeName == "west" {
			return deleteStaging()
		}
		return nil
	})
	segments := j.listSegments()
	ranges := segments[:3]
	completion := segments[3]
	j.transferSegments(ranges, false)
	lostRanges := j.requireOutcome(outcomeStateLost,
		j.awaitResult("source", j.startSegment(completion, false, ""))).GetLostRanges()
	require.Len(t, lostRanges, len(ranges))
	require.EqualValues(t, 2*20*chunkBytes, j.writtenBytes.Load())
	j.requireCompleteCopy(j.transferSegments(append(lostRanges, completion), true))
	require.EqualValues(t, 3*20*chunkBytes, j.writtenBytes.Load())
}

func TestPersistentDestinationErrorEndsTheTask(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		method   string
		err      error
		expected wire.TaskOutcome
	}{
		{"PutPart", fmt.Errorf("%w: %w", store.ErrUnavailable, syscall.ENOSPC), outcomeUnavailable},
		{"PutObjects", store.ErrCorrupt, outcomeUnavailable},
		{"PutObjects", store.ErrFenced, outcomeUnavailable},
		{"CompleteUpload", store.ErrIncomplete, outcomeStateLost},
	} {
		t.Run(test.err.Error(), func(t *testing.T) {
			j := startJob(t)
			j.writeSource("large", 3*chunkBytes)
			j.writeSource("small", 10)
			j.interceptCalls(func(_ context.Context, call storeCall) error {
				if call.method == test.method && call.storeName == "west" {
					return test.err
				}
				return nil
			})
			segments := j.listSegments()
			result := j.requireOutcome(test.expected, j.awaitResult("source", j.startSegment(segments[0], false, "")))
			require.Contains(t, result.GetCause(), fmt.Sprintf("destination %s: %v", j.destinationDirectories[1], test.err))

			j.interceptor.Store(nil)
			j.requireCompleteCopy(j.transferSegments(segments, true))
			require.EqualValues(t, 2*(3*chunkBytes+10), j.writtenBytes.Load())
		})
	}
}

func TestLostManifestAndReceiptsAreRebuiltWithoutResending(t *testing.T) {
	j := startJob(t)
	j.writeSource("object", 3*chunkBytes)
	segments := j.listSegments()
	totals := j.transferSegments(segments, false)
	j.loseWorkStore()
	j.requireOutcome(outcomeStateLost, j.awaitResult("source", j.startSegment(segments[0], true, "")))
	require.NoError(t, os.RemoveAll(filepath.Join(j.destinationDirectories[0], store.MetadataDirectory)))
	j.requireOutcome(outcomeStateLost, j.finishDestination(0, totals))
	j.requireOutcome(outcomeDone, j.finishDestination(1, totals))

	j.startPass(2)
	j.requireCompleteCopy(j.transferSegments(j.listSegments(), false))
	require.EqualValues(t, 2*3*chunkBytes, j.writtenBytes.Load())
}

func TestLaterPassWritesToAFinishedDestination(t *testing.T) {
	j := startJob(t)
	j.writeSource("first", 3*chunkBytes)
	j.requireCompleteCopy(j.transferSegments(j.listSegments(), false))
	j.writeSource("second", 3*chunkBytes)
	j.startPass(2)
	j.startGateway("source")
	j.requireCompleteCopy(j.transferSegments(j.listSegments(), false))
}

func TestOverwriteWithoutAReceiptVerifiesAfterTheSourceDeletesTheKey(t *testing.T) {
	j := startJob(t)
	j.writeSource("deleted", 100)
	j.writeSource("deleted-multipart", 100)
	j.writeSource("kept", 100)
	j.transferSegments(j.listSegments(), false)
	j.writeSource("deleted", 200)
	j.writeSource("deleted-multipart", 2*chunkBytes)
	j.startPass(2)
	segments := j.listSegments()
	j.transferSegments(segments, false)
	// Without the run of pass 2, the state is that of a task that ended between the publication and the receipt.
	for _, directory := range j.destinationDirectories {
		runs, err := filepath.Glob(filepath.Join(directory, store.MetadataDirectory, "receipts", "*.2"))
		require.NoError(t, err)
		require.Len(t, runs, 1)
		require.NoError(t, os.RemoveAll(runs[0]))
	}
	for _, key := range []string{"deleted", "deleted-multipart"} {
		require.NoError(t, os.Remove(filepath.Join(j.sourceDirectory, key)))
	}
	require.Contains(t, j.transferSegments(segments, true).failures, "deleted")

	j.loseWorkStore() // The next pass stands for another job.
	j.startPass(3)
	j.requireCompleteCopy(j.transferSegments(j.listSegments(), false))
}

func TestObjectsDeletedDuringTheTransferAreLostState(t *testing.T) {
	t.Parallel()
	for name, secondSize := range map[string]int{
		"before their receipt": 2 * chunkBytes, "after their receipt": 20 * chunkBytes,
	} {
		t.Run(name, func(t *testing.T) {
			j := startJob(t)
			j.writeSource("first", 10)
			j.writeSource("second", secondSize)
			// The listing adopts this copy, so no object of the job is older.
			firstPath := filepath.Join(j.destinationDirectories[1], "first")
			content, err := os.ReadFile(filepath.Join(j.assignment.GetSpec().GetSource().GetUrl(), "first"))
			require.NoError(t, err)
			require.NoError(t, os.MkdirAll(j.destinationDirectories[1], 0o755))
			require.NoError(t, os.WriteFile(firstPath, content, 0o644))
			j.interceptCalls(func(_ context.Context, call storeCall) error {
				if call.method == "CompleteUpload" && call.storeName == "west" {
					return os.RemoveAll(firstPath)
				}
				return nil
			})
			for _, path := range []string{firstPath, filepath.Join(j.assignment.GetSpec().GetSource().GetUrl(), "first")} {
				require.NoError(t, os.Chmod(path, 0o644))
				require.NoError(t, os.Chtimes(path, time.Unix(1e9, 0), time.Unix(1e9, 0)))
			}
			var result *wire.TaskResult
			for _, segment := range j.listSegments() {
				result = j.awaitResult("source", j.startSegment(segment, false, ""))
			}
			j.requireOutcome(outcomeStateLost, result)
		})
	}
}

func TestStagedObjectThatLeftTheSourceIsNotPublished(t *testing.T) {
	j := startJob(t)
	j.writeSource("large", 20*chunkBytes)
	segments := j.listSegments()
	for _, segment := range segments[:len(segments)-1] {
		require.Empty(t, j.awaitResult("source", j.startSegment(segment, false, "")).GetRangeFailure())
	}
	require.NoError(t, os.Remove(filepath.Join(j.sourceDirectory, "large")))
	result := j.awaitResult("source", j.startSegment(segments[len(segments)-1], false, ""))
	require.Len(t, result.GetFailures(), 1)
}
