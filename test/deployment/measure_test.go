package deployment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestMeasuredProfileKeepsTheQuotaOfADeniedRegion(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0.02, harness.ChooseAddresses(1)...)
	f.startCoordinator(0, "--bootstrap", "--deny-region", "relay")
	f.startHosts("source", "west")
	f.waitForIdleHosts(2)
	f.RunJSONCommand(0, "profile", "measure", "--max-cost", "1", "--output", f.JoinPath("measured"))

	measured, err := profile.Load(f.JoinPath("measured"))
	require.NoError(t, err)
	require.Equal(t, buildProfile(0.02).Regions, measured.Regions)
}
