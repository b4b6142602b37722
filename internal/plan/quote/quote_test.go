package quote

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	sourceRegion = "aws:us-east-1"
	europeRegion = "gcp:europe-west1"
	koreaRegion  = "azure:koreacentral"
)

var (
	builtin      = profiletest.BuildFlatBuiltin()
	endpointVMs  = map[string]int{sourceRegion: 1, europeRegion: 1, koreaRegion: 1}
	endpointPlan = map[string]int32{sourceRegion: 1, europeRegion: 1, koreaRegion: 1}
)

func newDemand(mask uint32, size units.Bytes) *wire.Demand {
	return &wire.Demand{DestinationMask: mask, Payload: &wire.Volume{Bytes: int64(size)}}
}

// newRequest returns a job to two destinations with a cap that never binds.
func newRequest(size units.Bytes) Request {
	return Request{
		Profile: builtin, Demands: []*wire.Demand{newDemand(3, size)}, TimeLimit: time.Hour,
		Spec: &hopcopyv1.JobSpec{
			Source:             &hopcopyv1.Location{Region: sourceRegion},
			Destinations:       []*hopcopyv1.Location{{Region: europeRegion}, {Region: koreaRegion}},
			MaxCostNanodollars: new(int64(units.MaxMoney)),
		},
	}
}

func newProfileWithBootTime() *profile.Profile {
	return builtin.EditRegions(func(region *profile.Region) {
		region.VMBootTime = 40 * time.Second
		region.VMMinimumBilling = time.Minute
	})
}

func requireQuote(t *testing.T, request Request) *Quote {
	t.Helper()
	result, err := Compute(request)
	require.NoError(t, err, "%v %v", request.Spec, request.Demands)
	require.LessOrEqual(t, request.Spent+result.Cost.Ceiling, result.MaxCost)
	require.GreaterOrEqual(t, result.Reserve, units.Money(0))
	return result
}

func requireRefusal(t *testing.T, request Request) *RefusalError {
	t.Helper()
	var refusal *RefusalError
	_, err := Compute(request)
	require.ErrorAs(t, err, &refusal)
	return refusal
}

func drawRequest(random *rand.Rand) Request {
	request := newRequest(units.Bytes(math.Pow(10, 14*random.Float64())))
	request.Demands[0].OverheadBytes = random.Int64N(1000)
	request.Demands = append(request.Demands, newDemand(random.Uint32N(4), units.Bytes(random.Int64N(1e6))))
	request.Profile = []*profile.Profile{builtin, builtin.Scale(0.01), newProfileWithBootTime()}[random.IntN(3)]
	request.CompressionRatio = []float64{0, 0.3}[random.IntN(2)]
	request.Spent = []units.Money{0, units.Dollar / 1000}[random.IntN(2)]
	request.Spec.Strategy = []string{"", "unicast", "direct"}[random.IntN(3)]
	request.Spec.ReserveFraction = []*float64{nil, nil, new(0.0), new(0.1)}[random.IntN(4)]
	for _, location := range append(request.Spec.Destinations, request.Spec.Source) {
		location.Region = builtin.Regions[5*random.IntN(8)].Name
	}
	return request
}

func TestStatedCapAndFloorAreAcceptedOnRerun(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 40 {
		request := drawRequest(random)
		request.MaxCost = new(units.Money(0))
		request.MaxCost = &requireRefusal(t, request).MinCost
		request.Spent += request.Spent / 3
		requireQuote(t, request)

		request.Spec.MinGbps = 1000
		request.Spec.MinGbps = float64(requireRefusal(t, request).MaxThroughput)
		requireQuote(t, request)

		request.MaxCost = new(units.Money(0))
		request.Spec.MinGbps = 1000
		refusal := requireRefusal(t, request)
		request.MaxCost = &refusal.MinCost
		request.Spec.MinGbps = float64(refusal.MaxThroughput)
		requireQuote(t, request)
	}
}

func TestTwoGigabytesAreAdmittedFivePercentAboveCheapestPlan(t *testing.T) {
	for _, scale := range []float64{1, 0.01} {
		request := newRequest(2 * units.GB)
		request.Profile = builtin.Scale(scale)
		request.MaxCost = new(units.Money(0))
		request.Spec.ReserveFraction = new(0.0)
		cheapest := requireRefusal(t, request).MinCost

		request.Spec.ReserveFraction = nil
		request.LiveVMs = endpointVMs
		request.Spent = cheapest / 250
		request.MaxCost = new(cheapest * 105 / 100)
		require.Greater(t, requireQuote(t, request).Reserve, cheapest/50)
		request.MaxCost = &cheapest
		require.Greater(t, requireRefusal(t, request).MinCost, cheapest)
	}
}

func TestTightCapShortensLeasesAndBuysNoSpeed(t *testing.T) {
	request := newRequest(2 * units.GB)
	request.Spec.MinGbps = 0.001
	cheapest := requireQuote(t, request)
	request.Spec.MinGbps = 0
	costPerSecond := float64(cheapest.Cost.VMs) / cheapest.Plan.GetDurationSeconds()
	for _, spareSeconds := range []float64{-4, 0, 8} {
		request.MaxCost = new(addFraction(cheapest.Cost.Ceiling, unplannedFraction) + units.Money(spareSeconds*costPerSecond))
		require.InDelta(t, cheapest.Cost.Total().USD(), requireQuote(t, request).Cost.Total().USD(), 1e-6)
	}
	request.MaxCost = new(cheapest.Cost.Total() + units.Money(FinalLeaseMargin.Seconds()*costPerSecond))
	_ = requireRefusal(t, request)
}

func TestSmallJobRentsOnlyEndpointVMs(t *testing.T) {
	for _, size := range []units.Bytes{0, 1, 100 * units.MB} {
		require.Equal(t, endpointPlan, requireQuote(t, newRequest(size)).Plan.GetVms())
	}
	request := newRequest(10 * units.GB)
	require.Greater(t, requireQuote(t, request).Plan.GetVms()[sourceRegion], int32(1))
	request.Profile = newProfileWithBootTime()
	result := requireQuote(t, request)
	require.Equal(t, endpointPlan, result.Plan.GetVms())
	require.Equal(t, solver.StartupBottleneck, result.Plan.GetBottleneck())
	require.Greater(t, result.Plan.GetDurationSeconds(), 40.0)
}

func TestFloorHasHeadroomAndImpliesCap(t *testing.T) {
	request := newRequest(100 * units.GB)
	request.Spec.MaxCostNanodollars = nil
	request.Spec.MinGbps = 40
	request.Elapsed = time.Second
	result := requireQuote(t, request)
	require.LessOrEqual(t, result.TransferTime.Seconds(), 16.2)
	require.Equal(t, result.Cost.Total()+result.Reserve, result.MaxCost)

	request.Spec.MinGbps = 80
	require.InDelta(t, 80, requireQuote(t, request).Plan.GetThroughputGbps(), 1e-6)
}

func TestDeadlineIncludesBootTime(t *testing.T) {
	request := newRequest(units.TB)
	request.Profile = newProfileWithBootTime()
	request.Spec.DeadlineSeconds = 250
	require.Less(t, requireQuote(t, request).Plan.GetDurationSeconds(), 250.0)
	request.Spec.DeadlineSeconds = 170
	require.Contains(t, requireRefusal(t, request).Reason, "a deadline of 3m14s")

	request.Demands = []*wire.Demand{newDemand(3, units.GB)}
	request.Spec.DeadlineSeconds = 50
	require.Equal(t, endpointPlan, requireQuote(t, request).Plan.GetVms())
}

func TestDeadlineIncludesTheForwardingOfParts(t *testing.T) {
	request := newRequest(units.TB)
	request.Spec.DeadlineSeconds = 114
	requireQuote(t, request)
	request.PartBytes = 4 * units.GiB
	_, stated, _ := strings.Cut(requireRefusal(t, request).Reason, " or a deadline of ")
	deadline, err := time.ParseDuration(strings.Fields(stated)[0])
	require.NoError(t, err)
	request.Spec.DeadlineSeconds = deadline.Seconds()
	requireQuote(t, request)
}

func TestCompressionRaisesThroughputButNotRouteRates(t *testing.T) {
	request := newRequest(100 * units.TB)
	request.CompressionRatio = 0.25
	request.Spec.AssumeCompression = true
	request.Spec.MinGbps = 320
	result := requireQuote(t, request)
	wireRate := 0.0
	for _, route := range result.Plan.GetRoutes() {
		wireRate += route.GetGbps()
	}
	require.InDelta(t, 320, result.Plan.GetThroughputGbps(), 1e-6)
	require.InDelta(t, 80, wireRate, 1e-6)
	request.Spec.DisableCompression = true
	require.InDelta(t, 80, float64(requireRefusal(t, request).MaxThroughput), 1e-6)
}

func TestJobThatIsAheadOfItsFloorUsesCheaperRoutes(t *testing.T) {
	request := newRequest(10 * units.TB)
	request.IsAdmitted = true
	request.TotalPayload = 20 * units.TB
	request.Spec.MaxCostNanodollars = nil
	request.Spec.MinGbps = 50
	request.Elapsed = 1600 * time.Second
	onSchedule := requireQuote(t, request)
	require.Greater(t, onSchedule.Plan.GetThroughputGbps(), request.Spec.MinGbps)

	request.Elapsed = 1000 * time.Second
	ahead := requireQuote(t, request)
	require.False(t, ahead.MissesFloor)
	require.Less(t, ahead.Plan.GetThroughputGbps(), request.Spec.MinGbps)
	require.Less(t, ahead.Cost.Total(), onSchedule.Cost.Total())
}

func TestReplanDropsFloorBeforeRefusing(t *testing.T) {
	request := newRequest(units.TB)
	request.Profile = newProfileWithBootTime()
	request.IsAdmitted = true
	request.LiveVMs = endpointVMs
	request.Spec.MinGbps = 50
	request.Spent = 100 * units.Dollar
	require.False(t, requireQuote(t, request).MissesFloor)

	request.MaxCost = new(284 * units.Dollar)
	require.True(t, requireQuote(t, request).MissesFloor)

	request.MaxCost = new(99 * units.Dollar)
	request.MaxCost = &requireRefusal(t, request).MinCost
	request.LiveVMs = nil
	requireQuote(t, request)
}

func TestResidencyHoldsWhenDirectLinksAreDead(t *testing.T) {
	request := newRequest(100 * units.TB)
	request.Spec.AllowRegions = []string{"aws:eu-*"}
	request.Spec.DenyRegions = []string{"*-west-1"}
	request.LinkRates = map[profile.LinkKey]units.Gbps{
		{Src: sourceRegion, Dst: europeRegion}: 0,
		{Src: sourceRegion, Dst: koreaRegion}:  0,
	}
	require.NoError(t, ValidateSpec(request.Spec, builtin))
	for name := range requireQuote(t, request).Plan.GetVms() {
		require.Contains(t, []string{sourceRegion, europeRegion, koreaRegion, "aws:eu-central-1", "aws:eu-north-1"}, name)
	}
	request.Spec.DenyRegions = []string{"aws:eu-*"}
	require.Contains(t, requireRefusal(t, request).Reason, "no multicast route")
}

func TestFrontierTradesCostForTime(t *testing.T) {
	frontier, err := ComputeFrontier(newRequest(100 * units.TB))
	require.NoError(t, err)
	require.Greater(t, len(frontier), 5)
	for index, faster := range frontier[1:] {
		require.Greater(t, faster.Cost.Total(), frontier[index].Cost.Total())
		require.Less(t, faster.Plan.GetDurationSeconds(), frontier[index].Plan.GetDurationSeconds())
	}
	require.InDelta(t, 80, frontier[len(frontier)-1].Plan.GetThroughputGbps(), 1e-6)
}

func TestValidateSpecNamesCause(t *testing.T) {
	for cause, edit := range map[string]func(*hopcopyv1.JobSpec){
		"are aws:us-east-1":   func(spec *hopcopyv1.JobSpec) { spec.Source.Region = "us-east-1" },
		"0 destinations":      func(spec *hopcopyv1.JobSpec) { spec.Destinations = nil },
		"needs a cost cap":    func(spec *hopcopyv1.JobSpec) { spec.MaxCostNanodollars = nil },
		"cost cap in dollars": func(spec *hopcopyv1.JobSpec) { spec.MaxCostNanodollars = new(int64(-1)) },
		"Gbps is NaN":         func(spec *hopcopyv1.JobSpec) { spec.MinGbps = math.NaN() },
		"reserve fraction":    func(spec *hopcopyv1.JobSpec) { spec.ReserveFraction = new(5.0) },
		"strategy":            func(spec *hopcopyv1.JobSpec) { spec.Strategy = "anycast" },
		"syntax error":        func(spec *hopcopyv1.JobSpec) { spec.AllowRegions = []string{"["} },
		"matches no region":   func(spec *hopcopyv1.JobSpec) { spec.DenyRegions = []string{"eu-*"} },
		"is denied":           func(spec *hopcopyv1.JobSpec) { spec.DenyRegions = []string{"gcp:*"} },
	} {
		spec := newRequest(1).Spec
		edit(spec)
		require.ErrorContains(t, ValidateSpec(spec, builtin), cause)
	}
}
