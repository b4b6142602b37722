package store

import (
	"bytes"
	"context"
	"io"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

// BlockBytes is the unit in which a part passes through a gateway. It is small enough that a block stays in the
// CPU cache from one step to the next. See journal/large-objects.md.
const BlockBytes = 256 * units.KiB

// A BlockReader is a Store that can supply a range in blocks.
type BlockReader interface {
	// ReadBlocks is ReadRange that passes length bytes to consume, in order, in blocks of BlockBytes of which
	// the last may be shorter. A block is valid during the call only. A retry starts again at offset.
	ReadBlocks(
		ctx context.Context, object Object, offset, length units.Bytes, consume func(offset units.Bytes, block []byte),
	) (Attributes, error)
}

// FillBlocks passes a range through block. It calls readAt and then consume, which may be nil, for each block in order.
func FillBlocks(
	offset, length units.Bytes,
	block []byte,
	readAt func(block []byte, offset units.Bytes) error,
	consume func(units.Bytes, []byte),
) error {
	for end := offset + length; offset < end; offset += units.Bytes(len(block)) {
		filled := block[:min(units.Bytes(len(block)), end-offset)]
		if err := readAt(filled, offset); err != nil {
			return err
		}
		if consume != nil {
			consume(offset, filled)
		}
	}
	return nil
}

// VisitBlocks calls visit for each block of content in order, until that returns an error.
func VisitBlocks(content []byte, visit func(offset units.Bytes, block []byte) error) error {
	for offset := units.Bytes(0); offset < units.Bytes(len(content)); offset += BlockBytes {
		if err := visit(offset, content[offset:min(offset+BlockBytes, units.Bytes(len(content)))]); err != nil {
			return err
		}
	}
	return nil
}

// Content is the bytes of a part, which may be decoded on demand. It can be read repeatedly.
type Content interface {
	GetLength() units.Bytes
	// GetCRC32C returns the big-endian checksum that the source gateway computed, or nil.
	GetCRC32C() []byte
	// ReadAt is cheapest for whole blocks of BlockBytes.
	io.ReaderAt
	// ReadBlocks passes the content to consume in order, until that returns an error.
	// A block is valid during the call only.
	ReadBlocks(consume func(block []byte) error) error
}

// Bytes is Content in one slice.
type Bytes []byte

// GetLength implements Content.
func (b Bytes) GetLength() units.Bytes { return units.Bytes(len(b)) }

// GetCRC32C implements Content.
func (Bytes) GetCRC32C() []byte { return nil }

// ReadAt implements Content.
func (b Bytes) ReadAt(output []byte, offset int64) (int, error) {
	return bytes.NewReader(b).ReadAt(output, offset)
}

// ReadBlocks implements Content.
func (b Bytes) ReadBlocks(consume func(block []byte) error) error { return consume(b) }

// StreamedContent is the bytes of a part that arrive while it is being written.
type StreamedContent interface {
	GetLength() units.Bytes
	// ReadAt waits for its bytes, and must proceed in order. Only the first few MiB can be read again, and only until a
	// read has passed them.
	io.ReaderAt
	// GetChecksums returns what the source gateway has computed. It requires that all bytes have been read.
	GetChecksums() (digest checksum.Digest, crc32c []byte)
}

// A PartStreamer is a Writer that may be able to stage a part without holding it.
type PartStreamer interface {
	CanStreamParts() bool
	// StreamPart is PutPart without part.Digest. It requires CanStreamParts.
	StreamPart(ctx context.Context, upload Upload, part Part, content StreamedContent) error
}
