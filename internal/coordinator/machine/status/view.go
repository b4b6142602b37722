// Package status builds what clients see of a job. It modifies no state.
package status

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/ledger"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// FloorMissedReason is the reason of a job that has no other, and is late.
const FloorMissedReason = "the throughput floor or deadline can no longer be met"

// Job is the state that a job's status shows.
type Job struct {
	Record       *wire.JobRecord
	Progress     *wire.ProgressRecord
	Gateways     []*fleet.Gateway
	WorkStoreURL string
	// ActivityEnd is the present time, or the time at which an idle job stopped.
	ActivityEnd time.Time
	// CountDeliveredBytes includes the payload of the open tasks.
	CountDeliveredBytes func(destinationIndex int, totals *wire.DestinationTotals) int64

	Settled, Committed units.Money
	Tiers              ledger.Tiers
	Rental             funding.Rental
	// ComputeBudgetLimit returns the highest cap that the monthly budget allows the job.
	ComputeBudgetLimit func() units.Money

	// WaitReason and SeparationRefusal are valid UTF-8, and empty unless the job waits. WaitCause is that of WaitReason.
	WaitReason, SeparationRefusal string
	WaitCause                     wire.StopCause
}

// BuildView returns a new message with the job's status.
func (j *Job) BuildView() *hopcopyv1.Job {
	view := proto.CloneOf(j.Record.Job)
	pass := GetReportedPass(j.Record, j.Progress)
	view.Pass = GetReportedPassNumber(j.Record, j.Progress)
	view.WorkStoreUrl = j.WorkStoreURL
	view.SpentNanodollars = int64(j.Settled)
	view.CommittedNanodollars = int64(j.Committed)
	view.UnloweredMaxCostNanodollars = j.Record.UnloweredMaxCost
	view.ObjectsTotal = pass.Listed.Objects
	view.BytesTotal = pass.Listed.Bytes
	view.ObjectsWithoutProviderChecksum = pass.ObjectsWithoutProviderChecksum
	view.ObjectsFailed = pass.FailedObjects
	view.HasUncomparedCopies = view.HasUncomparedCopies && (view.State != stateDone || j.Record.Job.Spec.DryRun)
	view.BytesResent = j.Progress.ResentBytes
	view.PendingNotificationCount = int32(len(j.Record.PendingNotifications))
	view.Destinations = j.listDestinationProgress(pass)
	if view.State == statePaused {
		view.RequiredCostNanodollars = view.SpentNanodollars + j.Record.RequiredBudget
		view.IsRequiredCostPartial = !j.Record.IsAdmitted && !j.Record.IsListingSealed || pass.HasListingFailures
	}
	addNextCoordinator(view, j.Rental.Coordinator)
	view.ElapsedSeconds = j.ActivityEnd.Sub(view.SubmitTime.AsTime()).Seconds()
	cause := j.Record.StopCause
	switch {
	case view.Reason != "":
	case j.WaitReason != "":
		view.Reason = j.WaitReason
		cause = j.WaitCause
	case j.SeparationRefusal != "":
		view.Reason = j.SeparationRefusal
	case j.Record.IsFloorMissed:
		view.Reason = FloorMissedReason
	}
	view.Reason = addBudgetCause(j.Record, view.Reason, cause)
	view.NextStep = j.describeNextStep(view)
	j.completeBill(view.Bill)
	return view
}

// addNextCoordinator adds the coordinator of a rerun to the required cost, also where a refusal's reason states it.
func addNextCoordinator(view *hopcopyv1.Job, rental funding.CoordinatorRental) {
	const statement = "a cap of %v would be accepted"
	required := units.Money(view.RequiredCostNanodollars)
	total := rental.AddNextCost(required)
	view.RequiredCostNanodollars = int64(total)
	if total != required {
		view.Reason = strings.Replace(view.Reason, fmt.Sprintf(statement, required), fmt.Sprintf(statement, total), 1)
	}
}

func (j *Job) listDestinationProgress(pass *wire.PassProgress) []*hopcopyv1.DestinationProgress {
	var destinations []*hopcopyv1.DestinationProgress
	for index, totals := range pass.Destinations {
		verifiedBytes := totals.Unchanged.Bytes + totals.Verified.Bytes
		deliveredBytes := totals.Unchanged.Bytes + j.CountDeliveredBytes(index, totals)
		if j.Record.Job.State.IsTerminal() {
			deliveredBytes = verifiedBytes // Its staged parts are gone.
		}
		reusedCount := totals.Reused.GetObjects() + totals.EarlierWritten.GetObjectsReused()
		reusedBytes := totals.Reused.GetBytes() + totals.EarlierWritten.GetBytesReused()
		progress := &hopcopyv1.DestinationProgress{
			Region:          j.Record.Job.Spec.Destinations[index].Region,
			ObjectsVerified: totals.Unchanged.Objects + totals.Verified.Objects,
			BytesVerified:   verifiedBytes,
			BytesDelivered:  policy.Clamp(deliveredBytes, verifiedBytes, pass.Listed.Bytes),
			ObjectsReused:   min(reusedCount, pass.Listed.Objects),
			BytesReused:     min(reusedBytes, pass.Listed.Bytes),
			ObjectsNeeded:   min(totals.Needed.Objects+reusedCount, pass.Listed.Objects),
			BytesNeeded:     min(totals.Needed.Bytes+reusedBytes, pass.Listed.Bytes),
			Omissions:       totals.Omissions,
			IsComplete:      isComplete(j.Record, index, totals),
			Separation:      formatSeparation(j.Record.Separation, index),
		}
		if replacedCount := totals.EarlierWritten.GetObjectsReplaced(); replacedCount > 0 {
			progress.Omissions = totals.Omissions.AddOmissions(&hopcopyv1.Omissions{ObjectsExisting: replacedCount})
			progress.Omissions.ObjectsExisting = min(progress.Omissions.ObjectsExisting, pass.Listed.Objects)
		}
		if hasEndedIncomplete(j.Record.Job) {
			progress.Written = totals.Written.AddWritten(totals.EarlierWritten)
			progress.ObjectsReused = progress.Written.ObjectsReused
			progress.BytesReused = progress.Written.BytesReused
		}
		destinations = append(destinations, progress)
	}
	return destinations
}

func isComplete(record *wire.JobRecord, index int, totals *wire.DestinationTotals) bool {
	return totals.WasComplete || record.CompletedMask&(1<<index) != 0
}

// hasEndedIncomplete reports whether job will never write some of the objects that its listing counted.
func hasEndedIncomplete(job *hopcopyv1.Job) bool {
	return !job.Spec.DryRun &&
		(job.State == hopcopyv1.JobState_JOB_STATE_FAILED || job.State == hopcopyv1.JobState_JOB_STATE_CANCELED)
}

func formatSeparation(separation *wire.Separation, index int) string {
	switch {
	case separation.GetDownMask()&(1<<index) != 0:
		return "down"
	case separation.GetTrailingMask()&(1<<index) != 0:
		return "trailing"
	}
	return ""
}

// GetActivityEnd returns now, or the time at which an idle job stopped.
func GetActivityEnd(record *wire.JobRecord, now time.Time) time.Time {
	if record.Phase == wire.JobPhase_JOB_PHASE_IDLE {
		return time.Unix(0, record.EndUnixNanos)
	}
	return now
}

// GetReportedPass returns the counters that clients see.
func GetReportedPass(record *wire.JobRecord, progress *wire.ProgressRecord) *wire.PassProgress {
	previous := progress.PreviousPass
	if previous != nil && !record.IsListingSealed {
		return previous
	}
	unlistedMask := record.Separation.GetUnlistedMask()
	if previous == nil || unlistedMask == 0 {
		return progress.Pass
	}
	merged := proto.CloneOf(progress.Pass)
	for index := range bitmask.IterateIndexes(unlistedMask) {
		merged.Destinations[index] = previous.Destinations[index]
	}
	return merged
}

// GetReportedPassNumber returns the pass whose manifest lists the objects that GetReportedPass counts.
func GetReportedPassNumber(record *wire.JobRecord, progress *wire.ProgressRecord) uint32 {
	if previous := progress.PreviousPass; previous != nil && !record.IsListingSealed {
		return cmp.Or(previous.Number, record.Job.Pass-1) // The records of earlier releases have no number.
	}
	return record.Job.Pass
}

// CopyReportedPass returns what clients see of a pass that another one is about to replace.
func CopyReportedPass(record *wire.JobRecord, progress *wire.ProgressRecord) *wire.PassProgress {
	pass := proto.CloneOf(GetReportedPass(record, progress))
	pass.Number = GetReportedPassNumber(record, progress)
	for index, totals := range pass.Destinations {
		totals.WasComplete = isComplete(record, index, totals)
	}
	return pass
}

// ListNodes returns the status of the gateways of a job.
func ListNodes(jobID string, gateways []*fleet.Gateway) []*hopcopyv1.Node {
	var nodes []*hopcopyv1.Node
	for _, g := range gateways {
		node := &hopcopyv1.Node{
			Id: g.ID, Role: "gateway", Region: g.Region, JobId: jobID, Address: g.Record.Peer.Address,
			Pid: g.Record.Counters.Pid, BufferedBytes: g.Record.Counters.BufferedBytes,
		}
		for _, link := range g.Record.Counters.Links {
			node.BytesSent += link.BilledBytes
		}
		nodes = append(nodes, node)
	}
	return nodes
}
