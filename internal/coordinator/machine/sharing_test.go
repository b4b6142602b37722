package machine_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

// submitOtherJob submits a second job of size under a loose cap, after editSpec has changed it.
func (s *scenario) submitOtherJob(size units.Bytes, editSpec func(*hopcopyv1.JobSpec)) string {
	_, spec := s.addDataset(size, 50, computeCap(size, 10))
	editSpec(spec)
	return s.submitJob(spec)
}

func TestOrdinaryJobsShareTheVMs(t *testing.T) {
	s := newCloudScenario(t, looseCap, nil)
	s.startSteadyJob()
	otherID := s.submitOtherJob(longJobBytes, func(*hopcopyv1.JobSpec) {})
	s.RunFor(8 * slowBoot)
	for _, id := range []string{s.id, otherID} {
		assert.InEpsilon(t, float64(fastestRate/2), s.Activities[id].ThroughputGbps, 0.1)
	}
	assert.Zero(t, s.Provider.OverLimitCount)
}

func TestHighPriorityJobTakesAtMostOneBootLongerThanAlone(t *testing.T) {
	s := newCloudScenario(t, looseCap, nil)
	runUrgentJob := func() float64 {
		job := s.WaitForJob(s.submitOtherJob(50*units.GB, func(spec *hopcopyv1.JobSpec) { spec.HighPriority = true }))
		require.Equal(t, done, job.State)
		return job.ElapsedSeconds
	}
	isolatedSeconds := runUrgentJob()
	rate := s.startSteadyJob()
	assert.Less(t, runUrgentJob(), isolatedSeconds+slowBoot.Seconds())
	s.requireRateAfter(slowBoot+2*recoveryTime, rate)
}

func TestSecondDeadlineIsRefusedAtOnceIfTheFirstNeedsTheVMs(t *testing.T) {
	for _, delay := range []time.Duration{0, 5 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			const size = 170 * units.GB
			s := newScenario(t, size, 10)
			s.spec.DeadlineSeconds = 60
			s.startJob(delay)
			other := s.WaitForJob(s.submitOtherJob(size, func(spec *hopcopyv1.JobSpec) { spec.DeadlineSeconds = 60 }))
			jobs := []*hopcopyv1.Job{s.WaitForJob(s.id), other}
			slices.SortFunc(jobs, func(a, b *hopcopyv1.Job) int { return cmp.Compare(a.State, b.State) })
			require.Equal(t, []hopcopyv1.JobState{done, refused}, []hopcopyv1.JobState{jobs[0].State, jobs[1].State})
			assert.Less(t, jobs[0].ElapsedSeconds, 60.0)
			assert.Less(t, jobs[1].ElapsedSeconds, 2.0)
			assert.Contains(t, jobs[1].Reason, "job "+jobs[0].Id+" holds")
		})
	}
}

func TestQueuedJobsCauseABoundedRateOfWrites(t *testing.T) {
	const queuedCount, duration = 200, 20 * time.Second
	s := newQuotaScenario(t, 1, 0)
	s.startJob(5 * time.Second)
	countWrites := func() int64 {
		startCount := s.WriteCount
		s.RunFor(duration)
		return s.WriteCount - startCount
	}
	writeCount := countWrites()
	for range queuedCount {
		s.submitOtherJob(units.GB, func(*hopcopyv1.JobSpec) {})
	}
	s.RunFor(time.Second)
	// Each job is refreshed once, which writes its record and its progress. The running job's writes vary a little.
	require.InDelta(t, writeCount+2*queuedCount, countWrites(), queuedCount/4)
	require.Len(t, s.Provider.UsedIDs, len(s.Provider.Running))
}
