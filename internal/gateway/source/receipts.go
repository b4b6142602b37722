package source

import (
	"cmp"
	"slices"

	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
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
	_, isDirectory := storeurl.GetDirectory(b.config.Assignment.GetSpec().GetDestinations()[destinationIndex].GetUrl())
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
		if !isDirectory {
			r.AttributesHash = cmp.Or(decided.AttributesHash, b.tracker.attributeHashes[i].Load())
		}
		r.Flags = receipt.SelectFlags(b.tracker.planned[i][destinationIndex], decided, entry.IsFromCopy, options)
		receipts = append(receipts, r)
	}
	return receipts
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
