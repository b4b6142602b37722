// Package history keeps the sender's record: what each job has delivered to, and deleted from, each destination.
//
// Source gateways write it to the work store from their own memory, so no content comes from a destination's files.
// A file is immutable and self-contained, and outlives its job. internal/job/README.md specifies the files.
package history

import (
	"io/fs"
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/base/varfield"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
)

var fileFormat = recordfile.Format{Magic: "HCHS", Version: 1}

const (
	// maxDestinationCount is the width of a destination mask.
	maxDestinationCount = 32
	typicalEntryBytes   = 96
)

// Change is what a job has done with one key at one destination. Files store its values.
type Change uint8

const (
	// Copied is content that the job sent and verified.
	Copied Change = iota
	// Reused is content that the job copied from another key of the destination, and verified.
	Reused
	// Adopted is content that the job found in place.
	Adopted
	// Deleted is a copy that the job deleted.
	Deleted
	// UnconfirmedCopy is a write that may have reached the destination.
	UnconfirmedCopy
	// UnconfirmedDeletion is a deletion that may have reached the destination.
	UnconfirmedDeletion
)

// GetStatus returns the name of the change in reports.
func (c Change) GetStatus() decision.Status {
	return [...]decision.Status{
		Copied: decision.StatusCopied, Reused: decision.StatusReused, Adopted: decision.StatusAdopted,
		Deleted: decision.StatusDeleted, UnconfirmedCopy: "unconfirmed_copy", UnconfirmedDeletion: "unconfirmed_deletion",
	}[c]
}

// IsDelivery reports whether the destination is known to have held the content.
func (c Change) IsDelivery() bool { return c == Copied || c == Reused || c == Adopted }

// IsDeletion is also true for an unconfirmed one.
func (c Change) IsDeletion() bool { return c == Deleted || c == UnconfirmedDeletion }

// IsConfirmed reports whether a destination gateway has acknowledged the change.
func (c Change) IsConfirmed() bool { return c <= Deleted }

// An Outcome is the change of one key at one destination.
type Outcome struct {
	// DestinationIndex refers to Job.Destinations.
	DestinationIndex int
	Change           Change
	// Version is that of the copy, for a delivery.
	Version store.Version
}

// An Entry holds the changes of one key by one task.
type Entry struct {
	// Object is the source object, without Class and ParentModes. Only its key is reliable for a deletion.
	store.Object
	// Checksum is zero unless the sender has computed it. A destination's receipt is no proof of it.
	Checksum   checksum.Digest
	Attributes EncodedAttributes
	// Outcomes is not empty, and its destination indexes ascend.
	Outcomes []Outcome
}

// EncodedAttributes is a compact form of store.Attributes. It is empty for a file, and if the task has not read them.
type EncodedAttributes string

// EncodeAttributes returns the same value for equal attributes.
func EncodeAttributes(attributes store.Attributes) EncodedAttributes {
	if attributes == nil {
		return ""
	}
	encoded := make([]byte, 1, 128) // The first byte tells an object without attributes from a file.
	for _, name := range slices.Sorted(maps.Keys(attributes)) {
		encoded = varfield.AppendString(varfield.AppendString(encoded, name), attributes[name])
	}
	return EncodedAttributes(encoded)
}

// Decode is the inverse of EncodeAttributes.
func (a EncodedAttributes) Decode() store.Attributes {
	if a == "" {
		return nil
	}
	attributes := store.Attributes{}
	for decoder := varfield.NewDecoder([]byte(a[1:])); decoder.CountUnreadBytes() > 0 && !decoder.HasFailed(); {
		name := decoder.ReadString()
		attributes[name] = decoder.ReadString()
	}
	return attributes
}

// A Destination is a recipient as its job named it.
type Destination struct {
	Partner, Region, URL string
	// Service tells apart the servers of equal URLs.
	Service string
}

// DescribeDestination returns the form in which the record has location.
func DescribeDestination(location *hopcopyv1.Location) Destination {
	return Destination{
		Partner: location.GetPartner(), Region: location.GetRegion(), URL: location.GetUrl(),
		Service: location.GetEndpoint() + location.GetAccount(),
	}
}

// IsSameStore ignores the partner's name.
func (d Destination) IsSameStore(other Destination) bool {
	return d.URL == other.URL && d.Service == other.Service && d.Region == other.Region
}

// Job is the header of a file.
type Job struct {
	ID string
	// Source has the form REGION=URL.
	Source       string
	SourceID     receipt.SourceID
	Destinations []Destination
}

// DescribeJob returns the header of the files of a job.
func DescribeJob(id string, spec *hopcopyv1.JobSpec) *Job {
	source := spec.GetSource()
	job := &Job{ID: id, Source: source.GetRegion() + "=" + source.GetUrl(), SourceID: receipt.ComputeSourceID(source)}
	for _, location := range spec.GetDestinations() {
		job.Destinations = append(job.Destinations, DescribeDestination(location))
	}
	return job
}

// A file holds entries whose keys do not descend.
type file struct {
	job *Job
	// time follows each confirmed change, and precedes the receipt of each delivery.
	time    time.Time
	entries []Entry
}

func (e *Entry) countTextBytes() int {
	count := len(e.Key) + len(e.Version) + len(e.Attributes)
	for i := range e.Outcomes {
		count += len(e.Outcomes[i].Version)
	}
	return count
}

func (f *file) encode() []byte {
	writer := recordfile.NewWriter(len(f.entries) * typicalEntryBytes)
	writer.WriteInt(f.time.UnixNano())
	writer.WriteText(f.job.ID)
	writer.WriteText(f.job.Source)
	writer.WriteText(string(f.job.SourceID))
	writer.WriteUint(uint64(len(f.job.Destinations)))
	for _, d := range f.job.Destinations {
		for _, text := range []string{d.Partner, d.Region, d.URL, d.Service} {
			writer.WriteText(text)
		}
	}
	previous := &Entry{Object: store.Object{ModTime: time.Unix(0, 0)}}
	previousVersions := make([]store.Version, len(f.job.Destinations))
	var checksumBit uint64
	for i := range f.entries {
		entry := &f.entries[i]
		writer.WriteDelta(previous.Key, entry.Key)
		if checksumBit = 0; entry.Checksum != (checksum.Digest{}) {
			checksumBit = 1
		}
		writer.WriteUint(uint64(entry.Kind)<<1 | checksumBit)
		writer.WriteUint(uint64(entry.Size))
		writer.WriteUint(uint64(entry.Mode))
		writer.WriteInt(entry.ModTime.Unix() - previous.ModTime.Unix())
		writer.WriteUint(uint64(entry.ModTime.Nanosecond()))
		writer.WriteDelta(string(previous.Version), string(entry.Version))
		writer.WriteDelta(string(previous.Attributes), string(entry.Attributes))
		var destinationMask uint64
		for _, outcome := range entry.Outcomes {
			destinationMask |= 1 << outcome.DestinationIndex
		}
		writer.WriteUint(destinationMask)
		for _, outcome := range entry.Outcomes {
			writer.WriteUint(uint64(outcome.Change))
			writer.WriteDelta(string(previousVersions[outcome.DestinationIndex]), string(outcome.Version))
			previousVersions[outcome.DestinationIndex] = outcome.Version
		}
		previous = entry
	}
	// Checksums are incompressible. In a column of their own, the compressor skips them quickly.
	for i := range f.entries {
		if digest := &f.entries[i].Checksum; *digest != (checksum.Digest{}) {
			writer.WriteFixed(digest[:])
		}
	}
	return fileFormat.Encode(writer, len(f.entries))
}

func decodeFile(content []byte) (*file, error) {
	reader, entryCount, err := fileFormat.Decode(content)
	if err != nil {
		return nil, err
	}
	f := &file{time: time.Unix(0, reader.ReadInt()).UTC(), entries: make([]Entry, entryCount)}
	f.job = &Job{ID: reader.ReadText(), Source: reader.ReadText(), SourceID: receipt.SourceID(reader.ReadText())}
	for range reader.ReadUint(maxDestinationCount) {
		f.job.Destinations = append(f.job.Destinations,
			Destination{reader.ReadText(), reader.ReadText(), reader.ReadText(), reader.ReadText()})
	}
	previous := &Entry{Object: store.Object{ModTime: time.Unix(0, 0)}}
	previousVersions := make([]store.Version, len(f.job.Destinations))
	hasChecksums := make([]bool, entryCount)
	outcomes := make([]Outcome, 0, entryCount)
	for i := range f.entries {
		entry := &f.entries[i]
		if entry.Key = reader.ReadDelta(previous.Key); entry.Key < previous.Key {
			reader.Reject("key %q precedes key %q", entry.Key, previous.Key)
		}
		kindField := reader.ReadUint(uint64(store.KindDirectory)<<1 | 1)
		entry.Kind, hasChecksums[i] = store.Kind(kindField>>1), kindField&1 != 0
		entry.Size = units.Bytes(reader.ReadUint(math.MaxInt64))
		entry.Mode = fs.FileMode(reader.ReadUint(math.MaxUint32))
		entry.ModTime = time.Unix(previous.ModTime.Unix()+reader.ReadInt(), int64(reader.ReadUint(1e9-1))).UTC()
		entry.Version = store.Version(reader.ReadDelta(string(previous.Version)))
		entry.Attributes = EncodedAttributes(reader.ReadDelta(string(previous.Attributes)))
		start := len(outcomes)
		for mask := reader.ReadUint(1<<len(f.job.Destinations) - 1); mask != 0; mask &= mask - 1 {
			index := bits.TrailingZeros64(mask)
			change := Change(reader.ReadUint(uint64(UnconfirmedDeletion)))
			previousVersions[index] = store.Version(reader.ReadDelta(string(previousVersions[index])))
			outcomes = append(outcomes, Outcome{index, change, previousVersions[index]})
		}
		entry.Outcomes = slices.Clip(outcomes[start:])
		previous = entry
	}
	for i := range f.entries {
		if hasChecksums[i] {
			reader.ReadFixed(f.entries[i].Checksum[:])
		}
	}
	return f, reader.Finish()
}
