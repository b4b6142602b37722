package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/localcloud/scenario"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// partnerCase is a random job with many destinations. Its index selects the properties in turn.
type partnerCase struct {
	description string
	request     quote.Request
	// margin is the cap's excess over the cheapest plan, or zero for a job with a floor.
	margin float64
}

func drawPartnerCase(seed uint64, index, destinationCount int) partnerCase {
	random := rand.New(rand.NewPCG(seed, uint64(index)))
	network, sizeGB := profile.Builtin(), 100_000.0
	if index%2 == 1 {
		sizeGB = 2_000_000
		network = network.EditRegions(func(region *profile.Region) {
			region.MaxVMs, region.ProviderMaxVMs, region.StoreWrite.Bandwidth, region.EgressQuota = 64, 0, 0, 0
		})
	}
	var names []string
	for _, position := range random.Perm(len(network.Regions)) {
		if region := network.Regions[position]; !region.IsRelayOnly && len(names) <= destinationCount {
			names = append(names, region.Name)
		}
	}
	c := partnerCase{
		request: job{Source: names[0], Destinations: names[1:], SizeGB: sizeGB}.buildRequest(network, solver.Multicast),
	}
	c.request.Spec.ReserveFraction = nil
	subsetCount := []int{1, 12, 200}[index/2%3]
	c.request.Demands = nil
	for _, demand := range scenario.DrawDemands(random, subsetCount, destinationCount) {
		payload := &wire.Volume{Bytes: int64(demand.Share * sizeGB * float64(units.GB))}
		c.request.Demands = append(c.request.Demands, &wire.Demand{DestinationMask: demand.DestinationMask, Payload: payload})
	}
	if index/6%2 == 1 {
		c.request.Spec.RelayProviders = []string{"akamai", "oci"}
	}
	constraint := ""
	if random.IntN(4) == 0 {
		c.request.Spec.MinGbps = math.Round((0.1 + 0.4*random.Float64()) * 10 * float64(network.Regions[0].MaxVMs))
		constraint = fmt.Sprintf("floor %v", c.request.Spec.MinGbps)
	} else {
		c.margin = 0.01 * math.Pow(20, random.Float64())
		constraint = fmt.Sprintf("cap +%.0f%%", 100*c.margin)
	}
	c.description = fmt.Sprintf("%2d: %4.0f TB, %3d subsets, %d relay providers, %-9s",
		index, sizeGB/1000, subsetCount, len(c.request.Spec.RelayProviders), constraint)
	return c
}

// partnerResult compares the plan of one case with that of a longer search, and with a replan from it.
type partnerResult struct {
	seconds, replanSeconds, gap float64
	// A loss is in rate under a cap, and in cost above a floor.
	loss, replanLoss float64
}

func (c partnerCase) measure(workFactor float64) (result partnerResult, err error) {
	request := c.request
	if c.margin > 0 {
		cheapest, err := quote.ComputeCheapest(request)
		if err != nil {
			return result, err
		}
		request.MaxCost = new(cheapest.RequiredCost.Scale(1 + c.margin))
	}
	replan, longer := request, request
	planned, err := quote.Compute(request)
	if err != nil {
		return result, err
	}
	replan.InitialRoutes, replan.WorkLimit = planned.Routes, solver.ControlWorkLimit
	replanned, err := quote.Compute(replan)
	if err != nil {
		return result, err
	}
	reference := planned
	if workFactor > 1 {
		longer.WorkLimit = int64(workFactor * solver.HeuristicWorkLimit)
		if reference, err = quote.Compute(longer); err != nil {
			return result, err
		}
	}
	computeLoss := func(q, reference *quote.Quote) float64 {
		if c.margin > 0 {
			return 1 - float64(q.WireRate/reference.WireRate)
		}
		return 1 - float64(reference.Cost.Ceiling)/float64(q.Cost.Ceiling)
	}
	result = partnerResult{
		seconds: planned.Plan.SolveSeconds, replanSeconds: replanned.Plan.SolveSeconds, gap: planned.Plan.OptimalityGap,
		loss: computeLoss(planned, reference), replanLoss: computeLoss(replanned, planned),
	}
	fmt.Printf("%s %6.1f Gbps, $%7.0f, %2d routes, %.1f s, gap %4.1f%%, loss %5.2f%%; replan %.2f s, loss %5.2f%%\n",
		c.description, planned.Plan.ThroughputGbps, planned.Cost.Ceiling.USD(), len(planned.Routes), result.seconds,
		100*result.gap, 100*result.loss, result.replanSeconds, 100*result.replanLoss)
	return result, nil
}

func newPartnersCommand() *cobra.Command {
	var seed uint64
	var jobCount, destinationCount int
	var workFactor float64
	command := &cobra.Command{
		Use: "partners", Short: "Compare plans for many destinations with a longer search", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if destinationCount < 1 || destinationCount > solver.MaxDestinations {
				return fmt.Errorf("--destinations is %d, expected 1 to %d", destinationCount, solver.MaxDestinations)
			}
			results := make([]partnerResult, max(jobCount, 0))
			var group errgroup.Group
			group.SetLimit(runtime.GOMAXPROCS(0))
			for index := range results {
				group.Go(func() (err error) {
					results[index], err = drawPartnerCase(seed, index, destinationCount).measure(workFactor)
					return err
				})
			}
			if err := group.Wait(); err != nil {
				return err
			}
			printRow := func(name string, factor float64, unit string, getValue func(partnerResult) float64) {
				var values []float64
				for _, result := range results {
					values = append(values, getValue(result))
				}
				fmt.Printf("%-12s %s\n", name, formatDistribution(values, factor, unit))
			}
			printRow("time", 1, " s", func(r partnerResult) float64 { return r.seconds })
			printRow("proved gap", 100, "%", func(r partnerResult) float64 { return r.gap })
			printRow("loss", 100, "%", func(r partnerResult) float64 { return r.loss })
			printRow("replan time", 1, " s", func(r partnerResult) float64 { return r.replanSeconds })
			printRow("replan loss", 100, "%", func(r partnerResult) float64 { return r.replanLoss })
			return nil
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&seed, "seed", uint64(time.Now().Unix()), "random seed")
	flags.IntVar(&jobCount, "jobs", 24, "number of jobs")
	flags.IntVar(&destinationCount, "destinations", 24, "destinations per job")
	flags.Float64Var(&workFactor, "work-factor", 100, "work of the longer search, as a multiple of the default")
	return command
}
