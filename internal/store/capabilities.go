package store

import (
	"context"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

// ObjectSyncer is implemented by the Writer of a store in which a visible object may not be durable.
type ObjectSyncer interface {
	// SyncObjects makes the objects at keys durable, whichever program wrote them. It ignores a missing key.
	SyncObjects(ctx context.Context, keys []string) error
}

// JobLister is implemented by a Store that records its writers.
type JobLister interface {
	// ListOpenJobs returns the job IDs of OpenWriter for which FinishJob has not been called.
	ListOpenJobs(ctx context.Context) ([]string, error)
}

// SpaceReporter is implemented by a Store of limited capacity.
type SpaceReporter interface {
	// ReadFreeBytes returns the space that is available for new objects.
	ReadFreeBytes() (freeBytes units.Bytes, isKnown bool)
}

// KeyProber is implemented by a Store in which the start of a listing costs several requests.
type KeyProber interface {
	// ProbeKeys returns up to about count objects that follow startAfter, with one request. They need not be the first.
	// It returns none if the server cannot start a listing there.
	ProbeKeys(ctx context.Context, startAfter string, count int) ([]Object, error)
}

// PrefixProber is implemented by a Store in which a key may also be the directory of other keys.
type PrefixProber interface {
	// HasKeysBelow reports whether a key starts with prefix.
	HasKeysBelow(ctx context.Context, prefix string) (bool, error)
}

// KeyHider is implemented by a Store whose listing may omit the keys below "D/" while it has an object "D".
// Stat and ReadRange still find such a key.
type KeyHider interface {
	// HidesKeys reports, without a request, whether the server has that defect.
	HidesKeys() bool
	// IsHiddenPrefix reports whether an object or a delete marker has the name of prefix, which ends in "/" or is "" for
	// the root.
	IsHiddenPrefix(ctx context.Context, prefix string) (bool, error)
}

// OrderReporter is implemented by a Store that can return ErrUnordered.
type OrderReporter interface {
	// IsUnordered reports whether the server has shown that it does not list in byte order.
	IsUnordered() bool
}

// ReadChecker is implemented by a Store that can predict a denied read without a billable request.
type ReadChecker interface {
	// CheckReadable returns an *ObjectError if a read of object would.
	CheckReadable(object Object) error
}

// CopyRecognizer is implemented by a Store whose objects can be archived.
type CopyRecognizer interface {
	// IsCopyOf reports, without reading its content, whether a Writer has published copied from that version of source.
	IsCopyOf(ctx context.Context, copied, source Object) (bool, error)
	// IsOwnCopyOf also requires that the Writer was one of this store, and not of a store that copied was copied from.
	IsOwnCopyOf(ctx context.Context, copied, source Object) (bool, error)
}

// WriteRecognizer is implemented by a Store that can tell the objects of a Writer from those of other programs.
type WriteRecognizer interface {
	// IsWrittenDuring reports whether a Writer appears to have published copied from source during one of periods.
	// It returns false if the store has no evidence.
	IsWrittenDuring(ctx context.Context, copied, source Object, periods []Period) (bool, error)
}

// ContentRecognizer is implemented by a Store that records, with an object, its checksum and the job that wrote it.
type ContentRecognizer interface {
	// IsWrittenByJob reports whether a Writer has published the present content of object under its key, for one of
	// jobIDs or an ID that extends it after a ".". It is false without evidence. It calls hashContent, which returns the
	// checksum of object, only if the answer depends on it.
	IsWrittenByJob(ctx context.Context, object Object, jobIDs []string, hashContent func() (checksum.Digest, error),
	) (bool, error)
}

// ProvenanceKeeper is implemented by a Writer of which IsWrittenByJob does not recognize every publication.
type ProvenanceKeeper interface {
	// KeepsProvenance reports whether IsWrittenByJob recognizes the copy of source that PutObjects publishes or, with
	// isUpload, CompleteUpload.
	KeepsProvenance(source Object, isUpload bool) bool
}

// Period is an interval of a gateway's clock.
type Period struct{ Start, End time.Time }

// IsInPeriods reports whether instant is in one of periods, or at most tolerance outside it.
func IsInPeriods(instant time.Time, periods []Period, tolerance time.Duration) bool {
	return slices.ContainsFunc(periods, func(p Period) bool {
		return !p.Start.IsZero() && !instant.Before(p.Start.Add(-tolerance)) && !instant.After(p.End.Add(tolerance))
	})
}

// ListingSeeker is implemented by a Store whose listings wait for one page after the other.
type ListingSeeker interface {
	// CanSeek reports whether a listing can start at any key without reading the keys before it.
	CanSeek() bool
}
