package machine

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

// findRangeOwner returns the earlier job for whose end j waits without a VM, or nil.
func (j *job) findRangeOwner() *hopcopyv1.Job {
	if j.record.Phase != phaseList || len(j.fleet.Gateways()) > 0 {
		return nil
	}
	return j.rangeWait.FindOwner(j.cluster.newOwnerRegistry(), j.record.Job)
}

// waitForRange reports whether j has a range owner. No timeout runs meanwhile.
func waitForRange(j *job) bool {
	owner := j.findRangeOwner()
	if view := j.record.Job; view.AwaitedJobId != owner.GetId() {
		if view.AwaitedJobId = owner.GetId(); owner == nil {
			view.WaitEndTime = timestamppb.New(j.cluster.clock.Now())
			j.phaseStart = j.cluster.clock.Now()
			j.dispatcher.RecordProgress()
			j.cap.Renew(nil) // A waiting job has no reservation.
			j.cap.ReserveBudget(j.AddEvent)
		}
		j.markRecordChanged()
	}
	if owner == nil {
		return false
	}
	reason := fmt.Sprintf("waiting for job %s, which has some of the same keys in a destination", owner.Id)
	if owner.State == statePaused {
		reason += ", and is paused; resume or cancel it"
		if isKeepingCoordinatorIdle(j) {
			j.pause(causeOther, reason+", and then resume this job, whose wait would pay for rented coordinators")
			return true
		}
	}
	j.outages.SetVMReason("", reason)
	j.phaseStart = j.cluster.clock.Now()
	j.dispatcher.RecordProgress()
	return true
}

// wakeRangeWaiters makes the next Flush reconcile the jobs that wait for the idle job owner.
func wakeRangeWaiters(owner *job) {
	for _, j := range owner.cluster.jobs {
		j.needsReconcile = j.needsReconcile || j.record.Job.AwaitedJobId == owner.id && !j.isIdle()
	}
}

// chooseSubmitTime follows that of every other job, so that each leader restores the jobs in the same order.
func (c *cluster) chooseSubmitTime() time.Time {
	now := c.clock.Now()
	if len(c.jobs) > 0 {
		if last := c.jobs[len(c.jobs)-1].record.Job.SubmitTime.AsTime(); !now.After(last) {
			return last.Add(time.Nanosecond)
		}
	}
	return now
}
