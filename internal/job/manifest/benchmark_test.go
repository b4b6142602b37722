package manifest

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

// BenchmarkSegmentSize reports a job's segment count, and the time that eight equally fast source gateways lose to
// imbalance when each tasks one segment at a time. Sizes are log-normal with a median of 30 KB and a mean of 1.1 MB.
func BenchmarkSegmentSize(b *testing.B) {
	for _, job := range []struct {
		name        string
		objectCount int
		chunkBytes  units.Bytes
	}{{"2k", 2000, 256 * units.KiB}, {"1M", 1e6, 4 * units.MiB}, {"90M", 90e6, 4 * units.MiB}} {
		b.Run(job.name, func(b *testing.B) {
			var sizes []units.Bytes
			for b.Loop() {
				sizes = generateSegmentSizes(b, Layout{ChunkBytes: job.chunkBytes}, job.objectCount)
			}
			b.ReportMetric(float64(len(sizes)), "segments")
			b.ReportMetric(computeImbalancePercent(sizes), "%lowest-first")
			slices.Reverse(sizes)
			b.ReportMetric(computeImbalancePercent(sizes), "%highest-first")
		})
	}
}

func generateSegmentSizes(b *testing.B, layout Layout, objectCount int) (sizes []units.Bytes) {
	segmenter := NewSegmenter(layout, func(output Output) error {
		sizes = append(sizes, units.Bytes(output.Summarize(layout).Demands[0].Payload.Bytes))
		return nil
	})
	random := rand.New(rand.NewPCG(1, 1))
	for range objectCount {
		object := store.Object{Size: units.Bytes(30e3 * math.Exp(2.68*random.NormFloat64()))}
		if err := segmenter.AddEntry(Entry{Object: object, Decisions: buildDecisions(1)}, false); err != nil {
			b.Fatal(err)
		}
	}
	require.NoError(b, segmenter.Flush())
	return sizes
}

func computeImbalancePercent(sizes []units.Bytes) float64 {
	loads := make([]units.Bytes, 8)
	total := units.Bytes(0)
	for _, size := range sizes {
		loads[slices.Index(loads, slices.Min(loads))] += size
		total += size
	}
	return 100 * (float64(slices.Max(loads))*float64(len(loads))/float64(total) - 1)
}
