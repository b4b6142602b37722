package source

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// One sample is read per bytesPerSample of the job. Fewer than minSampleCount would prove too little to be worth
	// reading.
	bytesPerSample = 4 * units.MiB
	minSampleCount = 16
	maxSampleCount = 256
	// sampleBytes is the smallest chunk size, so a chunk has at least a sample's context to compress with.
	sampleBytes = 64 * units.KiB
	// Sampling ends if none of the first samples is compressible. A bound below 1 needs about 12% of them to be,
	// and the first round misses such a share less than once in 3,000 jobs.
	firstRoundSampleCount = 64
	// boundErrorProbability is the chance that the mean ratio of all samples that could be drawn exceeds the bound.
	boundErrorProbability = 0.001
)

// A byteSampler draws independent, uniformly distributed byte positions from a stream of objects in constant
// memory. Each element of samples is a reservoir of one.
type byteSampler struct {
	// drawUniform returns a number in [0, 1).
	drawUniform func() float64
	totalBytes  units.Bytes
	samples     [maxSampleCount]sample
	// minReplacementTotal is the least replacementTotal of samples.
	minReplacementTotal float64
}

type sample struct {
	// object has no key if it stands for the objects before a checkpoint, which cannot be read.
	object store.Object
	offset units.Bytes
	// The object that takes totalBytes beyond replacementTotal replaces the sample.
	replacementTotal float64
}

func (s *byteSampler) addObject(object store.Object) {
	s.totalBytes += object.Size
	total := float64(s.totalBytes)
	if total <= s.minReplacementTotal {
		return
	}
	s.minReplacementTotal = math.Inf(1)
	for i := range s.samples {
		if total > s.samples[i].replacementTotal {
			// A position among the first total bytes survives up to a later total t with probability total/t.
			offset := units.Bytes(s.drawUniform()*float64(object.Size)) / sampleBytes * sampleBytes
			s.samples[i] = sample{object, offset, total / (1 - s.drawUniform())}
		}
		s.minReplacementTotal = min(s.minReplacementTotal, s.samples[i].replacementTotal)
	}
}

// readRange fills content from the sample's object.
func (s *sample) readRange(ctx context.Context, source store.Store, offset units.Bytes, content []byte) (isRead bool) {
	if s.object.Key == "" || s.object.Class == store.ClassOffline {
		return false
	}
	_, err := source.ReadRange(ctx, s.object, offset, content)
	return err == nil
}

// encodeSamples returns wire.ShardSummary.content_samples: one entry with totalBytes, and one for each sample.
func (s *byteSampler) encodeSamples() []byte {
	entries := []manifest.Entry{{Object: store.Object{Size: s.totalBytes}}}
	for _, drawn := range s.samples {
		entries = append(entries, manifest.Entry{Object: drawn.object, Role: manifest.RoleRange, Offset: drawn.offset})
	}
	return manifest.EncodeEntries(entries)
}

// mergeSamples adds the objects of another sampler, given its encodeSamples. No addObject may follow.
func (s *byteSampler) mergeSamples(encoded []byte) error {
	other, err := manifest.DecodeSegment(encoded)
	if err != nil || len(other.Entries) != len(s.samples)+1 {
		return errors.Join(fmt.Errorf("%w: a shard has invalid content samples", manifest.ErrSegmentLost), err)
	}
	otherBytes := other.Entries[0].Size
	s.totalBytes += otherBytes
	for i, entry := range other.Entries[1:] {
		if s.drawUniform()*float64(s.totalBytes) < float64(otherBytes) {
			s.samples[i] = sample{object: entry.Object, offset: entry.Offset}
		}
	}
	return nil
}

// computeRatioBound returns Hoeffding's upper confidence bound on wire bytes per payload byte, at most 1.
// A sample that cannot be read counts as incompressible.
func (s *byteSampler) computeRatioBound(ctx context.Context, source store.Store) float64 {
	ratios := make([]float64, min(s.totalBytes/bytesPerSample, maxSampleCount))
	if len(ratios) < minSampleCount {
		return 1
	}
	firstCount := min(len(ratios), firstRoundSampleCount)
	measureRatios(ctx, source, s.samples[:], ratios[:firstCount])
	if slices.Min(ratios[:firstCount]) == 1 {
		return 1
	}
	measureRatios(ctx, source, s.samples[firstCount:], ratios[firstCount:])
	sum := 0.0
	count := float64(len(ratios))
	for _, ratio := range ratios {
		sum += ratio
	}
	return min(1, sum/count+math.Sqrt(-math.Log(boundErrorProbability)/(2*count)))
}

// measureRatios fills ratios from the first samples.
func measureRatios(ctx context.Context, source store.Store, samples []sample, ratios []float64) {
	var group errgroup.Group
	group.SetLimit(firstRoundSampleCount)
	for i, drawn := range samples[:len(ratios)] {
		group.Go(func() error {
			ratios[i] = 1
			content := make([]byte, min(sampleBytes, drawn.object.Size-drawn.offset))
			if drawn.readRange(ctx, source, drawn.offset, content) {
				ratios[i] = chunk.MeasureCompressionRatio(content)
			}
			return nil
		})
	}
	_ = group.Wait() // No goroutine returns an error.
}
