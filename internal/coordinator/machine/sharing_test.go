package machine_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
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
	s.startJob(30 * time.Second) // By then its gateway holds all the segments of its autonomy.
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

func TestRandomJobsOfAllPrioritiesEndWithinTheQuotas(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulator(t, seed, buildProfile(func(region *profile.Region) {
				region.MaxVMs, region.Provider, region.ProviderMaxVMs = 1+int(seed%3), "cloud", int(seed%2)*5
			}))
			s.PassesVMs = true
			s.ElectLeader()
			var ids []string
			for range 10 {
				if s.RunFor(s.DrawDuration(4 * time.Second)); len(ids) > 0 && s.Random.IntN(4) == 0 {
					_ = s.Machine.CancelJob(ids[s.Random.IntN(len(ids))]) // It may have ended.
				}
				ids = append(ids, submitRandomJob(s))
			}
			for _, id := range ids {
				job := s.WaitForJob(id)
				require.True(t, job.State == done || job.State == canceled || job.State == refused && job.Spec.HasFloor(),
					"%s is %s\n%s", id, job.State, s.FormatEvents())
				require.NotContains(t, job.Reason, "staged data")
			}
			require.Zero(t, s.Provider.OverLimitCount, s.FormatEvents())
		})
	}
}

func submitRandomJob(s *simulator) string {
	regions := []string{"source", "east", "west", "cheap"}
	s.Random.Shuffle(len(regions), func(a, b int) { regions[a], regions[b] = regions[b], regions[a] })
	data, spec := s.AddDataset(regions[0], regions[1:2+s.Random.IntN(2)]...)
	size := units.Bytes(1+s.Random.IntN(6)) * units.GB
	for range 20 {
		data.AddObject(size/20, 1, 1)
	}
	spec.MaxCostNanodollars = new(int64(computeCap(size, []float64{2.2, 10}[s.Random.IntN(2)])))
	spec.HighPriority = s.Random.IntN(4) == 0
	if s.Random.IntN(4) == 0 {
		spec.MinGbps = 0.2
	}
	return s.submitJob(spec)
}
