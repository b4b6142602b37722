package machine_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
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
