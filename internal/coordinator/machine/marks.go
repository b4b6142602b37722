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

// markedState is implemented by wire.JobRecord and wire.Mark.
type markedState interface {
	GetJob() *hopcopyv1.Job
	GetOutcome() hopcopyv1.JobState
	GetIsAdmitted() bool
	GetCommandCount() uint64
	GetPendingNotifications() [][]byte
}

func summarizeForMark(state markedState) funding.Summary {
	view := state.GetJob()
	return funding.Summary{
		State: view.State, Outcome: state.GetOutcome(), Pass: view.Pass, MaxCost: units.Money(view.MaxCostNanodollars),
		IsAdmitted: state.GetIsAdmitted(), CommandCount: state.GetCommandCount(),
		NotificationCount: len(state.GetPendingNotifications()),
	}
}

// maxUnmarkedBootCostShare is the part of a job's cost up to which the first leases of its VMs need no boot marks.
const maxUnmarkedBootCostShare = 0.005

// areBootsMarked reports whether boots are so slow that a new leader does not wait for them, and the job so small that
// its spend would not soon pass their leases.
func areBootsMarked(j *job) bool {
	if j.timers.Boot < startupGracePeriod {
		return false
	}
	plan := j.record.Job.AdmittedPlan
	var openingCost units.Money
	for region, count := range plan.GetVms() {
		openingCost += units.Money(count) * j.terms.ComputeOpeningCost(region)
	}
	return openingCost >= units.Money(plan.GetCostNanodollars()).Scale(maxUnmarkedBootCostShare)
}

// requireBootMark asks for a mark once g spends more than its control allowance, unless one has followed its boot.
func requireBootMark(j *job, g *fleet.Gateway, report *wire.Report) {
	if g.IsBooting() && areBootsMarked(j) {
		g.BootMarkSequence = j.checkpoint.Sequence
	}
	if g.BootMarkSequence == j.checkpoint.Sequence && report.Spent > g.Record.Account.ControlAllowance {
		g.BootMarkSequence = 0
		j.markedBootCount++
	}
}

// emitMark adds the job's next spend mark to the output, if one is due.
func emitMark(j *job) {
	summary := summarizeForMark(j.record)
	summary.LaunchCount = j.launchCount
	summary.BootCount = j.markedBootCount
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
	j.cluster.output.Marks = append(j.cluster.output.Marks, buildMark(j, j.checkpoint.Sequence, j.checkpoint.Amount, view))
}

func buildMark(j *job, sequence uint64, amount units.Money, view *hopcopyv1.Job) *wire.Mark {
	record := j.record
	return &wire.Mark{
		Sequence:               sequence,
		Amount:                 int64(amount),
		Job:                    view,
		RemainingCost:          int64(describeRestart(j).ComputeRelistedWorkCost()),
		StagedBytes:            int64(boundMarkedStagedBytes(j, amount)),
		DestinationGateways:    listPossibleWriters(j),
		SourceFingerprint:      getSourceFingerprint(j),
		WorkStoreLossUnixNanos: j.progress.WorkStoreLossUnixNanos,
		ChunkBytes:             record.ChunkBytes,
		MinPartBytes:           record.MinPartBytes,
		IsAdmitted:             record.IsAdmitted,
		HasSourceRevisions:     record.HasSourceRevisions,
		Outcome:                record.Outcome,
		HasFinalMark:           j.checkpoint.CoversFinalMark,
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

// HandleMarkResult applies the result of writing mark to the work store.
func (m *Machine) HandleMarkResult(mark *wire.Mark, err error) {
	if j, exists := m.cluster.jobsByID[mark.Job.Id]; exists {
		markedCap := j.checkpoint.Durable.MaxCost
		hadUnmarkedCommand := j.hasUnmarkedCommand()
		j.checkpoint.ApplyResult(mark.Sequence, err)
		publishRecordedStop(j)
		if j.checkpoint.Durable.MaxCost != markedCap || hadUnmarkedCommand || j.isStopUnrecorded() {
			j.storage.AddChanges(storage.Status)
		}
		j.needsReconcile = true
	}
}

// LookupFinalMark returns the mark with the given sequence if the restored records show that it was issued after
// its job finished, and otherwise nil. Such a mark need not be read from the work store for FinishRestore.
func (m *Machine) LookupFinalMark(jobID string, sequence uint64) *wire.Mark {
	if m.IsRestoredInBatch(jobID) {
		return &wire.Mark{Sequence: sequence, Job: &hopcopyv1.Job{Id: jobID}}
	}
	j, exists := m.cluster.jobsByID[jobID]
	// Sequences follow the clock.
	if !exists || !j.record.Job.State.IsTerminal() || sequence != j.checkpoint.Sequence ||
		sequence < uint64(j.record.EndUnixNanos) {
		return nil
	}
	return buildMark(j, sequence, j.checkpoint.Amount, j.record.Job)
}
