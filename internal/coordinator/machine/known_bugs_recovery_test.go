package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/test/simulation"
)

// Each test of this file passes only while its bug exists.

// newViolatingScenario returns a scenario that fails the test on any violation that does not match expectedPattern.
func newViolatingScenario(t *testing.T, expectedPattern string) *scenario {
	t.Parallel()
	return &scenario{simulator: &simulator{t: t, Simulator: simulation.New(
		machine.Config{Profile: buildProfile(nil)}, simulation.Conditions{Step: stepDuration}, 1,
		func(err error) { require.Regexp(t, expectedPattern, err.Error()) })}}
}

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
