package estimator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

func TestScaleExpiresIfThePlanLoadsNoLink(t *testing.T) {
	start := time.Unix(1, 0)
	c := congestion{scale: minScale, lastEvidence: start}
	o := &Observation{PlannedRates: map[profile.LinkKey]units.Gbps{{Src: "source", Dst: "east"}: 1}}
	applyIdleWindow := func(age time.Duration) float64 {
		o.Now = start.Add(age)
		c.applyWindow(o, &timeWindow{}, []string{"source", "east"})
		return c.scale
	}
	require.InDelta(t, minScale, applyIdleWindow(maxRampDuration), 0)
	require.InDelta(t, 1, applyIdleWindow(maxRampDuration+time.Second), 0)
}

func TestShortfallOfASourceThatWaitsForItsCPUsDoesNotScaleTheEstimates(t *testing.T) {
	f := newFixture()
	short := traffic{rate: profileRate / 2, linkWait: WindowDuration / 3, isCPUBound: true}
	f.runWindows(3*scaleWindowCount, short, traffic{rate: short.rate})
	require.InDelta(t, 1, f.GetScale(), 0)
}

func TestScaleRisesWhileThePacedLinksMeetTheirPlan(t *testing.T) {
	const capacityShare = 0.7
	f := newFixture()
	runWindow := func(limit units.Gbps) {
		planned := profileRate * units.Gbps(f.GetScale())
		f.observation.PlannedRates = map[profile.LinkKey]units.Gbps{firstHop: planned, secondHop: planned}
		rate := min(planned, limit)
		f.runWindows(1, traffic{rate: rate, linkWait: WindowDuration / 3}, traffic{rate: rate})
	}
	for range scaleWindowCount {
		runWindow(0.4 * profileRate)
	}
	require.InEpsilon(t, 0.4, f.GetScale(), 0.01)
	for range 40 {
		runWindow(capacityShare * profileRate)
	}
	settled := f.GetScale()
	require.InDelta(t, capacityShare*(1+stepChange/2), settled, capacityShare*stepChange/2)
	for range 40 {
		runWindow(capacityShare * profileRate)
		require.InDelta(t, settled, f.GetScale(), 0)
	}
}
