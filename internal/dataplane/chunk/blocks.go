package chunk

// An uncompressed part of several blocks may be sealed one block at a time, so that neither end holds its
// plaintext outside the CPU cache:
//
//	version (1) | ID (16) | codecBlocks (1) | leading block count (4, big endian) |
//	(block | tag (16))... | tail | tag (16)
//
// The tail is the rest of the body: the last block and the index. It is sealed like any other body, which
// authenticates the count. Leading block i has nonce i+1 under the same AES key, so no block can be moved.

import (
	"crypto/cipher"
	"encoding/binary"
	"fmt"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	codecBlocks     Codec = 0x80
	blockSize             = int(store.BlockBytes)
	sealedBlockSize       = blockSize + tagSize
)

// ComputeBlockTagsSize bounds the bytes that sealing in blocks adds to contentSize.
func ComputeBlockTagsSize(contentSize units.Bytes) units.Bytes {
	return contentSize / store.BlockBytes * tagSize
}

// leadingBlocks are the sealed blocks that precede the tail of a chunk.
type leadingBlocks struct {
	aead   cipher.AEAD
	sealed []byte
}

func (l leadingBlocks) countBlocks() int { return len(l.sealed) / sealedBlockSize }

func computeBlockNonce(blockIndex int) []byte {
	nonce := zeroNonce
	binary.BigEndian.PutUint32(nonce[:], uint32(blockIndex+1))
	return nonce[:]
}

// appendBlock requires that l.sealed has the capacity for another block.
func (l *leadingBlocks) appendBlock(block []byte) {
	l.sealed = l.aead.Seal(l.sealed, computeBlockNonce(l.countBlocks()), block, nil)
}

// sealedBlocks reads the count leading blocks of a frame.
type sealedBlocks struct {
	aead  cipher.AEAD
	frame splitFrame
	count int
}

// openBlock decrypts one block into the start of output.
func (l sealedBlocks) openBlock(output []byte, blockIndex int) (block []byte, _ error) {
	err := l.frame.visitRange(
		chunkHeaderSize+blockIndex*sealedBlockSize,
		sealedBlockSize,
		func(sealed []byte) (err error) {
			block, err = l.aead.Open(output[:0], computeBlockNonce(blockIndex), sealed, nil)
			return err
		},
	)
	if err != nil {
		return nil, fmt.Errorf("%w: block %d: %w", ErrInvalid, blockIndex, store.ErrCorrupt)
	}
	return block, nil
}

// openBlocks passes only authenticated blocks to consume, which may overwrite the ciphertext up to their end.
func (l sealedBlocks) openBlocks(consume func(block []byte) error) error {
	memory := buffer.Get(min(l.count, 1) * blockSize)
	defer memory.Release()
	for blockIndex := range l.count {
		block, err := l.openBlock(memory.Bytes(), blockIndex)
		if err != nil {
			return err
		}
		if err := consume(block); err != nil {
			return err
		}
	}
	return nil
}

// copyBlocks returns a function that fills output with consecutive blocks.
func copyBlocks(output []byte) func(block []byte) error {
	return func(block []byte) error {
		output = output[copy(output, block):]
		return nil
	}
}

// AddBlock supplies a part's content, instead of a write to Content. Blocks come in order, and all but the last
// have store.BlockBytes. Position zero discards the earlier blocks.
func (b *Builder) AddBlock(position units.Bytes, block []byte) {
	if position == 0 {
		b.leading = leadingBlocks{}
	}
	switch isAllSealed := b.leading.countBlocks()*blockSize == int(position); {
	case !isAllSealed:
	case b.isTranscoded || b.compressor != nil && isCompressible(block):
		// Compression needs the whole body, so the earlier blocks are decrypted again.
		sealed := sealedBlocks{b.leading.aead, splitFrame{b.frame.Bytes()}, b.leading.countBlocks()}
		if err := sealed.openBlocks(copyBlocks(getFrameBody(b.frame))); err != nil {
			panic(err) // This builder sealed the blocks.
		}
		b.leading = leadingBlocks{}
	case position+units.Bytes(len(block)) < b.contentSize:
		if position == 0 {
			// A new ID gives a new AES key, so a read that starts again reuses no nonce.
			b.leading = leadingBlocks{b.writeHeader(codecBlocks, int(b.contentSize-1)/blockSize), getFrameBody(b.frame)[:0]}
		}
		b.leading.appendBlock(block)
		return
	}
	copy(b.getTail()[int(position)-b.leading.countBlocks()*blockSize:], block)
}

// partContent implements store.Content for an opened part.
type partContent struct {
	leading sealedBlocks
	tail    []byte
	crc32c  []byte
}

func (c *partContent) GetCRC32C() []byte { return c.crc32c }

func (c *partContent) GetLength() units.Bytes {
	return units.Bytes(c.leading.count*blockSize + len(c.tail))
}

func (c *partContent) ReadBlocks(consume func(block []byte) error) error {
	if err := c.leading.openBlocks(consume); err != nil {
		return err
	}
	return consume(c.tail)
}

func (c *partContent) ReadAt(output []byte, offset int64) (size int, err error) {
	tailOffset := c.leading.count * blockSize
	for err == nil && size < len(output) {
		var count int
		if position := int(offset) + size; position < tailOffset {
			count, err = c.leading.readWithinBlock(output[size:], position)
		} else {
			count, err = store.Bytes(c.tail).ReadAt(output[size:], int64(position-tailOffset))
		}
		size += count
	}
	return size, err
}

// readWithinBlock fills output from position, but not beyond the end of that block.
func (l sealedBlocks) readWithinBlock(output []byte, position int) (int, error) {
	if position%blockSize == 0 && len(output) >= blockSize {
		block, err := l.openBlock(output, position/blockSize)
		return len(block), err
	}
	memory := buffer.Get(blockSize)
	defer memory.Release()
	block, err := l.openBlock(memory.Bytes(), position/blockSize)
	if err != nil {
		return 0, err
	}
	return copy(output, block[position%blockSize:]), nil
}
