package receipt

import (
	"context"
	"strings"
	"sync"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
)

// maxSampledRunCount bounds the files that SampleSources reads.
const maxSampledRunCount = 32

// A SourceSample summarizes the sampled receipts of one source.
type SourceSample struct {
	// Flags is the union of their flags.
	Flags Flags
	// HasDeliveries means that one of them is an ordinary delivery.
	HasDeliveries bool
}

// SampleSources returns the sources in the first file of each of the newest runs.
// A run that is not merged has the deliveries of only one source.
func (t *Table) SampleSources(ctx context.Context) (map[SourceID]SourceSample, error) {
	runs := t.runs[max(0, len(t.runs)-maxSampledRunCount):]
	sources := map[SourceID]SourceSample{}
	var mutex sync.Mutex
	err := pipeline.VisitIndexes(ctx, len(runs), prefetchFileCount, func(ctx context.Context, runIndex int) error {
		receipts, err := t.loadFile(ctx, runs[runIndex].files[0])
		mutex.Lock()
		defer mutex.Unlock()
		for i := range receipts {
			sample := sources[receipts[i].SourceID]
			sample.Flags |= receipts[i].Flags
			sample.HasDeliveries = sample.HasDeliveries || receipts[i].IsOrdinaryDelivery()
			sources[SourceID(strings.Clone(string(receipts[i].SourceID)))] = sample
		}
		return err
	})
	return sources, err
}
