package estimator

import (
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// settlingTime is how long a new gateway needs to connect to its peers and reach its rate.
	settlingTime = 1500 * time.Millisecond
	// One unmeasured gateway per measuredVMsPerMissingVM changes a region's rates by about as much as noise does.
	measuredVMsPerMissingVM = 32
	// A region is CPU-bound if its gateways wait for their CPUs for cpuBoundShare of the time. Its slower half can be.
	cpuBoundShare = 1.0 / 3
)

// linkSample sums one window over the gateways that send on a link.
type linkSample struct {
	rate units.Gbps
	// limitedSenders is the mean number of senders that were waiting for the network.
	limitedSenders   float64
	unreachableCount int
}

// regionSample sums one window over a region's gateways.
type regionSample struct {
	// vmCount counts the gateways that were measured for the whole window.
	vmCount, unmeasuredVMCount int
	// idleVMCount counts the measured gateways that had neither a task nor a chunk.
	idleVMCount int
	// isUnsettled is set if other gateways were silent, new or missing, which may have slowed the region's links.
	isUnsettled bool
	payloadRate units.Gbps
	// The waits are mean numbers of waiting gateways.
	storeWait, cpuWait, moneyWait, inFlightWait float64
}

func (r regionSample) isCPUBound() bool { return r.cpuWait > cpuBoundShare*float64(r.vmCount) }

// gatewaySample is one gateway's window.
type gatewaySample struct {
	id, region string
	// movedBytes is the larger of the chunk bytes that it sent and received.
	movedBytes                  units.Bytes
	linkWaitShare, cpuWaitShare float64
	// lateness is by how many whole windows the sample is longer than one. movedBytes is scaled to one window.
	lateness           time.Duration
	unreachableRegions []string
}

// timeWindow is the increase of all counters between two observations.
type timeWindow struct {
	links    map[profile.LinkKey]linkSample
	regions  map[string]regionSample
	gateways []gatewaySample
	// linkSpend is what the links were billed, and chunkCost the bare price of the chunks that they sent.
	linkSpend, chunkCost units.Money
}

// sampler turns cumulative counters into windows.
type sampler struct {
	previous map[string]Gateway
}

func (s *sampler) closeWindow(o *Observation, network *profile.Profile) *timeWindow {
	w := &timeWindow{links: map[profile.LinkKey]linkSample{}, regions: map[string]regionSample{}}
	latest := make(map[string]Gateway, len(o.Gateways))
	for _, g := range o.Gateways {
		latest[g.ID] = g
		previous, isKnown := s.previous[g.ID]
		hasSample := isKnown && g.Age >= settlingTime && g.Counters.UptimeNanos > previous.Counters.UptimeNanos
		if hasSample {
			w.gateways = append(w.gateways, newGatewaySample(g, previous.Counters))
		}
		if !hasSample || !g.IsResponsive || !previous.IsResponsive {
			region := w.regions[g.Region]
			region.unmeasuredVMCount++
			w.regions[g.Region] = region
			continue
		}
		w.addGateway(g, previous.Counters, network)
	}
	for name, region := range w.regions {
		missingCount := max(region.unmeasuredVMCount, int(o.PlannedVMs[name])-region.vmCount)
		region.isUnsettled = missingCount*measuredVMsPerMissingVM > region.vmCount
		w.regions[name] = region
	}
	s.previous = latest
	return w
}

func (w *timeWindow) addGateway(g Gateway, previous *wire.Report, network *profile.Profile) {
	current := g.Counters
	duration := time.Duration(current.UptimeNanos - previous.UptimeNanos)
	computeWaitShare := func(getNanos func(*wire.WaitTimes) int64) float64 {
		return float64(getNanos(current.WaitTimes)-getNanos(previous.WaitTimes)) / float64(duration)
	}
	region := w.regions[g.Region]
	region.vmCount++
	if current.Idle {
		region.idleVMCount++
	}
	region.payloadRate += units.ComputeRate(units.Bytes(current.PayloadBytes-previous.PayloadBytes), duration)
	region.storeWait += computeWaitShare((*wire.WaitTimes).GetStoreNanos)
	region.cpuWait += computeWaitShare((*wire.WaitTimes).GetCpuNanos)
	region.moneyWait += computeWaitShare((*wire.WaitTimes).GetMoneyNanos)
	region.inFlightWait += computeWaitShare((*wire.WaitTimes).GetInFlightNanos)
	w.regions[g.Region] = region

	for _, report := range current.Links {
		if report.Region == profile.ControlRegion {
			continue
		}
		before := previous.FindLink(report.Region)
		delivered := units.Bytes(report.DeliveredBytes - before.GetDeliveredBytes())
		limitedShare := min(float64(report.NetworkLimitedNanos-before.GetNetworkLimitedNanos())/float64(duration), 1)
		key := profile.LinkKey{Src: g.Region, Dst: report.Region}
		link := w.links[key]
		link.rate += units.ComputeRate(delivered, duration)
		link.limitedSenders += limitedShare
		if report.Unreachable {
			link.unreachableCount++
		}
		w.links[key] = link
		w.linkSpend += units.Money(report.Spent - before.GetSpent())
		written := units.Bytes(report.WrittenBytes - before.GetWrittenBytes())
		w.chunkCost += network.CeilingPrice(key.Src, key.Dst).ComputeCost(written)
	}
}

func newGatewaySample(g Gateway, previous *wire.Report) gatewaySample {
	current := g.Counters
	duration := time.Duration(current.UptimeNanos - previous.UptimeNanos)
	sample := gatewaySample{
		id: g.ID, region: g.Region, lateness: max(duration.Round(WindowDuration)-WindowDuration, 0),
		cpuWaitShare: float64(current.WaitTimes.GetCpuNanos()-previous.WaitTimes.GetCpuNanos()) / float64(duration),
	}
	var sentBytes int64
	for _, report := range current.Links {
		before := previous.FindLink(report.Region)
		sentBytes += report.DeliveredBytes - before.GetDeliveredBytes()
		limitedShare := float64(report.NetworkLimitedNanos-before.GetNetworkLimitedNanos()) / float64(duration)
		sample.linkWaitShare = max(sample.linkWaitShare, limitedShare)
		if report.Unreachable {
			sample.unreachableRegions = append(sample.unreachableRegions, report.Region)
		}
	}
	movedBytes := units.Bytes(max(sentBytes, current.ReceivedBytes-previous.ReceivedBytes))
	sample.movedBytes = units.ComputeRate(movedBytes, duration).BytesIn(WindowDuration)
	return sample
}

// computeLimitedShare returns the part of the window in which the senders of a link waited for it.
func (w *timeWindow) computeLimitedShare(key profile.LinkKey) float64 {
	return w.links[key].limitedSenders / float64(max(w.regions[key.Src].vmCount, 1))
}

// isObservable reports whether both ends of a link had gateways to test it with.
func (w *timeWindow) isObservable(key profile.LinkKey) bool {
	return w.regions[key.Src].vmCount > 0 && w.regions[key.Dst].vmCount > 0
}

// isSettled reports whether no silent or new gateway can explain a link's rate.
func (w *timeWindow) isSettled(key profile.LinkKey) bool {
	return w.isObservable(key) && !w.regions[key.Src].isUnsettled && !w.regions[key.Dst].isUnsettled
}

// isUnreachable reports whether most senders of a link failed to reach its receivers.
func (w *timeWindow) isUnreachable(key profile.LinkKey) bool {
	return w.isObservable(key) && 2*w.links[key].unreachableCount > w.regions[key.Src].vmCount
}
