package local

// The version of a source file is that of its status, followed by what can change without its status: the mode of its
// copy, and in memory the CRC of its content. tmpfs has no writeback, so a write through a mapping may set no timestamp.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// suffixSeparator does not occur in the result of computeVersion.
	suffixSeparator = store.SuffixSeparator
	modeSeparator   = suffixSeparator + "mode-"
	crcSeparator    = suffixSeparator + "crc-"
	// crcRangeBytes is the part of a file that one goroutine hashes at a time.
	crcRangeBytes = 8 * units.MiB
)

var contentCRCAlgorithm = checksum.CRC64NVME

// trimVersionSuffixes returns the part of version that computeVersion has produced.
func trimVersionSuffixes(version store.Version) store.Version {
	trimmed, _, _ := strings.Cut(string(version), suffixSeparator)
	return store.Version(trimmed)
}

// describeSource restricts the mode of object, whose file is path and has status, and extends its version.
func (s *Store) describeSource(object *store.Object, path confinedPath, status *unix.Stat_t) error {
	if object.Kind == store.KindSymlink {
		return nil
	}
	object.Mode = restrictMode(object.Mode, s.newKeyACLReader(path, object.Key))
	if object.Kind != store.KindFile {
		return nil
	}
	if object.Mode != fs.FileMode(status.Mode).Perm()|ownerRead {
		object.Version += store.Version(fmt.Sprintf("%s%o", modeSeparator, object.Mode))
	}
	if object.Size == 0 || !s.describeFileSystem(s.locateFileSystem(object.Key), status).isInMemory {
		return nil
	}
	crc, err := s.computeContentCRC(path, *object)
	object.Version += store.Version(fmt.Sprintf("%s%x", crcSeparator, crc.Value))
	if isMissing(err) {
		return store.ErrNotFound
	} else if errors.Is(err, store.ErrChanged) || errors.Is(err, fs.ErrPermission) {
		return nil // A read of this version fails in the same way, if the job selects the key.
	}
	return err
}

func (s *Store) computeContentCRC(path confinedPath, object store.Object) (checksum.CRC, error) {
	getLength := func(index int) units.Bytes { return min(crcRangeBytes, object.Size-units.Bytes(index)*crcRangeBytes) }
	values := make([]uint64, (object.Size+crcRangeBytes-1)/crcRangeBytes)
	hashRange := func(_ context.Context, index int) error {
		hash := contentCRCAlgorithm.NewHash()
		err := useBlockRead(units.Bytes(index)*crcRangeBytes, getLength(index),
			func(_ units.Bytes, block []byte) { hash.Write(block) },
			func(read rangeRead) error { return s.readFileRange(path.parentFD, path.name, object, read) })
		values[index] = contentCRCAlgorithm.DecodeSum(hash.Sum(nil)).Value
		return err
	}
	if len(values) == 1 {
		err := hashRange(context.Background(), 0)
		return checksum.CRC{Algorithm: contentCRCAlgorithm, Value: values[0]}, err
	}
	err := pipeline.VisitIndexes(context.Background(), len(values), store.HashConcurrency, hashRange)
	crc := checksum.CRC{Algorithm: contentCRCAlgorithm}
	for index, value := range values {
		crc.AppendRange(value, getLength(index))
	}
	return crc, err
}

// parseContentCRC returns a CRC without an Algorithm if version has none.
func parseContentCRC(version store.Version) checksum.CRC {
	_, digits, _ := strings.Cut(string(version), crcSeparator)
	value, err := strconv.ParseUint(digits, 16, 64)
	if err != nil {
		return checksum.CRC{}
	}
	return checksum.CRC{Algorithm: contentCRCAlgorithm, Value: value}
}

// ReadProviderCRC implements store.CRCReporter.
func (*Store) ReadProviderCRC(_ context.Context, object store.Object) (checksum.CRC, error) {
	return parseContentCRC(object.Version), nil
}

// readCheckedFile is readFile that returns store.ErrChanged if it reads all of object, and not the CRC of its version.
func (r rangeRead) readCheckedFile(fd int, object store.Object) error {
	if r.length != object.Size || !strings.Contains(string(object.Version), crcSeparator) {
		return r.readFile(fd)
	}
	crc := contentCRCAlgorithm.NewHash()
	err := r.fillBlocks(func(block []byte, offset units.Bytes) error {
		err := readFull(fd, block, offset)
		crc.Write(block)
		return err
	})
	if err == nil && contentCRCAlgorithm.DecodeSum(crc.Sum(nil)) != parseContentCRC(object.Version) {
		return store.ErrChanged
	}
	return err
}
