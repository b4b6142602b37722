package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

func TestDeclaredLossMakesOnlyEarlierClaimsOfUnknownJobsStale(t *testing.T) {
	for _, clockLead := range []time.Duration{0, time.Hour} {
		s := newSimulator(t, 1, buildProfile(nil))
		_, spec := s.addDataset(100*units.GB, 200, computeCap(100*units.GB, 2))
		lastClaimTime := s.Now
		s.WorkStoreLossUnixNanos = s.Now.Add(clockLead).UnixNano()
		s.ElectLeader()
		s.RunFor(2 * time.Second)
		s.submitJob(spec)
		s.RunFor(2 * time.Second)

		assignment := s.Provider.ListRunning("east")[0].Assignment
		require.Greater(t, assignment.GetHistoryStartUnixSeconds(), lastClaimTime.Unix(), clockLead)
		require.LessOrEqual(t, assignment.GetHistoryStartUnixSeconds(), s.Now.Unix(), clockLead)
	}
}
