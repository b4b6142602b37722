package source

import (
	"cmp"
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A receiptBuilder derives the receipts of a segment from its tracker. It is safe for concurrent use.
type receiptBuilder struct {
	config       *Config
	segmentIndex uint64
	tracker      *tracker
	run          receipt.RunSuffix
}

func newReceiptBuilder(config *Config, segmentIndex uint64, stage manifest.Stage, t *tracker) *receiptBuilder {
	b := &receiptBuilder{config: config, segmentIndex: segmentIndex, tracker: t}
	if stage.PublishLast {
		b.run = receipt.FormatSentinelRun(stage.Depth, false)
	} else if stage.IsReuse {
		b.run = receipt.RunReused
	}
	return b
}

// listReceipts returns the receipts of what a destination holds, and receipts without a version for its pending
// uploads.
func (b *receiptBuilder) listReceipts(destinationIndex int) []receipt.Receipt {
	b.tracker.mutex.Lock()
	defer b.tracker.mutex.Unlock()
	options := decision.NewOptions(b.config.Assignment.GetSpec().GetSelection())
	receipts := make([]receipt.Receipt, 0, len(b.tracker.entries))
	for i := range b.tracker.entries {
		entry := &b.tracker.entries[i]
		r := receipt.Receipt{
			Key:           entry.Key,
			Size:          entry.Size,
			Kind:          entry.Kind,
			Checksum:      entry.Checksum,
			SourceVersion: entry.Version,
		}
		decided := entry.Decisions[destinationIndex]
		if decision.Recording.Contains(decided.Action) {
			r.DestinationVersion = decided.Version
		} else if !decision.Publishing.Contains(decided.Action) {
			continue
		}
		r.Flags = receipt.SelectFlags(b.tracker.planned[i][destinationIndex], decided, entry.IsFromCopy, options)
		receipts = append(receipts, r)
	}
	return receipts
}

// countWritten counts the objects that a destination lacked in the listing, and now holds.
func (b *receiptBuilder) countWritten(destinationIndex int) *hopcopyv1.WrittenObjects {
	b.tracker.mutex.Lock()
	defer b.tracker.mutex.Unlock()
	written := &hopcopyv1.WrittenObjects{}
	for i := range b.tracker.entries {
		entry := &b.tracker.entries[i]
		planned := b.tracker.planned[i][destinationIndex]
		if !decision.Publishing.Contains(planned.Action) ||
			!decision.Recording.Contains(entry.Decisions[destinationIndex].Action) {
			continue
		}
		if planned.HasOtherContent() {
			written.ObjectsReplaced++
		} else {
			written.ObjectsNew++
		}
		if planned.Action == decision.Reuse {
			written.ObjectsReused++
			written.BytesReused += int64(entry.Size)
		}
	}
	return written
}

// buildRequest requires at least one receipt.
func (b *receiptBuilder) buildRequest(
	destinationIndex int, receipts []receipt.Receipt,
) *wire.WriteReceiptsRequest {
	receipt.SetJobFields(receipts, b.config.JobID, b.config.Assignment.GetSpec())
	encoded := receipt.Encode(receipts)
	mountNames := compare.ListMountNames(b.config.Assignment.GetSpec(), receipts)
	b.tracker.mutex.Lock()
	defer b.tracker.mutex.Unlock()
	return &wire.WriteReceiptsRequest{
		SegmentIndex: b.segmentIndex, RunSuffix: string(b.run), Receipts: encoded, MountNames: mountNames,
		OldestKey: []byte(cmp.Or(b.tracker.oldestKeys[destinationIndex], receipts[0].Key)),
		HasAdoptedObjects: slices.ContainsFunc(b.tracker.entries, func(entry manifest.Entry) bool {
			decided := entry.Decisions[destinationIndex]
			return decision.Recording.Contains(decided.Action) && decided.Reason != decision.Published
		}),
	}
}
