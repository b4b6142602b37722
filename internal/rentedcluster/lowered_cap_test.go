package rentedcluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

func TestOnlyACancelKeepsTheCapThatTheMonthlyBudgetHasLowered(t *testing.T) {
	job := &hopcopyv1.Job{MaxCostNanodollars: int64(units.Dollar), UnloweredMaxCostNanodollars: int64(20 * units.Dollar)}
	require.Equal(t, 20*units.Dollar, Order{Action: ActionResume}.resolveMaxCost(job))
	require.Equal(t, 20*units.Dollar, Order{Action: ActionSubmit}.resolveMaxCost(job))
	require.Equal(t, units.Dollar, Order{Action: ActionCancel}.resolveMaxCost(job))
	require.Equal(t, 2*units.Dollar, Order{Action: ActionResume, MaxCost: new(2 * units.Dollar)}.resolveMaxCost(job))
}
