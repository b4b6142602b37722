package machine

import (
	"github.com/hopcopy/hopcopy/internal/base/units"
)

// ComputeBudgetRemainder is ComputeAvailableBudget, but negative if the jobs' commitments exceed the budget.
func (m *Machine) ComputeBudgetRemainder() units.Money {
	const margin = 1000 * units.Dollar
	budget := *m.cluster.monthlyBudget
	budget.Amount += margin
	return budget.ComputeAvailable() - margin
}
