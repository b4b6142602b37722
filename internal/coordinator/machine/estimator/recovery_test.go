package estimator

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

func TestRecoveryOfALinkThatIsPlannedAtHalfOfItsEstimate(t *testing.T) {
	const plannedRate = profileRate / 2
	for name, test := range map[string]struct {
		slowRate    units.Gbps
		later       traffic
		isRecovered bool
	}{
		"healed, while the job runs below its plan": {0.3 * plannedRate, traffic{rate: 0.9 * plannedRate}, true},
		"improved, but still the limit":             {0.3 * plannedRate, traffic{rate: 0.8 * plannedRate, isLimited: true}, false},
		"improved, but far below its plan":          {0.1 * plannedRate, traffic{rate: 0.6 * plannedRate}, false},
		"less than twice its slow rate":             {0.45 * plannedRate, traffic{rate: 0.8 * plannedRate}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			f.observation.PlannedRates = map[profile.LinkKey]units.Gbps{firstHop: plannedRate, secondHop: plannedRate}
			f.runWindows(3, traffic{rate: test.slowRate, isLimited: true}, traffic{rate: test.slowRate})
			assert.Equal(t, []string{"link_slow"}, f.eventKinds)
			f.runWindows(2*recoveryWindowCount, test.later, traffic{rate: test.later.rate})
			assert.Equal(t, test.isRecovered, f.eventKinds[len(f.eventKinds)-1] == "link_recovered", f.eventKinds)
			assert.Equal(t, !test.isRecovered, f.IsReportedSlow(firstHop))
		})
	}
}
