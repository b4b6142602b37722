package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

func TestJobsQuoteOmitsTheMarginForItsCleanup(t *testing.T) {
	f := newFixture(t)
	mesh := newEndpointMesh()
	mesh.Region.VMPrice = 1.5
	mesh.Region.VMMinimumBilling = time.Hour
	f.useMesh(mesh)
	f.writeSourceKeys("reads")
	job := harness.RequireDocument[struct {
		SpentUSD float64 `json:"spent_usd"`
		Plan     struct {
			CostUSD      float64 `json:"cost_usd"`
			PriorCostUSD float64 `json:"prior_cost_usd"`
		} `json:"admitted_plan"`
	}](f, 0, f.buildCopyArguments("--max-cost", "30")...)
	require.InEpsilon(t, job.SpentUSD, job.Plan.PriorCostUSD+job.Plan.CostUSD, 0.05)
}
