package report

import (
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/shard"
	"github.com/hopcopy/hopcopy/internal/job/workstore"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// reportSecondPass returns the rows of a job whose first pass wrote receipts to run, and whose second lists entries.
func reportSecondPass(t *testing.T, selected *hopcopyv1.Selection, run receipt.RunSuffix, receipts []receipt.Receipt,
	entries ...manifest.Entry,
) (rows []string) {
	job := &hopcopyv1.Job{Id: "job", Pass: 2, WorkStoreUrl: t.TempDir(), Spec: &hopcopyv1.JobSpec{
		Destinations: []*hopcopyv1.Location{{Url: t.TempDir()}}, Selection: selected,
	}}
	openStore := func(url string) store.Store {
		opened, err := backend.Open(t.Context(), url, store.Options{})
		require.NoError(t, err)
		t.Cleanup(func() { opened.Close() })
		return opened
	}
	_, err := workstore.Initialize(t.Context(), job.WorkStoreUrl, false)
	require.NoError(t, err)
	_, err = manifest.WriteSegment(t.Context(), openStore(job.WorkStoreUrl), job.Id, 2, 0, shard.Attempt{}.Encode(0),
		manifest.Segment{Entries: entries})
	require.NoError(t, err)
	id := receipt.FileID{JobID: job.Id, Pass: &wire.Pass{Number: 1}, Run: run}
	require.NoError(t, receipt.WriteFile(t.Context(), openStore(job.Spec.Destinations[0].Url), id, receipts))
	require.NoError(t, VisitResults(t.Context(), StreamResults(job, []int{0}, ""), func(result Result) error {
		rows = append(rows, result.Text+" "+string(result.Status))
		if result.Cause != "" && result.Status.IsRemoval() {
			rows = append(rows, result.Cause)
		}
		return nil
	}))
	return rows
}

func TestDeletedKeyThatReturnsHasOneRow(t *testing.T) {
	var receipts []receipt.Receipt
	for _, key := range []string{"deferred", "failed", "gone"} {
		receipts = append(receipts, receipt.Receipt{Key: key, DestinationVersion: "v1", State: receipt.StateDeleted})
	}
	rows := reportSecondPass(t, &hopcopyv1.Selection{DeleteRemoved: true}, receipt.RunRetired, receipts,
		manifest.BuildKeyEntry("deferred", manifest.RoleWhole, decision.Decision{Action: decision.Defer}),
		manifest.BuildKeyEntry("failed", manifest.RoleWhole, decision.Decision{Action: decision.Fail, Cause: "unreadable"}))
	require.Equal(t, []string{"deferred deferred", "failed failed", "gone deleted"}, rows)
}

func TestSentinelThatWasDeletedWithoutDeleteHasARow(t *testing.T) {
	rows := reportSecondPass(t, &hopcopyv1.Selection{PublishLast: []string{"DONE"}}, receipt.RunRetired,
		[]receipt.Receipt{{Key: "DONE", DestinationVersion: "v1", State: receipt.StateDeleted}},
		manifest.BuildKeyEntry("DONE", manifest.RoleAbsent,
			decision.Decision{Action: decision.Retire, Reason: decision.MissingCopy}))
	require.Equal(t, []string{"DONE deleted"}, rows)
}

func TestUnconfirmedDeletionHasACause(t *testing.T) {
	rows := reportSecondPass(t, &hopcopyv1.Selection{DeleteRemoved: true}, receipt.RunRetired,
		[]receipt.Receipt{
			{Key: "key", DestinationVersion: "v1", State: receipt.StateRemovedAtSource, Flags: receipt.FlagDeleting},
		},
		manifest.BuildKeyEntry("key", manifest.RoleAbsent,
			decision.Decision{Action: decision.Delete, Reason: decision.RemovedAtSource, IsExcluded: true}))
	require.Equal(t, []string{"key excluded", "its deletion has begun, and may have taken effect"}, rows)
}
