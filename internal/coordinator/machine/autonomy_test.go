package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
	"github.com/hopcopy/hopcopy/test/simulation"
)

// startAutonomousJob runs a job of about seven minutes without boots for 40 s.
func startAutonomousJob(t *testing.T, capFactor float64, lease time.Duration) *scenario {
	const size = 2 * units.TB
	s := newScenario(t, units.GB, 1)
	s.Conditions = simulation.NewRealisticConditions("source")
	s.Conditions.ComputeHeaderOverhead = 0
	s.LeaseDuration = lease
	s.ElectLeader()
	s.data, s.spec = s.addDataset(size, 1000, computeCap(size, capFactor))
	s.startJob(40 * time.Second)
	return s
}

func TestTransferOutlastsTheCoordinator(t *testing.T) {
	const absence = 45 * time.Second
	for name, removeCoordinator := range map[string]func(*scenario){
		"killed":  func(s *scenario) { s.KillLeader(absence) },
		"cut off": func(s *scenario) { s.PartitionedUntil = s.Now.Add(absence) },
		"frozen": func(s *scenario) {
			frozen := s.Machine
			s.Machine = nil
			s.Schedule(absence, func() { s.Machine = frozen })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startAutonomousJob(t, 2*looseCap, 0)
			rate := s.measureRate(10 * time.Second)
			removeCoordinator(s)
			assert.Greater(t, s.measureRate(absence), 0.9*rate)
			job := s.requireEnd(done)
			assert.Zero(t, s.CountEvents("gateway_lost")+s.CountEvents("relisting"))
			assert.Equal(t, job.BytesTotal, s.data.SentBytes)
			assert.Less(t, job.ElapsedSeconds, job.AdmittedPlan.DurationSeconds+15)
			assert.Less(t, s.data.ReturnedSegmentCount, 50)
		})
	}
}

func TestGatewaysHoldAtMostATenthOfTheSlack(t *testing.T) {
	s := startAutonomousJob(t, 2.2, 0)
	for range 20 {
		s.RunFor(10 * time.Second)
		job := s.Jobs[s.id]
		var balance int64
		for _, g := range s.Provider.Running {
			balance += g.Counters.Grant.Limit - g.Counters.Spent
		}
		assert.Greater(t, balance, job.Diagnosis.GetExpectedCostNanodollars()/100)
		assert.Less(t, balance, (job.MaxCostNanodollars-job.Diagnosis.GetExpectedCostNanodollars())/10)
	}
}

func TestStopCompletesOnlyOnceUnreachableGatewaysHaveRunOut(t *testing.T) {
	for expected, stopJob := range map[hopcopyv1.JobState]func(*scenario) error{
		paused:   func(s *scenario) error { return s.Machine.PauseJob(s.id) },
		canceled: func(s *scenario) error { return s.Machine.CancelJob(s.id) },
	} {
		t.Run(expected.Name(), func(t *testing.T) {
			s := startAutonomousJob(t, 2*looseCap, time.Hour/4)
			s.Network.HostRate = 4 // The gateways hold far more than they can send.
			for _, g := range s.Provider.Running {
				g.IsUnstoppable = true
			}
			start := s.Now
			s.PartitionedUntil = start.Add(time.Hour)
			require.NoError(t, stopJob(s))
			s.requireEnd(expected)
			require.Less(t, s.Now.Sub(start), 2*wire.MaxAutonomy)
			require.NotEmpty(t, s.Provider.Running)
			require.Zero(t, s.measureRate(time.Minute))
		})
	}
}

func TestPauseAfterALossOfStateAwaitsTheForgottenGateways(t *testing.T) {
	for name, isUnstoppable := range map[string]bool{"unreachable": true, "stopped": false} {
		t.Run(name, func(t *testing.T) {
			s := startAutonomousJob(t, 2*looseCap, time.Hour/4)
			s.Network.HostRate = 4 // The gateways hold far more than they can send.
			for _, g := range s.Provider.Running {
				g.IsUnstoppable = isUnstoppable
			}
			start := s.Now
			s.PartitionedUntil = start.Add(time.Hour)
			s.RestoreBackup(map[string][]byte{})
			s.RunUntil(func() bool { return s.Machine != nil })
			require.NoError(t, s.Machine.PauseJob(s.id))
			s.RunFor(time.Second)
			s.requireEnd(paused)
			require.Equal(t, isUnstoppable, s.Now.Sub(start) > wire.MaxAutonomy)
			require.Zero(t, s.measureRate(time.Minute))
		})
	}
}

func TestOutageOfTheWorkStoreForfeitsNoGrant(t *testing.T) {
	s := startAutonomousJob(t, 2*looseCap, 0)
	s.IsWorkStoreReadOnly = true
	s.RunFor(10 * time.Minute)
	s.IsWorkStoreReadOnly = false
	s.requireEnd(done)
	require.Zero(t, s.CountEvents("gateway_lost"))
}
