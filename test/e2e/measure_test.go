package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestMeasuredProfileShowsASlowedLinkWithinTheCap(t *testing.T) {
	f := newFixture(t)
	f.StartCluster()
	require.NoError(t, f.CLI.ChangeLink(f.Ctx, sourceRegion, relayRegion, "--rate-factor", "0.2"))
	output := filepath.Join(t.TempDir(), "measured")
	arguments := []string{"profile", "measure", "--allow-region", "aws:*", "--output", output, "--max-cost"}

	maxCost := harness.RequireDocument[harness.Plan](f, 3, append(arguments, "0.000001")...).MinCostUSD
	spent := f.RunJobCommand(0, append(arguments, harness.FormatNumber(maxCost))...).SpentUSD
	require.LessOrEqual(t, harness.RequireDocument[harness.Invoice](f, 0, "cluster", "invoice").TotalUSD, spent)
	require.LessOrEqual(t, spent, maxCost)
	require.InDelta(t, spent, harness.RequireDocument[harness.Invoice](f, 0, "cluster", "spend").TotalUSD, 1e-9)

	measured, err := profile.Load(output)
	require.NoError(t, err)
	slowed, _ := measured.LookupLink(sourceRegion, relayRegion)
	// A busy machine lowers the rate and raises the delay, so only the other bounds are certain.
	require.Positive(t, float64(slowed.RatePerVM))
	require.Less(t, float64(slowed.RatePerVM), 0.03/2)
	require.GreaterOrEqual(t, slowed.RTT.Seconds(), 0.010)
	unmeasured, _ := measured.LookupLink(sourceRegion, destinationRegions[0])
	require.InDelta(t, 0.005, float64(unmeasured.RatePerVM), 1e-12)
}
