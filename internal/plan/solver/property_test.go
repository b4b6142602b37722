package solver

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/solver/cbc"
)

const maxGap = 1e-3

var (
	seedCount     = flag.Int("seeds", 200, "number of random networks per property test")
	unlimitedRate = units.Gbps(math.Inf(1))
)

func drawValue[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// drawProblem returns a small problem with missing links, zero prices, ties, regions without VMs and shared regions.
// With hasFixedCosts it adds boot time, minimum billing, leases and live VMs.
func drawProblem(random *rand.Rand, regionCount int, hasFixedCosts bool) *Problem {
	problem := &Problem{
		Source:    "r0",
		Strategy:  drawValue(random, Multicast, Multicast, Multicast, Unicast, Direct),
		LiveVMs:   map[string]int{},
		TimeLimit: time.Hour,
	}
	var regions []profile.Region
	var links []profile.Link
	for src := range regionCount {
		region := profile.Region{
			Name: fmt.Sprint("r", src), MaxVMs: drawValue(random, 0, 1, 1, 2, 2, 2, 2, 2, 2, 3, 3, 3, 3, 3),
			VMEgress: drawValue[units.Gbps](random, 4, 10), VMIngress: drawValue[units.Gbps](random, 3, 16),
			VMPrice: drawValue[units.USDPerHour](random, 0, 1.5, 1.5, 20),
		}
		if hasFixedCosts {
			region.VMBootTime = drawValue(random, 0, 40*time.Second)
			region.VMMinimumBilling = drawValue(random, 0, time.Minute, 10*time.Minute)
			problem.LiveVMs[region.Name] = drawValue(random, 0, 0, 1, 2)
			problem.Reserve.Lease = 8 * time.Second
		}
		regions = append(regions, region)
		for dst := range regionCount {
			if src != dst && random.Float64() < 0.75 {
				links = append(links, profile.Link{
					LinkKey:   profile.LinkKey{Src: region.Name, Dst: fmt.Sprint("r", dst)},
					RatePerVM: drawValue(random, 1, 5, 12, units.Gbps(0.05+4*random.Float64())),
					Price:     drawValue[units.USDPerGB](random, 0, 0.02, 0.02, 0.09),
					Capacity:  drawValue[units.Gbps](random, 0, 0, 0, 2.5),
				})
			}
		}
	}
	problem.Profile = profile.New(regions, links, profile.Tariff{})
	for range 1 + random.IntN(3) {
		problem.Destinations = append(problem.Destinations, drawValue(random, regions...).Name)
	}
	problem.Demands = []Demand{
		{DestinationMask: problem.getFullMask(), WireSize: drawValue[units.Bytes](random, 5, 100, 2000) * units.GB},
	}
	return problem
}

func runSeeds(t *testing.T, check func(t *testing.T, random *rand.Rand)) {
	for seed := range *seedCount {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			check(t, rand.New(rand.NewPCG(uint64(seed), 1)))
		})
	}
}

func requireInfeasible(t *testing.T, err error) {
	t.Helper()
	require.ErrorAs(t, err, new(*InfeasibleError))
	require.NotContains(t, err.Error(), "search ended")
}

// requireOptimal checks that actual lies within the plan's proved gap of optimum, or that both are infeasible.
func requireOptimal(t *testing.T, optimum float64, getActual func(*Plan) float64, plan *Plan, err error) {
	t.Helper()
	if math.IsInf(optimum, 1) {
		requireInfeasible(t, err)
		return
	}
	require.NoError(t, err)
	require.LessOrEqual(t, plan.OptimalityGap, maxGap)
	require.InDelta(t, optimum, getActual(plan), (plan.OptimalityGap+2e-4)*max(optimum, getActual(plan))+1e-6)
}

func getCeilingUSD(plan *Plan) float64      { return plan.Cost.Ceiling.USD() }
func getTransferSeconds(plan *Plan) float64 { return plan.TransferTime.Seconds() }

func drawCap(random *rand.Rand, cheapest *Plan) units.Money {
	return units.RoundUpUSD(
		cheapest.Cost.Ceiling.USD() * drawValue(random, 0.99, 1.001, 1+0.05*random.Float64(), 1+0.5*random.Float64(),
			1+5*random.Float64()),
	)
}

func checkAgainstExhaustiveSearch(t *testing.T, random *rand.Rand, problem *Problem) {
	reference := newExhaustiveSolver(problem)
	infinity := math.Inf(1)
	var cheapest *Plan
	solver, err := NewSolver(problem)
	if err == nil {
		cheapest, err = solver.FindCheapest(0)
	}
	requireOptimal(t, reference.findOptimum(infinity, infinity), getCeilingUSD, cheapest, err)
	if err != nil {
		return
	}
	floor := units.Gbps(0.5 + 12*random.Float64())
	plan, err := solver.FindCheapest(floor)
	requireOptimal(t, reference.findOptimum(infinity, problem.getGigabits()/float64(floor)), getCeilingUSD, plan, err)
	require.True(t, err != nil || plan.Rate >= floor)

	maxCost := drawCap(random, cheapest)
	plan, err = solver.FindFastest(maxCost, unlimitedRate)
	requireOptimal(t, reference.findOptimum(maxCost.USD(), infinity), getTransferSeconds, plan, err)
	require.True(t, err != nil || plan.Cost.Ceiling <= maxCost)
}

func TestSolverAgreesWithExhaustiveSearch(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		checkAgainstExhaustiveSearch(t, random, drawProblem(random, 3+random.IntN(3), random.IntN(2) == 0))
	})
}

func TestSolverAgreesWithExhaustiveSearchOnUnequalDemands(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		problem := drawProblem(random, 3+random.IntN(3), random.IntN(2) == 0)
		for range 2 {
			problem.Demands = append(problem.Demands,
				Demand{DestinationMask: 1 + random.Uint32N(problem.getFullMask()), WireSize: 200 * units.GB})
		}
		checkAgainstExhaustiveSearch(t, random, problem)
	})
}

func TestSolverAgreesWithCBCOnExportedModel(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		solver, cheapest := drawFeasibleSolver(t, random, false)
		checkAgainstCBC(t, random, solver, cheapest)
	})
}

func TestSolverAgreesWithCBCUnderEgressQuotas(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		unlimited, _ := drawFeasibleSolver(t, random, false)
		problem := *unlimited.problem
		problem.Profile = problem.Profile.EditRegions(func(region *profile.Region) {
			region.EgressQuota = drawValue[units.Gbps](random, 0, 1.5, 6)
		})
		solver := newTestSolver(t, &problem)
		cheapest, err := solver.FindCheapest(0)
		require.NoError(t, err)
		checkAgainstCBC(t, random, solver, cheapest)
	})
}

func checkAgainstCBC(t *testing.T, random *rand.Rand, solver *Solver, cheapest *Plan) {
	if !cbc.IsInstalled() {
		t.Skip("cbc is not installed")
	}
	solveWithCBC := func(model []byte) float64 {
		// The preprocessing of CBC 2.10 declares some feasible models infeasible.
		result, err := cbc.Solve(t.Context(), model, 1e-6, time.Minute, "preprocess", "off")
		if err != nil { // Without preprocessing, it crashes while it reports some infeasible models.
			result, err = cbc.Solve(t.Context(), model, 1e-6, time.Minute)
		}
		require.NoError(t, err)
		require.True(t, result.IsProved)
		if !result.HasSolution {
			return math.Inf(1)
		}
		return result.Objective
	}
	maxCost := drawCap(random, cheapest)
	highestRate := solveWithCBC(solver.ExportFastest(maxCost, cheapest.Rate))
	if highestRate < 1e-6 {
		highestRate = math.Inf(1)
	}
	plan, err := solver.FindFastest(maxCost, unlimitedRate)
	requireOptimal(t, highestRate, func(plan *Plan) float64 { return float64(plan.Rate) }, plan, err)

	rate := units.Gbps(0.5 + 12*random.Float64())
	if plan, err = solver.FindCheapest(rate); err == nil {
		rate = plan.Rate
	}
	requireOptimal(t, solveWithCBC(solver.ExportCheapest(rate)), getCeilingUSD, plan, err)
}

func drawFeasibleSolver(t *testing.T, random *rand.Rand, hasFixedCosts bool) (solver *Solver, cheapest *Plan) {
	for solver == nil {
		solver, _ = NewSolver(drawProblem(random, 4+random.IntN(5), hasFixedCosts))
	}
	cheapest, err := solver.FindCheapest(0)
	require.NoError(t, err)
	return solver, cheapest
}

func TestHigherCapIsNeverSlowerBeyondGap(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		solver, cheapest := drawFeasibleSolver(t, random, random.IntN(2) == 0)
		highestRate := cheapest.Rate
		for _, slack := range []float64{0, 1e-6, 1e-4, 0.003, 0.05, 0.3, 10, 1e6} {
			maxCost := cheapest.Cost.Ceiling + units.RoundUpUSD(cheapest.Cost.Ceiling.USD()*slack)
			plan, err := solver.FindFastest(maxCost, unlimitedRate)
			require.NoError(t, err)
			require.LessOrEqual(t, plan.Cost.Ceiling, maxCost)
			require.LessOrEqual(t, plan.OptimalityGap, maxGap)
			require.GreaterOrEqual(t, plan.Rate, highestRate*units.Gbps(1-plan.OptimalityGap-1e-6))
			highestRate = max(highestRate, plan.Rate)
		}
		_, err := solver.FindCheapest(highestRate)
		require.NoError(t, err, "the highest rate must be a feasible floor")
	})
}
