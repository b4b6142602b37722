package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
)

const floorDeadlineSeconds = 64

// startBesidePausedJob starts a job whose deadline needs both VMs of its source region. An older job with
// pausedDeadlineSeconds is paused.
func startBesidePausedJob(t *testing.T, pausedDeadlineSeconds float64) (s *simulator, id, pausedID string) {
	t.Parallel()
	s = newSimulator(t, 1, profiletest.Mesh{
		Names:  []string{"source", "east"},
		Region: profile.Region{MaxVMs: 2, VMEgress: 10, VMIngress: 16, VMPrice: 1.5},
		Link:   profile.Link{RatePerVM: 5, Price: 0.09, RTT: 10 * time.Millisecond},
	}.BuildProfile())
	submitJob := func(deadlineSeconds float64) string {
		data, spec := s.AddDataset("source", "east")
		for range 240 {
			data.AddObject(250*units.MB, 1, 1)
		}
		spec.MaxCostNanodollars = new(int64(100 * units.Dollar))
		spec.DeadlineSeconds = deadlineSeconds
		id := s.submitJob(spec)
		s.RunFor(3 * time.Second)
		return id
	}
	pausedID = submitJob(pausedDeadlineSeconds)
	require.NoError(t, s.Machine.PauseJob(pausedID))
	require.Equal(t, paused, s.WaitForJob(pausedID).State)
	return s, submitJob(floorDeadlineSeconds), pausedID
}

func (s *simulator) requireDeadlineMet(id, otherID string) {
	job := s.WaitForJob(id)
	require.Equal(s.t, done, job.State, s.FormatEvents())
	require.LessOrEqual(s.t, job.ElapsedSeconds, float64(floorDeadlineSeconds), s.FormatEvents())
	require.Equal(s.t, done, s.WaitForJob(otherID).State, s.FormatEvents())
}

func TestResumedJobWithADeadlineTakesNoVMFromAnother(t *testing.T) {
	s, id, pausedID := startBesidePausedJob(t, time.Hour.Seconds())
	require.NoError(t, s.Machine.ResumeJob(pausedID, nil))
	s.requireDeadlineMet(id, pausedID)
}

func TestJobWithADeadlineGetsItsVMsBackAfterAStateLoss(t *testing.T) {
	s, id, pausedID := startBesidePausedJob(t, 0)
	require.NoError(t, s.Machine.ResumeJob(pausedID, nil))
	s.RunFor(time.Second)
	for _, region := range []string{"source", "east"} {
		for _, g := range s.Provider.ListRunning(region) {
			g.Terminate()
		}
	}
	s.RestoreBackup(map[string][]byte{})
	s.requireDeadlineMet(id, pausedID)
}

func TestDeadlineIsMetAlthoughOrphanedVMsFillTheQuotaAfterAStateLoss(t *testing.T) {
	s, id, pausedID := startBesidePausedJob(t, 0)
	require.NoError(t, s.Machine.ResumeJob(pausedID, nil))
	s.RunFor(time.Second)
	require.Zero(t, s.Provider.OverLimitCount)
	s.RestoreBackup(map[string][]byte{})
	s.requireDeadlineMet(id, pausedID)
	require.Positive(t, s.Provider.OverLimitCount)
	require.Zero(t, s.CountEvents("floor_missed"), s.FormatEvents())
}

func TestOneOfTwoConcurrentDeadlinesThatNeedTheSameVMsIsRefused(t *testing.T) {
	t.Parallel()
	s := newSimulator(t, 1, profiletest.Mesh{
		Names:  []string{"source", "east", "west"},
		Region: profile.Region{MaxVMs: 3, VMEgress: 5, VMIngress: 16, VMPrice: 1.5},
		Link:   profile.Link{RatePerVM: 5, Price: 0.09, RTT: 10 * time.Millisecond},
	}.BuildProfile())
	s.Conditions.SolveTime = 500 * time.Millisecond
	var jobIDs []string
	for _, destination := range []string{"east", "west"} {
		data, spec := s.AddDataset("source", destination)
		for range 240 {
			data.AddObject(250*units.MB, 1, 1)
		}
		spec.DeadlineSeconds = floorDeadlineSeconds
		jobIDs = append(jobIDs, s.submitJob(spec))
	}
	states := []hopcopyv1.JobState{s.WaitForJob(jobIDs[0]).State, s.WaitForJob(jobIDs[1]).State}
	require.ElementsMatch(t, []hopcopyv1.JobState{done, refused}, states, s.FormatEvents())
	require.Zero(t, s.CountEvents("floor_missed"), s.FormatEvents())
}

func TestOrdinaryJobRentsTheVMThatAnIdleFloorReleased(t *testing.T) {
	t.Parallel()
	s := newSimulator(t, 1, profiletest.Mesh{
		Names:  []string{"source", "east", "west"},
		Region: profile.Region{MaxVMs: 2, VMEgress: 10, VMIngress: 16, VMPrice: 1.5},
		Link:   profile.Link{RatePerVM: 5, Price: 0.09, RTT: 10 * time.Millisecond},
	}.BuildProfile())
	data, spec := s.AddDataset("source", "east")
	for range 240 {
		data.AddObject(250*units.MB, 1, 1)
	}
	spec.MaxCostNanodollars = new(int64(100 * units.Dollar))
	spec.DeadlineSeconds = floorDeadlineSeconds
	spec.RetryForSeconds = new((10 * time.Hour).Seconds())
	floorID := s.submitJob(spec)
	s.RunFor(10 * time.Second)
	require.Len(t, s.Provider.ListRunning("source"), 2)
	data.IsStalled = true
	s.RunUntil(func() bool { return len(s.Provider.ListRunning("source")) == 1 })

	data, spec = s.AddDataset("source", "west")
	data.AddObject(units.MB, 1, 1)
	spec.MaxCostNanodollars = new(int64(units.Dollar))
	id := s.submitJob(spec)
	s.RunFor(2 * time.Minute)
	require.Equal(t, done, s.Jobs[id].State, s.Jobs[id].Reason)
	require.True(t, s.Jobs[floorID].State.IsActive())
}
