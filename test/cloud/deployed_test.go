package cloud

import (
	"net"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/fakecloud"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestOwnCoordinatorRentsWithinQuotasAndAcceptsEachJoinTokenOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{VCPUQuotas: map[string]int{fullRegion: 5}}, 20*units.MB, "gs")
	address := net.JoinHostPort(f.cloud.Address, "7400")
	fetchDocument[any](f, 0, "cluster", "credentials", f.joinPath("keys"))
	cloudFlags := []string{"--credentials", f.joinPath("keys/authority.pem"), "--provisioner", "aws,gcp"}
	operator := f.cli
	coordinator := operator.StartCommand(f.ctx, slices.Concat([]string{
		"coordinator", "--bootstrap", "--server", address, "--state-dir", f.joinPath("state"), "--list-interval", "500ms",
		"--work-store", "s3://bucket/work", "--profile", f.joinPath("profile"),
	}, cloudFlags)...)
	f.cli.Flags = []string{"--server", address, "--credentials", f.joinPath("keys/client.pem")}
	job := fetchDocument[harness.Job](f, 0, f.buildCopyArguments("--detach")...)
	f.waitForDelivery(job.ID, 0.2)

	relay := f.findVM(relayRegion, "gw-")
	require.Equal(t, http.StatusUnauthorized, f.redeemJoinToken(address, "keys", relay))

	f.cloud.HangVM(relay.Name)
	f.requireDone(fetchDocument[harness.Job](f, 0, "job", "wait", job.ID))
	require.NoError(t, coordinator.Process.Kill())
	log := coordinator.WaitForResult().Stderr
	require.NotContains(t, log, "quota is exhausted")
	requireNoSecret(t, "the log", log)
	harness.RequireDocument[any](f.ctx, t, operator, 0, append([]string{"cleanup"}, cloudFlags...)...)
	require.Empty(t, f.cloud.ListResources())
}
