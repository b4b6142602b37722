package estimator

import (
	"cmp"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

const (
	// Routes may exceed a saturated resource's estimate by its headroom, which doubles while the resource keeps up.
	minHeadroom     = 0.04
	initialHeadroom = 0.25
	maxHeadroom     = 1
	// maxSampleWeight is the number of samples over which an estimate is averaged.
	maxSampleWeight  = 8
	minSettledWeight = 2
	// A sample that differs from the estimate by stepChange replaces it.
	stepChange = 0.1
	// A rate of significantGain times an earlier limit proves that this limit is gone.
	significantGain = 1.3
	// driftWindowCount is the time constant with which an unused estimate is forgotten.
	driftWindowCount = 7200
)

// capacity is the long-term estimate of a link's or a VM's chunk rate, per VM.
type capacity struct {
	prior, rate, bestRate units.Gbps
	// weight is the confidence: the number of samples at the limit that rate averages.
	weight   int
	headroom float64
	// limitRate is the estimate after the last sample at the limit, or zero.
	limitRate units.Gbps
	// lastSample is the previous rate that was recorded.
	lastSample units.Gbps
	// fullLoadCount counts the samples since the last limit in which the resource carried about its estimate.
	fullLoadCount int
}

func newCapacity(prior units.Gbps, headroom float64) capacity {
	return capacity{prior: prior, rate: prior, bestRate: prior, headroom: headroom}
}

// filterBurst returns rate, unless it exceeds a settled estimate by more than tolerance and the previous sample did
// not.
// Acknowledgements that a stall has delayed make one window look faster than the resource is.
func (c *capacity) filterBurst(rate, tolerance units.Gbps) units.Gbps {
	previous := c.lastSample
	c.lastSample = rate
	if c.weight < minSettledWeight || rate <= (1+tolerance)*c.rate {
		return rate
	}
	return min(rate, max(previous, c.rate))
}

// recordLimit applies a sample in which the resource was the limit.
func (c *capacity) recordLimit(rate units.Gbps) {
	rate = c.filterBurst(rate, stepChange)
	if computeDeviation(rate, c.rate) > stepChange {
		c.weight = 0
	}
	c.weight = min(c.weight+1, maxSampleWeight)
	c.rate += (rate - c.rate) / units.Gbps(c.weight)
	c.limitRate = c.rate
	c.bestRate = max(c.bestRate, c.rate)
	c.headroom = minHeadroom
	c.fullLoadCount = 0
}

// recordLoad applies a sample in which the resource carried rate without being the limit.
func (c *capacity) recordLoad(rate units.Gbps) {
	mean := (rate + cmp.Or(c.lastSample, rate)) / 2 // A late confirmation moves bytes from one window to the next.
	rate = min(c.filterBurst(rate, 0), mean)
	if rate >= onPlanShare*c.rate {
		c.fullLoadCount++
	}
	if rate <= c.rate*(1+minHeadroom/2) {
		return
	}
	if float64(rate/c.rate) > 1+c.headroom/4 {
		c.headroom = min(2*c.headroom, maxHeadroom)
	}
	c.rate = rate
	// A fleet that has shrunk to fit a low limit could prove the rest of a recovery only in many steps.
	if c.limitRate > 0 && c.limitRate < outageShare*c.prior && rate > significantGain*c.limitRate {
		c.rate = max(rate, c.prior)
		c.limitRate = 0
	}
	c.weight = 0
	c.bestRate = max(c.bestRate, rate)
}

// recordIdleWindow moves the estimate toward the profile, because capacities drift while they are not measured.
func (c *capacity) recordIdleWindow() { c.rate += (c.prior - c.rate) / driftWindowCount }

// computeDeviation returns the difference of two rates as a fraction of the higher one.
func computeDeviation(a, b units.Gbps) float64 {
	if a == b {
		return 0
	}
	return 1 - float64(min(a, b)/max(a, b))
}

// getLinkPrior returns the chunk rate per VM that the profile gives a link, after packet headers.
func getLinkPrior(network *profile.Profile, key profile.LinkKey) units.Gbps {
	link, _ := network.LookupLink(key.Src, key.Dst)
	return link.RatePerVM / units.Gbps(1+network.ComputeHeaderOverhead())
}

func getPortPrior(network *profile.Profile, id Port) units.Gbps {
	region, _ := network.LookupRegion(id.Region)
	rate := region.VMEgress
	if id.IsIngress {
		rate = region.VMIngress
	}
	return rate / units.Gbps(1+network.ComputeHeaderOverhead())
}
