package outage

import (
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
)

// maxHangTimeout allows for the longest store calls, such as reading or removing a directory with millions of files.
const maxHangTimeout = 15 * time.Minute

// hangDetector finds a job whose gateways do no work although no outage is known.
type hangDetector struct {
	// workCount is the Observation.WorkCount at lastWork.
	workCount int64
	lastWork  time.Time
}

func (d *hangDetector) detectHang(o *Observation) Reason {
	// A listing or a last check may make store requests for hours without any progress to report.
	if o.WorkCount != d.workCount || d.lastWork.IsZero() {
		*d = hangDetector{workCount: o.WorkCount, lastWork: o.Clock.Now()}
	}
	timeout := maxHangTimeout
	if o.RetryForSeconds != nil {
		timeout = policy.Clamp(units.ConvertSeconds(*o.RetryForSeconds), o.Timers.ComputeMinRetryTime(), timeout)
	}
	if o.Clock.HasElapsed(d.lastWork, timeout) && o.Clock.HasElapsed(o.LastProgress, timeout) {
		return Reason{Cause: Stall, Text: "no gateway has started a store request or received data"}
	}
	return Reason{}
}

// getStart returns the later of the last work and the last progress.
func (d *hangDetector) getStart(o *Observation) time.Time {
	if d.lastWork.After(o.LastProgress) {
		return d.lastWork
	}
	return o.LastProgress
}
