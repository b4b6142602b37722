package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

func TestJobsThatReserveTheirQuotesShareABudgetBelowOneCap(t *testing.T) {
	const size = 10 * units.GB
	s := newScenario(t, size, 100)
	s.MonthlyBudget = computeCap(size, 10)
	s.ElectLeader()
	addJob := func(size units.Bytes) {
		s.data, s.spec = s.addDataset(size, 50, 10*s.MonthlyBudget)
		s.spec.ReservesQuote = true
	}
	addJob(size)
	s.startJob(time.Second)
	first := s.id
	require.EqualValues(t, 10*s.MonthlyBudget, s.Jobs[first].MaxCostNanodollars)
	quoted := units.Money(s.Jobs[first].AdmittedPlan.CostNanodollars)
	reserved := s.MonthlyBudget - s.Machine.ComputeAvailableBudget()
	require.Greater(t, reserved, quoted)
	require.Less(t, reserved, 2*quoted)

	addJob(size)
	s.startJob(time.Second)
	second := s.id
	require.True(t, s.Jobs[first].State.IsActive())

	addJob(9 * size)
	refused := s.runJob(hopcopyv1.JobState_JOB_STATE_REFUSED)
	require.Equal(t, "monthly_budget", refused.StopCause)
	for _, id := range []string{first, second} {
		s.WaitForJob(id)
		require.Equal(t, done, s.Jobs[id].State, s.Jobs[id].Reason)
	}
}
