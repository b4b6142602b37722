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

const relayedJobBytes = 50 * units.GB

func (s *scenario) requireWaitForCheapRelay() {
	s.RunFor(6 * time.Second)
	require.Equal(s.t, running, s.Jobs[s.id].State)
	require.Contains(s.t, s.Jobs[s.id].Reason, "waiting for a VM in cheap")
}

func TestJobWaitsForACheapRelayThatAnotherJobHasTaken(t *testing.T) {
	s := newScenario(t, relayedJobBytes, 1.1)
	s.startJob(5 * time.Second)
	data, spec := s.AddDataset("cheap", "spare")
	data.SegmentsPerStep = 50
	for range 200 {
		data.AddObject(100*units.MB, 1, 1)
	}
	spec.MaxCostNanodollars = new(int64(100 * units.Dollar))
	spec.HighPriority = true
	otherID := s.submitJob(spec)
	s.RunFor(3 * time.Second)
	s.requireWaitForCheapRelay()
	require.Equal(t, done, s.WaitForJob(otherID).State)
	s.requireEnd(done)
}

func TestJobWaitsForThePoolHostsOfACheapRelay(t *testing.T) {
	s := newScenario(t, relayedJobBytes, 1.1)
	hosts := map[string]int{"source": 4, "east": 4, "west": 4, "cheap": 4}
	s.Machine.HandleCapacity(hosts)
	s.startJob(5 * time.Second)
	for _, g := range s.Provider.ListRunning("cheap") {
		g.Terminate()
	}
	s.Machine.HandleCapacity(map[string]int{"source": 4, "east": 4, "west": 4})
	s.requireWaitForCheapRelay()
	s.Machine.HandleCapacity(hosts)
	s.requireEnd(done)
}

func TestResumedJobWaitsForThePoolHostsOfACheapRelay(t *testing.T) {
	s := newScenario(t, relayedJobBytes, 1.1)
	hosts := map[string]int{"source": 4, "east": 4, "west": 4, "cheap": 4}
	s.Machine.HandleCapacity(hosts)
	s.startJob(5 * time.Second)
	require.NoError(t, s.Machine.PauseJob(s.id))
	s.requireEnd(paused)
	s.Machine.HandleCapacity(map[string]int{"source": 4, "east": 4, "west": 4})
	require.NoError(t, s.Machine.ResumeJob(s.id, nil))
	s.requireWaitForCheapRelay()
	s.Machine.HandleCapacity(hosts)
	s.requireEnd(done)
}

func TestJobWaitsForACheapRelayUnderTheAccountQuota(t *testing.T) {
	s := newQuotaScenario(t, 1, 5)
	s.data, s.spec = s.addDataset(relayedJobBytes, 200, computeCap(relayedJobBytes, 1.1))
	s.spec.RetryForSeconds = new(600.0)
	otherID := s.submitDirectJob(50*units.GB, "fast", "spare")
	s.RunFor(5 * time.Second)
	s.startJob(15 * time.Second)
	for range 5 {
		s.requireWaitForCheapRelay()
	}
	require.Zero(t, s.data.SentBytes, "sent on routes that the cap does not cover")
	require.Equal(t, done, s.WaitForJob(otherID).State)
	s.RunFor(5 * time.Second)
	require.Len(t, s.Provider.ListRunning("cheap"), 1)
	s.requireEnd(done)
}

func TestJobsWhoseEndpointsFillTheAccountQuotaRunInTurn(t *testing.T) {
	s := newQuotaScenario(t, 4, 6)
	var jobIDs []string
	for range 2 {
		data, spec := s.addDataset(relayedJobBytes, 200, computeCap(relayedJobBytes, 1.3))
		data.SegmentsPerStep = 2
		spec.RetryForSeconds = new(600.0)
		jobIDs = append(jobIDs, s.submitJob(spec))
	}
	for _, id := range jobIDs {
		require.Equal(t, done, s.WaitForJob(id).State)
	}
}

// runJobWithPreemptedRelay runs a job that costs about $0.062 directly, and loses its cheap relay to another job.
func runJobWithPreemptedRelay(t *testing.T, maxCost units.Money) *hopcopyv1.Job {
	s := newSimulator(t, 1, profiletest.Mesh{
		Names:  []string{"source", "east", "relay", "urgent"},
		Region: profile.Region{MaxVMs: 1, VMEgress: 10, VMIngress: 16, VMPrice: 0.075},
		Link:   profile.Link{RatePerVM: 0.1, Price: 0.12, RTT: 50 * time.Millisecond},
		EditLink: func(link *profile.Link) {
			if link.Src == "source" && link.Dst == "relay" || link.Src == "relay" && link.Dst == "east" {
				link.Price = 0.02
			}
		},
	}.BuildProfile())
	s.Network.SourceQueueBytes = int64(60 * units.MB)
	data, spec := s.AddDataset("source", "east")
	urgentData, urgentSpec := s.AddDataset("urgent", "relay")
	data.SegmentsPerStep = 50
	urgentData.SegmentsPerStep = 50
	for range 100 {
		data.AddObject(5*units.MB, 1, 1)
		urgentData.AddObject(10*units.MB, 1, 1)
	}
	spec.MaxCostNanodollars = new(int64(maxCost))
	spec.RetryForSeconds = new(600.0)
	urgentSpec.MaxCostNanodollars = new(int64(10 * units.Dollar))
	urgentSpec.HighPriority = true
	urgentSpec.Strategy = "direct"
	id := s.submitJob(spec)
	s.RunFor(time.Second)
	s.submitJob(urgentSpec)
	return s.WaitForJob(id)
}

func TestJobWaitsForItsRelayInsteadOfTakingADirectPlanAboveItsCap(t *testing.T) {
	t.Parallel()
	for _, maxCost := range []units.Money{units.Dollar * 54 / 1000, units.Dollar * 60 / 1000} {
		require.Equal(t, done, runJobWithPreemptedRelay(t, maxCost).State, "maxCost=%v", maxCost)
	}
}
