package machine

import (
	"maps"
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/activity"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/bottleneck"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/status"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
)

func buildSnapshot(j *job, isProvisional bool) Snapshot {
	view := buildView(j)
	if !isProvisional {
		sampleActivity(j, view)
	}
	measured := buildActivity(j)
	if !j.isIdle() {
		addDiagnosis(j, view, measured)
	}
	if j.isCleaningUp() && isQueued(j) && j.outages.IsWaiting() {
		view.Reason += sanitizeText("; its cleanup is " + j.outages.Reason().Text)
	}
	hideUnrecordedStop(j, view)
	if j.hasUnrecordedCommand() { // A loss of the replicated state would undo a lower cap.
		view.MaxCostNanodollars = max(view.MaxCostNanodollars, int64(j.checkpoint.Durable.MaxCost))
	}
	nodes := status.ListNodes(j.id,
		slices.DeleteFunc(slices.Clone(j.fleet.Gateways()), (*fleet.Gateway).IsKeptForAnotherJob))
	commands := CommandStatus{
		Count: j.record.CommandCount, RecordedCount: j.checkpoint.Durable.CommandCount,
		LimitRecordFailure: j.checkpoint.GetCurrentFailure(j.record.Outcome),
	}
	return Snapshot{Job: view, Nodes: nodes, Activity: measured, IsProvisional: isProvisional, Commands: commands}
}

// buildView returns a new message with the job's status.
func buildView(j *job) *hopcopyv1.Job {
	if isNewMonth := j.cap.AttributeSpend(); isNewMonth {
		j.storage.AddChanges(storage.JobRecord)
	}
	described := status.Job{
		Record:              j.record,
		Progress:            j.progress,
		Gateways:            j.fleet.Gateways(),
		WorkStoreURL:        j.cluster.config.WorkStoreURL,
		ActivityEnd:         status.GetActivityEnd(j.record, j.cluster.clock.Now()),
		CountDeliveredBytes: j.dispatcher.CountDeliveredBytes,
		Settled:             j.ledger.ComputeReportedSpend(),
		Committed:           j.ledger.Committed(),
		Tiers:               openTiers(j),
		Rental:              j.cluster.config.Rental,
		ComputeBudgetLimit:  j.cap.ComputeBudgetLimit,
		WaitReason:          sanitizeText(j.outages.Reason().Text),
		WaitCause:           selectCause(j.outages.Reason().IsCapTooLow),
		SeparationRefusal:   sanitizeText(j.controller.separation.GetRefusal()),
	}
	view := described.BuildView()
	view.Wait = describeWait(j)
	if isRaised := j.cap.CarryForfeit(view, j.pricing.ComputeLongestLease()); isRaised {
		j.storage.AddChanges(storage.JobRecord)
	}
	return view
}

// sampleActivity adds a sample when one is due, and a last one when the job becomes idle.
func sampleActivity(j *job, view *hopcopyv1.Job) {
	if !j.isIdle() && !j.meter.IsDue(view.ElapsedSeconds) {
		return
	}
	var plannedRate units.Gbps
	if plan := j.controller.getPlan(); plan != nil && j.controller.forecast.Plan() == nil && !j.isIdle() {
		plannedRate = units.Gbps(plan.Message.ThroughputGbps)
	}
	if history, isExtended := activity.ExtendHistory(j.record.History, j.meter.AddSample(view, plannedRate),
		j.isIdle()); isExtended {
		j.record.History = history
		j.storage.AddChanges(storage.JobRecord)
	}
	if j.isIdle() {
		j.meter = activity.Meter{}
	}
}

func buildActivity(j *job) *hopcopyv1.JobActivity {
	measured := &hopcopyv1.JobActivity{ThroughputGbps: float64(j.meter.ComputeThroughput()), History: j.record.History}
	var plannedRates map[profile.LinkKey]units.Gbps
	if plan := j.controller.planner.Plan(); plan != nil {
		plannedRates = plan.LinkRates
	}
	rates := j.meter.ComputeLinkRates()
	keys := slices.Concat(slices.Collect(maps.Keys(rates)), slices.Collect(maps.Keys(plannedRates)), j.publisher.Cuts())
	slices.SortFunc(keys, profile.LinkKey.Compare)
	links := j.controller.estimator
	for _, key := range slices.Compact(keys) {
		measured.Links = append(measured.Links, &hopcopyv1.LinkActivity{
			Link: &hopcopyv1.Link{Src: key.Src, Dst: key.Dst}, PlannedGbps: float64(plannedRates[key]),
			ActualGbps: float64(rates[key]),
			Slow:       j.isWorking() && links.IsReportedSlow(key), Unreachable: j.isWorking() && links.IsCut(key),
		})
	}
	return measured
}

// findBottleneck names what limits an active job now, given its measured rates.
func findBottleneck(j *job, measured *hopcopyv1.JobActivity) (solver.BottleneckKind, string) {
	c := j.controller
	o := bottleneck.Observation{
		Record:             j.record,
		Gateways:           j.fleet.Gateways(),
		Measured:           measured,
		Meter:              &j.meter,
		Estimator:          c.estimator,
		Estimates:          c.estimates,
		Target:             c.planner.Target(),
		RemainingTime:      j.budget.RemainingTime,
		IsRamping:          !j.cluster.clock.HasElapsed(c.targetTime, bottleneck.RampDuration),
		IsSuspended:        j.cluster.isSuspended,
		IsQueued:           isQueued(j),
		WaitReason:         j.outages.Reason().Text,
		ThrottledStoreMask: c.separation.GetThrottledStoreMask(),
	}
	return o.FindBottleneck()
}
