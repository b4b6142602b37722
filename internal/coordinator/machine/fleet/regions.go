package fleet

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

const (
	// A region with maxLossCount failures, each within failurePeriod of the previous one, is avoided.
	maxLossCount  = 3
	failurePeriod = 10 * time.Second
	// Failures within simultaneousInterval have one cause.
	simultaneousInterval  = 100 * time.Millisecond
	capacityRetryInterval = 500 * time.Millisecond
	// shortageGracePeriod is how long a provider may refuse VMs that it has reported before plans avoid them.
	// It covers the stop of an orphan on a host that returns after a partition.
	shortageGracePeriod = 3 * time.Second
	// These delays double each time, up to maxDelay.
	initialStartDelay       = 100 * time.Millisecond
	initialLimitDuration    = 30 * time.Second
	initialReplacementDelay = 10 * time.Second
	maxDelay                = 4 * time.Minute
	// bootSampleCount is the number of recent boots whose median replaces a shorter boot time of the profile.
	bootSampleCount = 15
)

// Regions is a job's recent experience with renting VMs.
type Regions struct {
	network   *profile.Profile
	clock     *policy.Clock
	byName    map[string]*regionHealth
	bootTimes []time.Duration
	// medianBootTime is that of bootTimes.
	medianBootTime time.Duration
}

type regionHealth struct {
	failureCount int
	// startFailureCount counts consecutive VMs that never reported.
	startFailureCount int
	lastFailure       time.Time
	failureCause      string
	// shortageStart and lastShortage bound the latest run of refused starts. shortageCause is empty after it.
	shortageStart, lastShortage time.Time
	shortageCause               string
	// hasBooted is set once a gateway has reported. isIsolated lasts until another does.
	hasBooted, isIsolated bool
	// hasAnswered is set once the provider has started a VM, or refused one for lack of capacity.
	hasAnswered bool
	// vmLimit applies to plans until limitExpiry.
	vmLimit                                     int
	nextStart, limitExpiry, nextReplacement     time.Time
	startDelay, limitDuration, replacementDelay backoff.ExponentialBackOff
}

func newRegions(network *profile.Profile, clock *policy.Clock) *Regions {
	return &Regions{network: network, clock: clock, byName: map[string]*regionHealth{}}
}

func newDoublingDelay(initial time.Duration) backoff.ExponentialBackOff {
	return backoff.ExponentialBackOff{InitialInterval: initial, Multiplier: 2, MaxInterval: maxDelay}
}

func (r *Regions) getHealth(region string) *regionHealth {
	if r.byName[region] == nil {
		r.byName[region] = &regionHealth{
			startDelay:       newDoublingDelay(initialStartDelay),
			limitDuration:    newDoublingDelay(initialLimitDuration),
			replacementDelay: newDoublingDelay(initialReplacementDelay),
		}
	}
	return r.byName[region]
}

// ForgetFailures makes all regions usable again.
func (r *Regions) ForgetFailures() { clear(r.byName) }

// ForgetShortages lifts the limits of the regions that have refused a start.
func (r *Regions) ForgetShortages() {
	maps.DeleteFunc(r.byName, func(_ string, health *regionHealth) bool { return !health.lastShortage.IsZero() })
}

// EstimateBootTime returns the profile's boot time of region, or the measured one if that is longer.
func (r *Regions) EstimateBootTime(region string) time.Duration {
	described, _ := r.network.LookupRegion(region)
	// Less than a second is the start of the process, which every timer allows for.
	return max(described.VMBootTime, r.medianBootTime.Truncate(time.Second))
}

func (r *Regions) computeBootTimeout(region string) time.Duration {
	return policy.ComputeBootTimeout(r.EstimateBootTime(region)) * time.Duration(1+r.getHealth(region).startFailureCount)
}

// HasAnswered reports whether the provider has started a VM in region, or refused one for lack of capacity.
func (r *Regions) HasAnswered(region string) bool { return r.getHealth(region).hasAnswered }

// AllowStarts ends the delays that follow failed starts.
func (r *Regions) AllowStarts() {
	for _, health := range r.byName {
		health.nextStart = time.Time{}
	}
}

func (r *Regions) recordStart(region string) {
	health := r.getHealth(region)
	health.shortageCause, health.hasAnswered = "", true
}

func (r *Regions) recordBoot(g *Gateway) {
	health := r.getHealth(g.Region)
	if health.startFailureCount >= maxLossCount && health.shortageCause == "" {
		health.limitExpiry = time.Time{} // The limit assumed that no VM starts.
	}
	r.recordReport(g.Region)
	health.startFailureCount = 0
	health.startDelay.Reset()
	r.bootTimes = append(r.bootTimes, r.clock.Since(g.vm.startTime))
	r.bootTimes = r.bootTimes[max(len(r.bootTimes)-bootSampleCount, 0):]
	r.medianBootTime = slices.Sorted(slices.Values(r.bootTimes))[len(r.bootTimes)/2]
}

// recordShortage delays the next start in a region that has refused to supply more than vmCount VMs.
func (r *Regions) recordShortage(region string, vmCount int, hasReportedVMs bool, refusal error) {
	health := r.getHealth(region)
	now := r.clock.Now()
	if now.Sub(health.lastShortage) > shortageGracePeriod {
		health.shortageStart = now
	}
	health.lastShortage, health.hasAnswered = now, true
	health.nextStart = now.Add(capacityRetryInterval)
	if !hasReportedVMs || now.Sub(health.shortageStart) >= shortageGracePeriod {
		health.shortageCause = refusal.Error()
		r.limitRegion(health, vmCount)
	}
}

func (r *Regions) recordFailure(g *Gateway, cause string, survivorCount int) {
	health := r.getHealth(g.Region)
	now := r.clock.Now()
	if now.Sub(health.lastFailure) < simultaneousInterval {
		return
	}
	if now.Sub(health.lastFailure) > failurePeriod {
		health.failureCount = 0
	}
	health.failureCount++
	health.lastFailure = now
	health.failureCause = cause
	if g.IsBooting() {
		health.nextStart = now.Add(health.startDelay.NextBackOff())
		health.startFailureCount++
	}
	if max(health.failureCount, health.startFailureCount) >= maxLossCount && (g.IsBooting() || survivorCount == 0) {
		r.limitRegion(health, survivorCount)
	}
}

func (r *Regions) limitRegion(health *regionHealth, vmLimit int) {
	health.vmLimit = vmLimit
	if now := r.clock.Now(); !now.Before(health.limitExpiry) {
		health.limitExpiry = now.Add(health.limitDuration.NextBackOff())
	}
}

// LimitVMs returns the part of count VMs that plans may expect from region.
func (r *Regions) LimitVMs(region string, count int) int {
	switch health := r.byName[region]; {
	case health == nil:
	case health.isIsolated:
		return 0
	case r.clock.Now().Before(health.limitExpiry):
		return min(count, health.vmLimit)
	}
	return count
}

// describeFailure says why the last VMs of region could not be had, or is empty.
func (r *Regions) describeFailure(region string) string {
	health := r.getHealth(region)
	if health.startFailureCount >= maxLossCount {
		return fmt.Sprintf("%d consecutive gateways failed to start: %s", health.startFailureCount, health.failureCause)
	}
	return health.shortageCause
}

// allowReplacement reports whether a straggler of region may be replaced now, and delays the next replacement.
func (r *Regions) allowReplacement(region string) bool {
	health := r.getHealth(region)
	if r.clock.Now().Before(health.nextReplacement) {
		return false
	}
	health.nextReplacement = r.clock.Now().Add(r.EstimateBootTime(region) + health.replacementDelay.NextBackOff())
	return true
}
