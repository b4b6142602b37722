package scenario

import (
	"math"
	"math/rand/v2"

	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// The reference conditions, in seconds and events per hour.
const (
	minBootTime, maxBootTime = 30.0, 120.0
	minStopTime, maxStopTime = 5.0, 60.0
	// A failed boot takes slowBootTime or never ends.
	failedBootRate = 0.02
	slowBootTime   = 300.0

	minLinkFactor, maxLinkFactor = 0.6, 1.5
	hourlyDrift                  = 1.2
	driftStep                    = 300

	refusalsPerHour = 0.1
	refusalTime     = 600.0
	// Fault rates are stated for a job of this size, and each slot and link gets its part.
	nominalVMCount, nominalLinkCount = 24.0, 10.0
)

// New returns a scenario with the regions and links of network, and without a job or events.
func New(network *profile.Profile) *Scenario {
	s := &Scenario{DriftStep: driftStep}
	indexes := map[string]int{}
	for index, r := range network.Regions {
		indexes[r.Name] = index
		s.Regions = append(s.Regions, Region{r.Name, r.MaxVMs, r.VMEgress, r.VMIngress, r.VMPrice})
	}
	for _, l := range network.Links {
		price := network.CeilingPrice(l.Src, l.Dst)
		s.Links = append(s.Links, Link{Src: indexes[l.Src], Dst: indexes[l.Dst], RatePerVM: l.RatePerVM, Price: price})
	}
	return s
}

func (s *Scenario) listSlots() (slots []Slot) {
	for region := range s.Regions {
		for index := range s.Regions[region].MaxVMs {
			slots = append(slots, Slot{region, index})
		}
	}
	return slots
}

// RemoveEvents leaves a cloud that matches its profile, and whose VMs all boot in bootTime and stop at once.
func (s *Scenario) RemoveEvents(bootTime float64) {
	s.Events = Events{}
	for _, slot := range s.listSlots() {
		s.SlotResets = append(s.SlotResets, SlotReset{Slot: slot, BootTimes: []*float64{&bootTime}})
	}
	for _, link := range s.Links {
		for hour := range link.HourlyFactors {
			link.HourlyFactors[hour] = 1
		}
	}
}

// DrawEvents adds the events of the first hourCount hours. A higher hourCount changes no earlier event.
func (s *Scenario) DrawEvents(random *rand.Rand, hourCount int) {
	g := generator{s, sampler{random}}
	slots := s.listSlots()
	for _, slot := range slots {
		g.addReset(0, slot)
	}
	for index := range s.Links {
		s.Links[index].HourlyFactors = []float64{g.drawUniform(minLinkFactor, maxLinkFactor)}
	}
	for hour := range hourCount {
		for index := range s.Links {
			link := &s.Links[index]
			link.HourlyFactors = append(link.HourlyFactors, g.drawNextFactor(link.HourlyFactors[hour]))
		}
		g.drawFaults(slots)
		s.Horizon += secondsPerHour
	}
}

// DrawMassReset kills the VMs of a share of all slots at time.
func (s *Scenario) DrawMassReset(random *rand.Rand, time, share float64) {
	for _, slot := range s.listSlots() {
		if random.Float64() < share {
			generator{s, sampler{random}}.addReset(time, slot)
		}
	}
}

// DrawDemands returns subsetCount demands whose shares follow Zipf's law. Each destination takes from 5% to 80% of
// them, and at least one.
func DrawDemands(random *rand.Rand, subsetCount, destinationCount int) []Demand {
	demands := make([]Demand, subsetCount)
	var totalWeight float64
	for rank := range demands {
		demands[rank] = Demand{DestinationMask: 1 << (rank % destinationCount), Share: 1 / float64(rank+2)}
		totalWeight += demands[rank].Share
	}
	for index := range destinationCount {
		probability := 0.05 + 0.75*math.Pow(random.Float64(), 2)
		for rank := range demands {
			if random.Float64() < probability || rank == index%subsetCount {
				demands[rank].DestinationMask |= 1 << index
			}
		}
	}
	for rank := range demands {
		demands[rank].Share /= totalWeight
	}
	return demands
}

// sampler draws from the distributions of the reference conditions.
type sampler struct{ random *rand.Rand }

func (s sampler) drawUniform(low, high float64) float64 { return low + s.random.Float64()*(high-low) }

func (s sampler) drawNextFactor(factor float64) float64 {
	step := []float64{hourlyDrift, 1 / hourlyDrift}[s.random.IntN(2)]
	if next := factor * step; next >= minLinkFactor && next <= maxLinkFactor {
		return next
	}
	return factor / step
}

// drawReset returns a reset without a time and a slot.
func (s sampler) drawReset() SlotReset {
	reset := SlotReset{StopTime: s.drawUniform(minStopTime, maxStopTime)}
	for s.random.Float64() < failedBootRate {
		reset.BootTimes = append(reset.BootTimes, []*float64{new(slowBootTime), nil}[s.random.IntN(2)])
	}
	reset.BootTimes = append(reset.BootTimes, new(s.drawUniform(minBootTime, maxBootTime)))
	return reset
}

type generator struct {
	*Scenario
	sampler
}

// drawFaults adds the faults of the hour that follows the horizon.
func (g generator) drawFaults(slots []Slot) {
	g.Stalls = append(g.Stalls, g.drawIntervals(2, 5, 30)...)
	g.Partitions = append(g.Partitions, g.drawIntervals(0.5, 5, 30)...)
	for region := range g.Regions {
		for _, interval := range g.drawIntervals(refusalsPerHour, refusalTime, refusalTime) {
			g.Refusals = append(g.Refusals, Refusal{interval, region})
		}
	}
	for _, slot := range slots {
		for _, interval := range g.drawIntervals(0.5/nominalVMCount, 5, 30) {
			g.Freezes = append(g.Freezes, Freeze{interval, slot})
		}
		for _, interval := range g.drawIntervals(6/nominalVMCount, 0, 0) {
			g.addReset(interval.Start, slot)
		}
	}
	for _, link := range g.Links {
		for _, interval := range g.drawIntervals(4/nominalLinkCount, 5, 120) {
			factor := math.Pow(10, g.drawUniform(-3, -1))
			g.LinkFaults = append(g.LinkFaults, LinkFault{interval, link.Src, link.Dst, factor})
		}
		for _, interval := range g.drawIntervals(2/nominalLinkCount, 5, 300) {
			g.LinkFaults = append(g.LinkFaults, LinkFault{interval, link.Src, link.Dst, 0})
		}
	}
}

// drawIntervals returns the arrivals of a Poisson process in the hour that follows the horizon.
func (g generator) drawIntervals(countPerHour, minDuration, maxDuration float64) (intervals []Interval) {
	for hours := g.random.ExpFloat64() / countPerHour; hours < 1; hours += g.random.ExpFloat64() / countPerHour {
		start := g.Horizon + hours*secondsPerHour
		intervals = append(intervals, Interval{start, start + g.drawUniform(minDuration, maxDuration)})
	}
	return intervals
}

func (g generator) addReset(time float64, slot Slot) {
	reset := g.drawReset()
	reset.Time = time
	reset.Slot = slot
	g.SlotResets = append(g.SlotResets, reset)
}
