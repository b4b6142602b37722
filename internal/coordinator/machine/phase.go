package machine

import (
	"errors"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/dispatch"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/estimator"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/replan"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
	"github.com/hopcopy/hopcopy/internal/plan/forecast"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A job passes through these phases in order. It may return from phaseCopy or phaseFinish to phaseList for
// another pass, and skips to phaseDrain when it is stopped.
const (
	phaseIdle    = wire.JobPhase_JOB_PHASE_IDLE
	phaseList    = wire.JobPhase_JOB_PHASE_LIST
	phaseAdmit   = wire.JobPhase_JOB_PHASE_ADMIT
	phaseCopy    = wire.JobPhase_JOB_PHASE_COPY
	phaseDrain   = wire.JobPhase_JOB_PHASE_DRAIN
	phaseFinish  = wire.JobPhase_JOB_PHASE_FINISH
	phaseRelease = wire.JobPhase_JOB_PHASE_RELEASE
	// phaseVerify replaces all phases before phaseDrain in a verification.
	phaseVerify = wire.JobPhase_JOB_PHASE_VERIFY
)

// reconcile makes every decision that the job's state calls for. Its cost is linear in the number of gateways.
func (j *job) reconcile() {
	markStaleAfterOutage(j)
	settleEarlierMonths(j)
	fleet.ApplyTimeouts(j.fleet)
	stopForbiddenGateways(j)
	stopIfWithdrawn(j)
	restartIfLinkIsMissing(j)
	j.fleet.Provider.ExpireStops(j.chooseStopTimeout())
	if isReleased := j.rollback.ResolveUnverifiedSpend(); isReleased {
		j.storage.AddChanges(storage.Status)
	}
	j.rollback.BoundUnverifiedSpend(j.cluster.clock, j.timers.Replacement, areBootsRecorded(j))
	if j.cap.CoverForfeit() {
		j.markRecordChanged()
	}
	for j.budget = assessBudget(j); !j.isIdle(); j.budget = assessBudget(j) {
		phase := j.record.Phase
		j.fleet.Autonomy = j.budget.Autonomy
		checkElapsedTime(j)
		applyCoordinatorRental(j)
		funding.RenewLeases(j.budget, j.cluster.clock.Now())
		j.budget.ChargeUnmeteredBytes()
		if j.cluster.isSuspended && j.record.Outcome != statePaused {
			j.suspend()
		} else {
			j.advancePhase()
		}
		if funding.UpdateGrants(j.budget) && j.cluster.clock.Since(j.dispatcher.LastProgress) >= fleet.HeartbeatInterval {
			j.budget.IsStarved = true
		}
		if j.record.Phase == phase && j.needsGateways() && !j.cluster.isSuspended {
			j.stopIfBlocked()
			releaseVMsIfPreempted(j)
		}
		if j.record.Phase == phase {
			break
		}
		updateDemand(j)
	}
	j.rollback.UpdateUnrecordedCharges(j.cluster.clock.Now())
	emitLimitRecord(j)
	publishRecordedStop(j)
	reportOverdueStop(j)
	updateOverlay(j)
	announceWithdrawal(j)
}

// stopIfBlocked stops a job that lacks money, or that has waited for too long.
func (j *job) stopIfBlocked() {
	if isReleasingClaims(j) {
		return
	}
	// A job that cannot pay for the limit records of its first listing can rent no VM for it.
	lacksLimitRecords := j.isInFirstListing() &&
		errors.Is(j.checkpoint.GetCurrentFailure(j.record.Outcome), funding.ErrLimitRecordUnaffordable)
	if j.starvation.Update(j.budget, j.cluster.clock, j.dispatcher.LastProgress) || lacksLimitRecords {
		stopStarvedJob(j)
	} else {
		checkOutage(j)
	}
}

func (j *job) advancePhase() {
	if j.outages.IsDormant() {
		advanceDormancy(j)
		return
	}
	switch j.record.Phase {
	case phaseList:
		if waitForRange(j) {
			return
		}
		j.controller.runLoop()
		fleet.ReleaseSuspects(j.fleet, holdsTasks)
		j.controller.updateSeparation()
		dispatch.AssignInitialTasks(j.dispatcher, dispatch.ListingTerms{
			Network:           j.cluster.config.Profile,
			SampleSalt:        getSampleSalt(j),
			TinyShardKeyCount: j.cluster.config.TinyShardKeyCount,
		})
		refuseIfNoVMIsFree(j)
	case phaseAdmit:
		j.controller.requestPlan()
	case phaseCopy:
		j.advanceCopy()
	case phaseVerify:
		j.advanceVerification()
	case phaseDrain:
		j.advanceDrain()
	case phaseFinish:
		j.advanceFinish()
	case phaseRelease:
		j.advanceRelease()
	}
}

func holdsTasks(g *fleet.Gateway) bool { return len(g.Record.Tasks) > 0 }

func (j *job) setPhase(phase wire.JobPhase) {
	resetWait(j, phase)
	j.record.Phase = phase
	j.phaseStart = j.cluster.clock.Now()
	j.finisher.Reset()
	j.starvation = funding.Starvation{}
	j.publisher.InvalidateOverlay()
	c := j.controller
	c.isStale = true
	c.planner.DiscardRequest()
	c.separation.Reset()
	if phase != phaseIdle {
		j.record.StateBeforeStop = stateUnspecified
		j.isStopOverdue = false
	}
	if phase != phaseAdmit {
		c.forecast = replan.Forecast{}
		c.samples = forecast.Collector{}
	}
	switch phase {
	case phaseList:
		j.record.Job.State = stateListing
	case phaseCopy:
		j.record.Job.State = stateRunning
	}
	j.markRecordChanged()
}

// resetObservations forgets what a job without gateways has learned about links, regions and rates.
func (j *job) resetObservations() {
	cuts := j.controller.estimates.ExportLinks(estimator.OnlyCuts)
	j.controller = newController(j, j.controller.planner.Prices())
	if j.record.IsAdmitted && j.record.IsListingSealed {
		// The required cost pays for routes around the cuts, and not for chunks that would queue in front of them.
		importLinks(j, cuts, j.timers.FleetChangeDelay)
	}
	j.fleet.Regions.ForgetFailures()
	j.dispatcher.RecordProgress()
}

// activate starts or continues the work of a job that has no gateways.
func (j *job) activate() {
	forgetMismatchedStores(j)
	j.resetObservations()
	j.dispatcher.DiscardFinishScans() // Objects may have changed while the job had no gateway.
	if j.record.Separation != nil {
		j.controller.separation.RejoinAll()
	}
	if j.getSpec().Probe != nil {
		applyProbePlan(j)
	}
	record := j.record
	record.Outcome = stateUnspecified
	record.RequiredBudget = 0
	record.RepeatedPassCount = 0
	record.ListsAllDestinations = false
	record.StopCause = causeNone
	record.Job.Reason = ""
	record.Job.RequiredCostNanodollars = 0
	record.Job.IsRequiredCostPartial = false
	record.Job.MaxThroughputGbps = 0
	switch {
	case j.isVerification():
		if record.Job.State = stateListing; record.IsAdmitted {
			record.Job.State = stateRunning
		}
		j.progress.PreviousPass = nil // Clients read the findings of the pass that the status names.
		showVerifyProgress(j)
		j.setPhase(phaseVerify)
	case j.pass.HasOnlyUnlistedWork():
		j.controller.separation.StartUnlistedPass()
	case record.IsListingSealed:
		record.Job.State = stateRunning
		j.setPhase(phaseAdmit)
	default:
		j.setPhase(phaseList)
	}
}

// end makes the job release its gateways and then enter outcome.
func (j *job) end(outcome hopcopyv1.JobState, cause wire.StopCause, reason string) {
	j.record.OutageBudget = max(j.record.OutageBudget, int64(computeOutageBudget(j)))
	j.record.Outcome = outcome
	j.record.StopCause = j.cap.AttributeStop(cause)
	j.record.Job.Reason = sanitizeText(reason)
	j.setPhase(phaseDrain)
}

// pause ends the job's activity until it is resumed. A job that was only cleaning up ends without the cleanup.
func (j *job) pause(cause wire.StopCause, reason string) {
	switch {
	case j.isCleaningUp():
		j.record.Job.Reason += sanitizeText(stagedDataWarning + reason)
		j.setPhase(phaseRelease)
	case j.getSpec().DryRun:
		j.end(stateFailed, cause, reason)
	default:
		j.record.RequiredBudget = 0 // The remaining work is priced after the drain.
		j.end(statePaused, cause, reason)
	}
}
