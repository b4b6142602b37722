package machine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// The simulator checks at every step that the invoice, which includes each directive, is within the commitments.
func TestStatedCapPaysForLargeDestinationFilters(t *testing.T) {
	t.Parallel()
	s := newSimulator(t, 1, buildProfile(nil))
	_, spec := s.addDataset(10*units.MB, 2, units.Money(1))
	for _, destination := range spec.Destinations {
		for number := range 1000 {
			destination.Rules = append(destination.Rules, &hopcopyv1.FilterRule{Glob: fmt.Sprintf("/%0250d/", number)})
		}
	}
	id := s.submitJob(spec)
	job := s.WaitForJob(id)
	for range maxResumeCount {
		require.Equal(t, refused, job.State, job.Reason)
		spec.MaxCostNanodollars = new(job.RequiredCostNanodollars)
		id = s.submitJob(spec)
		if job = s.WaitForJob(id); job.State != refused {
			break
		}
	}
	require.Equal(t, done, job.State, job.Reason)
	filterCost := s.Profile.HighestPrice(profile.ControlRegion).ComputeCost(units.Bytes(spec.ComputeFilterSize()))
	require.Positive(t, filterCost)
	s.submitJob(spec)
	s.RunUntil(func() bool { return len(s.Provider.Running) > 0 })
	require.Greater(t, units.Money(s.Provider.Running[0].Launch.ControlAllowance), filterCost,
		"a gateway reads its assignment before it has a grant")
	require.LessOrEqual(t, s.Provider.ComputeBill(id), units.Money(job.SpentNanodollars))
}

func TestLeaderChangesDoNotSendDestinationFiltersAgain(t *testing.T) {
	s := newScenario(t, 100*units.GB, 2)
	s.spec.Destinations[0].Rules = []*hopcopyv1.FilterRule{{Glob: fmt.Sprintf("/%0250000d/", 1)}}
	s.startJob(5 * time.Second)
	sumControlBytes := func() (total units.Bytes) {
		for _, g := range s.Provider.Running {
			total += units.Bytes(g.GetLink(profile.ControlRegion).BilledBytes)
		}
		return total
	}
	previous := sumControlBytes()
	s.KillLeader(time.Second)
	s.RunFor(3 * time.Second)
	require.Greater(t, sumControlBytes(), previous)
	require.Less(t, sumControlBytes()-previous, units.Bytes(s.spec.ComputeFilterSize()))
	s.requireEnd(done)
}
