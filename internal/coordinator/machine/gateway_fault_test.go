package machine_test

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
	"github.com/hopcopy/hopcopy/test/simulation"
)

const crashCause = "panic: index out of range"

func crashGateway(s *scenario, g *simulation.Gateway) {
	s.Machine.HandleReport(g.Launch.GatewayId, math.MaxUint64, &wire.Report{ExitCause: crashCause})
	g.Terminate()
}

// failGateways calls fail for each gateway of region once it has had its assignment for lifetime, until the job stops
// or maxCount gateways have failed.
func (s *scenario) failGateways(region string, lifetime time.Duration, maxCount int,
	fail func(*scenario, *simulation.Gateway),
) {
	isScheduled := map[*simulation.Gateway]bool{}
	s.RunUntil(func() bool {
		for _, g := range s.Provider.ListRunning(region) {
			if g.Assignment != nil && !isScheduled[g] && len(isScheduled) < maxCount {
				isScheduled[g] = true
				s.Schedule(lifetime, func() { fail(s, g) })
			}
		}
		return !s.Jobs[s.id].State.IsActive()
	})
}

func TestRepeatedFaultsPauseTheJobWithTheirCause(t *testing.T) {
	for expected, fail := range map[string]func(*scenario, *simulation.Gateway){
		crashCause: crashGateway,
		"its report is too large": func(s *scenario, g *simulation.Gateway) {
			s.Machine.RejectGateway(g.Launch.GatewayId, errors.New("its report is too large"))
		},
	} {
		t.Run(expected, func(t *testing.T) {
			s := newScenario(t, 100*units.GB, 3)
			s.data.SegmentsPerStep = 0.001
			s.Timeout = 2 * time.Minute
			s.startJob(0)
			s.failGateways("source", 300*time.Millisecond, math.MaxInt, fail)
			require.Contains(t, s.requireEnd(paused).Reason, expected)

			s.data.SegmentsPerStep, s.Timeout = 50, time.Hour
			require.NoError(t, s.Machine.ResumeJob(s.id, nil))
			s.requireEnd(done)
		})
	}
}

func TestCrashesPauseAJobWhoseTasksStartButNeverFinish(t *testing.T) {
	s := newScenario(t, 100*units.GB, 3)
	s.data, s.spec = s.addDataset(units.TB, 2, computeCap(units.TB, 3))
	s.Timeout = 2 * time.Minute
	s.startJob(5 * time.Second)
	s.failGateways("source", 2*time.Second, math.MaxInt, crashGateway)
	require.Contains(t, s.requireEnd(paused).Reason, crashCause)
}

func TestOtherLossesDoNotPauseTheJob(t *testing.T) {
	for name, test := range map[string]struct {
		region          string
		lifetime        time.Duration
		segmentsPerStep float64
		fail            func(*scenario, *simulation.Gateway)
	}{
		"preemptions without progress": {
			"source", 300 * time.Millisecond, 0.001, func(_ *scenario, g *simulation.Gateway) { g.Terminate() },
		},
		"crashes with progress": {"source", 8 * time.Second, 50, crashGateway},
		"crashes of relays":     {"cheap", 300 * time.Millisecond, 50, crashGateway},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 200*units.GB, 3)
			s.data.SegmentsPerStep = test.segmentsPerStep
			s.startJob(0)
			s.Schedule(time.Minute, func() { s.data.SegmentsPerStep = 50 })
			s.failGateways(test.region, test.lifetime, 20, test.fail)
			s.requireEnd(done)
			require.GreaterOrEqual(t, s.CountEvents("gateway_lost"), 4)
		})
	}
}
