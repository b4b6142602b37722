package bucket

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"hash"
	"hash/crc32"
	"io"
	"io/fs"
	"sync"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/units"
)

// CheckedContent is the body of a write, with the checksum that the provider verifies.
type CheckedContent struct {
	Length   units.Bytes
	Checksum []byte
	// NewReader returns the body of one attempt.
	NewReader func() io.ReadSeeker
}

// HashContent computes the checksum that the provider of client expects.
func HashContent(client Client, content []byte) CheckedContent {
	providerHash := client.NewHash()
	providerHash.Write(content)
	return CheckedContent{
		Length: units.Bytes(len(content)), Checksum: providerHash.Sum(nil), NewReader: func() io.ReadSeeker { return bytes.NewReader(content) },
	}
}

// DescribeWrite returns the request that writes c to name.
func (c CheckedContent) DescribeWrite(name string) Request {
	return Request{Name: name, Usage: store.Usage{Writes: 1, BytesWritten: c.Length}}
}

// FormatChecksum returns the checksum in the encoding of S3 and Cloud Storage.
func (c CheckedContent) FormatChecksum() string { return base64.StdEncoding.EncodeToString(c.Checksum) }

// NewCRC32C returns the hash function of S3 and Cloud Storage.
func NewCRC32C() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }

// revocableContent guards pooled memory, because an HTTP transport may read a body after its request has returned.
type revocableContent struct {
	mutex sync.Mutex
	// content is nil after revokeAccess.
	content store.Content
}

func (c *revocableContent) ReadAt(output []byte, offset int64) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.content == nil {
		return 0, fs.ErrClosed
	}
	return c.content.ReadAt(output, offset)
}

func (c *revocableContent) revokeAccess() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.content = nil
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

func (r blockReader) Read(output []byte) (int, error) { return r.blocks.Read(output) }

func (r blockReader) Seek(offset int64, whence int) (int64, error) {
	if whence == io.SeekCurrent {
		offset -= int64(r.blocks.Buffered())
	}
	r.blocks.Reset(r.section)
	return r.section.Seek(offset, whence)
}
