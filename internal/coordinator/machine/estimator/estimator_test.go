package estimator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const profileRate units.Gbps = 4

var (
	firstHop  = profile.LinkKey{Src: "source", Dst: "relay"}
	secondHop = profile.LinkKey{Src: "relay", Dst: "east"}
)

// fixture feeds an estimator with the counters of one gateway in each of three regions.
type fixture struct {
	*Estimator
	observation Observation
	eventKinds  []string
}

// traffic is what a link does during a window.
type traffic struct {
	rate                     units.Gbps
	isLimited, isUnreachable bool
	// isCPUBound applies to the sender.
	isCPUBound bool
	// linkWait and inFlightWait are the sender's waits for parts of the window.
	linkWait, inFlightWait time.Duration
}

func newFixture() *fixture {
	network := profiletest.Mesh{
		Names:  []string{"source", "relay", "east"},
		Region: profile.Region{MaxVMs: 4, VMEgress: 10, VMIngress: 16},
		Link:   profile.Link{RatePerVM: profileRate, Price: 0.1},
	}.BuildProfile()
	f := &fixture{Estimator: New(network, []string{"source", "east"}), observation: Observation{
		Now:          time.Unix(1e9, 0),
		Timers:       policy.DeriveTimers(policy.TimeScales{Boot: time.Minute}),
		PlannedRates: map[profile.LinkKey]units.Gbps{firstHop: profileRate, secondHop: profileRate},
		Routes:       [][]profile.LinkKey{{firstHop, secondHop}},
		DialedLinks:  map[profile.LinkKey]bool{firstHop: true, secondHop: true},
	}}
	for _, region := range network.Regions {
		g := Gateway{ID: region.Name, Region: region.Name, Counters: &wire.Report{}, IsResponsive: true, Age: time.Hour}
		f.observation.Gateways = append(f.observation.Gateways, g)
	}
	f.runWindows(5, traffic{rate: profileRate, isLimited: true}, traffic{rate: profileRate})
	return f
}

func (f *fixture) runWindows(count int, first, second traffic) {
	for range count {
		f.observation.Now = f.observation.Now.Add(WindowDuration)
		for index := range f.observation.Gateways {
			g := &f.observation.Gateways[index]
			report := &wire.Report{UptimeNanos: g.Counters.UptimeNanos + int64(WindowDuration)}
			report.WaitTimes = &wire.WaitTimes{
				CpuNanos: g.Counters.WaitTimes.GetCpuNanos(), InFlightNanos: g.Counters.WaitTimes.GetInFlightNanos(),
			}
			for key, sample := range map[profile.LinkKey]traffic{firstHop: first, secondHop: second} {
				if key.Src == g.Region {
					report.Links = append(report.Links, addTraffic(g.Counters.FindLink(key.Dst), key.Dst, sample))
					report.WaitTimes.InFlightNanos += int64(sample.inFlightWait)
				}
				if key.Src == g.Region && sample.isCPUBound {
					report.WaitTimes.CpuNanos += int64(WindowDuration)
				}
			}
			g.Counters = report
		}
		for _, event := range f.Observe(&f.observation).Events {
			f.eventKinds = append(f.eventKinds, event.Kind)
		}
	}
}

// addTraffic bills 7% more than the price of the chunks.
func addTraffic(previous *wire.LinkReport, region string, sample traffic) *wire.LinkReport {
	size := int64(sample.rate.BytesIn(WindowDuration))
	link := &wire.LinkReport{
		Region: region, Unreachable: sample.isUnreachable, NetworkLimitedNanos: previous.GetNetworkLimitedNanos(),
		WrittenBytes:   previous.GetWrittenBytes() + size,
		DeliveredBytes: previous.GetDeliveredBytes() + size, Spent: previous.GetSpent() + size*107/1000,
	}
	link.NetworkLimitedNanos += int64(sample.linkWait)
	if sample.isLimited {
		link.NetworkLimitedNanos += int64(WindowDuration)
	}
	return link
}

func (f *fixture) buildEstimates() *Estimates {
	return BuildEstimates(f.Estimator, f.observation.Now, f.observation.Timers.FleetChangeDelay)
}

func TestOnlyTheLinkThatWasTheLimitIsLowered(t *testing.T) {
	f := newFixture()
	f.runWindows(3, traffic{rate: 3, isLimited: true}, traffic{rate: 3})
	assert.InEpsilon(t, 3, float64(f.EstimateLinkRate(firstHop)), 0.01)
	assert.InEpsilon(t, 4, float64(f.EstimateLinkRate(secondHop)), 0.01)
}

func TestShortfallOfASourceAtItsInFlightLimitDoesNotScaleTheEstimates(t *testing.T) {
	for inFlightWait, expectedScale := range map[time.Duration]float64{0: 0.5, WindowDuration / 2: 1} {
		f := newFixture()
		short := traffic{rate: profileRate / 2, linkWait: WindowDuration / 3, inFlightWait: inFlightWait}
		f.runWindows(scaleWindowCount, short, traffic{rate: short.rate})
		assert.InEpsilon(t, expectedScale, f.GetScale(), 0.01, "inFlightWait %v", inFlightWait)
	}
}

func TestSilentReceiverDoesNotLowerItsLink(t *testing.T) {
	f := newFixture()
	f.observation.Gateways = append(f.observation.Gateways,
		Gateway{ID: "silent", Region: "relay", Counters: &wire.Report{}})
	f.runWindows(10, traffic{rate: 1, isLimited: true}, traffic{rate: 1})
	assert.Zero(t, f.buildEstimates().Present.OutageCount)
}

func TestOutageLeavesTheEstimateAndBecomesPersistentLate(t *testing.T) {
	f := newFixture()
	f.runWindows(2, traffic{rate: 0.2, isLimited: true}, traffic{rate: 0.2})
	estimates := f.buildEstimates()
	assert.InEpsilon(t, 0.2*slowLinkLoad, float64(estimates.Present.Links[firstHop]), 0.01)
	assert.InEpsilon(t, 4, float64(estimates.Persistent.Links[firstHop]), 0.01)

	f.runWindows(int(f.observation.Timers.FleetChangeDelay/WindowDuration), traffic{rate: 0.2, isLimited: true},
		traffic{rate: 0.2})
	assert.InEpsilon(t, 0.2, float64(f.buildEstimates().Persistent.Links[firstHop]), 0.01)

	f.runWindows(1, traffic{rate: 3, isLimited: true}, traffic{rate: 3})
	assert.InEpsilon(t, 4, float64(f.buildEstimates().Present.Links[firstHop]), 0.01)
}

func TestHeadroomGrowsWhileALinkKeepsUp(t *testing.T) {
	f := newFixture()
	var offered traffic
	for range 6 {
		probe := f.buildEstimates().GetLinkProbe(firstHop)
		offered = traffic{rate: probe.Rate * units.Gbps(1+probe.Headroom)}
		f.runWindows(1, offered, offered)
	}
	assert.Greater(t, offered.rate, 2*profileRate)
	f.runWindows(1, offered, offered) // An estimate is the mean of two windows. This one offers no higher rate.
	assert.Greater(t, f.EstimateLinkRate(firstHop), 2*profileRate)
}

func TestStallOfAllLinksIsNoOutage(t *testing.T) {
	f := newFixture()
	stalled := traffic{isLimited: true, isUnreachable: true}
	f.runWindows(25, stalled, stalled)
	assert.True(t, f.IsStalled())
	assert.Zero(t, f.buildEstimates().Present.OutageCount)
}

func TestCutMakesOtherLinksToItsRegionWaitForAHandshake(t *testing.T) {
	f := newFixture()
	f.runWindows(2, traffic{}, traffic{isUnreachable: true})
	assert.Equal(t, []profile.LinkKey{secondHop}, f.ListCuts())
	direct := profile.LinkKey{Src: "source", Dst: "east"}
	assert.True(t, f.NeedsHandshake(direct))

	f.observation.DialedLinks[direct] = true
	f.runWindows(5, traffic{}, traffic{isUnreachable: true})
	assert.False(t, f.NeedsHandshake(direct))

	f.runWindows(1, traffic{}, traffic{})
	assert.Empty(t, f.ListCuts())
}

func TestOverheadIsMeasuredWithinHalfAMinute(t *testing.T) {
	f := newFixture()
	assert.Equal(t, 0.046, New(f.network, nil).EstimateOverhead(0.046))
	f.runWindows(25, traffic{rate: profileRate}, traffic{rate: profileRate})
	assert.InDelta(t, 0.07, f.EstimateOverhead(0.046), 0.001)
}

func TestScopeOfAnEndpointLimitFollowsFromTwoVMCounts(t *testing.T) {
	previous := &EndpointLimit{Rate: 8, VMCount: 4}
	assert.Equal(t, ScopePerVM, inferScope(previous, EndpointLimit{Rate: 4.2, VMCount: 2}))
	assert.Equal(t, ScopeShared, inferScope(previous, EndpointLimit{Rate: 7.5, VMCount: 2}))
	assert.Equal(t, ScopeUnknown, inferScope(previous, EndpointLimit{Rate: 4, VMCount: 4}))
}

func TestLinkAtHalfOfItsProfileRateIsNoOutage(t *testing.T) {
	f := newFixture()
	for _, rate := range []units.Gbps{1.9, 1.9, 2.1, 1.9} {
		f.runWindows(1, traffic{rate: rate}, traffic{rate: rate, isLimited: true})
		assert.Zero(t, f.buildEstimates().Present.OutageCount)
	}
	assert.InEpsilon(t, 2, float64(f.EstimateLinkRate(secondHop)), 0.05)
}

func TestBytesBilledIntoAStalledBufferAreNoOverhead(t *testing.T) {
	var o overhead
	for range 20 {
		o.applyWindow(&timeWindow{linkSpend: 1046, chunkCost: 1000})
	}
	o.applyWindow(&timeWindow{linkSpend: 1046, chunkCost: 500})
	assert.Equal(t, 0.046, o.estimateFraction(0.046))
}

func TestLagOfLessThanAChunkIsNoOutage(t *testing.T) {
	f := newFixture()
	f.observation.ChunkBytes = profileRate.BytesIn(5 * WindowDuration)
	f.runWindows(4, traffic{rate: profileRate}, traffic{isLimited: true})
	assert.Zero(t, f.buildEstimates().Present.OutageCount)
	f.runWindows(2, traffic{rate: profileRate}, traffic{isLimited: true})
	assert.Equal(t, 1, f.buildEstimates().Present.OutageCount)
}

func TestLateConfirmationsDoNotRaiseAnEstimate(t *testing.T) {
	f := newFixture()
	f.runWindows(1, traffic{rate: profileRate}, traffic{rate: 0.8 * profileRate})
	f.runWindows(1, traffic{rate: profileRate}, traffic{rate: 1.2 * profileRate})
	assert.InEpsilon(t, float64(profileRate), float64(f.EstimateLinkRate(secondHop)), 0.01)
}

func TestBurstsDoNotClearAStraggler(t *testing.T) {
	o := &Observation{Timers: policy.DeriveTimers(policy.TimeScales{Boot: time.Minute}), ChunkBytes: 1}
	var s stragglers
	var found []Straggler
	for index := 0; index < 60 && found == nil; index++ {
		slow := gatewaySample{id: "slow", movedBytes: 10, linkWaitShare: 1}
		if index%6 == 5 {
			slow.movedBytes = 100
		}
		found = s.applyWindow(o, &timeWindow{gateways: []gatewaySample{slow, {id: "fast", movedBytes: 100}}}, false)
	}
	assert.Equal(t, []Straggler{{GatewayID: "slow"}}, found)
}

func TestStragglerOfACongestedFleetIsReplacedLater(t *testing.T) {
	o := &Observation{Timers: policy.DeriveTimers(policy.TimeScales{}), ChunkBytes: 1}
	w := &timeWindow{gateways: []gatewaySample{{id: "slow", linkWaitShare: 1}, {id: "fast", movedBytes: 100}}}
	countWindows := func(isCongested bool) (count int) {
		var s stragglers
		for count = 1; s.applyWindow(o, w, isCongested) == nil; count++ {
			require.Less(t, count, 100)
		}
		return count
	}
	assert.Equal(t, congestedTimeoutFactor*countWindows(false), countWindows(true))
}

func TestVMBelowItsPeakExplainsTheWaitsOfALinkOnlyDuringARamp(t *testing.T) {
	for peakRate, expected := range map[units.Gbps]float64{4: 3.7, 3.7: 4} {
		f := newFixture()
		egress := f.getPort(Port{Region: firstHop.Src})
		egress.rate = profileRate
		egress.peakRate = peakRate
		egress.previousRate = 0
		f.runWindows(maxRampWindowCount/2, traffic{rate: 3.7, isLimited: true}, traffic{rate: 3.7})
		assert.InEpsilon(t, 4, float64(f.EstimateLinkRate(firstHop)), 0.01)
		f.runWindows(4*maxRampWindowCount, traffic{rate: 3.7, isLimited: true}, traffic{rate: 3.7})
		assert.InEpsilon(t, expected, float64(f.EstimateLinkRate(firstHop)), 0.01, "peakRate %v", peakRate)
	}
}

func TestOnlyALinkThatWasNeverTheLimitIsRaised(t *testing.T) {
	f := newFixture()
	f.runWindows(lowerBoundWindowCount, traffic{rate: profileRate, isLimited: true}, traffic{rate: profileRate})
	estimates := f.buildEstimates()
	raised := estimates.RaiseLowerBounds().Present.Links
	assert.InEpsilon(t, 4, float64(raised[firstHop]), 0.01)
	assert.InEpsilon(t, 4*lowerBoundLoad, float64(raised[secondHop]), 0.01)
	assert.InEpsilon(t, 4, float64(estimates.Present.Links[secondHop]), 0.01)
}

func TestLinkIsReportedAsRecoveredOnlyOnceItDeliversAgain(t *testing.T) {
	f := newFixture()
	runAt := func(count int, plannedRate units.Gbps, sample traffic) {
		f.observation.PlannedRates = map[profile.LinkKey]units.Gbps{firstHop: plannedRate, secondHop: plannedRate}
		f.runWindows(count, sample, traffic{rate: sample.rate})
	}
	slow := traffic{rate: 0.2, isLimited: true}
	runAt(2, profileRate, slow)
	runAt(1, 0.2, traffic{rate: 0.2}) // One window without a backlog starts a trial at the full rate.
	assert.Zero(t, f.buildEstimates().Present.OutageCount)
	assert.True(t, f.IsReportedSlow(firstHop))
	runAt(3, profileRate, slow)
	assert.Equal(t, []string{"link_slow", "link_retried", "link_slow"}, f.eventKinds)

	runAt(recoveryWindowCount, profileRate, traffic{rate: profileRate})
	assert.False(t, f.IsReportedSlow(firstHop))
	assert.Equal(t, []string{"link_retried", "link_recovered"}, f.eventKinds[3:])
}

func TestLinkThatStaysSlowIsNeverReportedAsRecovered(t *testing.T) {
	const slowRate = profileRate / 10
	runAt := func(f *fixture, count int, plannedRate units.Gbps, sample traffic) {
		f.observation.PlannedRates = map[profile.LinkKey]units.Gbps{firstHop: plannedRate, secondHop: plannedRate}
		f.runWindows(count, sample, traffic{rate: sample.rate})
	}
	for name, continueSlowdown := range map[string]func(*fixture){
		"meets its lowered plan": func(f *fixture) { runAt(f, 30, slowRate, traffic{rate: slowRate}) },
		"confirms in bursts": func(f *fixture) {
			runAt(f, 9, slowRate, traffic{isLimited: true})
			runAt(f, 1, slowRate, traffic{rate: profileRate})
		},
		"is blamed on its VMs": func(f *fixture) {
			for range 30 {
				f.congestion.scale, f.congestion.lastEvidence = 0.15, f.observation.Now
				runAt(f, 1, slowRate, traffic{rate: slowRate})
			}
		},
		"is cut and healed": func(f *fixture) {
			runAt(f, 5, slowRate, traffic{isUnreachable: true})
			runAt(f, 30, slowRate, traffic{rate: slowRate})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			runAt(f, 2, profileRate, traffic{rate: slowRate, isLimited: true})
			continueSlowdown(f)
			assert.NotContains(t, f.eventKinds, "link_recovered")
			assert.True(t, f.IsReportedSlow(firstHop))
		})
	}
}

func TestSendersThatLackCPUTimeLowerNeitherTheirLinkNorAnEndpoint(t *testing.T) {
	f := newFixture()
	f.observation.PlannedThroughput = profileRate
	for _, isLimited := range []bool{true, false} {
		f.runWindows(2*int(f.observation.Timers.FleetChangeDelay/WindowDuration), traffic{rate: 2.5, isLimited: isLimited},
			traffic{rate: 2.5, isLimited: isLimited, isCPUBound: true})
		assert.InEpsilon(t, 4, float64(f.EstimateLinkRate(secondHop)), 0.01)
		assert.Nil(t, f.buildEstimates().FaultFree.Endpoint)
		assert.Less(t, f.GetScale(), 1.0)
	}
}

func TestSlowLinkThatConfirmsInBurstsIsNotMistakenForSlowVMs(t *testing.T) {
	const burstWindowCount, slowRate = 4, profileRate / 20
	for firstWindow := range burstWindowCount {
		f := newFixture()
		f.observation.Timers = policy.DeriveTimers(policy.TimeScales{})
		f.observation.ChunkBytes = slowRate.BytesIn(burstWindowCount * WindowDuration)
		wasTried := false
		for window := firstWindow; window < 120; window++ {
			sample := traffic{rate: slowRate / 100, isLimited: true}
			if window%burstWindowCount == 0 {
				sample.rate = burstWindowCount * slowRate
			}
			f.runWindows(1, traffic{rate: sample.rate}, sample)
			if f.buildEstimates().TrialVMs["east"] > 1 && !wasTried {
				wasTried = true
				f.observation.Gateways = append(f.observation.Gateways,
					Gateway{ID: "added", Region: "east", Counters: &wire.Report{}, IsResponsive: true, Age: time.Hour})
			}
		}
		assert.True(t, wasTried)
		assert.Empty(t, f.buildEstimates().TrialVMs)
		assert.NotContains(t, f.eventKinds, "vm_slow", "firstWindow = %d", firstWindow)
	}
}

func TestLowEstimateReturnsToTheProfileOnceItsLimitIsGone(t *testing.T) {
	f := newFixture()
	f.runWindows(5, traffic{rate: 1.2}, traffic{rate: 1.2, isLimited: true})
	assert.InEpsilon(t, 1.2, float64(f.EstimateLinkRate(secondHop)), 0.01)
	f.runWindows(3, traffic{rate: 1.7}, traffic{rate: 1.7})
	assert.InEpsilon(t, 4, float64(f.EstimateLinkRate(secondHop)), 0.01)
}

// A quota of 5 ms per 100 ms makes a gateway miss every second tick, which it reports as a CPU wait of one half.
func TestGatewayUnderACPUQuotaIsAStraggler(t *testing.T) {
	o := &Observation{Timers: policy.DeriveTimers(policy.TimeScales{}), ChunkBytes: 100}
	for cpuWaitShare, isStraggler := range map[float64]bool{0.5: true, 0.2: false} {
		slow := gatewaySample{id: "slow", movedBytes: 10, cpuWaitShare: cpuWaitShare}
		w := &timeWindow{gateways: []gatewaySample{slow, {id: "fast", movedBytes: 100}}}
		var s stragglers
		var found []Straggler
		for range o.Timers.Straggling / WindowDuration {
			found = s.applyWindow(o, w, false)
		}
		assert.Equal(t, isStraggler, found != nil, "cpuWaitShare %v", cpuWaitShare)
	}
}
