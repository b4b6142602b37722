package receipt

import (
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// Status is the outcome of verifying one object or one metadata file.
type Status string

const (
	// StatusVerified means that the object's content has the checksum of its receipt, or of a newer intent.
	StatusVerified Status = "verified"
	// StatusNotSampled means that the object was not checked.
	StatusNotSampled Status = "not_sampled"
	// StatusMissing means that the object does not exist.
	StatusMissing Status = "missing"
	// StatusRemovedAtSource is StatusVerified for an object that its source no longer has.
	StatusRemovedAtSource Status = "removed_at_source"
	// StatusConsumed means that the recipient has taken an object that was delivered once.
	StatusConsumed Status = "consumed"
	// StatusExcluded means that the object was removed from the destination, and a later job excluded it.
	StatusExcluded Status = "excluded_and_removed"
	// StatusSuperseded means that a later job of an enclosing or nested destination has replaced or deleted the object.
	StatusSuperseded Status = "superseded"
	// StatusNotSearched means that a directory could not be listed, so it may hold a delivery that was not checked.
	StatusNotSearched Status = "not_searched"
	// StatusAltered means that the object's kind, size or checksum differs from its receipt.
	StatusAltered Status = "altered"
	// StatusUnreadable means that the object exists but could not be read.
	StatusUnreadable Status = "unreadable"
	// StatusCorruptMetadata means that receipts, a delivery record or the completion marker are damaged.
	StatusCorruptMetadata Status = "corrupt_metadata"
)

// IsProblem reports whether the status makes a copy incomplete.
func (s Status) IsProblem() bool {
	return s == StatusMissing || s == StatusAltered || s == StatusUnreadable || s == StatusCorruptMetadata
}

// IsRoutine reports whether the status is neither a problem nor a notice, so that only its count is shown.
func (s Status) IsRoutine() bool {
	return s == StatusVerified || s == StatusConsumed || s == StatusNotSampled || s == StatusSuperseded
}

// Result is the outcome for one receipt. For StatusCorruptMetadata, the receipt has only a Key: the file's path.
type Result struct {
	Receipt
	Status Status
	// Cause is set for StatusAltered, StatusUnreadable, StatusNotSearched and StatusCorruptMetadata.
	Cause string
}

// Summary totals the results of Verify.
type Summary struct {
	Scope
	ObjectsNotSampled int64 `json:"objects_not_sampled,omitempty"`
	// Marker is nil if the last job that wrote to the destination has not completed, or if a job wrote during Verify.
	Marker            *Marker     `json:"marker"`
	ObjectsVerified   int64       `json:"objects_verified"`
	BytesVerified     units.Bytes `json:"bytes_verified"`
	ObjectsMissing    int64       `json:"objects_missing"`
	ObjectsAltered    int64       `json:"objects_altered"`
	ObjectsUnreadable int64       `json:"objects_unreadable"`
	// ObjectsAlteredWithoutSource is the part of ObjectsAltered that no job can restore.
	ObjectsAlteredWithoutSource int64 `json:"objects_altered_without_source"`
	// ObjectsRemovedAtSource is a part of ObjectsVerified.
	ObjectsRemovedAtSource int64 `json:"objects_removed_at_source"`
	ObjectsConsumed        int64 `json:"objects_consumed"`
	ObjectsExcluded        int64 `json:"objects_excluded_and_removed"`
	// Unfinished holds the jobs that left part of their source in the destination.
	Unfinished []Delivery `json:"unfinished_deliveries,omitempty"`
	// ReceiptsMissing is the number of objects that the marker counts beyond those that have a receipt.
	ReceiptsMissing      int64 `json:"receipts_missing"`
	CorruptMetadataFiles int64 `json:"corrupt_metadata_files"`
	// InvalidationFailure is why receipts of silently corrupt objects remain valid, as in a read-only destination.
	// The next job repairs such an object only if it is deleted first.
	InvalidationFailure string `json:"invalidation_failure,omitempty"`
}

// IsComplete reports whether a job completed the copy and all that was checked is intact.
func (s *Summary) IsComplete() bool { return s.Marker != nil && s.isIntact() }

func (s *Summary) isIntact() bool {
	return s.ObjectsMissing+s.ObjectsAltered+s.ObjectsUnreadable+s.ReceiptsMissing+s.CorruptMetadataFiles == 0
}

func countResult(totals *wire.DeliveryCheck, result Result) {
	if result.State == StateDelivered {
		totals.DeliveredCount++
	}
	switch result.Status {
	case StatusNotSampled:
		totals.ObjectsNotSampled++
	case StatusConsumed:
		totals.ObjectsConsumed++
	case StatusExcluded:
		totals.ObjectsExcluded++
	case StatusRemovedAtSource:
		totals.ObjectsRemovedAtSource++
		fallthrough
	case StatusVerified:
		totals.ObjectsVerified++
		totals.BytesVerified += int64(result.Size)
	case StatusMissing:
		totals.ObjectsMissing++
		totals.InvalidatesIndex = totals.InvalidatesIndex || result.State != StateDelivered
	case StatusAltered:
		totals.ObjectsAltered++
		if result.State == StateRemovedAtSource {
			totals.ObjectsAlteredWithoutSource++
		}
	case StatusUnreadable:
		totals.ObjectsUnreadable++
	}
}

func summarizeTotals(scope Scope, totals *wire.DeliveryCheck) Summary {
	return Summary{
		Scope: scope, ObjectsNotSampled: totals.ObjectsNotSampled,
		ObjectsVerified: totals.ObjectsVerified, BytesVerified: units.Bytes(totals.BytesVerified),
		ObjectsMissing: totals.ObjectsMissing, ObjectsUnreadable: totals.ObjectsUnreadable,
		ObjectsAltered: totals.ObjectsAltered, ObjectsAlteredWithoutSource: totals.ObjectsAlteredWithoutSource,
		ObjectsRemovedAtSource: totals.ObjectsRemovedAtSource,
		ObjectsConsumed:        totals.ObjectsConsumed, ObjectsExcluded: totals.ObjectsExcluded,
	}
}
