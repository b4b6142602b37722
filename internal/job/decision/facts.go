package decision

import "github.com/hopcopy/hopcopy/internal/store"

// Source is the state of a key at the source.
type Source uint8

const (
	// SourcePresent is a listed object that the destination selects.
	SourcePresent Source = iota
	// SourceRecent is an object that is too recent to be sent.
	SourceRecent
	// SourceArchived is an object in an offline storage class.
	SourceArchived
	// SourceUnreadable is a key that cannot be listed or read, or that fails its listed checksum.
	SourceUnreadable
	// SourceUnselected is a key that the rules of the job or of the destination exclude. Its object counts only if it has
	// a record from this source, or if the source has the key.
	SourceUnselected
	// SourceAbsent is a key that the listing of its directory lacks.
	SourceAbsent
	// SourceVanished is an absent key that an earlier pass of the job had to send, and that has no receipt.
	SourceVanished
	// SourceUnmounted is an absent key that may be on a mount that is missing.
	SourceUnmounted
	// SourceUnknown is a key about which the listing says nothing, as below an unreadable directory.
	SourceUnknown
	// SourceIncomplete is a listed key of a job with --complete-only that has no sentinel in or above its directory.
	SourceIncomplete
)

// Copy is the state of a key at the destination.
type Copy uint8

const (
	// CopyUnknown means that only an inspection can tell.
	CopyUnknown Copy = iota
	// CopyAbsent means that the key has no object.
	CopyAbsent
	// CopyConsumed means that the key has no object, and that a delivery of it is proved.
	CopyConsumed
	// CopyUnmodified is an object with the content that its Provenance records.
	CopyUnmodified
	// CopyCorrupt is the very version that verify has found corrupt.
	CopyCorrupt
	// CopyUnrecorded is an object that no record describes.
	CopyUnrecorded
	// CopyUnreadable is an object that had to be read, and could not be.
	CopyUnreadable
)

// Exists reports whether the key is known to have an object.
func (c Copy) Exists() bool { return c >= CopyUnmodified }

// Provenance is what the destination's records say about the last delivery of a key. The record is a receipt or, for a
// job that wrote none, an intent or the store's own evidence.
type Provenance uint8

const (
	// ProvenanceUnknown means that the records were not read.
	ProvenanceUnknown Provenance = iota
	// ProvenanceNone means that the key has no record.
	ProvenanceNone
	// ProvenanceForeign is a delivery from another source.
	ProvenanceForeign
	// ProvenanceAdopted is an object that a job from this source found in place.
	ProvenanceAdopted
	// ProvenanceUnattributed is a delivery whose receipt names no source.
	ProvenanceUnattributed
	// ProvenanceProtected is ProvenanceWritten with a receipt that forbids a deletion.
	ProvenanceProtected
	// ProvenanceWritten is an object that a job from this source wrote.
	ProvenanceWritten
)

// IsWritten reports whether a job from this source is known to have written the object.
func (p Provenance) IsWritten() bool { return p >= ProvenanceProtected }

// Content compares the copy with the source object. Between buckets, it includes headers and metadata.
type Content uint8

const (
	// ContentUnknown means that they were not compared.
	ContentUnknown Content = iota
	// ContentDifferent means that they are not known to be equal after a comparison.
	ContentDifferent
	// ContentEqual means that their checksums are equal.
	ContentEqual
	// ContentRecorded means that the copy's receipt names the listed source version.
	ContentRecorded
)

// Facts is all that is known about one key at one destination.
type Facts struct {
	Source     Source
	Copy       Copy
	Provenance Provenance
	Content    Content
	// Version is that of the copy, if it is known.
	Version store.Version
	// HasOtherMode means that the permission bits or the modification time of the copy, or the modes of its directories,
	// differ from the source's.
	HasOtherMode bool
	// IsFromCopy means that the source has a metadata directory in or above the key's directory. It is then itself a copy,
	// and the destination may hold the original.
	IsFromCopy bool
	// IsRetired means that the receipt already states that the source lacks the key.
	IsRetired bool
	// IsRetiredByJob means that an earlier pass of this job has retired the receipt. IsDeletedByJob means that it has
	// deleted the copy, and IsWithdrawnByJob that it has removed it without recording a deletion: as a sentinel, or in
	// an interrupted task.
	IsRetiredByJob, IsDeletedByJob, IsWithdrawnByJob bool
	// Delivery is that of the key's receipt.
	Delivery Delivery
	// IsDeletionRefused means that the store has refused an earlier deletion of the copy.
	IsDeletionRefused bool
}
