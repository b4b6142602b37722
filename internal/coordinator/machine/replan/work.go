package replan

import (
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// minSampleShare is the part of the payload from which the realized compression ratio counts.
const minSampleShare = 0.05

// Work is data that remains to be sent.
type Work struct {
	Demands []*wire.Demand
	// CompressionRatio is wire bytes per payload byte.
	CompressionRatio float64
	// Transcoding is included in CompressionRatio.
	Transcoding quote.Transcoding
}

// SumPayloadBytes returns the bytes that at least one destination lacks.
func (w Work) SumPayloadBytes() (size units.Bytes) {
	for _, demand := range w.Demands {
		size += units.Bytes(demand.Payload.Bytes)
	}
	return size
}

// SumWireBytes returns the size of the chunks that carry the work.
func (w Work) SumWireBytes() units.Bytes {
	size := units.Bytes(float64(w.SumPayloadBytes()) * w.CompressionRatio)
	for _, demand := range w.Demands {
		size += units.Bytes(demand.OverheadBytes)
	}
	return size
}

// LimitFraming returns the work with at most framingRatio overhead bytes per payload byte.
func (w Work) LimitFraming(framingRatio float64) Work {
	boundBytes := w.SumWireBytes() - units.Bytes(float64(w.SumPayloadBytes())*w.CompressionRatio)
	factor := policy.Clamp(framingRatio*float64(w.SumPayloadBytes())/float64(max(boundBytes, 1)), 0, 1)
	demands := w.Demands
	w.Demands = nil
	for _, demand := range demands {
		w.Demands = append(w.Demands, demand.Transform(func(demand *wire.Demand) *wire.Demand {
			limited := demand.Scale(1)
			if demand.Hashed.GetObjects() == 0 { // The calls for hashed objects are not the framing of any chunk.
				limited.OverheadBytes = max(demand.Scale(factor).OverheadBytes, 1)
			}
			return limited
		}))
	}
	return w
}

// Compression is what is known about the compression ratio of a pass.
type Compression struct {
	// Bound is the listing's conservative estimate for all NeededBytes.
	Bound                                        float64
	NeededBytes, SentPayloadBytes, SentWireBytes units.Bytes
}

// EstimateRatio returns the ratio to plan with. A better ratio than the bound is not extrapolated.
func (c Compression) EstimateRatio() float64 {
	if float64(c.SentPayloadBytes) <= minSampleShare*float64(c.NeededBytes) {
		return c.Bound
	}
	return policy.Clamp(float64(c.SentWireBytes)/float64(c.SentPayloadBytes), c.Bound, 1)
}

// EstimateBestRatio assumes that the bound holds for the whole payload,
// so that what compressed badly so far leaves a lower ratio for the rest.
func (c Compression) EstimateBestRatio() float64 {
	unsentBytes := float64(c.NeededBytes - c.SentPayloadBytes)
	if c.Bound == 1 || unsentBytes <= 0 {
		return c.Bound
	}
	return policy.Clamp((c.Bound*float64(c.NeededBytes)-float64(c.SentWireBytes))/unsentBytes, c.Bound/2, c.Bound)
}
