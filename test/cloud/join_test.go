package cloud

import (
	"net"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/test/fakecloud"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestRentedCoordinatorAcceptsAJoinTokenOnlyFromItsVM(t *testing.T) {
	t.Parallel()
	var gateAddress string
	f := newFixture(t, fakecloud.Config{EditVM: func(vm *fakecloud.VM) {
		if strings.HasPrefix(vm.Name, "gw-") {
			vm.BootScript = strings.Replace(vm.BootScript, "\n", "\ncurl --silent http://"+gateAddress+"\n", 1)
		}
	}}, units.MB, "gs")
	mayBoot := make(chan struct{})
	gateAddress = f.cloud.StartServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		select {
		case <-mayBoot:
		case <-request.Context().Done():
		}
	}))
	f.runInit("")
	job := fetchDocument[harness.Job](f, 0, f.buildCopyArguments("--detach")...)
	f.waitUntil("a gateway is created", func() bool { return len(f.cloud.ListVMs()) > 1 })
	vms := f.cloud.ListVMs()
	require.Equal(t, http.StatusUnauthorized,
		f.redeemJoinToken(net.JoinHostPort(vms[0].Address, "7400"), ".config/hopcopy/cluster", vms[1]))
	close(mayBoot)
	f.requireDone(fetchDocument[harness.Job](f, 0, "job", "wait", job.ID))
}

// redeemJoinToken sends the token in the boot script of vm from this process, and returns the response's status.
func (f *fixture) redeemJoinToken(coordinatorAddress, keyDirectory string, vm fakecloud.VM) int {
	request, err := http.NewRequestWithContext(f.ctx, http.MethodPost, "https://"+coordinatorAddress+"/join/session", nil)
	require.NoError(f.t, err)
	request.Header.Set("Authorization", "Bearer "+regexp.MustCompile(`token=(\w+)`).FindStringSubmatch(vm.BootScript)[1])
	credentials, err := pki.ReadCredentials(f.joinPath(keyDirectory+"/client.pem"), pki.RoleClient)
	require.NoError(f.t, err)
	response, err := credentials.NewTransport(pki.HasRole(pki.RoleCoordinator)).RoundTrip(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	return response.StatusCode
}
