package machine

import (
	"cmp"
	"slices"
	"time"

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

// compareWithLimitRecord withholds the money that records newer than the restored ones could have committed.
// limitRecord is nil if the work store has none.
func compareWithLimitRecord(j *job, limitRecord *wire.SpendLimitRecord) {
	j.checkpoint.DurableForfeit = units.Money(limitRecord.GetAmount())
	if limitRecord.GetWorkStoreLossUnixNanos() != j.cluster.config.WorkStoreLossUnixNanos {
		j.checkpoint.DurableForfeit = units.MaxMoney // applyWorkStoreLoss would forfeit the cap again.
	}
	switch {
	case limitRecord == nil && j.ledger.SumCommitments() == 0: // Without a durable limit record, the job could commit nothing.
		submissionCost := j.cluster.requestPricer.PriceSubmission(j.getSpec()).Cost
		attemptCost := j.checkpoint.BoundAttemptCost(j.record.Job.SubmitTime.AsTime())
		j.ledger.WithholdUpTo(min(j.checkpoint.Amount, submissionCost+attemptCost))
		return
	case limitRecord == nil:
	case limitRecord.Job.Spec == nil:
		limitRecord = replaceCorruptLimitRecord(j, limitRecord.Sequence)
	default:
		// The cap may not pay for another limit record.
		j.checkpoint.Durable.MaxCost = units.Money(limitRecord.Job.MaxCostNanodollars)
		j.checkpoint.Durable.CommandCount = limitRecord.CommandCount
	}
	if limitRecord.GetSequence() > j.checkpoint.Sequence {
		rebuildFromLimitRecord(j, limitRecord)
		return
	}
	bound := j.checkpoint.Amount
	if limitRecord != nil {
		bound = min(bound, units.Money(limitRecord.Amount))
		j.checkpoint.RestoreLimitRecord(limitRecord.Sequence, bound, summarizeForLimitRecord(limitRecord))
	}
	if !j.fleet.HasExactRecords {
		// A leader that lacked these records may have reported that whole limit record as spent, and could not record it.
		if amount := units.Money(limitRecord.GetAmount()); amount <= j.cap.GetCeiling() {
			bound = max(bound, amount)
		}
		j.ledger.WithholdUpTo(bound)
	}
}

// replaceCorruptLimitRecord returns nil if the records cover the limit record. Otherwise it assumes the whole cap.
func replaceCorruptLimitRecord(j *job, sequence uint64) *wire.SpendLimitRecord {
	j.AddEvent("recovered", "spend limit record %016x in the work store is corrupt", sequence)
	if sequence <= j.checkpoint.Sequence {
		return nil
	}
	return buildLimitRecord(j, sequence, max(units.Money(j.record.Job.MaxCostNanodollars), j.checkpoint.Amount),
		buildView(j))
}

// rebuildFromLimitRecord replaces records that are older than limitRecord, or missing. The whole limit record counts as
// spent, and a new listing pass finds what the destinations hold.
func rebuildFromLimitRecord(j *job, limitRecord *wire.SpendLimitRecord) {
	// A stopped job's later limit record has the final cost of these VMs, whereas a restored release counts its whole
	// lease.
	hasFinalCosts := !limitRecord.Job.State.IsActive()
	for _, g := range j.fleet.Gateways() { // The limit record covers each account, and the VM is stopped as an orphan.
		if hasFinalCosts {
			g.Account.Discard()
		} else {
			g.Account.Cancel()
		}
		fleetOwner{j}.FenceGateway(g)
		j.fleet.RemoveGateway(g)
	}
	j.ledger.ReleaseUnverified() // It stems from an older limit record, which may have been higher.
	j.ledger.WithholdUpTo(units.Money(limitRecord.Amount))
	j.ledger.ForfeitUnverified()
	j.ledger.ForfeitFloor()
	discardSegments(j)
	j.progress.WorkStoreLossUnixNanos = limitRecord.WorkStoreLossUnixNanos
	j.checkpoint.Sequence = limitRecord.Sequence
	j.checkpoint.Amount = units.Money(limitRecord.Amount)
	j.checkpoint.HasFinalLimitRecord = limitRecord.HasFinalLimitRecord
	if limitRecord.Job.State.IsTerminal() { // A finished job spends no more, so limitRecord remains valid.
		j.checkpoint.RestoreLimitRecord(limitRecord.Sequence, units.Money(limitRecord.Amount),
			summarizeForLimitRecord(limitRecord))
	} else {
		j.checkpoint.RequireLimitRecord()
	}

	record := j.record
	view := proto.CloneOf(limitRecord.Job)
	if view.Bill == nil {
		view.Bill = record.Job.Bill
	} else {
		adoptBill(j, view)
	}
	view.Events = record.Job.Events
	view.AdmittedPlan = cmp.Or(record.Job.AdmittedPlan, view.AdmittedPlan)
	record.Job = view
	attributeRecordedSpend(j, limitRecord)
	record.ChunkBytes = limitRecord.ChunkBytes
	record.MinPartBytes = limitRecord.MinPartBytes
	record.HasSourceRevisions = limitRecord.HasSourceRevisions
	record.IsAdmitted = limitRecord.IsAdmitted
	record.UnloweredMaxCost = limitRecord.UnloweredMaxCost
	record.CommandCount = limitRecord.CommandCount
	record.AnsweredMask = limitRecord.AnsweredMask
	j.outages.Reset()
	if len(limitRecord.RequestIds) > 0 { // The limit records of earlier releases have none.
		record.RequestIds = slices.Clone(limitRecord.RequestIds)
		record.RequestSpecHashes = limitRecord.RequestSpecHashes
	}
	if len(limitRecord.PendingNotifications) > 0 {
		record.PendingNotifications = limitRecord.PendingNotifications
	}
	record.Phase = phaseIdle
	record.StateBeforeStop = stateUnspecified
	record.Outcome = view.State
	stopCause := storage.MigrateStopCause(limitRecord.StopCause, view.Reason)
	record.StopCause = stopCause
	record.UnlistedCost = limitRecord.RemainingCost
	record.FirstListingCost = limitRecord.FirstListingCost
	record.RequiredBudget = max(view.RequiredCostNanodollars-view.SpentNanodollars, 0)
	record.EndUnixNanos = view.SubmitTime.AsTime().Add(units.ConvertSeconds(view.ElapsedSeconds)).UnixNano()
	j.controller = newController(j, replan.Prices{})
	j.storage.AddChanges(storage.ControlRecord)
	j.AddEvent("recovered", "the coordinator's state was older than the work store's; %v counts as spent",
		j.ledger.Settled())
	j.pass.RestoreCounts(view)
	reportedPass := cmp.Or(limitRecord.ReportedPass, view.Pass)
	if view.State.IsTerminal() {
		view.Pass = reportedPass
		return
	}
	fencePeers(j, limitRecord.DestinationGateways)
	restoreSourceFingerprint(j, limitRecord.SourceFingerprint)
	wasActive := view.State.IsActive()
	if wasActive {
		addForgottenWriters(j, limitRecord.DestinationGateways)
		record.CompletedMask = 0 // The job may have deleted a completion marker since the limit record.
	}
	recordedCounts := status.CopyReportedPass(record, j.progress)
	recordedCounts.Number = reportedPass
	record.JobKey = j.cluster.ids.generateBytes(jobKeySize)
	view.Pass += passes.MaxRepeatCount // Passes may have started after the limit record.
	j.startPass()
	j.progress.EarlierStagedBytes = limitRecord.StagedBytes
	dispatch.RestoreVerification(j.dispatcher, limitRecord.Verification)
	if record.IsAdmitted || !wasActive {
		j.progress.PreviousPass = recordedCounts
	}
	if wasActive {
		j.activate()
	} else {
		record.RequiredBudget = max(record.RequiredBudget, int64(computeRequiredBudget(j, 0)))
	}
	if limitRecord.Outcome == stateCanceled || limitRecord.Outcome == stateFailed ||
		limitRecord.Outcome == statePaused && wasActive {
		j.end(limitRecord.Outcome, stopCause, limitRecord.Job.Reason)
	}
}

// adoptBill makes the job's counters agree with the bill in the limit record of a stopped job, which is net of its
// discounts.
func adoptBill(j *job, view *hopcopyv1.Job) {
	j.progress.ResentCost = view.Bill.RetryNanodollars
	j.progress.ResentBytes = view.BytesResent
	if usage := j.progress.TierUsage; usage != nil {
		clear(usage.LinkDiscounts)
	}
}

// applyWorkStoreLoss withholds the cap of an unfinished job, once for each declared loss of the work store. The limit
// records that the job last spent from may be gone. Gateways that confirm the records release the amount.
func applyWorkStoreLoss(j *job) {
	lossUnixNanos := j.cluster.config.WorkStoreLossUnixNanos
	if j.progress.WorkStoreLossUnixNanos == lossUnixNanos || j.record.Job.State.IsTerminal() {
		return
	}
	j.progress.WorkStoreLossUnixNanos = lossUnixNanos
	j.checkpoint.RequireLimitRecord()
	// A resume since the backup may have undone the monthly budget's lowering.
	maxCost := j.cap.GetCeiling()
	if j.cap.IsSet() && maxCost > j.ledger.Committed() {
		// A job that the records show as paused in an earlier month may have been resumed in that of the declaration.
		j.cap.CarryCost(maxCost-j.ledger.Committed(), status.GetActivityEnd(j.record, j.cluster.clock.Now()),
			time.Unix(0, lossUnixNanos))
		j.ledger.WithholdUpTo(maxCost)
		j.AddEvent("recovered", "the work store was lost or restored, so the job may have spent its cap of %v", maxCost)
	}
}
