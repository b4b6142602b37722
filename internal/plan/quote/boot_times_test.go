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
