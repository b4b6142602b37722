package machine

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/dispatch"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/outage"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/replan"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/plan/restore"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// A job that restores first lists its archived objects as if they were readable, and is admitted with their fees. That
// gives it a RestorePlan. Each later pass requests the missing restores and copies what is readable, and the job
// waits without VMs between those passes. See journal/restores.md.

// awaitedCostMargin allows for deferred objects that cost more than their share of the plan.
const awaitedCostMargin = 1.1

func getRestoreNeeds(j *job) restore.Needs {
	return restore.Needs{
		Volumes: j.progress.Pass.GetArchives(), Tier: j.getSpec().GetSelection().GetRestoreTier(),
		SourceFees: j.getSpec().GetSource().GetFees(),
	}
}

// isQuotingRestores reports whether the segments of the pass have objects that may not be readable.
func isQuotingRestores(j *job) bool {
	return j.getSpec().GetSelection().RestoresArchives() && j.record.Job.RestorePlan == nil &&
		len(j.progress.Pass.GetArchives()) > 0
}

// buildRestorePlan returns the fields that do not depend on the transfer plan. It requires isQuotingRestores.
func buildRestorePlan(j *job) *hopcopyv1.RestorePlan {
	needs, listingTime := getRestoreNeeds(j), time.Duration(j.progress.Pass.ListingNanos)
	plan, minInterval := needs.BuildPlan(max(j.restoreDays, restore.MinDays)), restore.ComputeMinCheckInterval(listingTime)
	plan.CheckNanodollars, plan.MinCheckIntervalSeconds = int64(estimateCheckCost(j, listingTime)), minInterval.Seconds()
	plan.CoordinatorNanodollars = int64(estimateCoordinatorCost(j, units.ConvertSeconds(plan.WaitSeconds)))
	plan.CheckCount = 1 // The listing that makes the requests.
	if plan.Objects > 0 {
		plan.CheckCount += int32(needs.CountChecks(0, minInterval))
	}
	return plan
}

// estimateCheckCost returns the cost of a listing on new VMs.
func estimateCheckCost(j *job, listingTime time.Duration) units.Money {
	restart := buildRestartCostModel(j)
	for _, charge := range j.record.Job.Bill.GetVms() {
		if !j.pricing.GetProfile().HasRegion(charge.Region) {
			restart.CoordinatorCost += units.Money(charge.Nanodollars)
		}
	}
	cost := restart.EstimateListingCost()
	for _, name := range j.getSpec().ListEndpointRegions() {
		region := j.pricing.GetRegion(name)
		cost += region.ComputeVMCost(max(listingTime, region.VMBootTime)) + j.pricing.Allowances.VM.BootCost
	}
	return cost
}

func estimateCoordinatorCost(j *job, waitTime time.Duration) units.Money {
	return j.cluster.config.Rental.Coordinator.WaitPrice.ComputeCost(max(waitTime, 0))
}

func sumRestoreCost(plan *hopcopyv1.RestorePlan) units.Money {
	return units.Money(plan.FeeNanodollars) + restore.SumWaitCost(plan)
}

// computeAwaitedShare returns the part of the RestorePlan's objects that the pass has deferred.
func computeAwaitedShare(j *job) float64 {
	plan := j.record.Job.RestorePlan
	objectCount, byteCount := hopcopyv1.SumOfflineVolumes(j.progress.Pass.GetArchives())
	return restore.ComputeShare(objectCount, byteCount, plan.GetObjects(), plan.GetBytes())
}

// sealRestores follows a complete listing. It prices the work that no segment of the pass has.
func sealRestores(j *job) {
	now, view := j.cluster.clock.Now(), j.record.Job
	switch plan, needs := view.RestorePlan, getRestoreNeeds(j); {
	case isQuotingRestores(j):
		j.progress.Pass.ListingNanos = int64(now.Sub(j.phaseStart))
		j.record.UnlistedCost = int64(sumRestoreCost(buildRestorePlan(j)))
	case j.pass.AwaitsRestores():
		if view.RestoreStartTime == nil || needs.CountUnrequested() > 0 {
			view.RestoreStartTime = timestamppb.New(now)
		}
		age := now.Sub(view.RestoreStartTime.AsTime())
		checkCount := needs.CountChecks(age, units.ConvertSeconds(plan.MinCheckIntervalSeconds))
		coordinatorCost := estimateCoordinatorCost(j, units.ConvertSeconds(plan.WaitSeconds)-age)
		transferCost := units.Money(plan.TransferNanodollars).Scale(awaitedCostMargin * computeAwaitedShare(j))
		j.record.UnlistedCost = int64(transferCost+coordinatorCost) + plan.CheckNanodollars*int64(checkCount)
	default:
		view.RestoreStartTime = nil
	}
}

// addRestores makes a quote cover the restores, and a later plan leave money and time for their objects.
func addRestores(j *job, described *replan.Job) {
	switch {
	case isQuotingRestores(j):
		plan := buildRestorePlan(j)
		described.Quote.Elapsed += units.ConvertSeconds(plan.WaitSeconds)
		// The checks are priced from this listing, and a rerun's may cost more.
		described.Quote.UnplannedCost += units.Money(plan.CheckNanodollars).
			Scale(quote.RerunSpendFraction * float64(plan.CheckCount))
		for _, work := range []*replan.Work{&described.Expected, &described.Optimistic} {
			if work.Demands = slices.Clone(work.Demands); len(work.Demands) > 0 {
				work.Demands[0] = proto.CloneOf(work.Demands[0])
				work.Demands[0].RetrievalFee += int64(sumRestoreCost(plan))
			}
		}
	case j.pass.AwaitsRestores():
		described.Quote.Elapsed += units.ConvertSeconds(j.record.Job.RestorePlan.TransferSeconds * computeAwaitedShare(j))
		if !j.pass.NeedsRepeat() { // A repeat has that reserve already.
			described.Reserve += units.Money(j.record.UnlistedCost)
		}
	}
}

// raiseRestoreDays reports whether the restored copies that result has priced would expire before its plan ends.
func raiseRestoreDays(j *job, result PlanResult) (isRaised bool) {
	if j.record.Phase != phaseAdmit || result.Err != nil || !isQuotingRestores(j) {
		return false
	}
	days := restore.ComputeDays(restore.ComputeHoldTime(result.Quote.TransferTime))
	isRaised = days > max(j.restoreDays, restore.MinDays)
	j.restoreDays = max(j.restoreDays, days)
	return isRaised
}

// admitRestores gives a job with isQuotingRestores its RestorePlan.
func admitRestores(j *job, admitted *quote.Quote) {
	plan, listed := buildRestorePlan(j), j.progress.Pass.Checkpoint
	share := restore.ComputeShare(plan.Objects, plan.Bytes, listed.NeededObjects, listed.NeededBytes)
	plan.HoldSeconds = restore.ComputeHoldTime(admitted.TransferTime).Seconds()
	plan.TransferNanodollars = int64(max(admitted.Cost.Total()-sumRestoreCost(plan), 0).Scale(share))
	plan.TransferSeconds = admitted.TransferTime.Seconds() * share
	j.record.Job.RestorePlan = plan
	j.record.UnlistedCost = int64(admitted.Cost.Total())
}

// startRestoringPass lists again. Such passes have no limit, but each counts as a repeat for the losses that follow.
func startRestoringPass(j *job) {
	j.record.RepeatedPassCount = 1
	listAgain(j, true)
}

// awaitRestores follows a pass that has deferred archived objects. It starts a wait, unless the next listing is due.
// No timeout applies. Each listing costs money, so the cap ends a wait for restores that never finish.
func awaitRestores(j *job) {
	view, pass, now := j.record.Job, j.progress.Pass, j.cluster.clock.Now()
	start := view.RestoreStartTime.AsTime()
	// The listing, and not the end of its transfers, has last seen the objects.
	listingAge := max(time.Unix(0, j.record.Pass.StartUnixNanos).Sub(start), 0)
	minInterval := units.ConvertSeconds(view.RestorePlan.MinCheckIntervalSeconds)
	wakeTime := start.Add(getRestoreNeeds(j).ComputeNextCheck(listingAge, minInterval))
	if !wakeTime.After(now) {
		startRestoringPass(j)
		return
	}
	pass.HasAwaitedRestores = true
	objectCount, byteCount := hopcopyv1.SumOfflineVolumes(pass.Archives)
	text := fmt.Sprintf("waiting for the restore of %d archived objects (%v)", objectCount, units.Bytes(byteCount))
	j.outages.WaitUntil(outage.Reason{Cause: hopcopyv1.WaitCause_WAIT_CAUSE_RESTORE, Text: text}, start, wakeTime)
	j.stopGateways()
	j.markRecordChanged()
}

// hasRestoredCopies reports whether the source may have copies that only the job deletes.
func hasRestoredCopies(j *job) bool {
	return j.record.Job.RestorePlan != nil && !j.getSpec().DryRun && !j.progress.Pass.GetAreRestoredCopiesDeleted() &&
		storeurl.GetFeatures(j.getSpec().Source.Url).RestoresByCopying
}

// mayDeleteRestoredCopies reports whether no pass can need the copies. A cleanup waits for no destination.
func mayDeleteRestoredCopies(j *job) bool {
	return hasRestoredCopies(j) && (j.isCleaningUp() || j.record.FinishedMask == j.getSpec().ComputeFullMask())
}

// reportRestoredCopies names, in the reason of a job that ends, the copies that its cleanup could not delete.
func reportRestoredCopies(j *job) {
	if hasRestoredCopies(j) {
		j.record.Job.Reason += fmt.Sprintf("; restored copies may remain in the source, and are billed until you "+
			"delete %s/%s%s-*", store.MetadataDirectory, store.RestoredCopyPrefix, j.id)
	}
}

// deleteRestoredCopies follows the finish of all destinations.
func deleteRestoredCopies(j *job) {
	j.controller.runLoop()
	fleet.ReleaseSuspects(j.fleet, holdsTasks)
	dispatch.AssignCopyDeletion(j.dispatcher)
}
