package estimator

import (
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

const (
	stragglerRateShare = 0.35
	// minStragglerChunkCount is what the region's median gateway must move in one window for the comparison to count.
	minStragglerChunkCount = 6
	// One healthy window does not clear a gateway, which receives in bursts whenever its chunks have been rerouted.
	healthyWindowWeight = 2
	// A gateway lacks CPU time if it waits for it for cpuWaitExcess more of a window than the region's median does.
	cpuWaitExcess = 0.3
	// congestedTimeoutFactor extends the timeout while the whole fleet is saturated, and its gateways are slow in turn.
	congestedTimeoutFactor = 4
)

// Straggler is a gateway that is far slower than the others of its region, or that alone cannot reach another region.
// The plan needs all of its VMs at full rate, and a new VM is the cheapest repair. See journal/replanning.md.
type Straggler struct {
	GatewayID string
	// UnreachableRegion is empty for a gateway that is only slow.
	UnreachableRegion string
}

// stragglers holds for how much longer each gateway has been a straggler than it has since been healthy.
type stragglers map[string]time.Duration

// applyWindow returns the gateways that have been stragglers for long enough to be replaced.
func (s *stragglers) applyWindow(o *Observation, w *timeWindow, isCongested bool) (found []Straggler) {
	durations := stragglers{}
	for _, g := range o.Gateways {
		if duration := (*s)[g.ID]; duration > 0 {
			durations[g.ID] = duration // A slow gateway does not report in every window.
		}
	}
	medians := computeMedians(w)
	for _, g := range w.gateways {
		median := medians[g.region]
		// One sample must not prove a slowdown, because it may be that of a freeze which is over.
		sampleDuration := WindowDuration + min(g.lateness, WindowDuration)
		straggler := Straggler{GatewayID: g.id, UnreachableRegion: findIsolation(g, o, w)}
		duration := (*s)[g.id]
		timeout := o.Timers.Straggling
		if isCongested {
			timeout *= congestedTimeoutFactor
		}
		switch {
		case straggler.UnreachableRegion != "":
			duration += WindowDuration
			timeout *= 2 // The other senders may need as long to notice a cut.
		case float64(g.movedBytes) >= stragglerRateShare*float64(median.movedBytes):
			duration = min(duration, timeout) - healthyWindowWeight*WindowDuration
		case median.movedBytes >= minStragglerChunkCount*o.ChunkBytes && isNeeded(g, o, w),
			g.cpuWaitShare >= median.cpuWaitShare+cpuWaitExcess:
			duration += sampleDuration
		default:
			duration = min(duration, timeout-WindowDuration)
		}
		if duration >= timeout {
			found = append(found, straggler)
		}
		delete(durations, g.id)
		if duration > 0 {
			durations[g.id] = min(duration, timeout-WindowDuration)
		}
	}
	*s = durations
	return found
}

func findIsolation(g gatewaySample, o *Observation, w *timeWindow) string {
	for _, region := range g.unreachableRegions {
		key := profile.LinkKey{Src: g.region, Dst: region}
		if (o.DialedLinks[key] || o.DialedLinks[reverseLink(key)]) && w.isObservable(key) && !w.isUnreachable(key) {
			return region
		}
	}
	return ""
}

// computeMedians returns each region's median bytes and CPU wait. Of two, it takes those of the healthier gateway.
func computeMedians(w *timeWindow) map[string]gatewaySample {
	movedBytes := map[string][]units.Bytes{}
	cpuWaitShares := map[string][]float64{}
	for _, g := range w.gateways {
		movedBytes[g.region] = append(movedBytes[g.region], g.movedBytes)
		cpuWaitShares[g.region] = append(cpuWaitShares[g.region], g.cpuWaitShare)
	}
	medians := map[string]gatewaySample{}
	for region, sizes := range movedBytes {
		slices.Sort(sizes)
		slices.Sort(cpuWaitShares[region])
		medians[region] = gatewaySample{
			movedBytes: sizes[len(sizes)/2], cpuWaitShare: cpuWaitShares[region][(len(sizes)-1)/2],
		}
	}
	return medians
}

// isNeeded reports whether g is backlogged or the plan needs it. A gateway that is merely underused is neither.
func isNeeded(g gatewaySample, o *Observation, w *timeWindow) bool {
	for key, planned := range o.PlannedRates {
		if key.Dst == g.region && w.computeLimitedShare(key) >= busyShare && w.links[key].rate < shortfallShare*planned {
			return true
		}
	}
	return g.linkWaitShare >= busyShare
}
