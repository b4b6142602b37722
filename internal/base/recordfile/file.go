// Package recordfile implements the container that manifest segments and receipt files share:
//
//	magic (4) | version (1) | record count (4, little endian) | zstd frame of records | checksum (16)
//
// The checksum is the truncated BLAKE3 hash of all preceding bytes.
package recordfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"lukechampine.com/blake3"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
)

const (
	// ChecksumSize is the length of the checksum that ends a file.
	ChecksumSize = 16
	// MaxRecords is the maximum number of records in a file.
	MaxRecords = 8192
	// TargetTextBytes is the total length of keys and other strings at which a producer starts a new file.
	TargetTextBytes = 2 << 20

	maxBodyBytes     = 16 << 20
	magicSize        = 4
	headerSize       = magicSize + 1 + 4
	codecConcurrency = 8
	// maxReusedBytes bounds the buffers that stay allocated between files.
	maxReusedBytes = 2 << 20
)

var (
	// ErrCorrupt means that a file is truncated, altered or of another format.
	ErrCorrupt = errors.New("corrupt file")
	// ErrVersion means that an intact file was written in a format version that this build cannot read.
	ErrVersion = errors.New("unsupported format version")
	// ErrTooLarge means that no reader would accept a file of the given records.
	ErrTooLarge = errors.New("file is too large")
)

// The constructors fail only for invalid options, and these are constant.
var (
	getCompressor = sync.OnceValue(func() *zstd.Encoder {
		compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithWindowSize(128<<10), zstd.WithEncoderConcurrency(codecConcurrency))
		return compressor
	})
	getDecompressor = sync.OnceValue(func() *zstd.Decoder {
		decompressor, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxBodyBytes),
			zstd.WithDecoderConcurrency(codecConcurrency))
		return decompressor
	})
)

var bodyBuffers, frameBuffers = pipeline.NewSharedBufferPool[byte](), pipeline.NewSharedBufferPool[byte]()

// Format identifies the record layout of a file.
type Format struct {
	// Magic has four bytes.
	Magic string
	// Version is the version that Encode writes.
	Version byte
	// OlderVersions lists the other versions that Check and Decode accept.
	OlderVersions []byte
}

// EncodeChecked is Encode for records that their producer does not bound. It returns ErrTooLarge instead of a file that
// Decode or a Reader would reject for its size.
func (f Format) EncodeChecked(writer *Writer, recordCount int) ([]byte, error) {
	if size := max(len(writer.body), writer.deltaBytes); size > maxBodyBytes || recordCount > MaxRecords {
		return nil, fmt.Errorf("%w: %d %s records of %d bytes exceed the limit of %d records or %d bytes",
			ErrTooLarge, recordCount, f.Magic, size, MaxRecords, maxBodyBytes)
	}
	return f.Encode(writer, recordCount), nil
}

// Encode returns the file that holds the recordCount records in writer, and empties writer. The caller keeps them within
// the limits of EncodeChecked.
func (f Format) Encode(writer *Writer, recordCount int) []byte {
	frame := getCompressor().EncodeAll(writer.body, frameBuffers.TakeBuffer(len(writer.body)))
	if cap(writer.body) <= maxReusedBytes {
		bodyBuffers.ReleaseBuffer(writer.body)
		defer frameBuffers.ReleaseBuffer(frame)
	}
	*writer = Writer{}
	content := make([]byte, 0, headerSize+len(frame)+ChecksumSize)
	content = append(append(content, f.Magic...), f.Version)
	content = binary.LittleEndian.AppendUint32(content, uint32(recordCount))
	content = append(content, frame...)
	return append(content, computeChecksum(content)...)
}

// Check verifies the header and checksum of content without decompressing it, and returns the record count.
func (f Format) Check(content []byte) (int, error) {
	if len(content) < headerSize+ChecksumSize || string(content[:magicSize]) != f.Magic {
		return 0, fmt.Errorf("%w: no %s header in %d bytes", ErrCorrupt, f.Magic, len(content))
	}
	if !bytes.Equal(GetChecksum(content), computeChecksum(content[:len(content)-ChecksumSize])) {
		return 0, fmt.Errorf("%w: checksum mismatch", ErrCorrupt)
	}
	if version := content[magicSize]; version > f.Version {
		return 0, fmt.Errorf("%w %d, expected %d: upgrade hopcopy", ErrVersion, version, f.Version)
	} else if version != f.Version && !slices.Contains(f.OlderVersions, version) {
		return 0, fmt.Errorf("%w %d of an earlier release, expected %d", ErrVersion, version, f.Version)
	}
	recordCount := binary.LittleEndian.Uint32(content[magicSize+1:])
	if recordCount > MaxRecords {
		return 0, fmt.Errorf("%w: %d records exceed the limit of %d", ErrCorrupt, recordCount, MaxRecords)
	}
	return int(recordCount), nil
}

// Decode checks content and returns a reader of its records, and the record count.
func (f Format) Decode(content []byte) (*Reader, int, error) {
	recordCount, err := f.Check(content)
	if err != nil {
		return nil, 0, err
	}
	body, err := getDecompressor().DecodeAll(content[headerSize:len(content)-ChecksumSize], nil)
	if err != nil {
		return nil, 0, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return newReader(body), recordCount, nil
}

// GetVersion returns the format version of a file that Check accepted.
func GetVersion(content []byte) byte { return content[magicSize] }

// GetChecksum returns the checksum of a file that Encode returned or Check accepted.
func GetChecksum(content []byte) []byte { return content[len(content)-ChecksumSize:] }

func computeChecksum(content []byte) []byte {
	sum := blake3.Sum256(content)
	return sum[:ChecksumSize]
}
