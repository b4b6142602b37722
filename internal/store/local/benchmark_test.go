package local

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
)

func openBenchmarkWriter(b *testing.B, modeName string) (*Store, store.Writer) {
	mode, err := ParseSyncMode(modeName)
	require.NoError(b, err)
	destination, err := Open(b.TempDir(), mode)
	require.NoError(b, err)
	writer, err := destination.OpenWriter(b.Context(), "job", "gateway")
	require.NoError(b, err)
	b.Cleanup(func() { writer.Close() })
	return destination, writer
}

// measureCalls makes b.N calls, at most concurrency at a time, and reports their latency.
func measureCalls(b *testing.B, concurrency int, call func(index int) error) {
	var group errgroup.Group
	group.SetLimit(concurrency)
	latencies := make([]time.Duration, b.N)
	b.ResetTimer()
	for index := range b.N {
		group.Go(func() error {
			defer func(start time.Time) { latencies[index] = time.Since(start) }(time.Now())
			return call(index)
		})
	}
	require.NoError(b, group.Wait())
	slices.Sort(latencies)
	b.ReportMetric(latencies[b.N/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(latencies[b.N-1].Seconds()*1e3, "max-ms")
}

func buildBenchmarkBatch(prefix string, objectCount int, size units.Bytes) []store.WholeObject {
	content := make([]byte, size)
	digest := checksum.HashObject(content)
	objects := make([]store.WholeObject, objectCount)
	for i := range objects {
		source := store.Object{Key: fmt.Sprintf("%s%d", prefix, i), Size: size, ModTime: time.Unix(1e9, 0)}
		objects[i] = store.WholeObject{Source: source, Checksum: digest, Content: content}
	}
	return objects
}

func BenchmarkPutObjects(b *testing.B) {
	for _, modeName := range []string{"hedged", "fsync", "syncfs"} {
		for _, batchSize := range []int{1, 256} {
			b.Run(fmt.Sprintf("%s/batch=%d", modeName, batchSize), func(b *testing.B) {
				_, writer := openBenchmarkWriter(b, modeName)
				measureCalls(b, 32, func(index int) error {
					prefix := fmt.Sprintf("data/%d/%d-", index*batchSize/1024, index)
					_, err := writer.PutObjects(b.Context(), buildBenchmarkBatch(prefix, batchSize, 4*units.KiB))
					return err
				})
				b.ReportMetric(float64(b.N*batchSize)/b.Elapsed().Seconds(), "files/s")
			})
		}
	}
}

// BenchmarkConditionalPut measures first copies and replacements, with and without a condition.
func BenchmarkConditionalPut(b *testing.B) {
	const batchSize = 256
	for _, isReplacement := range []bool{false, true} {
		for _, keepsExisting := range []bool{false, true} {
			b.Run(fmt.Sprintf("isReplacement=%t/keepsExisting=%t", isReplacement, keepsExisting), func(b *testing.B) {
				_, writer := openBenchmarkWriter(b, "hedged")
				batches := make([][]store.WholeObject, b.N)
				for index := range batches {
					prefix := fmt.Sprintf("data/%d/%d-", index/4, index)
					batches[index] = buildBenchmarkBatch(prefix, batchSize, 4*units.KiB)
					for i := range batches[index] {
						batches[index][i].KeepsExisting = keepsExisting
					}
					if isReplacement {
						for i, result := range storetest.PutObjects(b, writer, buildBenchmarkBatch(prefix, batchSize, 1)...) {
							batches[index][i].ReplaceableVersion = result.Version
						}
					}
				}
				measureCalls(b, 32, func(index int) error {
					results, err := writer.PutObjects(b.Context(), batches[index])
					if err != nil {
						return err
					}
					return results[0].Err
				})
				b.ReportMetric(float64(b.N*batchSize)/b.Elapsed().Seconds(), "files/s")
			})
		}
	}
}

func BenchmarkUpload(b *testing.B) {
	const partSize, partCount = 4 * units.MiB, 16
	for _, modeName := range []string{"hedged", "fsync", "syncfs"} {
		b.Run(modeName, func(b *testing.B) {
			_, writer := openBenchmarkWriter(b, modeName)
			content := make([]byte, partSize)
			stagedCounts := make([]atomic.Int32, b.N/partCount+1)
			b.SetBytes(int64(partSize))
			measureCalls(b, 32, func(index int) error {
				upload := store.Upload{
					Source: store.Object{Key: fmt.Sprint(index / partCount), Size: partSize * partCount}, PartSize: partSize,
				}
				offset := units.Bytes(index%partCount) * partSize
				err := writer.PutPart(b.Context(), upload,
					store.Part{Offset: offset, Length: partSize, Digest: checksum.HashPart(content, offset)}, store.Bytes(content))
				if err == nil && stagedCounts[index/partCount].Add(1) == partCount {
					_, _, err = writer.CompleteUpload(b.Context(), upload)
				}
				return err
			})
		})
	}
}

func BenchmarkList(b *testing.B) {
	const keyCount = 100_000
	for _, directorySize := range []int{10, 1000, keyCount} {
		b.Run(fmt.Sprintf("directory=%d", directorySize), func(b *testing.B) {
			source, writer := openBenchmarkWriter(b, "hedged")
			var objects []store.WholeObject
			for index := range keyCount / directorySize {
				objects = append(objects, buildBenchmarkBatch(fmt.Sprintf("%d/%d/", index/100, index), directorySize, 0)...)
			}
			_, err := writer.PutObjects(b.Context(), objects)
			require.NoError(b, err)
			source.IsSource = true
			for b.Loop() {
				for _, err := range source.List(b.Context(), store.KeyRange{}) {
					if err != nil {
						b.Fatal(err)
					}
				}
			}
			b.ReportMetric(float64(b.N*keyCount)/b.Elapsed().Seconds(), "keys/s")
		})
	}
}
