package machine

import (
	"time"

	"github.com/hopcopy/hopcopy/internal/coordinator/machine/dispatch"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
)

// Tasks announce the end of the job tailNoticeDuration ahead, if its remaining cost may rise by tailPriceMargin.
const (
	tailNoticeDuration = 10 * time.Second
	tailPriceMargin    = 0.5
)

func (j *job) advanceCopy() {
	j.finisher.ContinueChecks()
	j.checkCompletion()
	j.controller.separation.FinishServed()
	j.controller.updateSeparation()
	if j.record.Phase != phaseCopy || j.outages.IsDormant() {
		return
	}
	j.controller.runLoop()
	if hasReopened := j.finisher.FinishEarly(j.budget.RemainingTime); hasReopened {
		j.controller.isStale = true
	}
	// Segments are assigned once the work store records the admission, which no rollback can then undo.
	if !j.checkpoint.Durable.IsAdmitted || j.controller.separation.IsRelisting() {
		return
	}
	if j.record.StateLoss != "" && j.dispatcher.Queue.Ready.AwaitsWithdrawal() {
		repeatPassWithDeferredWork(j) // The withdrawal may be what is lost, and only a listing rebuilds it.
		return
	}
	terms := dispatch.SegmentTerms{
		MinDominantBytes: j.pass.ComputeMinDominantBytes(),
		RangeLimit:       dispatch.FindRangeLimit(j.cluster.config.Profile, j.getSpec(), j.progress.Pass),
		SpreadsDense:     dispatch.SpreadsSegments(j.getSpec()),
		SourceIngress:    j.pricing.GetRegion(j.getSpec().Source.Region).VMIngress,
		IsThrottled:      j.controller.separation.IsThrottled(),
		TrailingMask:     j.controller.separation.GetTrailingMask(),
	}
	terms.Sentinels, terms.CheckedMask = j.finisher.SelectSentinels()
	if j.budget.PlanSlack > j.budget.PlannedCost.Scale(tailPriceMargin) {
		terms.TailBytes = j.controller.planner.Target().WireRate.BytesIn(tailNoticeDuration)
	}
	if dispatch.AssignSegments(j.dispatcher, terms) {
		fleet.ReleaseSuspects(j.fleet, holdsTasks)
	}
}
