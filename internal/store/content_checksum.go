package store

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"fmt"
	"hash"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

// A ContentChecksum is one of at least 64 bits that a provider has computed from an object's content. It identifies an
// object that cannot be read.
type ContentChecksum struct {
	// Algorithm is a key of contentHashes.
	Algorithm string
	// PartSize, unless it is zero, makes Sum the hash of the hashes of parts of that size, as in S3's multipart ETag.
	PartSize units.Bytes
	Sum      []byte
}

var contentHashes = map[string]func() hash.Hash{
	"MD5": md5.New, "SHA256": sha256.New, checksum.CRC64NVME.Name: checksum.CRC64NVME.NewHash,
}

// ContentChecksumReporter is implemented by a Store whose objects can be archived.
type ContentChecksumReporter interface {
	// ReadContentChecksum returns an empty Sum if object has none.
	ReadContentChecksum(ctx context.Context, object Object) (ContentChecksum, error)
}

// NewHash returns a hash whose sum Matches if it is given the object's content.
func (c ContentChecksum) NewHash() (hash.Hash, error) {
	newHash, isKnown := contentHashes[c.Algorithm]
	switch {
	case !isKnown || c.PartSize < 0:
		return nil, fmt.Errorf("a checksum has the unknown algorithm %q or the part size %d", c.Algorithm, int64(c.PartSize))
	case c.PartSize == 0:
		return newHash(), nil
	}
	return &compositeHash{Hash: newHash(), newHash: newHash, partSize: c.PartSize}, nil
}

// Matches takes a result of NewHash.
func (c ContentChecksum) Matches(state hash.Hash) bool { return bytes.Equal(state.Sum(nil), c.Sum) }

// A compositeHash embeds the hash of the current part, which has openBytes.
type compositeHash struct {
	hash.Hash
	newHash             func() hash.Hash
	partSize, openBytes units.Bytes
	partSums            []byte
}

func (h *compositeHash) Write(content []byte) (int, error) {
	for remaining := content; len(remaining) > 0; {
		if h.openBytes == h.partSize {
			h.partSums, h.openBytes = h.Hash.Sum(h.partSums), 0
			h.Hash.Reset()
		}
		size := min(units.Bytes(len(remaining)), h.partSize-h.openBytes)
		h.Hash.Write(remaining[:size])
		remaining, h.openBytes = remaining[size:], h.openBytes+size
	}
	return len(content), nil
}

func (h *compositeHash) Sum(prefix []byte) []byte {
	composite := h.newHash()
	composite.Write(h.partSums)
	composite.Write(h.Hash.Sum(nil))
	return composite.Sum(prefix)
}

func (h *compositeHash) Reset() {
	h.Hash.Reset()
	h.partSums, h.openBytes = nil, 0
}
