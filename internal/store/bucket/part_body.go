package bucket

import (
	"bufio"
	"context"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"sync/atomic"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

// A partBody decodes and verifies a part while it is being sent. It withholds the last bytes unless the digest matches,
// so a provider never receives a complete request with other content.
type partBody struct {
	content io.ReaderAt
	part    store.Part
	// stream is content if that supplies part.Digest and crc32c at its end, and otherwise nil.
	stream store.StreamedContent
	// cancelRequest prevents the retry of content that is corrupt.
	cancelRequest context.CancelFunc
	// requestErr is the last failure of a stream's request, whose retry may find the start of the stream discarded.
	requestErr atomic.Pointer[error]

	// mutex is held while a read of a stream waits.
	mutex       concurrent.IOMutex
	hasher      checksum.PartHasher
	hashedBytes units.Bytes
	crc32c      []byte
	err         error
}

// addChecksum reads the content first, unless the source gateway has computed the provider's checksum.
func (b *partBody) addChecksum(content store.Content, providerHash hash.Hash) (CheckedContent, error) {
	checked := CheckedContent{Length: b.part.Length, Checksum: content.GetCRC32C(), NewReader: b.newReader}
	if _, isCRC32C := providerHash.(hash.Hash32); isCRC32C && checked.Checksum != nil {
		return checked, nil
	}
	err := content.ReadBlocks(func(block []byte) error {
		_, err := providerHash.Write(block)
		return err
	})
	checked.Checksum = providerHash.Sum(nil)
	return checked, err
}

func (b *partBody) newReader() io.ReadSeeker { return newBlockReader(b, b.part.Length) }

func (b *partBody) describeStream() StreamedContent {
	return StreamedContent{
		Length: b.part.Length, NewReader: b.newReader,
		recordFailure: func(err error) { b.requestErr.Store(&err) },
		GetChecksum: func() []byte {
			b.mutex.Lock()
			defer b.mutex.Unlock()
			return b.crc32c
		},
		GetDigest: func() checksum.Digest {
			b.mutex.Lock()
			defer b.mutex.Unlock()
			return b.part.Digest
		},
	}
}

func (b *partBody) ReadAt(output []byte, offset int64) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.err == nil {
		b.err = b.readVerified(output, units.Bytes(offset))
	}
	if b.err != nil {
		b.cancelRequest()
		return 0, b.err
	}
	return len(output), nil
}

// readVerified requires a range within the part.
func (b *partBody) readVerified(output []byte, offset units.Bytes) error {
	if err := b.readAndHash(output, offset); err != nil || offset+units.Bytes(len(output)) < b.part.Length {
		return err
	}
	// Blocks remain only if they were not read whole and in order.
	for b.hashedBytes < b.part.Length {
		if err := b.readAndHash(make([]byte, b.getNextBlockSize()), b.hashedBytes); err != nil {
			return err
		}
	}
	if b.stream != nil {
		b.part.Digest, b.crc32c = b.stream.GetChecksums()
	}
	if b.hasher.ComputeDigest() != b.part.Digest {
		return fmt.Errorf("the part at offset %d: %w", b.part.Offset, store.ErrCorrupt)
	}
	return nil
}

func (b *partBody) getNextBlockSize() units.Bytes {
	return min(store.BlockBytes, b.part.Length-b.hashedBytes)
}

// readAndHash hashes output if it is the next block.
func (b *partBody) readAndHash(output []byte, offset units.Bytes) error {
	_, err := b.content.ReadAt(output, int64(offset))
	if size := units.Bytes(len(output)); err == nil && offset == b.hashedBytes && size == b.getNextBlockSize() {
		b.hasher.AddBlock(b.part.Offset+offset, output)
		b.hashedBytes += size
	}
	return err
}

// Close returns the first error of a read. It ends all access to the content's pooled memory,
// because an HTTP transport may read a body after its request has returned.
func (b *partBody) Close() (err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	err = b.err
	if requestErr := b.requestErr.Load(); err != nil && requestErr != nil {
		err = fmt.Errorf("%w after: %s", err, (*requestErr).Error()) // The read decides the class.
	}
	b.err = fs.ErrClosed
	return err
}

// A blockReader reads its source in whole blocks, whatever the size of its caller's reads.
type blockReader struct {
	section *io.SectionReader
	blocks  *bufio.Reader
}

func newBlockReader(source io.ReaderAt, length units.Bytes) io.ReadSeeker {
	section := io.NewSectionReader(source, 0, int64(length))
	return blockReader{section, bufio.NewReaderSize(section, int(store.BlockBytes))}
}

// Read limits output, because a bufio.Reader passes a larger one to its source.
func (r blockReader) Read(output []byte) (int, error) {
	return r.blocks.Read(output[:min(len(output), int(store.BlockBytes))])
}

func (r blockReader) Seek(offset int64, whence int) (int64, error) {
	if whence == io.SeekCurrent {
		offset -= int64(r.blocks.Buffered())
	}
	r.blocks.Reset(r.section)
	return r.section.Seek(offset, whence)
}
