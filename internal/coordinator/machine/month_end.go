package machine

import (
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// attributeRestoredSpend assigns the stored spend to the month in which it was stored. The job's record is written
// less often than its accounts, so its monthly amounts may lack most of that spend.
func attributeRestoredSpend(j *job) {
	var lastReport int64
	for _, g := range j.fleet.Gateways() {
		lastReport = max(lastReport, g.Record.Account.AccruedUnixNanos)
	}
	if lastReport > 0 {
		j.cap.AttributeEarlierSpend(time.Unix(0, min(lastReport, j.cluster.clock.Now().UnixNano())))
	}
}

// settleEarlierMonths charges to an earlier month the gateways whose billing ended in it, during an outage of the
// coordinators.
func settleEarlierMonths(j *job) {
	for _, g := range j.fleet.Gateways() {
		now, end := j.cluster.clock.Now(), g.Account.BillingDeadline()
		if end.Before(now) && hopcopyv1.FormatMonth(end) != hopcopyv1.FormatMonth(now) {
			g.Account.AccrueVMTime(end)
			g.Account.ForfeitGrant()
			g.MarkChanged()
			j.cap.AttributeEarlierSpend(end)
			j.markRecordChanged()
		}
	}
}

// maxLimitRecordLifetime exceeds the longest lease, and the lifetime of a rented coordinator.
const maxLimitRecordLifetime = 24 * time.Hour

// attributeRecordedSpend assigns the forfeit of a job that is rebuilt from an active limit record to that record's
// month, if that is over.
func attributeRecordedSpend(j *job, limitRecord *wire.SpendLimitRecord) {
	limitRecordTime := limitRecord.Job.SubmitTime.AsTime().Add(units.ConvertSeconds(limitRecord.Job.ElapsedSeconds))
	if limitRecord.Job.State.IsActive() &&
		hopcopyv1.FormatMonth(limitRecordTime) < hopcopyv1.FormatMonth(j.cluster.clock.Now()) {
		j.cap.CarryCost(j.cap.AttributeEarlierSpend(limitRecordTime), limitRecordTime,
			limitRecordTime.Add(maxLimitRecordLifetime))
	}
}
