package bucket

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"hash"
	"io"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

// CheckedContent is the body of a write, with the checksum that the provider verifies.
type CheckedContent struct {
	Length   units.Bytes
	Checksum []byte
	// NewReader returns the body of one attempt.
	NewReader func() io.ReadSeeker
}

// StreamedContent is the body of a write whose checksums are known only once a reader has reached its end.
type StreamedContent struct {
	Length units.Bytes
	// NewReader returns the body of one attempt.
	NewReader func() io.ReadSeeker
	// GetChecksum returns the CRC32C. Both functions return zero before the end.
	GetChecksum func() []byte
	GetDigest   func() checksum.Digest
	// recordFailure is for Request.OnStreamFailure.
	recordFailure func(error)
}

// DescribeWrite returns the request that writes c to name.
func (c StreamedContent) DescribeWrite(name string) Request {
	request := CheckedContent{Length: c.Length}.DescribeWrite(name)
	request.OnStreamFailure = c.recordFailure
	return request
}

// HashContent computes the checksum that the provider of client expects.
func HashContent(client Client, content []byte) CheckedContent {
	return Target{}.HashContent(client, content)
}

// HashContent is the function HashContent, unless t has the checksum.
func (t Target) HashContent(client Client, content []byte) CheckedContent {
	if t.Checksum == nil {
		providerHash := client.NewHash()
		providerHash.Write(content)
		t.Checksum = providerHash.Sum(nil)
	}
	return CheckedContent{
		Length: units.Bytes(len(content)), Checksum: t.Checksum,
		NewReader: func() io.ReadSeeker { return bytes.NewReader(content) },
	}
}

// verifyObject also returns the provider's checksum, which thus needs no pass over memory of its own.
func verifyObject(client Client, object *store.WholeObject) (providerChecksum []byte, _ error) {
	hasher, providerHash := checksum.ObjectHasher{Size: units.Bytes(len(object.Content))}, client.NewHash()
	err := store.VisitBlocks(object.Content, func(offset units.Bytes, block []byte) error {
		hasher.AddBlock(offset, block)
		_, err := providerHash.Write(block)
		return err
	})
	if hasher.Size != object.Source.Size || hasher.ComputeDigest() != object.Checksum {
		return nil, fmt.Errorf("%q: %w", object.Source.Key, store.ErrCorrupt)
	}
	return providerHash.Sum(nil), err
}

// newPartHash returns the hash function of the content of client.PutPart.
func newPartHash(client Client) hash.Hash {
	if hasher, isHasher := client.(PartHasher); isHasher {
		return hasher.NewPartHash()
	}
	return client.NewHash()
}

// DescribeWrite returns the request that writes c to name.
func (c CheckedContent) DescribeWrite(name string) Request {
	return Request{Name: name, Usage: store.Usage{Writes: 1, BytesWritten: c.Length}, HasContent: true}
}

// FormatChecksum returns the checksum in the encoding of S3 and Cloud Storage.
func (c CheckedContent) FormatChecksum() string { return base64.StdEncoding.EncodeToString(c.Checksum) }

// DecodeChecksum is the inverse of FormatChecksum. It returns nil for any other text.
func DecodeChecksum(text string) []byte {
	sum, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return nil
	}
	return sum
}
