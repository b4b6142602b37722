package reuse

import (
	"context"
	"encoding/binary"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A versionStore's objects are zeros, apart from a hash of their version at markOffset.
type versionStore struct {
	store.Store
	markOffset           units.Bytes
	readCount, readBytes atomic.Int64
}

func (s *versionStore) ReadRange(_ context.Context, object store.Object, offset units.Bytes, content []byte,
) (store.Attributes, error) {
	s.readCount.Add(1)
	s.readBytes.Add(int64(len(content)))
	clear(content)
	if start := s.markOffset - offset; start >= 0 && int(start) < len(content) {
		binary.BigEndian.PutUint64(content[start:], xxhash.Sum64String(string(object.Version)))
	}
	return nil, nil
}

type emptyDestination struct{ Destination }

func (emptyDestination) MatchSizes(context.Context, *wire.MatchSizesRequest) ([]int64, error) {
	return nil, nil
}

// buildEntries returns directoryCount directories with the same fileCount names.
func buildEntries(directoryCount, fileCount int, size units.Bytes, getContentID func(entryIndex int) int,
) (entries []manifest.Entry) {
	for i := range directoryCount * fileCount {
		decisions := []decision.Decision{{Action: decision.Send}, {Action: decision.Keep}}
		entries = append(entries, manifest.Entry{Decisions: decisions, Object: store.Object{
			Key: fmt.Sprintf("%05d/%05d", i/fileCount, i%fileCount), Size: size,
			Version: store.Version(fmt.Sprint(getContentID(i))),
		}})
	}
	return entries
}

// countReused checks that each origin precedes its entry, has its content and is sent to that destination.
func countReused(t *testing.T, source store.Store, terms *wire.ReuseTerms, entries []manifest.Entry) (count int) {
	terms.SavingUsdPerGb = []float64{0.09, 0.09}
	finder := NewFinder(Config{
		Source: source, Destinations: []Destination{emptyDestination{}, emptyDestination{}}, Terms: terms,
		ReadRequestPrice: 400, IsSentinel: func(string) bool { return false }, MemoryLimit: 256 * units.MiB,
	})
	byKey := map[string]manifest.Entry{}
	clones := make([]manifest.Entry, len(entries))
	for i := range entries {
		clones[i] = entries[i].Clone()
	}
	batches := pipeline.StreamSlice(slices.Collect(slices.Chunk(clones, 100)))
	for batch, err := range finder.FindOrigins(batches).Iterate(t.Context()) {
		require.NoError(t, err)
		for _, entry := range batch {
			require.Equal(t, entries[len(byKey)].Key, entry.Key)
			for index, origin := range entry.Origins {
				if sent := byKey[origin.Key]; entry.GetMask(decision.Reuse)&(1<<index) != 0 {
					require.Equal(t, entry.Version, sent.Version)
					require.NotZero(t, sent.GetMask(decision.Send)&(1<<index))
					count++
				}
			}
			byKey[entry.Key] = entry
		}
	}
	require.Len(t, byKey, len(entries))
	return count
}

func TestEachContentIsSentOnceToEachDestination(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	entries := buildEntries(20, 20, units.MiB, func(int) int { return random.IntN(60) })
	isSent := map[string]bool{}
	expectedCount := 0
	for i := range entries {
		entries[i].SetDecisions(0b11, decision.Decision{Action: decision.Keep})
		entries[i].SetDecisions(random.Uint32N(4), decision.Decision{Action: decision.Send})
		for index := range 2 {
			if id := fmt.Sprint(index, "/", entries[i].Version); entries[i].GetNeedMask()&(1<<index) == 0 {
				continue
			} else if !isSent[id] {
				isSent[id] = true
				continue
			}
			expectedCount++
		}
	}
	require.Equal(t, expectedCount, countReused(t, &versionStore{}, &wire.ReuseTerms{}, entries))
}

func TestCopyOfManyEqualSizedFilesIsFoundAfterTheSamplesRunOut(t *testing.T) {
	entries := buildEntries(2, 1000, units.MiB, func(i int) int { return i % 1000 })
	require.Equal(t, 1000, countReused(t, &versionStore{}, &wire.ReuseTerms{}, entries))
}

func TestEqualSizedFilesWithoutDuplicatesCostFewReads(t *testing.T) {
	const size = 16 * units.MiB
	entries := buildEntries(200, 100, size, func(i int) int { return i })
	for name, markOffset := range map[string]units.Bytes{"sampled": 0, "unsampled": units.MiB} {
		source := &versionStore{markOffset: markOffset}
		require.Zero(t, countReused(t, source, &wire.ReuseTerms{}, entries))
		t.Logf("%s difference: %d reads of %v", name, source.readCount.Load(), units.Bytes(source.readBytes.Load()))
		require.Less(t, source.readBytes.Load(), int64(len(entries))*int64(size)/100, name)
		require.Less(t, source.readCount.Load(), int64(len(entries)), name)
	}
}

func TestHashingStopsWhereItCostsMoreMoneyOrTimeThanItSaves(t *testing.T) {
	entries := buildEntries(4, 10, units.MiB, func(i int) int { return i % 10 })
	require.Equal(t, 30, countReused(t, &versionStore{}, &wire.ReuseTerms{RelativeHashRate: 2}, entries))
	require.Zero(t, countReused(t, &versionStore{}, &wire.ReuseTerms{RelativeHashRate: 0.1}, entries))
	require.Equal(t, 3, countReused(t, &versionStore{}, &wire.ReuseTerms{MaxHashBytes: int64(6 * units.MiB)}, entries))
	for i := range entries {
		entries[i].Class = store.ClassOnlineArchive
	}
	source := &versionStore{}
	require.Zero(t, countReused(t, source, &wire.ReuseTerms{}, entries))
	require.Zero(t, source.readCount.Load())
}

func measureHeap() units.Bytes {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties the buffer pools.
	runtime.ReadMemStats(&statistics)
	return units.Bytes(statistics.HeapAlloc)
}

func TestIndexKeepsTheLargestObjectsWithinItsMemory(t *testing.T) {
	const limit, objectCount = 8 * units.MiB, 200_000
	for _, sizeCount := range []int{1, objectCount} {
		initialBytes := measureHeap()
		sizes := newIndex[checksum.Digest](limit, nil)
		for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(objectCount) {
			object := store.Object{Key: fmt.Sprintf("run/%060d", i), Size: units.GiB - units.Bytes(i%sizeCount)}
			sizes.addObject(object, checksum.Digest{})
		}
		require.Less(t, measureHeap()-initialBytes, limit)
		require.True(t, sizes.hasSize(units.GiB))
	}
}

func TestCopierPublishesOnlyTheExpectedContentAndOnlyOnce(t *testing.T) {
	for _, size := range []int{1000, 300_000} {
		root := t.TempDir()
		target, err := backend.Open(t.Context(), root, store.Options{})
		require.NoError(t, err)
		writer, err := target.OpenWriter(t.Context(), "job", "gateway")
		require.NoError(t, err)
		layout := manifest.Layout{ChunkBytes: 64 * units.KiB}
		copier := NewCopier(layout, units.MiB, func(context.Context, units.Bytes) (func(), error) { return func() {}, nil })
		content := make([]byte, size)
		request := Request{
			Source:   store.Object{Key: "copy", Size: units.Bytes(size), Version: "1"},
			Checksum: checksum.HashObject(content), OriginKey: "origin",
		}
		copyOrigin := func(lastByte byte) (store.Version, error) {
			content[size-1] = lastByte
			require.NoError(t, os.WriteFile(filepath.Join(root, "origin"), content, 0o644))
			return copier.CopyObject(t.Context(), target, writer, request)
		}

		_, err = copyOrigin(1)
		require.ErrorIs(t, err, ErrOriginUnusable)
		require.NoFileExists(t, filepath.Join(root, "copy"))

		version, err := copyOrigin(0)
		require.NoError(t, err)
		repeated, err := copyOrigin(1)
		require.NoError(t, err)
		require.Equal(t, version, repeated)

		require.NoError(t, target.FenceWriter(t.Context(), "job", "gateway"))
		request.Source.Key = "fenced"
		_, err = copyOrigin(0)
		require.ErrorIs(t, err, store.ErrFenced)
		require.NoFileExists(t, filepath.Join(root, "fenced"))
	}
}

func TestCopierDoesNotReturnAnEqualFileOfAnotherProgram(t *testing.T) {
	for _, size := range []int{1000, 300_000} {
		root := t.TempDir()
		target, err := backend.Open(t.Context(), root, store.Options{})
		require.NoError(t, err)
		writer, err := target.OpenWriter(t.Context(), "job", "gateway")
		require.NoError(t, err)
		layout := manifest.Layout{ChunkBytes: 64 * units.KiB}
		copier := NewCopier(layout, units.MiB, func(context.Context, units.Bytes) (func(), error) { return func() {}, nil })
		content := make([]byte, size)
		for _, key := range []string{"origin", "kept", "replaced"} {
			require.NoError(t, os.WriteFile(filepath.Join(root, key), content, 0o600))
		}
		copyOrigin := func(key string, mode fs.FileMode, keepsExisting bool) (store.Version, error) {
			return copier.CopyObject(t.Context(), target, writer, Request{
				Source:   store.Object{Key: key, Size: units.Bytes(size), Version: "1", Mode: mode},
				Checksum: checksum.HashObject(content), OriginKey: "origin", KeepsExisting: keepsExisting,
			})
		}

		_, err = copyOrigin("kept", 0o600, true)
		require.ErrorIs(t, err, store.ErrExists)

		_, err = copyOrigin("replaced", 0o640, false)
		require.NoError(t, err)
		replaced, err := target.Stat(t.Context(), "replaced")
		require.NoError(t, err)
		require.Equal(t, fs.FileMode(0o640), replaced.Mode)
	}
}
