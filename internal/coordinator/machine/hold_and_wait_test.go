package machine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
)

func TestJobsThatWaitForEachOthersRelayRunInTurn(t *testing.T) {
	cheapLinks := [][2]string{{"a", "b"}, {"b", "east"}, {"b", "a"}, {"a", "west"}}
	s := newSimulator(t, 1, profiletest.Mesh{
		Names:  []string{"a", "b", "east", "west"},
		Region: profile.Region{MaxVMs: 1, VMEgress: 10, VMIngress: 16, VMPrice: 1.5},
		Link:   profile.Link{RatePerVM: 2, Price: 0.12, RTT: 50 * time.Millisecond},
		EditLink: func(link *profile.Link) {
			if slices.Contains(cheapLinks, [2]string{link.Src, link.Dst}) {
				link.Price = 0.02
			}
		},
	}.BuildProfile())
	submitRelayedJob := func(source, destination string) string {
		data, spec := s.AddDataset(source, destination)
		data.SegmentsPerStep = 50
		for range 100 {
			data.AddObject(100*units.MB, 1, 1)
		}
		// 10 GB cost $0.40 through the relay, and $1.20 directly.
		spec.MaxCostNanodollars = new(int64(units.Dollar * 8 / 10))
		return s.submitJob(spec)
	}
	require.Equal(t, done, s.WaitForJob(submitRelayedJob("a", "east")).State)
	require.Equal(t, done, s.WaitForJob(submitRelayedJob("b", "west")).State)
	firstID, secondID := submitRelayedJob("a", "east"), submitRelayedJob("b", "west")
	require.Equal(t, done, s.WaitForJob(firstID).State)
	require.Equal(t, done, s.WaitForJob(secondID).State)
	require.Zero(t, s.Provider.OverLimitCount)
}

// submitDirectJob submits a job of size from the first region to the second, under a loose cap.
func (s *scenario) submitDirectJob(size units.Bytes, source, destination string) string {
	data, spec := s.AddDataset(source, destination)
	data.SegmentsPerStep = 50
	for range 100 {
		data.AddObject(size/100, 1, 1)
	}
	spec.MaxCostNanodollars = new(int64(computeCap(size, 10)))
	spec.Strategy = "direct"
	return s.submitJob(spec)
}

func TestJobThatLosesAnEndpointToAnotherJobQueues(t *testing.T) {
	s := newQuotaScenario(t, 2, 0)
	s.spec.Strategy = "direct"
	s.spec.RetryForSeconds = new(60.0)
	otherID := s.submitDirectJob(200*units.GB, "cheap", "east")
	s.RunFor(5 * time.Second)
	s.startJob(10 * time.Second)
	s.Machine.HandleCapacity(map[string]int{"source": 2, "west": 2, "cheap": 2, "east": 1})
	s.killGateways(s.id, "east")
	s.RunFor(20 * time.Second)
	bill := s.Provider.ComputeBill(s.id)
	s.RunFor(90 * time.Second)
	require.Equal(t, running, s.Jobs[otherID].State)
	require.Equal(t, bill, s.Provider.ComputeBill(s.id), "a queued job costs nothing")
	s.requireEnd(done)
}

func (s *scenario) killGateways(jobID, region string) {
	for _, vm := range s.Provider.ListRunning(region) {
		if vm.Launch.JobId == jobID {
			vm.Terminate()
		}
	}
}

func TestJobThatCannotYieldReplacesItsGatewayBeforeAnUrgentJob(t *testing.T) {
	s := newQuotaScenario(t, 1, 0)
	s.Profile = s.Profile.EditRegions(func(region *profile.Region) { region.VMMinimumBilling = 10 * time.Minute })
	s.ElectLeader()
	s.spec.MaxCostNanodollars = new(int64(computeCap(mainJobBytes, 1.07)))
	s.startJob(5 * time.Second)
	s.submitOtherJob(units.GB, func(spec *hopcopyv1.JobSpec) { spec.HighPriority, spec.Strategy = true, "direct" })
	s.RunFor(5 * time.Second)
	s.killGateways(s.id, "source")
	s.RunFor(15 * time.Second)
	require.Zero(t, s.CountEvents("preempted"))
	require.Len(t, s.Provider.ListRunning("source"), 1)
}

func TestLaterJobsTakeNoVMFromAnAdmittedDeadline(t *testing.T) {
	for name, isHigh := range map[string]bool{"ordinary": false, "high priority": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 170*units.GB, 10)
			s.spec.DeadlineSeconds = 46
			s.startJob(5 * time.Second)
			require.Len(t, s.Provider.ListRunning("source"), 4)
			var otherIDs []string
			for range 2 {
				otherIDs = append(otherIDs,
					s.submitOtherJob(50*units.GB, func(spec *hopcopyv1.JobSpec) { spec.HighPriority = isHigh }))
			}
			require.Less(t, s.requireEnd(done).ElapsedSeconds, s.spec.DeadlineSeconds)
			for _, id := range otherIDs {
				require.Equal(t, done, s.WaitForJob(id).State)
			}
		})
	}
}

func TestJobWithADeadlineKeepsTheVMOfItsLastCheck(t *testing.T) {
	s := newQuotaScenario(t, 1, 0)
	s.data, s.spec = s.addDataset(10*units.GB, 200, computeCap(10*units.GB, 10))
	for _, object := range s.data.Objects {
		object.VerifiedMask = 0b01
	}
	s.spec.Strategy = "direct"
	s.spec.DeadlineSeconds = 90
	s.startJob(10 * time.Second)
	require.Empty(t, s.Provider.ListRunning("east"))
	otherID := s.submitDirectJob(100*units.GB, "cheap", "east")
	require.Less(t, s.requireEnd(done).ElapsedSeconds, s.spec.DeadlineSeconds)
	require.Equal(t, done, s.WaitForJob(otherID).State)
}

func TestDeadlineThatPassesDuringAListingIsReported(t *testing.T) {
	s := newScenario(t, 10*units.GB, 10)
	s.spec.DeadlineSeconds = 60
	s.startJob(3 * time.Second)
	require.NoError(t, s.Machine.PauseJob(s.id))
	s.requireEnd(paused)
	s.data.SegmentsPerStep = 0.05
	require.NoError(t, s.Machine.ResumeJob(s.id, nil))
	s.RunFor(70 * time.Second)
	require.Equal(t, hopcopyv1.JobState_JOB_STATE_LISTING, s.Jobs[s.id].State)
	require.Equal(t, 1, s.CountEvents("floor_missed"))
}

func TestQueuedJobReservesNoRelayOfTheJobThatItWaitsFor(t *testing.T) {
	t.Parallel()
	s := newSimulator(t, 1, profiletest.Mesh{
		Names:  []string{"a", "b", "c", "urgent", "relay"},
		Region: profile.Region{MaxVMs: 1, VMEgress: 10, VMIngress: 16, VMPrice: 1.5},
		Link:   profile.Link{RatePerVM: 2, Price: 0.12, RTT: 50 * time.Millisecond},
		EditLink: func(link *profile.Link) {
			if slices.Contains([][2]string{{"a", "relay"}, {"b", "relay"}, {"relay", "c"}}, [2]string{link.Src, link.Dst}) {
				link.Price = 0.02
			}
		},
	}.BuildProfile())
	submitCopy := func(source, destination string, maxCost units.Money, isHighPriority bool) string {
		data, spec := s.AddDataset(source, destination)
		data.SegmentsPerStep = 50
		for range 100 {
			data.AddObject(100*units.MB, 1, 1)
		}
		spec.MaxCostNanodollars = new(int64(maxCost))
		spec.HighPriority = isHighPriority
		if isHighPriority {
			spec.Strategy = "direct"
		}
		return s.submitJob(spec)
	}
	// 10 GB cost $0.40 through the relay, and $1.20 directly.
	firstID := submitCopy("a", "c", units.Dollar*8/10, false)
	s.RunFor(5 * time.Second)
	secondID := submitCopy("b", "c", units.Dollar*8/10, false)
	submitCopy("a", "urgent", 10*units.Dollar, true)
	require.Equal(t, done, s.WaitForJob(secondID).State, s.FormatEvents())
	require.Equal(t, done, s.WaitForJob(firstID).State)
}
