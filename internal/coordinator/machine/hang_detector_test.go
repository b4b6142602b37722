package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// startHungListing returns a job whose source gateway reports, but lists nothing.
func startHungListing(t *testing.T, retryForSeconds *float64) *scenario {
	s := newScenario(t, 10*units.GB, 10)
	s.Timeout = time.Hour
	s.spec.RetryForSeconds = retryForSeconds
	s.data.SegmentsPerStep = 0
	s.startJob(time.Second)
	return s
}

func TestHungJobPausesAndResumes(t *testing.T) {
	for expected, retryForSeconds := range map[time.Duration]*float64{
		20 * time.Minute: new(1200.0), 2 * time.Minute: new(120.0), time.Minute: new(1.0),
	} {
		t.Run(expected.String(), func(t *testing.T) {
			s := startHungListing(t, retryForSeconds)
			job := s.requireEnd(paused)
			assert.Contains(t, job.Reason, "no gateway has started a store request")
			assert.InDelta(t, expected.Seconds(), job.ElapsedSeconds, 5)

			s.data.SegmentsPerStep = 50
			s.runJob(done)
		})
	}
}

func TestHungJobContinuesOnNewGateways(t *testing.T) {
	s := startHungListing(t, nil)
	s.RunUntil(func() bool { return s.CountEvents("waiting") > 0 })
	assert.InDelta(t, 15*60, s.Jobs[s.id].ElapsedSeconds, 5)
	s.RunUntil(func() bool { return s.CountEvents("released") > 0 })
	assert.Less(t, s.Jobs[s.id].ElapsedSeconds, 16*60.0)
	assert.Equal(t, "stall", s.Jobs[s.id].Wait.GetCause().Name())
	s.data.SegmentsPerStep = 50
	s.requireEnd(done)
}

func TestStoreRequestsWithoutProgressAreNoHang(t *testing.T) {
	s := startHungListing(t, new(60.0))
	for range 5 {
		s.RunFor(50 * time.Second)
		s.Provider.ListRunning("east")[0].Counters.RequestCount++
	}
	s.data.SegmentsPerStep = 50
	s.requireEnd(done)
}

func TestHungCopyKeepsOneVMPerRegion(t *testing.T) {
	s := newScenario(t, 100*units.GB, 4)
	s.startJob(3 * time.Second)
	assert.Greater(t, len(s.Provider.ListRunning("source")), 1)
	s.data.IsStalled = true
	s.RunFor(4 * time.Minute)
	assert.Empty(t, s.Jobs[s.id].Reason)
	assert.Len(t, s.Provider.ListRunning("source"), 1)
	s.data.IsStalled = false
	s.requireEnd(done)
}
