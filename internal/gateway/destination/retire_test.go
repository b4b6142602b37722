package destination

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

var errLostReply = errors.New("the reply to the deletion was lost")

func buildAbsentEntry(key string, action decision.Action, reason decision.Reason) manifest.Entry {
	return manifest.BuildKeyEntry(key, manifest.RoleAbsent, decision.Decision{Action: action, Reason: reason})
}

type interruptedStore struct{ store.Store }

func (s interruptedStore) OpenWriter(ctx context.Context, jobID, gatewayID string) (store.Writer, error) {
	writer, err := s.Store.OpenWriter(ctx, jobID, gatewayID)
	return interruptedDeleter{writer}, err
}

type interruptedDeleter struct{ store.Writer }

func (w interruptedDeleter) DeleteObject(ctx context.Context, deletion store.Deletion) error {
	return errors.Join(w.Writer.DeleteObject(ctx, deletion), errLostReply)
}

func TestInterruptedDeletionDistinguishesConsumedObjects(t *testing.T) {
	root := t.TempDir()
	g := startGateway(t, root, "cluster-1", "gateway")
	g.policy = compare.Policy{
		Options: decision.Options{DeliversOnce: true, DeletesRemoved: true}, IsSelected: func(string) bool { return true },
	}
	ctx := t.Context()
	var receipts []receipt.Receipt
	var segment manifest.Segment
	for _, key := range []string{"consumed", "deleted"} {
		g.writeObject(key)
		object, err := g.target.Stat(ctx, key)
		require.NoError(t, err)
		receipts = append(receipts, receipt.Receipt{Key: key, DestinationVersion: object.Version})
		segment.Entries = append(segment.Entries, buildAbsentEntry(key, decision.Delete, decision.RemovedAtSource))
	}
	require.NoError(t, receipt.WriteFile(ctx, g.target, receipt.FileID{JobID: "earlier", Pass: &wire.Pass{}}, receipts))
	require.NoError(t, os.Remove(filepath.Join(root, "consumed")))
	pass := &wire.Pass{Number: 1, StartUnixNanos: 1}
	readReceipts := func() []receipt.Receipt {
		id := receipt.FileID{JobID: "cluster-1", Pass: pass, Run: receipt.RunRetired}
		stored, err := receipt.ReadFile(ctx, g.target, id)
		require.NoError(t, err)
		return stored
	}
	request := &wire.RetireReceiptsRequest{Segment: manifest.EncodeSegment(segment)}

	require.ErrorIs(t, g.retireReceipts(ctx, interruptedStore{g.target}, pass, request), errLostReply)
	require.NoFileExists(t, filepath.Join(root, "deleted"))
	require.Equal(t, receipt.StateConsumed, readReceipts()[0].State)
	require.Equal(t, receipt.StateAbsent, g.policy.SelectMissingState(&readReceipts()[1]), "in a later pass")

	for range 2 {
		require.NoError(t, g.retireReceipts(ctx, g.target, pass, request))
		require.Equal(t, receipt.StateConsumed, readReceipts()[0].State)
		require.Equal(t, receipt.StateDeleted, readReceipts()[1].State)
	}
}

func TestInterruptedDeletionOfExcludedCopiesHasRecordedItsRules(t *testing.T) {
	root := t.TempDir()
	g := startGateway(t, root, "cluster-1", "gateway")
	spec := g.config.Assignment.GetSpec()
	spec.Selection = &hopcopyv1.Selection{
		DeleteRemoved: true, DeleteExcluded: true, Rules: []*hopcopyv1.FilterRule{{Glob: "S2", Exclude: true}},
	}
	g.policy = compare.Policy{Options: decision.NewOptions(spec.Selection), IsSelected: func(string) bool { return false }}
	g.writeObject("S2")
	object, err := g.target.Stat(t.Context(), "S2")
	require.NoError(t, err)
	require.NoError(t, receipt.WriteFile(t.Context(), g.target, receipt.FileID{JobID: "earlier", Pass: &wire.Pass{}},
		[]receipt.Receipt{{Key: "S2", DestinationVersion: object.Version}}))
	segment := manifest.Segment{
		Entries: []manifest.Entry{buildAbsentEntry("S2", decision.Delete, decision.RemovedAtSource)},
	}
	request := &wire.RetireReceiptsRequest{Segment: manifest.EncodeSegment(segment)}
	pass := &wire.Pass{Number: 1, StartUnixNanos: 1}
	require.ErrorIs(t, g.retireReceipts(t.Context(), interruptedStore{g.target}, pass, request), errLostReply)
	require.NoFileExists(t, filepath.Join(root, "S2"))

	require.NoError(t, g.writers.checkWithdrawal(t.Context(), g.target))
	spec.Selection = nil
	require.ErrorContains(t, g.writers.checkWithdrawal(t.Context(), g.target), "it lacks exclude rule 1 of job cluster-1")
	require.NoError(t, g.target.WriteMetadata(t.Context(), "withdrawal.json", []byte("{")))
	require.ErrorContains(t, g.writers.checkWithdrawal(t.Context(), g.target), "unreadable")
}

func TestKeptSentinelWithoutAReceiptIsWithdrawnOnlyWithItsComparedContent(t *testing.T) {
	root := t.TempDir()
	g := startGateway(t, root, "cluster-1", "gateway")
	g.policy.Existing = decision.SkipExisting
	segment := manifest.Segment{Stage: manifest.Stage{PublishLast: true, IsWithdrawal: true}}
	for _, file := range [][2]string{{"edited", "edit"}, {"equal", "done"}} {
		require.NoError(t, os.WriteFile(filepath.Join(root, file[0]), []byte(file[1]), 0o644))
		entry := buildAbsentEntry(file[0], decision.Withdraw, decision.Republished)
		entry.Size = 4
		entry.Checksum = checksum.HashObject([]byte("done"))
		segment.Entries = append(segment.Entries, entry)
	}
	request := &wire.RetireReceiptsRequest{Segment: manifest.EncodeSegment(segment)}
	require.NoError(t, g.retireReceipts(t.Context(), g.target, &wire.Pass{Number: 1}, request))
	require.FileExists(t, filepath.Join(root, "edited"))
	require.NoFileExists(t, filepath.Join(root, "equal"))
}

func TestSentinelWhoseReceiptIsLostAfterTheListingNeedsAnotherPass(t *testing.T) {
	root := t.TempDir()
	g := startGateway(t, root, "cluster-1", "gateway")
	g.policy.Existing = decision.UpdateExisting
	require.NoError(t, os.WriteFile(filepath.Join(root, "done"), []byte("done"), 0o644))
	withdraw := func(own decision.Decision, digest checksum.Digest) error {
		entry := buildAbsentEntry("done", decision.Withdraw, decision.Republished)
		entry.Decisions[0], _ = decision.DecideSentinel(own, decision.SourcePresent, decision.HasChange, g.policy.Options)
		entry.Size, entry.Checksum = 4, digest
		segment := manifest.Segment{
			Stage: manifest.Stage{PublishLast: true, IsWithdrawal: true}, Entries: []manifest.Entry{entry},
		}
		request := &wire.RetireReceiptsRequest{Segment: manifest.EncodeSegment(segment)}
		return g.retireReceipts(t.Context(), g.target, &wire.Pass{Number: 1}, request)
	}
	err := withdraw(decision.Decision{Action: decision.Keep}, checksum.Digest{})
	require.Equal(t, outcome.StateLost, outcome.ClassifyError(err), err)
	require.FileExists(t, filepath.Join(root, "done"))

	// The next listing finds no receipt, and hashes the sentinel.
	require.NoError(t, withdraw(decision.Decision{Action: decision.Adopt}, checksum.HashObject([]byte("done"))))
	require.NoFileExists(t, filepath.Join(root, "done"))
}

// A receiptLosingStore removes directory after remainingReadCount reads of receipt files.
type receiptLosingStore struct {
	store.Store
	directory          string
	remainingReadCount *atomic.Int32
}

func (s receiptLosingStore) ReadMetadata(ctx context.Context, name string) ([]byte, error) {
	if strings.HasPrefix(name, "receipts/") && s.remainingReadCount.Add(-1) == -1 {
		if err := os.RemoveAll(s.directory); err != nil {
			return nil, err
		}
	}
	return s.Store.ReadMetadata(ctx, name)
}

func TestSentinelWhoseReceiptIsLostDuringItsWithdrawalLocksNoDirectory(t *testing.T) {
	for readCount, isLost := int32(0), true; isLost; readCount++ {
		root := t.TempDir()
		g := startGateway(t, root, "cluster-1", "gateway")
		g.policy.Existing = decision.UpdateExisting
		g.writeObject("done")
		object, err := g.target.Stat(t.Context(), "done")
		require.NoError(t, err)
		require.NoError(t, receipt.WriteFile(t.Context(), g.target, receipt.FileID{JobID: "earlier", Pass: &wire.Pass{}},
			[]receipt.Receipt{{Key: "done", Size: object.Size, DestinationVersion: object.Version}}))
		entry := buildAbsentEntry("done", decision.Withdraw, decision.Republished)
		entry.Decisions[0].ReliesOnReceipt = true
		request := &wire.RetireReceiptsRequest{Segment: manifest.EncodeSegment(manifest.Segment{
			Stage: manifest.Stage{PublishLast: true, IsWithdrawal: true}, Entries: []manifest.Entry{entry},
		})}
		target := receiptLosingStore{g.target, filepath.Join(root, store.MetadataDirectory, "receipts"), &atomic.Int32{}}
		target.remainingReadCount.Store(readCount)

		err = g.retireReceipts(t.Context(), target, &wire.Pass{Number: 1, StartUnixNanos: 1}, request)
		if isLost = target.remainingReadCount.Load() < 0; !isLost || outcome.ClassifyError(err) != outcome.StateLost {
			require.NoError(t, err)
			require.NoFileExists(t, filepath.Join(root, "done"), "the receipt is lost after %d reads", readCount)
		}
	}
}

func TestObjectThatTheInventoryMissedIsNotConsumed(t *testing.T) {
	g := startGateway(t, t.TempDir(), "cluster-1", "gateway")
	g.policy = compare.Policy{Options: decision.Options{DeliversOnce: true}, IsSelected: func(string) bool { return true }}
	g.writeObject("present")
	id := receipt.FileID{JobID: "earlier", Pass: &wire.Pass{}}
	stored := []receipt.Receipt{{Key: "present", DestinationVersion: "version"}}
	require.NoError(t, receipt.WriteFile(t.Context(), g.target, id, stored))
	segment := manifest.Segment{
		Entries: []manifest.Entry{buildAbsentEntry("present", decision.Retire, decision.MissingCopy)},
	}
	id = receipt.FileID{JobID: "cluster-1", Pass: &wire.Pass{Number: 1, StartUnixNanos: 1}, Run: receipt.RunRetired}
	request := &wire.RetireReceiptsRequest{Segment: manifest.EncodeSegment(segment)}
	require.NoError(t, g.retireReceipts(t.Context(), g.target, id.Pass, request))
	stored, err := receipt.ReadFile(t.Context(), g.target, id)
	require.NoError(t, err)
	require.Equal(t, receipt.StateDelivered, stored[0].State)
}

type refusingStore struct{ store.Store }

func (s refusingStore) OpenWriter(ctx context.Context, jobID, gatewayID string) (store.Writer, error) {
	writer, err := s.Store.OpenWriter(ctx, jobID, gatewayID)
	return refusingDeleter{writer}, err
}

type refusingDeleter struct{ store.Writer }

func (refusingDeleter) DeleteObject(_ context.Context, deletion store.Deletion) error {
	return &store.ObjectError{Key: deletion.Key, Err: os.ErrPermission}
}

func TestObjectThatDisappearsAfterARefusedDeletionIsConsumed(t *testing.T) {
	root := t.TempDir()
	g := startGateway(t, root, "cluster-1", "gateway")
	g.policy = compare.Policy{
		Options: decision.Options{DeliversOnce: true, DeletesRemoved: true}, IsSelected: func(string) bool { return true },
	}
	ctx := t.Context()
	g.writeObject("key")
	object, err := g.target.Stat(ctx, "key")
	require.NoError(t, err)
	require.NoError(t, receipt.WriteFile(ctx, g.target, receipt.FileID{JobID: "earlier", Pass: &wire.Pass{}},
		[]receipt.Receipt{{Key: "key", DestinationVersion: object.Version}}))
	entry := buildAbsentEntry("key", decision.Delete, decision.RemovedAtSource)
	request := &wire.RetireReceiptsRequest{
		Segment: manifest.EncodeSegment(manifest.Segment{Entries: []manifest.Entry{entry}}),
	}
	retireKey := func(target store.Store, pass *wire.Pass) *receipt.Receipt {
		require.NoError(t, g.retireReceipts(ctx, target, pass, request))
		id := receipt.FileID{JobID: "cluster-1", Pass: pass, Run: receipt.RunRetired}
		stored, err := receipt.ReadFile(ctx, g.target, id)
		require.NoError(t, err)
		return &stored[0]
	}

	refused := retireKey(refusingStore{g.target}, &wire.Pass{Number: 1, StartUnixNanos: 1})
	require.Equal(t, receipt.StateRemovedAtSource, refused.State)
	require.NoError(t, os.Remove(filepath.Join(root, "key")))
	require.Equal(t, receipt.StateConsumed, g.policy.SelectMissingState(refused), "in a later pass")
	retried := retireKey(g.target, &wire.Pass{Number: 2, StartUnixNanos: 2})
	require.Equal(t, receipt.StateConsumed, retried.State, "in a retry of the deletion")
}

// misreportingStore applies each deletion, and reports that it failed.
type misreportingStore struct{ store.Store }

func (s misreportingStore) OpenWriter(ctx context.Context, jobID, gatewayID string) (store.Writer, error) {
	writer, err := s.Store.OpenWriter(ctx, jobID, gatewayID)
	return misreportingDeleter{writer}, err
}

type misreportingDeleter struct{ store.Writer }

func (d misreportingDeleter) DeleteObject(ctx context.Context, deletion store.Deletion) error {
	if err := d.Writer.DeleteObject(ctx, deletion); err != nil {
		return err
	}
	return &store.ObjectError{Key: deletion.Key, Err: os.ErrPermission}
}

func TestAppliedDeletionThatIsReportedAsFailedCountsAsDeleted(t *testing.T) {
	g := startGateway(t, t.TempDir(), "cluster-1", "gateway")
	g.policy = compare.Policy{
		Options: decision.Options{DeliversOnce: true, DeletesRemoved: true}, IsSelected: func(string) bool { return true },
	}
	ctx := t.Context()
	g.writeObject("key")
	object, err := g.target.Stat(ctx, "key")
	require.NoError(t, err)
	require.NoError(t, receipt.WriteFile(ctx, g.target, receipt.FileID{JobID: "earlier", Pass: &wire.Pass{}},
		[]receipt.Receipt{{Key: "key", DestinationVersion: object.Version}}))
	entry := buildAbsentEntry("key", decision.Delete, decision.RemovedAtSource)
	pass := &wire.Pass{Number: 1, StartUnixNanos: 1}

	require.NoError(t, g.retireReceipts(ctx, misreportingStore{g.target}, pass, &wire.RetireReceiptsRequest{
		Segment: manifest.EncodeSegment(manifest.Segment{Entries: []manifest.Entry{entry}}),
	}))
	stored, err := receipt.ReadFile(ctx, g.target, receipt.FileID{JobID: "cluster-1", Pass: pass, Run: receipt.RunRetired})
	require.NoError(t, err)
	require.Equal(t, receipt.StateDeleted, stored[0].State)
}
