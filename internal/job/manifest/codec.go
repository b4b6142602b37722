package manifest

import (
	"io/fs"
	"math"
	"math/bits"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

// segmentFormat is specified in docs/formats.md.
var segmentFormat = recordfile.Format{
	Magic: "HCSG", Version: 9,
	OlderVersions: []byte{
		versionWithoutAddedFields, versionWithoutOwnCopies, versionWithoutExisting, versionWithoutWithdrawable,
		versionWithoutKeptCopies,
	},
}

const (
	versionWithoutAddedFields  = 4
	versionWithoutOwnCopies    = 5
	versionWithoutExisting     = 6
	versionWithoutWithdrawable = 7
	versionWithoutKeptCopies   = 8
	typicalEntryBytes          = 64
)

// EncodeSegment serializes a segment of at most recordfile.MaxRecords entries.
func EncodeSegment(segment Segment) []byte {
	writer := recordfile.NewWriter(len(segment.Entries) * typicalEntryBytes)
	writeFlag(writer, segment.PublishLast)
	writer.WriteUint(uint64(segment.Depth))
	writeFlag(writer, segment.IsWithdrawal)
	writeFlag(writer, segment.IsReuse)
	previous := newBaseEntry()
	for i := range segment.Entries {
		writeEntry(writer, previous, &segment.Entries[i])
		writeAddedFields(writer, &segment.Entries[i])
		if segment.Entries[i].VerifiedMask != 0 {
			writer.WriteUint(uint64(segment.Entries[i].OwnCopyMask))
		}
		writer.WriteUint(uint64(segment.Entries[i].ExistingMask))
		if segment.Entries[i].ExistingMask != 0 {
			writer.WriteUint(uint64(segment.Entries[i].WithdrawableMask))
			writer.WriteUint(uint64(segment.Entries[i].ConflictMask))
		}
		writeReportFields(writer, &segment.Entries[i])
		if segment.Entries[i].Role == RoleAbsent {
			writer.WriteUint(uint64(segment.Entries[i].IncompleteMask))
		}
		previous = &segment.Entries[i]
	}
	return segmentFormat.Encode(writer, len(segment.Entries))
}

// DecodeSegment is the inverse of EncodeSegment. It returns recordfile.ErrCorrupt for invalid content.
func DecodeSegment(content []byte) (Segment, error) {
	reader, entryCount, err := segmentFormat.Decode(content)
	if err != nil {
		return Segment{}, err
	}
	segment := Segment{Stage: Stage{PublishLast: readFlag(reader)}, Entries: make([]Entry, entryCount)}
	hasAddedFields := recordfile.GetVersion(content) != versionWithoutAddedFields
	hasOwnCopies := recordfile.GetVersion(content) > versionWithoutOwnCopies
	if hasAddedFields {
		segment.Depth = int(reader.ReadUint(math.MaxUint16))
		segment.IsWithdrawal = readFlag(reader)
		segment.IsReuse = readFlag(reader)
	}
	previous := newBaseEntry()
	for i := range segment.Entries {
		readEntry(reader, previous, &segment.Entries[i])
		if hasAddedFields {
			readAddedFields(reader, &segment.Entries[i])
		}
		if entry := &segment.Entries[i]; hasOwnCopies && entry.VerifiedMask != 0 {
			entry.OwnCopyMask = readMask(reader) & entry.VerifiedMask
		}
		if recordfile.GetVersion(content) > versionWithoutExisting {
			segment.Entries[i].ExistingMask = readMask(reader)
		}
		if recordfile.GetVersion(content) > versionWithoutWithdrawable && segment.Entries[i].ExistingMask != 0 {
			segment.Entries[i].WithdrawableMask = readMask(reader)
			segment.Entries[i].ConflictMask = readMask(reader)
		}
		if recordfile.GetVersion(content) > versionWithoutKeptCopies {
			readReportFields(reader, &segment.Entries[i])
			if segment.Entries[i].Role == RoleAbsent {
				segment.Entries[i].IncompleteMask = readMask(reader)
			}
		}
		previous = &segment.Entries[i]
	}
	if err := reader.Finish(); err != nil {
		return Segment{}, err
	}
	return segment, nil
}

// newBaseEntry returns the entry against which the first entry is delta-encoded.
func newBaseEntry() *Entry { return &Entry{Object: store.Object{ModTime: time.Unix(0, 0)}} }

func writeFlag(writer *recordfile.Writer, isSet bool) {
	if isSet {
		writer.WriteUint(1)
	} else {
		writer.WriteUint(0)
	}
}

func writeEntry(writer *recordfile.Writer, previous, entry *Entry) {
	writer.WriteDelta(previous.Key, entry.Key)
	writer.WriteUint(uint64(entry.Kind))
	writer.WriteUint(uint64(entry.Mode))
	writer.WriteDelta(string(previous.ParentModes), string(entry.ParentModes))
	writer.WriteUint(uint64(entry.Role))
	writer.WriteUint(uint64(entry.NeedMask))
	writer.WriteUint(uint64(entry.VerifiedMask))
	writer.WriteText(entry.Failure)
	writer.WriteInt(entry.ModTime.Unix() - previous.ModTime.Unix())
	writer.WriteUint(uint64(entry.ModTime.Nanosecond()))
	writer.WriteText(string(entry.Version))
	writer.WriteUint(uint64(entry.Size))
	if entry.Role == RoleRange {
		writer.WriteUint(uint64(entry.Offset))
		writer.WriteUint(uint64(entry.Length))
	}
	if entry.VerifiedMask != 0 {
		writer.WriteUint(uint64(entry.ModeTimeMask))
		writer.WriteFixed(entry.Checksum[:])
		for destinationIndex := range bitmask.IterateIndexes(entry.VerifiedMask) {
			writer.WriteText(string(entry.VerifiedVersions[destinationIndex]))
		}
	}
	if entry.NeedMask != 0 {
		writeFlag(writer, entry.MayReplace)
	}
}

func readEntry(reader *recordfile.Reader, previous, entry *Entry) {
	entry.Key = reader.ReadDelta(previous.Key)
	entry.Kind = store.Kind(reader.ReadUint(uint64(store.KindDirectory)))
	entry.Mode = fs.FileMode(reader.ReadUint(math.MaxUint32))
	entry.ParentModes = store.DirectoryModes(reader.ReadDelta(string(previous.ParentModes)))
	entry.Role = Role(reader.ReadUint(uint64(RoleAbsent)))
	entry.NeedMask = readMask(reader)
	entry.VerifiedMask = readMask(reader)
	if entry.Failure = reader.ReadText(); entry.Failure == releasedVanishedFailure {
		entry.Failure = VanishedFailure
	}
	seconds := previous.ModTime.Unix() + reader.ReadInt()
	if modTime := time.Unix(seconds, int64(reader.ReadUint(uint64(time.Second-1)))); !modTime.IsZero() {
		entry.ModTime = modTime
	}
	entry.Version = store.Version(reader.ReadText())
	entry.Size = units.Bytes(reader.ReadUint(math.MaxInt64))
	switch entry.Role {
	case RoleWhole:
		entry.Length = entry.Size
	case RoleRange:
		entry.Offset = units.Bytes(reader.ReadUint(uint64(entry.Size)))
		entry.Length = units.Bytes(reader.ReadUint(uint64(entry.Size - entry.Offset)))
	}
	if entry.VerifiedMask != 0 {
		entry.ModeTimeMask = readMask(reader) & entry.VerifiedMask
		reader.ReadFixed(entry.Checksum[:])
		entry.VerifiedVersions = make([]store.Version, bits.Len32(entry.VerifiedMask))
		for destinationIndex := range bitmask.IterateIndexes(entry.VerifiedMask) {
			entry.VerifiedVersions[destinationIndex] = store.Version(reader.ReadText())
		}
	}
	if entry.NeedMask != 0 {
		entry.MayReplace = readFlag(reader)
	}
}

func readFlag(reader *recordfile.Reader) bool { return reader.ReadUint(1) == 1 }

func readMask(reader *recordfile.Reader) uint32 { return uint32(reader.ReadUint(math.MaxUint32)) }

// writeAddedFields writes the fields that follow those of version 4.
func writeAddedFields(writer *recordfile.Writer, entry *Entry) {
	writer.WriteUint(uint64(entry.Class))
	hasOwnChecksum := entry.VerifiedMask == 0 && entry.Checksum != checksum.Digest{}
	writeFlag(writer, hasOwnChecksum)
	if hasOwnChecksum {
		writer.WriteFixed(entry.Checksum[:])
	}
	writer.WriteUint(uint64(entry.ReuseMask))
	for destinationIndex := range bitmask.IterateIndexes(entry.ReuseMask) {
		writer.WriteText(entry.Origins[destinationIndex].Key)
		writeFlag(writer, entry.Origins[destinationIndex].IsSent)
	}
	writeHashingFields(writer, entry)
	writer.WriteUint(uint64(entry.OmitMask))
	if entry.OmitMask != 0 {
		writer.WriteUint(uint64(entry.DeferMask))
		writeFlag(writer, entry.MayReplace)
	}
	if entry.Role == RoleAbsent {
		writer.WriteUint(uint64(entry.RemovedMask))
		writer.WriteUint(uint64(entry.MissingMask))
		writer.WriteUint(uint64(entry.RetireMask))
		writer.WriteUint(uint64(entry.RepublishedMask))
		writeFlag(writer, entry.DeletesCopies)
		writer.WriteUint(uint64(entry.KeptDepth))
	}
}

func readAddedFields(reader *recordfile.Reader, entry *Entry) {
	entry.Class = store.StorageClass(reader.ReadUint(uint64(store.ClassOffline)))
	if readFlag(reader) {
		reader.ReadFixed(entry.Checksum[:])
	}
	for destinationIndex := range bitmask.IterateIndexes(readMask(reader)) {
		entry.Reuse(destinationIndex, Origin{Key: reader.ReadText(), IsSent: readFlag(reader)}, entry.Checksum)
	}
	readHashingFields(reader, entry)
	entry.OmitMask = readMask(reader)
	if entry.OmitMask != 0 {
		entry.DeferMask = readMask(reader)
		entry.MayReplace = readFlag(reader)
	}
	if entry.Role == RoleAbsent {
		entry.RemovedMask = readMask(reader)
		entry.MissingMask = readMask(reader)
		entry.RetireMask = readMask(reader)
		entry.RepublishedMask = readMask(reader)
		entry.DeletesCopies = readFlag(reader)
		entry.KeptDepth = uint16(reader.ReadUint(math.MaxUint16))
	}
}

// writeReportFields writes the fields that follow those of version 8.
func writeReportFields(writer *recordfile.Writer, entry *Entry) {
	writer.WriteText(entry.ConflictCause)
	if entry.ConflictCause != "" {
		writer.WriteUint(uint64(entry.ConflictMask))
	}
	if entry.Role == RoleAbsent {
		writer.WriteUint(uint64(entry.KeptMask))
	}
}

func readReportFields(reader *recordfile.Reader, entry *Entry) {
	if entry.ConflictCause = reader.ReadText(); entry.ConflictCause != "" {
		entry.ConflictMask = readMask(reader)
	}
	if entry.Role == RoleAbsent {
		entry.KeptMask = readMask(reader)
	}
}
