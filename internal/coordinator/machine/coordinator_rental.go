package machine

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// ChooseAbandonedState returns the state of a job that was active when its rented coordinator ended.
func ChooseAbandonedState(spec *hopcopyv1.JobSpec) hopcopyv1.JobState {
	if spec.GetDryRun() {
		return stateFailed
	}
	return statePaused
}

// isOfEarlierRental reports whether an earlier rented coordinator issued the mark of j with sequence.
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

// stopAbandonedJob returns the mark to restore j from. If an earlier rented coordinator left j active, that is a newer
// mark in which it has stopped, as clients have reported since. Only a cancel or a failure still removes staged data.
func stopAbandonedJob(j *job, mark *wire.Mark) *wire.Mark {
	sequence := max(mark.GetSequence(), j.checkpoint.Sequence)
	hasStoppedSinceMark := j.isIdle() && mark.GetSequence() <= j.checkpoint.Sequence
	if !isOfEarlierRental(j, sequence) || !mark.GetJob().GetState().IsActive() || hasStoppedSinceMark ||
		mark.Outcome == stateCanceled || mark.Outcome == stateFailed {
		return mark
	}
	mark = proto.CloneOf(mark)
	mark.Sequence = sequence + 1
	mark.Job.State = ChooseAbandonedState(mark.Job.Spec)
	mark.Job.Reason = "the coordinator was lost"
	mark.Outcome = mark.Job.State
	mark.StopCause = causeOther
	return mark
}

// applyCoordinatorRental charges a rented coordinator to its first job, and pauses every job before its VM ends.
func applyCoordinatorRental(j *job) {
	rental := j.cluster.config.Rental.Coordinator
	if rental.Name == "" {
		return
	}
	if j.isWorking() && !j.cluster.clock.Now().Before(rental.PauseTime) {
		j.pause(causeOther, "the coordinator's prepaid time or its credentials are about to end; run the same command again")
	}
	hasPaid := func(other *job) bool {
		return slices.ContainsFunc(other.record.Job.GetBill().GetVms(), func(charge *hopcopyv1.VMCharge) bool {
			return charge.Region == rental.Name
		})
	}
	if hasPaid(j) || slices.ContainsFunc(j.cluster.jobs, hasPaid) || !j.budget.ChargeCost(rental.Cost) {
		return
	}
	j.cap.CarryCost(rental.Cost, j.cluster.clock.Now(), rental.EndTime)
	bill := j.record.Job.Bill
	bill.Vms = append(bill.Vms, &hopcopyv1.VMCharge{Region: rental.Name, Nanodollars: int64(rental.Cost)})
	slices.SortFunc(bill.Vms, func(a, b *hopcopyv1.VMCharge) int { return strings.Compare(a.Region, b.Region) })
	j.markRecordChanged()
}
