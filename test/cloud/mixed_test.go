package cloud

import (
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/fakecloud"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestMixedClusterDeliversADirectoryToTwoBuckets(t *testing.T) {
	t.Parallel()
	const siteRegion, uplinkGbps = "site:lab", 20
	releaseGate := newRequestGate(t, isOwnerRelease)
	f := newFixture(t, installGates(fakecloud.Config{}, releaseGate), 20*units.MB, "gs")
	profilePath, err := filepath.Abs("../../docs/on-premises-profile")
	require.NoError(t, err)
	f.RunJSONCommand(0, "cluster", "credentials", f.JoinPath("keys"), "--profile", profilePath,
		"--region", siteRegion, "--region", gcpRegion)
	f.RunJSONCommand(0, "work-store", "init", f.JoinPath("work"))
	address := net.JoinHostPort(f.cloud.Address, "7400")
	cloudFlags := []string{"--credentials", f.JoinPath("keys/authority.pem"), "--provisioner", "pool,gcp,aws"}
	operator := f.CLI
	startProcess := func(arguments ...string) *harness.Process {
		process := operator.StartCommand(f.Ctx, append(arguments, "--server", address)...)
		t.Cleanup(func() { _ = process.Process.Kill(); t.Log(process.WaitForResult().Stderr) })
		return process
	}
	coordinatorArguments := slices.Concat([]string{
		"coordinator", "--bootstrap", "--state-dir", f.JoinPath("state"), "--list-interval", "500ms",
		"--work-store", f.JoinPath("work"), "--profile", profilePath,
	}, cloudFlags)
	coordinator := startProcess(coordinatorArguments...)
	var hosts []*harness.Process
	for index, region := range []string{siteRegion, siteRegion, siteRegion, gcpRegion} {
		hosts = append(hosts, startProcess("gateway", "--credentials", f.JoinPath("keys/join-"+region+".pem"),
			"--listen", net.JoinHostPort(f.cloud.Address, fmt.Sprint(7401+index))))
	}
	f.CLI.Flags = []string{"--server", address, "--credentials", f.JoinPath("keys/client.pem")}
	f.WaitUntil("only the site's hosts have joined", func() bool {
		return len(f.GetStatus().Hosts) == 3 &&
			strings.Contains(hosts[3].ReadStderr(), "rents VMs")
	})
	quoted := harness.RequireDocument[harness.Plan](f, 0,
		"plan", "--from", siteRegion, "--to", gcpRegion, "--size", "100TB", "--max-cost", "1000")
	require.InDelta(t, 0.95*uplinkGbps, quoted.ThroughputGbps, 0.05*uplinkGbps)

	f.locations = []string{siteRegion + "=" + f.JoinPath("data"), gcpRegion + "=" + f.JoinPath("copy")}
	require.Contains(t, f.RunCommand(f.buildCopyArguments()...).Stderr, "cannot reach the directory")
	require.Empty(t, f.cloud.ListVMs())

	f.locations = []string{f.locations[0], "gs://bucket/copy", "s3://bucket/copy"}
	job := f.RunJobCommand(0, f.buildCopyArguments("--detach")...)
	// The next leader has to stop each gateway with the provisioner that started it.
	f.WaitUntil("the job is finishing", releaseGate.isReached.Load)
	require.NoError(t, coordinator.Process.Kill())
	coordinator.WaitForResult()
	startProcess(coordinatorArguments...)
	releaseGate.open()
	job = f.RunJobCommand(0, "job", "wait", job.ID)
	require.Empty(t, job.FindEvents("stop_unconfirmed"))
	require.Empty(t, f.listExistingVMs())
	var invoiceUSD float64
	for _, vm := range f.cloud.ListVMs() {
		invoiceUSD += 1.71 * vm.ComputeBilledTime().Hours()
	}
	require.NoError(t, job.CheckBill(invoiceUSD))
	for _, destination := range f.locations[1:] {
		require.NoError(t, bucketserver.CompareCopy(f.Ctx, f.rcloneEnvironment, f.JoinPath("data"), destination))
	}
	f.WithCLI(operator).RunJSONCommand(0, append([]string{"cleanup"}, cloudFlags...)...)
	require.Empty(t, f.cloud.ListResources())
}
