package compare

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/history"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A job that ends unfinished may leave copies without receipts. The job that completes it gives a receipt to each whose
// key it does not list, because the evidence of the write ends with that completion.
// See journal/copies-without-receipts.md.

const (
	// maxRecoveryCount bounds the objects that one ListRemoved call hashes.
	maxRecoveryCount        = 1024
	sourceLookupConcurrency = 64
)

// HasOwnReceipt reports whether stored, which may be zero, describes a copy from the job's source.
func (p *Policy) HasOwnReceipt(stored *receipt.Receipt) bool {
	return stored.IsCopyFrom(p.SourceID) && !stored.State.IsTombstone()
}

// seeksUnrecorded reports whether an object without a receipt may concern the job although its listing lacks the key.
func (b *pageBuilder) seeksUnrecorded(ctx context.Context) (bool, error) {
	if b.policy.IsSelected == nil || b.policy.DeletesExcluded {
		return b.policy.DeletesExcluded, nil
	}
	if b.hasUnfinishedWriter == nil {
		writers, err := b.listUnfinishedWriters(ctx, false)
		if err != nil {
			return false, err
		}
		// The job's own writes fail as decision.Vanished.
		b.hasUnfinishedWriter = new(slices.ContainsFunc(writers,
			func(writer receipt.Delivery) bool { return writer.JobID != b.policy.JobID }))
	}
	return *b.hasUnfinishedWriter, nil
}

// addUnrecorded names object in the page if it may be a copy from the job's source without a receipt from there.
func (b *pageBuilder) addUnrecorded(ctx context.Context, object *store.Object) error {
	stored := &b.current.Receipt
	// A nested metadata directory without receipts belongs to a job for that subdirectory.
	if stored.Key == object.Key && b.policy.HasOwnReceipt(stored) ||
		selection.IsNestedMetadata(object.Key) {
		return nil
	}
	seeks, err := b.seeksUnrecorded(ctx)
	if seeks && b.policy.CoversKey(object.Key) {
		b.addMissing(&receipt.Receipt{Key: object.Key}, flagUnrecorded, false)
	}
	return err
}

func (r *InventoryServer) streamRecovered(encodedKeys [][]byte) pipeline.Stream[receipt.JobReceipt] {
	return func(ctx context.Context, emit func(receipt.JobReceipt) error) error {
		keys := make([]string, len(encodedKeys))
		for i, key := range encodedKeys {
			keys[i] = string(key)
		}
		recovered, isDelivered, err := r.inspectUnrecorded(ctx, keys)
		for i := 0; i < len(recovered) && err == nil; i++ {
			if isDelivered[i] { // Without a source, the receipt names the object and permits no change.
				recovered[i].Key = keys[i]
			}
			if recovered[i].Key != "" {
				err = emit(receipt.JobReceipt{Receipt: recovered[i]})
			}
		}
		return err
	}
}

// RecoverReceipts returns, for each of keys, which ascend, a receipt of its object if that is the unmodified write of an
// unfinished job from this source or, for an excluded key, of one into another root. Otherwise it returns a zero one.
func (r *InventoryServer) RecoverReceipts(ctx context.Context, keys []string) ([]receipt.Receipt, error) {
	recovered, _, err := r.inspectUnrecorded(ctx, keys)
	return recovered, err
}

// inspectUnrecorded is RecoverReceipts that also reports the excluded keys that a receipt of any source or root knows.
func (r *InventoryServer) inspectUnrecorded(ctx context.Context, keys []string,
) (recovered []receipt.Receipt, isDelivered []bool, _ error) {
	recovered, isDelivered = make([]receipt.Receipt, len(keys)), make([]bool, len(keys))
	writers, writersErr := r.listUnfinishedWriters(ctx, true)
	intents, intentsErr := r.findPendingIntents(ctx, keys)
	others, othersErr := r.findExcludedInOtherRoots(ctx, keys)
	stored, err := r.LookupReceipts(ctx, keys)
	if err = errors.Join(writersErr, intentsErr, othersErr, err); err != nil {
		return nil, nil, err
	}
	return recovered, isDelivered, r.hasher.visitObjects(ctx, len(keys), func(ctx context.Context, index int) (err error) {
		key := keys[index]
		i := &inspection{InventoryServer: r, entry: new(manifest.BuildKeyEntry(key, manifest.RoleAbsent))}
		i.stored = stored[index]
		written := slices.DeleteFunc(slices.Clone(others[key]), func(other receipt.Receipt) bool {
			return !other.GetProvenance(r.policy.SourceID).IsWritten()
		})
		if i.object, err = r.destination.Stat(ctx, key); err == nil {
			recovered[index], err = i.recoverReceipt(ctx, slices.Concat(intents[index], written), writers)
		}
		hasReceipt := i.stored.Key != "" && !i.stored.State.IsTombstone() || len(others[key]) > 0
		isDelivered[index] = hasReceipt && r.policy.deletesAsExcluded(key) && !errors.Is(err, store.ErrNotFound)
		return ignoreObjectFailure(err)
	})
}

// findExcludedInOtherRoots returns, by key, the results of Policy.FindOtherReceipts for the excluded ones of keys.
func (r *InventoryServer) findExcludedInOtherRoots(ctx context.Context, keys []string,
) (map[string][]receipt.Receipt, error) {
	excluded := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !r.policy.deletesAsExcluded(key) })
	if len(excluded) == 0 || r.policy.FindOtherReceipts == nil {
		return nil, nil
	}
	found, err := r.policy.FindOtherReceipts(ctx, excluded)
	receiptsByKey := map[string][]receipt.Receipt{}
	for index := range found {
		receiptsByKey[excluded[index]] = found[index]
	}
	return receiptsByKey, err
}

func (i *inspection) recoverReceipt(ctx context.Context, intents []receipt.Receipt, writers []receipt.Delivery,
) (receipt.Receipt, error) {
	if !i.stored.State.IsTombstone() && i.hasContentOf(ctx, &i.stored) || i.readErr != nil {
		return receipt.Receipt{}, i.readErr // The newest receipt says who wrote it.
	}
	for _, intent := range intents {
		if intent.SourceID == i.policy.SourceID && i.hasContentOf(ctx, &intent) {
			intent.DestinationVersion, intent.UnixSeconds = i.object.Version, time.Now().Unix()
			return intent, nil
		}
	}
	recognizer, isSupported := i.destination.(store.ContentRecognizer)
	for index := 0; isSupported && index < len(writers); index++ {
		isWritten, err := recognizer.IsWrittenByJob(ctx, i.object, []string{writers[index].JobID},
			func() (checksum.Digest, error) { return i.hashObject(ctx) })
		if err != nil {
			return receipt.Receipt{}, err
		} else if isWritten {
			return receipt.Receipt{
				Key: i.entry.Key, Size: i.object.Size, Kind: i.object.Kind, Checksum: i.digest,
				DestinationVersion: i.object.Version, JobID: writers[index].JobID, SourceID: i.policy.SourceID,
				UnixSeconds: time.Now().Unix(),
			}, nil
		}
	}
	return receipt.Receipt{}, i.readErr
}

// resolveUnrecorded replaces the records of objects without receipts by those that the destination recovers.
// Of the others, it keeps the excluded keys that source has or findSent reports, whose objects may be copies.
func (k *receiptedKeys) resolveUnrecorded(
	ctx context.Context, source store.Store, findSent func(keys []string) ([]bool, error),
) error {
	var unrecorded []*keyRecord
	for i := range k.missing {
		if k.missing[i].facts.Copy == decision.CopyUnrecorded {
			unrecorded = append(unrecorded, &k.missing[i])
		}
	}
	for records := range slices.Chunk(unrecorded, maxRecoveryCount) {
		if err := k.recoverRecords(ctx, records); err != nil {
			return fmt.Errorf("inspect the objects that have no receipt: %w", err)
		}
	}
	var excluded []*keyRecord
	var excludedKeys []string
	for _, record := range unrecorded {
		switch {
		case record.facts.Copy != decision.CopyUnrecorded:
		case record.isExcluded && !strings.HasSuffix(record.key, "/"):
			excluded, excludedKeys = append(excluded, record), append(excludedKeys, record.key)
		default:
			record.key = ""
		}
	}
	isSent, err := findSent(excludedKeys)
	if err != nil {
		return fmt.Errorf("look up the excluded objects in the sender's record: %w", err)
	}
	err = pipeline.VisitIndexes(ctx, len(excluded), sourceLookupConcurrency, func(ctx context.Context, i int) (err error) {
		if !isSent[i] {
			_, err = source.Stat(ctx, excluded[i].key)
		}
		if errors.Is(err, store.ErrNotFound) {
			excluded[i].key = ""
		}
		return ignoreObjectFailure(err)
	})
	k.missing = slices.DeleteFunc(k.missing, func(record keyRecord) bool { return record.key == "" })
	return err
}

func (k *receiptedKeys) recoverRecords(ctx context.Context, records []*keyRecord) error {
	request := &wire.ListRemovedRequest{}
	recordsByKey := map[string]*keyRecord{}
	for _, record := range records {
		request.UnrecordedKeys, recordsByKey[record.key] = append(request.UnrecordedKeys, []byte(record.key)), record
	}
	response, err := k.destination.ListRemoved(ctx, request)
	if len(response.GetKeys()) == 0 {
		return err
	}
	k.mountNames = response.GetMountNames()
	recovered, err := decodeRecords(response.Keys[0], decision.CopyUnmodified)
	for _, record := range recovered {
		if requested := recordsByKey[record.key]; requested != nil {
			*requested = record
		}
	}
	return err
}

// findSentKeys reports, for each of keys, which ascend, whether the last change that the sender's record has for it at the
// destination at destinationIndex may have left a copy, from any source.
func (r *Reconciler) findSentKeys(ctx context.Context, keys []string, destinationIndex int) ([]bool, error) {
	isSent := make([]bool, len(keys))
	return isSent, r.earlierJobs.RunLookup(ctx, history.Lookup{
		Keys: keys, IsSelected: func(string, time.Time) bool { return true },
		Visit: func(keyIndex int, match history.Match) bool {
			outcome, isFound := match.FindOutcome(r.job.Destinations[destinationIndex])
			isSent[keyIndex] = isFound && outcome.Change != history.Deleted
			return isFound
		},
	})
}
