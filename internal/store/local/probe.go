package local

import (
	"context"
	"encoding/hex"
	"errors"
	"io/fs"
	"path"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// newAncestorsMarker holds the number of directories that were created above a new root, unless that is zero.
	newAncestorsMarker = temporaryPrefix + "new-ancestors"
	// ProbeNamePrefix starts the name of each probe.
	ProbeNamePrefix = store.MetadataDirectory + "-probe-"
	// ProbeRecordDirectory is the metadata directory that has a file with the key of each probe.
	ProbeRecordDirectory = "overlap-probes"
	probeRecordPrefix    = metadataPrefix + ProbeRecordDirectory + "/"
)

func (s *Store) locateProbeRecord(key string) string {
	digest := checksum.HashObject([]byte(key))
	return s.resolvePath(probeRecordPrefix + hex.EncodeToString(digest[:16]))
}

// recordProbe lets RemoveRecordedProbes find key. Only its owner can read the record, which names a directory.
func (s *Store) recordProbe(key string) error {
	fd, err := s.openDirectory(probeRecordPrefix, true)
	if err != nil {
		return err
	}
	unix.Close(fd)
	recordPath := s.locateProbeRecord(key)
	err = ignoreExisting(s.writeFile(recordPath, []byte(key), stagingMode))
	for syncedPath := recordPath; err == nil && syncedPath != s.root; syncedPath = filepath.Dir(syncedPath) {
		err = s.syncPath(syncedPath)
	}
	return err
}

// CreateProbe creates an empty file at key, whose parent exists, unless there is one. It is not synced.
func (s *Store) CreateProbe(key string) error {
	if err := s.validateKey(key); err != nil {
		return err
	}
	if err := s.recordProbe(key); err != nil {
		return classifyError(err)
	}
	fd, err := s.openDescriptor(s.resolvePath(key), unix.O_CREAT|unix.O_EXCL|unix.O_WRONLY, stagingMode)
	if err == nil {
		err = unix.Close(fd)
	}
	return classifyError(ignoreExisting(err))
}

// RemoveProbe removes the file of CreateProbe. A missing one is not an error.
func (s *Store) RemoveProbe(key string) error {
	if err := s.validateKey(key); err != nil {
		return err
	}
	if err := ignoreMissing(s.usePath("remove", s.resolvePath(key), confinedPath.removeFile)); err != nil {
		return classifyError(err)
	}
	return classifyError(s.removeTree(s.locateProbeRecord(key)))
}

// RemoveRecordedProbes removes the probes that interrupted jobs have left. No job may be probing.
func (s *Store) RemoveRecordedProbes(ctx context.Context) error {
	err := s.visitEntries(ctx, probeRecordPrefix, func(name string) error {
		key, err := s.readFile(s.resolvePath(probeRecordPrefix+name), unix.PathMax)
		if hasErrno(err, unix.EFBIG) { // It names no probe.
			return nil
		} else if err != nil || !strings.HasPrefix(path.Base(string(key)), ProbeNamePrefix) {
			return ignoreMissing(err)
		}
		return s.RemoveProbe(string(key))
	})
	if err == nil {
		err = s.removeTree(s.resolvePath(metadataPrefix + ProbeRecordDirectory))
	}
	return classifyError(ignoreMissing(err))
}

// UndoMetadata removes the metadata file name, which is one directory deep. If the store has no other, it also removes
// the directories that were created for it, including the root. It removes no directory that has an entry.
func (s *Store) UndoMetadata(name string) error {
	relativePath, err := locateMetadata(name)
	if err != nil {
		return err
	}
	if err := s.usePath("remove", s.resolvePath(relativePath), confinedPath.removeFile); err != nil {
		return ignoreMissing(err)
	}
	removeIfEmpty := func(relativePath string) bool {
		return s.usePath("remove", s.resolvePath(relativePath), confinedPath.removeEmptyDirectory) == nil
	}
	if !removeIfEmpty(path.Dir(relativePath)) || !s.hasOnlyTemporaryMetadata() {
		return nil
	}
	markerContent, _ := s.readFile(s.resolvePath(newAncestorsMarker), units.KiB)
	ancestorCount, _ := strconv.Atoi(string(markerContent))
	s.discardPath(s.resolvePath(newAncestorsMarker))
	isNewRoot := s.usePath("remove", s.resolvePath(newRootMarker), confinedPath.removeFile) == nil
	if !removeIfEmpty(temporaryPrefix) || !removeIfEmpty(store.MetadataDirectory) || !isNewRoot {
		return nil
	}
	for directory := s.root; ancestorCount >= 0 && unix.Rmdir(directory) == nil; ancestorCount-- {
		directory = filepath.Dir(directory)
	}
	return nil
}

func (s *Store) hasOnlyTemporaryMetadata() bool {
	return s.usePath("list", s.resolvePath(store.MetadataDirectory), func(directory confinedPath) error {
		return directory.visitChildren(func(child confinedPath) error {
			if child.name != path.Base(temporaryPrefix) {
				return fs.ErrExist
			}
			return nil
		})
	}) == nil
}

func (t *directoryTree) markNewAncestors(count int) error {
	if count == 0 {
		return nil
	}
	return t.writeFile(t.resolvePath(newAncestorsMarker), []byte(strconv.Itoa(count)), metadataMode)
}

// countMissingAncestors returns the number of directories above absolutePath that do not exist.
func countMissingAncestors(absolutePath string) (count int) {
	for ; ; count++ {
		absolutePath = filepath.Dir(absolutePath)
		if !errors.Is(unix.Access(absolutePath, unix.F_OK), fs.ErrNotExist) {
			return count
		}
	}
}
