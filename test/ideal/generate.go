package ideal

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/hopcopy/hopcopy/internal/localcloud/scenario"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

const (
	// A binding cap is between minCapFactor times the cheapest plan's cost and the fastest plan's cost.
	minCapFactor = 1.02
	// A loose cap is looseCapFactor times the fastest plan's cost.
	looseCapFactor = 1.25
	// The horizon is horizonFactor times the duration of the best plan for the cap.
	horizonFactor = 6
	// wireOverhead is that of TCP at an MTU of 1500.
	wireOverhead    = 0.046
	providerCount   = 3
	maxAttemptCount = 200
)

// Options select a generated scenario.
type Options struct {
	Seed   uint64
	SizeGB float64
	// HasLooseCap changes only the cap and the horizon.
	HasLooseCap bool
	// DestinationCount is 2 if it is zero.
	DestinationCount int
	// MaxVMs, if positive, is the quota of every region.
	MaxVMs int
	// SubsetCount, if positive, divides the data among that many sets of destinations.
	SubsetCount int
	// HasOutages adds the events of drawOutages.
	HasOutages bool
}

// GenerateScenario returns a job between regions of three providers in network, and the events of its cloud.
func GenerateScenario(network *profile.Profile, options Options) (*scenario.Scenario, error) {
	network = network.KeepGeneralRegions()
	s := scenario.New(network)
	random := rand.New(rand.NewPCG(options.Seed, 1))
	s.Seed = options.Seed
	s.SizeGB = options.SizeGB
	s.WireOverhead = wireOverhead
	for index := range s.Regions {
		s.Regions[index].MaxVMs = cmp.Or(options.MaxVMs, s.Regions[index].MaxVMs)
	}
	destinationCount := cmp.Or(options.DestinationCount, providerCount-1)
	if options.SubsetCount > 0 {
		s.Demands = scenario.DrawDemands(random, options.SubsetCount, destinationCount)
	}
	lowestCap, fastestCost, err := drawEndpoints(s, network, random, 1+destinationCount)
	if err != nil {
		return nil, err
	}
	s.CapUSD = lowestCap + random.Float64()*(fastestCost-lowestCap)
	if options.HasLooseCap {
		s.CapUSD = looseCapFactor * fastestCost
	}
	duration, err := EstimateDuration(s)
	if err != nil {
		return nil, err
	}
	s.DrawEvents(random, int(math.Ceil(horizonFactor*duration/secondsPerHour)))
	if options.HasOutages {
		return s, drawOutages(s, rand.New(rand.NewPCG(options.Seed, 2)), duration)
	}
	return s, nil
}

// drawOutages cuts off the last destination for a fifth of duration, and the relay with the most VMs for a tenth.
// If the nominal plan has no relay, that is the first destination. It also kills a quarter of all VMs at once.
func drawOutages(s *scenario.Scenario, random *rand.Rand, duration float64) error {
	plan, err := solveNominalSchedule(s, s.CapUSD)
	if err != nil {
		return err
	}
	otherRegion, highestCount := s.Destinations[0], 1.0
	for region, count := range plan.vms {
		if count > highestCount && region != s.Source && !slices.Contains(s.Destinations, region) {
			otherRegion, highestCount = region, count
		}
	}
	drawTime := func() float64 { return math.Round(duration * (0.1 + 0.6*random.Float64())) }
	addOutage := func(region int, share float64) {
		start := drawTime()
		interval := scenario.Interval{Start: start, End: start + math.Round(share*duration)}
		s.RegionOutages = append(s.RegionOutages, scenario.RegionOutage{Interval: interval, Region: region})
	}
	addOutage(s.Destinations[len(s.Destinations)-1], 0.2)
	addOutage(otherRegion, 0.1)
	s.DrawMassReset(random, drawTime(), 0.25)
	return nil
}

// drawEndpoints draws regions until a cap can bind between them, and returns the range of such caps.
func drawEndpoints(s *scenario.Scenario, network *profile.Profile, random *rand.Rand, endpointCount int,
) (low, high float64, err error) {
	for range maxAttemptCount {
		endpoints := random.Perm(len(s.Regions))[:min(endpointCount, len(s.Regions))]
		providers := map[string]bool{}
		for _, region := range endpoints {
			providers[network.Regions[region].Provider] = true
		}
		if len(providers) < min(providerCount, endpointCount) || len(endpoints) < endpointCount {
			continue
		}
		s.Source = endpoints[0]
		s.Destinations = slices.Clip(endpoints[1:])
		cheapestCost, fastestCost, err := computeCostRange(s)
		if err != nil || minCapFactor*cheapestCost <= fastestCost {
			return minCapFactor * cheapestCost, fastestCost, err
		}
	}
	return 0, 0, fmt.Errorf("found no %d regions of different providers between which a cap can bind", endpointCount)
}
