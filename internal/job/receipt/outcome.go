package receipt

import (
	"context"
	"fmt"
	"iter"
	"path"
	"slices"
	"strings"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// GetDelivery returns how the job that set these flags delivered the object.
func (f Flags) GetDelivery() decision.Delivery {
	switch f & (FlagAdopted | FlagReused | FlagReplaced | FlagReverified) {
	case FlagAdopted | FlagReverified:
		return decision.NotDelivered
	case 0:
		return decision.SentNew
	case FlagReplaced:
		return decision.SentReplacement
	case FlagReused:
		return decision.ReusedNew
	case FlagReused | FlagReplaced:
		return decision.ReusedReplacement
	}
	return decision.DeliveredInPlace
}

// GetDelivery returns how the job with jobID delivered the object.
func (r *Receipt) GetDelivery(jobID string) decision.Delivery {
	if r.JobID != jobID || jobID == "" {
		return decision.NotDelivered
	}
	return r.Flags.GetDelivery()
}

// ApplyRetirement returns the decision of a removed key after its task, which has written r. planned is the listing's.
func (r *Receipt) ApplyRetirement(planned decision.Decision) decision.Decision {
	kept := decision.Decision{Action: decision.Keep, IsExcluded: planned.IsExcluded}
	switch {
	case r.State == StateDeleted:
		kept.Reason, kept.IsExcluded = decision.DeletedCopy, planned.IsExcluded || r.Flags&FlagExcluded != 0
	case planned.IsExcluded && r.State.IsTombstone() && r.Kind == store.KindDirectory:
		return decision.Decision{Action: decision.Omit} // Its entries have their own outcomes.
	case planned.IsExcluded && r.State.IsTombstone() && planned.MayDelete():
		kept.Reason = decision.TakenCopy
	case planned.Action != decision.Delete,
		r.State == StateDelivered,
		r.Flags&(FlagDeleting|FlagDeletionRefused) == FlagDeleting:
		return planned
	case !r.IsWrittenByJob(), r.Flags&FlagRewritten != 0:
		kept.Reason = decision.ModifiedCopy
	case r.State.IsTombstone(): // The recipient had taken the copy.
		return planned
	default:
		kept.Reason = decision.RefusedDeletion
	}
	return kept
}

// CountSegments counts the deliveries and deletions that the receipt files of some segments of one pass prove.
// It reads no manifest, so it omits the keys that failed or were kept. It subtracts the sentinels of any segment that
// the pass has withdrawn again.
func CountSegments(
	ctx context.Context, destination store.Metadata, jobID string, pass *wire.Pass, segmentIndexes []uint64,
) (*hopcopyv1.ObjectCounts, error) {
	baseNames := map[string]bool{}
	for _, index := range segmentIndexes {
		baseNames[path.Base(formatFileName("", index))] = true
	}
	passDirectory := formatPassDirectory(jobID, pass)
	return countSelectedFiles(ctx, destination,
		func(directory string) bool { return strings.HasPrefix(directory+".", passDirectory+".") },
		func(baseName string) bool { return baseNames[baseName] })
}

// CountPass is CountSegments for all segments of the pass with passNumber.
func CountPass(
	ctx context.Context, destination store.Metadata, jobID string, passNumber uint32,
) (*hopcopyv1.ObjectCounts, error) {
	passLabel := fmt.Sprintf("-%s.%d.", jobID, passNumber)
	return countSelectedFiles(ctx, destination,
		func(directory string) bool { return strings.Contains(directory+".", passLabel) },
		func(string) bool { return true })
}

func countSelectedFiles(
	ctx context.Context, destination store.Metadata, isOfPass, isCounted func(string) bool,
) (*hopcopyv1.ObjectCounts, error) {
	names := listNames(destination, receiptDirectory, func(name string) bool {
		return fileNamePattern.MatchString(name) && isOfPass(path.Dir(name)) && isCounted(path.Base(name))
	})
	counts := &hopcopyv1.ObjectCounts{}
	err := pipeline.Map(names, checkConcurrency, func(ctx context.Context, name string) (*hopcopyv1.ObjectCounts, error) {
		receipts, err := readFile(ctx, destination, name, Decode)
		if path.Ext(path.Dir(name)) == string(RunRetired) && // No cleanup resolves the withdrawal of a sentinel.
			slices.ContainsFunc(receipts, func(r Receipt) bool { return r.HasUnconfirmedDeletion() }) {
			return nil, fmt.Errorf("%s has an unconfirmed deletion", name)
		}
		if (run{directory: path.Dir(name)}).isRetirement() {
			receipts = slices.DeleteFunc(receipts, func(r Receipt) bool { return r.State != StateDeleted })
		}
		return CountReceipts(receipts), err
	})(ctx, func(fileCounts *hopcopyv1.ObjectCounts) error {
		counts = counts.AddCounts(fileCounts)
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("count receipts: %w", err)
	}
	withdrawn, err := listWithdrawnSiblings(ctx, destination, isOfPass)
	if err != nil {
		return nil, fmt.Errorf("count withdrawn sentinels: %w", err)
	}
	for i := range withdrawn {
		if r := &withdrawn[i]; r.DestinationVersion != "" {
			decision.Decision{Action: decision.Keep, Delivery: r.Flags.GetDelivery()}.AddToCounts(counts, r.Size, -1)
		}
	}
	return counts, nil
}

// CountReceipts counts receipts that one job has written for its deliveries and deletions.
func CountReceipts(receipts []Receipt) *hopcopyv1.ObjectCounts {
	counts := &hopcopyv1.ObjectCounts{}
	for i := range receipts {
		switch r := &receipts[i]; {
		case r.State == StateDeleted:
			r.ApplyRetirement(decision.Decision{}).AddToCounts(counts, r.Size, 1)
		case r.DestinationVersion != "":
			decision.Decision{Action: decision.Keep, Delivery: r.Flags.GetDelivery()}.AddToCounts(counts, r.Size, 1)
		}
	}
	return counts
}

// A JobReceipt is a receipt as one job sees it.
type JobReceipt struct {
	Receipt
	// IsRetiredByJob means that an earlier pass of that job has set the receipt's State.
	IsRetiredByJob bool
}

// IterateForJob is Iterate for the job with jobID.
func (t *Table) IterateForJob(ctx context.Context, jobID, startAfter, lastKey string) iter.Seq2[JobReceipt, error] {
	runLabel := "-" + jobID + "."
	return pipeline.Stream[JobReceipt](func(ctx context.Context, emit func(JobReceipt) error) error {
		return t.visitRange(ctx, startAfter, lastKey, func(located locatedReceipt) error {
			isRetired := located.State != StateDelivered && strings.Contains(located.fileName, runLabel)
			return emit(JobReceipt{*located.Receipt, isRetired})
		})
	}).Iterate(ctx)
}

// OmitJobRetirements returns ranges without the keys among which jobID has changed a state.
func (t *Table) OmitJobRetirements(ranges KeyRanges, jobID string) KeyRanges {
	for _, r := range t.selectJob(jobID).runs {
		if !r.isRetirement() || !r.keys.isKnown() {
			continue
		}
		var kept KeyRanges
		for _, keys := range ranges {
			if before := r.keys.First[:len(r.keys.First)-1]; keys.First <= before {
				kept = append(kept, KeyRange{keys.First, min(keys.Last, before)})
			}
			if keys.Last > r.keys.Last {
				kept = append(kept, KeyRange{max(keys.First, r.keys.Last+"\x00"), keys.Last})
			}
		}
		ranges = kept
	}
	return ranges
}

// FindEarlierPasses reports, for each of receipts, whether a pass of jobID before pass wrote it, and no later one did.
// Their keys ascend. It is false once the run of that pass has been merged.
func (t *Table) FindEarlierPasses(ctx context.Context, jobID string, pass uint32, receipts []Receipt) ([]bool, error) {
	keys := make([]string, len(receipts))
	for i := range receipts {
		keys[i] = receipts[i].Key
	}
	located, err := t.selectJob(jobID).locateMatches(ctx, keys, matchAny)
	isEarlier := make([]bool, len(receipts))
	passLabel := fmt.Sprintf("-%s.%d.", jobID, pass)
	for i, newest := range located {
		isEarlier[i] = newest.Receipt != nil && *newest.Receipt == receipts[i] &&
			!strings.Contains(path.Dir(newest.fileName)+".", passLabel)
	}
	return isEarlier, err
}
