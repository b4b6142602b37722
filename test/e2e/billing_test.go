package e2e

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/test/harness"
)

var billingJobCount = flag.Int("billing-jobs", 2, "number of jobs with tiers, whole-hour billing and a killed relay")

// newTieredFixture returns a cloud with three volume tiers. The relay-only provider "cheap" bills whole hours,
// and its quota is lower than the two VMs that the fastest plan would use.
func newTieredFixture(t *testing.T) *fixture {
	f := newFixture(t)
	mesh := newEndpointMesh()
	mesh.Names = append(mesh.Names, "cheap:relay")
	mesh.Region.VMPrice = 0.0005
	mesh.Tariff.Schedules = map[string][]profile.Tier{
		"internet": {{Price: 0.12}, {From: 5 * units.MB, Price: 0.1}, {From: 30 * units.MB, Price: 0.07}},
	}
	mesh.EditRegion = func(region *profile.Region) {
		if region.Provider == "cheap" {
			region.IsRelayOnly = true
			region.MaxVMs = 4
			region.ProviderMaxVMs = 1
			region.VMPrice = 0.0001
			region.VMBillingIncrement = time.Hour
		}
	}
	mesh.EditLink = func(link *profile.Link) {
		link.Price = 0.005
		if link.Src != "cheap:relay" {
			link.TierSchedule = "internet"
		}
	}
	f.useMesh(mesh)
	return f
}

func TestCapTwoPercentAboveTheTieredInvoiceSuffices(t *testing.T) {
	f := newTieredFixture(t)
	f.CLI.Flags = append(f.CLI.Flags, "--scale", "10")
	f.generateSource(400*units.MB, 20)
	refused := f.runCopy(harness.ExitRefused, "--max-cost", "0.01")
	require.Contains(t, refused.Reason, "--relay-provider cheap would need only")
	planArguments := harness.FormatPlanArguments(newEndpointMesh().Names, refused.BytesTotal, 0)
	bare := harness.RequireDocument[harness.Plan](f, harness.ExitRefused, append(planArguments, "--reserve=0",
		"--max-cost=0")...)
	job := f.runCopy(0, "--max-cost", harness.FormatNumber(1.02*bare.MinCostUSD))
	f.requireDone(job)
	invoice := f.getInvoice(job)
	t.Logf("the stated cap is %.4f times the invoice", refused.RequiredCostUSD/invoice.TotalUSD)
	require.LessOrEqual(t, job.MaxCostUSD, 1.02*invoice.TotalUSD)
	for _, link := range invoice.Links {
		require.NotEqual(t, "cheap:relay", link.Dst)
	}
}

func TestBillStaysWithinTheCapWhenAnHourlyRelayDies(t *testing.T) {
	t.Parallel()
	for seed := range *billingJobCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f := newTieredFixture(t)
			f.generateSource(60*units.MB, 20)
			f.StartCluster()
			minCost := f.runCopy(harness.ExitRefused, "--max-cost", "0.002", "--relay-provider", "cheap").RequiredCostUSD
			maxCost := minCost * (1 + 0.1*rand.New(rand.NewPCG(uint64(seed), 1)).Float64())
			job := f.runCopy(0, "--max-cost", harness.FormatNumber(maxCost), "--relay-provider", "cheap", "--detach")
			waitForJob := func(condition func(harness.Job) bool) {
				f.WaitUntil("the job progresses", func() bool {
					job = f.GetJob(job.ID)
					return job.HasStopped() || condition(job)
				})
			}
			waitForJob(func(job harness.Job) bool { return job.State == "running" && job.Destinations[0].BytesDelivered > 0 })
			require.Equal(t, 1, job.AdmittedPlan.VMs["cheap:relay"])
			require.NoError(t, syscall.Kill(f.findGateway("cheap:relay").PID, syscall.SIGKILL))
			waitForJob(harness.Job.HasStopped)
			t.Logf("%s with %.4f of the cap", job.State, job.SpentUSD/job.MaxCostUSD)
			require.Contains(t, []string{"done", "paused"}, job.State, job.Reason)
			f.requireWithinCap(job)
			require.Greater(t, f.getInvoice(job).VMUSD, 0.0001)
		})
	}
}
