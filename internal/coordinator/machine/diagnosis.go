package machine

import (
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
)

// addDiagnosis sets the rates and the projections in the view of an active job.
func addDiagnosis(j *job, view *hopcopyv1.Job, measured *hopcopyv1.JobActivity) {
	kind, description := findBottleneck(j, measured)
	measured.Bottleneck = sanitizeText(description)
	diagnosis := &hopcopyv1.Diagnosis{
		BottleneckKind: string(kind), Bottleneck: measured.Bottleneck, ThroughputGbps: measured.ThroughputGbps,
	}
	view.Diagnosis = diagnosis
	target := j.controller.planner.Target()
	if j.record.Phase != phaseCopy || target == nil {
		return
	}
	if kind == solver.KindCap {
		diagnosis.SecondsSavedByHigherCap = target.HigherCapSaving.Seconds()
	}
	diagnosis.ExpectedCostNanodollars = new(int64(projectCost(j)))
	if !j.outages.IsWaiting() {
		diagnosis.RemainingSeconds = new((projectRemainingTime(j) + buildRestartCostModel(j).EstimateCheckTime()).Seconds())
	}
	j.meter.ProjectDestinations(view)
}

// projectRemainingTime extrapolates the job's mean rate, which includes its faults. See journal/projections.md.
func projectRemainingTime(j *job) time.Duration {
	if remaining, isKnown := j.meter.ExtrapolateHistory(j.record.History); isKnown {
		return remaining
	}
	return j.controller.estimateRemainingTime(
		j.pass.DescribeContent().EstimateWork(j.dispatcher.ListUndeliveredDemands(0)),
	)
}

// projectCost exceeds the cap only if the job is expected to pause, because otherwise it moves to cheaper routes.
func projectCost(j *job) units.Money {
	settled := j.ledger.Settled()
	projected := min(settled+j.budget.PlannedCost, max(settled+j.budget.CheapestCost, j.budget.Cap))
	return max(projected, j.ledger.ComputeReportedSpend())
}
