package quote

import (
	"math"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
)

// See journal/quoted-time.md.
const (
	// Faults cost faultTimeShare of the transfer time beyond faultFreeTime.
	faultTimeShare = 0.04
	faultFreeTime  = 30 * time.Minute
	// The expected maximum of two uncertain durations is approximated by their norm with maximumExponent.
	maximumExponent = 16
	// An admitted job makes about this many store requests in sequence, whatever its size. A job for some directories
	// also shares the root. See journal/request-sequence.md.
	sequentialRequestCount, sequentialRangeRequestCount = 46, 66
)

// A timeModel converts between the rates of plans and the durations, floor and deadline of a job. It solves nothing.
type timeModel struct {
	Request
	problem *solver.Problem
	// forwardingTime is set for a job with a floor or a deadline.
	forwardingTime time.Duration
}

// countCurrentVMs returns the VMs that run whatever the plan: the live ones, MinVMs, and one per endpoint.
func (m *timeModel) countCurrentVMs(region string) int {
	if region == m.problem.Source || slices.Contains(m.problem.Destinations, region) {
		return max(1, m.LiveVMs[region], m.MinVMs[region])
	}
	return max(m.LiveVMs[region], m.MinVMs[region])
}

func (m *timeModel) needsMoreVMs(plan *solver.Plan) bool {
	for name, count := range plan.VMs {
		if count > m.countCurrentVMs(name) {
			return true
		}
	}
	return false
}

func (m *timeModel) getBootTime(name string) time.Duration {
	region, _ := m.Profile.LookupRegion(name)
	return region.VMBootTime
}

// computeInitialBootTime returns the wait for the first VM of each endpoint.
func (m *timeModel) computeInitialBootTime() time.Duration {
	var longest time.Duration
	for _, name := range m.problem.ListEndpoints() {
		if m.LiveVMs[name] == 0 {
			longest = max(longest, m.getBootTime(name))
		}
	}
	return longest
}

// computeBootTime returns the wait for the VMs that plan adds to the current ones.
func (m *timeModel) computeBootTime(plan *solver.Plan) time.Duration {
	var longest time.Duration
	for name, count := range plan.VMs {
		if count > m.countCurrentVMs(name) {
			longest = max(longest, m.getBootTime(name))
		}
	}
	return longest
}

func (m *timeModel) computeListingTime() time.Duration {
	source, _ := m.Profile.LookupRegion(m.problem.Source)
	return EstimateScanTime(computeListingTime(m.UnlistedObjects, source.StoreKeysPerSecond), m.UnlistedObjects, source)
}

// computeFleetWait returns the time from the end of the listing, during which they boot, until plan has all its VMs.
func (m *timeModel) computeFleetWait(plan *solver.Plan) time.Duration {
	if !m.needsMoreVMs(plan) {
		return 0
	}
	return max(0, m.getStartupTime()+m.computeBootTime(plan)-m.computeListingTime())
}

// computeStartDelay returns the time from now until plan starts to transfer.
func (m *timeModel) computeStartDelay(plan *solver.Plan) time.Duration {
	return m.computeInitialBootTime() + m.computeListingTime() + m.computeFleetWait(plan)
}

// computeDurationSeconds returns the time until plan is done: from submit, or from now for an admitted job.
func (m *timeModel) computeDurationSeconds(plan *solver.Plan) float64 {
	seconds := m.computeStartDelay(plan).Seconds() + plan.TransferTime.Seconds() + m.EstimateCheckTime().Seconds()
	if m.IsAdmitted {
		return seconds
	}
	return m.Elapsed.Seconds() + seconds + m.estimateRequestTime().Seconds() + m.estimateDelaySeconds(plan)
}

// estimateRequestTime returns what the sequential requests take beyond the estimate of the final check, which has most of them.
func (m *timeModel) estimateRequestTime() time.Duration {
	requestTime := sequentialRequestCount * m.StoreLatency
	if len(m.Spec.GetSelection().GetDirectories()) > 0 {
		requestTime = sequentialRangeRequestCount * m.StoreLatency
	}
	return max(requestTime-m.EstimateCheckTime(), 0)
}

// estimateDelaySeconds returns what faults and the ramp of cold stores are expected to add to a new job's
// transfer time. A job with a floor makes up for delays with faster routes.
func (m *timeModel) estimateDelaySeconds(plan *solver.Plan) float64 {
	if m.IsAdmitted || m.IsBareModel() || m.Spec.HasFloor() {
		return 0
	}
	planned := plan.TransferTime.Seconds()
	expected := planned + faultTimeShare*max(planned-faultFreeTime.Seconds(), 0)
	if ramp := m.problem.EstimateRampTime().Seconds(); ramp > 0 {
		expected = math.Pow(math.Pow(expected, maximumExponent)+math.Pow(ramp, maximumExponent), 1.0/maximumExponent)
	}
	return expected - planned
}

// computeUsefulRate returns the rate above which more VMs no longer shorten the job noticeably,
// because the transfer takes less than half the time that they need to start.
func (m *timeModel) computeUsefulRate() units.Gbps {
	return m.computeRateForSeconds((m.getStartupTime() + m.getLongestBootTime()).Seconds() / 2)
}

// computeRateForSeconds returns the wire rate that sends the remaining data in seconds.
func (m *timeModel) computeRateForSeconds(seconds float64) units.Gbps {
	if m.problem.WireSize() == 0 {
		return 0
	}
	return units.Gbps(m.problem.WireSize().Gigabytes() * 8 / max(0, seconds))
}
