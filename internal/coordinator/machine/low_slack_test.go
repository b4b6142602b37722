package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

func TestSlowLimitRecordsDoNotThrottleAJobWithLittleSlack(t *testing.T) {
	const size = 500 * units.GB
	s := newCloudScenario(t, 1, nil)
	s.data, s.spec = s.addDataset(size, 125, computeCap(size, 1.016))
	s.spec.ReserveFraction = new(0.0)
	s.LimitRecordLatency = 2 * time.Second
	job := s.runJob(done)
	require.Less(t, job.ElapsedSeconds, 1.5*job.AdmittedPlan.DurationSeconds)
}

func TestIdleVMsOfALateOutageAreReleasedBeforeTheySpendTheSlack(t *testing.T) {
	const size = 2 * units.TB
	s := newCloudScenario(t, 1, nil)
	s.Conditions.Step = 250 * time.Millisecond
	s.data, s.spec = s.addDataset(size, 500, computeCap(size, 1.05))
	s.startJob(0)
	s.RunUntil(func() bool { return units.Bytes(s.data.SentBytes) > size/100*98 })
	for _, region := range s.Profile.Regions {
		s.Network.LinkFactors[profile.LinkKey{Src: "source", Dst: region.Name}] = 0
	}
	s.RunFor(4 * slowBoot)
	clear(s.Network.LinkFactors)
	s.requireEnd(done)
}
