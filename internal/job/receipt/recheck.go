package receipt

import (
	"context"
	"slices"
	"sync"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/store"
)

// rechecker compares objects that differ from their receipts with what hopcopy may have published since. It reads the
// metadata after the objects, so it also covers a job that runs during the verification.
type rechecker struct {
	verifier
	intents *IntentIndex
	// records holds the delivery records, once an object has differed.
	records *Table
}

// recheckBatch replaces each element of batch, whose keys ascend, if its object matches a newer receipt or intent.
func (r *rechecker) recheckBatch(ctx context.Context, batch []verification) error {
	var mismatches []*verification
	var keys []string
	for i := range batch {
		if v := &batch[i]; v.Status == StatusAltered && !v.isSilent || v.Status == StatusUnreadable {
			mismatches = append(mismatches, v)
			keys = append(keys, v.Key)
		}
	}
	if len(keys) == 0 {
		return nil
	}
	// Intents are read first, because a job writes the receipt before it deletes the intent.
	intents, err := r.intents.findIntents(ctx, keys)
	if err != nil {
		return err
	}
	table, err := OpenTable(ctx, r.destination)
	if err != nil {
		return err
	}
	inForce, err := table.locateMatches(ctx, keys, matchAny)
	if err != nil {
		return err
	}
	recorded, err := r.findInRecords(ctx, keys, mismatches)
	if err != nil {
		return err
	}
	unfinished, err := r.listUnfinishedWriters(ctx)
	if err != nil {
		return err
	}
	return pipeline.VisitIndexes(ctx, len(mismatches), cap(r.objectSlots), func(ctx context.Context, i int) error {
		candidates := intents[i]
		if inForce[i].Receipt != nil {
			candidates = slices.DeleteFunc(candidates,
				func(intent locatedReceipt) bool { return !isIntentPending(intent, inForce[i]) })
			if *inForce[i].Receipt != mismatches[i].Receipt {
				candidates = append(candidates, inForce[i])
			}
		}
		if recorded[i].Receipt != nil {
			candidates = append(candidates, recorded[i])
		}
		if err := r.recheckObject(ctx, mismatches[i], candidates); err != nil {
			return err
		}
		r.acceptUnfinishedWrite(ctx, mismatches[i], unfinished)
		return nil
	})
}

// findInRecords returns, for each mismatch whose newest receipt is lost, the copy in its job's delivery record.
func (r *rechecker) findInRecords(ctx context.Context, keys []string, mismatches []*verification,
) (_ []locatedReceipt, err error) {
	if r.records == nil {
		if r.records, err = openFiles(ctx, r.destination, listRecordFiles(r.destination, deliveryDirectory)); err != nil {
			return nil, err
		}
	}
	return r.records.locateMatches(ctx, keys, func(i int, recorded *Receipt) bool {
		return recorded.DestinationVersion == mismatches[i].found.Version && !recorded.State.IsTombstone() &&
			recorded.UnixSeconds >= mismatches[i].UnixSeconds
	})
}

func (r *rechecker) recheckObject(ctx context.Context, mismatch *verification, candidates []locatedReceipt) error {
	for _, candidate := range candidates {
		verified, err := r.verifyObject(ctx, candidate)
		if err != nil {
			return err
		}
		if verified.Status == StatusVerified {
			*mismatch = verified
			break
		}
	}
	return nil
}

// listUnfinishedWriters returns none if the destination has a completion marker, which must not cover content without
// a receipt.
func (r *rechecker) listUnfinishedWriters(ctx context.Context) ([]Delivery, error) {
	if r.marker != nil || r.scope.SkipsContent {
		return nil, nil
	}
	return ListUnfinishedWriters(ctx, r.destination)
}

// acceptUnfinishedWrite stands in for a lost intent. It verifies an altered object if the store shows that one of
// unfinished has written its content. A job that had ended before the receipt was written does not count.
func (r *rechecker) acceptUnfinishedWrite(ctx context.Context, mismatch *verification, unfinished []Delivery) {
	recognizer, isSupported := r.destination.(store.ContentRecognizer)
	if !isSupported || mismatch.Status != StatusAltered {
		return
	}
	var jobIDs []string
	for _, delivery := range unfinished {
		isLater := delivery.EndTime.IsZero() || delivery.EndTime.Unix() >= mismatch.UnixSeconds
		if isLater && delivery.JobID != mismatch.JobID {
			jobIDs = append(jobIDs, delivery.JobID)
		}
	}
	found := mismatch.found
	hashContent := sync.OnceValues(func() (checksum.Digest, error) { return store.HashObject(ctx, r.destination, found) })
	// After an error, the object remains altered.
	if isWritten, _ := recognizer.IsWrittenByJob(ctx, found, jobIDs, hashContent); !isWritten {
		return
	}
	if content, err := hashContent(); err == nil {
		intent := Receipt{Key: found.Key, Size: found.Size, Kind: found.Kind, Checksum: content}
		*mismatch = verification{Result: Result{Receipt: intent, Status: StatusVerified}}
	}
}
