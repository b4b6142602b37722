// Package replan decides when a job is planned again, and chooses its fleet and its routes. It does no I/O.
//
// It works on two time scales. Routes are solved for the VMs that work, after every fault and about once a minute.
// The fleet is solved from the long-term estimates, and changes only if that saves enough time or money.
// See journal/controller.md.
package replan

import (
	"maps"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/estimator"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

const (
	// minRateDrift and minFleetDrift are the changes of the estimates, as parts of the job's rate, that call for a solve.
	minRateDrift  = 0.015
	minFleetDrift = 0.1
	// driftSolveDivisor shortens a period when the estimates have drifted.
	driftSolveDivisor = 30
	// The first measurements correct the plan most, so the fleet period starts at firstFleetPeriod and doubles.
	firstFleetPeriod = 15 * time.Second
)

// Snapshot holds the current time, estimates and VMs of a job.
type Snapshot struct {
	Now       time.Time
	Timers    policy.Timers
	Estimates *estimator.Estimates
	VMs       VMs
}

// Change is the effect of a result.
type Change int

const (
	// NoChange leaves the gateways as they are.
	NoChange Change = iota
	// Adjusted means that the routes follow the estimates or the budget.
	Adjusted
	// Replanned means that the fleet has changed, or that the routes have changed for a stated cause.
	Replanned
)

// Planner holds the target and the plan in force.
type Planner struct {
	jobID                       string
	target                      *Target
	plan                        *Plan
	prices                      Prices
	catchUpCost, withheldAmount units.Money
	outlook                     Outlook
	// pending is the request whose result is awaited. Results of earlier requests are stale.
	pending *Request
	// lastRates and lastFleet are the snapshots of the last solves.
	lastRates, lastFleet Snapshot
	admissionTime        time.Time
	// cause explains the next solve to the user. isFleetInvalid makes it a solve of the fleet.
	cause                       string
	isFleetInvalid, isOverspent bool
	isChangeExpected            bool
}

// NewPlanner returns a planner without a plan, which knows the prices of an earlier one.
func NewPlanner(jobID string, prices Prices) *Planner { return &Planner{jobID: jobID, prices: prices} }

// Restore puts in force a plan that was made elsewhere, for vms.
func (p *Planner) Restore(plan *Plan, vms map[string]int) {
	p.plan = plan
	p.target = &Target{VMs: vms, requiredVMs: vms, Prices: p.prices}
	p.isFleetInvalid = true
}

// Plan returns the plan in force, or nil.
func (p *Planner) Plan() *Plan { return p.plan }

// Target returns the target in force, or nil.
func (p *Planner) Target() *Target { return p.target }

// Prices returns the latest prices, which are zero before the first solve.
func (p *Planner) Prices() Prices { return p.prices }

// PriceWork is Prices for the demands of work. Subsets differ in price, and they do not advance in proportion.
func (p *Planner) PriceWork(work Work) Prices {
	prices := p.prices
	if p.target.hasDemandPrices() {
		change := computePriceChange(p.target.demandPrices, work)
		prices.Planned += change
		prices.Cheapest += change
	}
	return prices
}

// CatchUpCost returns what the last solve set aside for the separated destinations.
func (p *Planner) CatchUpCost() units.Money { return p.catchUpCost }

// PlannedCatchUpCost is CatchUpCost with the slack that a binding cap leaves for the catch-up, which will spend it.
func (p *Planner) PlannedCatchUpCost() units.Money {
	if p.outlook.IsCapBinding {
		return max(p.catchUpCost, p.withheldAmount)
	}
	return p.catchUpCost
}

// Outlook returns that of the separation in force. It is zero until the first solve after an Invalidate.
func (p *Planner) Outlook() Outlook { return p.outlook }

// Explain names the event that the next solve follows.
func (p *Planner) Explain(cause string) { p.cause = cause }

// Invalidate discards the pending solve, and asks for a solve of the fleet.
func (p *Planner) Invalidate(cause string) {
	p.cause = cause
	p.isFleetInvalid = true
	p.pending = nil
	p.outlook = Outlook{}
}

// InvalidateWithoutEvent is Invalidate for an expected change of the work, whose new fleet is no news.
func (p *Planner) InvalidateWithoutEvent() {
	p.Invalidate(p.cause)
	p.isChangeExpected = true
}

// DiscardRequest makes the result of the pending request stale.
func (p *Planner) DiscardRequest() { p.pending = nil }

// RequestAdmission returns the request for a job's first plan, or nil if its result is awaited.
func (p *Planner) RequestAdmission(now Snapshot, describeJob func() Job) *Request {
	if p.pending != nil {
		return nil
	}
	p.admissionTime = now.Now
	return p.issueRequest(scopeAdmission, now, describeJob())
}

// RequestIfDue returns a request if the snapshot requires one, or nil.
func (p *Planner) RequestIfDue(now Snapshot, describeJob func() Job) *Request {
	switch {
	case p.pending != nil:
		return nil
	case p.isFleetDue(now):
		return p.issueRequest(scopeFleet, now, describeJob())
	case p.areRatesDue(now):
		return p.issueRequest(scopeRates, now, describeJob())
	default:
		return nil
	}
}

func (p *Planner) issueRequest(kind scope, now Snapshot, job Job) *Request {
	p.pending = &Request{
		JobID: p.jobID, scope: kind, now: now.Now, cause: p.cause, job: job,
		vms: now.VMs, estimates: now.Estimates.RaisePresentLowerBounds(), timers: now.Timers, target: p.target,
		plan: p.plan, outlook: p.outlook,
	}
	p.cause = ""
	p.lastRates = now
	if kind != scopeRates {
		p.lastFleet = now
		p.isFleetInvalid = false
	}
	return p.pending
}

// computeDrift returns how far the estimates of the planned links have moved since earlier.
func (p *Planner) computeDrift(now, earlier Snapshot) float64 {
	return now.Estimates.ComputeDrift(earlier.Estimates, func(key profile.LinkKey) float64 {
		return float64(p.plan.LinkRates[key] / max(p.target.WireRate, 1e-12))
	})
}

func (p *Planner) isFleetDue(now Snapshot) bool {
	if p.isFleetInvalid {
		return true
	}
	last := p.lastFleet
	if end := p.target.shortfall.retentionEnd; last.Now.Before(end) && !now.Now.Before(end) {
		return true
	}
	before := last.Estimates
	after := now.Estimates
	mayNeedDetour := p.target.isLoose || p.target.costElasticity > 0
	if before.Persistent.OutageCount != after.Persistent.OutageCount ||
		mayNeedDetour && before.Present.OutageCount < after.Present.OutageCount ||
		p.target.hasProfitableDetour && before.Present.OutageCount > after.Present.OutageCount ||
		before.FaultFree.Endpoint != after.FaultFree.Endpoint ||
		!maps.Equal(last.VMs.ProviderLimits, now.VMs.ProviderLimits) ||
		!maps.Equal(before.TrialVMs, after.TrialVMs) || !maps.Equal(last.VMs.Limits, now.VMs.Limits) {
		return true
	}
	period := min(now.Timers.FleetPeriod, max(last.Now.Sub(p.admissionTime), firstFleetPeriod))
	if p.isOverspent || p.computeDrift(now, last) > minFleetDrift {
		period = max(period/driftSolveDivisor, 2*estimator.WindowDuration)
	}
	return now.Now.Sub(last.Now) >= period && !p.isInTail(now)
}

// tailDuration is the remaining time below which a new plan cannot take effect.
const tailDuration = 1500 * time.Millisecond

// isInTail is false while a destination is postponed, because its work ends only under another plan.
func (p *Planner) isInTail(now Snapshot) bool {
	return now.Timers.Remaining < tailDuration && !p.hasPostponedDestination()
}

func (p *Planner) hasPostponedDestination() bool { return p.plan != nil && p.plan.PostponedMask != 0 }

func (p *Planner) areRatesDue(now Snapshot) bool {
	last := p.lastRates
	if p.cause != "" || !maps.Equal(last.VMs.Working, now.VMs.Working) || now.Estimates.HasFoundLimit(last.Estimates) ||
		p.hasPostponedDestination() && now.Estimates.Present.OutageCount < last.Estimates.Present.OutageCount {
		return true
	}
	period := now.Timers.RatePeriod
	if p.computeDrift(now, last) > minRateDrift {
		period /= driftSolveDivisor
	}
	return now.Now.Sub(last.Now) >= period && !p.isInTail(now)
}

// IsAwaited reports whether result answers the pending request.
func (p *Planner) IsAwaited(result Result) bool { return p.pending == result.Request }

// Apply puts an awaited result in force, unless it has an error. It returns the effect and its cause.
func (p *Planner) Apply(result Result) (change Change, cause string) {
	p.pending = nil
	if result.restartPrice > 0 {
		p.prices.Restart = result.restartPrice
	}
	cause = result.Request.cause
	if result.Err != nil {
		return NoChange, cause
	}
	previous := p.target
	p.target = result.target
	p.catchUpCost, p.withheldAmount = result.catchUpCost, result.withheldAmount
	p.outlook = result.Outlook
	p.isOverspent = result.isOverspent
	p.prices.Planned = p.target.Prices.Planned
	p.prices.Cheapest = p.target.Prices.Cheapest
	if result.Request.scope == scopeAdmission {
		p.lastRates.VMs.Working = p.target.requiredVMs
		p.isFleetInvalid = p.isFleetInvalid || p.target.isProvisional
	}
	if result.plan != nil && (p.plan == nil || !p.plan.isEquivalent(result.plan)) {
		p.plan = result.plan
		change = Adjusted
	}
	if change == Adjusted && cause != "" ||
		previous != nil && !p.isChangeExpected && !maps.Equal(previous.requiredVMs, p.target.requiredVMs) {
		change = Replanned
	}
	p.isChangeExpected = false
	return change, cause
}
