package gateway

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// splitSentinelBytes makes a sentinel span segments.
const splitSentinelBytes = 20 * chunkBytes

func startSiblingJob(t *testing.T) *testJob {
	return startSelectingJob(t, &hopcopyv1.Selection{PublishLast: []string{"*.done"}})
}

// rejectKeyOnWrite gives the name of key to a directory at the first destination, once that writes a small object.
func (j *testJob) rejectKeyOnWrite(key string) {
	j.interceptCalls(func(_ context.Context, call storeCall) error {
		if call.method == "PutObjects" && call.storeName == destinationRegions[0] {
			return os.MkdirAll(j.locateCopy(0, key+"/child"), 0o755)
		}
		return nil
	})
}

func rejectCall(call storeCall, method, key string) error {
	if call.storeName == destinationRegions[0] && call.method == method && call.key == key {
		return &store.ObjectError{Key: key, Err: os.ErrPermission}
	}
	return nil
}

// runUntilStateLoss runs segments one at a time, and requires one of them to ask for another listing.
func (j *testJob) runUntilStateLoss(segments []*wire.Segment) (cause string) {
	for _, segment := range segments {
		result := j.awaitResult("source", j.startSegment(segment, false, ""))
		if result.GetOutcome() != outcomeDone {
			return j.requireOutcome(outcomeStateLost, result).GetCause()
		}
	}
	require.Fail(j.t, "no task has asked for another listing")
	return ""
}

func TestSentinelIsWithdrawnIfItsSiblingFailsDuringItsWrite(t *testing.T) {
	j := startSiblingJob(t)
	for _, key := range []string{"one/a.done", "one/b.done", "two/a.done", "two/b.done"} {
		j.writeSource(key, 10)
	}
	j.rejectKeyOnWrite("one/b.done")
	failures := j.copyInOrder()
	require.Equal(t, []string{"one/a.done", "one/b.done"}, slices.Sorted(maps.Keys(failures)))
	require.Contains(t, failures["one/a.done"], `"one/b.done" has failed`)
	require.NoFileExists(t, j.locateCopy(0, "one/a.done"))
	j.requireReceipts(0, "two/a.done", "two/b.done")
	j.requireReceipts(1, "one/a.done", "one/b.done", "two/a.done", "two/b.done")

	j.refuseDeletions("")
	require.NoError(t, os.RemoveAll(j.locateCopy(0, "one")))
	require.Empty(t, j.copyInOrder(), "the next pass tries again")
	j.requireReceipts(0, "one/a.done", "one/b.done", "two/a.done", "two/b.done")
}

func TestSentinelOfAFinishedSegmentIsWithdrawnIfItsLargeSiblingFails(t *testing.T) {
	for _, method := range []string{"PutPart", "CompleteUpload"} {
		t.Run(method, func(t *testing.T) {
			j := startSiblingJob(t)
			j.writeSource("run/a.done", 10)
			j.writeSource("run/b.done", splitSentinelBytes)
			j.interceptCalls(func(_ context.Context, call storeCall) error { return rejectCall(call, method, "run/b.done") })
			require.Contains(t, j.runUntilStateLoss(j.listSegments()), `"run/b.done" has failed`)
			require.NoFileExists(t, j.locateCopy(0, "run/a.done"))
			j.requireReceipts(0)
			require.FileExists(t, j.locateCopy(1, "run/a.done"))

			j.interceptCalls(func(_ context.Context, call storeCall) error {
				if call.storeName == destinationRegions[0] && strings.HasPrefix(call.method, "Put") {
					t.Errorf("the next pass calls %s for %q", call.method, call.key)
				}
				return nil
			})
			j.startPass(j.pass.GetNumber() + 1)
			var failures []*hopcopyv1.ObjectFailure
			for _, segment := range j.listSegments() {
				task := &wire.SegmentTask{
					Index: segment.GetIndex(), Digest: segment.GetDigest(), DependencyCount: segment.GetDependencyCount(),
					DestinationMask: 1,
				}
				result := j.awaitResult("source", j.startTask("source", &wire.Task{Kind: &wire.Task_Segment{Segment: task}}))
				failures = append(failures, j.requireOutcome(outcomeDone, result).GetFailures()...)
			}
			require.Len(t, failures, 2)
			for _, failure := range failures {
				require.Regexp(t, `"run/b.done" has failed: .*permission denied`, failure.GetCause())
			}
		})
	}
}

func TestSentinelsOfManySegmentsAreWithdrawnIfTheLastFails(t *testing.T) {
	j := startSiblingJob(t)
	const sentinelCount = 700
	for index := range sentinelCount {
		j.writeSource(fmt.Sprintf("run/%03d.done", index), 1)
	}
	segments := j.listSegments()
	require.Greater(t, len(segments), 2)
	require.NoError(t, os.Remove(j.sourceDirectory+fmt.Sprintf("/run/%03d.done", sentinelCount-1)))
	j.runUntilStateLoss(segments)
	for index := range j.destinationDirectories {
		remaining, err := os.ReadDir(j.locateCopy(index, "run"))
		require.NoError(t, err)
		require.Empty(t, remaining)
		j.requireReceipts(index)
	}
}

func TestSentinelThatIsWrittenAfterTheFailureOfItsSiblingIsWithdrawn(t *testing.T) {
	j := startSiblingJob(t)
	j.writeSource("run/a.done", 10)
	j.writeSource("run/b.done", splitSentinelBytes)
	segments := j.listSegments()
	isWriting, hasFailed := make(chan struct{}), make(chan struct{})
	reportWrite := sync.OnceFunc(func() { close(isWriting) })
	j.interceptCalls(func(ctx context.Context, call storeCall) error {
		if call.storeName == destinationRegions[0] && call.method == "PutObjects" {
			reportWrite()
			select {
			case <-hasFailed:
			case <-ctx.Done():
			}
		}
		return rejectCall(call, "PutPart", "run/b.done")
	})
	smallTaskID := j.startSegment(segments[0], false, "")
	<-isWriting
	require.NotEmpty(t, j.awaitResult("source", j.startSegment(segments[1], false, "")).GetRangeFailure())
	close(hasFailed)
	j.requireOutcome(outcomeStateLost, j.awaitResult("source", smallTaskID))
	require.NoFileExists(t, j.locateCopy(0, "run/a.done"))
}

func TestRepeatedTaskWithdrawsTheSentinelThatAnInterruptedOneHasLeft(t *testing.T) {
	j := startSiblingJob(t)
	j.writeSource("a.done", 10)
	j.writeSource("b.done", 10)
	segment := j.listSegments()[0]
	j.interceptCalls(func(_ context.Context, call storeCall) error {
		if call.method == "DeleteObject" {
			return store.ErrUnavailable
		} else if call.method == "PutObjects" && call.storeName == destinationRegions[0] {
			return os.MkdirAll(j.locateCopy(0, "b.done/child"), 0o755)
		}
		return nil
	})
	result := j.requireOutcome(outcomeUnavailable, j.awaitResult("source", j.startSegment(segment, false, "")))
	require.Empty(t, result.GetFailures(), "no failure is reported before the withdrawal")

	j.refuseDeletions("")
	require.NoError(t, os.RemoveAll(j.locateCopy(0, "b.done")))
	require.Len(t, j.transferSegments([]*wire.Segment{segment}, true).failures, 2)
	require.NoFileExists(t, j.locateCopy(0, "a.done"))
	require.NoFileExists(t, j.locateCopy(0, "b.done"))
}

func TestWithdrawalKeepsASiblingThatWasEditedAfterItsPublication(t *testing.T) {
	j := startSiblingJob(t)
	j.writeSource("a.done", 10)
	j.writeSource("b.done", splitSentinelBytes)
	segments := j.listSegments()
	j.transferSegments(segments[:1], false)
	require.NoError(t, os.WriteFile(j.locateCopy(0, "a.done"), []byte("edited"), 0o644))
	j.interceptCalls(func(_ context.Context, call storeCall) error { return rejectCall(call, "PutPart", "b.done") })
	j.runUntilStateLoss(segments[1:])
	content, err := os.ReadFile(j.locateCopy(0, "a.done"))
	require.NoError(t, err)
	require.Equal(t, "edited", string(content))
}
