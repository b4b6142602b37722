package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

// submitRangeJob starts a job for directories of the scenario's destinations.
func (s *scenario) submitRangeJob(directories ...string) string {
	_, spec := s.addDataset(10*units.GB, 10, units.Money(s.spec.GetMaxCostNanodollars()))
	spec.Destinations, spec.Selection = s.spec.Destinations, &hopcopyv1.Selection{Directories: directories}
	return s.submitJob(spec)
}

func (s *scenario) requireWait(id, ownerID string) {
	s.t.Helper()
	require.Equal(s.t, ownerID, s.Jobs[id].AwaitedJobId)
	require.Equal(s.t, hopcopyv1.JobState_JOB_STATE_LISTING, s.Jobs[id].State)
	require.Contains(s.t, s.Jobs[id].Reason, ownerID)
	require.Zero(s.t, s.Provider.ComputeBill(id))
}

func TestOverlappingJobsWaitInSubmitOrderWithoutAVM(t *testing.T) {
	s := newScenario(t, 10*units.GB, 2)
	first, disjoint := s.submitRangeJob("a/"), s.submitRangeJob("b/")
	inner, root, last := s.submitRangeJob("a/lane/"), s.submitJob(s.spec), s.submitRangeJob("c/")
	require.NoError(t, s.Machine.PauseJob(first))
	require.Equal(t, hopcopyv1.JobState_JOB_STATE_DONE, s.WaitForJob(disjoint).State)
	s.KillLeader(time.Second)
	s.RunFor(10 * time.Minute) // This is longer than a job waits out an outage.
	s.requireWait(inner, first)
	require.Contains(t, s.Jobs[inner].Reason, "is paused")
	s.requireWait(root, inner)
	s.requireWait(last, root)

	require.NoError(t, s.Machine.CancelJob(inner))
	require.Equal(t, hopcopyv1.JobState_JOB_STATE_CANCELED, s.WaitForJob(inner).State)
	require.Zero(t, s.Provider.ComputeBill(inner))
	s.RunFor(time.Second)
	s.requireWait(root, first)

	require.NoError(t, s.Machine.ResumeJob(first, nil))
	require.Equal(t, hopcopyv1.JobState_JOB_STATE_DONE, s.WaitForJob(last).State)
	for _, pair := range [][2]string{{first, root}, {root, last}} {
		earlier, later := s.Jobs[pair[0]], s.Jobs[pair[1]]
		require.Equal(t, hopcopyv1.JobState_JOB_STATE_DONE, earlier.State)
		require.Empty(t, later.AwaitedJobId)
		endTime := earlier.SubmitTime.AsTime().Add(units.ConvertSeconds(earlier.ElapsedSeconds))
		require.WithinRange(t, later.GetStartTime().AsTime(), endTime.Add(-time.Microsecond), endTime.Add(time.Second))
	}
}

func TestRepeatedSubmitAttachesOnlyToTheJobWithTheSameDirectories(t *testing.T) {
	s := newScenario(t, 10*units.GB, 2)
	submitJob := func(directories ...string) string {
		s.spec.Selection = &hopcopyv1.Selection{Directories: directories}
		return s.submitJob(s.spec)
	}
	id := submitJob("a/")
	require.Equal(t, id, submitJob("a/"))
	require.NotEqual(t, id, submitJob("a/", "b/"))
	require.NotEqual(t, id, submitJob())
}
