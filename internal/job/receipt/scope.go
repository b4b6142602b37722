package receipt

import (
	"cmp"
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

// computeKeysPerByte returns Table.keysPerByte for the verification of objects.
func (s Scope) computeKeysPerByte() float64 {
	// bytesPerKey take as long to read as a listing takes for one key.
	const bytesPerKey = 2048
	if s.SkipsContent {
		return 0
	}
	return cmp.Or(s.SampleFraction, 1) / bytesPerKey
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
		if err != nil || slice.EndsAfter(located.Key, table.getWeight(located.Receipt)) {
			return err
		}
	}
	return nil
}
