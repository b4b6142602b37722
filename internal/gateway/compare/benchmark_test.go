package compare

import (
	"context"
	"flag"
	"iter"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
	"github.com/hopcopy/hopcopy/internal/wire"
)

var (
	benchmarkObjectCount = flag.Int("objects", 2_000_000, "number of objects in BenchmarkRun")
	benchmarkRoundTrip   = flag.Duration("round-trip", 200*time.Millisecond, "round-trip time of calls in BenchmarkRun")
)

// generatedStore lists objects without storing them. Their keys are those of formatKey, and their content is zero.
type generatedStore struct {
	*fakestore.Store
	objectCount    int
	generateObject func(index int) store.Object
}

func (s generatedStore) List(_ context.Context, keys store.KeyRange) iter.Seq2[store.Object, error] {
	return func(yield func(store.Object, error) bool) {
		for index := range s.objectCount {
			if object := s.generateObject(index); keys.Contains(object.Key) && !yield(object, nil) {
				return
			}
		}
	}
}

func (s generatedStore) Stat(_ context.Context, key string) (store.Object, error) {
	index, err := strconv.Atoi(key[len(key)-len("00000000.bcl") : len(key)-len(".bcl")])
	return s.generateObject(index), err
}

func (s generatedStore) ReadRange(
	_ context.Context, _ store.Object, _ units.Bytes, buffer []byte,
) (store.Attributes, error) {
	clear(buffer)
	return nil, nil
}

func generateOriginal(index int) store.Object {
	return store.Object{
		Key: formatKey(index), Size: 4096, Version: store.Version(strconv.FormatUint(uint64(index+1)*0x9e3779b97f4a7c15, 16)),
	}
}

// newGeneratedCopy returns a destination that holds the original objects and their receipts.
func newGeneratedCopy(b *testing.B) generatedStore {
	destination := generatedStore{fakestore.New(), *benchmarkObjectCount, generateOriginal}
	var receipts []receipt.Receipt
	for index := range destination.objectCount {
		object := generateOriginal(index)
		receipts = append(receipts, receipt.Receipt{
			Key: object.Key, Size: object.Size, Checksum: checksum.HashObject([]byte(object.Key)),
			SourceVersion: object.Version, DestinationVersion: object.Version, SourceID: testSourceID,
		})
		if len(receipts) == recordfile.MaxRecords || index == destination.objectCount-1 {
			id := receipt.FileID{JobID: "earlier", Pass: &wire.Pass{Number: 1, StartUnixNanos: 1}, SegmentIndex: uint64(index)}
			require.NoError(b, receipt.WriteFile(b.Context(), destination, id, receipts))
			receipts = receipts[:0]
		}
	}
	return destination
}

// BenchmarkRun compares a source with two destinations behind links that have delay but no rate limit.
func BenchmarkRun(b *testing.B) {
	fullCopy := newGeneratedCopy(b)
	for _, scenario := range []struct {
		name        string
		destination store.Store
		editPercent int
	}{
		{"empty", fakestore.New(), 0}, {"unchanged", fullCopy, 0}, {"edited", fullCopy, 1},
		{"unrecorded", generatedStore{fakestore.New(), *benchmarkObjectCount, generateOriginal}, 0},
	} {
		b.Run(scenario.name, func(b *testing.B) {
			f := newFixture(b)
			f.config.Layout.ChunkBytes = 4 * units.MiB
			f.config.Source = generatedStore{fakestore.New(), *benchmarkObjectCount, func(index int) store.Object {
				object := generateOriginal(index)
				if index%100 < scenario.editPercent {
					object.Version = "edited"
				}
				return object
			}}
			for _, destination := range f.destinations {
				destination.roundTrip = *benchmarkRoundTrip
				destination.inventoryServer = NewInventoryServer(scenario.destination, Policy{SourceID: testSourceID}, 0, nil)
				b.Cleanup(destination.inventoryServer.Close)
			}
			for b.Loop() {
				f.startJob()
				f.config.Work = fakestore.New()
				require.NoError(b, runListing(b.Context(), f.config))
			}
			objectCount := float64(*benchmarkObjectCount)
			b.ReportMetric(objectCount*float64(b.N)/b.Elapsed().Seconds(), "keys/s")
			b.ReportMetric(float64(f.destinations[0].wireBytes.Load())/objectCount, "wire-B/key")
		})
	}
}
