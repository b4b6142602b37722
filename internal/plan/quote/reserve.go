package quote

import (
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
)

const (
	// unplannedFraction of a plan's cost stays unplanned. It can be small, because moving the remaining bytes
	// to cheaper routes frees more.
	unplannedFraction = 0.002
	// DriftFraction is how far drifting link rates alone can raise the cost of the cheapest plan.
	DriftFraction = 0.02
	// A fault loses up to faultTrafficTime of one source VM's traffic, as a forfeited grant and as resent chunks.
	// It delays the job by one boot and faultDelay.
	faultTrafficTime = 8 * time.Second
	faultDelay       = 10 * time.Second
	// Grants and bytes in flight shrink with the slack, until a fault loses only minFaultTrafficTime of traffic.
	minFaultTrafficTime = 1500 * time.Millisecond
	// faultFraction of a job's cost is the most that it reserves beyond that.
	faultFraction = 0.001

	// RerunCostFraction is one of the three margins by which a stated minimum cap exceeds the least acceptable one,
	// because listing spend and the sampled compression ratio vary between runs.
	RerunCostFraction = 0.005
	// RerunSpendFraction is the margin on what a listing has cost.
	RerunSpendFraction = 0.5
	rerunVMTime        = 2 * time.Second
	// overrunVMTime is the delay, beyond twice the planned time, that the cap of a job with only a floor covers.
	overrunVMTime = 30 * time.Second
)

func addFraction(amount units.Money, fraction float64) units.Money {
	return amount + units.Money(math.Ceil(float64(amount)*fraction))
}

// removeFraction is the inverse of addFraction.
func removeFraction(amount units.Money, fraction float64) units.Money {
	return amount - units.Money(float64(amount)*fraction/(1+fraction))
}

// chooseReserveFraction returns the job's own reserve fraction, or automaticFraction if it has none.
func (r *Request) chooseReserveFraction(automaticFraction float64) float64 {
	if r.hasAutomaticReserve() {
		return automaticFraction
	}
	return r.Spec.GetReserveFraction()
}

// SelectLargerReserve returns r without its reserve fraction if the automatic reserve is larger. A job that runs needs
// the automatic amount, because that includes its packet headers and prepaid leases.
func (r Request) SelectLargerReserve() Request {
	if r.hasAutomaticReserve() {
		return r
	}
	automatic := r
	automatic.Spec = proto.CloneOf(r.Spec)
	automatic.Spec.ReserveFraction = nil
	explicitQuote, explicitErr := ComputeCheapest(r)
	automaticQuote, automaticErr := ComputeCheapest(automatic)
	if explicitErr == nil && automaticErr == nil && explicitQuote.RequiredCost > automaticQuote.RequiredCost {
		return r
	}
	return automatic
}

// computeMaxCeiling returns the highest ceiling cost of an acceptable plan.
func (c *calculator) computeMaxCeiling() units.Money {
	maxCost, _ := c.getCap()
	if c.IsAdmitted {
		return c.withholdUncertainSaving(maxCost - c.Spent)
	}
	return removeFraction(maxCost-c.Spent, c.chooseReserveFraction(unplannedFraction))
}

// computePlanBudget returns the ceiling cost up to which a plan may spend on speed.
func (c *calculator) computePlanBudget() units.Money {
	maxCost, _ := c.getCap()
	budget := removeFraction(maxCost-c.Spent, c.chooseReserveFraction(unplannedFraction))
	if c.hasAutomaticReserve() {
		budget -= c.computeFaultCost()
	}
	return min(max(c.withholdUncertainSaving(budget), c.cheapest.Cost.Ceiling), c.computeMaxCeiling())
}

// computeFaultCost returns the cost of losing one gateway so late that slowing down cannot pay for it.
// A small job puts at most DriftFraction of its cost at risk.
func (c *calculator) computeFaultCost() units.Money {
	source, _ := c.Profile.LookupRegion(c.problem.Source)
	remainingCost := c.cheapest.Cost.Total()
	computeCost := func(size units.Bytes) units.Money {
		return remainingCost.Scale(float64(size) / float64(max(1, c.problem.WireSize())))
	}
	maxLoss := computeCost(source.VMEgress.BytesIn(faultTrafficTime))
	minLoss := computeCost(min(source.VMEgress, c.cheapest.Rate).BytesIn(minFaultTrafficTime))
	jobCost := c.Spent + remainingCost
	return min(maxLoss, max(minLoss, jobCost.Scale(faultFraction)), jobCost.Scale(DriftFraction)) +
		c.computeDelayCost(c.cheapest, source.VMBootTime+faultDelay)
}

// findPlanWithShortLeases returns the cheapest plan that is fast enough, if it fits with leases that end
// FinalLeaseMargin after the transfer or with the first lease, whichever is later.
// Otherwise it returns a *RefusalError.
func (c *calculator) findPlanWithShortLeases() (*solver.Plan, error) {
	if cheapest, err := c.findCheapestAcceptable(); err == nil && c.hasAutomaticReserve() && c.Lease == 0 {
		problem := *c.problem
		plan := *cheapest
		problem.Reserve.Lease = max(problem.Reserve.Lease-plan.TransferTime, FinalLeaseMargin)
		plan.Cost = problem.ComputeCost(&plan)
		if plan.Cost.Ceiling <= c.computeMaxCeiling() {
			return &plan, nil
		}
	}
	return nil, c.buildRefusal(c.computeRequiredRate())
}

// computeDelayCost returns the cost of keeping the VMs of plan for delay.
func (c *calculator) computeDelayCost(plan *solver.Plan, delay time.Duration) units.Money {
	var price units.USDPerHour
	for _, region := range c.Profile.Regions {
		price += units.USDPerHour(plan.VMs[region.Name]) * (region.VMPrice + c.problem.Reserve.ControlPrice)
	}
	return price.ComputeCost(delay)
}

// computeMinCap returns a cap under which a rerun of the job, or its resumption, accepts plan.
func (c *calculator) computeMinCap(plan *solver.Plan) units.Money {
	fraction := c.chooseReserveFraction(unplannedFraction)
	spent := addFraction(c.Spent, RerunSpendFraction)
	delay := rerunVMTime
	if c.IsAdmitted {
		// A paused job rents its VMs again, and should not pause at its first retry.
		fraction = c.chooseReserveFraction(DriftFraction)
		spent = c.Spent
		delay += startupTime + c.problem.Reserve.Lease
	}
	amount := spent + c.UnplannedCost + addFraction(solver.AddCostMargin(c.computeRestartCeiling(plan)), fraction)
	if c.hasAutomaticReserve() || c.Spent > 0 {
		amount += units.Money(float64(plan.Cost.Ceiling)*RerunCostFraction) + c.computeDelayCost(plan, delay)
	}
	return min(amount, units.MaxMoney)
}

// computeRestartCeiling returns the ceiling cost of plan after a pause has released the live VMs.
// Before admission, Spent already holds what a rerun pays to start them.
func (c *calculator) computeRestartCeiling(plan *solver.Plan) units.Money {
	if !c.IsAdmitted {
		return plan.Cost.Ceiling
	}
	restarted := *c.problem
	restarted.LiveVMs = nil
	return restarted.ComputeCost(plan).Ceiling
}

// computeDefaultCap returns the cap of a job that has only a floor: the quote plus the whole reserve.
// It covers the plan's VMs until the deadline, because stores and hosts may be slower than the profile says.
func (c *calculator) computeDefaultCap(plan *solver.Plan) units.Money {
	amount := c.Spent + addFraction(plan.Cost.Ceiling, c.chooseReserveFraction(DriftFraction))
	if c.hasAutomaticReserve() {
		delay := max(plan.TransferTime, units.ConvertSeconds(c.Spec.GetDeadlineSeconds())-plan.TransferTime)
		amount += c.computeDelayCost(plan, delay) + c.computeDelayCost(plan, overrunVMTime)
	}
	return min(amount, units.MaxMoney)
}

// computeSafeCap returns the lowest cap that leaves DriftFraction above the cheapest plan.
func (c *calculator) computeSafeCap() units.Money {
	return c.Spent + addFraction(max(c.cheapest.Cost.Ceiling, c.uncompressedCeiling), DriftFraction)
}

func (c *calculator) isCapTight() bool {
	maxCost, _ := c.getCap()
	return maxCost < c.computeSafeCap()
}
