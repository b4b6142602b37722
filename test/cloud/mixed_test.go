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
	fetchDocument[any](f, 0, "cluster", "credentials", f.joinPath("keys"), "--profile", profilePath,
		"--region", siteRegion, "--region", gcpRegion)
	fetchDocument[any](f, 0, "work-store", "init", f.joinPath("work"))
	address := net.JoinHostPort(f.cloud.Address, "7400")
	cloudFlags := []string{"--credentials", f.joinPath("keys/authority.pem"), "--provisioner", "pool,gcp,aws"}
	operator := f.cli
	startProcess := func(arguments ...string) *harness.Process {
		process := operator.StartCommand(f.ctx, append(arguments, "--server", address)...)
		t.Cleanup(func() { _ = process.Process.Kill(); t.Log(process.WaitForResult().Stderr) })
		return process
	}
	coordinatorArguments := slices.Concat([]string{
		"coordinator", "--bootstrap", "--state-dir", f.joinPath("state"), "--list-interval", "500ms",
		"--work-store", f.joinPath("work"), "--profile", profilePath,
	}, cloudFlags)
	coordinator := startProcess(coordinatorArguments...)
	var hosts []*harness.Process
	for index, region := range []string{siteRegion, siteRegion, siteRegion, gcpRegion} {
		hosts = append(hosts, startProcess("gateway", "--credentials", f.joinPath("keys/join-"+region+".pem"),
			"--listen", net.JoinHostPort(f.cloud.Address, fmt.Sprint(7401+index))))
	}
	f.cli.Flags = []string{"--server", address, "--credentials", f.joinPath("keys/client.pem")}
	f.waitUntil("only the site's hosts have joined", func() bool {
		return len(fetchDocument[harness.Status](f, 0, "cluster", "status").Hosts) == 3 &&
			strings.Contains(hosts[3].ReadStderr(), "rents VMs")
	})
	quoted := fetchDocument[harness.Plan](f, 0,
		"plan", "--from", siteRegion, "--to", gcpRegion, "--size", "100TB", "--max-cost", "1000")
	require.InDelta(t, 0.95*uplinkGbps, quoted.ThroughputGbps, 0.05*uplinkGbps)

	f.locations = []string{siteRegion + "=" + f.joinPath("data"), gcpRegion + "=" + f.joinPath("copy")}
	require.Contains(t, f.cli.RunCommand(f.ctx, f.buildCopyArguments()...).Stderr, "cannot reach the directory")
	require.Empty(t, f.cloud.ListVMs())

	f.locations = []string{f.locations[0], "gs://bucket/copy", "s3://bucket/copy"}
	job := fetchDocument[harness.Job](f, 0, f.buildCopyArguments("--detach")...)
	// The next leader has to stop each gateway with the provisioner that started it.
	f.waitUntil("the job is finishing", releaseGate.isReached.Load)
	require.NoError(t, coordinator.Process.Kill())
	coordinator.WaitForResult()
	startProcess(coordinatorArguments...)
	releaseGate.open()
	job = fetchDocument[harness.Job](f, 0, "job", "wait", job.ID)
	require.Empty(t, job.FindEvents("stop_unconfirmed"))
	require.Empty(t, f.listExistingVMs())
	var invoiceUSD float64
	for _, vm := range f.cloud.ListVMs() {
		invoiceUSD += 1.71 * vm.ComputeBilledTime().Hours()
	}
	require.NoError(t, job.CheckBill(invoiceUSD))
	for _, destination := range f.locations[1:] {
		require.NoError(t, bucketserver.CompareCopy(f.ctx, f.rcloneEnvironment, f.joinPath("data"), destination))
	}
	harness.RequireDocument[any](f.ctx, t, operator, 0, append([]string{"cleanup"}, cloudFlags...)...)
	require.Empty(t, f.cloud.ListResources())
}
