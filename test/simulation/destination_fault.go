package simulation

import "time"

// outageStartShare is the part of the job that is sent before a destination is cut off.
const outageStartShare = 0.2

// destinationOutage cuts all links of one region for maxDuration, or until a destination is complete.
type destinationOutage struct {
	region      string
	maxDuration time.Duration
	start       time.Time
	hasEnded    bool
}

func (o *destinationOutage) applyStep(s *Simulator, data *Dataset, sentShare float64) {
	if o.maxDuration == 0 || o.hasEnded || sentShare < outageStartShare {
		return
	}
	if o.start.IsZero() {
		o.start = s.Now
	}
	o.hasEnded = data.CompletedMask != 0 || s.Now.Sub(o.start) >= o.maxDuration
	s.setRegionCut(o.region, !o.hasEnded)
}
