package deployment

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/wire"
	"github.com/hopcopy/hopcopy/test/harness"
)

var planArguments = []string{"plan", "--from=source", "--to=west", "--size=1GB", "--max-cost=10"}

// newNetworkClassFixture starts a coordinator with flags. Its profile's network class halves every price.
// It also returns the plan for planArguments without the cluster.
func newNetworkClassFixture(t *testing.T, flags ...string) (*fixture, harness.Plan) {
	t.Parallel()
	f := newFixture(t, 0.02, harness.ChooseAddresses(1)...)
	network := buildProfile(0.02)
	network.Tariff.Schedules = map[string][]profile.Tier{"premium": {{Price: 2 * usdPerGB}}}
	for index := range network.Links {
		network.Links[index].DefaultClassSchedule = "premium"
	}
	require.NoError(t, network.EditRegions(func(region *profile.Region) {
		region.NetworkClass = "standard"
		region.MTU = 1500
	}).Save(f.JoinPath("profile")))
	f.writeFile("vms/.keep", "")
	f.startCoordinator(0, append(f.writeFakeProvider(), flags...)...)
	local := harness.CLI{Binary: binaryPath, Flags: []string{"--profile", f.JoinPath("profile")}}
	return f, harness.RequireDocument[harness.Plan](f.WithCLI(local), 0, planArguments...)
}

func TestConfirmedNetworkClassIsQuotedAndLaunched(t *testing.T) {
	f, expected := newNetworkClassFixture(t, "--network-class=standard")
	require.Equal(t, expected, harness.RequireDocument[harness.Plan](f, 0, planArguments...))

	f.generateSource(units.MB)
	f.runCopy(0, "--max-cost=1", "--dry-run")
	paths, err := filepath.Glob(f.JoinPath("gw-*.json"))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	launch := &wire.Launch{}
	require.NoError(t, protojson.Unmarshal(content, launch))
	require.Equal(t, "standard", launch.NetworkClass)
}

func TestUnconfirmedNetworkClassCostsTheDefaultPrices(t *testing.T) {
	f, cheap := newNetworkClassFixture(t)
	require.InEpsilon(t, 2*cheap.CostUSD, harness.RequireDocument[harness.Plan](f, 0, planArguments...).CostUSD, 1e-3)
}

func TestNoJobUsesARegionThatTheOperatorDenies(t *testing.T) {
	f, unrestricted := newNetworkClassFixture(t, "--deny-region=relay,vac*")
	require.Greater(t, unrestricted.VMs["relay"]+unrestricted.VMs["vacant"], 0)
	f.generateSource(30 * units.MB)
	plan := f.runCopy(0, "--max-cost=1", "--dry-run", "--allow-region=relay").AdmittedPlan
	require.Zero(t, plan.VMs["relay"]+plan.VMs["vacant"])
}
