package e2e

import (
	"context"
	"encoding/binary"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
)

// mapTmpfsSource moves the source to tmpfs, and returns a mapping of its file "mapped" whose pages are all writable.
func (f *fixture) mapTmpfsSource(size int) []byte {
	var fileSystem unix.Statfs_t
	if unix.Statfs("/dev/shm", &fileSystem) != nil || fileSystem.Type != unix.TMPFS_MAGIC {
		f.T.Skip("/dev/shm is no tmpfs")
	}
	directory, err := os.MkdirTemp("/dev/shm", "hopcopy-test-")
	require.NoError(f.T, err)
	f.T.Cleanup(func() { require.NoError(f.T, os.RemoveAll(directory)) })
	f.source = filepath.Join(directory, "source")
	file, err := os.OpenFile(f.writeSourceFile("mapped", make([]byte, size)), os.O_RDWR, 0)
	require.NoError(f.T, err)
	defer file.Close()
	mapping, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(f.T, err)
	f.T.Cleanup(func() { require.NoError(f.T, unix.Munmap(mapping)) })
	copy(mapping, generateBytes(size))
	return mapping
}

func TestEditThroughAMappingOnTmpfsIsCopiedByTheNextJob(t *testing.T) {
	f := newSingleDestinationFixture(t)
	mapping := f.mapTmpfsSource(5e6)
	for range 2 {
		mapping[len(mapping)/2]++
		f.requireDone(f.runCopy(0, "--max-cost", "1"))
	}
	require.Zero(t, f.runCopy(0, "--max-cost", "1").Destinations[0].BytesNeeded)
}

func TestFileOnTmpfsThatIsEditedThroughAMappingDuringTheJobFailsByName(t *testing.T) {
	for name, size := range map[string]int{"whole": 100, "parts": 10e6} {
		t.Run(name, func(t *testing.T) {
			f := newSingleDestinationFixture(t)
			mapping := f.mapTmpfsSource(size)
			ctx, cancel := context.WithCancel(f.Ctx)
			var editor sync.WaitGroup
			defer editor.Wait()
			defer cancel()
			editor.Go(func() {
				for editCount := uint64(0); concurrent.Sleep(ctx, 100*time.Microsecond) == nil; editCount++ {
					binary.LittleEndian.PutUint64(mapping, editCount)
				}
			})
			require.EqualValues(t, 1, f.runCopy(1, "--max-cost", "1").ObjectsFailed)
			require.NoFileExists(t, filepath.Join(f.destinations[0], "mapped"))
		})
	}
}

// Release b480bf6a recorded the version of a file on tmpfs without its CRC.
func TestFileOnTmpfsIsUnchangedAfterAReceiptWithoutItsCRC(t *testing.T) {
	f := newSingleDestinationFixture(t)
	mapping := f.mapTmpfsSource(100)
	mapping[0]++
	f.writeSourceKeys("untouched")
	f.runCopy(0, "--max-cost", "1")
	paths, err := filepath.Glob(filepath.Join(f.destinations[0], ".hopcopy/receipts/*/*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	receipts, err := receipt.Decode(content)
	require.NoError(t, err)
	for i := range receipts {
		version, _, hasCRC := strings.Cut(string(receipts[i].SourceVersion), ".crc-")
		require.True(t, hasCRC)
		receipts[i].SourceVersion = store.Version(version)
	}
	require.NoError(t, os.WriteFile(paths[0], receipt.Encode(receipts), 0o644))

	mapping[0]++
	job := f.runCopy(0, "--max-cost", "1")
	f.requireDone(job)
	require.Equal(t, map[string]string{"mapped": "copied", "untouched": "unchanged"}, f.getStatuses(job, 0))
	f.removeMatches(f.source, "untouched")
	require.Equal(t, "deleted", f.getStatuses(f.runCopy(0, "--max-cost", "1", "--delete"), 0)["untouched"])
}
