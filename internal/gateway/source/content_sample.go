package source

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"sort"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/codec"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// One range is transcoded per bytesPerInspection of the job. Only a dry run inspects a smaller job.
	bytesPerInspection = 64 * units.MiB
	// A range is never larger than a part, and saves less than one: it cuts more members, and has less context.
	minInspectionBytes = 256 * units.KiB
	// A range has at most one byte per inspectionDivisor bytes of the job, unless that is below minInspectionBytes.
	inspectionDivisor = 1 << 20
)

type inspectedRange struct {
	codec.Inspection
	key  string
	size int
}

func (r inspectedRange) computeSaving() float64 {
	return float64(r.size-r.CodedSize) / float64(max(r.size, 1))
}

func (r inspectedRange) describeEncoder() string {
	switch {
	case r.Encoder.IsValid():
		return r.Encoder.String()
	case r.HasMembers:
		return "unknown gzip encoder"
	case strings.HasSuffix(r.key, ".gz"):
		return "gzip without small members"
	default:
		return "none"
	}
}

// inspectContent transcodes ranges at the sampled positions. It returns nil if it reads none.
func (s *byteSampler) inspectContent(ctx context.Context, source store.Store, layout manifest.Layout, isDryRun bool,
) *hopcopyv1.ContentSample {
	// A dry run reads more for its report, but computes its bound from the same ranges as the job that it quotes.
	boundCount := 0
	if s.totalBytes >= bytesPerInspection {
		boundCount = int(min(max(s.totalBytes/bytesPerInspection, minSampleCount), maxSampleCount))
	}
	count := boundCount
	if isDryRun && s.totalBytes > 0 {
		count = int(min(max(s.totalBytes/minInspectionBytes, firstRoundSampleCount), maxSampleCount))
	}
	if count == 0 {
		return nil
	}
	ranges := s.inspectRanges(ctx, source, layout, s.samples[:min(count, firstRoundSampleCount)])
	if slices.ContainsFunc(ranges, func(r inspectedRange) bool { return r.HasMembers }) {
		ranges = append(ranges, s.inspectRanges(ctx, source, layout, s.samples[len(ranges):count])...)
	}
	summary := summarizeRanges(ranges)
	var savings []float64
	for _, inspected := range ranges[:min(boundCount, len(ranges))] {
		savings = append(savings, inspected.computeSaving())
	}
	summary.SavingBound = computeMeanLowerBound(savings)
	return summary
}

// inspectRanges counts a range that cannot be read as one that does not qualify.
func (s *byteSampler) inspectRanges(ctx context.Context, source store.Store, layout manifest.Layout, samples []sample,
) []inspectedRange {
	maxSize := units.Bytes(1) << bits.Len64(uint64(s.totalBytes/inspectionDivisor)) / 2
	maxSize = min(max(maxSize, minInspectionBytes), codec.PieceSize)
	ranges := make([]inspectedRange, len(samples))
	var group errgroup.Group
	group.SetLimit(firstRoundSampleCount)
	for index, drawn := range samples {
		group.Go(func() error {
			size := min(maxSize, layout.PartSize(drawn.object.Size))
			offset := drawn.offset / size * size
			content := make([]byte, min(size, drawn.object.Size-offset))
			if drawn.readRange(ctx, source, offset, content) {
				ranges[index] = inspectedRange{codec.Inspect(content), drawn.object.Key, len(content)}
			}
			return nil
		})
	}
	_ = group.Wait() // No goroutine returns an error.
	return ranges
}

// summarizeRanges weights all ranges alike, because each stands for the same number of bytes.
func summarizeRanges(ranges []inspectedRange) *hopcopyv1.ContentSample {
	summary := &hopcopyv1.ContentSample{RangeCount: int32(len(ranges))}
	weight := 1 / float64(len(ranges))
	classes := map[[2]string]*hopcopyv1.ContentClass{}
	for _, inspected := range ranges {
		key := [2]string{inspected.Format.String(), inspected.describeEncoder()}
		if classes[key] == nil {
			classes[key] = &hopcopyv1.ContentClass{Format: key[0], Encoder: key[1]}
			summary.Classes = append(summary.Classes, classes[key])
		}
		classes[key].Share += weight
		classes[key].Saving += weight * inspected.computeSaving()
		// Nanoseconds per byte equal seconds per GB.
		summary.CpuSecondsPerGb += weight * float64(inspected.CPUTime/time.Nanosecond) / float64(max(inspected.size, 1))
	}
	slices.SortStableFunc(summary.Classes, func(a, b *hopcopyv1.ContentClass) int {
		return cmp.Compare(b.Share, a.Share)
	})
	return summary
}

// computeMeanLowerBound returns a number that exceeds the population mean of values, which lie between 0 and 1,
// with at most boundErrorProbability. If the mean is at most m, each product of 1 + coefficient*(value/m - 1) has an
// expectation of at most 1, so Markov's inequality rejects every m whose products average 1/boundErrorProbability.
func computeMeanLowerBound(values []float64) float64 {
	const resolution = 1000
	coefficients := []float64{0.1, 0.25, 0.5, 0.75, 1}
	return float64(sort.Search(resolution, func(step int) bool {
		mean := float64(step+1) / resolution
		sum := 0.0
		for _, coefficient := range coefficients {
			product := 1.0
			for _, value := range values {
				product = min(product*(1+coefficient*(value/mean-1)), 1e300) // The limit avoids infinity times zero.
			}
			sum += product
		}
		return sum/float64(len(coefficients)) < 1/boundErrorProbability
	})) / resolution
}
