package machine

import (
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/status"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// recordedState is implemented by wire.JobRecord and wire.SpendLimitRecord.
type recordedState interface {
	GetJob() *hopcopyv1.Job
	GetOutcome() hopcopyv1.JobState
	GetIsAdmitted() bool
	GetCommandCount() uint64
	GetPendingNotifications() [][]byte
}

func summarizeForLimitRecord(state recordedState) funding.Summary {
	view := state.GetJob()
	return funding.Summary{
		State: view.State, Outcome: state.GetOutcome(), Pass: view.Pass, MaxCost: units.Money(view.MaxCostNanodollars),
		IsAdmitted: state.GetIsAdmitted(), CommandCount: state.GetCommandCount(),
		NotificationCount: len(state.GetPendingNotifications()),
	}
}

// maxUnrecordedBootCostShare is the part of a job's cost up to which the first leases of its VMs need no boot limit
// records.
const maxUnrecordedBootCostShare = 0.005

// areBootsRecorded reports whether boots are so slow that a new leader does not wait for them, and the job so small
// that its spend would not soon pass their leases.
func areBootsRecorded(j *job) bool {
	if j.timers.Boot < startupGracePeriod {
		return false
	}
	plan := j.record.Job.AdmittedPlan
	var openingCost units.Money
	for region, count := range plan.GetVms() {
		openingCost += units.Money(count) * j.pricing.ComputeOpeningCost(region)
	}
	return openingCost >= units.Money(plan.GetCostNanodollars()).Scale(maxUnrecordedBootCostShare)
}

// requireBootLimitRecord asks for a limit record once g spends more than its control allowance, unless one has followed
// its boot.
func requireBootLimitRecord(j *job, g *fleet.Gateway, report *wire.Report) {
	if g.IsBooting() && areBootsRecorded(j) {
		g.BootLimitRecordSequence = j.checkpoint.Sequence
	}
	if g.BootLimitRecordSequence == j.checkpoint.Sequence && report.Spent > g.Record.Account.ControlAllowance {
		g.BootLimitRecordSequence = 0
		j.recordedBootCount++
	}
}

// emitLimitRecord adds the job's next spend limit record to the output, if one is due.
func emitLimitRecord(j *job) {
	summary := summarizeForLimitRecord(j.record)
	summary.LaunchCount = j.launchCount
	summary.BootCount = j.recordedBootCount
	if !j.checkpoint.Update(j.budget, summary) {
		return
	}
	j.storage.AddChanges(storage.Urgent)
	view := buildView(j)
	view.Events = nil
	view.Wait = nil
	view.Plan = nil
	if view.AdmittedPlan != nil {
		view.AdmittedPlan.VmTypes = nil // A job that is rebuilt rents the default types.
	}
	view.Pass = j.record.Job.Pass // Clients may still be shown the previous pass.
	if !j.isIdle() {
		view.Bill = nil
	}
	j.cluster.output.LimitRecords = append(
		j.cluster.output.LimitRecords,
		buildLimitRecord(j, j.checkpoint.Sequence, j.checkpoint.Amount, view),
	)
}

func buildLimitRecord(j *job, sequence uint64, amount units.Money, view *hopcopyv1.Job) *wire.SpendLimitRecord {
	record := j.record
	return &wire.SpendLimitRecord{
		Sequence:               sequence,
		Amount:                 int64(amount),
		Job:                    view,
		RemainingCost:          int64(buildRestartCostModel(j).ComputeRelistedWorkCost()),
		StagedBytes:            int64(boundRecordedStagedBytes(j, amount)),
		DestinationGateways:    listPossibleWriters(j),
		SourceFingerprint:      getSourceFingerprint(j),
		WorkStoreLossUnixNanos: j.progress.WorkStoreLossUnixNanos,
		ChunkBytes:             record.ChunkBytes,
		MinPartBytes:           record.MinPartBytes,
		IsAdmitted:             record.IsAdmitted,
		HasSourceRevisions:     record.HasSourceRevisions,
		Outcome:                record.Outcome,
		HasFinalLimitRecord:    j.checkpoint.CoversFinalLimitRecord,
		ReportedPass:           status.GetReportedPassNumber(record, j.progress),
		FirstListingCost:       record.FirstListingCost,
		StopCause:              status.ResolveStopCause(record, record.StopCause),
		UnloweredMaxCost:       record.UnloweredMaxCost,
		CommandCount:           record.CommandCount,
		AnsweredMask:           record.AnsweredMask,
		PendingNotifications:   record.PendingNotifications, // The slice is never edited.
		Verification:           copyVerification(j),
		RequestIds:             slices.Clone(record.RequestIds),
		RequestSpecHashes:      record.RequestSpecHashes, // The record's map is replaced, never edited.
	}
}

// HandleLimitRecordResult applies the result of writing limitRecord to the work store.
func (m *Machine) HandleLimitRecordResult(limitRecord *wire.SpendLimitRecord, err error) {
	if j, exists := m.cluster.jobsByID[limitRecord.Job.Id]; exists {
		recordedCap := j.checkpoint.Durable.MaxCost
		hadUnrecordedCommand := j.hasUnrecordedCommand()
		j.checkpoint.ApplyResult(limitRecord.Sequence, err)
		publishRecordedStop(j)
		if j.checkpoint.Durable.MaxCost != recordedCap || hadUnrecordedCommand || j.isStopUnrecorded() {
			j.storage.AddChanges(storage.Status)
		}
		j.needsReconcile = true
	}
}

// LookupFinalLimitRecord returns the limit record with the given sequence if the restored records show that it was
// issued after its job finished, and otherwise nil. Such a limit record need not be read from the work store for
// FinishRestore.
func (m *Machine) LookupFinalLimitRecord(jobID string, sequence uint64) *wire.SpendLimitRecord {
	if m.IsRestoredInBatch(jobID) {
		return &wire.SpendLimitRecord{Sequence: sequence, Job: &hopcopyv1.Job{Id: jobID}}
	}
	j, exists := m.cluster.jobsByID[jobID]
	// Sequences follow the clock.
	if !exists || !j.record.Job.State.IsTerminal() || sequence != j.checkpoint.Sequence ||
		sequence < uint64(j.record.EndUnixNanos) {
		return nil
	}
	return buildLimitRecord(j, sequence, j.checkpoint.Amount, j.record.Job)
}
