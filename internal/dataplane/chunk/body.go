package chunk

// The body of a chunk, before compression and sealing, is
//
//	content | fencing token (string) | index | length of the token and the index (4, big endian)
//
// The index follows the content because attributes are known only after an object is read.
// Integers are varints, and a string is a length followed by bytes.
//
//	index:  0 | object count | record...        packed objects, whose contents are concatenated
//	        1 | part size | offset | record     one part
//	        2 | the fields of kind 0            packed objects that may replace keys with receipts
//	        3 | the fields of kind 1 | CRC32C (4)
//	        4 | the fields of kind 3 | stream ID | size of the stream's parts | open      one range of a streamed part
//	        5 | stream ID | length of the part | open      a reservation, without content
//	        The records of packed objects may be followed by one wire.PublishCondition (string) for each.
//	open:   stream count | (stream ID | destination mask)...
//	record: length of the prefix shared with the previous key | key suffix | size | version | kind | mode |
//	        parent modes, encoded like the key | mtime seconds | mtime nanoseconds |
//	        attribute count | (name | value)... | digest (32)

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/base/varfield"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// MaxObjectCount is the largest number of objects in a chunk.
const MaxObjectCount = 1024

const (
	indexKindObjects     = 0
	indexKindPart        = 1
	indexKindIntents     = 2
	indexKindPartWithCRC = 3
	indexKindRange       = 4
	indexKindReservation = 5
	indexLengthSize      = 4
	// maxTokenSize covers a fencing token with generated job and gateway IDs.
	maxTokenSize = 86
	// maxIndexFramingSize bounds the bytes of an index, and of its length, that are outside records.
	maxIndexFramingSize = maxTokenSize + 1 + 4*binary.MaxVarintLen64 + crc32.Size + indexLengthSize
	// recordFieldsSize covers the integers and the digest of a record.
	recordFieldsSize = 32 + len(checksum.Digest{})
)

// Body is the decoded content of a chunk: packed objects, unless Part or Reservation is not nil.
type Body struct {
	Objects []store.WholeObject
	Part    *Part
	Token   *wire.FencingToken
	// MayReplace means that any of Objects may replace a key that has a receipt.
	MayReplace bool
	// Conditions is nil, or indexed like Objects.
	Conditions  []*wire.PublishCondition
	Reservation *Reservation
	// OpenStreams lists all streams that the source gateway was sending when it loaded a range or a reservation.
	OpenStreams []OpenStream
}

// Part is one part of an upload.
type Part struct {
	store.Part
	Upload store.Upload
	// Content is set for sealing only. See Opened.GetPartContent.
	Content []byte
	// CRC32C is nil, or the big-endian checksum with which a bucket can be sent the part while it is being decrypted.
	CRC32C []byte
	// Stream is zero unless this is a range of a larger part. Upload.PartSize is then the size of a range.
	Stream Stream
}

// MaxOpenRangeCount bounds the unacknowledged ranges of one stream.
const MaxOpenRangeCount = 4

// A Stream is one attempt to send a part in ranges. Each of them has a CRC32C.
type Stream struct {
	// ID ascends with each stream of one source gateway.
	ID       uint64
	PartSize units.Bytes
}

// A Reservation precedes the ranges of a stream at a destination that holds the whole part. It is acknowledged once
// that has the memory.
type Reservation struct {
	StreamID uint64
	Length   units.Bytes
}

// An OpenStream is a stream whose remaining ranges will be sent to the destinations in Mask.
type OpenStream struct {
	ID   uint64
	Mask uint32
}

// EstimateRecordSize returns the bytes that object adds to a chunk, apart from its content and attributes.
func EstimateRecordSize(object store.Object) units.Bytes {
	return units.Bytes(len(object.Key) + len(object.Version) + len(object.ParentModes) + recordFieldsSize)
}

// appendIndex appends the index of body, and the index length, to output.
func appendIndex(output []byte, body Body) []byte {
	start := len(output)
	token, _ := proto.Marshal(body.Token) // Its IDs arrived in protobuf strings, so they are valid UTF-8.
	output = varfield.AppendString(output, string(token))
	kindOffset := len(output)
	if part := body.Part; part != nil {
		output = append(output, indexKindPart)
		output = binary.AppendUvarint(output, uint64(part.Upload.PartSize))
		output = binary.AppendUvarint(output, uint64(part.Offset))
		record := store.WholeObject{Source: part.Upload.Source, Attributes: part.Upload.Attributes, Checksum: part.Digest}
		output = appendRecord(output, &record, &store.Object{})
		if part.CRC32C != nil {
			output[kindOffset] = indexKindPartWithCRC
			output = append(output, part.CRC32C...)
		}
		if part.Stream != (Stream{}) {
			output[kindOffset] = indexKindRange
			output = binary.AppendUvarint(binary.AppendUvarint(output, part.Stream.ID), uint64(part.Stream.PartSize))
			output = appendOpenStreams(output, body.OpenStreams)
		}
	} else if reservation := body.Reservation; reservation != nil {
		output = binary.AppendUvarint(append(output, indexKindReservation), reservation.StreamID)
		output = appendOpenStreams(binary.AppendUvarint(output, uint64(reservation.Length)), body.OpenStreams)
	} else {
		output = append(output, indexKindObjects)
		if body.MayReplace {
			output[kindOffset] = indexKindIntents
		}
		output = binary.AppendUvarint(output, uint64(len(body.Objects)))
		previous := &store.Object{}
		for i := range body.Objects {
			output = appendRecord(output, &body.Objects[i], previous)
			previous = &body.Objects[i].Source
		}
		for _, condition := range body.Conditions {
			encoded, _ := proto.Marshal(condition) // It has no string field, which could be invalid.
			output = varfield.AppendString(output, string(encoded))
		}
	}
	return binary.BigEndian.AppendUint32(output, uint32(len(output)-start))
}

func appendOpenStreams(output []byte, streams []OpenStream) []byte {
	output = binary.AppendUvarint(output, uint64(len(streams)))
	for _, stream := range streams {
		output = binary.AppendUvarint(binary.AppendUvarint(output, stream.ID), uint64(stream.Mask))
	}
	return output
}

func appendRecord(output []byte, record *store.WholeObject, previous *store.Object) []byte {
	object := &record.Source
	output = varfield.AppendDelta(output, previous.Key, object.Key)
	output = binary.AppendUvarint(output, uint64(object.Size))
	output = varfield.AppendString(output, string(object.Version))
	output = binary.AppendUvarint(output, uint64(object.Kind))
	output = binary.AppendUvarint(output, uint64(object.Mode))
	output = varfield.AppendDelta(output, string(previous.ParentModes), string(object.ParentModes))
	output = binary.AppendUvarint(output, uint64(object.ModTime.Unix()))
	output = binary.AppendUvarint(output, uint64(object.ModTime.Nanosecond()))
	output = binary.AppendUvarint(output, uint64(len(record.Attributes)))
	for name, value := range record.Attributes {
		output = varfield.AppendString(varfield.AppendString(output, name), value)
	}
	return append(output, record.Checksum[:]...)
}

// decodeBody parses encoded, which lacks the first omittedSize bytes of a part.
// The contents in the result alias encoded.
func decodeBody(encoded []byte, omittedSize units.Bytes) (Body, error) {
	indexEnd := len(encoded) - indexLengthSize
	if indexEnd < 0 || int64(binary.BigEndian.Uint32(encoded[indexEnd:])) > int64(indexEnd) {
		return Body{}, fmt.Errorf("%w: the index does not fit in a body of %d bytes", ErrInvalid, len(encoded))
	}
	indexStart := indexEnd - int(binary.BigEndian.Uint32(encoded[indexEnd:]))
	content := varfield.NewDecoder(encoded[:indexStart])
	index := varfield.NewDecoder(encoded[indexStart:indexEnd])
	body := Body{Token: decodeToken(index)}
	switch kind := index.ReadInteger(indexKindReservation); kind {
	case indexKindPart:
		body.Part = decodePart(index, content, omittedSize)
	case indexKindPartWithCRC, indexKindRange:
		body.Part = decodePart(index, content, omittedSize)
		if body.Part != nil {
			body.Part.CRC32C = index.ReadBytes(crc32.Size)
		}
		if body.Part != nil && kind == indexKindRange {
			body.Part.Stream = decodeStream(index, body.Part.Upload.PartSize)
			body.OpenStreams = decodeOpenStreams(index)
		}
	case indexKindReservation:
		body.Reservation = &Reservation{
			StreamID: index.ReadInteger(math.MaxUint64), Length: units.Bytes(index.ReadInteger(uint64(store.MaxPartBytes))),
		}
		body.OpenStreams = decodeOpenStreams(index)
	case indexKindIntents:
		body.MayReplace = true
		fallthrough
	default:
		body.Objects = decodeObjects(index, content)
		body.Conditions = decodeConditions(index, len(body.Objects))
	}
	if !index.IsConsumed() || !content.IsConsumed() {
		return Body{}, fmt.Errorf("%w: the index does not describe %d bytes of content", ErrInvalid, indexStart)
	}
	return body, nil
}

func decodeToken(index *varfield.Decoder) *wire.FencingToken {
	encoded := index.ReadString()
	if encoded == "" {
		return nil
	}
	token := &wire.FencingToken{}
	if proto.Unmarshal([]byte(encoded), token) != nil {
		index.RejectInput()
	}
	return token
}

// decodeConditions reads the optional end of an index.
func decodeConditions(index *varfield.Decoder, objectCount int) []*wire.PublishCondition {
	if index.IsConsumed() {
		return nil
	}
	conditions := make([]*wire.PublishCondition, objectCount)
	for i := range conditions {
		conditions[i] = &wire.PublishCondition{}
		if proto.Unmarshal([]byte(index.ReadString()), conditions[i]) != nil {
			index.RejectInput()
		}
	}
	return conditions
}

func decodeObjects(index, content *varfield.Decoder) []store.WholeObject {
	objects := make([]store.WholeObject, index.ReadInteger(MaxObjectCount))
	previous := &store.Object{}
	for i := range objects {
		objects[i] = decodeRecord(index, previous)
		objects[i].Content = content.ReadBytes(uint64(objects[i].Source.Size))
		previous = &objects[i].Source
	}
	return objects
}

func decodePart(index, content *varfield.Decoder, omittedSize units.Bytes) *Part {
	partSize := units.Bytes(index.ReadInteger(math.MaxInt64))
	offset := units.Bytes(index.ReadInteger(math.MaxInt64))
	record := decodeRecord(index, &store.Object{})
	length := min(partSize, record.Source.Size-offset)
	if partSize == 0 || partSize&(partSize-1) != 0 || offset%partSize != 0 || length <= omittedSize {
		index.RejectInput()
		return nil
	}
	return &Part{
		Part:    store.Part{Offset: offset, Length: length, Digest: record.Checksum},
		Upload:  store.Upload{Source: record.Source, Attributes: record.Attributes, PartSize: partSize},
		Content: content.ReadBytes(uint64(length - omittedSize)),
	}
}

func decodeStream(index *varfield.Decoder, rangeSize units.Bytes) Stream {
	stream := Stream{index.ReadInteger(math.MaxUint64), units.Bytes(index.ReadInteger(uint64(store.MaxPartBytes)))}
	if stream.PartSize < rangeSize || stream.PartSize&(stream.PartSize-1) != 0 {
		index.RejectInput()
	}
	return stream
}

func decodeOpenStreams(index *varfield.Decoder) (streams []OpenStream) {
	for range index.ReadCount() {
		streams = append(streams, OpenStream{index.ReadInteger(math.MaxUint64), uint32(index.ReadInteger(math.MaxUint32))})
	}
	return streams
}

func decodeRecord(index *varfield.Decoder, previous *store.Object) store.WholeObject {
	var record store.WholeObject
	object := &record.Source
	object.Key = index.ReadDelta(previous.Key)
	object.Size = units.Bytes(index.ReadInteger(math.MaxInt64))
	object.Version = store.Version(index.ReadString())
	object.Kind = store.Kind(index.ReadInteger(uint64(store.KindDirectory)))
	object.Mode = fs.FileMode(index.ReadInteger(math.MaxUint32))
	object.ParentModes = store.DirectoryModes(index.ReadDelta(string(previous.ParentModes)))
	object.ModTime = time.Unix(int64(index.ReadInteger(math.MaxUint64)), int64(index.ReadInteger(uint64(time.Second-1))))
	if attributeCount := index.ReadCount(); attributeCount > 0 {
		record.Attributes = store.Attributes{}
		for range attributeCount {
			name := index.ReadString()
			record.Attributes[name] = index.ReadString()
		}
	}
	copy(record.Checksum[:], index.ReadBytes(uint64(len(record.Checksum))))
	return record
}
