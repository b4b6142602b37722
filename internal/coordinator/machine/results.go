package machine

import (
	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/segments"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/separation"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// taskOwner applies the results of tasks to their job.
type taskOwner struct{ *job }

func (o taskOwner) AddFailures(failures []*hopcopyv1.ObjectFailure) {
	if count := min(len(failures), maxFailureCount-len(o.record.Job.Failures)); count > 0 {
		o.record.Job.Failures = append(o.record.Job.Failures, failures[:count]...)
		o.markRecordChanged()
	}
}

func (o taskOwner) CompleteTask(task *wire.Task, result *wire.TaskResult) {
	switch kind := task.Kind.(type) {
	case *wire.Task_List:
		o.sealListing(result)
	case *wire.Task_Probe:
		o.record.Job.Measurement = result.Measurement
		if o.isWorking() {
			o.end(stateDone, causeNone, "")
		}
	case *wire.Task_StoreProbe:
		o.outages.RecordProbe(result.Outcome != wire.TaskOutcome_TASK_OUTCOME_STORE_OUTAGE)
	case *wire.Task_Verify:
		recordAnswers(o.job)
		applyVerifyResult(o.job, task, result)
	case *wire.Task_DeleteRestoredCopies:
		o.progress.Pass.AreRestoredCopiesDeleted = true
		o.markRecordChanged()
	case *wire.Task_Finish:
		if kind.Finish.Complete && !kind.Finish.CheckOnly {
			o.progress.Pass.Destinations[kind.Finish.DestinationIndex].IsMarkerWithheld = result.IsMarkerWithheld
		}
		o.finisher.ApplyFinishedTask(kind.Finish)
		if result.HasFreedName && o.progress.Pass.HasDeletions {
			o.pass.MarkStaleAgain() // A deletion has freed a name after its object failed.
		}
		if kind.Finish.CheckOnly {
			return
		}
		if result.Outcome != wire.TaskOutcome_TASK_OUTCOME_DONE && !kind.Finish.ReleaseOnly {
			o.record.Job.Reason += stagedDataWarning + result.Cause
		} else if !kind.Finish.ReleaseOnly {
			fenceLostWriters(o.job, kind.Finish.DestinationIndex)
		}
		if o.record.Phase == phaseCopy {
			message := separation.DescribeDestination(o.getSpec(), int(kind.Finish.DestinationIndex)) + " is complete"
			o.AddEvent("destination_done", "%s", message)
			o.controller.planner.InvalidateWithoutEvent()
		}
		o.controller.isStale = true
	}
}

func (o taskOwner) sealListing(result *wire.TaskResult) {
	record := o.record
	recordAnswers(o.job)
	o.pass.SealListing(result, o.ledger.Settled())
	sealRestores(o.job)
	switch {
	case record.Phase != phaseList:
	case record.IsAdmitted && o.progress.PreviousPass != nil && record.Separation == nil && !o.pass.AwaitsRestores() &&
		o.dispatcher.Queue.IsFinished(segments.AllSentinels):
		o.checkCompletion() // Nothing changed while the job was stopped, so it needs no plan.
	default:
		o.setPhase(phaseAdmit)
	}
}

// RecordStateLoss schedules another pass. The remaining segments of this pass are copied first.
func (o taskOwner) RecordStateLoss(cause string, dropTask func()) {
	o.record.StateLoss = cause
	o.markRecordChanged()
	remainingCost := buildRestartCostModel(o.job).ComputeMaxWorkCost()
	relistedCost := buildRestartCostModel(o.job).ComputeRelistedWorkCost()
	dropTask()
	o.record.UnlistedCost += int64(max(relistedCost-buildRestartCostModel(o.job).ComputeRelistedWorkCost(),
		remainingCost-buildRestartCostModel(o.job).ComputeMaxWorkCost()))
	if o.record.Phase == phaseList {
		o.repeatPass()
	}
}

func (o taskOwner) RecordDifference(key []byte) {
	if o.record.HasDifferingCopies {
		o.pass.MarkStaleAgain()
		return
	}
	o.record.HasDifferingCopies = true
	o.markRecordChanged()
	o.AddEvent("copy_differs", "%q differs from its copy or its listed checksum, so another listing follows", key)
	o.pass.MarkStale()
}

// RecordArchivedObject makes a job that restores list again, because a restored copy may have expired.
func (o taskOwner) RecordArchivedObject() {
	if o.getSpec().GetSelection().RestoresArchives() {
		o.pass.MarkStaleAgain()
	}
}

func (o taskOwner) IsolateFailure(result *wire.TaskResult) bool {
	return o.controller.separation.RecordStoreFailure(result)
}

func (o taskOwner) FailTask(result *wire.TaskResult) {
	switch {
	case !o.needsGateways():
	case result.IsSingleObject && o.record.Phase == phaseList && !o.record.IsAdmitted:
		convertToSingleObject(o.job)
	case result.Outcome == wire.TaskOutcome_TASK_OUTCOME_FATAL && !o.isCleaningUp():
		o.record.Job.HasInvalidInput = result.HasInvalidInput
		o.end(stateFailed, causeOther, result.Cause)
	default:
		o.pause(causeOther, result.Cause)
	}
}
