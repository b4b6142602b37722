package quote

import (
	"cmp"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// verifyTimePerObject is the least time that a gateway spends on an object that it looks up.
const verifyTimePerObject = 5 * time.Microsecond

// A Verification is the work of checking objects against their receipts.
type Verification struct {
	// Spec is nil for a full read.
	Spec        *hopcopyv1.Verification
	ObjectCount int64
	// RangeCount is the number of requests that read all content.
	RangeCount int64
	Size       units.Bytes
	// RetrievalFee is the surcharge for a full read.
	RetrievalFee units.Money
}

// applySpec returns the objects that are looked up, and the bytes that are read.
func (v Verification) applySpec() Verification {
	fraction := cmp.Or(v.Spec.GetSampleFraction(), 1)
	v.ObjectCount = int64(float64(v.ObjectCount) * fraction)
	if v.Spec.GetSizesOnly() {
		fraction = 0
	}
	v.RangeCount = int64(float64(v.RangeCount) * fraction)
	v.Size, v.RetrievalFee = units.Bytes(float64(v.Size)*fraction), v.RetrievalFee.Scale(fraction)
	return v
}

// ComputeStoreCost returns the price of the requests, for a reader in region.
func (v Verification) ComputeStoreCost(region profile.Region) units.Money {
	v = v.applySpec()
	return region.ComputeStoreCost(v.ObjectCount+v.RangeCount, 0, v.Size) + v.RetrievalFee
}

// EstimateWorkTime returns the least time that one gateway in region takes.
func (v Verification) EstimateWorkTime(region profile.Region) time.Duration {
	v = v.applySpec()
	return max(time.Duration(v.ObjectCount)*verifyTimePerObject,
		units.ConvertSeconds(float64(v.Size)/max(region.VMIngress.BytesPerSecond(), 1)))
}
