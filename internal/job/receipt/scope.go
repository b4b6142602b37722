package receipt

import (
	"context"
	"math/rand/v2"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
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

// Volume describes the objects that have a receipt.
type Volume struct {
	ObjectCount int64
	Bytes       units.Bytes
	Largest     Receipt
}

// addReceipts adds the receipts of destination, with prefix before each key.
func (v *Volume) addReceipts(ctx context.Context, destination store.Metadata, prefix string) error {
	metadata, err := openMetadataCheck(ctx, destination)
	if err != nil {
		return err
	}
	return streamLiveReceipts(metadata.table)(ctx, func(located locatedReceipt) error {
		v.ObjectCount++
		v.Bytes += located.Size
		if located.Size >= v.Largest.Size {
			v.Largest = *located.Receipt
			v.Largest.Key = prefix + located.Key
		}
		return nil
	})
}

func streamLiveReceipts(table *Table) pipeline.Stream[locatedReceipt] {
	return filterReceipts(
		table.mergeRange(store.KeyRange{}, prefetchFileCount),
		func(r *Receipt) bool { return !r.State.IsTombstone() },
	)
}
