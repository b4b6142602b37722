package machine

import (
	"maps"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/estimator"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/ledger"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/replan"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/separation"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/topology"
	"github.com/hopcopy/hopcopy/internal/plan/forecast"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
)

const (
	// A VM without a boot time counts as working for startupGracePeriod, so that routes do not follow each arrival.
	startupGracePeriod = 2 * time.Second
	// A slow gateway is not drained if resending what it holds costs at most resendSlackShare of the plan's slack.
	resendSlackShare = 0.25
)

// controller is one job's control loop: it estimates capacities, plans, and reconciles the fleet with the plan.
type controller struct {
	job        *job
	estimator  *estimator.Estimator
	estimates  *estimator.Estimates
	planner    *replan.Planner
	scaler     *fleet.Scaler
	retention  fleet.Retention
	samples    forecast.Collector
	forecast   replan.Forecast
	separation *separation.Controller

	lastWindow, targetTime time.Time
	// idleTime is when isFleetIdle last became true.
	idleTime time.Time
	// isStale is set by any event after which targetFleet, spendRates or the plan may be out of date.
	isStale     bool
	peerChanges fleet.PeerChanges
	targetFleet fleet.TargetFleet
	spendRates  map[string]units.SpendRate
	// isFleetMinimal limits a job whose leases have starved it to one VM per region.
	isFleetMinimal bool
	// listingGatewayCount is the last number of source gateways that raiseListingTargets has chosen.
	listingGatewayCount int
	// repeatedAdmissionCount counts the results that repeatsAdmission has discarded.
	repeatedAdmissionCount int
	// hasTargetFleet is set by the first updateTargetFleet.
	hasTargetFleet bool
	// awaitedRelays are the regions that targetFleet would also have if other jobs left a VM there.
	awaitedRelays []string
}

func newController(j *job, prices replan.Prices) *controller {
	c := &controller{
		job:       j,
		estimator: estimator.New(j.pricing.GetProfile(), j.getSpec().ListLocationRegions()),
		planner:   replan.NewPlanner(j.id, prices),
		scaler:    fleet.NewScaler(j.fleet),
	}
	c.separation = separation.NewController(separation.Job{
		Owner: separationOwner{j}, Record: j.record, Progress: j.progress, Pass: j.pass, Cap: j.cap,
		Dispatcher: j.dispatcher, Fleet: j.fleet, Clock: j.cluster.clock, Timers: &j.timers,
	})
	c.refreshEstimates(0)
	return c
}

// getPlan returns the plan that the gateways are rented and connected for, or nil.
func (c *controller) getPlan() *replan.Plan {
	phase := c.job.record.Phase
	if plan := c.planner.Plan(); plan != nil &&
		(phase == phaseCopy || phase == phaseDrain || c.job.getSpec().Probe != nil) {
		return plan
	}
	return c.forecast.Plan()
}

func (c *controller) describeNetwork() topology.Network {
	j := c.job
	return topology.Network{
		Profile:      j.cluster.config.Profile,
		Estimator:    c.estimator,
		SourceRegion: j.getSpec().Source.Region,
	}
}

func (c *controller) refreshEstimates(remainingTime time.Duration) {
	j := c.job
	scales := policy.TimeScales{Remaining: remainingTime}
	for _, region := range j.getSpec().ListLocationRegions() {
		scales.Boot = max(scales.Boot, j.fleet.Regions.EstimateBootTime(region))
		link, _ := j.cluster.config.Profile.LookupLink(j.getSpec().Source.Region, region)
		scales.RoundTrip = max(scales.RoundTrip, link.RTT)
	}
	j.timers = policy.DeriveTimers(scales)
	c.estimates = estimator.BuildEstimates(c.estimator, j.cluster.clock.Now(), j.timers.FleetChangeDelay)
	for _, region := range j.fleet.ListSilentRegions() {
		if !j.getSpec().IsEndpointRegion(region) {
			c.estimates.AddRegionOutage(region)
		}
	}
	c.isStale = true
}

// observeGateways ends the estimator's window when it is due.
func (c *controller) observeGateways() {
	j := c.job
	if j.cluster.clock.Since(c.lastWindow) < estimator.WindowDuration {
		return
	}
	c.lastWindow = j.cluster.clock.Now()
	replaceUnderpricedGateways(j)
	overlay := j.publisher.Overlay()
	observation := &estimator.Observation{
		Now: c.lastWindow, Timers: j.timers, DialedLinks: overlay.DialedLinks, ChunkBytes: newSizer(j).MaxChunkBytes,
	}
	if plan := j.publisher.Plan(); plan != nil && j.record.Phase == phaseCopy {
		observation.PlannedRates = plan.LinkRates
		observation.PlannedVMs = plan.Message.Vms
		observation.HasSubsets = plan.HasSubsets()
		observation.Routes = plan.ListRouteLinks()
		if len(overlay.Routes) == len(plan.Message.Routes) {
			observation.PlannedThroughput = units.Gbps(plan.Message.ThroughputGbps)
		}
	}
	for _, g := range j.fleet.Gateways() {
		if g.IsActive() {
			observation.Gateways = append(observation.Gateways, estimator.Gateway{
				ID: g.ID, Region: g.Region, Counters: g.Record.Counters, IsResponsive: g.IsResponsive(), Age: g.Age(),
			})
		}
	}
	changes := c.estimator.Observe(observation)
	for _, event := range changes.Events {
		j.AddEvent(event.Kind, "%s", event.Message)
		c.planner.Explain(event.Message)
		j.storage.AddChanges(storage.ControlRecord)
	}
	for _, straggler := range changes.Stragglers {
		c.replaceStraggler(straggler)
	}
	c.refreshEstimates(j.budget.RemainingTime)
	j.publisher.CheckLinks(j.getSpec(), c.estimator)
}

func (c *controller) replaceStraggler(straggler estimator.Straggler) {
	j := c.job
	g := j.cluster.gatewaysByID[straggler.GatewayID].Gateway
	switch {
	case straggler.UnreachableRegion != "":
		j.AddEvent("gateway_isolated", "replacing gateway %s in %s, which cannot reach %s",
			g.ID, g.Region, straggler.UnreachableRegion)
		g.Stop()
	case j.budget.Slack > j.pricing.ComputeOpeningCost(g.Region) && c.scaler.ReplaceStraggler(g):
		j.AddEvent("gateway_slow", "replacing gateway %s in %s, which sends far less than the others", g.ID, g.Region)
	}
}

// estimateRemainingTime returns the time that work takes at the planned rate, or at the measured one if an endpoint
// limits it.
func (c *controller) estimateRemainingTime(work replan.Work) time.Duration {
	rate := units.Gbps(c.job.record.Job.Plan.GetThroughputGbps())
	size := work.SumPayloadBytes()
	if target := c.planner.Target(); target != nil && target.WireRate > 0 {
		rate = target.WireRate
		size = work.SumWireBytes()
	}
	seconds := float64(size) / max(rate.BytesPerSecond(), 1)
	if limit := c.estimates.FaultFree.Endpoint; limit != nil && limit.Rate > 0 {
		seconds = max(seconds, float64(work.SumPayloadBytes())/limit.Rate.BytesPerSecond())
	}
	return units.ConvertSeconds(seconds)
}

func (c *controller) buildSnapshot() replan.Snapshot {
	j := c.job
	isInstant := j.timers.Boot < startupGracePeriod
	vms := replan.VMs{
		Working: j.fleet.CountByRegion(func(g *fleet.Gateway) bool {
			return g.IsActive() || isInstant && g.State() == fleet.Booting && g.Age() < startupGracePeriod
		}),
		Serving:        j.fleet.CountByRegion((*fleet.Gateway).IsServing),
		Limits:         computeVMLimits(j),
		Allocated:      listAllocatedVMs(j),
		ProviderLimits: computeProviderVMLimits(j),
	}
	if !j.record.IsAdmitted {
		vms.Serving = j.fleet.CountByRegion((*fleet.Gateway).IsActive) // The first plan allows for an early fleet's boot.
	}
	if target := c.planner.Target(); target != nil && isInstant &&
		j.cluster.clock.Since(c.targetTime) < startupGracePeriod {
		for region, count := range target.VMs {
			count = min(count, vms.Limits[region])
			if count > vms.Working[region] {
				vms.Working[region] = count
			}
		}
	}
	return replan.Snapshot{Now: j.cluster.clock.Now(), Timers: j.timers, Estimates: c.estimates, VMs: vms}
}

// runLoop makes one round of decisions for a job that needs gateways.
func (c *controller) runLoop() {
	j := c.job
	c.observeGateways()
	checkEarlyFleet(j)
	if c.isStale || c.peerChanges != j.fleet.PeerChanges() {
		c.isStale = false
		c.peerChanges = j.fleet.PeerChanges()
		c.requestPlan()
		c.updateTargetFleet()
	}
	c.reconcileFleet()
}

// reconcileFleet retires and rents gateways to reach the target fleet.
func (c *controller) reconcileFleet() {
	j := c.job
	launchRequests := requestLaunches(j)
	switch {
	case j.cluster.provider.failure == nil:
		j.outages.SetVMReason(launchRequests.WaitRegion, launchRequests.WaitReason)
		j.budget.RentVMs(launchRequests, j.cluster.clock.Now(), func(region string, account *ledger.Account) {
			startGateway(j, region, account)
		})
	case len(launchRequests.First) > 0:
		j.outages.SetVMReason(launchRequests.First[0], fleet.DescribeWait(launchRequests.First[0],
			"the provider does not answer: "+j.cluster.provider.failure.Error()))
	}
}

func (c *controller) requestPlan() {
	j := c.job
	describe := func() replan.Job { return describeJob(j) }
	var request *replan.Request
	switch j.record.Phase {
	case phaseAdmit:
		request = c.planner.RequestAdmission(c.buildSnapshot(), describe)
	case phaseCopy:
		checkFloor(j)
		request = c.planner.RequestIfDue(c.buildSnapshot(), describe)
	}
	if request != nil {
		j.cluster.output.PlanRequests = append(j.cluster.output.PlanRequests, request)
	}
}

func (c *controller) updateTargetFleet() {
	j := c.job
	c.targetFleet = fleet.TargetFleet{
		Targets:          c.chooseTargets(),
		IsCopying:        j.record.Phase == phaseCopy && !j.outages.IsDormant(),
		CountAvailable:   func(region string) int { return countAvailableVMs(j, region) },
		DescribeShortage: j.cluster.provider.describeShortage,
		IsRelay:          func(region string) bool { return !j.getSpec().IsEndpointRegion(region) },
		IsAccountFull:    func(region string) bool { return isAccountFull(j, region) },
	}
	c.hasTargetFleet, c.awaitedRelays = true, listAwaitedRelays(j)
	c.spendRates = nil
	if plan := c.getPlan(); plan != nil && !j.outages.IsDormant() {
		c.targetFleet.InUse = plan.Message.CountVMsByRegion()
		if target := c.planner.Target(); target != nil && target.WaitCause != "" {
			// No plan replaces this one during the wait, so it must not keep other jobs' VMs.
			c.targetFleet.IsWaiting = true
			limits := computeVMLimits(j)
			for region, count := range c.targetFleet.InUse {
				c.targetFleet.InUse[region] = min(count, limits[region])
			}
		}
		c.targetFleet.AffordableResendBytes = units.Bytes(min(
			float64(j.budget.PlanSlack)*resendSlackShare/max(float64(c.planner.Prices().Planned), 1e-9), float64(units.TiB)))
		c.spendRates = plan.ComputeSpendRates(j.cluster.config.Profile)
	}
	c.releaseIdleVMs()
}

// chooseTargets returns the number of gateways that the job's phase and plan need in each region.
func (c *controller) chooseTargets() map[string]int {
	j := c.job
	if j.outages.IsDormant() {
		return chooseProbeTargets(j)
	}
	if j.record.Phase == phaseVerify {
		return chooseVerifyTargets(j)
	}
	if j.record.Phase == phaseFinish {
		targets := chooseFinishTargets(j)
		raiseTargetsForCheck(j, targets)
		return targets
	}
	spec := j.getSpec()
	targets := map[string]int{spec.Source.Region: 1}
	if j.record.Phase == phaseCopy {
		maps.Copy(targets, c.planner.Target().VMs)
		c.retainSurplusVMs(targets)
		c.keepPacingGateways(targets)
	} else if plan := c.forecast.Plan(); plan != nil {
		maps.Copy(targets, plan.Message.CountVMsByRegion())
	}
	raiseTargetsForCheck(j, targets)
	raiseListingTargets(j, targets)
	// The plan in force may be older than a restriction. The job waits for an endpoint, and then pauses.
	maps.DeleteFunc(targets, func(region string, _ int) bool {
		return !spec.IsEndpointRegion(region) && !isRegionAllowed(j, region)
	})
	c.separation.RaiseTargets(targets, j.budget.RemainingTime,
		func(region string) int { return countAvailableVMs(j, region) })
	canRelay := func(region string) bool {
		return spec.Strategy != string(solver.Direct) && isRegionAllowed(j, region) &&
			j.fleet.Regions.LimitVMs(region, countAvailableVMs(j, region)) > 0
	}
	for _, region := range c.describeNetwork().FindMessageRelays(slices.Sorted(maps.Keys(targets)), canRelay) {
		targets[region] = max(targets[region], 1)
	}
	dropSparesAboveAccountLimits(j, targets)
	return targets
}

// chooseFinishTargets returns one gateway for each region with an unfinished destination.
// A cleanup, which ends at a timeout, first serves the regions that have a VM.
func chooseFinishTargets(j *job) map[string]int {
	targets := map[string]int{}
	if mayDeleteRestoredCopies(j) {
		targets[j.getSpec().Source.Region] = 1
	}
	for index, region := range j.getSpec().ListDestinationRegions() {
		if j.record.FinishedMask&(1<<index) == 0 {
			targets[region] = 1
		}
	}
	availableTargets := map[string]int{}
	for region := range targets {
		if j.fleet.CountRented(region)+countAvailableVMs(j, region) > 0 {
			availableTargets[region] = 1
		}
	}
	if j.isCleaningUp() && len(availableTargets) > 0 {
		return availableTargets
	}
	return targets
}

// keepPacingGateways keeps the source gateways that paced tasks need. A plan would release them for the low byte rate
// of small objects, which would lower that rate further.
func (c *controller) keepPacingGateways(targets map[string]int) {
	j := c.job
	region := j.getSpec().Source.Region
	if count := j.dispatcher.CountPacingGateways(); count > targets[region] {
		admittedCount := int(j.record.Job.AdmittedPlan.GetVms()[region])
		targets[region] = max(targets[region], min(count, admittedCount, computeVMLimits(j)[region]))
	}
}

// retainSurplusVMs keeps the VMs of an earlier target for one boot, if the slack pays for that.
func (c *controller) retainSurplusVMs(targets map[string]int) {
	j := c.job
	duration := j.timers.Boot
	if duration < startupGracePeriod || j.budget.Slack < j.budget.VMRate.ComputeCost(duration) {
		return
	}
	c.retention.RaiseTargets(targets, j.cluster.clock.Now(), duration, func(region string) int {
		limits := computeVMLimits(j)
		return min(j.fleet.CountByRegion((*fleet.Gateway).IsServing)[region], limits[region])
	})
}
