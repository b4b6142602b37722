package source

import (
	"cmp"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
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
		r.Flags = b.computeFlags(i, destinationIndex)
		receipts = append(receipts, r)
	}
	return receipts
}

// computeFlags requires the tracker's mutex.
func (b *receiptBuilder) computeFlags(entryIndex, destinationIndex int) (flags receipt.Flags) {
	entry := &b.tracker.entries[entryIndex]
	mask := uint32(1) << destinationIndex
	existing := b.config.Assignment.GetSpec().GetSelection().GetExisting()
	adoptedMask := b.listedVerifiedMasks[entryIndex]
	// Another program may have written an equal object after the listing. Other jobs would have replaced it.
	if existing.KeepsExisting() || b.tracker.equalConflictMasks[entryIndex]&mask != 0 {
		adoptedMask |= entry.VerifiedMask &^ entry.OwnCopyMask
	}
	if adoptedMask&mask != 0 {
		flags = receipt.FlagAdopted
		if entry.OwnCopyMask&mask != 0 {
			flags |= receipt.FlagOwnCopy
		}
	} else if entry.ReuseMask&mask != 0 {
		flags = receipt.FlagReused
	}
	originalFlags := compare.GetOriginalFlags(b.tracker.originals.Guards[entryIndex], destinationIndex)
	isProtected := originalFlags != 0 && existing != hopcopyv1.ExistingPolicy_EXISTING_POLICY_REVERT
	if isProtected && (adoptedMask&mask != 0 || entry.MayReplace) ||
		existing.KeepsExisting() && flags == receipt.FlagAdopted {
		flags |= receipt.FlagKeptMode
	}
	return flags | originalFlags
}

// countWritten counts the objects that a destination lacked in the listing, and now holds.
func (b *receiptBuilder) countWritten(destinationIndex int) *hopcopyv1.WrittenObjects {
	b.tracker.mutex.Lock()
	defer b.tracker.mutex.Unlock()
	written := &hopcopyv1.WrittenObjects{}
	mask := uint32(1) << destinationIndex
	for i := range b.tracker.entries {
		entry := &b.tracker.entries[i]
		if entry.VerifiedMask&^b.listedVerifiedMasks[i]&mask == 0 {
			continue
		}
		if entry.ExistingMask&mask != 0 {
			written.ObjectsReplaced++
		} else {
			written.ObjectsNew++
		}
		if entry.ReuseMask&mask != 0 {
			written.ObjectsReused++
			written.BytesReused += int64(entry.Size)
		}
	}
	return written
}

// buildRequest requires at least one receipt. uploadCount of them are for pending uploads.
func (b *receiptBuilder) buildRequest(
	destinationIndex int, receipts []receipt.Receipt, uploadCount int,
) *wire.WriteReceiptsRequest {
	receipt.SetJobFields(receipts, b.config.JobID, b.config.Assignment.GetSpec())
	encoded := receipt.Encode(receipts)
	mountNames := compare.ListMountNames(b.config.Assignment.GetSpec(), receipts)
	b.tracker.mutex.Lock()
	defer b.tracker.mutex.Unlock()
	return &wire.WriteReceiptsRequest{
		SegmentIndex: b.segmentIndex, RunSuffix: string(b.run), Receipts: encoded, MountNames: mountNames,
		OldestKey:         []byte(cmp.Or(b.tracker.oldestKeys[destinationIndex], receipts[0].Key)),
		HasAdoptedObjects: len(receipts) > b.tracker.publishedCounts[destinationIndex]+uploadCount,
	}
}
