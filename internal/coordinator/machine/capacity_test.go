package machine_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
	"github.com/hopcopy/hopcopy/internal/provision"
)

func TestPlanAvoidsReportedVMsOnlyIfTheyStayUnavailable(t *testing.T) {
	for shortage, expectedRelayCount := range map[time.Duration]int{time.Second: 2, 6 * time.Second: 0} {
		t.Run(shortage.String(), func(t *testing.T) {
			s := newScenario(t, 100*units.GB, 3)
			s.Machine.HandleCapacity(map[string]int{"source": 2, "east": 2, "west": 2, "cheap": 2})
			s.Provider.StartErrors["cheap"] = provision.ErrNoCapacity
			s.startJob(0)
			s.RunUntil(func() bool { return s.CountEvents("planned") > 0 })
			s.RunFor(shortage)
			clear(s.Provider.StartErrors)
			s.RunFor(2 * time.Second)
			require.Len(t, s.Provider.ListRunning("cheap"), expectedRelayCount)
			require.NotContains(t, s.requireEnd(done).AdmittedPlan.Vms, "fast")
		})
	}
}

func TestRegionIsUsedFullyOnceAVMStartsThereAgain(t *testing.T) {
	s := newScenario(t, 10*mainJobBytes, looseCap)
	s.startJob(5 * time.Second)
	vmCount := len(s.Provider.ListRunning("source"))
	require.Greater(t, vmCount, 1)
	s.Provider.StartErrors["source"] = errors.New("the region is unreachable")
	for _, g := range s.Provider.ListRunning("source") {
		g.Terminate()
	}
	s.RunFor(12 * time.Second)
	clear(s.Provider.StartErrors)
	s.RunUntil(func() bool { return len(s.Provider.ListRunning("source")) > 0 })
	s.RunFor(5 * time.Second)
	require.Len(t, s.Provider.ListRunning("source"), vmCount)
}

func TestShortageAtADestinationDoesNotPauseAJobThatFitsItsCapOnlyWithAllVMs(t *testing.T) {
	t.Parallel()
	network := profiletest.Mesh{
		Names:  []string{"source", "east", "west"},
		Region: profile.Region{MaxVMs: 8, VMEgress: 16, VMIngress: 8, VMPrice: 36},
		Link:   profile.Link{RatePerVM: 8, Price: 0.01, RTT: 40 * time.Millisecond},
		EditRegion: func(region *profile.Region) {
			if region.Name == "east" {
				region.VMIngress = 1
			}
		},
	}.BuildProfile()
	s := &scenario{simulator: newSimulator(t, 1, network)}
	// A GB costs $0.12 with 8 VMs in east, and $0.26 with one.
	s.data, s.spec = s.addDataset(400*units.GB, 500, 70*units.Dollar)
	s.startJob(10 * time.Second)
	require.Len(t, s.Provider.ListRunning("east"), 8)
	s.Provider.StartErrors["east"] = provision.ErrNoCapacity
	for _, g := range s.Provider.ListRunning("east")[1:] {
		g.Terminate()
	}
	s.RunFor(20 * time.Second)
	clear(s.Provider.StartErrors)
	s.Timeout = time.Hour
	s.requireEnd(done)
}
