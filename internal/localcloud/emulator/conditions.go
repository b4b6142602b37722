package emulator

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/hopcopy/hopcopy/internal/localcloud/scenario"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// conditions holds how the cloud differs from its profile, apart from the faults that clients inject.
// The zero value matches the profile.
type conditions struct {
	mutex sync.Mutex
	// variation is nil unless the cloud is realistic or follows a scenario. random is set only in the first case.
	variation scenario.Conditions
	random    *scenario.RandomConditions
	// start is the time of the first request for a VM.
	start time.Time

	// The remaining fields are the active faults of a scenario.
	linkFactors     map[profile.LinkKey]float64
	refusingRegions map[string]bool
	stallsLinks     bool
	partitionCount  int
}

func newConditions(config Config) *conditions {
	c := &conditions{linkFactors: map[profile.LinkKey]float64{}, refusingRegions: map[string]bool{}}
	switch {
	case config.Scenario != nil:
		c.variation = config.Scenario.NewConditions()
	case config.IsRealistic:
		c.random = scenario.NewRandomConditions(rand.Uint64())
		c.variation = c.random
	}
	return c
}

// getElapsed requires mutex.
func (c *conditions) getElapsed() time.Duration {
	if c.start.IsZero() {
		return 0
	}
	return time.Since(c.start)
}

func (c *conditions) isRefusing(region string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.refusingRegions[region] || c.random != nil && c.random.IsRefusing(region, c.getElapsed())
}

func (c *conditions) requestVM(region profile.Region, slot int) scenario.VMTimes {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.variation == nil {
		return scenario.VMTimes{Boot: region.VMBootTime}
	}
	if c.start.IsZero() {
		c.start = time.Now()
	}
	return c.variation.RequestVM(region, slot, c.getElapsed())
}

// getRateFactor returns the multiple of the profile's rate that sender reaches to receiver. Zero is a cut.
func (c *conditions) getRateFactor(sender, receiver *node) float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := profile.LinkKey{Src: sender.region.Name, Dst: receiver.region.Name}
	isControl := sender.isCoordinator() || receiver.isCoordinator()
	isCutOff := func(n *node) bool {
		factor, exists := c.linkFactors[profile.LinkKey{Src: n.region.Name, Dst: profile.ControlRegion}]
		return exists && factor == 0 && !n.isCoordinator()
	}
	switch {
	case sender.isSilent.Load() || receiver.isSilent.Load() || isControl && (isCutOff(sender) || isCutOff(receiver)):
		return 0
	case c.variation == nil || key.Src == key.Dst || isControl && c.partitionCount == 0:
		return 1
	case isControl || c.stallsLinks:
		return 0
	}
	factor := c.variation.GetDrift(key, c.getElapsed())
	if faultFactor, exists := c.linkFactors[key]; exists {
		factor *= faultFactor
	}
	return factor
}
