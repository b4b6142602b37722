package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// Each test of this file passes only while its bug exists.

func TestKnownBug061CancelBehindAJobThatIsNotPreemptedReleasesNoDestination(t *testing.T) {
	for name, editSpec := range map[string]func(*hopcopyv1.JobSpec){
		"floor": func(spec *hopcopyv1.JobSpec) { spec.MinGbps = 1 },
		"tight cap": func(spec *hopcopyv1.JobSpec) {
			spec.MaxCostNanodollars = new(int64(computeCap(mainJobBytes, 1.07)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newQuotaScenario(t, 1, 0)
			s.Profile = s.Profile.EditRegions(func(region *profile.Region) { region.VMMinimumBilling = 10 * time.Minute })
			s.ElectLeader()
			s.startJob(5 * time.Second)
			require.NoError(t, s.Machine.PauseJob(s.id))
			s.requireEnd(paused)
			otherID := s.submitOtherJob(mainJobBytes, editSpec)
			s.RunFor(5 * time.Second)
			require.NoError(t, s.Machine.CancelJob(s.id))
			require.Contains(t, s.requireEnd(canceled).Reason, "staged data may remain")
			require.Equal(t, done, s.WaitForJob(otherID).State)
			s.RunFor(time.Minute)
			require.Zero(t, s.data.FinishedMask, "a finish task removes the owner record")
		})
	}
}
