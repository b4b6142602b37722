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

func TestJobIsPreemptedBeforeItsAdmissionOnlyUnderALargeCap(t *testing.T) {
	t.Parallel()
	startListing := func(maxCost units.Money) *scenario {
		s := &scenario{simulator: newSimulator(t, 1, buildProfile(func(region *profile.Region) {
			region.MaxVMs = 1
			region.VMMinimumBilling = time.Minute
		}))}
		s.data, s.spec = s.addDataset(8*units.GB, 20, maxCost)
		s.data.SegmentsPerStep = 0.2
		s.startJob(time.Second)
		return s
	}
	maxCost := units.Money(startListing(units.Dollar / 2).requireEnd(refused).RequiredCostNanodollars)
	startListing(maxCost).requireEnd(done)

	preemptListing := func(maxCost units.Money) (preemptionCount int) {
		s := startListing(maxCost)
		_, urgentSpec := s.addDataset(units.GB, 20, 10*units.Dollar)
		urgentSpec.HighPriority = true
		urgentID := s.submitJob(urgentSpec)
		s.RunFor(100 * time.Millisecond)
		require.Nil(t, s.Jobs[s.id].AdmittedPlan)
		preemptionCount = s.CountEvents("preempted")
		s.requireEnd(done)
		require.Equal(t, done, s.WaitForJob(urgentID).State)
		return preemptionCount
	}
	require.Zero(t, preemptListing(maxCost))
	require.Equal(t, 1, preemptListing(1000*units.Dollar))
}

// newSmallJobSimulator has an account-wide quota of 4 VMs, whose reserves are about as large as the cost of a 6 MB job.
func newSmallJobSimulator(t *testing.T) *simulator {
	s := newSimulator(t, 1, profiletest.Mesh{
		Names:      []string{"a", "b", "east", "relay"},
		Region:     profile.Region{MaxVMs: 2, VMEgress: 10, VMIngress: 16, VMPrice: 1.536},
		Link:       profile.Link{RatePerVM: 5, Price: 0.09, RTT: 10 * time.Millisecond},
		EditRegion: func(region *profile.Region) { region.Provider, region.ProviderMaxVMs = "cloud", 4 },
		EditLink: func(link *profile.Link) {
			if link.Dst == "relay" || link.Src == "relay" && link.Dst == "east" {
				link.Price = 0.02
			}
		},
	}.BuildProfile().Scale(0.002))
	s.Network.SourceQueueBytes = int64(1500 * units.KB)
	return s
}

func (s *simulator) submitSmallJob(source string, maxCostNanodollars int64, isHighPriority bool) string {
	data, spec := s.AddDataset(source, "east")
	for range 6 {
		data.AddObject(units.MB, 1, 1)
	}
	spec.MaxCostNanodollars = &maxCostNanodollars
	spec.HighPriority = isHighPriority
	return s.submitJob(spec)
}

func TestSmallJobsWhoseEndpointsFillTheAccountQuotaRestartOnce(t *testing.T) {
	t.Parallel()
	for _, isHighPriority := range []bool{false, true} {
		s := newSmallJobSimulator(t)
		for _, id := range []string{s.submitSmallJob("a", 590_000, false), s.submitSmallJob("b", 580_000, isHighPriority)} {
			require.Equal(t, done, s.WaitForJob(id).State, s.FormatEvents())
		}
		require.Equal(t, 1, s.CountEvents("preempted"), s.FormatEvents())
	}
}

func TestSmallJobGivesWayOnlyIfItsCapCoversTheReservesOfNewVMs(t *testing.T) {
	t.Parallel()
	s := newSmallJobSimulator(t)
	for _, id := range []string{s.submitSmallJob("a", 590_000, false), s.submitSmallJob("b", 405_000, false)} {
		require.Equal(t, done, s.WaitForJob(id).State, s.FormatEvents())
	}
}

func TestQueuedJobsLeaveTheReleasedVMToTheJobThatWaitsForItsRelay(t *testing.T) {
	t.Parallel()
	s := newSmallJobSimulator(t)
	var jobIDs []string
	for _, source := range []string{"a", "b", "a", "b"} {
		jobIDs = append(jobIDs, s.submitSmallJob(source, 590_000, false))
	}
	require.Equal(t, done, s.WaitForJob(jobIDs[0]).State)
	for _, id := range jobIDs[2:] {
		require.Nil(t, s.Jobs[id].AdmittedPlan, s.FormatEvents())
	}
	for _, id := range jobIDs[1:] {
		require.Equal(t, done, s.WaitForJob(id).State, s.FormatEvents())
	}
}

func TestJobKeepsItsVMsIfAnotherCannotGiveWayToTheSameUrgentJob(t *testing.T) {
	t.Parallel()
	s := newSimulator(t, 1, profiletest.Mesh{
		Names:  []string{"a", "b", "c", "d"},
		Region: profile.Region{MaxVMs: 1, VMEgress: 10, VMIngress: 16, VMPrice: 15, VMMinimumBilling: time.Minute},
		Link:   profile.Link{RatePerVM: 5, Price: 0.09, RTT: 10 * time.Millisecond},
	}.BuildProfile())
	buildSpec := func(source, destination string, objectCount int, maxCost units.Money) *hopcopyv1.JobSpec {
		data, spec := s.AddDataset(source, destination)
		for range objectCount {
			data.AddObject(250*units.MB, 1, 1)
		}
		spec.MaxCostNanodollars = new(int64(maxCost))
		return spec
	}
	tightSpec := buildSpec("a", "b", 120, 2*units.Dollar)
	tightSpec.MaxCostNanodollars = new(s.WaitForJob(s.submitJob(tightSpec)).RequiredCostNanodollars)
	tightID := s.submitJob(tightSpec)
	looseID := s.submitJob(buildSpec("c", "d", 20, 1000*units.Dollar))
	s.RunFor(2 * time.Second)
	urgentSpec := buildSpec("a", "d", 2, 1000*units.Dollar)
	urgentSpec.HighPriority = true
	urgentID := s.submitJob(urgentSpec)

	require.Equal(t, done, s.WaitForJob(looseID).State, s.FormatEvents())
	require.Zero(t, s.CountEvents("preempted"), s.FormatEvents())
	require.True(t, s.Jobs[tightID].State.IsActive(), s.FormatEvents())
	for _, id := range []string{tightID, urgentID} {
		require.Equal(t, done, s.WaitForJob(id).State, s.FormatEvents())
	}
}

func TestEarlierJobGivesWayIfTheNewestHolderCannotRestart(t *testing.T) {
	t.Parallel()
	s := newSimulator(t, 1, profiletest.Mesh{
		Names:  []string{"a", "b", "c", "d"},
		Region: profile.Region{MaxVMs: 1, VMEgress: 10, VMIngress: 16, VMPrice: 15, VMMinimumBilling: time.Minute},
		Link:   profile.Link{RatePerVM: 5, Price: 0.09, RTT: 10 * time.Millisecond},
		EditRegion: func(region *profile.Region) {
			if region.Name == "a" {
				region.MaxVMs = 2
			}
		},
	}.BuildProfile())
	buildSpec := func(destination string, objectCount int, maxCost units.Money) *hopcopyv1.JobSpec {
		data, spec := s.AddDataset("a", destination)
		for range objectCount {
			data.AddObject(250*units.MB, 1, 1)
		}
		spec.MaxCostNanodollars = new(int64(maxCost))
		spec.Strategy = "direct"
		return spec
	}
	tightSpec := buildSpec("c", 120, 2*units.Dollar)
	tightSpec.MaxCostNanodollars = new(s.WaitForJob(s.submitJob(tightSpec)).RequiredCostNanodollars)
	holderIDs := []string{s.submitJob(buildSpec("b", 240, 1000*units.Dollar)), s.submitJob(tightSpec)}
	s.RunFor(5 * time.Second)
	urgentSpec := buildSpec("d", 2, 1000*units.Dollar)
	urgentSpec.HighPriority = true
	urgentID := s.submitJob(urgentSpec)

	s.RunFor(20 * time.Second)
	require.Equal(t, done, s.Jobs[urgentID].State, s.FormatEvents())
	require.Equal(t, 1, s.CountEvents("preempted"), s.FormatEvents())
	require.True(t, hasEvent(s.Jobs[holderIDs[0]], "preempted"), s.FormatEvents())
	for _, id := range holderIDs {
		require.Equal(t, done, s.WaitForJob(id).State, s.FormatEvents())
	}
}

func hasEvent(job *hopcopyv1.Job, kind string) bool {
	return slices.ContainsFunc(job.Events, func(event *hopcopyv1.Event) bool { return event.Kind == kind })
}

func TestLongJobGivesWayToSmallJobsOncePerTimeSlice(t *testing.T) {
	const size = 2 * mainJobBytes
	s := newQuotaScenario(t, 1, 0)
	s.data, s.spec = s.addDataset(size, 200, computeCap(size, 10))
	s.startJob(5 * time.Second)
	submitSmallJob := func() string { return s.submitOtherJob(units.GB, func(*hopcopyv1.JobSpec) {}) }
	smallIDs := []string{submitSmallJob(), submitSmallJob()}
	s.RunFor(110 * time.Second)
	require.Zero(t, s.CountEvents("preempted"))
	for _, id := range smallIDs {
		require.Less(t, s.WaitForJob(id).ElapsedSeconds, 140.0, s.FormatEvents())
	}
	require.Equal(t, 1, s.CountEvents("preempted"))
	s.RunFor(5 * time.Second)
	require.InDelta(t, 120, s.WaitForJob(submitSmallJob()).ElapsedSeconds, 10, s.FormatEvents())
	s.requireEnd(done)
	require.EqualValues(t, size, s.data.SentBytes)
}
