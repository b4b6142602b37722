package segments

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// maxExactMaskCount bounds the demands that a plan sees, and so the time of each tick.
const maxExactMaskCount = 1024

// demandTotals sums demands by destination mask. The zero value is empty.
type demandTotals struct {
	exact map[uint32]*wire.Demand
	// overflow merges the masks that found exact full. While it is not nil, exact gains no mask, so none is in both.
	// merged sums the demands that a listing has merged. Each is nil if it is empty.
	overflow, merged *wire.Demand
}

func (t *demandTotals) addDemand(part *wire.Demand, sign int64) {
	if part.OverheadBytes == 0 {
		part = part.Scale(1)
		part.OverheadBytes = 1 // Only an empty total may have no overhead.
	}
	total, isExact := t.exact[part.DestinationMask]
	switch {
	case part.Parts != nil:
		t.merged = mergeDemand(t.merged, part, sign)
	case isExact:
		if total.AddScaled(part, sign); total.OverheadBytes == 0 {
			delete(t.exact, part.DestinationMask)
		}
	case t.overflow != nil || len(t.exact) == maxExactMaskCount:
		t.overflow = mergeDemand(t.overflow, part, sign)
	default:
		if t.exact == nil {
			t.exact = map[uint32]*wire.Demand{}
		}
		t.exact[part.DestinationMask] = wire.NewDemand(part.DestinationMask)
		t.exact[part.DestinationMask].AddScaled(part, sign)
	}
}

// mergeDemand returns total with part added or subtracted. An empty total is nil.
func mergeDemand(total, part *wire.Demand, sign int64) *wire.Demand {
	total = cmp.Or(total, wire.NewDemand(0))
	if total.Merge(part, sign); total.OverheadBytes == 0 {
		return nil
	}
	return total
}

func (t *demandTotals) clone() *demandTotals {
	result := &demandTotals{
		exact: maps.Clone(t.exact), overflow: proto.CloneOf(t.overflow), merged: proto.CloneOf(t.merged),
	}
	for mask, total := range result.exact {
		result.exact[mask] = total.Scale(1)
	}
	return result
}

// listDemands returns a copy of the demands, less sentBytes of payload. The exact ones come first, in mask order.
func (t *demandTotals) listDemands(sentBytes units.Bytes) (demands []*wire.Demand) {
	for _, mask := range slices.Sorted(maps.Keys(t.exact)) {
		demands = append(demands, t.exact[mask])
	}
	for _, total := range []*wire.Demand{t.overflow, t.merged} {
		if total != nil {
			demands = append(demands, total)
		}
	}
	var payloadBytes int64
	for _, demand := range demands {
		payloadBytes += demand.Payload.Bytes
	}
	fraction := 1 - min(float64(sentBytes)/float64(max(payloadBytes, 1)), maxDeliveredFraction)
	for index, demand := range demands {
		demands[index] = demand.Transform(func(total *wire.Demand) *wire.Demand { return scalePayload(total, fraction) })
	}
	return demands
}

// scalePayload scales the payload of total and its share of the requests. The reused and hashed objects remain.
func scalePayload(total *wire.Demand, fraction float64) *wire.Demand {
	unsentBytes := total.Reused.GetBytes() + total.Hashed.GetBytes()
	if unsentBytes == 0 {
		return total.Scale(fraction)
	}
	unsentShare := float64(unsentBytes) / float64(unsentBytes+total.Payload.Bytes)
	scaled := total.Scale(unsentShare + (1-unsentShare)*fraction)
	scaled.Payload = total.Scale(fraction).Payload
	whole := total.Scale(1)
	scaled.Reused = whole.Reused
	scaled.Hashed = whole.Hashed
	scaled.ComparedBytes = whole.ComparedBytes
	return scaled
}

// ListUnpaidDemands is Backlog.ListDemands, but applies omitPaidWork to the assigned segments among openIndexes.
// sentBytes count for those of them with the most destinations first, so that the cost of the result is a lower bound.
func (q *Queue) ListUnpaidDemands(sentBytes units.Bytes, openIndexes []uint64) []*wire.Demand {
	totals := q.Backlog.demands.clone()
	openBytes := map[uint32]units.Bytes{}
	for _, index := range slices.Compact(slices.Sorted(slices.Values(openIndexes))) {
		s := q.Table.byIndex[index]
		if s == nil {
			continue
		}
		for _, listed := range wire.RestrictDemands(s.record.Segment.Demands, ^s.record.DoneMask) {
			if listed.DestinationMask&s.assignedMask&^q.separatedMask != 0 {
				undelivered := listed.Scale(1 - s.record.DeliveredFraction)
				totals.addDemand(undelivered.Transform(omitPaidWork), 1)
				totals.addDemand(undelivered, -1)
				if listed.Parts == nil {
					openBytes[listed.DestinationMask] += units.Bytes(undelivered.Payload.Bytes)
				}
			}
		}
	}
	if len(totals.exact) > 1 {
		sentBytes -= totals.subtractWidestFirst(sentBytes, openBytes)
	}
	return totals.listDemands(sentBytes)
}

// subtractWidestFirst removes up to sentBytes of payload from the exact demands, in descending order of their number of
// destinations and at most limits from each. It returns the payload that it has removed.
func (t *demandTotals) subtractWidestFirst(sentBytes units.Bytes, limits map[uint32]units.Bytes) (removed units.Bytes) {
	masks := slices.SortedFunc(maps.Keys(limits), func(a, b uint32) int {
		return cmp.Or(bits.OnesCount32(b)-bits.OnesCount32(a), cmp.Compare(a, b))
	})
	for _, mask := range masks {
		if total, isExact := t.exact[mask]; isExact && total.Payload.Bytes > 0 {
			size := min(sentBytes-removed, limits[mask])
			t.exact[mask] = scalePayload(total, 1-min(float64(size)/float64(total.Payload.Bytes), maxDeliveredFraction))
			removed += size
		}
	}
	return removed
}

// omitPaidWork returns demand without what its task may have paid for before it sends any payload: the requests, and
// the objects that it adopts, hashes or reuses.
func omitPaidWork(demand *wire.Demand) *wire.Demand {
	unpaid := demand.Scale(1 - maxDeliveredFraction)
	payloadShare := float64(demand.Payload.Bytes) / float64(max(demand.SumSourceBytes()+demand.Reused.GetBytes(), 1))
	sent := demand.Scale(max(payloadShare, 1-maxDeliveredFraction))
	unpaid.Payload = demand.Scale(1).Payload
	unpaid.OverheadBytes = sent.OverheadBytes
	unpaid.RetrievalFee = sent.RetrievalFee
	return unpaid
}
