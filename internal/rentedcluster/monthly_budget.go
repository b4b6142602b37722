package rentedcluster

import (
	"cmp"
	"fmt"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

// sumMonthlySpend returns the spend by month of the jobs whose source is not in excludedRegion.
func (jobs SavedJobs) sumMonthlySpend(excludedRegion string) map[string]units.Money {
	totals := map[string]units.Money{}
	for _, job := range jobs {
		if job.GetSpec().GetSource().GetRegion() == excludedRegion {
			continue
		}
		for month, spent := range job.GetMonthlySpentNanodollars() {
			totals[month] += units.Money(spent)
		}
		for month, carried := range job.GetMonthlyCarriedNanodollars() {
			totals[month] += units.Money(carried)
		}
	}
	return totals
}

// computeUnspentBudget returns what jobs leave of this month's budget. A zero budget is unlimited.
func (jobs SavedJobs) computeUnspentBudget(budget units.Money) units.Money {
	if budget == 0 {
		return units.MaxMoney
	}
	return max(budget-jobs.sumMonthlySpend("")[hopcopyv1.FormatMonth(time.Now())], 0)
}

// checkBudget fails if the running coordinator would let jobs spend more than budget.
func (r *rentalRecord) checkBudget(budget units.Money) error {
	if budget != 0 && cmp.Or(r.MonthlyBudget, units.MaxMoney) > budget {
		return fmt.Errorf("the running coordinator was rented before the monthly budget became %v; pause its jobs first",
			budget)
	}
	return nil
}
