package receipt

import (
	"context"
	"math/rand/v2"

	"github.com/hopcopy/hopcopy/internal/job/scan"
)

// Scope restricts a verification. The zero value reads all objects.
type Scope struct {
	// SampleFraction, if positive, is the probability that an object is checked.
	SampleFraction float64 `json:"sample_fraction,omitempty"`
	// SkipsContent compares only each object's kind, size and version.
	SkipsContent bool `json:"sizes_only,omitempty"`
}

func (s Scope) drawSelection() bool {
	return s.SampleFraction == 0 || rand.Float64() < s.SampleFraction
}

// visitLiveReceipts calls visit for the receipts in force that describe an object, until slice ends.
func visitLiveReceipts(ctx context.Context, table *Table, slice *scan.Slice, visit func(locatedReceipt) error) error {
	for located, err := range table.mergeRange(slice.Keys, prefetchFileCount).Iterate(ctx) {
		if err == nil && !located.State.IsTombstone() {
			err = visit(located)
		}
		if err != nil || slice.EndsAfter(located.Key, 1) {
			return err
		}
	}
	return nil
}
