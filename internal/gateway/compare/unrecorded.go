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
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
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
		strings.Contains(object.Key, "/"+store.MetadataDirectory+"/") {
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
		recovered, err := r.RecoverReceipts(ctx, keys)
		for i := 0; i < len(recovered) && err == nil; i++ {
			if recovered[i].Key != "" {
				err = emit(receipt.JobReceipt{Receipt: recovered[i]})
			}
		}
		return err
	}
}

// RecoverReceipts returns, for each of keys, which ascend, a receipt of its object if that is the unmodified write of an
// unfinished job from this source, and otherwise a zero one.
func (r *InventoryServer) RecoverReceipts(ctx context.Context, keys []string) ([]receipt.Receipt, error) {
	recovered := make([]receipt.Receipt, len(keys))
	writers, writersErr := r.listUnfinishedWriters(ctx, true)
	intents, intentsErr := r.findPendingIntents(ctx, keys)
	stored, err := r.LookupReceipts(ctx, keys)
	if err = errors.Join(writersErr, intentsErr, err); err != nil {
		return nil, err
	}
	return recovered, r.hasher.visitObjects(ctx, len(keys), func(ctx context.Context, index int) (err error) {
		i := &inspection{InventoryServer: r, entry: new(manifest.BuildKeyEntry(keys[index], manifest.RoleAbsent))}
		i.stored = stored[index]
		if i.object, err = r.destination.Stat(ctx, keys[index]); err == nil {
			recovered[index], err = i.recoverReceipt(ctx, intents[index], writers)
		}
		return ignoreObjectFailure(err)
	})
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
// Of the others, it keeps the excluded keys that source has, whose objects may be copies.
func (k *receiptedKeys) resolveUnrecorded(ctx context.Context, source store.Store) error {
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
	err := pipeline.VisitIndexes(ctx, len(unrecorded), sourceLookupConcurrency, func(ctx context.Context, i int) error {
		record := unrecorded[i]
		if record.facts.Copy != decision.CopyUnrecorded {
			return nil
		}
		err := store.ErrNotFound
		if record.isExcluded && !strings.HasSuffix(record.key, "/") {
			_, err = source.Stat(ctx, record.key)
		}
		if errors.Is(err, store.ErrNotFound) {
			record.key = ""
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
