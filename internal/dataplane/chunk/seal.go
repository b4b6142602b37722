package chunk

// A frame is a pooled buffer with the layout of a sealed chunk:
//
//	version (1) | ID (16) | codec (1) | uncompressed body size (4, big endian) | body | tag (16)
//
// blocks.go describes a variant for large parts.

import (
	"crypto/cipher"
	"encoding/binary"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

const (
	codecOffset     = prefixSize
	sizeOffset      = codecOffset + 1
	chunkHeaderSize = sizeOffset + 4
	// maxBodySize admits the largest part that is not streamed, and the index of any pack.
	maxBodySize = 128 << 20
)

// FramingSize bounds the bytes of a sealed chunk that are neither content nor records.
const FramingSize units.Bytes = chunkHeaderSize + maxIndexFramingSize + tagSize

// attributesAllowance keeps the usual attributes of a part from causing a copy of its frame.
const attributesAllowance = 1 << 10

func allocateFrame(bodySize int) *buffer.Buffer {
	return buffer.Get(chunkHeaderSize + bodySize + tagSize)
}

func getFrameBody(frame *buffer.Buffer) []byte {
	end := len(frame.Bytes()) - tagSize
	return frame.Bytes()[chunkHeaderSize:end:end]
}

// reallocateFrame releases frame, and returns one of bodySize that starts with the same header and copySize body bytes.
func reallocateFrame(frame *buffer.Buffer, bodySize, copySize int) *buffer.Buffer {
	defer frame.Release()
	replacement := allocateFrame(bodySize)
	copy(replacement.Bytes(), frame.Bytes()[:chunkHeaderSize+copySize])
	return replacement
}

// A Builder is the pooled memory into which a chunk's content is read, and in which it is then sealed.
// The caller ends it with either Seal or Discard.
type Builder struct {
	key *Key
	// compressor is nil if compression is disabled.
	compressor   *Compressor
	frame        *buffer.Buffer
	contentSize  units.Bytes
	leading      leadingBlocks
	isTranscoded bool
	network      Network
}

// Sealed is the result of Seal.
type Sealed struct {
	// Frame is released by the caller.
	Frame *buffer.Buffer
	ID    ID
	// IsTranscoded is set if the transcoder ran on the chunk, whether or not the content qualified.
	IsTranscoded bool
}

// NewBuilder allocates a chunk. recordsSize is the sum of EstimateRecordSize over its objects.
// A nil compressor disables compression.
func NewBuilder(key *Key, compressor *Compressor, contentSize, recordsSize units.Bytes) *Builder {
	frame := allocateFrame(int(contentSize+ComputeBlockTagsSize(contentSize)+recordsSize) + maxIndexFramingSize +
		attributesAllowance)
	return &Builder{key: key, compressor: compressor, frame: frame, contentSize: contentSize}
}

// Content returns the memory for the chunk's content, without the blocks that AddBlock has sealed.
func (b *Builder) Content() []byte {
	return b.getTail()[:int(b.contentSize)-b.leading.countBlocks()*blockSize]
}

func (b *Builder) getTail() []byte { return getFrameBody(b.frame)[len(b.leading.sealed):] }

// Discard releases the memory of a chunk that is not sealed.
func (b *Builder) Discard() { b.frame.Release() }

// Seal ends the builder. The contents in body must be disjoint slices of Content in ascending order;
// they are moved only to close gaps.
func (b *Builder) Seal(body Body) Sealed {
	contentSize := b.encodeBody(body)
	aead := b.leading.aead
	if aead == nil {
		bodySize := len(getFrameBody(b.frame))
		aead = b.writeHeader(b.compressBody(body, contentSize), bodySize)
	}
	frame := b.frame.Bytes()
	encryptInPlace(aead, frame[:chunkHeaderSize], frame[chunkHeaderSize+len(b.leading.sealed):])
	return Sealed{Frame: b.frame, ID: readID(frame), IsTranscoded: b.isTranscoded}
}

// writeHeader returns the cipher that seals the frame.
func (b *Builder) writeHeader(codec Codec, size int) cipher.AEAD {
	b.frame.Bytes()[codecOffset] = byte(codec)
	binary.BigEndian.PutUint32(b.frame.Bytes()[sizeOffset:], uint32(size))
	return b.key.writePrefix(binding{purpose: purposeChunk}, b.frame.Bytes())
}

// compressBody replaces the frame with a compressed one, unless it returns CodecNone.
func (b *Builder) compressBody(decoded Body, contentSize int) Codec {
	if b.isTranscoded && b.transcodeBody(decoded) {
		return CodecTranscode
	}
	body := getFrameBody(b.frame)
	probeSize := len(body)
	if 4*contentSize >= 3*len(body) {
		probeSize = contentSize // A small index passes the probe, but saves too little to compress the content for.
	}
	if b.compressor == nil || !isCompressible(body[:probeSize]) {
		return CodecNone
	}
	compressed, codec := b.compressor.compressFrame(body)
	if compressed != nil {
		b.frame.Release()
		b.frame = compressed
	}
	return codec
}

// encodeBody makes the frame's tail the exact encoding of body, and returns the size of its content.
func (b *Builder) encodeBody(body Body) int {
	output := b.getTail()
	contentSize := 0
	if body.Part != nil {
		contentSize = moveBytes(output, body.Part.Content)
	}
	for i := range body.Objects {
		contentSize += moveBytes(output[contentSize:], body.Objects[i].Content)
	}
	index := appendIndex(output[contentSize:contentSize], body)
	indexOffset := len(b.leading.sealed) + contentSize
	if contentSize+len(index) > len(output) { // Attributes exceeded the estimate, so append allocated the index.
		b.frame = reallocateFrame(b.frame, indexOffset+len(index), indexOffset)
		copy(b.getTail()[contentSize:], index)
	}
	b.frame.Truncate(chunkHeaderSize + indexOffset + len(index) + tagSize)
	return contentSize
}

// moveBytes copies source to the start of target unless it is already there, and returns its length.
func moveBytes(target, source []byte) int {
	if len(source) > 0 && &target[0] != &source[0] {
		copy(target, source)
	}
	return len(source)
}
