package rentedcluster

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/segments"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	remainingVMsWarning = ", and VMs may remain"
	lostReason          = "the coordinator was lost" + remainingVMsWarning
	stagedDataWarning   = "; staged data may remain under .hopcopy/: "
	// maxBootBytes is above the size of the compressed binary.
	maxBootBytes = 100 * units.MB
)

// isLost reports whether the spend limit record of job, which ReadSavedJobs has returned, says that it is active.
func isLost(job *hopcopyv1.Job) bool { return strings.HasSuffix(job.GetReason(), lostReason) }

// wasInterrupted reports whether job, which may be nil, is paused only because its coordinator was lost.
func wasInterrupted(job *hopcopyv1.Job) bool {
	return IsUnfinished(job) && job.GetReason() == lostReason
}

// hasLostCleanup reports whether the coordinator of job was lost during its cancel. Another cancel completes that.
func hasLostCleanup(job *hopcopyv1.Job) bool {
	return isLost(job) && job.GetState() == hopcopyv1.JobState_JOB_STATE_CANCELED
}

// stopLostJob gives the active job of limitRecord the status that the next coordinator will. saved is that job as an
// earlier coordinator has saved it, or nil.
func (c *Cluster) stopLostJob(ctx context.Context, limitRecord *wire.SpendLimitRecord, saved *hopcopyv1.Job) {
	job := limitRecord.Job
	c.forfeitLimitRecord(limitRecord, cmp.Or(saved.GetBill(), &hopcopyv1.Bill{}))
	job.NextStep = "Run the same cp, or 'hopcopy cleanup'."
	switch limitRecord.Outcome {
	case hopcopyv1.JobState_JOB_STATE_CANCELED:
		job.NextStep = fmt.Sprintf("Run 'hopcopy job cancel %s' again, to remove its staged data.", job.Id)
		fallthrough
	case hopcopyv1.JobState_JOB_STATE_FAILED:
		job.State = limitRecord.Outcome
		job.Reason += stagedDataWarning + lostReason
	case hopcopyv1.JobState_JOB_STATE_PAUSED:
		job.State = limitRecord.Outcome
		job.Reason += "; " + lostReason
	default:
		job.State = machine.ChooseAbandonedState(job.Spec)
		job.Reason = lostReason
	}
	if IsUnfinished(job) {
		job.RequiredCostNanodollars = int64(c.computeRequiredCost(ctx, limitRecord))
		job.IsRequiredCostPartial = !limitRecord.IsAdmitted
	}
}

// forfeitLimitRecord makes the amount of limitRecord the spend of its job. What bill and the months do not hold yet
// counts as forfeited in the month of limitRecord and, if a lease reaches into the next month, against that month's
// budget too.
func (c *Cluster) forfeitLimitRecord(limitRecord *wire.SpendLimitRecord, bill *hopcopyv1.Bill) {
	job, limitRecordAmount := limitRecord.Job, limitRecord.Amount
	job.SpentNanodollars = limitRecordAmount
	job.CommittedNanodollars = limitRecordAmount
	job.Bill = bill
	bill.ForfeitedNanodollars = limitRecordAmount - bill.RequestNanodollars
	for _, charge := range bill.Links {
		bill.ForfeitedNanodollars -= charge.Nanodollars
	}
	for _, charge := range bill.Vms {
		bill.ForfeitedNanodollars -= charge.Nanodollars
	}
	if job.MonthlySpentNanodollars == nil {
		job.MonthlySpentNanodollars = map[string]int64{}
	}
	unattributed := limitRecordAmount
	for _, spent := range job.MonthlySpentNanodollars {
		unattributed -= spent
	}
	limitRecordTime := getLimitRecordTime(job)
	month := hopcopyv1.FormatMonth(limitRecordTime)
	job.MonthlySpentNanodollars[month] += unattributed
	pricing := funding.RentalPricing{Lease: c.Lease}
	pricing.Allowances.VM.IsLeaseFinal = true
	nextMonth := hopcopyv1.FormatMonth(limitRecordTime.Add(pricing.ComputeLongestLease()))
	if nextMonth != month && unattributed > 0 {
		if job.MonthlyCarriedNanodollars == nil {
			job.MonthlyCarriedNanodollars = map[string]int64{}
		}
		job.MonthlyCarriedNanodollars[nextMonth] += unattributed
	}
}

// getLimitRecordTime returns when the limit record that holds job was issued, or the present time if that is earlier.
func getLimitRecordTime(job *hopcopyv1.Job) time.Time {
	issueTime := job.GetSubmitTime().AsTime().Add(units.ConvertSeconds(job.ElapsedSeconds))
	if job.SubmitTime == nil || issueTime.After(time.Now()) {
		return time.Now()
	}
	return issueTime
}

// computeRequiredCost returns a cap that finishes the lost job of limitRecord, or zero if its profile is not available.
func (c *Cluster) computeRequiredCost(ctx context.Context, limitRecord *wire.SpendLimitRecord) units.Money {
	job := limitRecord.Job
	saved, err := c.readSavedProfile(ctx, job)
	network := saved.Profile
	if err == nil && network == nil {
		if network, err = profile.LoadOrBuiltin(c.Profile); err == nil {
			network, err = network.OverlayPrices(c.Prices)
		}
	}
	if err != nil || slices.ContainsFunc(job.Spec.ListLocations(), func(location *hopcopyv1.Location) bool {
		return !slices.ContainsFunc(network.Regions, func(r profile.Region) bool { return r.Name == location.GetRegion() })
	}) {
		return 0
	}
	rental := funding.Rental{IsLeaseFinal: true, ShutdownTime: cloud.DefaultShutdownTime, BootBytes: maxBootBytes}
	rental.Coordinator.CancelCost = c.computeCancelCost()
	restart := funding.RestartCostModel{
		Pricing: funding.NewRentalPricing(network, c.Lease).ApplyRental(rental).CoverFilters(job.Spec),
		Record: &wire.JobRecord{
			Job:              job,
			UnlistedCost:     limitRecord.RemainingCost,
			FirstListingCost: limitRecord.FirstListingCost,
		},
		Backlog:           &segments.Backlog{},
		Settled:           units.Money(limitRecord.Amount),
		ListedObjectCount: job.ObjectsTotal,
	}
	required := restart.Settled + restart.ComputeRequiredBudget(0)
	return required + c.computeNextCost(required)
}

// endLostCleanups ends each job of jobs, except continued, that was removing its staged data when its coordinator was
// lost. On a coordinator for another job, it would pay for that coordinator, reserve its cap from the monthly budget,
// and be charged at the other job's prices. The next job at its destinations removes that data.
// It fails only for the work store of region. Other jobs then stay as they are.
func (c *Cluster) endLostCleanups(ctx context.Context, jobs SavedJobs, continued *hopcopyv1.Job, region string) error {
	for _, job := range jobs {
		if !isLost(job) || IsUnfinished(job) || job == continued {
			continue
		}
		reason := job.Reason
		if err := c.endSavedJob(ctx, job, strings.TrimSuffix(reason, remainingVMsWarning)); err != nil {
			job.Reason = reason
			if job.GetSpec().GetSource().GetRegion() == region {
				return fmt.Errorf("record the end of job %s: %w", job.GetId(), err)
			}
		}
	}
	return nil
}
