package machine

import (
	"cmp"
	"fmt"

	"github.com/hopcopy/hopcopy/internal/coordinator/machine/passes"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/replan"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/status"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
)

const staleListingCause = "the source or a destination may have changed since the last listing"

// startPass discards the current listing with its counters and its plan.
func (j *job) startPass() {
	j.progress.EarlierStagedBytes = int64(countStagedBytes(j))
	discardSegments(j)
	j.pass.Restart(j.cluster.clock.Now())
	j.controller.planner = replan.NewPlanner(j.id, replan.Prices{})
	j.storage.AddChanges(storage.ControlRecord)
}

// checkCompletion ends the pass once no segment is left to assign or to wait for.
// The job is done only if each destination has a receipt for every listed object.
func (j *job) checkCompletion() {
	if !j.pass.IsQueueFinished() || j.dispatcher.HasTasks() ||
		j.record.Separation != nil {
		return
	}
	j.pass.CheckReceipts()
	switch {
	case j.progress.Pass.HasAwaitedRestores:
		startRestoringPass(j)
	case j.pass.NeedsRepeat():
		j.repeatPass()
	case j.pass.AwaitsRestores():
		awaitRestores(j)
	case j.progress.Pass.FailedObjects > 0:
		// A pass that ends with its listing has just compared every object.
		mayEnd, isChecked := true, true
		if j.record.Phase != phaseList {
			mayEnd, isChecked = j.finisher.CheckFailedPass()
		}
		if mayEnd {
			j.pass.DeferWithheldSentinels()
			j.end(stateFailed, causeOther, j.pass.DescribeFailures(isChecked))
		}
	default:
		j.finisher.ReopenFinished()
		j.end(stateDone, causeNone, "")
	}
}

// markStaleAfterOutage schedules another listing if the job has had no gateway for longer than a lease, apart from
// the boot of their replacements. The coordinator may have been frozen or cut off.
func markStaleAfterOutage(j *job) {
	haveLeasesEnded := len(j.fleet.Gateways()) > 0 && !j.fleet.HasLease()
	if j.needsGateways() &&
		(haveLeasesEnded || j.fleet.ComputeSilence() > max(j.pricing.Lease, j.fleet.Autonomy)+j.timers.Boot) {
		j.pass.MarkStale()
	}
}

// repeatPass lists the source again. If nothing is known to be lost, the job's counts do not decrease.
func (j *job) repeatPass() {
	record := j.record
	loss := record.StateLoss
	if record.RepeatedPassCount >= passes.MaxRepeatCount {
		j.end(stateFailed, causeOther, fmt.Sprintf("state was lost in %d listing passes: %s", passes.MaxRepeatCount+1, loss))
		return
	}
	j.AddEvent("relisting", "listing again: %s", cmp.Or(loss, staleListingCause))
	record.RepeatedPassCount++
	record.Outcome = stateUnspecified
	listAgain(j, loss == "")
}

// listAgain starts the listing of a new pass. If keepsCounts is set, the status shows the last pass until it ends.
func listAgain(j *job, keepsCounts bool) {
	previous := status.CopyReportedPass(j.record, j.progress)
	j.startPass()
	if keepsCounts {
		j.progress.PreviousPass = previous
	}
	j.setPhase(phaseList)
}
