package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

func TestOutageBeyondTheLeasesCausesAnotherListingWithoutARestart(t *testing.T) {
	for name, test := range map[string]struct {
		injectOutage       func(*scenario)
		expectedRelistings int
	}{
		"frozen coordinator": {func(s *scenario) {
			frozen := s.Machine
			s.Machine = nil
			s.RunFor(30 * time.Second)
			s.Machine = frozen
		}, 1},
		"long partition":  {func(s *scenario) { s.PartitionedUntil = s.Now.Add(30 * time.Second) }, 1},
		"short partition": {func(s *scenario) { s.PartitionedUntil = s.Now.Add(2 * time.Second) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 100*units.GB, 3)
			s.startJob(3 * time.Second)
			test.injectOutage(s)
			s.requireEnd(done)
			require.Equal(t, test.expectedRelistings, s.CountEvents("relisting"))
		})
	}
}

func TestJobPausesIfEachGatewayCrashesAfterItsFirstReport(t *testing.T) {
	s := newScenario(t, 100*units.GB, 3)
	s.spec.RetryForSeconds = new(10.0)
	s.data.SegmentsPerStep = 0.001
	s.Timeout = time.Minute
	s.startJob(0)
	s.RunUntil(func() bool {
		for _, g := range s.Provider.ListRunning("east") {
			if g.Assignment != nil {
				s.Schedule(300*time.Millisecond, g.Terminate)
			}
		}
		return !s.Jobs[s.id].State.IsActive()
	})
	require.Contains(t, s.requireEnd(paused).Reason, "consecutive gateways in east were lost")
}
