package rangelist

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

var (
	keyCount = flag.Int("keys", 300_000, "the number of keys of each shape; the journal's figures use up to 90000000")
	pageSize = flag.Int("page-size", 200, "the number of keys per page; the journal's figures use 1000")
)

const (
	pageLatency     = 150 * time.Millisecond
	fullConcurrency = 192
)

// A keySet holds every combination of a head and a tail. No head is a prefix of another.
type keySet struct{ heads, tails []string }

func (s keySet) countKeys() int { return len(s.heads) * len(s.tails) }

func (s keySet) getKey(index int) string {
	return s.heads[index/len(s.tails)] + s.tails[index%len(s.tails)]
}

type keyShape struct {
	name                   string
	tailCount              int
	formatHead, formatTail func(index int) string
}

func (s keyShape) buildKeys(count int) keySet {
	formatSorted := func(count int, format func(int) string) (names []string) {
		for index := range count {
			names = append(names, format(index))
		}
		slices.Sort(names)
		return names
	}
	return keySet{formatSorted(max(count/s.tailCount, 1), s.formatHead), formatSorted(s.tailCount, s.formatTail)}
}

func formatHash(index int) string {
	random := rand.NewPCG(uint64(index), 26)
	first := binary.BigEndian.AppendUint64(nil, random.Uint64())
	return hex.EncodeToString(binary.BigEndian.AppendUint64(first, random.Uint64()))
}

func formatUUID(index int) string {
	hash := formatHash(index)
	return hash[:8] + "-" + hash[8:12] + "-" + hash[12:16] + "-" + hash[16:20] + "-" + hash[20:]
}

func bindFormat(format string) func(int) string {
	return func(index int) string { return fmt.Sprintf(format, index) }
}

func formatRunDirectory(run int) string {
	return fmt.Sprintf("%s_A00123_%04d_AH%sDSXX/Data/Intensities/BaseCalls/",
		time.Date(2020, 1, 1+run/3, 0, 0, 0, 0, time.UTC).Format("060102"), run, strings.ToUpper(formatHash(run)[:4]))
}

var keyShapes = []keyShape{
	{"sequential", 10_000, bindFormat("run/file%05d"), bindFormat("%04d.bam")},
	{"flat hashes", 100, formatHash, bindFormat("%02d.cram")},
	{"small UUID directories", 50, formatUUID, bindFormat("/chr%d.vcf.gz")},
	{"large UUID directories", 100_000, formatUUID, bindFormat("/chunks/%d.0")},
	{"samples", 3000, bindFormat("cohort/SAMPLE%d/"), bindFormat("shard-%04d.vcf.gz")},
	{"HiSeq", 8 * 310 * 112, formatRunDirectory, func(i int) string {
		lane := i/112/310 + 1
		cycle := i/112%310 + 1
		tile := i % 112
		return fmt.Sprintf("L00%d/C%d.1/s_%[1]d_%[3]d%d%02d.bcl.gz", lane, cycle, tile/56+1, tile/28%2+1, tile%28+1)
	}},
	{"NovaSeq", 4 * 318 * 2, formatRunDirectory, func(i int) string {
		return fmt.Sprintf("L00%d/C%d.1/L00%[1]d_%[3]d.cbcl", i/2/318+1, i/2%318+1, i%2+1)
	}},
	{"Cromwell", 2000, func(i int) string { return "wf/" + formatUUID(i) }, func(i int) string {
		call := []string{"Align", "BQSR", "HaplotypeCaller", "Merge", "Sort"}[i/400]
		file := []string{"rc", "script", "stderr", "stdout", "out.bam", "out.bai", "log", "metrics"}[i%8]
		return fmt.Sprintf("/call-%s/shard-%d/%s", call, i/8%50, file)
	}},
}

// fakeServer answers after a latency that varies from half to one and a half times pageLatency.
type fakeServer struct {
	keys     keySet
	pageSize int
	// skippedCount is the number of keys by which a listing with a start name begins late.
	skippedCount int
	// probeCount is the Page.ProbeCount of the first page of each range.
	probeCount   int
	requestCount atomic.Int64
}

func (s *fakeServer) openRange(startAfter string) PageReader {
	index := sort.Search(s.keys.countKeys(), func(i int) bool { return s.keys.getKey(i) > startAfter })
	if startAfter != "" {
		index += s.skippedCount
	}
	random := rand.New(rand.NewPCG(xxhash.Sum64String(startAfter), 1))
	probeCount := s.probeCount
	return func(ctx context.Context) (Page, error) {
		defer func() { probeCount = 0 }()
		s.requestCount.Add(1)
		err := concurrent.Sleep(ctx, pageLatency/2+time.Duration(random.Int64N(int64(pageLatency))))
		objects := make([]store.Object, 0, s.pageSize)
		for ; len(objects) < s.pageSize && index < s.keys.countKeys(); index++ {
			objects = append(objects, store.Object{
				Key: s.keys.getKey(index), Size: units.Bytes(random.IntN(1e6)), Version: store.Version(formatHash(index)),
				ModTime: time.Unix(1.7e9+random.Int64N(1e4), 0).UTC(),
			})
		}
		return Page{Objects: objects, IsLast: index >= s.keys.countKeys(), ProbeCount: probeCount}, err
	}
}

// requireCompleteListing returns the virtual duration of the listing.
func (s *fakeServer) requireCompleteListing(t *testing.T, concurrency int) (duration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		index := 0
		config := Config{
			Budget:      &Budget{},
			Concurrency: concurrency,
			CanSplit:    func() bool { return true },
			OpenRange:   s.openRange,
		}
		require.NoError(t, StreamObjects(config)(t.Context(), func(object store.Object) error {
			if expected := s.keys.getKey(index); object.Key != expected {
				return fmt.Errorf("key %d is %q, expected %q", index, object.Key, expected)
			}
			index++
			return nil
		}))
		require.Equal(t, s.keys.countKeys(), index)
		duration = time.Since(start)
	})
	return duration
}

func TestListingOfEachShapeIsParallelWithFewWastedRequests(t *testing.T) {
	requireParallelListings(t, *keyCount, *pageSize, 1.12)
}

// The initial waste is a larger share of a listing of 300 pages.
func TestShortListingIsParallel(t *testing.T) {
	requireParallelListings(t, 300_000, 1000, 1.25)
}

func requireParallelListings(t *testing.T, keyCount, pageSize int, maxRequestRatio float64) {
	for _, shape := range keyShapes {
		t.Run(shape.name, func(t *testing.T) {
			t.Parallel()
			server := &fakeServer{keys: shape.buildKeys(keyCount), pageSize: pageSize}
			duration := server.requireCompleteListing(t, fullConcurrency)
			pageCount := math.Ceil(float64(server.keys.countKeys()) / float64(pageSize))
			speedup := pageCount * float64(pageLatency) / float64(duration)
			requestRatio := float64(server.requestCount.Load()) / pageCount
			t.Logf("%s: %.0f s, speedup %.1f, request ratio %.2f", shape.name, duration.Seconds(), speedup, requestRatio)
			require.LessOrEqual(t, requestRatio, maxRequestRatio)
			require.Greater(t, speedup, 4.0)
		})
	}
}

// listKeys returns the keys that the listing emits. It stops after maxCount of them.
func (s *fakeServer) listKeys(t *testing.T, config Config, maxCount int) (keys []string) {
	config.Budget, config.Concurrency, config.OpenRange = &Budget{}, fullConcurrency, s.openRange
	config.CanSplit = func() bool { return true }
	synctest.Test(t, func(t *testing.T) {
		for object, err := range StreamObjects(config).Iterate(t.Context()) {
			require.NoError(t, err)
			if keys = append(keys, object.Key); len(keys) == maxCount {
				time.Sleep(time.Hour)
				break
			}
		}
	})
	return keys
}

func TestBoundedListingEndsWithTheFirstNameAfterItsRange(t *testing.T) {
	const pageSize, first, last = 15, 20_000, 50_000
	for _, shape := range keyShapes {
		server := &fakeServer{keys: shape.buildKeys(100_000), pageSize: pageSize}
		keys := server.listKeys(t, Config{StartAfter: server.keys.getKey(first), LastName: server.keys.getKey(last)}, -1)
		require.Len(t, keys, last-first+1, shape.name)
		require.Equal(t, server.keys.getKey(last+1), keys[len(keys)-1], shape.name)
		require.Less(t, float64(server.requestCount.Load()), 1.12*(last-first)/pageSize, shape.name)
	}
}

func TestConsumerOfTheFirstPageCausesOneRequest(t *testing.T) {
	server := &fakeServer{keys: keyShapes[0].buildKeys(10_000), pageSize: 10}
	require.Len(t, server.listKeys(t, Config{}, server.pageSize), server.pageSize)
	require.EqualValues(t, 1, server.requestCount.Load())
}

func TestCompressedPageKeepsItsObjects(t *testing.T) {
	objects := []store.Object{
		{Key: "a", Size: 1 << 40, Version: "tag @1", Class: store.ClassOffline, ModTime: time.Unix(1.7e9, 5).UTC()},
		{Key: "a/", Kind: store.KindDirectory, ModTime: time.Time{}.UTC()},
	}
	codec := newPageCodec()
	restored, err := codec.restorePage(codec.bufferPage(objects, true))
	require.NoError(t, err)
	require.Equal(t, objects, restored)
}

func TestListingIsCompleteIfTheServerStartsRangesLate(t *testing.T) {
	for _, concurrency := range []int{1, 2, fullConcurrency} {
		for _, skippedCount := range []int{1, 25} {
			server := &fakeServer{keys: keyShapes[0].buildKeys(10_000), pageSize: 10, skippedCount: skippedCount}
			server.requireCompleteListing(t, concurrency)
		}
	}
}

func TestRequestsStopWhileTheConsumerIsBlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pageBytes = 1 << 20
		incompressible := make([]byte, pageBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(incompressible)
		server := &fakeServer{keys: keyShapes[0].buildKeys(100_000), pageSize: 10}
		openRange := func(startAfter string) PageReader {
			readPage := server.openRange(startAfter)
			return func(ctx context.Context) (Page, error) {
				page, err := readPage(ctx)
				if len(page.Objects) > 0 {
					page.Objects[0].Version = store.Version(incompressible)
				}
				return page, err
			}
		}
		stream := StreamObjects(
			Config{Budget: &Budget{}, Concurrency: 8, CanSplit: func() bool { return true }, OpenRange: openRange},
		)
		const consumedPageCount = 100
		objectCount := 0
		require.ErrorIs(t, stream(t.Context(), func(store.Object) error {
			if objectCount++; objectCount < consumedPageCount*server.pageSize {
				return nil
			}
			time.Sleep(time.Hour)
			return io.ErrClosedPipe
		}), io.ErrClosedPipe)
		require.Less(t, server.requestCount.Load(), int64(consumedPageCount+64))
	})
}
