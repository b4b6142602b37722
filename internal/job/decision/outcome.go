package decision

import (
	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

// Delivery is how the deciding job has delivered a key, according to its receipt. Manifest segments store its values.
type Delivery uint8

const (
	// NotDelivered means that the key has no receipt from this job.
	NotDelivered Delivery = iota
	// DeliveredInPlace is an adopted object.
	DeliveredInPlace
	// SentNew is content that was sent to a key without an object.
	SentNew
	// SentReplacement is content that was sent, and replaced other content.
	SentReplacement
	// ReusedNew is SentNew for content from another key of the destination.
	ReusedNew
	// ReusedReplacement is SentReplacement for such content.
	ReusedReplacement

	// MaxDelivery is the highest Delivery.
	MaxDelivery = ReusedReplacement
)

// Status is the outcome of one key at one destination, as a job's status and report name it.
type Status string

const (
	// StatusCopied means that the job sent and verified the object.
	StatusCopied Status = "copied"
	// StatusReused means that the job copied and verified the content from another key of the destination, or from a
	// supplier.
	StatusReused Status = "reused"
	// StatusAdopted means that the job found the right content in place, and wrote only a receipt.
	StatusAdopted Status = "adopted"
	// StatusUnchanged means that the object has a valid receipt from an earlier job.
	StatusUnchanged Status = "unchanged"
	// StatusPending means that the job has not written the object's receipt.
	StatusPending Status = "pending"
	// StatusFailed means that the object cannot be copied.
	StatusFailed Status = "failed"
	// StatusDeferred means that the key is left to a later job.
	StatusDeferred Status = "deferred"
	// StatusRemovedAtSource means that a job delivered the object from this source, which no longer has it.
	StatusRemovedAtSource Status = "removed_at_source"
	// StatusExcluded means that the destination has a copy of a key that it no longer selects.
	StatusExcluded Status = "excluded"
	// StatusDeleted means that the job deleted an object of either kind.
	StatusDeleted Status = "deleted"
)

// IsRemoval reports whether s is the outcome of a key that the source lacks, or that is excluded.
func (s Status) IsRemoval() bool {
	return s == StatusRemovedAtSource || s == StatusExcluded || s == StatusDeleted
}

// GetStatus returns the outcome of a key while d is its decision, or "" if the key has none at that destination.
// A task changes it only by a receipt or a failure, either of which gives the key another decision.
func (d Decision) GetStatus() Status {
	switch {
	case d.Reason == DeletedCopy:
		return StatusDeleted
	case d.IsExcluded:
		return StatusExcluded
	case d.IsRemovedCopy(), d.Reason == MissingCopy && d.Delivery != NotDelivered:
		return StatusRemovedAtSource
	case d.Action == Omit, Retiring.Contains(d.Action):
		return ""
	case d.Action == Defer:
		return StatusDeferred
	case d.Action == Fail:
		return StatusFailed
	case d.Action != Keep && d.Action != Check:
		return StatusPending
	}
	return [...]Status{
		NotDelivered: StatusUnchanged, DeliveredInPlace: StatusAdopted, SentNew: StatusCopied,
		SentReplacement: StatusCopied, ReusedNew: StatusReused, ReusedReplacement: StatusReused,
	}[d.Delivery]
}

// DescribeKeptCopy returns why a job that deletes has kept the copy of a removed key, or "" for any other decision.
func (d Decision) DescribeKeptCopy() string {
	if !d.IsRemovedCopy() || d.Action == Delete {
		return ""
	}
	switch d.Reason {
	case NotWritten:
		return "no job from this source is known to have written its content"
	case ModifiedCopy:
		return "it was changed after its delivery"
	case PossibleOriginal:
		return "the source is itself a copy, so it may be the original"
	case MissingMount:
		return "its mount at the source may be missing"
	case TakenCopy:
		return "the recipient took it just before its deletion"
	case RefusedDeletion:
		return "the store refused to delete it, or the sentinel above it"
	}
	return ""
}

// NameKeptCopy adds key to the excluded copies that have to stay, if d says so.
func (d Decision) NameKeptCopy(counts *hopcopyv1.ObjectCounts, key string) {
	if d.IsExcluded && d.DescribeKeptCopy() != "" {
		counts.AddKeptExcluded(key, d.DescribeKeptCopy())
	}
}

// AddToCounts counts objectCount keys of one size with the decision d. A negative objectCount subtracts them.
func (d Decision) AddToCounts(counts *hopcopyv1.ObjectCounts, size units.Bytes, objectCount int64) {
	byteCount := int64(size) * objectCount
	switch d.GetStatus() {
	case StatusCopied:
		counts.Copied += objectCount
		counts.BytesCopied += byteCount
	case StatusReused:
		counts.Reused += objectCount
		counts.BytesReused += byteCount
	case StatusAdopted:
		counts.Adopted += objectCount
		counts.BytesInPlace += byteCount
	case StatusUnchanged:
		counts.Unchanged += objectCount
		counts.BytesInPlace += byteCount
	case StatusPending:
		counts.Pending += objectCount
	case StatusFailed:
		counts.Failed += objectCount
	case StatusDeferred:
		counts.Deferred += objectCount
	case StatusDeleted:
		counts.Deleted += objectCount
		if d.IsExcluded {
			counts.DeletedExcluded += objectCount
		}
	case StatusExcluded:
		counts.Excluded += objectCount
	case StatusRemovedAtSource:
		counts.RemovedAtSource += objectCount
		if reason := d.DescribeKeptCopy(); reason != "" {
			counts.AddKept(reason, objectCount)
		}
		return
	}
	if d.Delivery == SentReplacement || d.Delivery == ReusedReplacement {
		counts.Replaced += objectCount
	}
}
