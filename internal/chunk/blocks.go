package chunk

// An uncompressed part of several blocks may be sealed one block at a time, so that neither end holds its
// plaintext outside the CPU cache:
//
//	version (1) | ID (16) | codecBlocks (1) | leading block count (4, big endian) | (block | tag (16))... | tail | tag (16)
//
// The tail is the rest of the body: the last block and the index. It is sealed like any other body, which
// authenticates the count. Leading block i has nonce i+1 under the same AES key, so no block can be moved.

import (
	"crypto/cipher"
	"encoding/binary"
	"fmt"

	"github.com/hopcopy/hopcopy/internal/buffer"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/units"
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

// openBlocks passes only authenticated blocks to consume, which may overwrite the ciphertext up to their end.
func (l leadingBlocks) openBlocks(consume func(block []byte) error) error {
	memory := buffer.Get(min(blockSize, len(l.sealed)))
	defer memory.Release()
	for blockIndex := range l.countBlocks() {
		block, err := l.aead.Open(memory.Bytes()[:0], computeBlockNonce(blockIndex), l.sealed[blockIndex*sealedBlockSize:][:sealedBlockSize], nil)
		if err != nil {
			return fmt.Errorf("%w: block %d: %w", ErrInvalid, blockIndex, store.ErrCorrupt)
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
	case b.compressor != nil && isCompressible(block):
		// Compression needs the whole body, so the earlier blocks are decrypted again.
		if err := b.leading.openBlocks(copyBlocks(getFrameBody(b.frame))); err != nil {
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
	leading leadingBlocks
	tail    []byte
	// whole holds the result of ReadAll.
	whole *buffer.Buffer
}

func (c *partContent) GetLength() units.Bytes {
	return units.Bytes(c.leading.countBlocks()*blockSize + len(c.tail))
}

func (c *partContent) ReadBlocks(consume func(block []byte) error) error {
	if err := c.leading.openBlocks(consume); err != nil {
		return err
	}
	return consume(c.tail)
}

func (c *partContent) ReadAll(visit func(block []byte)) ([]byte, error) {
	if c.leading.countBlocks() == 0 {
		return store.Bytes(c.tail).ReadAll(visit)
	}
	whole := buffer.Get(int(c.GetLength()))
	copyBlock := copyBlocks(whole.Bytes())
	err := c.ReadBlocks(func(block []byte) error {
		visit(block)
		return copyBlock(block)
	})
	if err != nil {
		whole.Release()
		return nil, err
	}
	*c = partContent{tail: whole.Bytes(), whole: whole}
	return c.tail, nil
}
