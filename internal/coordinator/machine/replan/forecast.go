package replan

import (
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// earlyFleetCostShare is the part of a forecast plan's cost that its fleet may spend before admission.
const earlyFleetCostShare = 0.005

// Forecast lets a job rent and connect its fleet during its first listing. A job makes at most one.
// It is not stored, so a new leader stops that fleet. See journal/ramp-and-tail.md.
type Forecast struct {
	request *Request
	// plan is nil unless the fleet follows the forecast.
	plan *Plan
	// spendLimit is the settled spend at which the early fleet is stopped.
	spendLimit units.Money
}

// IsRequested reports whether the job has made its forecast.
func (f *Forecast) IsRequested() bool { return f.request != nil }

// Plan returns the plan that the early fleet is rented for, or nil.
func (f *Forecast) Plan() *Plan { return f.plan }

// SpendLimit returns the settled spend at which the early fleet must be stopped.
func (f *Forecast) SpendLimit() units.Money { return f.spendLimit }

// Abandon stops the early fleet.
func (f *Forecast) Abandon() { f.plan = nil }

// Request returns the request for the expected work of job. If maxDemand is not nil, it must fit the cap too.
func (f *Forecast) Request(jobID string, now Snapshot, job Job, maxDemand *wire.Demand) *Request {
	f.request = &Request{
		JobID: jobID, scope: scopeForecast, job: job,
		vms: now.VMs, estimates: now.Estimates, timers: now.Timers, maxDemand: maxDemand,
	}
	return f.request
}

// solveForecast fails unless the job would be admitted after its early fleet has spent twice its limit.
func solveForecast(r *Request) (*quote.Quote, error) {
	request := r.buildQuoteRequest(r.estimates.Persistent)
	expected, err := quote.Compute(request)
	if err != nil {
		return nil, err
	}
	if r.maxDemand != nil {
		request.Demands = []*wire.Demand{r.maxDemand}
	}
	request.InitialRoutes = expected.Routes
	request.Spent += expected.Cost.Total().Scale(2 * earlyFleetCostShare)
	_, err = quote.Compute(request)
	return expected, err
}

// Apply applies the result of the forecast's request, if the VMs that it adds cost little to start.
func (f *Forecast) Apply(result Result, spent units.Money, computeOpeningCost func(vms map[string]int) units.Money) {
	if result.Request != f.request || result.Err != nil {
		return
	}
	limit := result.Quote.Cost.Total().Scale(earlyFleetCostShare)
	if computeOpeningCost(result.Quote.Plan.CountVMsByRegion()) <= limit {
		f.spendLimit = spent + limit
		f.plan = newPlan(result.Quote)
	}
}
