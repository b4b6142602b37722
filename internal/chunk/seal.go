package chunk

// A frame is a pooled buffer with the layout of a sealed chunk:
//
//	version (1) | ID (16) | codec (1) | uncompressed body size (4, big endian) | body | tag (16)

import (
	"encoding/binary"
	"fmt"

	"github.com/hopcopy/hopcopy/internal/buffer"
	"github.com/hopcopy/hopcopy/internal/units"
)

const (
	codecOffset     = prefixSize
	bodySizeOffset  = codecOffset + 1
	chunkHeaderSize = bodySizeOffset + 4
	// maxBodySize admits the 1 GiB parts of a 10 TB bucket object.
	maxBodySize = 1<<30 + 16<<20
)

// FramingSize bounds the bytes of a sealed chunk that are neither content nor records.
const FramingSize units.Bytes = chunkHeaderSize + maxIndexFramingSize + tagSize

func allocateFrame(bodySize int) *buffer.Buffer {
	return buffer.Get(chunkHeaderSize + bodySize + tagSize)
}

func getFrameBody(frame *buffer.Buffer) []byte {
	end := len(frame.Bytes()) - tagSize
	return frame.Bytes()[chunkHeaderSize:end:end]
}

// reallocateFrame releases frame, and returns one of bodySize that starts with the same copySize body bytes.
func reallocateFrame(frame *buffer.Buffer, bodySize, copySize int) *buffer.Buffer {
	defer frame.Release()
	replacement := allocateFrame(bodySize)
	copy(getFrameBody(replacement), getFrameBody(frame)[:copySize])
	return replacement
}

// A Builder is the pooled memory into which a chunk's content is read, and in which it is then sealed.
// The caller ends it with either Seal or Discard.
type Builder struct {
	frame                         *buffer.Buffer
	contentSize, uncompressedSize units.Bytes
}

// NewBuilder allocates a chunk. recordsSize is the sum of EstimateRecordSize over its objects.
func NewBuilder(contentSize, recordsSize units.Bytes) *Builder {
	return &Builder{frame: allocateFrame(int(contentSize+recordsSize) + maxIndexFramingSize), contentSize: contentSize}
}

// Content returns the memory for the chunk's content.
func (b *Builder) Content() []byte { return getFrameBody(b.frame)[:b.contentSize] }

// GetUncompressedSize returns the length that the result of Seal would have had without compression.
func (b *Builder) GetUncompressedSize() units.Bytes { return b.uncompressedSize }

// Discard releases the memory of a chunk that is not sealed.
func (b *Builder) Discard() { b.frame.Release() }

// Seal returns the sealed chunk, which the caller releases. The contents in body must be disjoint slices of
// Content in ascending order; they are moved only to close gaps. A nil compressor disables compression.
func (b *Builder) Seal(key *Key, body Body, compressor *Compressor) (*buffer.Buffer, ID) {
	contentSize := b.encodeBody(body)
	b.uncompressedSize = units.Bytes(b.frame.Len())
	frame, codec := b.frame, CodecNone
	bodySize := len(getFrameBody(frame))
	probeSize := bodySize
	if 4*contentSize >= 3*bodySize {
		probeSize = contentSize // A small index passes the probe, but saves too little to compress the content for.
	}
	if compressor != nil && isCompressible(getFrameBody(frame)[:probeSize]) {
		var compressed *buffer.Buffer
		if compressed, codec = compressor.compressFrame(getFrameBody(frame)); compressed != nil {
			frame.Release()
			frame = compressed
		}
	}
	frame.Bytes()[codecOffset] = byte(codec)
	binary.BigEndian.PutUint32(frame.Bytes()[bodySizeOffset:], uint32(bodySize))
	return frame, key.sealInPlace(binding{purpose: purposeChunk}, frame.Bytes(), chunkHeaderSize)
}

// encodeBody makes the frame's body the exact encoding of body, and returns the size of its content.
func (b *Builder) encodeBody(body Body) int {
	output, contentSize := getFrameBody(b.frame), 0
	if body.Part != nil {
		contentSize = moveBytes(output, body.Part.Content)
	}
	for i := range body.Objects {
		contentSize += moveBytes(output[contentSize:], body.Objects[i].Content)
	}
	index := appendIndex(output[contentSize:contentSize], body)
	bodySize := contentSize + len(index)
	if bodySize > len(output) { // Attributes exceeded the estimate, so append allocated the index.
		b.frame = reallocateFrame(b.frame, bodySize, contentSize)
		copy(getFrameBody(b.frame)[contentSize:], index)
	}
	b.frame.Truncate(chunkHeaderSize + bodySize + tagSize)
	return contentSize
}

// moveBytes copies source to the start of target unless it is already there, and returns its length.
func moveBytes(target, source []byte) int {
	if len(source) > 0 && &target[0] != &source[0] {
		copy(target, source)
	}
	return len(source)
}

// Opened is an authenticated, decoded chunk. Its contents are valid until Release.
type Opened struct {
	Body
	ID     ID
	memory *buffer.Buffer
}

// Release returns the chunk's memory to the pool.
func (o *Opened) Release() { o.memory.Release() }

// ReadOpenedSize returns the memory that the result of OpenChunk occupies. The value is not yet authenticated.
func ReadOpenedSize(sealed []byte) (units.Bytes, error) {
	if err := checkEnvelope(sealed, chunkHeaderSize); err != nil {
		return 0, err
	}
	bodySize := binary.BigEndian.Uint32(sealed[bodySizeOffset:])
	if bodySize > maxBodySize {
		return 0, fmt.Errorf("%w: body of %d bytes exceeds the limit of %d", ErrInvalid, bodySize, maxBodySize)
	}
	return units.Bytes(bodySize), nil
}

// OpenChunk authenticates, decompresses and decodes sealed into pooled memory. It does not modify sealed.
func (k *Key) OpenChunk(sealed []byte) (*Opened, error) {
	bodySize, err := ReadOpenedSize(sealed)
	if err != nil {
		return nil, err
	}
	opened := &Opened{memory: buffer.Get(len(sealed) - chunkHeaderSize - tagSize)}
	_, opened.ID, err = k.decrypt(binding{purpose: purposeChunk}, opened.memory.Bytes()[:0], sealed, chunkHeaderSize)
	if codec := Codec(sealed[codecOffset]); err == nil && codec != CodecNone {
		compressed := opened.memory
		opened.memory = buffer.Get(int(bodySize))
		err = codec.decompress(opened.memory.Bytes(), compressed.Bytes())
		compressed.Release()
	}
	if err == nil {
		opened.Body, err = decodeBody(opened.memory.Bytes())
	}
	if err != nil {
		opened.Release()
		return nil, err
	}
	return opened, nil
}
