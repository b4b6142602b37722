package estimator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

func TestWorkForOneOfThreeSourceVMsDoesNotKeepLoweringThePlan(t *testing.T) {
	for name, test := range map[string]struct {
		storeWait    float64
		expectedRate units.Gbps
	}{"idle VMs": {0, 3}, "slow store": {3, 1}} {
		o := newFixture().observation
		e := &endpoints{regions: []string{"source", "east"}}
		// The job reaches a third of each plan, and the second plan is the first limit.
		for _, o.PlannedThroughput = range []units.Gbps{9, 3} {
			w := &timeWindow{regions: map[string]regionSample{
				"source": {vmCount: 3, payloadRate: o.PlannedThroughput / 3, storeWait: test.storeWait}, "east": {vmCount: 1},
			}}
			for range 4 * (rateWindowCount + o.Timers.FleetChangeDelay/WindowDuration) {
				o.Now = o.Now.Add(WindowDuration)
				e.applyWindow(&o, w, false)
			}
		}
		require.Equal(t, test.expectedRate, e.limit.Rate, name)
	}
}
