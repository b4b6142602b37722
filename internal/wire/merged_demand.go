package wire

import (
	"math/bits"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
)

// A job with 32 destinations can have a different set of them for each key. A merged demand, which has Parts, bounds
// the memory for those sets. It is exact for the source and for each destination. For any other subset it is an upper
// bound: the sum of the parts, or the whole if that is less. See journal/many-destinations.md.

// NewDemand returns an empty demand of the destinations of mask.
func NewDemand(mask uint32) *Demand { return &Demand{DestinationMask: mask, Payload: &Volume{}} }

// FindPart returns the demand that applies at one destination, or nil.
func (x *Demand) FindPart(destinationIndex int) *Demand {
	switch {
	case x.GetDestinationMask()&(1<<destinationIndex) == 0:
		return nil
	case x.Parts == nil:
		return x
	default:
		return x.Parts[x.getPartIndex(destinationIndex)]
	}
}

func (x *Demand) getPartIndex(destinationIndex int) int {
	return bits.OnesCount32(x.DestinationMask & (1<<destinationIndex - 1))
}

// Merge adds (sign 1) or subtracts (sign -1) other. x must be merged, or have an empty mask.
// Every demand has OverheadBytes, so a part without any is empty, and is removed.
func (x *Demand) Merge(other *Demand, sign int64) {
	x.AddScaled(other, sign)
	for destinationIndex := range bitmask.IterateIndexes(other.DestinationMask) {
		bit, partIndex := uint32(1)<<destinationIndex, x.getPartIndex(destinationIndex)
		if x.DestinationMask&bit == 0 {
			x.DestinationMask |= bit
			x.Parts = slices.Insert(x.Parts, partIndex, NewDemand(bit))
		}
		part := x.Parts[partIndex]
		if part.AddScaled(other.FindPart(destinationIndex), sign); part.OverheadBytes == 0 {
			x.DestinationMask &^= bit
			x.Parts = slices.Delete(x.Parts, partIndex, partIndex+1)
		}
	}
}

// Transform returns the result of convert for x, with its results for the parts of x. convert must return a new demand.
// Its argument has no parts.
func (x *Demand) Transform(convert func(*Demand) *Demand) *Demand {
	if x.Parts == nil {
		return convert(x)
	}
	result := convert(x.scaleTotal(1))
	for _, part := range x.Parts {
		result.Parts = append(result.Parts, convert(part))
	}
	return result
}

// SelectVolume returns the part of one volume that concerns a destination of mask. It may be nil.
func (x *Demand) SelectVolume(mask uint32, getVolume func(*Demand) *Volume) *Volume {
	switch {
	case x.DestinationMask&mask == 0:
		return nil
	case x.Parts == nil || x.DestinationMask&^mask == 0:
		return getVolume(x)
	}
	total := &Volume{}
	for _, part := range x.Parts {
		total.Add(part.SelectVolume(mask, getVolume))
	}
	return &Volume{
		Objects: min(total.Objects, getVolume(x).GetObjects()),
		Bytes:   min(total.Bytes, getVolume(x).GetBytes()),
	}
}

// restrict returns a copy of x for those of its destinations that are in mask.
func (x *Demand) restrict(mask uint32) *Demand {
	result := x.scaleTotal(1)
	result.DestinationMask &= mask
	if x.Parts == nil {
		return result
	}
	sum := NewDemand(0)
	for _, part := range x.Parts {
		if part.DestinationMask&mask != 0 {
			result.Parts = append(result.Parts, part.scaleTotal(1))
			sum.AddScaled(part, 1)
		}
	}
	result.Payload = x.SelectVolume(mask, (*Demand).GetPayload)
	if x.Reused != nil {
		result.Reused = x.SelectVolume(mask, (*Demand).GetReused)
	}
	if x.Hashed != nil {
		result.Hashed = x.SelectVolume(mask, (*Demand).GetHashed)
	}
	result.OverheadBytes = min(x.OverheadBytes, sum.OverheadBytes)
	result.ReadRequests = min(x.ReadRequests, sum.ReadRequests)
	result.RetrievalFee = min(x.RetrievalFee, sum.RetrievalFee)
	result.ComparedBytes = min(x.ComparedBytes, sum.ComparedBytes)
	return result
}
