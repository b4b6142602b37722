package cloud

import (
	"net"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/fakecloud"
)

func TestOwnCoordinatorRentsWithinQuotasAndAcceptsEachJoinTokenOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{VCPUQuotas: map[string]int{fullRegion: 5}}, 20*units.MB, "gs")
	address := net.JoinHostPort(f.cloud.Address, "7400")
	f.RunJSONCommand(0, "cluster", "credentials", f.JoinPath("keys"))
	cloudFlags := []string{"--credentials", f.JoinPath("keys/authority.pem"), "--provisioner", "aws,gcp"}
	operator := f.CLI
	coordinator := operator.StartCommand(f.Ctx, slices.Concat([]string{
		"coordinator", "--bootstrap", "--server", address, "--state-dir", f.JoinPath("state"), "--list-interval", "500ms",
		"--work-store", "s3://bucket/work", "--profile", f.JoinPath("profile"),
	}, cloudFlags)...)
	f.CLI.Flags = []string{"--server", address, "--credentials", f.JoinPath("keys/client.pem")}
	job := f.RunJobCommand(0, f.buildCopyArguments("--detach")...)
	f.WaitForDelivery(job.ID, 0.2)

	relay := f.findVM(relayRegion, "gw-")
	require.Equal(t, http.StatusUnauthorized, f.redeemJoinToken(address, "keys", relay))

	f.cloud.HangVM(relay.Name)
	f.requireDone(f.RunJobCommand(0, "job", "wait", job.ID))
	require.NoError(t, coordinator.Process.Kill())
	log := coordinator.WaitForResult().Stderr
	require.NotContains(t, log, "quota is exhausted")
	requireNoSecret(t, "the log", log)
	f.WithCLI(operator).RunJSONCommand(0, append([]string{"cleanup"}, cloudFlags...)...)
	require.Empty(t, f.cloud.ListResources())
}
