package machine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/simulation"
)

// runAdoption runs a job whose copies are all equal and uncompared, and whose listing costs about $0.12.
func runAdoption(t *testing.T, maxCost units.Money, isDryRun bool, expected hopcopyv1.JobState) *hopcopyv1.Job {
	s := &scenario{simulator: newSimulator(t, 1, buildProfile(nil))}
	s.data, s.spec = s.AddDataset("source", "east", "west")
	s.data.SegmentsPerStep = 0.05
	for range 200 {
		s.data.AddObject(units.GB, 1, 1)
	}
	for _, object := range s.data.Objects {
		object.Placement = simulation.Unrecorded
	}
	s.spec.MaxCostNanodollars = new(int64(maxCost))
	s.spec.DryRun = isDryRun
	s.id = s.submitJob(s.spec)
	return s.requireEnd(expected)
}

func TestAdoptionFinishesAtTheCapThatItsRefusalStates(t *testing.T) {
	t.Parallel()
	refusal := runAdoption(t, units.RoundUpUSD(0.2), false, hopcopyv1.JobState_JOB_STATE_REFUSED)
	require.False(t, refusal.IsRequiredCostPartial)
	requiredCost := units.Money(refusal.RequiredCostNanodollars)
	require.Contains(t, refusal.Reason, "a cap of "+requiredCost.String()+" would be accepted")
	runAdoption(t, requiredCost, false, done)
}

func TestDryRunIsRefusedIfItsCapOmitsTheListingThatComparesAllCopies(t *testing.T) {
	t.Parallel()
	maxCost := units.RoundUpUSD(0.34)
	runAdoption(t, maxCost, false, hopcopyv1.JobState_JOB_STATE_REFUSED)
	refusal := runAdoption(t, maxCost, true, hopcopyv1.JobState_JOB_STATE_REFUSED)
	runAdoption(t, units.Money(refusal.RequiredCostNanodollars), false, done)
}

func TestAdoptionFinishesAtTheCostThatItsDryRunQuotes(t *testing.T) {
	t.Parallel()
	plan := runAdoption(t, units.RoundUpUSD(100), true, done).AdmittedPlan
	runAdoption(t, units.Money(plan.PriorCostNanodollars+plan.CostNanodollars), false, done)
}
