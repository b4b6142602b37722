package gateway

import (
	"bytes"
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// startKeepingJob starts a job with policy, whose source has a whole, a multipart and a split object.
func startKeepingJob(t *testing.T, policy hopcopyv1.ExistingPolicy) *testJob {
	t.Parallel()
	j := createJob(t)
	j.assignment.Spec.Selection = &hopcopyv1.Selection{Existing: policy}
	j.startGateways()
	j.writeSource("multipart", 3*chunkBytes)
	j.writeSource("ranges", 20*chunkBytes)
	j.writeSource("small", 10)
	return j
}

func TestObjectCreatedAfterTheListingIsKeptAndFailsByName(t *testing.T) {
	for policy, expectedCause := range map[hopcopyv1.ExistingPolicy]string{
		hopcopyv1.ExistingPolicy_EXISTING_POLICY_UPDATE: "destination 2 has an object that",
		hopcopyv1.ExistingPolicy_EXISTING_POLICY_SKIP:   "destination 2 has other content",
		hopcopyv1.ExistingPolicy_EXISTING_POLICY_FAIL:   "destination 2 has other content",
	} {
		t.Run(policy.String(), func(t *testing.T) {
			j := startKeepingJob(t, policy)
			j.writeSource("fifo", 10)
			j.writeSource("intact", 10)
			segments := j.listSegments()
			directory := j.destinationDirectories[1]
			require.NoError(t, os.MkdirAll(directory, 0o755))
			require.NoError(t, syscall.Mkfifo(filepath.Join(directory, "fifo"), 0o644))
			existing := map[string][]byte{
				"multipart": make([]byte, 3*chunkBytes), "ranges": []byte("other"), "small": make([]byte, 10),
			}
			for key, content := range existing {
				require.NoError(t, os.WriteFile(filepath.Join(directory, key), content, 0o644))
			}

			totals := j.transferSegments(segments, false)
			require.Equal(t, []string{"fifo", "multipart", "ranges", "small"}, slices.Sorted(maps.Keys(totals.failures)))
			for key, expected := range existing {
				require.Contains(t, totals.failures[key], expectedCause)
				content, err := os.ReadFile(filepath.Join(directory, key))
				require.NoError(t, err)
				require.True(t, bytes.Equal(expected, content), key)
			}
			j.requireReceipts(0, "fifo", "intact", "multipart", "ranges", "small")
			j.requireReceipts(1, "intact")
		})
	}
}

func TestCopyThatIsEditedAfterTheListingIsNotReplaced(t *testing.T) {
	j := startKeepingJob(t, hopcopyv1.ExistingPolicy_EXISTING_POLICY_UPDATE)
	require.Empty(t, j.transferSegments(j.listSegments(), false).failures)
	keys := slices.Sorted(maps.Keys(j.contents))
	for _, key := range keys {
		j.writeSource(key, len(j.contents[key]))
	}
	j.startPass(2)
	segments := j.listSegments()
	for _, key := range keys {
		require.NoError(t, os.WriteFile(j.locateCopy(1, key), []byte("new work"), 0o644))
	}

	failures := j.transferSegments(segments, false).failures
	for _, key := range keys {
		require.Contains(t, failures[key], "destination 2 has a copy that was changed after its delivery", key)
		for index, expected := range [][]byte{j.contents[key], []byte("new work")} {
			content, err := os.ReadFile(j.locateCopy(index, key))
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, content), "%q at destination %d", key, index)
		}
	}
}

func TestEqualObjectCreatedAfterTheListingIsAdopted(t *testing.T) {
	j := startKeepingJob(t, hopcopyv1.ExistingPolicy_EXISTING_POLICY_FAIL)
	segments := j.listSegments()
	directory := j.destinationDirectories[1]
	require.NoError(t, os.CopyFS(directory, os.DirFS(j.sourceDirectory)))
	created := map[string]os.FileInfo{}
	for key := range j.contents {
		require.NoError(t, os.Chtimes(filepath.Join(directory, key), time.Time{}, time.Unix(1e9, 0)))
		info, err := os.Stat(filepath.Join(directory, key))
		require.NoError(t, err)
		created[key] = info
	}

	j.requireCompleteCopy(j.transferSegments(segments, false))
	for key, expected := range created {
		info, err := os.Stat(filepath.Join(directory, key))
		require.NoError(t, err)
		require.True(t, os.SameFile(expected, info), key)
	}
	for index, directory := range j.destinationDirectories[:2] {
		table, err := receipt.OpenTable(t.Context(), j.openDirectory(directory))
		require.NoError(t, err)
		for stored, err := range table.Iterate(t.Context(), "", "") {
			require.NoError(t, err)
			require.Equal(t, index == 0, stored.IsWrittenByJob(), "%q at destination %d", stored.Key, index)
		}
	}
}

func TestRepeatedWritesOfTheJobAreNoConflict(t *testing.T) {
	j := startKeepingJob(t, hopcopyv1.ExistingPolicy_EXISTING_POLICY_FAIL)
	segments := j.listSegments()
	var completedKeys sync.Map
	j.interceptCalls(func(_ context.Context, call storeCall) error {
		if call.method == "CompleteUpload.reply" {
			if _, isRepeated := completedKeys.LoadOrStore(call.storeName+call.key, true); !isRepeated {
				return errNotProcessed
			}
		}
		return nil
	})
	require.Empty(t, j.transferSegments(segments, false).failures)
	require.EqualValues(t, 2*(23*chunkBytes+10), j.writtenBytes.Load())
	// Without an inspection, the second transfer publishes every object again.
	j.requireCompleteCopy(j.transferSegments(segments, false))
}

func TestSentinelCreatedAfterTheListingIsNotWithdrawn(t *testing.T) {
	t.Parallel()
	j := createJob(t)
	j.assignment.Spec.Selection = &hopcopyv1.Selection{
		Existing: hopcopyv1.ExistingPolicy_EXISTING_POLICY_SKIP, PublishLast: []string{"done"},
	}
	j.startGateways()
	j.writeSource("done", 10)
	require.Empty(t, j.transferSegments(j.listSegments(), false).failures)
	// At the next listing, both destinations lack the sentinel, and only the first has its receipt.
	require.NoError(t, os.RemoveAll(j.destinationDirectories[1]))
	j.startPass(2)
	j.writeSource("small", 10)
	require.NoError(t, os.Remove(filepath.Join(j.destinationDirectories[0], "done")))
	segments := j.listSegments()
	for _, directory := range j.destinationDirectories {
		require.NoError(t, os.MkdirAll(directory, 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "done"), []byte("other"), 0o644))
	}

	failedCount := 0
	for _, segment := range segments {
		failedCount += len(j.transferSegments([]*wire.Segment{segment}, false).failures)
	}
	require.Equal(t, 1, failedCount)
	for _, directory := range j.destinationDirectories {
		content, err := os.ReadFile(filepath.Join(directory, "done"))
		require.NoError(t, err)
		require.Equal(t, "other", string(content))
	}
}

func TestEqualFileWithTheModeAndTimeOfItsSourceIsNotTheJobsOwn(t *testing.T) {
	j := startKeepingJob(t, hopcopyv1.ExistingPolicy_EXISTING_POLICY_SKIP)
	segments := j.listSegments()
	require.NoError(t, os.MkdirAll(j.destinationDirectories[0], 0o755))
	for key, content := range j.contents {
		info, err := os.Stat(filepath.Join(j.sourceDirectory, key))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(j.locateCopy(0, key), content, info.Mode()))
		require.NoError(t, os.Chtimes(j.locateCopy(0, key), time.Time{}, info.ModTime()))
	}
	j.requireCompleteCopy(j.transferSegments(segments, false))
	table, err := receipt.OpenTable(t.Context(), j.openDirectory(j.destinationDirectories[0]))
	require.NoError(t, err)
	for stored, err := range table.Iterate(t.Context(), "", "") {
		require.NoError(t, err)
		require.False(t, stored.IsWrittenByJob(), stored.Key)
	}
}
