package gateway

import (
	"cmp"
	"context"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func startSelectingJob(t *testing.T, selected *hopcopyv1.Selection) *testJob {
	t.Parallel()
	j := createJob(t)
	j.assignment.Spec.Selection = selected
	j.startGateways()
	return j
}

// copyInOrder lists the next pass, and runs its withdrawals by depth and then its other segments, one at a time.
// It returns the causes of the failures in transfer, by key.
func (j *testJob) copyInOrder() map[string]string {
	j.startPass(j.pass.GetNumber() + 1)
	segments := j.listSegments()
	failures := map[string]string{}
	getRank := func(segment *wire.Segment) uint32 {
		if segment.GetWithdrawsSentinels() {
			return segment.GetSentinelDepth()
		}
		return math.MaxUint32
	}
	slices.SortStableFunc(segments, func(a, b *wire.Segment) int { return cmp.Compare(getRank(a), getRank(b)) })
	for _, segment := range segments {
		maps.Copy(failures, j.transferSegments([]*wire.Segment{segment}, false).failures)
	}
	return failures
}

func (j *testJob) locateCopy(destinationIndex int, key string) string {
	return filepath.Join(j.destinationDirectories[destinationIndex], key)
}

func TestSentinelIsWithheldIfItsSiblingLeavesTheSourceAfterTheListing(t *testing.T) {
	j := startSelectingJob(t, &hopcopyv1.Selection{PublishLast: []string{"*.done"}})
	for _, key := range []string{"one/a.done", "one/b.done", "two/a.done", "two/b.done"} {
		j.writeSource(key, 10)
	}
	segments := j.listSegments()
	require.NoError(t, os.Remove(filepath.Join(j.sourceDirectory, "one/b.done")))
	failures := j.transferSegments(segments, false).failures
	require.NoFileExists(t, j.locateCopy(0, "one/a.done"))
	require.Contains(t, failures["one/a.done"], `"one/b.done"`)
	j.requireReceipts(0, "two/a.done", "two/b.done")
}

func TestSentinelIsWithheldWhereTheNameOfItsSiblingIsADirectory(t *testing.T) {
	j := startSelectingJob(t, &hopcopyv1.Selection{PublishLast: []string{"*.done"}})
	j.writeSource("a.done", 10)
	j.writeSource("b.done", 10)
	require.NoError(t, os.MkdirAll(j.locateCopy(0, "b.done/child"), 0o755))
	require.Len(t, j.copyInOrder(), 2)
	require.NoFileExists(t, j.locateCopy(0, "a.done"))
	j.requireReceipts(1, "a.done", "b.done")
}

func TestConsumedSentinelThatReturnsIsPublishedWhereItsDirectoryHasFiles(t *testing.T) {
	j := startSelectingJob(t, &hopcopyv1.Selection{PublishLast: []string{"DONE"}, DeliverOnce: true})
	j.writeSource("run/DONE", 0)
	j.writeSource("run/first", 10)
	require.Empty(t, j.copyInOrder())
	require.NoError(t, os.RemoveAll(j.locateCopy(0, "run")))
	require.NoError(t, os.Remove(filepath.Join(j.sourceDirectory, "run/DONE")))
	j.writeSource("run/second", 10)
	require.Empty(t, j.copyInOrder())
	require.NoError(t, os.RemoveAll(j.locateCopy(1, "run")))

	j.writeSource("run/DONE", 0)
	require.Empty(t, j.copyInOrder())
	require.FileExists(t, j.locateCopy(0, "run/DONE"))
	require.NoFileExists(t, j.locateCopy(1, "run/DONE"))
}

func TestCopyThatIsTakenDuringItsComparisonIsNotDeliveredAgain(t *testing.T) {
	j := startSelectingJob(t, &hopcopyv1.Selection{DeliverOnce: true})
	j.writeSource("reads", 10)
	require.Empty(t, j.copyInOrder())
	require.NoError(t, os.Chtimes(j.locateCopy(0, "reads"), time.Time{}, time.Unix(1e9, 0)))
	j.interceptCalls(func(_ context.Context, call storeCall) error {
		if call.storeName == destinationRegions[0] && call.method == "ReadRange" {
			return os.RemoveAll(j.locateCopy(0, call.key))
		}
		return nil
	})
	require.Empty(t, j.copyInOrder())
	require.NoFileExists(t, j.locateCopy(0, "reads"))
}

func TestKeyThatLeftTheSourceFailsOnlyWhereItWasNeeded(t *testing.T) {
	j := startJob(t)
	j.writeSource("gone", 10)
	j.writeSource("kept", 10)
	require.Empty(t, j.copyInOrder())
	require.NoError(t, os.Remove(j.locateCopy(0, "gone")))
	require.NoError(t, os.RemoveAll(j.locateCopy(0, ".hopcopy/receipts")))
	j.startPass(j.pass.GetNumber() + 1)
	j.listSegments()

	require.NoError(t, os.Remove(filepath.Join(j.sourceDirectory, "gone")))
	for range 2 {
		j.startPass(j.pass.GetNumber() + 1)
		segment := j.listSegments()[0]
		require.EqualValues(t, 1, segment.GetFailed().GetObjects())
		require.EqualValues(t, 1, segment.GetCounts()[0].GetFailed())
		require.Zero(t, segment.GetCounts()[1].GetFailed())
		require.EqualValues(t, 1, segment.GetOmissions()[1].GetObjectsRemovedAtSource())
	}
}

func TestSentinelsBelowAnUnreadableSourceDirectoryAreWithdrawn(t *testing.T) {
	j := startSelectingJob(t, &hopcopyv1.Selection{PublishLast: []string{"DONE"}})
	for _, key := range []string{"other/DONE", "run/DONE", "run/lane/DONE", "run/lane/reads"} {
		j.writeSource(key, 10)
	}
	require.Empty(t, j.copyInOrder())
	require.Empty(t, j.copyInOrder())
	hiddenPath := filepath.Join(t.TempDir(), "run")
	require.NoError(t, os.Rename(filepath.Join(j.sourceDirectory, "run"), hiddenPath))
	require.NoError(t, os.Mkdir(filepath.Join(j.sourceDirectory, "run"), 0o755))
	j.interceptCalls(func(_ context.Context, call storeCall) error {
		if call.method == "List" && call.key == "run/" {
			return &store.ObjectError{Key: call.key, Err: os.ErrPermission}
		}
		return nil
	})
	j.copyInOrder()
	require.NoFileExists(t, j.locateCopy(0, "run/DONE"))
	require.NoFileExists(t, j.locateCopy(0, "run/lane/DONE"))
	j.requireReceipts(0, "other/DONE", "run/lane/reads")
}

// refuseDeletions makes the first destination refuse to delete key.
func (j *testJob) refuseDeletions(key string) {
	j.interceptCalls(func(_ context.Context, call storeCall) error {
		if call == (storeCall{destinationRegions[0], "DeleteObject", key, 0}) {
			return &store.ObjectError{Key: key, Err: os.ErrPermission}
		}
		return nil
	})
}

func TestDeleteKeepsTheDirectoryOfASentinelThatItCannotDelete(t *testing.T) {
	j := startSelectingJob(t, &hopcopyv1.Selection{PublishLast: []string{"DONE"}, DeleteRemoved: true})
	for _, key := range []string{"kept", "run/DONE", "run/lane/reads", "run2/DONE", "run2/reads"} {
		j.writeSource(key, 10)
	}
	require.Empty(t, j.copyInOrder())
	require.NoError(t, os.RemoveAll(filepath.Join(j.sourceDirectory, "run")))
	require.NoError(t, os.RemoveAll(filepath.Join(j.sourceDirectory, "run2")))
	j.refuseDeletions("run/DONE")
	for range 2 {
		require.Empty(t, j.copyInOrder())
		j.requireReceipts(0, "kept", "run/DONE", "run/lane/reads")
		j.requireReceipts(1, "kept")
	}
	j.refuseDeletions("")
	require.Empty(t, j.copyInOrder())
	require.NoDirExists(t, j.locateCopy(0, "run"))
}

// interruptWithdrawal leaves run/DONE at the first destination only, and then removes run/ from the source.
func interruptWithdrawal(t *testing.T) *testJob {
	j := startSelectingJob(t, &hopcopyv1.Selection{PublishLast: []string{"DONE"}, DeleteRemoved: true})
	for _, key := range []string{"kept", "run/DONE", "run/reads"} {
		j.writeSource(key, 10)
	}
	require.Empty(t, j.copyInOrder())
	j.writeSource("run/reads", 20)
	j.startPass(j.pass.GetNumber() + 1)
	j.interceptCalls(func(_ context.Context, call storeCall) error {
		if call.storeName == destinationRegions[0] && call.method == "DeleteObject" {
			return store.ErrUnavailable
		}
		return nil
	})
	for _, segment := range j.listSegments() {
		if segment.GetWithdrawsSentinels() {
			for index, expected := range []bool{false, true} {
				task := &wire.SegmentTask{Index: segment.GetIndex(), Digest: segment.GetDigest(), DestinationMask: 1 << index}
				result := j.awaitResult("source", j.startTask("source", &wire.Task{Kind: &wire.Task_Segment{Segment: task}}))
				require.Equal(t, expected, result.GetOutcome() == outcomeDone, result.GetCause())
			}
		}
	}
	require.FileExists(t, j.locateCopy(0, "run/DONE"))

	j.refuseDeletions("")
	require.NoError(t, os.RemoveAll(filepath.Join(j.sourceDirectory, "run")))
	return j
}

func TestDeleteRemovesTheSentinelOfAnInterruptedWithdrawal(t *testing.T) {
	j := interruptWithdrawal(t)
	// As in a new job, no earlier listing needs the keys.
	require.NoError(t, os.RemoveAll(filepath.Join(j.assignment.GetWorkStoreUrl(), ".hopcopy/jobs")))
	require.Empty(t, j.copyInOrder())
	require.NoDirExists(t, j.locateCopy(0, "run"))
}

func TestSentinelThatLeftTheSourceIsDeletedOnceWhereItDoesNotFail(t *testing.T) {
	j := interruptWithdrawal(t)
	require.Empty(t, j.copyInOrder())
	require.NoFileExists(t, j.locateCopy(0, "run/DONE"))
}

func TestChangedSentinelReturnsInTheJobThatWithdrawsItUnderExistingSkip(t *testing.T) {
	j := startSelectingJob(t, &hopcopyv1.Selection{
		PublishLast: []string{"*.done"}, Existing: hopcopyv1.ExistingPolicy_EXISTING_POLICY_SKIP,
	})
	sentinelKeys := []string{"changed/a.done", "changed/b.done", "edited/a.done", "unchanged/a.done"}
	for _, key := range sentinelKeys {
		j.writeSourceContent(key, []byte("old"))
	}
	require.Empty(t, j.copyInOrder())
	require.NoError(t, os.WriteFile(j.locateCopy(0, "edited/a.done"), []byte("partner"), 0o644))
	for _, key := range append(sentinelKeys, "changed/added", "edited/added") {
		j.writeSourceContent(key, []byte("newer"))
	}
	require.Empty(t, j.copyInOrder())
	for i, expected := range []string{"newer", "newer", "partner", "old"} {
		content, err := os.ReadFile(j.locateCopy(0, sentinelKeys[i]))
		require.NoError(t, err)
		require.Equal(t, expected, string(content), sentinelKeys[i])
	}
}

func TestWithdrawnSentinelThatLeavesTheSourceIsRecordedAsDeleted(t *testing.T) {
	j := startSelectingJob(t, &hopcopyv1.Selection{
		PublishLast: []string{"DONE"}, Existing: hopcopyv1.ExistingPolicy_EXISTING_POLICY_SKIP,
	})
	j.writeSource("run/DONE", 10)
	j.writeSource("run/reads", 10)
	require.Empty(t, j.copyInOrder())
	j.writeSource("run/reads", 20)
	require.Empty(t, j.copyInOrder())
	require.NoFileExists(t, j.locateCopy(0, "run/DONE"))

	require.NoError(t, os.Remove(filepath.Join(j.sourceDirectory, "run/DONE")))
	require.Empty(t, j.copyInOrder())
	table, err := receipt.OpenJobReceipts(t.Context(), j.openDirectory(j.destinationDirectories[0]), j.id)
	require.NoError(t, err)
	receipts, err := table.LookupKeys(t.Context(), []string{"run/DONE"})
	require.NoError(t, err)
	require.Equal(t, receipt.StateDeleted, receipts[0].State)
}

func TestSentinelThatCannotBeWithdrawnFailsOnlyTheChangesOfItsDirectory(t *testing.T) {
	j := startSelectingJob(t, &hopcopyv1.Selection{PublishLast: []string{"DONE"}})
	j.writeSource("held/DONE", 10)
	require.Empty(t, j.copyInOrder())
	for _, key := range []string{"held/small", "other/DONE", "other/small"} {
		j.writeSource(key, 10)
	}
	j.writeSource("held/multipart", 3*chunkBytes)
	j.refuseDeletions("held/DONE")
	failures := j.copyInOrder()
	require.Equal(t, []string{"held/DONE", "held/multipart", "held/small"}, slices.Sorted(maps.Keys(failures)))
	require.Contains(t, failures["held/small"], "refused to remove")
	j.requireReceipts(0, "held/DONE", "other/DONE", "other/small")
	require.NoFileExists(t, j.locateCopy(0, "held/small"))
	require.FileExists(t, j.locateCopy(1, "held/small"))

	j.refuseDeletions("")
	require.Empty(t, j.copyInOrder())
	j.requireReceipts(0, "held/DONE", "held/multipart", "held/small", "other/DONE", "other/small")
}

func TestSymbolicLinkIsPublishedBesideAnotherSentinel(t *testing.T) {
	j := startSelectingJob(t, &hopcopyv1.Selection{PublishLast: []string{"*.done"}})
	j.writeSource("a.done", 10)
	require.NoError(t, os.Symlink("a.done", filepath.Join(j.sourceDirectory, "b.done")))
	require.Empty(t, j.copyInOrder())
	target, err := os.Readlink(j.locateCopy(0, "b.done"))
	require.NoError(t, err)
	require.Equal(t, "a.done", target)
}

func TestRefusedSentinelWithoutAReceiptInForceFailsOnlyTheChangesOfItsDirectory(t *testing.T) {
	for name, leaveSentinel := range map[string]func(*testJob){
		"no receipt": func(j *testJob) { require.NoError(j.t, os.RemoveAll(j.locateCopy(0, ".hopcopy/receipts"))) },
		"removed at the source": func(j *testJob) {
			require.NoError(j.t, os.Remove(filepath.Join(j.sourceDirectory, "held/DONE")))
			require.Empty(j.t, j.copyInOrder())
		},
		"tombstone": func(j *testJob) {
			require.NoError(j.t, os.Remove(filepath.Join(j.sourceDirectory, "held/DONE")))
			require.NoError(j.t, os.Remove(j.locateCopy(0, "held/DONE")))
			require.Empty(j.t, j.copyInOrder())
			require.NoError(j.t, os.WriteFile(j.locateCopy(0, "held/DONE"), nil, 0o644))
		},
	} {
		t.Run(name, func(t *testing.T) {
			j := startSelectingJob(t, &hopcopyv1.Selection{
				PublishLast: []string{"DONE"}, Existing: hopcopyv1.ExistingPolicy_EXISTING_POLICY_REPLACE,
			})
			j.writeSource("held/DONE", 10)
			j.writeSource("held/first", 10)
			require.Empty(t, j.copyInOrder())
			leaveSentinel(j)
			for _, key := range []string{"held/DONE", "held/second", "other"} {
				j.writeSource(key, 20)
			}
			j.refuseDeletions("held/DONE")
			for range 2 {
				require.Equal(t, []string{"held/DONE", "held/second"}, slices.Sorted(maps.Keys(j.copyInOrder())))
				require.NoFileExists(t, j.locateCopy(0, "held/second"))
				require.FileExists(t, j.locateCopy(0, "other"))
			}
			j.refuseDeletions("")
			require.Empty(t, j.copyInOrder())
			j.requireReceipts(0, "held/DONE", "held/first", "held/second", "other")
		})
	}
}

func TestEditedSentinelFailsTheChangesOfItsDirectory(t *testing.T) {
	j := startSelectingJob(t, &hopcopyv1.Selection{PublishLast: []string{"DONE"}})
	j.writeSource("held/DONE", 10)
	require.Empty(t, j.copyInOrder())
	require.NoError(t, os.WriteFile(j.locateCopy(0, "held/DONE"), []byte("partner"), 0o644))
	j.writeSource("held/added", 10)
	j.writeSource("other", 10)

	require.Contains(t, j.copyInOrder()["held/added"], "not an unmodified delivery")
	require.NoFileExists(t, j.locateCopy(0, "held/added"))
	require.FileExists(t, j.locateCopy(0, "other"))
	content, err := os.ReadFile(j.locateCopy(0, "held/DONE"))
	require.NoError(t, err)
	require.Equal(t, "partner", string(content))
	j.requireReceipts(1, "held/DONE", "held/added", "other")
}

func TestInnerSentinelsStayBelowARefusedSentinel(t *testing.T) {
	j := startSelectingJob(t, &hopcopyv1.Selection{PublishLast: []string{"DONE"}, DeleteRemoved: true})
	sentinelKeys := []string{"held/DONE", "held/inner/DONE", "held/removed/DONE"}
	for _, key := range sentinelKeys {
		j.writeSource(key, 10)
	}
	require.Empty(t, j.copyInOrder())
	j.writeSource("held/inner/added", 10)
	require.NoError(t, os.RemoveAll(filepath.Join(j.sourceDirectory, "held/removed")))
	j.refuseDeletions("held/DONE")
	require.Contains(t, j.copyInOrder(), "held/inner/added")
	for _, key := range sentinelKeys {
		require.FileExists(t, j.locateCopy(0, key))
	}
	j.refuseDeletions("")
	require.Empty(t, j.copyInOrder())
	j.requireReceipts(0, "held/DONE", "held/inner/DONE", "held/inner/added")
}

func TestRepeatedFailureAtOneDestinationDoesNotAffectAnotherThatHasTheObject(t *testing.T) {
	j := startSelectingJob(t, &hopcopyv1.Selection{PublishLast: []string{"DONE"}})
	j.writeSource("held/DONE", 10)
	require.Empty(t, j.copyInOrder())
	j.refuseDeletions("held/DONE")
	j.writeSource("held/second", 10)
	require.Contains(t, j.copyInOrder(), "held/second")
	require.FileExists(t, j.locateCopy(1, "held/second"))

	j.writeSource("held/third", 10)
	j.startPass(j.pass.GetNumber() + 1)
	segments := j.listSegments()
	withdrawal := segments[slices.IndexFunc(segments, (*wire.Segment).GetWithdrawsSentinels)]
	j.transferSegments([]*wire.Segment{withdrawal}, false)
	result := j.awaitResult("source", j.startSegment(segments[0], false, ""))
	j.requireOutcome(outcomeDone, result)
	require.NoFileExists(t, j.locateCopy(0, "held/third"))
	require.FileExists(t, j.locateCopy(1, "held/third"))
	require.EqualValues(t, 0b10, result.GetUnaffectedMask()&0b11)
}

func TestNoRerunDeletesBelowASentinelThatCannotBeWithdrawn(t *testing.T) {
	j := startSelectingJob(t, &hopcopyv1.Selection{PublishLast: []string{"DONE"}, DeleteRemoved: true})
	for _, key := range []string{"run/DONE", "run/kept", "run/lane/DONE", "run/lane/reads", "run/removed"} {
		j.writeSource(key, 10)
	}
	require.Empty(t, j.copyInOrder())
	require.NoError(t, os.RemoveAll(filepath.Join(j.sourceDirectory, "run/lane")))
	require.NoError(t, os.Remove(filepath.Join(j.sourceDirectory, "run/removed")))
	j.refuseDeletions("run/DONE")
	for range 3 {
		failures := j.copyInOrder()
		for _, key := range []string{"run/DONE", "run/lane/DONE", "run/lane/reads", "run/removed"} {
			require.FileExists(t, j.locateCopy(0, key))
		}
		require.Contains(t, failures, "run/DONE")
	}
	j.refuseDeletions("")
	require.Empty(t, j.copyInOrder())
	j.requireReceipts(0, "run/DONE", "run/kept")
}

func TestSentinelThatStaysInTheRootFailsTheChangesOfOnlyItsDestinationBeforeTheyAreSent(t *testing.T) {
	for name, keepSentinel := range map[string]func(*testJob){
		"refused": func(j *testJob) { j.refuseDeletions("DONE") },
		"edited":  func(j *testJob) { require.NoError(j.t, os.WriteFile(j.locateCopy(0, "DONE"), []byte("edit"), 0o644)) },
	} {
		t.Run(name, func(t *testing.T) {
			j := startSelectingJob(t, &hopcopyv1.Selection{PublishLast: []string{"DONE"}})
			j.writeSource("DONE", 10)
			require.Empty(t, j.copyInOrder())
			j.writeSource("lane/reads", 3*chunkBytes)
			keepSentinel(j)
			j.writtenBytes.Store(0)
			require.Contains(t, j.copyInOrder()["lane/reads"], "cannot change")
			require.FileExists(t, j.locateCopy(0, "DONE"))
			require.NoFileExists(t, j.locateCopy(0, "lane/reads"))
			j.requireReceipts(1, "DONE", "lane/reads")
			require.EqualValues(t, 3*chunkBytes+10, j.writtenBytes.Load(), "only the second destination gets content")
		})
	}
}
