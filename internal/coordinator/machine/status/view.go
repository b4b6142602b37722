// Package status builds what clients see of a job. It modifies no state.
package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/ledger"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/shards"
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
	view.UncountedSegments = shards.ListUncountedSegments(pass.ListingShards)
	view.BytesTotal = pass.Listed.Bytes
	for _, volume := range pass.Archives {
		view.Archives = hopcopyv1.AddArchiveVolume(view.Archives, volume)
	}
	view.ObjectsWithoutProviderChecksum = pass.ObjectsWithoutProviderChecksum
	view.ObjectsFailed = pass.FailedObjects - pass.RefusedSentinels
	view.Failures = slices.Clone(listReportedFailures(j.Record, j.Progress))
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
	view.StopCause = formatStopCause(j.Record)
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

func isComplete(record *wire.JobRecord, index int, totals *wire.DestinationTotals) bool {
	return totals.WasComplete || record.CompletedMask&(1<<index) != 0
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

// listReportedFailures returns the named failures of the pass that GetReportedPass counts.
func listReportedFailures(record *wire.JobRecord, progress *wire.ProgressRecord) []*hopcopyv1.ObjectFailure {
	if previous := progress.PreviousPass; previous != nil && !record.IsListingSealed {
		return previous.Failures
	}
	return record.Job.Failures
}

// CopyReportedPass returns what clients see of a pass that another one is about to replace.
func CopyReportedPass(record *wire.JobRecord, progress *wire.ProgressRecord) *wire.PassProgress {
	pass := proto.CloneOf(GetReportedPass(record, progress))
	pass.Number = GetReportedPassNumber(record, progress)
	pass.Failures = listReportedFailures(record, progress)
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
