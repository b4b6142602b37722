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

// decodeHeader returns the size of the uncompressed body, and that of the sealed leading blocks.
func decodeHeader(sealed []byte) (bodySize, leadingSize int, err error) {
	if err := checkEnvelope(sealed, chunkHeaderSize); err != nil {
		return 0, 0, err
	}
	bodySize = int(binary.BigEndian.Uint32(sealed[sizeOffset:]))
	if Codec(sealed[codecOffset]) == codecBlocks {
		blockCount := bodySize
		bodySize = len(sealed) - chunkHeaderSize - (blockCount+1)*tagSize
		leadingSize = blockCount * sealedBlockSize
	}
	if bodySize > maxBodySize {
		return 0, 0, fmt.Errorf("%w: body of %d bytes exceeds the limit of %d", ErrInvalid, bodySize, maxBodySize)
	}
	return bodySize, leadingSize, checkEnvelope(sealed, chunkHeaderSize+leadingSize)
}

// ReadOpenedSize returns the memory that the result of OpenChunk may occupy. The value is not yet authenticated.
func ReadOpenedSize(sealed []byte) (units.Bytes, error) {
	bodySize, leadingSize, err := decodeHeader(sealed)
	return units.Bytes(bodySize - leadingSize/sealedBlockSize*blockSize), err // Leading blocks stay in sealed.
}

// OpenChunk authenticates, decompresses and decodes sealed into pooled memory. It does not modify sealed.
func (k *Key) OpenChunk(sealed []byte) (*Opened, error) {
	bodySize, leadingSize, err := decodeHeader(sealed)
	if err != nil {
		return nil, err
	}
	leading := leadingBlocks{
		k.deriveCipher(binding{purpose: purposeChunk}, readID(sealed)), sealed[chunkHeaderSize:][:leadingSize],
	}
	tail := sealed[chunkHeaderSize+leadingSize:]
	opened := &Opened{ID: readID(sealed), memory: buffer.Get(len(tail) - tagSize)}
	_, err = appendPlaintext(leading.aead, opened.memory.Bytes()[:0], sealed[:chunkHeaderSize], tail)
	if codec := Codec(sealed[codecOffset]); err == nil && codec != CodecNone && codec != codecBlocks {
		compressed := opened.memory
		opened.memory = buffer.Get(bodySize)
		err = codec.decompress(opened.memory.Bytes(), compressed.Bytes())
		compressed.Release()
		if err != nil && codec == CodecTranscode {
			err = &TranscodingError{ChunkID: opened.ID, cause: err}
		}
	}
	if err == nil {
		opened.Body, err = decodeBody(opened.memory.Bytes(), units.Bytes(leading.countBlocks()*blockSize))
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
