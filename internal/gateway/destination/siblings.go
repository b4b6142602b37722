package destination

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// The sentinels of a directory fail together. A task records a failure before it reads the receipts of the siblings,
// and reads the failures after it has written its receipts, so of two concurrent tasks at least one sees the other.
// The records are below receipt.ExpectationDirectory:
//
//	JOB/siblings/HASH-PASS         the first sentinel that has failed in that pass, in the directory with that hash
//	JOB/siblings/HASH-PASS-final   the same, if a sibling had a receipt
//
// The coordinator may have counted that receipt, so the job lists again. A final record also binds the later passes.
const finalRecordSuffix = "-final"

// A siblingWithdrawer applies one WithdrawSiblingsRequest.
type siblingWithdrawer struct {
	*Destination
	target store.Store
	pass   *wire.Pass
	// failures holds the content of the record of each failed directory, by prefix.
	failures map[string]manifest.Entry
	// needsListing means that one of those directories has a final record of this pass.
	needsListing bool
}

// withdrawSiblings returns an error, by entry index, for each directory of request that has a failed sentinel.
func (d *Destination) withdrawSiblings(ctx context.Context, target store.Store, pass *wire.Pass,
	request *wire.WithdrawSiblingsRequest,
) (map[uint32]*wire.DestinationError, error) {
	segment, segmentErr := manifest.DecodeSegment(request.GetSegment())
	published, receiptErr := receipt.Decode(request.GetReceipts())
	if err := errors.Join(segmentErr, receiptErr); err != nil {
		return nil, outcome.WithClass(outcome.Fatal, err)
	}
	w := &siblingWithdrawer{Destination: d, target: target, pass: pass, failures: map[string]manifest.Entry{}}
	err := pipeline.VisitIndexes(ctx, len(segment.Entries), retireConcurrency, func(ctx context.Context, i int) error {
		if segment.Entries[i].GetMask(decision.Fail) == 0 {
			return nil
		}
		return w.createRecord(ctx, segment.Entries[i], "")
	})
	if err == nil {
		err = w.readRecords(ctx, segment.Entries)
	}
	if err != nil || len(w.failures) == 0 {
		return nil, err
	}
	// An earlier task may have written a receipt of one of published, which its tombstone would hide.
	if err := w.withdrawReceipted(ctx, segment.Depth); err != nil {
		return nil, err
	}
	if err := w.withdrawSentinels(ctx, published); err != nil {
		return nil, err
	}
	objectErrors := map[uint32]*wire.DestinationError{}
	for i := range segment.Entries {
		failed, isFailed := w.failures[manifest.GetParentPrefix(segment.Entries[i].Key)]
		if !isFailed {
			continue
		}
		err := fmt.Errorf("the sentinels of a directory fail together, and %q has failed: %s",
			failed.Key, failed.Decisions[0].Cause)
		if w.needsListing {
			return nil, outcome.WithClass(outcome.StateLost, err)
		}
		objectErrors[uint32(i)] = outcome.EncodeError(outcome.WithClass(outcome.ObjectFailed, err))
	}
	return objectErrors, nil
}

func (w *siblingWithdrawer) locateRecord(name string) string {
	return path.Join(receipt.ExpectationDirectory, w.config.JobID, "siblings", name)
}

func hashParentPrefix(key string) string {
	return fmt.Sprintf("%.16x", sha256.Sum256([]byte(manifest.GetParentPrefix(key))))
}

func (w *siblingWithdrawer) formatPass() string { return fmt.Sprintf("%010d", w.pass.GetNumber()) }

func (w *siblingWithdrawer) createRecord(ctx context.Context, failed manifest.Entry, suffix string) error {
	name := w.locateRecord(hashParentPrefix(failed.Key) + "-" + w.formatPass() + suffix)
	err := w.writers.useWriter(ctx, func(writer store.Writer) error {
		return store.FenceMetadata(w.target, writer).
			CreateMetadata(ctx, name, manifest.EncodeEntries([]manifest.Entry{failed}))
	})
	if errors.Is(err, store.ErrExists) {
		return nil
	}
	return err
}

// readRecords finds the failures in the directories of entries.
func (w *siblingWithdrawer) readRecords(ctx context.Context, entries []manifest.Entry) error {
	isUnreadByHash := map[string]bool{}
	for i := range entries {
		isUnreadByHash[hashParentPrefix(entries[i].Key)] = true
	}
	for name, err := range w.target.ListMetadata(ctx, w.locateRecord("")) {
		if err != nil {
			return err
		}
		hash, pass, _ := strings.Cut(path.Base(name), "-")
		isUnread, isRequested := isUnreadByHash[hash]
		w.needsListing = w.needsListing || isRequested && pass == w.formatPass()+finalRecordSuffix
		if !isUnread || pass != w.formatPass() && !strings.HasSuffix(pass, finalRecordSuffix) {
			continue
		}
		record, err := readSegmentFile(ctx, w.target, name)
		if err != nil {
			return err
		}
		for _, failed := range record.Entries {
			w.failures[manifest.GetParentPrefix(failed.Key)], isUnreadByHash[hash] = failed, false
		}
	}
	return nil
}

// withdrawReceipted withdraws the sentinels of the failed directories that have a receipt of this pass.
func (w *siblingWithdrawer) withdrawReceipted(ctx context.Context, depth int) error {
	prefixes := slices.Sorted(maps.Keys(w.failures))
	lastPrefix := prefixes[len(prefixes)-1]
	isFinal := map[string]bool{}
	var batch []receipt.Receipt
	for stored, err := range receipt.IteratePublishedSentinels(ctx, w.target, w.config.JobID, w.pass, depth, prefixes[0]) {
		if err != nil {
			return err
		} else if stored.Key > lastPrefix && !strings.HasPrefix(stored.Key, lastPrefix) {
			break
		}
		prefix := manifest.GetParentPrefix(stored.Key)
		failed, isFailed := w.failures[prefix]
		if !isFailed {
			continue
		}
		if !isFinal[prefix] {
			isFinal[prefix], w.needsListing = true, true
			err = w.createRecord(ctx, failed, finalRecordSuffix)
		}
		if batch = append(batch, stored); err == nil && len(batch) == recordfile.MaxRecords {
			err, batch = w.withdrawSentinels(ctx, batch), nil
		}
		if err != nil {
			return err
		}
	}
	return w.withdrawSentinels(ctx, batch)
}

// withdrawSentinels deletes the unmodified objects of the receipts that are in a failed directory, and then writes
// their tombstones. As deleteSentinels does, it first stores the receipts with receipt.FlagDeleting. It modifies them.
func (w *siblingWithdrawer) withdrawSentinels(ctx context.Context, receipts []receipt.Receipt) error {
	receipts = slices.DeleteFunc(receipts, func(r receipt.Receipt) bool {
		_, isFailed := w.failures[manifest.GetParentPrefix(r.Key)]
		return !isFailed
	})
	if len(receipts) == 0 {
		return nil
	}
	// No task of this pass publishes these keys again, so only a later pass needs to fence this attempt.
	return w.useDeletionWriter(ctx, w.target, w.pass, rand.Uint64(), true, func(writer store.Writer) error {
		r := receiptUpdater{target: store.FenceMetadata(w.target, writer), writer: writer}
		for i := range receipts {
			receipts[i].Flags |= receipt.FlagDeleting
		}
		id := receipt.FileID{JobID: w.config.JobID, Pass: w.pass, Run: receipt.NewSiblingIntentRun()}
		if err := receipt.WriteFile(ctx, r.target, id, receipts); err != nil {
			return err
		}
		err := pipeline.VisitIndexes(ctx, len(receipts), retireConcurrency, func(ctx context.Context, i int) error {
			err := r.deleteCopy(ctx, &receipts[i], math.MaxInt)
			if err == nil {
				receipts[i].State = receipt.StateAbsent
			} else if store.IsObjectError(err) || errors.Is(err, store.ErrChanged) {
				w.warnOfKeptSentinel(err)
				return nil
			}
			return err
		})
		tombstones := slices.DeleteFunc(slices.Clone(receipts),
			func(r receipt.Receipt) bool { return !r.State.IsTombstone() })
		if err != nil || len(tombstones) == 0 {
			return err
		}
		id.Run = receipt.NewSiblingRun()
		return receipt.WriteFile(ctx, r.target, id, tombstones)
	})
}
