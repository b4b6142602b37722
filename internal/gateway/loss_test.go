package gateway

import (
	"context"
	"crypto/md5"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/selection/keylist"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// startNextJob releases the destinations, and starts another job with the same locations.
func (j *testJob) startNextJob(selected *hopcopyv1.Selection, editSpec func(*hopcopyv1.JobSpec)) *testJob {
	for index := range destinationRegions {
		j.requireOutcome(outcomeDone, j.finishDestination(index, nil))
	}
	next := createJob(j.t)
	next.id = j.id + "0"
	next.sourceDirectory, next.destinationDirectories = j.sourceDirectory, j.destinationDirectories
	next.assignment.WorkStoreUrl = j.assignment.GetWorkStoreUrl()
	next.assignment.Spec.Source.Url = j.sourceDirectory
	next.assignment.Spec.Destinations = j.assignment.GetSpec().GetDestinations()
	next.assignment.Spec.Selection = selected
	editSpec(next.assignment.GetSpec())
	next.startGateways()
	return next
}

func (j *testJob) uploadFileList(keys ...string) *hopcopyv1.ListReference {
	return j.uploadList(keylist.ParseFileList(j.t.Context(), strings.NewReader(strings.Join(keys, "\n"))))
}

func (j *testJob) uploadList(list *keylist.List, err error) *hopcopyv1.ListReference {
	require.NoError(j.t, err)
	defer list.Close()
	work := j.openDirectory(j.assignment.GetWorkStoreUrl())
	require.NoError(j.t, list.UploadPieces(j.t.Context(), func(ctx context.Context, piece *hopcopyv1.ListPiece) error {
		return keylist.WritePiece(ctx, work, piece)
	}))
	return list.Reference
}

// removeSourceIDs makes the receipts of the job's first segment decode like those of format version 1.
func (j *testJob) removeSourceIDs(destinationIndex int) {
	target := j.openDirectory(j.destinationDirectories[destinationIndex])
	id := receipt.FileID{JobID: j.id, Pass: j.pass}
	receipts, err := receipt.ReadFile(j.t.Context(), target, id)
	require.NoError(j.t, err)
	for i := range receipts {
		receipts[i].SourceID = ""
	}
	require.NoError(j.t, receipt.WriteFile(j.t.Context(), target, id, receipts))
}

// In each job, "lost" and "sample" are unchanged, and the copies of "outside" and "outside-edited" do not count.
// Both destinations have an edit of the latter, and the first also loses "lost" after the listing.
func TestLossOfAnUnchangedCopyIsFoundDespiteCopiesOutsideTheJob(t *testing.T) {
	for _, name := range []string{"file list", "deferred keys", "no source ID"} {
		for lossName, applyLoss := range map[string]func(string) error{
			"deletion": os.Remove,
			"edit":     func(path string) error { return os.WriteFile(path, []byte("0123456789"), 0o644) },
		} {
			t.Run(name+"/"+lossName, func(t *testing.T) {
				first := startJob(t)
				for _, key := range []string{"lost", "outside", "outside-edited", "sample"} {
					first.writeSource(key, 10)
					require.NoError(t, os.Chtimes(filepath.Join(first.sourceDirectory, key), time.Time{}, time.Unix(1e9, 0)))
				}
				require.Empty(t, first.transferSegments(first.listSegments(), false).failures)
				selected := &hopcopyv1.Selection{}
				for index, key := range []string{"outside", "outside-edited"} {
					require.NoError(t, os.WriteFile(first.locateCopy(index, "outside-edited"), nil, 0o644))
					require.NoError(t, os.Remove(filepath.Join(first.sourceDirectory, key)))
					if name == "deferred keys" {
						selected.MinAgeSeconds = time.Hour.Seconds()
						first.writeSource(key, 20)
					}
				}
				if name == "file list" {
					selected.FileList = first.uploadFileList("lost", "sample")
				}
				for index := 0; name == "no source ID" && index < len(destinationRegions); index++ {
					first.removeSourceIDs(index)
				}
				j := first.startNextJob(selected, func(*hopcopyv1.JobSpec) {})
				totals := j.transferSegments(j.listSegments(), false)
				require.Zero(t, totals.verifiedCounts)
				require.NoError(t, applyLoss(j.locateCopy(0, "lost")))

				finishDestination := func(index int) *wire.TaskResult {
					region := destinationRegions[index]
					return j.awaitResult(region, j.startTask(region, &wire.Task{Kind: &wire.Task_Finish{Finish: &wire.FinishTask{
						DestinationIndex: uint32(index), Complete: true, Total: &totals.listed,
						HasOmissions: name == "deferred keys",
					}}}))
				}
				require.Contains(t, j.requireOutcome(outcomeStateLost, finishDestination(0)).GetCause(), `"lost"`)
				j.requireOutcome(outcomeDone, finishDestination(1))
				require.NoDirExists(t, j.locateCopy(1, ".hopcopy/"+receipt.ExpectationDirectory))
			})
		}
	}
}

func TestChecksumListRepairsACopyThatADamagedReadHasWritten(t *testing.T) {
	first := startJob(t)
	first.writeSource("reads", 10)
	require.Empty(t, first.transferSegments(first.listSegments(), false).failures)
	ctx := t.Context()
	damaged := make([]byte, 10)
	require.NoError(t, os.WriteFile(first.locateCopy(0, "reads"), damaged, 0o640))
	target := first.openDirectory(first.destinationDirectories[0])
	id := receipt.FileID{JobID: first.id, Pass: first.pass}
	receipts, err := receipt.ReadFile(ctx, target, id)
	require.NoError(t, err)
	object, err := target.Stat(ctx, "reads")
	require.NoError(t, err)
	receipts[0].DestinationVersion, receipts[0].Checksum = object.Version, checksum.HashObject(damaged)
	require.NoError(t, receipt.WriteFile(ctx, target, id, receipts))
	line := fmt.Sprintf("%x  reads\n", md5.Sum(first.contents["reads"]))
	list := first.uploadList(keylist.ParseChecksumList(ctx, strings.NewReader(line)))
	j := first.startNextJob(&hopcopyv1.Selection{ChecksumList: list}, func(*hopcopyv1.JobSpec) {})
	j.contents = first.contents
	listWithoutHashing := func(comparesAllCopies bool) []*wire.Segment {
		task := &wire.ListTask{HashLimit: &wire.Volume{}, ComparesAllCopies: comparesAllCopies}
		return j.awaitSegments(j.startTask("source", &wire.Task{Kind: &wire.Task_List{List: task}}))
	}

	result := j.awaitResult("source", j.startSegment(listWithoutHashing(false)[0], false, ""))
	require.Equal(t, "reads", string(j.requireOutcome(outcomeDone, result).GetDifferingKey()))
	j.startPass(2)
	totals := j.transferSegments(listWithoutHashing(true), true)
	require.Empty(t, totals.failures)
	require.Equal(t, [2]int64{1, 0}, totals.verifiedCounts)
	j.requireReceipts(0, "reads")
}

// checkFailedPass runs a second job in which "failed" fails, removes keys from the first destination, and checks that.
// editedContent, unless it is nil, has replaced the first job's copy of "failed" there.
func checkFailedPass(t *testing.T, editedContent []byte, keys ...string) wire.TaskOutcome {
	first := startJob(t)
	first.writeSource("failed", 10)
	first.writeSource("unchanged", 10)
	require.Empty(t, first.transferSegments(first.listSegments(), false).failures)
	if editedContent != nil {
		require.NoError(t, os.WriteFile(first.locateCopy(0, "failed"), editedContent, 0o644))
	}
	selected := &hopcopyv1.Selection{Existing: hopcopyv1.ExistingPolicy_EXISTING_POLICY_REPLACE}
	j := first.startNextJob(selected, func(*hopcopyv1.JobSpec) {})
	for _, key := range []string{"added", "added-later", "failed"} {
		j.writeSource(key, 20)
	}
	segments := j.listSegments()
	j.writeSource("failed", 30)
	require.Len(t, j.transferSegments(segments, false).failures, 1)
	for _, key := range keys {
		require.NoError(t, os.Remove(j.locateCopy(0, key)))
	}
	region := destinationRegions[0]
	return j.awaitResult(region, j.startTask(region, &wire.Task{Kind: &wire.Task_Finish{Finish: &wire.FinishTask{
		Complete: true, CheckOnly: true, HasFailures: true, Total: &wire.Volume{Objects: 3}, SampleKey: []byte("failed"),
	}}})).GetOutcome()
}

func TestPassWithAFailedObjectFindsTheLossOfAnother(t *testing.T) {
	for name, test := range map[string]struct {
		editedContent []byte
		removedKeys   []string
		expected      wire.TaskOutcome
	}{
		"edited copy of the failed key":  {[]byte("edit"), nil, outcomeDone},
		"removed copy of the failed key": {nil, []string{"failed"}, outcomeDone},
		"lost new copy":                  {nil, []string{"added-later"}, outcomeStateLost},
		"lost unchanged copy":            {[]byte("edit"), []string{"unchanged"}, outcomeStateLost},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, test.expected, checkFailedPass(t, test.editedContent, test.removedKeys...))
		})
	}
}

func TestEarlierCopyOfAFailedKeyDoesNotHideTheLossOfAnUnchangedOne(t *testing.T) {
	require.Equal(t, outcomeStateLost, checkFailedPass(t, nil, "unchanged"))
}

// Each copy below "failed" is outdated in the second job. Both destinations also have an edit of one, which is no loss.
func TestCopiesOfKeysThatFailInTheListingDoNotHideALoss(t *testing.T) {
	for name, selected := range map[string]*hopcopyv1.Selection{
		"unreadable directory": nil,
		"existing objects":     {Existing: hopcopyv1.ExistingPolicy_EXISTING_POLICY_FAIL},
	} {
		t.Run(name, func(t *testing.T) {
			failedKeys := []string{"failed/edited", "failed/intact", "failed/nested/intact"}
			first := startJob(t)
			for _, key := range append(failedKeys, "failed-unchanged", "unchanged") {
				first.writeSource(key, 10)
			}
			require.Empty(t, first.transferSegments(first.listSegments(), false).failures)
			for index := range destinationRegions {
				require.NoError(t, os.WriteFile(first.locateCopy(index, "failed/edited"), nil, 0o644))
			}
			j := first.startNextJob(selected, func(*hopcopyv1.JobSpec) {})
			for _, key := range failedKeys {
				j.writeSource(key, 20)
			}
			if selected == nil {
				directory := filepath.Join(j.sourceDirectory, "failed")
				require.NoError(t, os.RemoveAll(directory))
				require.NoError(t, os.Mkdir(directory, 0o755))
				j.interceptCalls(func(_ context.Context, call storeCall) error {
					if call.method == "List" && call.key == "failed/" {
						return &store.ObjectError{Key: call.key, Err: os.ErrPermission}
					}
					return nil
				})
			}
			require.Zero(t, j.transferSegments(j.listSegments(), false).verifiedCounts)
			require.NoError(t, os.Remove(j.locateCopy(0, "failed-unchanged")))

			checkDestination := func(index int) *wire.TaskResult {
				region := destinationRegions[index]
				return j.awaitResult(region, j.startTask(region, &wire.Task{Kind: &wire.Task_Finish{Finish: &wire.FinishTask{
					DestinationIndex: uint32(index), Complete: true, CheckOnly: true, HasFailures: true,
					Total: &wire.Volume{Objects: 2},
				}}}))
			}
			require.Contains(t, j.requireOutcome(outcomeStateLost, checkDestination(0)).GetCause(), `"failed-unchanged"`)
			j.requireOutcome(outcomeDone, checkDestination(1))
		})
	}
}
