package chunk

import (
	"encoding/binary"
	"fmt"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

// Opened is an authenticated, decoded chunk. Its contents are valid until Release.
type Opened struct {
	Body
	ID          ID
	memory      *buffer.Buffer
	partContent partContent
}

// GetPartContent returns the content of Part. It reads the sealed chunk, and fails with ErrInvalid at an altered block.
func (o *Opened) GetPartContent() store.Content { return &o.partContent }

// Release returns the chunk's memory to the pool.
func (o *Opened) Release() { o.memory.Release() }

// A frameHeader is not authenticated until the tail has been opened.
type frameHeader struct {
	encoded [chunkHeaderSize]byte
	// blockCount is the number of sealed leading blocks. tailSize is that of the rest of the body, uncompressed.
	blockCount, tailSize  int
	tailOffset, frameSize int
}

func decodeHeader(frame splitFrame) (h frameHeader, _ error) {
	if h.frameSize = frame.sumLengths(); h.frameSize < chunkHeaderSize+tagSize {
		return h, fmt.Errorf("%w: %d bytes, expected at least %d", ErrInvalid, h.frameSize, chunkHeaderSize+tagSize)
	}
	err := frame.visitRange(0, chunkHeaderSize+tagSize, func(start []byte) error {
		copy(h.encoded[:], start)
		return checkEnvelope(start, chunkHeaderSize)
	})
	if err != nil {
		return h, err
	}
	h.tailOffset, h.tailSize = chunkHeaderSize, int(binary.BigEndian.Uint32(h.encoded[sizeOffset:]))
	if Codec(h.encoded[codecOffset]) == codecBlocks {
		h.blockCount = h.tailSize
		h.tailOffset += h.blockCount * sealedBlockSize
		h.tailSize = h.frameSize - h.tailOffset - tagSize
	}
	if bodySize := h.blockCount*blockSize + h.tailSize; h.tailSize < 0 {
		return h, fmt.Errorf("%w: %d bytes cannot hold %d blocks", ErrInvalid, h.frameSize, h.blockCount)
	} else if bodySize > maxBodySize {
		return h, fmt.Errorf("%w: body of %d bytes exceeds the limit of %d", ErrInvalid, bodySize, maxBodySize)
	}
	return h, nil
}

// ReadOpenedSize returns the memory that the result of OpenChunk may occupy. The value is not yet authenticated.
func ReadOpenedSize(pieces ...[]byte) (units.Bytes, error) {
	header, err := decodeHeader(pieces)
	return units.Bytes(header.tailSize), err // Leading blocks stay in pieces.
}

// OpenChunk authenticates, decompresses and decodes the concatenation of pieces into pooled memory.
// It does not modify them.
func (k *Key) OpenChunk(pieces ...[]byte) (*Opened, error) {
	header, err := decodeHeader(pieces)
	if err != nil {
		return nil, err
	}
	id, sealedTailSize := readID(header.encoded[:]), header.frameSize-header.tailOffset
	leading := sealedBlocks{k.deriveCipher(binding{purpose: purposeChunk}, id), pieces, header.blockCount}
	opened := &Opened{ID: id, memory: buffer.Get(sealedTailSize - tagSize)}
	err = leading.frame.visitRange(header.tailOffset, sealedTailSize, func(tail []byte) error {
		_, err := appendPlaintext(leading.aead, opened.memory.Bytes()[:0], header.encoded[:], tail)
		return err
	})
	if codec := Codec(header.encoded[codecOffset]); err == nil && codec != CodecNone && codec != codecBlocks {
		compressed := opened.memory
		opened.memory = buffer.Get(header.tailSize)
		err = codec.decompress(opened.memory.Bytes(), compressed.Bytes())
		compressed.Release()
		if err != nil && codec == CodecTranscode {
			err = &TranscodingError{ChunkID: opened.ID, cause: err}
		}
	}
	if err == nil {
		opened.Body, err = decodeBody(opened.memory.Bytes(), units.Bytes(leading.count*blockSize))
	}
	if err != nil {
		opened.Release()
		return nil, err
	}
	if part := opened.Part; part != nil {
		opened.partContent = partContent{leading: leading, tail: part.Content, crc32c: part.CRC32C}
		part.Content = nil
	}
	return opened, nil
}
