package quote

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
)

const (
	// A floor holds from submit to done, so its plan assumes that the gateways deliver only this fraction of
	// the planned rate, and that start-up, ramp and the final commits take rampTime.
	deliveredFraction = 0.95
	rampTime          = 4 * time.Second
	// deadlineMargin is an upper bound of that time.
	deadlineMargin = 2 * rampTime

	rateTolerance = 1e-9
)

// chooseCheapestPlan returns the plan of a job that has a floor or a deadline.
func (c *calculator) chooseCheapestPlan() (*solver.Plan, error) {
	plan, err := c.findPlanForTargetRate()
	if err != nil || c.getLongestBootTime() == 0 || !c.missesFloor(plan) {
		return plan, err
	}
	// The target is at most the useful rate of VMs that have to boot, which the current VMs may exceed.
	restricted, err := c.restrictToCurrentVMs()
	if isInfeasible(err) {
		return plan, nil
	} else if err != nil {
		return nil, err
	}
	if current, err := restricted.findPlanForTargetRate(); err == nil &&
		c.computeDurationSeconds(current) < c.computeDurationSeconds(plan) {
		return current, nil
	}
	return plan, nil
}

// findPlanForTargetRate falls back on the required rate before it refuses the job.
func (c *calculator) findPlanForTargetRate() (*solver.Plan, error) {
	requiredRate := c.computeRequiredRate()
	targetRate := c.computeTargetRate(requiredRate)
	plan, err := c.findCheapestAffordable(targetRate)
	if isInfeasible(err) && targetRate > requiredRate {
		plan, err = c.findEarliestFinish(c.computePlanBudget(), func(*calculator) units.Gbps { return targetRate })
		if err == nil && plan.Rate < requiredRate {
			plan, err = c.findCheapestAffordable(requiredRate)
		}
	}
	plan, err = c.findCheapestOverBootLimits(plan, err, (*calculator).findPlanWithHeadroom)
	// The VMs that boot sooner, or the current ones, may meet a deadline that leaves no time to boot others.
	for _, limit := range c.listBootLimits() {
		if !isInfeasible(err) {
			break
		}
		var restricted *calculator
		if restricted, err = c.restrictToBootTime(limit); err == nil {
			plan, err = restricted.findCheapestAffordable(restricted.computeRequiredRate())
		}
	}
	if isInfeasible(err) {
		return c.findPlanWithShortLeases()
	}
	return plan, err
}

// findPlanWithHeadroom returns the cheapest affordable plan at the target rate, unless that misses the floor.
func (c *calculator) findPlanWithHeadroom() (*solver.Plan, error) {
	plan, err := c.findCheapestAffordable(c.computeTargetRate(c.computeRequiredRate()))
	if err == nil && c.missesFloor(plan) {
		return nil, &solver.InfeasibleError{Reason: "the plan at the target rate misses " + c.describeFloor()}
	}
	return plan, err
}

// findCheapestAcceptable returns the cheapest plan that is fast enough, whatever the cap.
func (c *calculator) findCheapestAcceptable() (*solver.Plan, error) {
	choosePlan := func(c *calculator) (*solver.Plan, error) { return c.solver.FindCheapest(c.computeRequiredRate()) }
	plan, err := choosePlan(c)
	return c.findCheapestOverBootLimits(plan, err, choosePlan)
}

// findCheapestOverBootLimits returns the cheapest of best and the results of choosePlan under each boot limit.
// A plan without the VMs that boot longest has more time to transfer, and so needs a lower rate.
// bestErr is the error of the search for best, and is returned if no limit gives a plan either.
func (c *calculator) findCheapestOverBootLimits(best *solver.Plan, bestErr error, choosePlan planChooser,
) (*solver.Plan, error) {
	if bestErr != nil && !isInfeasible(bestErr) {
		return nil, bestErr
	}
	for _, limit := range c.listBootLimits() {
		if bestErr == nil && (best.Cost.Ceiling <= c.cheapest.Cost.Ceiling ||
			(c.getLongestBootTime()-limit).Seconds() < negligibleTimeShare*best.TransferTime.Seconds()) {
			continue
		}
		var plan *solver.Plan
		restricted, err := c.restrictToBootTime(limit)
		if err == nil {
			plan, err = choosePlan(restricted)
		}
		switch {
		case isInfeasible(err):
		case err != nil:
			return nil, err
		case bestErr != nil || addFraction(plan.Cost.Ceiling, negligibleCostShare) < best.Cost.Ceiling:
			best, bestErr = plan, nil
		}
	}
	return best, bestErr
}

func (c *calculator) findCheapestAffordable(minRate units.Gbps) (*solver.Plan, error) {
	maxCeiling := c.computeMaxCeiling()
	plan, err := c.solver.FindCheapest(minRate)
	if err == nil && plan.Cost.Ceiling > maxCeiling {
		// A plan that fits may lie within the optimality gap.
		plan, err = c.solver.FindFastest(maxCeiling, unlimitedRate)
		if err == nil && plan.Rate < minRate*(1-rateTolerance) {
			err = &solver.InfeasibleError{Reason: fmt.Sprintf("no plan reaches %v under the cap", minRate)}
		}
	}
	return plan, err
}

// getRemainingSeconds returns the time for the transfer that the deadline leaves, and that the floor's mean rate does.
// Each is infinite if the job has no such constraint.
func (m *timeModel) getRemainingSeconds() (untilDeadline, untilFloor float64) {
	used := (m.Elapsed + m.computeInitialBootTime() + m.computeListingTime()).Seconds() + m.EstimateCheckTime().Seconds()
	untilDeadline = math.Inf(1)
	untilFloor = math.Inf(1)
	if deadline := m.Spec.GetDeadlineSeconds(); deadline > 0 {
		untilDeadline = deadline - used
	}
	if floor := m.Spec.GetMinGbps(); floor > 0 {
		untilFloor = max(m.TotalPayload, m.sumPayload()).Gigabytes()*8/floor - used
	}
	return untilDeadline, untilFloor
}

// computeFloorRate returns the wire rate at which the payload flows at the floor.
// A tiny job, which is mostly framing, does not need more than the floor on the wire.
func (m *timeModel) computeFloorRate() units.Gbps {
	floor := units.Gbps(m.Spec.GetMinGbps())
	if m.sumPayload() == 0 {
		return 0
	}
	return min(floor/m.convertToThroughput(1), max(floor, m.computeUsefulRate()))
}

// countsDelaysAgainstFloor reports whether a job is refused if it misses its floor from submit to done.
// With VMs that start at once and a short final check, a job of a few seconds only has to transfer at the floor.
func (m *timeModel) countsDelaysAgainstFloor() bool {
	hasBootTime := func(name string) bool { return m.getBootTime(name) > 0 }
	return m.sumPayload() > 0 &&
		(slices.ContainsFunc(m.problem.ListEndpoints(), hasBootTime) || m.EstimateCheckTime() > rampTime)
}

// computeRequiredRate returns the wire rate below which the job is refused.
func (m *timeModel) computeRequiredRate() units.Gbps {
	if m.IsAdmitted {
		return 0
	}
	untilDeadline, untilFloor := m.getRemainingSeconds()
	if m.countsDelaysAgainstFloor() {
		untilDeadline = min(untilDeadline, untilFloor)
	}
	fraction, delay := m.getAdmissionHeadroom()
	return max(m.computeFloorRate(), m.computeDeadlineRate(untilDeadline-delay.Seconds())/fraction)
}

// getAdmissionHeadroom returns the part of the planned rate that an admission counts on, and the time that it allows
// beyond the transfer. See journal/unknown-costs.md.
func (m *timeModel) getAdmissionHeadroom() (fraction units.Gbps, delay time.Duration) {
	if m.IsBareModel() {
		return 1, 0
	}
	return deliveredFraction, deadlineMargin
}

// computeDeadlineRate returns the wire rate that finishes in seconds,
// with the boot of more VMs, the forwarding of parts and the last segment.
func (m *timeModel) computeDeadlineRate(seconds float64) units.Gbps {
	return m.computeRateForSeconds(seconds-(m.computeLongestBootWait()+m.forwardingTime).Seconds()) * m.computeTailFactor()
}

// computeLongestBootWait returns how long after the listing any VM that a plan may add can still be booting.
func (m *timeModel) computeLongestBootWait() time.Duration {
	return max(0, m.getLongestBootTime()-m.computeListingTime())
}

func (m *timeModel) getLongestBootTime() time.Duration {
	var longest time.Duration
	for _, region := range m.Profile.Regions {
		if m.problem.GetVMLimit(region) > m.countCurrentVMs(region.Name) {
			longest = max(longest, region.VMBootTime)
		}
	}
	return longest
}

// listShorterBootTimes returns, in descending order, boot times below the longest of the VMs that a plan may add.
// Each is at most 80% of the previous one, which bounds the number of plans to compare.
func (m *timeModel) listShorterBootTimes() (bootTimes []time.Duration) {
	for previous := m.getLongestBootTime(); previous > 0; {
		next := noBoot
		for _, region := range m.Profile.Regions {
			if m.problem.GetVMLimit(region) > m.countCurrentVMs(region.Name) && region.VMBootTime <= previous*4/5 {
				next = max(next, region.VMBootTime)
			}
		}
		if previous = next; next != noBoot {
			bootTimes = append(bootTimes, next)
		}
	}
	return bootTimes
}

// listBootLimits returns the arguments of restrictToBootTime that shorten the wait for VMs, in descending order.
func (m *timeModel) listBootLimits() []time.Duration {
	if m.getLongestBootTime() == 0 {
		return nil
	}
	return append(m.listShorterBootTimes(), noBoot)
}

// computeTargetRate returns the wire rate to plan for, headroom included. Fixed delays at most double a rate,
// so that a job that is too short to meet its floor from submit to done does not rent every VM.
func (m *timeModel) computeTargetRate(requiredRate units.Gbps) units.Gbps {
	untilDeadline, untilFloor := m.getRemainingSeconds()
	usefulRate := m.computeUsefulRate() * m.computeTailFactor()
	bareRate := max(requiredRate, m.computeFloorRate(), min(usefulRate, m.computeDeadlineRate(untilDeadline)))
	if m.IsBareModel() {
		return bareRate
	}
	seconds := min(untilDeadline-deadlineMargin.Seconds(), untilFloor-rampTime.Seconds())
	catchUpRate := min(m.computeDeadlineRate(seconds), 2*bareRate)
	if m.IsAdmitted {
		bareRate = min(bareRate, catchUpRate/deliveredFraction) // A floor is a mean, so a job that is ahead may slow down.
	}
	return max(bareRate, min(catchUpRate/deliveredFraction, usefulRate))
}

func (m *timeModel) missesFloor(plan *solver.Plan) bool {
	untilDeadline, untilFloor := m.getRemainingSeconds()
	return m.sumPayload() > 0 &&
		m.computeBootTime(plan).Seconds()+plan.TransferTime.Seconds()*(1-rateTolerance) > min(untilDeadline, untilFloor)
}

// computeMinDeadline returns a deadline, in whole seconds, under which a rerun accepts plan.
func (m *timeModel) computeMinDeadline(plan *solver.Plan) time.Duration {
	fixedTime := 2*m.Elapsed + m.computeInitialBootTime() + m.computeListingTime() + m.forwardingTime
	if m.needsMoreVMs(plan) {
		bootLimit := m.getLongestBootTime()
		for _, limit := range m.listShorterBootTimes() {
			if limit >= m.computeBootTime(plan) {
				bootLimit = limit
			}
		}
		fixedTime += max(0, bootLimit-m.computeListingTime())
	}
	fraction, delay := m.getAdmissionHeadroom()
	seconds := (fixedTime + delay).Seconds() + plan.TransferTime.Seconds()/float64(fraction)
	return units.ConvertSeconds(math.Ceil(seconds + m.EstimateCheckTime().Seconds()))
}

func (m *timeModel) describeFloor() string {
	var parts []string
	if floor := m.Spec.GetMinGbps(); floor > 0 {
		parts = append(parts, fmt.Sprintf("the floor of %v Gbps", floor))
	}
	if deadline := m.Spec.GetDeadlineSeconds(); deadline > 0 {
		parts = append(parts, fmt.Sprintf("the deadline of %v", units.ConvertSeconds(deadline)))
	}
	return strings.Join(parts, " and ")
}
