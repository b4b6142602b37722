// Package bottleneck names what limits an active job. It modifies no state.
package bottleneck

import (
	"cmp"
	"fmt"
	"math/bits"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/activity"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/estimator"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/replan"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// onPlanRateShare is the share of the planned throughput from which the plan's own bottleneck is the job's.
const onPlanRateShare = 0.85

// RampDuration is how long the measured rates still reflect an earlier plan.
const RampDuration = (activity.IntervalCount + 1) * activity.Interval

var phaseBottlenecks = map[wire.JobPhase]string{
	wire.JobPhase_JOB_PHASE_LIST:    "listing the source and comparing it with the destinations",
	wire.JobPhase_JOB_PHASE_ADMIT:   "planning",
	wire.JobPhase_JOB_PHASE_DRAIN:   "delivering the chunks in flight",
	wire.JobPhase_JOB_PHASE_FINISH:  "checking receipts and removing staged data",
	wire.JobPhase_JOB_PHASE_RELEASE: "releasing VMs",
	wire.JobPhase_JOB_PHASE_VERIFY:  "reading the copy and its receipts",
}

// Observation is the state of an active job.
type Observation struct {
	Record    *wire.JobRecord
	Gateways  []*fleet.Gateway
	Measured  *hopcopyv1.JobActivity
	Meter     *activity.Meter
	Estimator *estimator.Estimator
	Estimates *estimator.Estimates
	// Target may be nil unless the job is copying.
	Target        *replan.Target
	RemainingTime time.Duration
	// IsRamping is set for RampDuration after a change of Target's VMs.
	IsRamping   bool
	IsSuspended bool
	// WaitReason is empty unless the job waits. IsQueued means that it waits for other jobs' VMs.
	WaitReason string
	IsQueued   bool
	// ThrottledStoreMask holds the destinations that get only a share of the data because their store is slow.
	ThrottledStoreMask uint32
}

// FindBottleneck returns the kind and the description of the present limit.
func (o *Observation) FindBottleneck() (solver.BottleneckKind, string) {
	var bootingCount, blockedCount int
	for _, g := range o.Gateways {
		if g.IsBooting() {
			bootingCount++
		} else if g.IsPeer() && g.Record.Counters.Blocked > 0 {
			blockedCount++
		}
	}
	isCopying := o.Record.Phase == wire.JobPhase_JOB_PHASE_COPY
	isOnPlan := isCopying && o.Measured.ThroughputGbps > onPlanRateShare*o.Record.Job.Plan.GetThroughputGbps()
	isBelowQuote := isCopying && o.Measured.ThroughputGbps < onPlanRateShare*o.Record.Job.AdmittedPlan.GetThroughputGbps()
	cpuBoundRegion := estimator.FindCPUBoundRegion(o.Estimator)
	linkFault := o.describeLinkFault()
	switch {
	case o.IsSuspended:
		return solver.KindPhase, "the cluster rents no VM while it is stopping or no command waits for the job"
	case o.WaitReason != "" && o.IsQueued:
		return solver.KindQuota, o.WaitReason
	case o.WaitReason != "":
		return solver.KindOutage, o.WaitReason
	case isCopying && linkFault != "":
		return solver.KindLink, linkFault
	case isCopying && o.ThrottledStoreMask != 0:
		return solver.KindStore, "the store " + o.Record.Job.Spec.Destinations[bits.TrailingZeros32(o.ThrottledStoreMask)].Url
	case isBelowQuote && cpuBoundRegion != "":
		// A saturated CPU also slows links at times, and the plans that follow it take it for a VM's egress limit.
		return describeCPULimit(cpuBoundRegion)
	case isBelowQuote && o.Estimator.GetScale() < 1:
		return solver.KindLink, "the VMs and their links, which all carry less than the profile states"
	case isOnPlan:
		// The plan in force is solved for a fixed fleet, which it would name.
		limit := cmp.Or(o.Target.Bottleneck, o.Record.Job.AdmittedPlan.GetBottleneck())
		return solver.ClassifyBottleneck(limit), limit
	case bootingCount > 0:
		return solver.KindStartup,
			fmt.Sprintf("VM start-up: %d of %d gateways are starting", bootingCount, len(o.Gateways))
	case blockedCount > 0:
		return solver.KindCap,
			fmt.Sprintf("budget grants: %d of %d gateways are waiting for one", blockedCount, len(o.Gateways))
	case isCopying:
		return o.explainRateShortfall()
	default:
		return solver.KindPhase, phaseBottlenecks[o.Record.Phase]
	}
}

// explainRateShortfall says why a job that has its VMs and grants is slower than its plan.
func (o *Observation) explainRateShortfall() (solver.BottleneckKind, string) {
	for _, g := range o.Gateways {
		if g.IsPeer() && !g.IsResponsive() {
			return solver.KindOutage, fmt.Sprintf("gateway %s in %s is not responding", g.ID, g.Region)
		}
	}
	shortfall := o.Estimator.FindShortfall()
	// The gateways' buffers hide a slow destination from the source until they are full.
	sentRate, _ := o.Estimator.EstimateThroughput()
	laggingIndex := o.Meter.FindLaggingDestination(sentRate / 2)
	switch {
	case o.IsRamping && (shortfall == nil || o.Estimates.FaultFree.Endpoint == nil):
		return solver.KindStartup, "ramp-up of a new plan"
	case o.RemainingTime < activity.Interval:
		return solver.KindPhase, "the last chunks and receipts"
	case laggingIndex >= 0 && (shortfall == nil || shortfall.LocationIndex == 0):
		return solver.KindStore, "the store " + o.Record.Job.Spec.Destinations[laggingIndex].Url
	case shortfall == nil:
		return solver.KindOutage, "recovery from a fault"
	case shortfall.IsCPUBound:
		return describeCPULimit(o.Record.Job.Spec.ListLocationRegions()[shortfall.LocationIndex])
	default:
		return solver.KindStore, "the store " + o.Record.Job.Spec.ListLocations()[shortfall.LocationIndex].Url
	}
}

func describeCPULimit(region string) (solver.BottleneckKind, string) {
	return solver.KindCPU, "the CPU of the gateways in " + region
}

// describeLinkFault names a slow link that the plan uses, or a cut that the fleet has not been changed for.
func (o *Observation) describeLinkFault() string {
	estimates := o.Estimates
	for _, link := range o.Measured.Links {
		switch key := replan.GetLinkKey(link.Link); {
		case link.Unreachable && estimates.Present.OutageCount > estimates.Persistent.OutageCount:
			return fmt.Sprintf("link %v is unreachable", key)
		case link.Slow && link.PlannedGbps > 0:
			return fmt.Sprintf(
				"link %v delivers only %v; the link is slow, or its senders are",
				key,
				units.Gbps(link.ActualGbps),
			)
		}
	}
	return ""
}
