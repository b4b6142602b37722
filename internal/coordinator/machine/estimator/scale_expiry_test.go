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
