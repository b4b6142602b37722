package compare

import (
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
)

// receiptFlags holds the facts of one receipt that a listing needs. Its low bits are the distance of the provenance from
// decision.ProvenanceWritten, so it is zero for an ordinary copy.
type receiptFlags uint32

const (
	flagConsumed receiptFlags = 8 << iota
	// flagNeedsReceipt means that the job writes another receipt even if this one has the source's version.
	flagNeedsReceipt
	flagRetired
	flagDeletionRefused
	// flagUnknownMount means that the source object may have been on a mount that has no record.
	flagUnknownMount
	flagRetiredByJob
	flagDeletedByJob
	flagWithdrawnByJob
	// flagExcluded is the result of Policy.deletesAsExcluded.
	flagExcluded
	// flagUnrecorded marks an object without a receipt from the job's source, which only ListRemoved can describe.
	flagUnrecorded
	// deliveryUnit is the factor of the receipt's decision.Delivery.
	deliveryUnit

	provenanceBits = flagConsumed - 1
)

// encodeJobFlags returns what the job's earlier passes have done with a key that has no object.
func (p *Policy) encodeJobFlags(stored *receipt.JobReceipt) receiptFlags {
	flags := receiptFlags(stored.GetDelivery(p.JobID)) * deliveryUnit
	if stored.IsRetiredByJob {
		flags |= flagRetiredByJob
		if stored.State == receipt.StateDeleted {
			flags |= flagDeletedByJob
		} else if stored.Flags&receipt.FlagDeleting != 0 {
			flags |= flagWithdrawnByJob
		}
	}
	return flags
}

func (p *Policy) encodeFlags(stored *receipt.JobReceipt) receiptFlags {
	flags := receiptFlags(decision.ProvenanceWritten - stored.GetProvenance(p.SourceID))
	flags |= p.encodeJobFlags(stored) &^ flagWithdrawnByJob
	if p.needsModeCheck(&stored.Receipt) {
		flags |= flagNeedsReceipt
	}
	if stored.State == receipt.StateRemovedAtSource && stored.Flags&receipt.FlagDeleting == 0 {
		flags |= flagRetired
	}
	if stored.Flags&receipt.FlagDeletionRefused != 0 && !stored.IsBeingWithdrawn() {
		flags |= flagDeletionRefused
	}
	return flags
}

// decodeFacts describes a copy that matches the receipt.
func (f receiptFlags) decodeFacts() decision.Facts {
	facts := decision.Facts{
		Copy: decision.CopyUnmodified, Provenance: decision.ProvenanceWritten - decision.Provenance(f&provenanceBits),
		IsRetired: f&flagRetired != 0, IsDeletionRefused: f&flagDeletionRefused != 0,
		IsRetiredByJob: f&flagRetiredByJob != 0, IsDeletedByJob: f&flagDeletedByJob != 0,
		IsWithdrawnByJob: f&flagWithdrawnByJob != 0, Delivery: decision.Delivery(f / deliveryUnit),
	}
	if f&flagConsumed != 0 {
		facts.Copy = decision.CopyConsumed
	}
	return facts
}

// getFlags reads a list whose trailing zeros may be omitted.
func getFlags(list []uint32, index int) receiptFlags {
	if index >= len(list) {
		return 0
	}
	return receiptFlags(list[index])
}
