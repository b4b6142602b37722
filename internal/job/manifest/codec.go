package manifest

import (
	"io/fs"
	"math"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/selection/keylist"
	"github.com/hopcopy/hopcopy/internal/store"
)

// segmentFormat is specified in internal/job/README.md. Package migration reads the earlier versions.
var segmentFormat = recordfile.Format{Magic: "HCSG", Version: 10}

const (
	typicalEntryBytes = 64
	classCount        = uint64(store.ClassOffline) + 1
	// MaxDestinationCount is the number of decisions that an entry can hold.
	MaxDestinationCount = 32
)

// These bits say which optional fields an entry has.
const (
	entryIsFromCopy = 1 << iota
	entryHasChecksum
	entryHasListedDigests
	entryHasSiblings
	entryHasListedMD5
	entryHasReceiptChecksum
	entryFlagLimit
)

// A decision is stored as its action, and then as its reason above these bits.
const (
	decisionIsNew = 1 << iota
	decisionKeepsMode
	decisionHasVersion
	decisionHasCause
	decisionHasDelivery
	decisionReliesOnReceipt
	decisionHasAttributes
	decisionIsExcluded
	decisionIsReverified
	reasonUnit
)

// EncodeSegment serializes a segment of at most recordfile.MaxRecords entries.
func EncodeSegment(segment Segment) []byte {
	return segmentFormat.Encode(writeSegment(segment), len(segment.Entries))
}

// encodeStoredSegment is EncodeSegment for a file, whose writer cannot learn that a reader has rejected it.
func encodeStoredSegment(segment Segment) ([]byte, error) {
	return segmentFormat.EncodeChecked(writeSegment(segment), len(segment.Entries))
}

func writeSegment(segment Segment) *recordfile.Writer {
	writer := recordfile.NewWriter(len(segment.Entries) * typicalEntryBytes)
	writer.WriteUint(selectBit(segment.PublishLast, 1))
	writer.WriteUint(uint64(segment.Depth))
	writer.WriteUint(selectBit(segment.IsWithdrawal, 1))
	writer.WriteUint(selectBit(segment.IsReuse, 1))
	previous := newBaseEntry()
	for i := range segment.Entries {
		writeEntry(writer, previous, &segment.Entries[i])
		previous = &segment.Entries[i]
	}
	return writer
}

// EncodeEntries is EncodeSegment for an ordinary segment.
func EncodeEntries(entries []Entry) []byte { return EncodeSegment(Segment{Entries: entries}) }

// DecodeSegment is the inverse of EncodeSegment. It returns recordfile.ErrCorrupt for invalid content, and
// recordfile.ErrVersion for another version.
func DecodeSegment(content []byte) (Segment, error) {
	reader, entryCount, err := segmentFormat.Decode(content)
	if err != nil {
		return Segment{}, err
	}
	segment := Segment{Entries: make([]Entry, entryCount), Stage: Stage{
		PublishLast: reader.ReadUint(1) == 1, Depth: int(reader.ReadUint(math.MaxUint16)),
		IsWithdrawal: reader.ReadUint(1) == 1, IsReuse: reader.ReadUint(1) == 1,
	}}
	var unused []decision.Decision
	previous := newBaseEntry()
	for i := range segment.Entries {
		entry := &segment.Entries[i]
		count := int(reader.ReadUint(MaxDestinationCount))
		if len(unused) < count {
			unused = make([]decision.Decision, count*(entryCount-i))
		}
		if count > 0 {
			entry.Decisions, unused = unused[:count:count], unused[count:]
		}
		readEntry(reader, previous, entry)
		previous = entry
	}
	if err := reader.Finish(); err != nil {
		return Segment{}, err
	}
	return segment, nil
}

// newBaseEntry returns the entry against which the first entry is delta-encoded.
func newBaseEntry() *Entry { return &Entry{Object: store.Object{ModTime: time.Unix(0, 0)}} }

func selectBit(isSet bool, bit uint64) uint64 {
	if isSet {
		return bit
	}
	return 0
}

func writeEntry(writer *recordfile.Writer, previous, entry *Entry) {
	writer.WriteUint(uint64(len(entry.Decisions)))
	writer.WriteDelta(previous.Key, entry.Key)
	writer.WriteUint(uint64(entry.Kind))
	writer.WriteUint(uint64(entry.Archive)*classCount + uint64(entry.Class))
	writer.WriteUint(uint64(entry.Mode))
	writer.WriteDelta(string(previous.ParentModes), string(entry.ParentModes))
	writer.WriteUint(uint64(entry.Role))
	hasChecksum := entry.Checksum != checksum.Digest{}
	writer.WriteUint(selectBit(entry.IsFromCopy, entryIsFromCopy) | selectBit(hasChecksum, entryHasChecksum) |
		selectBit(entry.ListedMD5 != "", entryHasListedMD5) |
		selectBit(entry.HasReceiptChecksum, entryHasReceiptChecksum) |
		selectBit(len(entry.ListedDigests) > 0, entryHasListedDigests) | selectBit(entry.HasSiblings, entryHasSiblings))
	for index := range entry.Decisions {
		writeDecision(writer, entry, index)
	}
	writer.WriteInt(entry.ModTime.Unix() - previous.ModTime.Unix())
	writer.WriteUint(uint64(entry.ModTime.Nanosecond()))
	writer.WriteText(string(entry.Version))
	writer.WriteUint(uint64(entry.Size))
	switch entry.Role {
	case RoleRange:
		writer.WriteUint(uint64(entry.Offset))
		writer.WriteUint(uint64(entry.Length))
	case RoleAbsent:
		writer.WriteUint(uint64(entry.KeptDepth))
	}
	if hasChecksum {
		writer.WriteFixed(entry.Checksum[:])
	}
	if entry.ListedMD5 != "" {
		writer.WriteText(string(entry.ListedMD5))
	}
	if len(entry.ListedDigests) > 0 {
		writer.WriteUint(uint64(len(entry.ListedDigests)))
		for _, digest := range entry.ListedDigests {
			writer.WriteText(string(digest))
		}
	}
}

func readEntry(reader *recordfile.Reader, previous, entry *Entry) {
	entry.Key = reader.ReadDelta(previous.Key)
	entry.Kind = store.Kind(reader.ReadUint(uint64(store.KindDirectory)))
	storage := reader.ReadUint((uint64(store.MaxArchive)+1)*classCount - 1)
	entry.Archive, entry.Class = store.Archive(storage/classCount), store.StorageClass(storage%classCount)
	entry.Mode = fs.FileMode(reader.ReadUint(math.MaxUint32))
	entry.ParentModes = store.DirectoryModes(reader.ReadDelta(string(previous.ParentModes)))
	entry.Role = Role(reader.ReadUint(uint64(RoleAbsent)))
	flags := reader.ReadUint(entryFlagLimit - 1)
	entry.IsFromCopy, entry.HasSiblings = flags&entryIsFromCopy != 0, flags&entryHasSiblings != 0
	entry.HasReceiptChecksum = flags&entryHasReceiptChecksum != 0
	for index := range entry.Decisions {
		readDecision(reader, entry, index)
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
	case RoleAbsent:
		entry.KeptDepth = uint16(reader.ReadUint(math.MaxUint16))
	}
	if flags&entryHasChecksum != 0 {
		reader.ReadFixed(entry.Checksum[:])
	}
	if flags&entryHasListedMD5 != 0 {
		entry.ListedMD5 = keylist.Digest(reader.ReadText())
	}
	if flags&entryHasListedDigests != 0 {
		for range reader.ReadUint(recordfile.MaxRecords) {
			entry.ListedDigests = append(entry.ListedDigests, keylist.Digest(reader.ReadText()))
		}
	}
}

func writeDecision(writer *recordfile.Writer, entry *Entry, index int) {
	decided := &entry.Decisions[index]
	writer.WriteUint(uint64(decided.Action))
	writer.WriteUint(uint64(decided.Reason)*reasonUnit | selectBit(decided.IsNew, decisionIsNew) |
		selectBit(decided.KeepsMode, decisionKeepsMode) | selectBit(decided.Version != "", decisionHasVersion) |
		selectBit(decided.Cause != "", decisionHasCause) | selectBit(decided.ReliesOnReceipt, decisionReliesOnReceipt) |
		selectBit(decided.Delivery != decision.NotDelivered, decisionHasDelivery) |
		selectBit(decided.AttributesHash != 0, decisionHasAttributes) | selectBit(decided.IsExcluded, decisionIsExcluded) |
		selectBit(decided.IsReverified, decisionIsReverified))
	if decided.AttributesHash != 0 {
		writer.WriteUint(decided.AttributesHash)
	}
	if decided.Delivery != decision.NotDelivered {
		writer.WriteUint(uint64(decided.Delivery))
	}
	if decided.Version != "" {
		writer.WriteText(string(decided.Version))
	}
	if decided.Cause != "" {
		writer.WriteText(decided.Cause)
	}
	if decided.Action == decision.Reuse {
		writer.WriteText(entry.Origins[index].Key)
		writer.WriteUint(selectBit(entry.Origins[index].IsSent, 1) | uint64(entry.Origins[index].SupplierNumber)<<1)
	}
}

func readDecision(reader *recordfile.Reader, entry *Entry, index int) {
	decided := &entry.Decisions[index]
	decided.Action = decision.Action(reader.ReadUint(uint64(decision.MaxAction)))
	flags := reader.ReadUint((uint64(decision.MaxReason)+1)*reasonUnit - 1)
	decided.Reason = decision.Reason(flags / reasonUnit)
	decided.IsNew, decided.KeepsMode = flags&decisionIsNew != 0, flags&decisionKeepsMode != 0
	decided.ReliesOnReceipt, decided.IsExcluded = flags&decisionReliesOnReceipt != 0, flags&decisionIsExcluded != 0
	decided.IsReverified = flags&decisionIsReverified != 0
	if flags&decisionHasAttributes != 0 {
		decided.AttributesHash = reader.ReadUint(math.MaxUint64)
	}
	if flags&decisionHasDelivery != 0 {
		decided.Delivery = decision.Delivery(reader.ReadUint(uint64(decision.MaxDelivery)))
	}
	if flags&decisionHasVersion != 0 {
		decided.Version = store.Version(reader.ReadText())
	}
	if flags&decisionHasCause != 0 {
		decided.Cause = reader.ReadText()
	}
	if decided.Action == decision.Reuse {
		key, field := reader.ReadText(), reader.ReadUint(MaxDestinationCount<<1|1)
		entry.Reuse(index, Origin{Key: key, IsSent: field&1 != 0, SupplierNumber: int(field >> 1)})
	}
}
