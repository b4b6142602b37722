// Package rangecheck computes the checksum of an object that was read in parts, possibly by several gateways, without
// relying on a destination. It compares the parts with the provider's CRC, if there is one.
// See journal/store-checks.md.
package rangecheck

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	readConcurrency = 32
	// maxReadCount bounds how often an object is read if each read gives other content.
	maxReadCount = 8
	// fileSuffix holds the version of the format, which is a sequence of big-endian partRecords.
	fileSuffix = ".crc1"
)

// A partRecord ties the BLAKE3 digest of a part to the CRC of the same bytes.
type partRecord struct {
	Offset units.Bytes
	Digest checksum.Digest
	CRC    uint64
}

// Check collects the checksums of the parts of one upload. It is safe for concurrent use.
type Check struct {
	source    store.BlockReader
	upload    store.Upload
	work      store.Metadata
	directory string
	// getExpected and verifyOnce run once.
	getExpected func() (checksum.CRC, error)
	verifyOnce  func() (checksum.Digest, error)

	mutex   sync.Mutex
	records map[units.Bytes]partRecord
}

// New returns a check whose requests use ctx. Gateways share their records below parentDirectory in work.
func New(
	ctx context.Context,
	source store.BlockReader,
	upload store.Upload,
	work store.Metadata,
	parentDirectory string,
) *Check {
	identity := checksum.HashObject(fmt.Appendf(nil, "%x %x %d",
		upload.Source.Key, upload.Source.Version, upload.PartSize))
	c := &Check{
		source: source, upload: upload, work: work, directory: fmt.Sprintf("%s/%x", parentDirectory, identity[:16]),
		records: map[units.Bytes]partRecord{},
	}
	c.getExpected = concurrent.CacheResult(func() (checksum.CRC, error) {
		if reporter, isSupported := source.(store.CRCReporter); isSupported {
			return reporter.ReadProviderCRC(ctx, upload.Source)
		}
		return checksum.CRC{}, nil
	})
	c.verifyOnce = concurrent.CacheResult(func() (checksum.Digest, error) { return c.verifyObject(ctx) })
	return c
}

// LacksProviderCRC reports whether the source's provider keeps CRCs, but has none of the object.
func (c *Check) LacksProviderCRC() bool {
	_, isSupported := c.source.(store.CRCReporter)
	expected, _ := c.getExpected()
	return isSupported && expected.Algorithm == nil
}

// NewHash returns the hash for DecodeHash, or nil if the provider has no CRC of the object.
func (c *Check) NewHash() (hash.Hash, error) {
	expected, err := c.getExpected()
	if expected.Algorithm == nil {
		return nil, err
	}
	return expected.Algorithm.NewHash(), nil
}

// DecodeHash returns the CRC of the bytes that a result of NewHash has got. It is zero if state is nil.
func (c *Check) DecodeHash(state hash.Hash) checksum.CRC {
	if state == nil {
		return checksum.CRC{}
	}
	expected, _ := c.getExpected() // NewHash has succeeded.
	return expected.Algorithm.DecodeSum(state.Sum(nil))
}

// RecordPart records the checksums of one read of the part at offset.
func (c *Check) RecordPart(offset units.Bytes, digest checksum.Digest, crc checksum.CRC) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.records[offset] = partRecord{offset, digest, crc.Value}
}

// SaveRange leaves the records of the range at offset to the gateway that completes the upload.
func (c *Check) SaveRange(ctx context.Context, offset units.Bytes) error {
	c.mutex.Lock()
	content, err := binary.Append(nil, binary.BigEndian, slices.Collect(maps.Values(c.records)))
	c.mutex.Unlock()
	if err != nil || len(content) == 0 {
		return err
	}
	return c.work.WriteMetadata(ctx, c.formatFileName(offset, content), content)
}

func (c *Check) formatFileName(offset units.Bytes, content []byte) string {
	return fmt.Sprintf("%s/%d%s", c.directory, int64(offset), formatNameSuffix(content))
}

func formatNameSuffix(content []byte) string {
	digest := checksum.HashObject(content)
	return fmt.Sprintf("-%x%s", digest[:8], fileSuffix)
}

// VerifyObject returns the BLAKE3 checksum of the content that has the provider's CRC, or else of what was read.
// A destination that has staged a damaged read computes another checksum, and does not publish it.
func (c *Check) VerifyObject() (checksum.Digest, error) { return c.verifyOnce() }

func (c *Check) verifyObject(ctx context.Context) (checksum.Digest, error) {
	expected, err := c.getExpected()
	if err == nil && len(c.listMissingOffsets()) > 0 {
		err = c.loadRanges(ctx)
	}
	if err != nil {
		return checksum.Digest{}, err
	}
	var previous checksum.CRC
	for range maxReadCount {
		offsets := c.listMissingOffsets()
		if err := pipeline.RunEach(ctx, pipeline.StreamSlice(offsets), readConcurrency, c.readPart); err != nil {
			return checksum.Digest{}, err
		}
		actual, digest := c.takeRecords(expected.Algorithm)
		if actual == expected {
			return digest, nil
		} else if actual == previous {
			break
		}
		previous = actual
	}
	cause := fmt.Errorf("the content has %s %x, but the provider's checksum is %x",
		expected.Algorithm.Name, previous.Value, expected.Value)
	return checksum.Digest{}, &store.ObjectError{Key: c.upload.Source.Key, Err: cause}
}

// loadRanges skips a damaged file, whose parts are then read again.
func (c *Check) loadRanges(ctx context.Context) error {
	var names []string
	for name, err := range c.work.ListMetadata(ctx, c.directory) {
		if err != nil {
			return err
		}
		names = append(names, name)
	}
	return pipeline.RunEach(ctx, pipeline.StreamSlice(names), readConcurrency,
		func(ctx context.Context, name string) error {
			content, err := c.work.ReadMetadata(ctx, name)
			if err != nil && !errors.Is(err, store.ErrNotFound) {
				return err
			} else if !strings.HasSuffix(name, formatNameSuffix(content)) {
				return nil
			}
			records := make([]partRecord, len(content)/binary.Size(partRecord{}))
			_, err = binary.Decode(content, binary.BigEndian, records)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			for _, record := range records {
				c.records[record.Offset] = record
			}
			return err
		})
}

func (c *Check) listMissingOffsets() (offsets []units.Bytes) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for offset := units.Bytes(0); offset < c.upload.Source.Size; offset += c.upload.PartSize {
		if _, isRecorded := c.records[offset]; !isRecorded {
			offsets = append(offsets, offset)
		}
	}
	return offsets
}

func (c *Check) getPartLength(offset units.Bytes) units.Bytes {
	return min(c.upload.PartSize, c.upload.Source.Size-offset)
}

func (c *Check) readPart(ctx context.Context, start units.Bytes) error {
	var crc hash.Hash
	var hasher checksum.PartHasher
	_, err := c.source.ReadBlocks(ctx, c.upload.Source, start, c.getPartLength(start),
		func(offset units.Bytes, block []byte) {
			if offset == start {
				hasher = checksum.PartHasher{}
				crc, _ = c.NewHash() // verifyObject has got the provider's answer.
			}
			if hasher.AddBlock(offset, block); crc != nil {
				crc.Write(block)
			}
		})
	if err == nil {
		c.RecordPart(start, hasher.ComputeDigest(), c.DecodeHash(crc))
	}
	return err
}

// takeRecords combines the records of all parts, and forgets them.
func (c *Check) takeRecords(algorithm *checksum.CRCAlgorithm) (checksum.CRC, checksum.Digest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	crc := checksum.CRC{Algorithm: algorithm}
	digests := make([]checksum.Digest, c.upload.CountParts())
	for index := range digests {
		offset := units.Bytes(index) * c.upload.PartSize
		if algorithm != nil {
			crc.AppendRange(c.records[offset].CRC, c.getPartLength(offset))
		}
		digests[index] = c.records[offset].Digest
	}
	clear(c.records)
	return crc, checksum.CombineParts(digests)
}
