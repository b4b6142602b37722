// Package receipt keeps a destination's proof of delivery: a receipt for each verified object,
// the record of the job that owns the destination, each job's delivery record, and the completion marker.
//
// Receipts form a log-structured table. Each pass of a job writes one sorted run of files, and for each key the
// receipt in the newest run wins. internal/job/README.md specifies the files.
package receipt

import (
	"cmp"
	"context"
	"encoding/hex"
	"math"
	"strings"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

var fileFormat = recordfile.Format{
	Magic: "HCRC", Version: 5,
	OlderVersions: []byte{versionWithoutState, versionWithoutConsumed, versionWithoutRefusal, versionWithoutCorruption},
}

const (
	versionWithoutState      = 1
	versionWithoutConsumed   = 2
	versionWithoutRefusal    = 3
	versionWithoutCorruption = 4
	typicalReceiptBytes      = 96
)

// State is what has become of a delivered object. A job changes it by writing another receipt of the key.
type State uint8

const (
	// StateDelivered is the state of a new receipt.
	StateDelivered State = iota
	// StateRemovedAtSource means that the object's source no longer has it.
	StateRemovedAtSource
	// StateExcluded means that a job from the object's source excluded it, and found it missing.
	StateExcluded
	// StateDeleted means that a job deleted the object, because its source no longer had it.
	StateDeleted
	// StateAbsent means that neither side has the object, or that it is a withdrawn sentinel.
	StateAbsent
	// StateConsumed means that neither side has an object that was delivered once. Compaction keeps this tombstone,
	// because the source may have the object again.
	StateConsumed
)

// IsTombstone reports whether a receipt in this state describes no object, and supersedes the older ones of its key.
func (s State) IsTombstone() bool {
	return s == StateDeleted || s == StateAbsent || s == StateConsumed
}

// Flags describes how an object was delivered.
type Flags uint16

const (
	// FlagAdopted means that the job found the content in place.
	FlagAdopted Flags = 1 << iota
	// FlagDeliverOnce means that the recipient may take the object away.
	FlagDeliverOnce
	// FlagReused means that the content was copied from another key of the destination.
	FlagReused
	// FlagCopiedBack means that the object is an original, so it counts as another source's. No job sets it.
	FlagCopiedBack
	// FlagDeleting means that a job has begun to delete the object, so its absence does not show that it was consumed.
	FlagDeleting
	// FlagOwnCopy means that an adopted object was written by a job from the same source.
	FlagOwnCopy
	// FlagFromCopy means that the object may be an original, so it is never deleted. No job sets it.
	FlagFromCopy
	// FlagKeptMode means that the job was not allowed to give the object the mode and time of its source.
	FlagKeptMode
	// FlagDeletionRefused means that the store has refused to delete the object. A retry is no change of its directory.
	FlagDeletionRefused
	// FlagReplaced means that the destination had other content under the key.
	FlagReplaced
	// flagCorrupt is stored with a CorruptVersion, which takes the position of the destination version.
	flagCorrupt
	// flagAttributes is stored with an AttributesHash.
	flagAttributes
	// FlagExcluded means that a job has retired the receipt because it excludes the key, which the source may have.
	FlagExcluded
	// FlagReverified means that an adopted object had a receipt of the same source file, under a less precise version.
	FlagReverified
	// FlagRewritten means that the retirement found the content of an intent, whose receipt has since replaced its own.
	FlagRewritten
)

// SourceID identifies the location of a source. It is empty in a receipt of format version 1.
type SourceID string

// ComputeSourceID returns the ID of source.
func ComputeSourceID(source *hopcopyv1.Location) SourceID {
	path, _ := storeurl.GetDirectory(source.GetUrl())
	service := source.GetEndpoint() + source.GetAccount()
	digest := checksum.HashObject([]byte(source.GetRegion() + service + "=" + strings.TrimSuffix(path, "/")))
	return SourceID(hex.EncodeToString(digest[:8]))
}

// Receipt states that one version of a destination object is a verified copy of one version of a source object.
type Receipt struct {
	Key           string
	Size          units.Bytes
	Kind          store.Kind
	Checksum      checksum.Digest
	SourceVersion store.Version
	// AttributesHash is the copy's store.Attributes.ComputeHash. It is zero unless both objects are in buckets, and before
	// format version 5.
	AttributesHash uint64
	// DestinationVersion is empty after Verify has found that version corrupt, and has moved it to CorruptVersion.
	DestinationVersion, CorruptVersion store.Version
	// JobID and SourceID identify the job that delivered the object, and its source.
	JobID    string
	SourceID SourceID
	// UnixSeconds is when the object was verified, or deleted. It is zero in a receipt of format version 1.
	UnixSeconds int64
	State       State
	Flags       Flags
}

// SetJobFields sets the time of new receipts or intents, and the fields that depend on their job.
func SetJobFields(receipts []Receipt, jobID string, spec *hopcopyv1.JobSpec) {
	sourceID := ComputeSourceID(spec.GetSource())
	unixSeconds := time.Now().Unix()
	for i := range receipts {
		receipts[i].JobID = jobID
		receipts[i].SourceID = sourceID
		receipts[i].UnixSeconds = unixSeconds
		if spec.GetSelection().GetDeliverOnce() {
			receipts[i].Flags |= FlagDeliverOnce
		}
	}
}

// IsCopyFrom reports whether the receipt describes a copy of an object of the source with sourceID.
func (r *Receipt) IsCopyFrom(sourceID SourceID) bool {
	return r.SourceID == sourceID && r.Flags&FlagCopiedBack == 0
}

// GetProvenance classifies the receipt, which may be zero, for a job from the source with sourceID.
func (r *Receipt) GetProvenance(sourceID SourceID) decision.Provenance {
	switch {
	case r.Key == "":
		return decision.ProvenanceNone
	case r.SourceID == "":
		return decision.ProvenanceUnattributed
	case !r.IsCopyFrom(sourceID):
		return decision.ProvenanceForeign
	case !r.IsWrittenByJob():
		return decision.ProvenanceAdopted
	case r.Flags&FlagFromCopy != 0:
		return decision.ProvenanceProtected
	}
	return decision.ProvenanceWritten
}

// IsWrittenByJob reports whether a job from the receipt's source is known to have written the object.
func (r *Receipt) IsWrittenByJob() bool { return r.Flags&FlagAdopted == 0 || r.Flags&FlagOwnCopy != 0 }

// IsBeingWithdrawn reports whether the receipt is of a sentinel that an unfinished withdrawal may have deleted.
func (r *Receipt) IsBeingWithdrawn() bool {
	return r.State == StateDelivered && r.Flags&FlagDeleting != 0
}

// MatchesObject reports whether the receipt describes this version of a destination object.
func (r *Receipt) MatchesObject(object store.Object) bool {
	return r.DestinationVersion != "" && r.DestinationVersion == object.Version &&
		r.Size == object.Size && r.Kind == object.Kind && r.Key == object.Key
}

// HasEditedAttributes reports whether object has other headers or metadata than the receipt records. Such an edit need
// not change the version, so it reads them unless object also has a modification time that the receipt covers.
// A receipt without a hash then accepts only the attributes of a file's copy.
func (r *Receipt) HasEditedAttributes(ctx context.Context, destination store.Store, object store.Object) (bool, error) {
	// Some servers do not keep the attributes of a directory marker.
	isComparable := r.AttributesHash != 0 || object.Mode == 0 && r.DestinationVersion != "" && r.UnixSeconds != 0
	if !isComparable || r.Kind == store.KindDirectory ||
		r.MatchesObject(object) && object.ModTime.Unix() <= r.UnixSeconds {
		return false, nil
	}
	attributes, err := destination.ReadRange(ctx, object, 0, nil)
	if r.AttributesHash == 0 {
		return err == nil && !attributes.MatchesFileUpload(r.Key), err
	}
	return err == nil && attributes.ComputeHash() != r.AttributesHash, err
}

// cloneStrings returns a copy that does not keep the receipt's whole file in memory.
func (r *Receipt) cloneStrings() Receipt {
	clone := *r
	clone.Key = strings.Clone(r.Key)
	clone.JobID = strings.Clone(r.JobID)
	clone.SourceID = SourceID(strings.Clone(string(r.SourceID)))
	clone.SourceVersion = store.Version(strings.Clone(string(r.SourceVersion)))
	clone.DestinationVersion = store.Version(strings.Clone(string(r.DestinationVersion)))
	clone.CorruptVersion = store.Version(strings.Clone(string(r.CorruptVersion)))
	return clone
}

func (r *Receipt) countTextBytes() int {
	return len(r.Key) + len(r.JobID) + len(r.SourceVersion) + len(r.DestinationVersion)
}

func compareKeys(a, b Receipt) int { return strings.Compare(a.Key, b.Key) }

// Encode serializes the receipts of one segment, which are in strictly ascending key order.
func Encode(receipts []Receipt) []byte {
	writer := recordfile.NewWriter(len(receipts) * typicalReceiptBytes)
	previous := &Receipt{}
	for i := range receipts {
		receipt := &receipts[i]
		writer.WriteDelta(previous.Key, receipt.Key)
		writer.WriteDelta(previous.JobID, receipt.JobID)
		writer.WriteUint(uint64(receipt.Kind))
		writer.WriteText(string(receipt.SourceVersion))
		writer.WriteText(string(cmp.Or(receipt.CorruptVersion, receipt.DestinationVersion)))
		writer.WriteUint(uint64(receipt.Size))
		writer.WriteDelta(string(previous.SourceID), string(receipt.SourceID))
		writer.WriteInt(receipt.UnixSeconds - previous.UnixSeconds)
		writer.WriteUint(uint64(receipt.State))
		flags := receipt.Flags
		if receipt.CorruptVersion != "" {
			flags |= flagCorrupt
		}
		if receipt.AttributesHash != 0 {
			flags |= flagAttributes
		}
		writer.WriteUint(uint64(flags))
		if receipt.AttributesHash != 0 {
			writer.WriteUint(receipt.AttributesHash ^ previous.AttributesHash)
		}
		previous = receipt
	}
	// Checksums are incompressible. In a column of their own, the compressor skips them quickly.
	for i := range receipts {
		writer.WriteFixed(receipts[i].Checksum[:])
	}
	return fileFormat.Encode(writer, len(receipts))
}

// Decode is the inverse of Encode. It returns recordfile.ErrCorrupt for invalid content, including unsorted keys.
func Decode(content []byte) ([]Receipt, error) { return DecodeWithPool(content, nil) }

// DecodeWithPool is Decode that takes its result from buffers, which may be nil.
func DecodeWithPool(content []byte, buffers pipeline.BufferPool[Receipt]) ([]Receipt, error) {
	reader, receiptCount, err := fileFormat.Decode(content)
	if err != nil {
		return nil, err
	}
	receipts := buffers.TakeBuffer(receiptCount)[:receiptCount]
	previous := &Receipt{}
	for i := range receipts {
		receipt := &receipts[i]
		*receipt = Receipt{Key: reader.ReadDelta(previous.Key)}
		if receipt.Key <= previous.Key {
			reader.Reject("key %q does not follow key %q", receipt.Key, previous.Key)
		}
		receipt.JobID = reader.ReadDelta(previous.JobID)
		receipt.Kind = store.Kind(reader.ReadUint(uint64(store.KindDirectory)))
		receipt.SourceVersion = store.Version(reader.ReadText())
		receipt.DestinationVersion = store.Version(reader.ReadText())
		receipt.Size = units.Bytes(reader.ReadUint(math.MaxInt64))
		if recordfile.GetVersion(content) != versionWithoutState {
			receipt.SourceID = SourceID(reader.ReadDelta(string(previous.SourceID)))
			receipt.UnixSeconds = previous.UnixSeconds + reader.ReadInt()
			receipt.State = State(reader.ReadUint(uint64(StateConsumed)))
			receipt.Flags = Flags(reader.ReadUint(uint64(FlagRewritten<<1 - 1)))
		}
		if receipt.Flags&flagAttributes != 0 {
			receipt.Flags &^= flagAttributes
			receipt.AttributesHash = reader.ReadUint(math.MaxUint64) ^ previous.AttributesHash
		}
		if receipt.Flags&flagCorrupt != 0 {
			receipt.Flags &^= flagCorrupt
			receipt.CorruptVersion, receipt.DestinationVersion = receipt.DestinationVersion, ""
		}
		previous = receipt
	}
	for i := range receipts {
		reader.ReadFixed(receipts[i].Checksum[:])
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	return receipts, nil
}

// SelectFlags returns the flags of the receipt of a key for which the listing planned one decision, and whose task has
// ended with final. isFromCopy is as in decision.Facts.
func SelectFlags(planned, final decision.Decision, isFromCopy bool, options decision.Options) (flags Flags) {
	// An equal object that appears after the listing is the job's own write, unless another program may have written it
	// and the job would have kept it.
	isWritten := decision.Publishing.Contains(planned.Action) &&
		(final.Reason != decision.FoundInPlace || !options.IsConditional())
	switch {
	case isWritten && planned.Action == decision.Reuse:
		flags = FlagReused
	case isWritten:
	case final.Reason == decision.OwnCopy:
		flags = FlagAdopted | FlagOwnCopy
	default:
		flags = FlagAdopted
	}
	if isWritten && planned.HasOtherContent() {
		flags |= FlagReplaced
	}
	if final.IsReverified && !isWritten {
		flags |= FlagReverified
	}
	if final.KeepsMode || isFromCopy && !planned.IsNew {
		flags |= FlagKeptMode
	}
	return flags
}
