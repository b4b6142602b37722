package machine

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/dispatch"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/passes"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/replan"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/status"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// compareWithMark withholds the money that records newer than the restored ones could have committed.
// mark is nil if the work store has none.
func compareWithMark(j *job, mark *wire.Mark) {
	switch {
	case mark == nil && j.ledger.SumCommitments() == 0: // Without a durable mark, the job could commit nothing.
		submissionCost := j.cluster.requestPricer.PriceSubmission(j.getSpec()).Cost
		attemptCost := j.checkpoint.BoundAttemptCost(j.record.Job.SubmitTime.AsTime())
		j.ledger.WithholdUpTo(min(j.checkpoint.Amount, submissionCost+attemptCost))
		return
	case mark == nil:
	case mark.Job.Spec == nil:
		mark = replaceCorruptMark(j, mark.Sequence)
	default:
		// The cap may not pay for another mark.
		j.checkpoint.Durable.MaxCost = units.Money(mark.Job.MaxCostNanodollars)
		j.checkpoint.Durable.CommandCount = mark.CommandCount
	}
	if mark.GetSequence() > j.checkpoint.Sequence {
		rebuildFromMark(j, mark)
		return
	}
	bound := j.checkpoint.Amount
	if mark != nil {
		bound = min(bound, units.Money(mark.Amount))
		j.checkpoint.RestoreMark(mark.Sequence, bound, summarizeForMark(mark))
	}
	if !j.fleet.HasExactRecords {
		j.ledger.WithholdUpTo(bound)
	}
}

// replaceCorruptMark returns nil if the records cover the mark. Otherwise it assumes the whole cap.
func replaceCorruptMark(j *job, sequence uint64) *wire.Mark {
	j.AddEvent("recovered", "spend mark %016x in the work store is corrupt", sequence)
	if sequence <= j.checkpoint.Sequence {
		return nil
	}
	return buildMark(j, sequence, max(units.Money(j.record.Job.MaxCostNanodollars), j.checkpoint.Amount), buildView(j))
}

// rebuildFromMark replaces records that are older than mark, or missing. The whole mark counts as spent,
// and a new listing pass finds what the destinations hold.
func rebuildFromMark(j *job, mark *wire.Mark) {
	// A stopped job's later mark has the final cost of these VMs, whereas a restored release counts its whole lease.
	hasFinalCosts := !mark.Job.State.IsActive()
	for _, g := range j.fleet.Gateways() { // The mark covers each account, and the VM is stopped as an orphan.
		if hasFinalCosts {
			g.Account.Discard()
		} else {
			g.Account.Cancel()
		}
		fleetOwner{j}.FenceGateway(g)
		j.fleet.RemoveGateway(g)
	}
	j.ledger.ReleaseUnverified() // It stems from an older mark, which may have been higher.
	j.ledger.WithholdUpTo(units.Money(mark.Amount))
	j.ledger.ForfeitUnverified()
	j.ledger.ForfeitFloor()
	discardSegments(j)
	j.progress.WorkStoreLossUnixNanos = mark.WorkStoreLossUnixNanos
	j.checkpoint.Sequence = mark.Sequence
	j.checkpoint.Amount = units.Money(mark.Amount)
	j.checkpoint.HasFinalMark = mark.HasFinalMark
	if mark.Job.State.IsTerminal() { // A finished job spends no more, so mark remains valid.
		j.checkpoint.RestoreMark(mark.Sequence, units.Money(mark.Amount), summarizeForMark(mark))
	} else {
		j.checkpoint.RequireMark()
	}

	record := j.record
	view := proto.CloneOf(mark.Job)
	if view.Bill == nil {
		view.Bill = record.Job.Bill
	} else {
		adoptBill(j, view)
	}
	view.Events = record.Job.Events
	view.AdmittedPlan = cmp.Or(record.Job.AdmittedPlan, view.AdmittedPlan)
	record.Job = view
	attributeMarkedSpend(j, mark)
	record.ChunkBytes = mark.ChunkBytes
	record.MinPartBytes = mark.MinPartBytes
	record.HasSourceRevisions = mark.HasSourceRevisions
	record.IsAdmitted = mark.IsAdmitted
	record.UnloweredMaxCost = mark.UnloweredMaxCost
	record.CommandCount = mark.CommandCount
	record.AnsweredMask = mark.AnsweredMask
	j.outages.Reset()
	if len(mark.RequestIds) > 0 { // The marks of earlier releases have none.
		record.RequestIds = slices.Clone(mark.RequestIds)
		record.RequestSpecHashes = mark.RequestSpecHashes
	}
	if len(mark.PendingNotifications) > 0 {
		record.PendingNotifications = mark.PendingNotifications
	}
	record.Phase = phaseIdle
	record.StateBeforeStop = stateUnspecified
	record.Outcome = view.State
	stopCause := storage.MigrateStopCause(mark.StopCause, view.Reason)
	record.StopCause = stopCause
	record.UnlistedCost = mark.RemainingCost
	record.FirstListingCost = mark.FirstListingCost
	record.RequiredBudget = max(view.RequiredCostNanodollars-view.SpentNanodollars, 0)
	record.EndUnixNanos = view.SubmitTime.AsTime().Add(units.ConvertSeconds(view.ElapsedSeconds)).UnixNano()
	j.controller = newController(j, replan.Prices{})
	j.storage.AddChanges(storage.ControlRecord)
	j.AddEvent("recovered", "the coordinator's state was older than the work store's; %v counts as spent",
		j.ledger.Settled())
	j.pass.RestoreCounts(view)
	reportedPass := cmp.Or(mark.ReportedPass, view.Pass)
	if view.State.IsTerminal() {
		view.Pass = reportedPass
		return
	}
	fencePeers(j, mark.DestinationGateways)
	restoreSourceFingerprint(j, mark.SourceFingerprint)
	wasActive := view.State.IsActive()
	if wasActive {
		addForgottenWriters(j, mark.DestinationGateways)
		record.CompletedMask = 0 // The job may have deleted a completion marker since the mark.
	}
	markedCounts := status.CopyReportedPass(record, j.progress)
	markedCounts.Number = reportedPass
	record.JobKey = j.cluster.ids.generateBytes(jobKeySize)
	view.Pass += passes.MaxRepeatCount // Passes may have started after the mark.
	j.startPass()
	j.progress.EarlierStagedBytes = mark.StagedBytes
	dispatch.RestoreVerification(j.dispatcher, mark.Verification)
	if record.IsAdmitted || !wasActive {
		j.progress.PreviousPass = markedCounts
	}
	if wasActive {
		j.activate()
	} else {
		record.RequiredBudget = max(record.RequiredBudget, int64(computeRequiredBudget(j, 0)))
	}
	if mark.Outcome == stateCanceled || mark.Outcome == stateFailed || mark.Outcome == statePaused && wasActive {
		j.end(mark.Outcome, stopCause, mark.Job.Reason)
	}
}

// adoptBill makes the job's counters agree with the bill in the mark of a stopped job, which is net of its discounts.
func adoptBill(j *job, view *hopcopyv1.Job) {
	j.progress.ResentCost = view.Bill.RetryNanodollars
	j.progress.ResentBytes = view.BytesResent
	if usage := j.progress.TierUsage; usage != nil {
		clear(usage.LinkDiscounts)
	}
}

// applyWorkStoreLoss withholds the cap of an unfinished job, once for each declared loss of the work store. The marks
// that the job last spent from may be gone. Gateways that confirm the records release the amount.
func applyWorkStoreLoss(j *job) {
	lossUnixNanos := j.cluster.config.WorkStoreLossUnixNanos
	if j.progress.WorkStoreLossUnixNanos == lossUnixNanos || j.record.Job.State.IsTerminal() {
		return
	}
	j.progress.WorkStoreLossUnixNanos = lossUnixNanos
	j.checkpoint.RequireMark()
	// A resume since the backup may have undone the monthly budget's lowering.
	maxCost := j.cap.GetCeiling()
	if j.cap.IsSet() && maxCost > j.ledger.Committed() {
		j.ledger.WithholdUpTo(maxCost)
		j.AddEvent("recovered", "the work store was lost or restored, so the job may have spent its cap of %v", maxCost)
	}
}
