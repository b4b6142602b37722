package manifest

import (
	"math/bits"
	"slices"

	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// DemandCounter sums the demand of replacing or comparing objects at every destination.
type DemandCounter struct {
	segmenter *Segmenter
	total     *wire.Demand
}

// NewDemandCounter returns a counter without objects.
func NewDemandCounter(layout Layout, destinationCount int) DemandCounter {
	total := wire.NewDemand(1<<destinationCount - 1)
	return DemandCounter{total: total, segmenter: NewSegmenter(layout, func(output Output) error {
		for _, demand := range output.Summarize(layout).Demands {
			total.AddScaled(demand, 1)
		}
		return nil
	})}
}

// AddObject adds the next object in key order, with action at every destination.
func (c DemandCounter) AddObject(object store.Object, action decision.Action) {
	decisions := slices.Repeat([]decision.Decision{{Action: action}}, bits.Len32(c.total.DestinationMask))
	_ = c.segmenter.AddEntry(Entry{Object: object, Decisions: decisions}, false) // Only the callback can fail.
}

// ComputeTotal returns the demand after the last object.
func (c DemandCounter) ComputeTotal() *wire.Demand {
	_ = c.segmenter.Flush() // Only the callback can fail.
	return c.total
}
