//go:build linux

package audit

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/localcloud/dataset"
)

const (
	// sentinelKey sorts before the other keys, so that key order cannot explain why it is published last.
	sentinelKey = "0-CopyComplete.txt"
	// metadataPrefix holds the objects with other kinds and modes than the generated files.
	metadataPrefix = "metadata/"
)

// source writes a source and records each of its versions.
type source struct {
	recorder
	// store is what a job reads: the directory root, or a bucket that mirrors it.
	store
	root string
	// commitWrites makes the content of root durable in store.
	commitWrites func() error
	// digests holds the recorded objects by key.
	digests map[string]string
	random  *rand.Rand
	// objectCount is the number of files to generate, or 0 for a random one.
	objectCount int
	// isForBuckets selects fewer objects, because Azurite serves few requests per second, and only objects that Azure
	// accepts.
	isForBuckets bool
}

func newSource(r recorder, root string, random *rand.Rand) *source {
	return &source{
		recorder: r, store: newDirectoryStore(root), root: root, random: random, commitWrites: func() error { return nil },
	}
}

func (s *source) generateFiles(size units.Bytes) {
	s.recordWrites(func() {
		spec := dataset.Spec{
			Seed: s.random.Uint64(), TotalBytes: size, ObjectCount: cmp.Or(s.objectCount, 300+s.random.IntN(500)),
			Content: dataset.ContentMixed,
		}
		if s.isForBuckets {
			spec.ObjectCount /= 5
		}
		require.NoError(s.t, dataset.Generate(s.root, spec))
		sizes := []int64{0, 1, 1<<16 - 1, 1 << 16, 1<<16 + 1, 1 << 20}
		for index, key := range []string{"empty", "-dash", "line\nbreak", `back\slash`, "日本語 .txt", "=1+1,\"quote\""} {
			if !s.isForBuckets || !strings.ContainsAny(key, "\n\\") {
				s.writeFile(key, sizes[index])
			}
		}
		directory := filepath.Join(s.root, metadataPrefix)
		require.NoError(s.t, os.MkdirAll(filepath.Join(directory, "nested", "empty"), 0o711))
		require.NoError(s.t, os.WriteFile(filepath.Join(directory, "mode"), []byte("only the mode changes"), 0o600))
		s.editMetadata()
		s.writeFile(sentinelKey, 32)
	})
}

// editMetadata changes only the mode of a file and of its directory, and replaces a dangling symbolic link.
func (s *source) editMetadata() {
	directory := filepath.Join(s.root, metadataPrefix)
	for _, path := range []string{directory, filepath.Join(directory, "mode")} {
		info, err := os.Stat(path)
		require.NoError(s.t, err)
		require.NoError(s.t, os.Chmod(path, info.Mode()^0o044))
	}
	if !s.isForBuckets {
		path := filepath.Join(directory, "link")
		target, err := os.Readlink(path)
		require.NoError(s.t, errors.Join(ignoreNotExist(err), os.RemoveAll(path),
			os.Symlink(filepath.Join(target, "absent"), path)))
	}
}

// listEditableKeys returns, in order, the files that a scenario may rewrite or delete.
func (s *source) listEditableKeys() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.digests)), func(key string) bool {
		return key == sentinelKey || isDirectoryKey(key) || strings.HasPrefix(key, metadataPrefix)
	})
}

// editFiles changes the given fraction of the files and adds one. Half of the edits keep the size and mtime.
func (s *source) editFiles(fraction float64) {
	s.recordWrites(func() {
		for _, key := range s.listEditableKeys() {
			if s.random.Float64() >= fraction {
				continue
			}
			path := filepath.Join(s.root, key)
			info, err := os.Stat(path)
			require.NoError(s.t, err)
			switch kind := s.random.IntN(10); {
			case kind == 0:
				require.NoError(s.t, os.Remove(path))
			case kind < 5 || info.Size() < 16:
				s.writeFile(key, 16+info.Size()/2+s.random.Int64N(info.Size()+1))
			default:
				s.writeFile(key, info.Size())
				require.NoError(s.t, os.Chtimes(path, time.Time{}, info.ModTime()))
			}
		}
		s.writeFile("added-"+strconv.Itoa(s.random.Int()), 100_000)
	})
}

func (s *source) deleteFiles(keys []string) {
	s.recordWrites(func() {
		for _, key := range keys {
			require.NoError(s.t, os.Remove(filepath.Join(s.root, key)))
		}
	})
}

// prepareNextWeek edits most files and then rewrites the sentinel.
func (s *source) prepareNextWeek() {
	s.editFiles(0.8)
	s.recordWrites(func() {
		s.editMetadata()
		s.writeFile(sentinelKey, 32)
	})
}

// writeFile replaces a file's content with random bytes, and keeps its inode.
func (s *source) writeFile(key string, size int64) {
	s.writeContent(key, generateContent(s.random, size))
}

func (s *source) writeContent(key string, content []byte) {
	require.NoError(s.t, os.WriteFile(filepath.Join(s.root, key), content, 0o644))
}

func generateContent(random *rand.Rand, size int64) []byte {
	var contentSeed [32]byte
	binary.LittleEndian.PutUint64(contentSeed[:], random.Uint64())
	content := make([]byte, size)
	_, _ = rand.NewChaCha8(contentSeed).Read(content)
	return content
}

func (s *source) recordWrites(writeFiles func()) {
	s.checkUnchanged()
	start := time.Now()
	writeFiles()
	s.recordChanges(start)
}

func (s *source) recordChanges(start time.Time) {
	require.NoError(s.t, s.commitWrites())
	digests := s.scanDigests()
	s.appendEvent(event{Start: start, SourceWrites: findChanges(s.digests, digests)})
	s.digests = digests
}

// checkUnchanged checks that no other program has changed the source's objects.
func (s *source) checkUnchanged() {
	assert.Empty(s.t, findChanges(s.digests, s.scanDigests()), "unrecorded changes in the source %s", s.location)
}

// scanDigests returns the digest of each source object. A directory is an object only if it is empty.
func (s *source) scanDigests() map[string]string {
	objects, err := s.scanObjects()
	require.NoError(s.t, err)
	digests := map[string]string{}
	for key, o := range objects {
		digests[key] = o.Digest
	}
	for key := range objects {
		for _, parent := range listParentKeys(key) {
			delete(digests, parent)
		}
	}
	return digests
}
