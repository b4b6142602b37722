//go:build linux

package audit

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	// directoryDigest is the SHA-256 of no bytes, because a bucket stores a directory as an empty object.
	directoryDigest = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
	// linkDigestPrefix precedes the target in the digest of a symbolic link.
	linkDigestPrefix = "link to "
)

// directoryScanner reads a file again only if its inode or ctime has changed.
type directoryScanner struct {
	root    string
	entries map[string]scannedEntry
}

type scannedEntry struct {
	object
	changeTime syscall.Timespec
}

func newScannedEntry(digest string, info fs.FileInfo) scannedEntry {
	stat := info.Sys().(*syscall.Stat_t)
	return scannedEntry{object{Digest: digest, WriteID: strconv.FormatUint(stat.Ino, 10)}, stat.Ctim}
}

// scanObjects includes every directory, because the copy of an empty one may hold objects of earlier jobs.
func (s *directoryScanner) scanObjects() (map[string]object, error) {
	entries := make(map[string]scannedEntry, len(s.entries))
	if err := s.scanDirectory("", entries); err != nil {
		return nil, err
	}
	s.entries = entries
	objects := make(map[string]object, len(entries))
	for key, entry := range entries {
		objects[key] = entry.object
	}
	return objects, nil
}

func (s *directoryScanner) scanDirectory(prefix string, entries map[string]scannedEntry) error {
	directory, err := os.Open(filepath.Join(s.root, prefix))
	if err != nil {
		return ignoreNotExist(err)
	}
	defer directory.Close()
	infos, err := directory.Readdir(0)
	if err != nil {
		return ignoreNotExist(err)
	}
	for _, info := range infos {
		if key := prefix + info.Name(); !info.IsDir() {
			entries[key], err = s.readEntry(key, info)
		} else if key != ".hopcopy" {
			entries[key+"/"] = newScannedEntry(directoryDigest, info)
			err = s.scanDirectory(key+"/", entries)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *directoryScanner) readEntry(key string, info fs.FileInfo) (scannedEntry, error) {
	if previous := s.entries[key]; previous == newScannedEntry(previous.Digest, info) {
		return previous, nil
	}
	path := filepath.Join(s.root, key)
	if info.Mode().IsRegular() {
		return hashFile(path)
	}
	target, err := os.Readlink(path)
	if after, statErr := os.Lstat(path); statErr == nil && !os.SameFile(info, after) {
		return s.readEntry(key, after) // The link was replaced, so target may belong to either inode.
	}
	return newScannedEntry(linkDigestPrefix+target, info), err
}

func hashFile(path string) (scannedEntry, error) {
	file, err := os.Open(path)
	if err != nil {
		return scannedEntry{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return scannedEntry{}, err
	}
	digest, err := hashContent(file)
	return newScannedEntry(digest, info), err
}

func (s *directoryScanner) readObject(key string) ([]byte, error) {
	return os.ReadFile(filepath.Join(s.root, key))
}

func (s *directoryScanner) listStagedKeys() ([]string, error) {
	objects, err := (&directoryScanner{root: filepath.Join(s.root, stagingPrefix)}).scanObjects()
	return slices.DeleteFunc(slices.Collect(maps.Keys(objects)), isDirectoryKey), err
}

// scanFiles returns the files and symbolic links.
func (s *directoryScanner) scanFiles(t *testing.T) map[string]object {
	objects, err := s.scanObjects()
	require.NoError(t, err)
	maps.DeleteFunc(objects, func(key string, _ object) bool { return isDirectoryKey(key) })
	return objects
}
