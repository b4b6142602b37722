package quote

import (
	"errors"
	"fmt"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
)

const (
	maxFloorGbps       = 1e9
	maxDeadlineSeconds = 1e9
	maxReserveFraction = 1
)

// ValidateSpec checks the regions, the constraint and the planning options of spec.
func ValidateSpec(spec *hopcopyv1.JobSpec, network *profile.Profile) error {
	problem := newProblem(spec, network)
	if err := problem.Validate(); err != nil {
		return err
	}
	if spec.MaxCostNanodollars == nil && !spec.HasFloor() {
		return errors.New("the job needs a cost cap, a throughput floor or a deadline")
	}
	if spec.GetDisableCompression() && spec.GetMaximizeCompression() {
		return errors.New("disable_compression and maximize_compression are both set, expected at most one")
	}
	if spec.GetDisableCompression() && spec.GetAssumeCompression() {
		return errors.New("disable_compression and assume_compression are both set, expected at most one")
	}
	for _, field := range []struct {
		name           string
		value, maximum float64
	}{
		{"the cost cap in dollars", units.Money(spec.GetMaxCostNanodollars()).USD(), units.MaxMoney.USD()},
		{"the throughput floor in Gbps", spec.GetMinGbps(), maxFloorGbps},
		{"the deadline in seconds", spec.GetDeadlineSeconds(), maxDeadlineSeconds},
		{"the reserve fraction", spec.GetReserveFraction(), maxReserveFraction},
	} {
		if !(field.value >= 0 && field.value <= field.maximum) {
			return fmt.Errorf("%s is %v, expected 0 to %.0f", field.name, field.value, field.maximum)
		}
	}
	return validateRegions(spec, network, problem.ListEndpoints())
}

func newProblem(spec *hopcopyv1.JobSpec, network *profile.Profile) *solver.Problem {
	return &solver.Problem{
		Profile: network, Source: spec.GetSource().GetRegion(), Destinations: spec.ListDestinationRegions(),
		Strategy: solver.Strategy(spec.GetStrategy()),
	}
}

// ComputeFilterTraffic bounds the billed bytes that the destinations' filters add to one gateway's assignment.
func ComputeFilterTraffic(spec *hopcopyv1.JobSpec) units.Bytes {
	const framingDivisor = 4 // Covers HTTP/2, TLS and packet headers, and the acknowledgements.
	size := units.Bytes(spec.ComputeFilterSize())
	return size + size/framingDivisor
}
