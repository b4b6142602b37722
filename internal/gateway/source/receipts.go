package source

import (
	"cmp"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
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
	options      decision.Options
	// verificationTime is that of the outcomes in the sender's record, which precede each request.
	verificationTime time.Time
}

func newReceiptBuilder(config *Config, segmentIndex uint64, stage manifest.Stage, t *tracker) *receiptBuilder {
	b := &receiptBuilder{config: config, segmentIndex: segmentIndex, tracker: t}
	b.options = decision.NewOptions(config.Assignment.GetSpec().GetSelection())
	if stage.PublishLast {
		b.run = receipt.FormatSentinelRun(stage.Depth, false)
	} else if stage.IsReuse {
		b.run = receipt.RunReused
	}
	return b
}

var receiptBuffers = pipeline.NewSharedBufferPool[receipt.Receipt]()

// listReceipts returns the receipts of what a destination holds. The caller may release them to receiptBuffers.
func (b *receiptBuilder) listReceipts(destinationIndex int) []receipt.Receipt {
	b.tracker.mutex.Lock()
	defer b.tracker.mutex.Unlock()
	_, isDirectory := storeurl.GetDirectory(b.config.Assignment.GetSpec().GetDestinations()[destinationIndex].GetUrl())
	receipts := receiptBuffers.TakeBuffer(len(b.tracker.entries))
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
		if !decision.Recording.Contains(decided.Action) {
			continue
		}
		r.DestinationVersion = decided.Version
		if !isDirectory {
			r.AttributesHash = cmp.Or(decided.AttributesHash, b.tracker.attributeHashes[i].Load())
		}
		r.Flags = b.selectFlags(i, destinationIndex)
		receipts = append(receipts, r)
	}
	return receipts
}

func (b *receiptBuilder) selectFlags(entryIndex, destinationIndex int) receipt.Flags {
	entry := &b.tracker.entries[entryIndex]
	planned := b.tracker.planned[entryIndex][destinationIndex]
	return receipt.SelectFlags(planned, entry.Decisions[destinationIndex], entry.IsFromCopy, b.options)
}

// buildRequest requires at least one receipt.
func (b *receiptBuilder) buildRequest(
	destinationIndex int, receipts []receipt.Receipt,
) *wire.WriteReceiptsRequest {
	receipt.SetJobFields(receipts, b.config.JobID, b.config.Assignment.GetSpec())
	for i := range receipts {
		receipts[i].UnixSeconds = b.verificationTime.Unix()
	}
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
