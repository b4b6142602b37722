package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

const (
	checkedKeyCount      = 200_000_000
	checkedKeysPerSecond = 400_000
)

// newLargeCheckScenario returns a small copy whose check takes one gateway 500 s, in regions of vmCount VMs.
func newLargeCheckScenario(t *testing.T, vmCount int) *scenario {
	s := &scenario{simulator: newSimulator(t, 1, buildProfile(func(region *profile.Region) {
		region.MaxVMs, region.VMBootTime, region.StoreKeysPerSecond = vmCount, 5*time.Second, checkedKeysPerSecond
	}))}
	s.Conditions.Step = 100 * time.Millisecond
	s.data, s.spec = s.AddDataset("source", "east")
	for range 100 {
		s.data.AddObject(units.GB, checkedKeyCount/100, 1)
	}
	s.data.SegmentsPerStep, s.data.CheckedKeysPerSecond = 50, checkedKeysPerSecond
	s.spec.MaxCostNanodollars = new(int64(100 * units.Dollar))
	return s
}

// startCheck returns once fraction of the keys are checked.
func (s *scenario) startCheck(fraction float64) {
	s.startJob(0)
	s.RunUntil(func() bool { return s.data.CheckedKeyCount > fraction*checkedKeyCount })
}

func TestCheckOnEightGatewaysIsSixTimesAsFastAndWithinItsQuote(t *testing.T) {
	t.Parallel()
	durations := map[int]float64{}
	for _, vmCount := range []int{1, 8} {
		s := newLargeCheckScenario(t, vmCount)
		s.startCheck(0)
		startTime := s.Now
		job := s.requireEnd(done)
		durations[vmCount] = s.Now.Sub(startTime).Seconds()
		assert.InEpsilon(t, checkedKeyCount, s.data.CheckedKeyCount, 0.001)
		assert.InDelta(t, 0.9, job.ElapsedSeconds/job.AdmittedPlan.DurationSeconds, 0.15)
	}
	assert.Greater(t, durations[1]/durations[8], 6.0, durations)
}

func TestLossDuringTheCheckRepeatsAtMostTenSecondsOfOneShard(t *testing.T) {
	for name, injectFault := range map[string]func(*scenario){
		"gateway": func(s *scenario) { s.Provider.ListRunning("east")[0].Terminate() },
		"leader":  func(s *scenario) { s.KillLeader(5 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newLargeCheckScenario(t, 8)
			s.startCheck(0.5)
			injectFault(s)
			s.requireEnd(done)
			// Two shards share a gateway.
			assert.Less(t, s.data.CheckedKeyCount-checkedKeyCount, 10.0*checkedKeysPerSecond/2)
			assert.Zero(t, s.CountEvents("relisting"))
		})
	}
}

func TestCheckFinishesUnderTheLowestAcceptedCap(t *testing.T) {
	t.Parallel()
	s := newLargeCheckScenario(t, 8)
	s.spec.MaxCostNanodollars = new(int64(units.Dollar))
	refusal := s.runJob(refused)
	require.False(t, refusal.IsRequiredCostPartial)
	s.spec.MaxCostNanodollars = &refusal.RequiredCostNanodollars
	s.runJob(done)
}

func TestCheckStartsAgainAfterAPause(t *testing.T) {
	t.Parallel()
	s := newLargeCheckScenario(t, 8)
	s.startCheck(0.5)
	require.NoError(t, s.Machine.PauseJob(s.id))
	s.requireEnd(paused)
	require.NoError(t, s.Machine.ResumeJob(s.id, nil))
	s.RunUntil(func() bool { return s.Jobs[s.id].State.IsActive() })
	s.requireEnd(done)
	assert.Greater(t, s.data.CheckedKeyCount, 1.5*checkedKeyCount, "objects may change while a job is paused")
}
