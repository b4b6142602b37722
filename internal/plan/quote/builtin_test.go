package quote

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

var fullBuiltin = profile.Builtin()

func newBuiltinRequest(size units.Bytes) Request {
	request := newRequest(size)
	request.Profile = fullBuiltin
	return request
}

func findMinCost(t *testing.T, request Request) units.Money {
	t.Helper()
	request.MaxCost = new(units.Money(0))
	return requireRefusal(t, request).MinCost
}

func TestHigherCapIsNeverSlower(t *testing.T) {
	const gapTolerance = 1.001
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			request := newBuiltinRequest([]units.Bytes{units.MB, units.GB, 50 * units.GB, 100 * units.TB}[seed%4])
			if seed%8 < 4 {
				request.Profile = fullBuiltin.StripDelays()
			}
			order := rand.New(rand.NewPCG(seed, 1)).Perm(40)
			regions := fullBuiltin.Regions
			request.Spec.SetRegions(regions[order[0]].Name, regions[order[1]].Name, regions[order[2]].Name)
			minCost := findMinCost(t, request)
			request.MaxCost = &minCost
			previous := requireQuote(t, request).Plan
			for slack := 0.002; slack < 20; slack *= 2 {
				request.MaxCost = new(addFraction(minCost, slack))
				plan := requireQuote(t, request).Plan
				require.LessOrEqual(t, plan.DurationSeconds, previous.DurationSeconds*gapTolerance, "%v\n%v", previous, plan)
				require.GreaterOrEqual(t, plan.ThroughputGbps*gapTolerance, previous.ThroughputGbps, "%v\n%v", previous, plan)
				previous = plan
			}
		})
	}
}

func TestBindingCapIsSpentExceptForOneLateFault(t *testing.T) {
	request := newRequest(100 * units.TB)
	request.MaxCost = new(addFraction(findMinCost(t, request), 0.005))
	result := requireQuote(t, request)
	unplanned := removeFraction(*request.MaxCost, 0.002) - result.Cost.Ceiling
	require.InDelta(t, 2, unplanned.USD(), 1)
	require.True(t, result.IsCapTight)
	require.Contains(t, result.Plan.Notes[0], "within 2% of the cheapest plan")

	request.MaxCost = new(addFraction(*request.MaxCost, 0.01))
	require.Empty(t, requireQuote(t, request).Plan.Notes)
}

func TestStatedCapCountsVolumeDiscounts(t *testing.T) {
	request := newBuiltinRequest(100 * units.TB)
	request.MaxCost = new(findMinCost(t, request))
	result := requireQuote(t, request)
	headerOverhead := fullBuiltin.ComputeHeaderOverhead()
	ackOverhead := fullBuiltin.ComputeAckOverhead()
	volumes := map[profile.LinkKey]units.Bytes{}
	for _, route := range result.Plan.Routes {
		size := float64(100*units.TB) * route.Gbps / float64(result.WireRate)
		for _, link := range route.Links {
			volumes[profile.LinkKey{Src: link.Src, Dst: link.Dst}] += units.Bytes(size * (1 + headerOverhead))
			volumes[profile.LinkKey{Src: link.Dst, Dst: link.Src}] += units.Bytes(size * ackOverhead)
		}
	}
	bill := result.Cost.VMs + result.Cost.Store
	for _, cost := range fullBuiltin.ComputeEgressCosts(volumes) {
		bill += cost
	}
	require.InEpsilon(t, bill.USD(), request.MaxCost.USD(), 0.01)
}

func TestTiersRestartAtTheEndOfTheMonth(t *testing.T) {
	request := newBuiltinRequest(100 * units.TB)
	request.Now = time.Date(2027, 1, 10, 0, 0, 0, 0, time.UTC)
	midMonthCost := findMinCost(t, request)
	for _, hour := range []int{16, 20, 23, 29} {
		request.Now = time.Date(2027, 1, 31, hour, 0, 0, 0, time.UTC)
		request.MaxCost = new(findMinCost(t, request))
		require.Greater(t, *request.MaxCost, addFraction(midMonthCost, 0.01))
		requireQuote(t, request)
	}
	require.Contains(t, strings.Join(requireQuote(t, request).Plan.Notes, ""), "The month ends")
}

func TestRelayOnlyRegionsNeedConsentAndKeepTheirQuota(t *testing.T) {
	countRelays := func(result *Quote) (count int32) {
		for name, regionCount := range result.Plan.Vms {
			require.NotContains(t, name, "oci:")
			if strings.HasPrefix(name, "akamai:") {
				count += regionCount
			}
		}
		return count
	}
	request := newBuiltinRequest(100 * units.TB)
	request.Spec.DryRun = true
	without := requireQuote(t, request)
	require.Zero(t, countRelays(without))

	request.Spec.RelayProviders = []string{"akamai"}
	with := requireQuote(t, request)
	require.Greater(t, countRelays(with), int32(10))
	require.Contains(t, without.Plan.Notes[0], "akamai, this throughput would cost "+with.Cost.Total().String())

	request.ProviderVMLimits = map[string]int{"akamai": 5}
	require.Equal(t, int32(5), countRelays(requireQuote(t, request)))

	request.Spec.Source.Region = "akamai:us-iad"
	require.ErrorContains(t, ValidateSpec(request.Spec, fullBuiltin), "relay-only, so it cannot be")
	request.Spec.RelayProviders = []string{"linode"}
	require.ErrorContains(t, ValidateSpec(request.Spec, fullBuiltin), `["akamai" "oci"]`)
}

func TestFloorThatTheBootDefeatsIsRefused(t *testing.T) {
	request := newBuiltinRequest(units.GB)
	request.Spec.MinGbps = 1
	refusal := requireRefusal(t, request)
	require.InEpsilon(t, 8.0/67, float64(refusal.MaxThroughput), 0.05)
	request.Spec.MinGbps = float64(refusal.MaxThroughput)
	requireQuote(t, request)
}

func TestImpliedCapCoversTheVMsUntilTheDeadline(t *testing.T) {
	request := newRequest(units.MB)
	request.Spec.MaxCostNanodollars = nil
	request.Spec.DeadlineSeconds = 3600
	result := requireQuote(t, request)
	hourlyUSD := result.Cost.VMs.USD() / result.TransferTime.Hours()
	require.InDelta(t, 1.02, result.MaxCost.USD()/hourlyUSD, 0.02)
}

func TestLiveFleetKeepsItsRateInTheLastSeconds(t *testing.T) {
	request := newBuiltinRequest(100 * units.TB)
	first := requireQuote(t, request)
	request = newBuiltinRequest(20 * units.GB)
	request.IsAdmitted = true
	request.LiveVMs = map[string]int{}
	for name, count := range first.Plan.Vms {
		request.LiveVMs[name] = int(count)
	}
	require.InEpsilon(t, float64(first.WireRate), float64(requireQuote(t, request).WireRate), 1e-3)
}

func TestTransferWithinTheGuardTimeOfAResetHasNoDiscount(t *testing.T) {
	reset := time.Date(2027, 2, 1, 0, 0, 0, 0, time.UTC)
	require.Nil(t, computePeriodShares(reset.Add(-time.Minute), 0, 20*time.Second))
	require.Equal(t, []float64{0.5, 0.5}, computePeriodShares(reset.Add(-40*time.Second), 0, 20*time.Second))
	require.Equal(t, []float64{0, 1}, computePeriodShares(reset.Add(-time.Minute), 45*time.Second, 20*time.Second))

	request := newBuiltinRequest(100 * units.TB)
	request.Now = reset.Add(-profile.ResetGuardTime)
	costInGuard := findMinCost(t, request)
	request.Now = reset
	require.InEpsilon(t, int64(findMinCost(t, request)), int64(costInGuard), 0.001)
}

func TestQuoteRestartsTheTiersAtTheGuardTimeOfAReset(t *testing.T) {
	mesh := newBootMesh(0, map[string]time.Duration{"src": 0, "dst": 0})
	mesh.Region.MaxVMs = 1
	mesh.EditLink = nil
	mesh.Link = profile.Link{RatePerVM: 0.5, Price: 0.09, TierSchedule: "internet"}
	mesh.Tariff.Schedules = map[string][]profile.Tier{"internet": {{Price: 0.09}, {From: 800 * units.MB, Price: 0.01}}}
	request := newMeshRequest(mesh, 1250*units.MB) // The transfer takes 20 s.
	reset := time.Date(2027, 2, 1, 0, 0, 0, 0, time.UTC)
	request.Now = reset.Add(-time.Hour)
	discountedCost := findMinCost(t, request)
	// The transfer ends before the reset, but neither of its halves reaches the second tier.
	request.Now = reset.Add(-profile.ResetGuardTime - 10*time.Second)
	require.Greater(t, findMinCost(t, request), addFraction(discountedCost, 0.25))
}
