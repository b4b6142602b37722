package machine

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// ChooseAbandonedState returns the state of a job that was active when its rented coordinator ended.
func ChooseAbandonedState(spec *hopcopyv1.JobSpec) hopcopyv1.JobState {
	if spec.GetDryRun() {
		return stateFailed
	}
	return statePaused
}

// isOfEarlierRental reports whether an earlier rented coordinator issued the limit record of j with sequence.
func isOfEarlierRental(j *job, sequence uint64) bool {
	rental := j.cluster.config.Rental.Coordinator
	return rental.Name != "" && time.Unix(0, int64(sequence)).Before(rental.StartTime) // Sequences follow the clock.
}

// adoptPendingEvents queues the events of the restored j that the renting client has not delivered, so that they
// precede the events of this rental.
func adoptPendingEvents(j *job) {
	for _, body := range j.cluster.config.Rental.Coordinator.PendingEvents[j.id] {
		pending := j.record.PendingNotifications
		isQueued := slices.ContainsFunc(pending, func(other []byte) bool { return bytes.Equal(other, body) })
		if !isQueued && isOfEarlierRental(j, j.checkpoint.Sequence) {
			j.record.PendingNotifications = slices.Concat(pending, [][]byte{body})
			j.markRecordChanged()
		}
	}
}

// stopAbandonedJob returns the limit record to restore j from. If an earlier rented coordinator left j active, that is
// a newer limit record in which it has stopped, as clients have reported since. Only a cancel or a failure still
// removes staged data.
func stopAbandonedJob(j *job, limitRecord *wire.SpendLimitRecord) *wire.SpendLimitRecord {
	sequence := max(limitRecord.GetSequence(), j.checkpoint.Sequence)
	hasStoppedSinceLimitRecord := j.isIdle() && limitRecord.GetSequence() <= j.checkpoint.Sequence
	if !isOfEarlierRental(j, sequence) || !limitRecord.GetJob().GetState().IsActive() || hasStoppedSinceLimitRecord ||
		limitRecord.Outcome == stateCanceled || limitRecord.Outcome == stateFailed {
		return limitRecord
	}
	limitRecord = proto.CloneOf(limitRecord)
	limitRecord.Sequence = sequence + 1
	limitRecord.Job.State = ChooseAbandonedState(limitRecord.Job.Spec)
	limitRecord.Job.Reason = "the coordinator was lost"
	limitRecord.Outcome = limitRecord.Job.State
	limitRecord.StopCause = causeOther
	return limitRecord
}

// SetCoordinatorRental replaces Config.Rental.Coordinator, whose PauseTime and Standby change during a term.
func (m *Machine) SetCoordinatorRental(rental funding.CoordinatorRental) {
	m.cluster.config.Rental.Coordinator = rental
}

// IterateGatewayRegions yields the ID and the region of each gateway.
func (m *Machine) IterateGatewayRegions(yield func(gatewayID, region string) bool) {
	for id, g := range m.cluster.gatewaysByID {
		if !yield(id, g.Region) {
			return
		}
	}
}

// reportTakeover adds one event to a restored job that was active when its coordinator changed.
func reportTakeover(j *job) {
	takeover := j.cluster.config.Rental.Coordinator.Takeover
	isReported := func(event *hopcopyv1.Event) bool { return event.Message == takeover.Message }
	if j.isIdle() || !j.record.Job.SubmitTime.AsTime().Before(takeover.Time) ||
		slices.ContainsFunc(j.record.Job.Events, isReported) {
		return
	}
	kind := "coordinator_lost"
	if takeover.IsPlanned {
		kind = "coordinator_handover"
	}
	j.AddEvent(kind, "%s", takeover.Message)
}

// isKeepingCoordinatorIdle reports whether a rented coordinator runs only for jobs that, like j, wait for another job.
// It is false until the coordinator is paid for, if j can pay.
func isKeepingCoordinatorIdle(j *job) bool {
	rental := j.cluster.config.Rental.Coordinator
	isPaymentDue := rental.Cost > 0 && rental.Cost <= j.budget.ComputeUnspent() && !isVMPaid(j.cluster, rental.Name)
	return rental.Name != "" && !isPaymentDue && !slices.ContainsFunc(j.cluster.jobs, func(other *job) bool {
		return !other.isIdle() && other.record.Job.AwaitedJobId == ""
	})
}

// applyCoordinatorRental charges a rented coordinator and a standby to the jobs that they name.
// It pauses every job before the last of their VMs ends.
func applyCoordinatorRental(j *job) {
	rental := j.cluster.config.Rental.Coordinator
	if rental.Name == "" {
		return
	}
	now := j.cluster.clock.Now()
	if j.isWorking() && !now.Before(rental.PauseTime) {
		j.pause(causeOther, "the coordinator's prepaid time or its credentials are about to end; run the same command again")
	}
	if payer := j.cluster.jobsByID[rental.PayerID]; rental.Cost > 0 && (payer == nil || payer == j || payer.isIdle()) {
		chargeCoordinator(j, rental.Name, rental.Cost, rental.EndTime)
	}
	standby := rental.Standby
	if standby.JobID != j.id || j.isCleaningUp() || j.record.Outcome == statePaused || j.record.Phase == phaseRelease {
		return
	}
	// A job that can finish under this coordinator does not give up finishing for a standby.
	isUseful := standby.Cost <= j.budget.Slack || !now.Add(j.budget.RemainingTime).Before(rental.PauseTime)
	if isUseful && standby.Cost+j.getCleanupCost() <= j.budget.ComputeUnspent() {
		chargeCoordinator(j, standby.Name, standby.Cost, standby.EndTime)
	}
}

// chargeCoordinator adds the VM with name to the bill of j, unless a job has paid for it or j cannot yet.
func chargeCoordinator(j *job, name string, cost units.Money, billingEnd time.Time) {
	if j.hasPaidForVM(name) || isVMPaid(j.cluster, name) || !j.budget.ChargeCost(cost) {
		return
	}
	j.cap.CarryCost(cost, j.cluster.clock.Now(), billingEnd)
	bill := j.record.Job.Bill
	bill.Vms = append(bill.Vms, &hopcopyv1.VMCharge{Region: name, Nanodollars: int64(cost)})
	slices.SortFunc(bill.Vms, func(a, b *hopcopyv1.VMCharge) int { return strings.Compare(a.Region, b.Region) })
	j.markRecordChanged()
}

func (j *job) hasPaidForVM(name string) bool {
	return slices.ContainsFunc(j.record.Job.GetBill().GetVms(), func(charge *hopcopyv1.VMCharge) bool {
		return charge.Region == name
	})
}

func isVMPaid(c *cluster, name string) bool {
	return slices.ContainsFunc(c.jobs, func(j *job) bool { return j.hasPaidForVM(name) })
}
