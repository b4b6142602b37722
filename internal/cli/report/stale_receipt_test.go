package report

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestKeyThatTheLastListingDefersIsNotProvenByAnEarlierPass(t *testing.T) {
	rows := reportSecondPass(t, nil, "", []receipt.Receipt{{Key: "edited", JobID: "job", DestinationVersion: "v1"}},
		manifest.BuildKeyEntry("edited", manifest.RoleWhole, decision.Decision{Action: decision.Defer}))
	require.Equal(t, []string{"edited deferred"}, rows)
}

func TestUnchangedObjectHasTheReceiptThatPrecedesItsJob(t *testing.T) {
	target := fakestore.New()
	for unixSeconds, keys := range map[int64][]string{100: {"repaired"}, 300: {"repaired", "skewed"}} {
		var receipts []receipt.Receipt
		for _, key := range keys {
			receipts = append(receipts, receipt.Receipt{Key: key, DestinationVersion: "v1", UnixSeconds: unixSeconds})
		}
		id := receipt.FileID{JobID: "other", Pass: &wire.Pass{Number: 1, StartUnixNanos: unixSeconds}}
		require.NoError(t, receipt.WriteFile(t.Context(), target, id, receipts))
	}
	receipts := findEarlierReceipts(t, target, "repaired", "skewed")
	require.EqualValues(t, 100, receipts[0].UnixSeconds)
	require.EqualValues(t, 300, receipts[1].UnixSeconds)
}

func TestUnchangedObjectHasTheNewestReceiptOfTheDeliveryRecords(t *testing.T) {
	target := fakestore.New()
	for jobID, unixSeconds := range map[string]int64{"a": 100, "b": 150, "c": 120, "d": 300} {
		id := receipt.FileID{JobID: jobID, Pass: &wire.Pass{Number: 1, StartUnixNanos: unixSeconds}}
		receipts := []receipt.Receipt{{Key: "repaired", DestinationVersion: "v1", UnixSeconds: unixSeconds}}
		scratch := fakestore.New()
		require.NoError(t, receipt.WriteFile(t.Context(), scratch, id, receipts))
		require.NoError(t, receipt.ListFiles(scratch)(t.Context(), func(name string) error {
			content, err := scratch.ReadMetadata(t.Context(), name)
			require.NoError(t, err)
			return target.WriteMetadata(t.Context(), "deliveries/"+jobID+"/0000000000", content)
		}))
	}
	require.EqualValues(t, 150, findEarlierReceipts(t, target, "repaired")[0].UnixSeconds)
}

func TestReceiptInTheSecondOfTheSubmissionCountsOnlyIfItsJobStartedEarlier(t *testing.T) {
	for startUnixMillis, expectedUnixSeconds := range map[int64]int64{200_100: 200, 200_900: 100} {
		target := fakestore.New()
		for jobID, unixSeconds := range map[string]int64{"first": 100, "repair": 200} {
			id := receipt.FileID{JobID: jobID, Pass: &wire.Pass{Number: 1, StartUnixNanos: unixSeconds}}
			require.NoError(t, receipt.WriteFile(t.Context(), target, id,
				[]receipt.Receipt{{Key: "repaired", JobID: jobID, DestinationVersion: "v1", UnixSeconds: unixSeconds}}))
		}
		table, err := receipt.OpenTable(t.Context(), target)
		require.NoError(t, err)
		require.NoError(t, table.WriteDelivery(t.Context(),
			&receipt.Delivery{Origin: receipt.Origin{JobID: "repair"}, StartTime: time.UnixMilli(startUnixMillis)}))
		require.Equal(t, expectedUnixSeconds, findEarlierReceipts(t, target, "repaired")[0].UnixSeconds)
	}
}

// findEarlierReceipts returns the receipts of keys for a job that was submitted at Unix time 200.5.
func findEarlierReceipts(t *testing.T, target store.Metadata, keys ...string) []receipt.Receipt {
	history, err := receipt.OpenHistory(t.Context(), target)
	require.NoError(t, err)
	current, err := receipt.OpenTable(t.Context(), target)
	require.NoError(t, err)
	job := &hopcopyv1.Job{SubmitTime: &timestamppb.Timestamp{Seconds: 200, Nanos: 5e8}}
	d := destination{
		job:        job,
		getHistory: func() (*receipt.Table, error) { return history, nil },
		current:    current,
		metadata:   target,
		laterJobs:  &sync.Map{},
	}
	entries := make([]manifest.Entry, len(keys))
	for i, key := range keys {
		entries[i] = manifest.BuildKeyEntry(key, manifest.RoleWhole, decision.Decision{Action: decision.Keep})
	}
	receipts := make([]receipt.Receipt, len(entries))
	require.NoError(t, d.addEarlierReceipts(t.Context(), entries, receipts))
	return receipts
}
