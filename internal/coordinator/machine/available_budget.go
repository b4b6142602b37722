package machine

import "github.com/hopcopy/hopcopy/internal/base/units"

// ComputeAvailableBudget returns what a new job could spend of the monthly budget.
func (m *Machine) ComputeAvailableBudget() units.Money {
	return m.cluster.monthlyBudget.ComputeAvailable()
}
