package chunk

// The body of a chunk, before compression and sealing, is
//
//	content | index | index length (4, big endian)
//
// The index follows the content because attributes are known only after an object is read.
// Integers are varints, and a string is a length followed by bytes.
//
//	index:  0 | object count | record...        packed objects, whose contents are concatenated
//	        1 | part size | offset | record     one part
//	record: length of the prefix shared with the previous key | key suffix | size | version | kind | mode |
//	        parent modes, encoded like the key | mtime seconds | mtime nanoseconds |
//	        attribute count | (name | value)... | digest (32)

import (
	"encoding/binary"
	"fmt"
	"io/fs"
	"math"
	"time"

	"github.com/hopcopy/hopcopy/internal/checksum"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/units"
)

// MaxObjectCount is the largest number of objects in a chunk.
const MaxObjectCount = 1024

const (
	indexKindObjects = 0
	indexKindPart    = 1
	indexLengthSize  = 4
	// maxIndexFramingSize bounds the bytes of an index, and of its length, that are outside records.
	maxIndexFramingSize = 1 + 2*binary.MaxVarintLen64 + indexLengthSize
	// recordFieldsSize covers the integers and the digest of a record.
	recordFieldsSize = 32 + len(checksum.Digest{})
)

// Body is the decoded content of a chunk: packed objects, or one part if Part is not nil.
type Body struct {
	Objects []store.WholeObject
	Part    *Part
}

// Part is one part of an upload, with its content.
type Part struct {
	store.Part
	Upload  store.Upload
	Content []byte
}

// EstimateRecordSize returns the bytes that object adds to a chunk, apart from its content and attributes.
func EstimateRecordSize(object store.Object) units.Bytes {
	return units.Bytes(len(object.Key) + len(object.Version) + len(object.ParentModes) + recordFieldsSize)
}

// appendIndex appends the index of body, and the index length, to output.
func appendIndex(output []byte, body Body) []byte {
	start := len(output)
	if part := body.Part; part != nil {
		output = append(output, indexKindPart)
		output = binary.AppendUvarint(output, uint64(part.Upload.PartSize))
		output = binary.AppendUvarint(output, uint64(part.Offset))
		record := store.WholeObject{Source: part.Upload.Source, Attributes: part.Upload.Attributes, Checksum: part.Digest}
		output = appendRecord(output, &record, &store.Object{})
	} else {
		output = append(output, indexKindObjects)
		output = binary.AppendUvarint(output, uint64(len(body.Objects)))
		previous := &store.Object{}
		for i := range body.Objects {
			output = appendRecord(output, &body.Objects[i], previous)
			previous = &body.Objects[i].Source
		}
	}
	return binary.BigEndian.AppendUint32(output, uint32(len(output)-start))
}

func appendRecord(output []byte, record *store.WholeObject, previous *store.Object) []byte {
	object := &record.Source
	output = appendDelta(output, previous.Key, object.Key)
	output = binary.AppendUvarint(output, uint64(object.Size))
	output = appendString(output, string(object.Version))
	output = binary.AppendUvarint(output, uint64(object.Kind))
	output = binary.AppendUvarint(output, uint64(object.Mode))
	output = appendDelta(output, string(previous.ParentModes), string(object.ParentModes))
	output = binary.AppendUvarint(output, uint64(object.ModTime.Unix()))
	output = binary.AppendUvarint(output, uint64(object.ModTime.Nanosecond()))
	output = binary.AppendUvarint(output, uint64(len(record.Attributes)))
	for name, value := range record.Attributes {
		output = appendString(appendString(output, name), value)
	}
	return append(output, record.Checksum[:]...)
}

func appendDelta(output []byte, previous, text string) []byte {
	sharedLength := 0
	for sharedLength < min(len(previous), len(text)) && previous[sharedLength] == text[sharedLength] {
		sharedLength++
	}
	return appendString(binary.AppendUvarint(output, uint64(sharedLength)), text[sharedLength:])
}

func appendString(output []byte, text string) []byte {
	return append(binary.AppendUvarint(output, uint64(len(text))), text...)
}

// decodeBody parses encoded. The contents in the result alias encoded.
func decodeBody(encoded []byte) (Body, error) {
	indexEnd := len(encoded) - indexLengthSize
	if indexEnd < 0 || int64(binary.BigEndian.Uint32(encoded[indexEnd:])) > int64(indexEnd) {
		return Body{}, fmt.Errorf("%w: the index does not fit in a body of %d bytes", ErrInvalid, len(encoded))
	}
	indexStart := indexEnd - int(binary.BigEndian.Uint32(encoded[indexEnd:]))
	content, index := &decoder{input: encoded[:indexStart]}, &decoder{input: encoded[indexStart:indexEnd]}
	var body Body
	if index.readInteger(indexKindPart) == indexKindPart {
		body.Part = decodePart(index, content)
	} else {
		body.Objects = decodeObjects(index, content)
	}
	if !index.isConsumed() || !content.isConsumed() {
		return Body{}, fmt.Errorf("%w: the index does not describe %d bytes of content", ErrInvalid, indexStart)
	}
	return body, nil
}

func decodeObjects(index, content *decoder) []store.WholeObject {
	objects := make([]store.WholeObject, index.readInteger(MaxObjectCount))
	previous := &store.Object{}
	for i := range objects {
		objects[i] = index.readRecord(previous)
		objects[i].Content = content.readBytes(uint64(objects[i].Source.Size))
		previous = &objects[i].Source
	}
	return objects
}

func decodePart(index, content *decoder) *Part {
	partSize := units.Bytes(index.readInteger(math.MaxInt64))
	offset := units.Bytes(index.readInteger(math.MaxInt64))
	record := index.readRecord(&store.Object{})
	if partSize == 0 || partSize&(partSize-1) != 0 || offset%partSize != 0 || offset >= record.Source.Size {
		index.failed = true
		return nil
	}
	length := min(partSize, record.Source.Size-offset)
	return &Part{
		Part:    store.Part{Offset: offset, Length: length, Digest: record.Checksum},
		Upload:  store.Upload{Source: record.Source, Attributes: record.Attributes, PartSize: partSize},
		Content: content.readBytes(uint64(length)),
	}
}

// A decoder consumes input. A malformed field sets failed and reads as its zero value.
type decoder struct {
	input  []byte
	failed bool
}

func (d *decoder) isConsumed() bool { return !d.failed && len(d.input) == 0 }

func (d *decoder) readInteger(limit uint64) uint64 {
	value, length := binary.Uvarint(d.input)
	if length <= 0 || value > limit {
		d.input, d.failed = nil, true
		return 0
	}
	d.input = d.input[length:]
	return value
}

func (d *decoder) readBytes(length uint64) []byte {
	if length > uint64(len(d.input)) {
		d.input, d.failed = nil, true
		return nil
	}
	field := d.input[:length:length]
	d.input = d.input[length:]
	return field
}

func (d *decoder) readField() []byte { return d.readBytes(d.readInteger(math.MaxUint64)) }

func (d *decoder) readDelta(previous string) string {
	sharedLength := d.readInteger(uint64(len(previous)))
	return previous[:sharedLength] + string(d.readField())
}

func (d *decoder) readRecord(previous *store.Object) store.WholeObject {
	var record store.WholeObject
	object := &record.Source
	object.Key = d.readDelta(previous.Key)
	object.Size = units.Bytes(d.readInteger(math.MaxInt64))
	object.Version = store.Version(d.readField())
	object.Kind = store.Kind(d.readInteger(uint64(store.KindDirectory)))
	object.Mode = fs.FileMode(d.readInteger(math.MaxUint32))
	object.ParentModes = store.DirectoryModes(d.readDelta(string(previous.ParentModes)))
	object.ModTime = time.Unix(int64(d.readInteger(math.MaxUint64)), int64(d.readInteger(uint64(time.Second-1))))
	if attributeCount := d.readInteger(uint64(len(d.input))); attributeCount > 0 {
		record.Attributes = store.Attributes{}
		for range attributeCount {
			name := string(d.readField())
			record.Attributes[name] = string(d.readField())
		}
	}
	copy(record.Checksum[:], d.readBytes(uint64(len(record.Checksum))))
	return record
}
