package machine

// A verification has no destination. It reads the copy that is its source, as one scan. It is admitted once the scan has
// totaled the receipts, and a pause keeps its checkpoint. See journal/verify-as-a-job.md.

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/dispatch"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/scans"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// requiredCostMargin allows for the slices that a stop repeats, and for stores that are slower than the VMs.
const requiredCostMargin = 1.25

func (j *job) isVerification() bool { return j.getSpec().Verification != nil }

func (j *job) getVerifyScan() *wire.Scan { return j.progress.Pass.GetVerification().GetScan() }

// copyVerification returns the checkpoint for a limit record, or nil.
func copyVerification(j *job) *wire.VerifyScan {
	if j.record.Job.State.IsTerminal() {
		return nil
	}
	return proto.CloneOf(j.progress.Pass.GetVerification())
}

func (j *job) advanceVerification() {
	if j.getVerifyScan().GetState().GetVerify().GetIsMeasured() && !j.record.IsAdmitted {
		if admitVerification(j); j.record.Phase != phaseVerify {
			return
		}
	}
	j.controller.runLoop()
	fleet.ReleaseSuspects(j.fleet, holdsTasks)
	dispatch.AssignVerifyTasks(j.dispatcher)
}

// describeUnverified returns the work that remains, as far as it has been measured.
func describeUnverified(j *job) quote.Verification {
	state := j.getVerifyScan().GetState().GetVerify()
	total, checked := state.GetTotal(), state.GetChecked()
	size := max(total.GetByteCount()-checked.GetByteCount(), 0)
	return quote.Verification{
		Spec: j.getSpec().Verification, Size: units.Bytes(size),
		ObjectCount:  max(total.GetObjectCount()-checked.GetObjectCount(), 0),
		RangeCount:   max(total.GetRangeCount()-checked.GetRangeCount(), 0),
		RetrievalFee: units.Money(state.GetRetrievalFee()).Scale(float64(size) / float64(max(total.GetByteCount(), 1))),
	}
}

// estimateVerifyWork returns how long one gateway would take for the rest of the verification.
func estimateVerifyWork(j *job) time.Duration {
	scan := j.getVerifyScan()
	return max(describeUnverified(j).EstimateWorkTime(j.pricing.GetRegion(j.getSpec().Source.Region)),
		j.dispatcher.Scans.EstimateWorkTime(scan, scans.CountRemainingKeys(scan)))
}

// estimateVerifyCost returns the cost of that work.
func estimateVerifyCost(j *job) units.Money {
	region := j.pricing.GetRegion(j.getSpec().Source.Region)
	return describeUnverified(j).ComputeStoreCost(region) + region.VMPrice.ComputeCost(estimateVerifyWork(j))
}

// computeVerifyBudget returns what a verification needs beyond its spend, on new VMs.
func computeVerifyBudget(j *job) units.Money {
	budget := estimateVerifyCost(j).Scale(requiredCostMargin) + 2*j.pricing.ComputeMinBudget(j.getSpec())
	if !j.getVerifyScan().GetState().GetVerify().GetIsMeasured() {
		budget += j.ledger.Settled() + units.Money(j.record.UnlistedCost)
	}
	return budget
}

func admitVerification(j *job) {
	cost := estimateVerifyCost(j)
	volume := fmt.Sprintf("%d objects (%v)", j.progress.Pass.Listed.Objects, units.Bytes(j.progress.Pass.Listed.Bytes))
	if cost > j.budget.ComputeUnspent() {
		required := j.ledger.Settled().Scale(requiredCostMargin) + computeVerifyBudget(j)
		j.record.Job.RequiredCostNanodollars = int64(required)
		j.end(stateRefused, causeCap, fmt.Sprintf("the cap of %v does not cover verifying %s; a cap of %v would be accepted",
			j.cap.GetAmount(), volume, required))
		return
	}
	j.record.IsAdmitted = true
	j.record.Job.State = stateRunning
	j.AddEvent("planned", "verifying %s for about %v in total", volume, j.ledger.Settled()+cost)
}

// chooseVerifyTargets stops no gateway while a step has shards, because each may hold a task.
func chooseVerifyTargets(j *job) map[string]int {
	region := j.getSpec().Source.Region
	count := countScanGateways(j, region, estimateVerifyWork(j), 0, (j.budget.ComputeUnspent()-estimateVerifyCost(j))/2)
	if scan := j.getVerifyScan(); len(scan.GetShards().GetShards()) > 0 || !scan.GetState().GetVerify().GetIsMeasured() {
		limit := computeVMLimits(j)[region]
		count = max(count, min(j.fleet.CountByRegion((*fleet.Gateway).IsServing)[region], limit))
	}
	if j.controller.isFleetMinimal {
		count = 1
	}
	return map[string]int{region: count}
}

func showVerifyProgress(j *job) {
	state := j.getVerifyScan().GetState().GetVerify()
	j.record.Job.Verification = &hopcopyv1.VerificationProgress{
		ObjectsChecked: state.GetChecked().GetObjectCount(), BytesChecked: state.GetChecked().GetByteCount(),
	}
	j.markRecordChanged()
}

// applyVerifyResult also applies the result of a task that ends while the job is pausing.
func applyVerifyResult(j *job, task *wire.Task, result *wire.TaskResult) {
	j.controller.isStale = true
	if result.Scan != nil {
		if err := dispatch.ApplyVerifyProgress(j.dispatcher, task, result); err != nil {
			taskOwner{j}.FailTask(&wire.TaskResult{Outcome: wire.TaskOutcome_TASK_OUTCOME_FATAL, Cause: err.Error()})
		}
		showVerifyProgress(j)
		return
	}
	if !j.isWorking() {
		return // A resume repeats the task.
	}
	listed := j.progress.Pass.Listed
	j.record.Job.Verification = &hopcopyv1.VerificationProgress{
		ObjectsChecked: listed.Objects, BytesChecked: listed.Bytes, HasFindings: true,
	}
	if result.GetVerify().GetIsComplete() {
		j.end(stateDone, causeNone, "")
	} else {
		j.end(stateFailed, causeOther, "the copy is not complete and intact")
	}
}
