package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
	"github.com/hopcopy/hopcopy/test/harness"
)

const builtinPlanCommand = "plan --from aws:us-east-1 --to gcp:europe-west1 --to azure:koreacentral "

func (f *fixture) planWithBuiltinProfile(expectedExitCode int, flags string) harness.Plan {
	f.T.Helper()
	return harness.RequireDocument[harness.Plan](f.WithCLI(harness.CLI{Binary: binaryPath}), expectedExitCode,
		strings.Fields(builtinPlanCommand+flags)...)
}

// newEndpointMesh returns the fixture's source and destination regions with equal links between them.
func newEndpointMesh() profiletest.Mesh {
	return profiletest.Mesh{
		Names:  append([]string{sourceRegion}, destinationRegions...),
		Region: profile.Region{MaxVMs: 1, VMEgress: 0.1, VMIngress: 0.1, VMPrice: 0.005},
		Link:   profile.Link{RatePerVM: 0.05, Price: 0.09, RTT: 10 * time.Millisecond},
	}
}

func (f *fixture) useMesh(mesh profiletest.Mesh) (directory string) {
	directory = f.T.TempDir()
	require.NoError(f.T, mesh.BuildProfile().Save(directory))
	f.CLI.Flags = []string{"--profile", directory}
	return directory
}

func TestBuiltinProfileQuotesRequestFeesAndTheWriteRamp(t *testing.T) {
	plan := newFixture(t).planWithBuiltinProfile(0, "--size 2.7TB --objects 90000000 --max-cost 5000")
	require.InDelta(t, 1400, plan.CostUSD, 100)
	require.Greater(t, plan.DurationSeconds, 7200.0)
}

func TestSmallPlanIsNeverSlowerAtAHigherCap(t *testing.T) {
	f := newFixture(t)
	for _, size := range []string{"1MB", "1GB"} {
		flags := "--from gcp:australia-southeast1 --state-dir " + f.CLI.StateDirectory + " --size " + size + " --max-cost "
		minCost := f.planWithBuiltinProfile(harness.ExitRefused, flags+"0").MinCostUSD
		var previous harness.Plan
		for _, factor := range []float64{1, 1.01, 1.03, 1.1, 1.3, 2, 10} {
			plan := f.planWithBuiltinProfile(0, flags+harness.FormatNumber(factor*minCost))
			require.GreaterOrEqual(t, plan.ThroughputGbps, 0.999*previous.ThroughputGbps, "%s at %v", size, factor)
			previous = plan
		}
	}
}

func TestProfileWithAMisspelledColumnOrAnEndlessRowIsRejected(t *testing.T) {
	f := newFixture(t)
	directory := f.useMesh(newEndpointMesh())
	for cause, content := range map[string][]byte{
		"rename it to capacity_gbps": []byte("src,dst,gbps_per_vm,usd_per_gb,capacity_gbs\n"),
		"a row exceeds the limit":    bytes.Repeat([]byte(","), int(30*units.MB)),
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "links.csv"), content, 0o644))
		result := f.RunCommand("profile", "validate")
		assert.Equal(t, 2, result.ExitCode, cause)
		assert.Contains(t, result.Stderr, cause)
	}
}

func TestDryRunAndFloorCountTheBoot(t *testing.T) {
	f := newFixture(t)
	mesh := newEndpointMesh()
	mesh.Region.VMBootTime = 2 * time.Second
	f.useMesh(mesh)
	f.generateSource(units.MB, 4)
	require.Greater(t, f.runCopy(0, "--max-cost", "1", "--dry-run").AdmittedPlan.DurationSeconds, 2.0)
	require.Contains(t, f.runCopy(harness.ExitRefused, "--min-gbps", "0.01").Reason, "no plan meets the floor")
}

func TestCapOfADeadlineCoversTheVMsUntilThen(t *testing.T) {
	f := newFixture(t)
	f.useMesh(newEndpointMesh())
	f.generateSource(units.MB, 4)
	job := f.runCopy(0, "--deadline", "1h")
	f.requireDone(job)
	require.Greater(t, job.MaxCostUSD, 3*0.005)
}

func TestDirectCopyIsNotReplannedWhenTheFirstDestinationIsUpToDate(t *testing.T) {
	f := newFixture(t)
	f.useMesh(newEndpointMesh())
	f.generateSource(40*units.MB, 40)
	both := f.destinations
	f.destinations = both[:1]
	f.runCopy(0, "--max-cost", "1", "--scale", "20")
	f.destinations = both
	result := f.RunCommand(f.buildCopyArguments("--min-gbps", "0.001", "--strategy", "direct", "--scale", "1")...)
	job, err := harness.DecodeResult[harness.Job](result, 0)
	require.Empty(t, job.FindEvents("floor_missed"))
	require.NoError(t, err)
	f.requireDone(job)
	require.Empty(t, job.FindEvents("replanned"))
}
