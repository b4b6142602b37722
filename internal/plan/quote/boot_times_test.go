package quote

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// newBootMesh links "src" to "dst". Any other region has no link.
func newBootMesh(rate units.Gbps, bootSeconds map[string]time.Duration) profiletest.Mesh {
	mesh := profiletest.Mesh{
		Region:     profile.Region{MaxVMs: 8, VMEgress: 10, VMIngress: 16, VMPrice: 1.5, VMMinimumBilling: time.Minute},
		Link:       profile.Link{Price: 0.09},
		EditRegion: func(region *profile.Region) { region.VMBootTime = bootSeconds[region.Name] * time.Second },
		EditLink: func(link *profile.Link) {
			if link.Src == "src" && link.Dst == "dst" {
				link.RatePerVM = rate
			}
		},
	}
	for name := range bootSeconds {
		mesh.Names = append(mesh.Names, name)
	}
	return mesh
}

func newMeshRequest(mesh profiletest.Mesh, size units.Bytes) Request {
	return Request{
		Profile: mesh.BuildProfile(), Demands: []*wire.Demand{newDemand(1, size)}, TimeLimit: time.Hour,
		Spec: &hopcopyv1.JobSpec{
			Source: &hopcopyv1.Location{Region: "src"}, Destinations: []*hopcopyv1.Location{{Region: "dst"}},
		},
	}
}

func TestSlowBootOfAnUnusedRegionDelaysNoJob(t *testing.T) {
	expected := newMeshRequest(newBootMesh(5, map[string]time.Duration{"src": 40, "dst": 40}), 500*units.GB)
	request := newMeshRequest(newBootMesh(5, map[string]time.Duration{"src": 40, "dst": 40, "other": 600}), 500*units.GB)
	request.Spec.MaxCostNanodollars = new(int64(100 * units.Dollar))
	expected.Spec = request.Spec
	require.InDelta(t, requireQuote(t, expected).Plan.DurationSeconds, requireQuote(t, request).Plan.DurationSeconds, 1)
	request.Spec.DeadlineSeconds = 480.0
	require.Less(t, requireQuote(t, request).Plan.DurationSeconds, 480.0)
}

func TestHigherCapIsNotSlowerWithUnequalBootTimes(t *testing.T) {
	mesh := newBootMesh(0.25, nil)
	mesh.Names = []string{"src", "dst"}
	mesh.EditRegion = func(region *profile.Region) {
		if region.MaxVMs = 32; region.Name == "dst" {
			region.VMIngress = 2
			region.VMBootTime = time.Minute
		}
	}
	request := newMeshRequest(mesh, 13200*units.MB)
	shortest := math.Inf(1)
	for maxCost := 1.6; maxCost < 3; maxCost += 0.05 {
		request.Spec.MaxCostNanodollars = new(int64(maxCost * float64(units.Dollar)))
		duration := requireQuote(t, request).Plan.DurationSeconds
		require.Less(t, duration, 1.05*shortest, maxCost)
		shortest = min(shortest, duration)
	}
}

func TestFloorAndCapOfARefusalAcrossMonthsAreAccepted(t *testing.T) {
	mesh := newBootMesh(0, map[string]time.Duration{"src": 60, "dst": 60})
	mesh.Region.MaxVMs = 1
	mesh.EditLink = nil
	mesh.Link = profile.Link{RatePerVM: 0.5, Price: 0.09, TierSchedule: "internet"}
	mesh.Tariff.Schedules = map[string][]profile.Tier{"internet": {{Price: 0.09}, {From: 150 * units.TB, Price: 0.05}}}
	request := newMeshRequest(mesh, 400*units.TB)
	request.Now = time.Date(2027, 1, 9, 0, 0, 0, 0, time.UTC)
	request.Spec.MinGbps = 10.0
	refusal := requireRefusal(t, request)
	request.Spec.MinGbps = float64(roundDownRate(refusal.MaxThroughput))
	request.Spec.MaxCostNanodollars = new(int64(refusal.MinCost))
	requireQuote(t, request)
}

func TestFloorThatBootsMakeImpossibleIsRefusedWithoutAReserve(t *testing.T) {
	request := newMeshRequest(newBootMesh(5, map[string]time.Duration{"src": 60, "dst": 60}), units.GB)
	request.Spec.MinGbps = 5.0
	request.Spec.ReserveFraction = new(0.0)
	require.Contains(t, requireRefusal(t, request).Reason, "no plan meets the floor")
}

// newRelayRequest has a slow direct link and a fast relay at twice the price. The region "unused" has no link.
func newRelayRequest(size units.Bytes, bootSeconds, unusedBootSeconds int) Request {
	boot := time.Duration(bootSeconds)
	mesh := newBootMesh(0, map[string]time.Duration{
		"src": boot, "dst": boot, "relay": boot, "unused": time.Duration(unusedBootSeconds),
	})
	rates := map[[2]string]units.Gbps{{"src", "dst"}: 1, {"src", "relay"}: 10, {"relay", "dst"}: 10}
	mesh.EditLink = func(link *profile.Link) { link.RatePerVM = rates[[2]string{link.Src, link.Dst}] }
	return newMeshRequest(mesh, size)
}

func TestLaterDeadlineCostsNoMore(t *testing.T) {
	for name, request := range map[string]Request{
		"slow boot of an unused region": newRelayRequest(200*units.GB, 40, 600),
		"current VMs suffice":           newRelayRequest(20*units.GB, 300, 300),
	} {
		t.Run(name, func(t *testing.T) {
			lowestCost := math.Inf(1)
			for deadline := 9 * time.Minute; deadline <= 15*time.Minute; deadline += 20 * time.Second {
				request.Spec.DeadlineSeconds = deadline.Seconds()
				plan := requireQuote(t, request).Plan
				cost := float64(plan.CostNanodollars)
				require.Less(t, cost, 1.03*lowestCost, deadline)
				require.Less(t, plan.DurationSeconds, deadline.Seconds())
				lowestCost = min(lowestCost, cost)
			}
		})
	}
}

func TestSlowBootOfAnUnusedRegionChangesNoRefusal(t *testing.T) {
	for _, deadline := range []time.Duration{time.Minute, 9 * time.Minute} {
		expected := newRelayRequest(200*units.GB, 40, 40)
		expected.Spec.DeadlineSeconds = deadline.Seconds()
		expected.Spec.MaxCostNanodollars = new(int64(units.Dollar))
		request := newRelayRequest(200*units.GB, 40, 600)
		request.Spec = expected.Spec
		expectedRefusal, refusal := requireRefusal(t, expected), requireRefusal(t, request)
		require.Equal(t, expectedRefusal.IsCapTooLow, refusal.IsCapTooLow, deadline)
		require.InEpsilon(t, float64(expectedRefusal.MaxThroughput), float64(refusal.MaxThroughput), 0.03, deadline)
		require.InEpsilon(t, float64(expectedRefusal.MinCost), float64(refusal.MinCost), 0.03, deadline)

		request.Spec.MaxCostNanodollars = new(int64(refusal.MinCost))
		if !refusal.IsCapTooLow {
			request.Spec.DeadlineSeconds = 0
			request.Spec.MinGbps = float64(roundDownRate(refusal.MaxThroughput))
		}
		requireQuote(t, request)
	}
}
