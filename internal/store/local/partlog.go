package local

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

// A part log is a sequence of 64-byte little-endian records, so no record spans two disk sectors:
//
//	0   format version (8 bytes)
//	8   part offset (8 bytes)
//	16  part length (8 bytes)
//	24  part digest (32 bytes)
//	56  zero (4 bytes)
//	60  CRC-32 of the preceding bytes (4 bytes)
//
// A record that does not decode is ignored. Records are hints: completion hashes the bytes that they describe.
const (
	logNamePrefix     = "log-"
	partRecordBytes   = 64
	partRecordVersion = 1
	// maxRecordsPerPart allows for parts that one gateway stages again.
	maxRecordsPerPart = 16
)

// computeLogLimit keeps a file of another program from exhausting the memory. A larger log fails its upload by name.
func computeLogLimit(upload store.Upload) units.Bytes {
	return max(store.MaxMetadataBytes, units.Bytes(upload.CountParts())*maxRecordsPerPart*partRecordBytes)
}

// partRecord is a decoded record and its position.
type partRecord struct {
	store.Part
	logPath   string
	logOffset int64
}

func encodePartRecord(part store.Part) (record [partRecordBytes]byte) {
	binary.LittleEndian.PutUint64(record[0:], partRecordVersion)
	binary.LittleEndian.PutUint64(record[8:], uint64(part.Offset))
	binary.LittleEndian.PutUint64(record[16:], uint64(part.Length))
	copy(record[24:], part.Digest[:])
	binary.LittleEndian.PutUint32(record[60:], crc32.ChecksumIEEE(record[:60]))
	return record
}

func decodePartRecord(record [partRecordBytes]byte) (store.Part, bool) {
	part := store.Part{
		Offset: units.Bytes(binary.LittleEndian.Uint64(record[8:])),
		Length: units.Bytes(binary.LittleEndian.Uint64(record[16:])),
		Digest: checksum.Digest(record[24:56]),
	}
	return part, encodePartRecord(part) == record
}

func (t *directoryTree) appendPartRecord(logPath string, part store.Part) (isFirstRecord bool, err error) {
	log, err := t.openFile(logPath, unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND, stagingMode)
	if err != nil {
		return false, err
	}
	record := encodePartRecord(part)
	logSize, seekErr := log.Seek(0, io.SeekEnd)
	_, err = log.Write(record[:])
	return logSize == 0, errors.Join(seekErr, err, log.Close())
}

// erasePartRecord overwrites a record with zeros. It needs no sync: a record that survives fails verification again.
func (t *directoryTree) erasePartRecord(record partRecord) error {
	log, err := t.openFile(record.logPath, unix.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = log.WriteAt(make([]byte, partRecordBytes), record.logOffset)
	return errors.Join(err, log.Close())
}

// readPartRecords returns the valid records of all writers in offset order, including duplicates.
func (t *directoryTree) readPartRecords(directory string, upload store.Upload) ([]partRecord, error) {
	var logNames []string
	err := t.usePath("read", directory, func(p confinedPath) error {
		return p.visitChildren(func(child confinedPath) error {
			if strings.HasPrefix(child.name, logNamePrefix) {
				logNames = append(logNames, child.name)
			}
			return nil
		})
	})
	if err != nil {
		return nil, err
	}
	var records []partRecord
	for _, name := range slices.Sorted(slices.Values(logNames)) {
		logPath := directory + "/" + name
		log, err := t.readFile(logPath, computeLogLimit(upload))
		if err != nil {
			return nil, err
		}
		for offset := 0; offset+partRecordBytes <= len(log); offset += partRecordBytes {
			part, ok := decodePartRecord([partRecordBytes]byte(log[offset:]))
			if ok && upload.ValidatePart(part, part.Length) == nil {
				records = append(records, partRecord{Part: part, logPath: logPath, logOffset: int64(offset)})
			}
		}
	}
	slices.SortFunc(records, func(a, b partRecord) int { return cmp.Compare(a.Offset, b.Offset) })
	return records, nil
}

// listDistinctParts returns one part for each offset in the sorted records.
func listDistinctParts(records []partRecord) []store.Part {
	var parts []store.Part
	for _, record := range records {
		if len(parts) == 0 || parts[len(parts)-1].Offset != record.Offset {
			parts = append(parts, record.Part)
		}
	}
	return parts
}
