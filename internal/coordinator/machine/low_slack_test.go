package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// measureSlowdownByLimitRecords returns the duration of a job with little slack, as a multiple of its plan.
func measureSlowdownByLimitRecords(t *testing.T) float64 {
	const size = 500 * units.GB
	s := newCloudScenario(t, 1, nil)
	s.data, s.spec = s.addDataset(size, 125, computeCap(size, 1.016))
	s.spec.ReserveFraction = new(0.0)
	s.LimitRecordLatency = 2 * time.Second
	job := s.runJob(done)
	return job.ElapsedSeconds / job.AdmittedPlan.DurationSeconds
}

func TestSlowLimitRecordsDoNotThrottleAJobWithLittleSlack(t *testing.T) {
	require.Less(t, measureSlowdownByLimitRecords(t), 1.5)
}

func TestKnownBug521SlowLimitRecordsDelayAJobByOverAQuarter(t *testing.T) {
	require.GreaterOrEqual(t, measureSlowdownByLimitRecords(t), 1.25)
}

// runLateOutage cuts off the source of an almost finished job for four boots, and returns its fleet size before that.
func runLateOutage(t *testing.T) (_ *scenario, fleetSize int) {
	const size = 2 * units.TB
	s := newCloudScenario(t, 1, nil)
	s.Conditions.Step = 250 * time.Millisecond
	s.data, s.spec = s.addDataset(size, 500, computeCap(size, 1.05))
	s.startJob(0)
	s.RunUntil(func() bool { return units.Bytes(s.data.SentBytes) > size/100*98 })
	for _, region := range s.Profile.Regions {
		s.Network.LinkFactors[profile.LinkKey{Src: "source", Dst: region.Name}] = 0
	}
	fleetSize = len(s.Provider.Running)
	s.RunFor(4 * slowBoot)
	return s, fleetSize
}

func TestKnownBug521LateOutagePausesAJob(t *testing.T) {
	s, _ := runLateOutage(t)
	clear(s.Network.LinkFactors)
	s.requireEnd(paused)
}

func TestIdleVMsOfALateOutageAreReleasedBeforeTheySpendTheSlack(t *testing.T) {
	s, fleetSize := runLateOutage(t)
	require.True(t, s.Jobs[s.id].State.IsActive(), s.FormatEvents())
	require.Less(t, len(s.Provider.Running), fleetSize/2+1, s.FormatEvents())
}

func TestKnownBug521RequiredCostOmitsTheResendsOfRetries(t *testing.T) {
	const size = 20 * units.GB
	s := newScenario(t, size, 1.3)
	s.Conditions.Step, s.Timeout = 100*time.Millisecond, time.Hour
	s.spec.RetryForSeconds = new(1800.0)
	s.startJob(0)
	s.RunUntil(func() bool { return units.Bytes(s.data.SentBytes) > size/2 })
	s.data.OutageMask = 0b110
	require.NoError(t, s.Machine.ResumeJob(s.id, new(s.requireEnd(paused).RequiredCostNanodollars)))
	s.RunFor(28 * time.Minute)
	s.data.OutageMask = 0
	require.Contains(t, s.requireEnd(paused).Reason, "does not fit the cap")
}
