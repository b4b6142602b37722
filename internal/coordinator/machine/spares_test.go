package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

func TestOnlyALooseCapRentsSparesInProportionToALargeRegion(t *testing.T) {
	for name, test := range map[string]struct {
		capFactor     float64
		hasManySpares bool
	}{"loose": {looseCap, true}, "binding": {bindingCap, false}} {
		t.Run(name, func(t *testing.T) {
			s := newCloudScenario(t, test.capFactor, func(region *profile.Region) {
				region.MaxVMs, region.VMIngress, region.VMBootTime = 32, 8, 0
				if region.Name == "source" {
					region.MaxVMs = 16
				}
			})
			s.startJob(20 * time.Second)
			requiredCount := int(s.Jobs[s.id].AdmittedPlan.Vms["east"])
			require.Greater(t, requiredCount, 8)
			runningCount := len(s.Provider.ListRunning("east"))
			if test.hasManySpares {
				assert.Equal(t, requiredCount+(requiredCount+7)/8, runningCount)
			} else {
				assert.LessOrEqual(t, runningCount, requiredCount+1)
			}
		})
	}
}
