// Package wire holds the protobuf messages that hopcopy's processes exchange, and the coordinator's stored records.
package wire

import (
	"math"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

// AddScaled adds factor times each quantity of other, without its parts. x must have a Payload.
func (x *Demand) AddScaled(other *Demand, factor int64) {
	x.Payload.Objects += factor * other.GetPayload().GetObjects()
	x.Payload.Bytes += factor * other.GetPayload().GetBytes()
	x.OverheadBytes += factor * other.GetOverheadBytes()
	x.ReadRequests += factor * other.GetReadRequests()
	x.WriteRequests += factor * other.GetWriteRequests()
	x.RetrievalFee += factor * other.GetRetrievalFee()
	x.DestinationReadRequests += factor * other.GetDestinationReadRequests()
	x.ComparedBytes += factor * other.GetComparedBytes()
	x.Reused = addOptionalVolume(x.Reused, other.GetReused(), factor)
	x.Hashed = addOptionalVolume(x.Hashed, other.GetHashed(), factor)
}

// addOptionalVolume returns total plus factor times part, or nil if both are nil.
func addOptionalVolume(total, part *Volume, factor int64) *Volume {
	if part == nil {
		return total
	}
	return &Volume{Objects: total.GetObjects() + factor*part.Objects, Bytes: total.GetBytes() + factor*part.Bytes}
}

// Scale returns a copy with each quantity multiplied by factor and rounded up.
func (x *Demand) Scale(factor float64) *Demand {
	return x.Transform(func(demand *Demand) *Demand { return demand.scaleTotal(factor) })
}

func (x *Demand) scaleTotal(factor float64) *Demand {
	scale := func(value int64) int64 { return int64(math.Ceil(float64(value) * factor)) }
	scaleOptional := func(volume *Volume) *Volume {
		if volume == nil {
			return nil
		}
		return &Volume{Objects: scale(volume.Objects), Bytes: scale(volume.Bytes)}
	}
	return &Demand{
		Reused:                  scaleOptional(x.Reused),
		Hashed:                  scaleOptional(x.Hashed),
		ComparedBytes:           scale(x.ComparedBytes),
		DestinationMask:         x.DestinationMask,
		Payload:                 &Volume{Objects: scale(x.Payload.GetObjects()), Bytes: scale(x.Payload.GetBytes())},
		OverheadBytes:           scale(x.OverheadBytes),
		ReadRequests:            scale(x.ReadRequests),
		WriteRequests:           scale(x.WriteRequests),
		RetrievalFee:            scale(x.RetrievalFee),
		DestinationReadRequests: scale(x.DestinationReadRequests),
	}
}

// SumSourceBytes returns what is read from the source.
func (x *Demand) SumSourceBytes() int64 { return x.GetPayload().GetBytes() + x.GetHashed().GetBytes() }

// ComputeFees returns, in nanodollars, what the stores of spec charge for x beyond the prices of their regions.
func (x *Demand) ComputeFees(spec *hopcopyv1.JobSpec) int64 {
	fees := x.GetRetrievalFee()
	fees += spec.GetSource().GetInternetAccess().ComputeSurcharge(x.GetReadRequests(), 0, x.SumSourceBytes())
	fees += x.GetReadRequests() * spec.GetSource().GetFees().GetKeyNanodollars()
	for index, destination := range spec.GetDestinations() {
		if part := x.FindPart(index); part != nil {
			own := destination.GetFees()
			fees += part.DestinationReadRequests * own.GetReadNanodollars()
			fees += part.WriteRequests * (own.GetWriteNanodollars() + own.GetKeyNanodollars())
			fees += int64(units.USDPerGB(own.GetReplicationUsdPerGb()).ComputeCost(units.Bytes(part.GetPayload().GetBytes())))
			access := destination.GetInternetAccess()
			fees += access.ComputeSurcharge(part.DestinationReadRequests, part.WriteRequests, part.ComparedBytes)
		}
	}
	return fees
}

// Add adds other, which may be nil.
func (x *Volume) Add(other *Volume) {
	x.Objects += other.GetObjects()
	x.Bytes += other.GetBytes()
}

// SumVolumes sums one volume of the demands that concern a destination of mask.
func (x *Segment) SumVolumes(mask uint32, getVolume func(*Demand) *Volume) *Volume {
	total := &Volume{}
	for _, demand := range x.GetDemands() {
		total.Add(demand.SelectVolume(mask, getVolume))
	}
	return total
}
