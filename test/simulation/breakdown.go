package simulation

import (
	"slices"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

const (
	// tailByteShare is the part of a job's bytes that counts as its tail.
	tailByteShare = 0.005
	// maxRampTime bounds how long after the first byte a booting VM counts as part of the first fleet.
	maxRampTime = 150 * time.Second
)

// TimeBreakdown divides a job's elapsed seconds. Transfer is the time that its bytes take at SteadyGbps,
// the mean rate outside all other phases. Each other field is what that phase lost against this rate.
type TimeBreakdown struct {
	SteadyGbps units.Gbps `json:"steady_gbps"`
	Transfer   float64    `json:"transfer_seconds"`
	Boot       float64    `json:"boot_seconds"`
	Listing    float64    `json:"listing_seconds"`
	Stalls     float64    `json:"stall_seconds"`
	Faults     float64    `json:"fault_seconds"`
	Tail       float64    `json:"tail_seconds"`
	Check      float64    `json:"check_seconds"`
}

type phaseTotal struct {
	duration time.Duration
	size     units.Bytes
}

// timeRecorder attributes each step of a job to a phase.
type timeRecorder struct {
	s     *Simulator
	cloud *scenarioCloud
	data  *Dataset
	size  units.Bytes

	steady, boot, listing, stalls, faults, tail, check phaseTotal
	sentBytes                                          units.Bytes
	rampTime                                           time.Duration
}

func (r *timeRecorder) recordStep(job *hopcopyv1.Job) {
	phase := r.selectPhase(job)
	phase.duration += r.s.Conditions.Step
	phase.size += units.Bytes(r.data.SentBytes) - r.sentBytes
	r.sentBytes = units.Bytes(r.data.SentBytes)
}

func (r *timeRecorder) selectPhase(job *hopcopyv1.Job) *phaseTotal {
	running := r.s.Provider.Running
	isTail := float64(r.sentBytes) > (1-tailByteShare)*float64(r.size)
	if r.sentBytes > 0 && r.rampTime < maxRampTime {
		r.rampTime += r.s.Conditions.Step
		if !slices.ContainsFunc(running, (*Gateway).IsBooting) {
			r.rampTime = maxRampTime
		}
	}
	switch {
	case job.State == hopcopyv1.JobState_JOB_STATE_LISTING &&
		slices.ContainsFunc(running, func(g *Gateway) bool { return len(g.Tasks) > 0 }):
		return &r.listing
	case isTail && slices.ContainsFunc(running, (*Gateway).isChecking):
		return &r.check
	case r.rampTime < maxRampTime:
		return &r.boot
	case r.cloud.isStalled():
		return &r.stalls
	case isTail:
		return &r.tail
	case r.cloud.hasFault():
		return &r.faults
	}
	return &r.steady
}

func (r *timeRecorder) summarize() TimeBreakdown {
	rate := units.ComputeRate(r.steady.size, r.steady.duration)
	breakdown := TimeBreakdown{SteadyGbps: rate, Transfer: r.steady.duration.Seconds()}
	splitPhase := func(phase phaseTotal) (lostSeconds float64) {
		var transferSeconds float64
		if rate > 0 {
			transferSeconds = float64(phase.size) / rate.BytesPerSecond()
		}
		breakdown.Transfer += transferSeconds
		return phase.duration.Seconds() - transferSeconds
	}
	breakdown.Boot = splitPhase(r.boot)
	breakdown.Listing = splitPhase(r.listing)
	breakdown.Stalls = splitPhase(r.stalls)
	breakdown.Faults = splitPhase(r.faults)
	breakdown.Tail = splitPhase(r.tail)
	breakdown.Check = splitPhase(r.check)
	return breakdown
}
