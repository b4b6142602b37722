//go:build linux

package audit

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/dataset"
	"github.com/hopcopy/hopcopy/internal/units"
)

// sentinelKey sorts before the other keys, so that key order cannot explain why it is published last.
const sentinelKey = "0-CopyComplete.txt"

// source writes a source directory and records each of its versions.
type source struct {
	recorder
	scanner
	random *rand.Rand
	// isForBuckets selects fewer objects, because Azurite serves few requests per second, and only keys that Azure accepts.
	isForBuckets bool
}

func (s *source) generateFiles(size units.Bytes) {
	s.recordWrites(func() {
		spec := dataset.Spec{Seed: s.random.Uint64(), TotalBytes: size, ObjectCount: 300 + s.random.IntN(500), Content: dataset.ContentMixed}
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
		s.writeFile(sentinelKey, 32)
	})
}

// editFiles changes the given fraction of the files and adds one. Half of the edits keep the size and mtime.
func (s *source) editFiles(fraction float64) {
	s.recordWrites(func() {
		for _, key := range slices.Sorted(maps.Keys(s.files)) {
			if key == sentinelKey || s.random.Float64() >= fraction {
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
	s.recordWrites(func() { s.writeFile(sentinelKey, 32) })
}

// writeFile replaces a file's content with random bytes, and keeps its inode.
func (s *source) writeFile(key string, size int64) {
	var contentSeed [32]byte
	binary.LittleEndian.PutUint64(contentSeed[:], s.random.Uint64())
	content := make([]byte, size)
	_, _ = rand.NewChaCha8(contentSeed).Read(content)
	require.NoError(s.t, os.WriteFile(filepath.Join(s.root, key), content, 0o644))
}

func (s *source) recordWrites(writeFiles func()) {
	start, digests := time.Now(), map[string]string{}
	writeFiles()
	for key, changed := range s.scanChanges() {
		digests[key] = changed.Digest
	}
	s.appendEvent(event{Start: start, SourceWrites: digests})
}
