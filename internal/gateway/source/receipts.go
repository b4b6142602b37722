package source

import (
	"cmp"

	"github.com/hopcopy/hopcopy/internal/gateway/compare"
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
	// listedVerifiedMasks holds, by entry index, the destinations at which the listing found a copy to adopt.
	listedVerifiedMasks []uint32
}

// newReceiptBuilder must be called before any entry of segment is published.
func newReceiptBuilder(config *Config, segmentIndex uint64, segment manifest.Segment, t *tracker) *receiptBuilder {
	b := &receiptBuilder{config: config, segmentIndex: segmentIndex, tracker: t}
	if segment.PublishLast {
		b.run = receipt.FormatSentinelRun(segment.Depth, false)
	} else if segment.IsReuse {
		b.run = receipt.RunReused
	}
	for i := range segment.Entries {
		b.listedVerifiedMasks = append(b.listedVerifiedMasks, segment.Entries[i].VerifiedMask|segment.Entries[i].CompareMask)
	}
	return b
}

// listReceipts returns the receipts of what a destination holds, and receipts without a version for its pending
// uploads.
func (b *receiptBuilder) listReceipts(destinationIndex int) []receipt.Receipt {
	b.tracker.mutex.Lock()
	defer b.tracker.mutex.Unlock()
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
		if entry.VerifiedMask&(1<<destinationIndex) != 0 {
			r.DestinationVersion = entry.VerifiedVersions[destinationIndex]
		} else if entry.NeedMask&(1<<destinationIndex) == 0 {
			continue
		}
		adoptedMask := b.listedVerifiedMasks[i]
		originalFlags := compare.GetOriginalFlags(b.tracker.originals.Guards[i], destinationIndex)
		if originalFlags != 0 || b.config.Assignment.GetSpec().GetSelection().GetExisting().KeepsExisting() {
			// Another program may have written an equal object after the listing. Other jobs would have replaced it.
			adoptedMask |= entry.VerifiedMask &^ entry.OwnCopyMask
		}
		if adoptedMask&(1<<destinationIndex) != 0 {
			r.Flags = receipt.FlagAdopted
			if entry.OwnCopyMask&(1<<destinationIndex) != 0 {
				r.Flags |= receipt.FlagOwnCopy
			}
		} else if entry.ReuseMask&(1<<destinationIndex) != 0 {
			r.Flags = receipt.FlagReused
		}
		r.Flags |= originalFlags
		receipts = append(receipts, r)
	}
	return receipts
}

// buildRequest requires at least one receipt. uploadCount of them are for pending uploads.
func (b *receiptBuilder) buildRequest(
	destinationIndex int, receipts []receipt.Receipt, uploadCount int,
) *wire.WriteReceiptsRequest {
	receipt.SetJobFields(receipts, b.config.JobID, b.config.Assignment.GetSpec())
	encoded := receipt.Encode(receipts)
	b.tracker.mutex.Lock()
	defer b.tracker.mutex.Unlock()
	return &wire.WriteReceiptsRequest{
		SegmentIndex: b.segmentIndex, RunSuffix: string(b.run), Receipts: encoded,
		OldestKey:         []byte(cmp.Or(b.tracker.oldestKeys[destinationIndex], receipts[0].Key)),
		HasAdoptedObjects: len(receipts) > b.tracker.publishedCounts[destinationIndex]+uploadCount,
	}
}
