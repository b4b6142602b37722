package ideal

import (
	"math"
	"slices"

	"github.com/hopcopy/hopcopy/internal/localcloud/scenario"
)

// epoch is a range of whole seconds in which the same regions have an outage. Each event is rounded inward to whole
// seconds, which can only lower a bound.
type epoch struct {
	// timeline is nil for the cloud as its profile describes it.
	timeline   *timeline
	start, end int
	// allowed holds the regions without an outage.
	allowed regionSet
	// vmCounts holds the working VMs by region and second. No byte moves in a second in which the source has none,
	// so the other fields count only the other seconds.
	vmCounts      [][]int32
	activeSeconds float64
	meanVMCounts  []float64
	meanFactors   map[int]float64
}

// newNominalEpoch returns an epoch without events.
func newNominalEpoch(s *scenario.Scenario, seconds float64) *epoch {
	e := &epoch{allowed: 1<<len(s.Regions) - 1, activeSeconds: seconds}
	for _, region := range s.Regions {
		e.meanVMCounts = append(e.meanVMCounts, float64(region.MaxVMs))
	}
	return e
}

// listOutageBoundaries returns the seconds at which a region outage starts or ends, and the horizon.
func (t *timeline) listOutageBoundaries() []int {
	boundaries := []int{int(math.Ceil(t.Horizon))}
	for _, outage := range t.RegionOutages {
		boundaries = append(boundaries, int(math.Ceil(outage.Start)), int(outage.End))
	}
	slices.Sort(boundaries)
	return slices.Compact(boundaries)
}

// listEpochs divides the time until end at the region outages, and into epochs of at most maxSeconds.
func (t *timeline) listEpochs(end, maxSeconds int) (epochs []*epoch) {
	start := 0
	for _, boundary := range t.listOutageBoundaries() {
		boundary = min(boundary, end)
		for count := (boundary - start + maxSeconds - 1) / maxSeconds; count > 0; count-- {
			next := start + (boundary-start)/count
			epochs = append(epochs, t.newEpoch(start, next))
			start = next
		}
	}
	return epochs
}

func (t *timeline) newEpoch(start, end int) *epoch {
	e := &epoch{timeline: t, start: start, end: end, allowed: 1<<len(t.Regions) - 1, meanFactors: map[int]float64{}}
	for _, outage := range t.RegionOutages {
		if outage.Start <= float64(start) && float64(end) <= outage.End {
			e.allowed &^= 1 << outage.Region
		}
	}
	for region := range t.Regions {
		e.vmCounts = append(e.vmCounts, e.countVMs(region))
	}
	for _, stall := range t.Stalls {
		first, last := e.clipInterval(stall)
		clear(e.vmCounts[t.Source][first:last])
	}
	e.meanVMCounts = make([]float64, len(t.Regions))
	for second := range end - start {
		if e.isActive(second) {
			e.activeSeconds++
			for region, counts := range e.vmCounts {
				e.meanVMCounts[region] += float64(counts[second])
			}
		}
	}
	for region := range e.meanVMCounts {
		e.meanVMCounts[region] /= max(e.activeSeconds, 1)
	}
	return e
}

func (e *epoch) isActive(second int) bool { return e.vmCounts[e.timeline.Source][second] > 0 }

// clipInterval returns the range of the epoch's seconds that interval covers completely.
func (e *epoch) clipInterval(interval scenario.Interval) (first, last int) {
	clip := func(time float64) int { return int(min(max(time, float64(e.start)), float64(e.end))) - e.start }
	first = clip(math.Ceil(interval.Start))
	return first, max(first, clip(math.Floor(interval.End)))
}

func (e *epoch) countVMs(region int) []int32 {
	counts := make([]int32, e.end-e.start)
	if !e.allowed.contains(region) {
		return counts
	}
	slots := e.timeline.outages[region]
	// lastSlots holds the last slot, from 1, that was subtracted in a second. Outages of one slot may overlap.
	lastSlots := make([]int, len(counts))
	for second := range counts {
		counts[second] = int32(len(slots))
	}
	for slot, outages := range slots {
		for _, outage := range outages {
			for second, last := e.clipInterval(outage); second < last; second++ {
				if lastSlots[second] != slot+1 {
					lastSlots[second] = slot + 1
					counts[second]--
				}
			}
		}
	}
	return counts
}

// listLinkFactors returns the highest factor of a link in each second.
func (e *epoch) listLinkFactors(linkIndex int) []float64 {
	t := e.timeline
	factors := slices.Repeat([]float64{1}, e.end-e.start)
	for _, fault := range t.faults[linkIndex] {
		for second, last := e.clipInterval(fault.Interval); second < last; second++ {
			factors[second] = min(factors[second], fault.Factor)
		}
	}
	for first := 0; first < len(factors); {
		time := float64(e.start + first)
		drift := t.ComputeDrift(&t.Links[linkIndex], time)
		last := min(len(factors), int(math.Ceil((math.Floor(time/t.DriftStep)+1)*t.DriftStep))-e.start)
		for ; first < last; first++ {
			factors[first] *= drift
		}
	}
	return factors
}

func (e *epoch) getMeanLinkFactor(linkIndex int) float64 {
	if e.timeline == nil {
		return 1
	}
	mean, exists := e.meanFactors[linkIndex]
	if !exists {
		for second, factor := range e.listLinkFactors(linkIndex) {
			if e.isActive(second) {
				mean += factor / e.activeSeconds
			}
		}
		e.meanFactors[linkIndex] = mean
	}
	return mean
}
