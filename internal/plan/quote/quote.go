// Package quote turns a job's cap, floor and remaining work into a plan or a refusal.
// It is the one admission calculation, shared by the plan command and the coordinator.
package quote

import (
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
)

// Quote is the plan for the remaining work of an accepted job.
type Quote struct {
	// Plan has its throughput in source bytes and its route rates in wire bytes. Its cost excludes Request.Spent.
	// Its routes reach every destination, including those that lack nothing.
	Plan *hopcopyv1.Plan
	// Cost itemizes the plan's cost.
	Cost solver.Cost
	// Reserve is the part of the cap that is set aside beyond the plan's cost.
	Reserve units.Money
	// MaxCost is the job's cap: the requested one or, for a floor alone, Request.Spent plus the cost and Reserve.
	MaxCost units.Money
	// Routes are those of Plan, for the InitialRoutes of a similar request.
	Routes []solver.Route
	// LinkRates holds each link's wire rate, with routes pruned to the destinations that lack the data.
	LinkRates map[profile.LinkKey]units.Gbps
	// WireRate is the wire size of all demands divided by the transfer time.
	WireRate units.Gbps
	// TransferTime is the part of the plan's duration in which data flows.
	TransferTime time.Duration
	// undelayedSeconds is the plan's duration without the expected faults and store ramp. Plans are compared by it.
	undelayedSeconds float64
	// MarginalPrice is the price per wire GB, packet overhead included, above which the plan uses no route.
	// It is infinite if the job has no floor and its cap does not bind.
	MarginalPrice units.USDPerGB
	// Budget is the Cost.Ceiling up to which a plan may spend on speed.
	Budget units.Money
	// CheapestCost is the cost of the cheapest plan at any rate.
	CheapestCost solver.Cost
	// RequiredCost is a cap, Request.Spent included, under which a rerun or a resumption accepts this plan.
	RequiredCost units.Money
	// IsCapTight reports that the cap is within DriftFraction of the cheapest plan.
	IsCapTight bool
	// MissesFloor reports that an admitted job can no longer meet its floor or deadline.
	MissesFloor bool
}

// RefusalError reports that no plan satisfies the job's cap and floor.
type RefusalError struct {
	Reason string
	// IsCapTooLow means that the same job would be accepted with a cap of MinCost.
	IsCapTooLow bool
	// IsUnreachable means that no plan exists at any cost. MinCost and MaxThroughput are then not set.
	IsUnreachable bool
	// MinCost is a cap, Request.Spent included, that would be accepted. If the floor is too high at any cost,
	// it is the cap for a floor of MaxThroughput.
	MinCost units.Money
	// MaxThroughput is the highest floor that would be accepted: under the cap if any plan fits it, else at any cost.
	MaxThroughput units.Gbps
}

func (e *RefusalError) Error() string { return e.Reason }

// Compute returns the quote for request, or a *RefusalError.
func Compute(request Request) (*Quote, error) {
	result, err := computeQuote(request, (*calculator).choosePlan)
	return result, request.suggestAssumedCompression(err)
}

// ComputeCheapest returns the cheapest plan at any rate, even if it exceeds the cap. Its RequiredCost is the cap
// that a paused job needs. The error is a *RefusalError if a destination is unreachable.
func ComputeCheapest(request Request) (*Quote, error) { return computeQuote(request, getCheapestPlan) }

func getCheapestPlan(c *calculator) (*solver.Plan, error) { return c.cheapest, nil }

// ComputeMostProfitable returns the plan that uses every route and VM that is worth its cost at price, whatever
// the cap. The plan has no routes and no VMs if no route costs less than price.
// The error is a *RefusalError if a destination is unreachable.
func ComputeMostProfitable(request Request, price units.USDPerGB) (*Quote, error) {
	return computeQuote(request, func(c *calculator) (*solver.Plan, error) {
		plan, err := c.solver.FindMostProfitable(price)
		if isInfeasible(err) {
			return &solver.Plan{MarginalPrice: price, Bottleneck: solver.CapBottleneck}, nil
		}
		return plan, err
	})
}

// ComputeDemandRates is ComputeMostProfitable with a price and a rate for each demand.
func ComputeDemandRates(request Request, prices *solver.DemandPrices, terms solver.SurplusTerms) (*Quote, error) {
	return computeQuote(request, func(c *calculator) (*solver.Plan, error) {
		return c.solver.FindDemandRates(prices, terms)
	})
}

// ComputeDemandPrices divides price, the value of a wire GB, among the demands of request, which has InitialRoutes.
func ComputeDemandPrices(request Request, price units.USDPerGB) (*solver.DemandPrices, error) {
	s, err := solver.NewSolver(request.buildProblem())
	if err != nil {
		return nil, err
	}
	return s.ComputeDemandPrices(price)
}

// planChooser answers one question about a calculator's problem.
type planChooser func(*calculator) (*solver.Plan, error)

func computeQuote(request Request, choosePlan planChooser) (*Quote, error) {
	c, err := newCalculator(request)
	if err != nil {
		return nil, err
	}
	var uncompressed *Quote
	if c.hasUncertainSaving() {
		if uncompressed, err = c.quoteUncompressed(choosePlan); err != nil {
			return nil, err
		}
	}
	plan, err := c.chooseAcrossPeriods(choosePlan)
	if err != nil {
		return nil, err
	}
	result := c.buildQuote(plan)
	if uncompressed != nil {
		result.coverUncompressed(uncompressed)
	}
	return result, nil
}

func (c *calculator) buildQuote(plan *solver.Plan) *Quote {
	message := &hopcopyv1.Plan{
		ThroughputGbps:       float64(c.computeThroughput(plan)),
		DurationSeconds:      c.computeDurationSeconds(plan),
		CostNanodollars:      int64(plan.Cost.Total()),
		PriorCostNanodollars: int64(c.Spent),
		OptimalityGap:        plan.OptimalityGap,
		SolveSeconds:         time.Since(c.startTime).Seconds(),
		Vms:                  map[string]int32{},
		Bottleneck:           plan.Bottleneck,
	}
	for name, count := range plan.VMs {
		message.Vms[name] = int32(count)
	}
	for _, route := range plan.Routes {
		routeMessage := &hopcopyv1.Route{
			Gbps: float64(route.Rate), MaxGbps: float64(route.MaxRate), DestinationMask: route.DestinationMask,
		}
		for _, key := range route.Links {
			routeMessage.Links = append(
				routeMessage.Links,
				&hopcopyv1.Link{
					Src:      key.Src,
					Dst:      key.Dst,
					UsdPerGb: float64(c.Profile.CeilingPrice(key.Src, key.Dst)),
				},
			)
		}
		message.Routes = append(message.Routes, routeMessage)
	}
	if !c.IsAdmitted {
		message.Notes = c.listNotes(plan)
	}
	defaultCap := c.computeDefaultCap(plan)
	maxCost, hasCap := c.getCap()
	if !hasCap {
		maxCost = defaultCap
	}
	return &Quote{
		Plan:             message,
		Cost:             plan.Cost,
		Reserve:          min(maxCost, defaultCap) - c.Spent - plan.Cost.Total(),
		MaxCost:          maxCost,
		Routes:           plan.Routes,
		LinkRates:        c.problem.ComputeLinkRates(plan),
		WireRate:         plan.Rate,
		TransferTime:     plan.TransferTime,
		undelayedSeconds: message.DurationSeconds - c.estimateDelaySeconds(plan),
		MarginalPrice:    plan.MarginalPrice,
		Budget:           c.computePlanBudget(),
		CheapestCost:     c.cheapest.Cost,
		RequiredCost:     c.computeMinCap(plan),
		IsCapTight:       c.isCapTight(),
		MissesFloor:      c.IsAdmitted && c.missesFloor(plan),
	}
}
