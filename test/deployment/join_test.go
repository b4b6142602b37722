package deployment

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/wire"
	"github.com/hopcopy/hopcopy/test/harness"
)

// newJoinProxy returns a handler that forwards requests to the coordinator as a host of region.
func (f *fixture) newJoinProxy(region string) http.Handler {
	credentials, err := pki.ReadCredentials(f.JoinPath("keys/join-"+region+".pem"), pki.RoleHost)
	require.NoError(f.T, err)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: f.addresses[0]})
	proxy.Transport = credentials.NewTransport(pki.HasRole(pki.RoleCoordinator))
	return proxy
}

// interceptHost returns the arguments of a host of region whose requests go to handler.
func (f *fixture) interceptHost(region string, handler http.HandlerFunc) []string {
	authority, err := pki.ReadAuthority(f.JoinPath("keys/authority.pem"))
	require.NoError(f.T, err)
	credentials, err := authority.IssueCredentials(pki.Identity{Role: pki.RoleCoordinator})
	require.NoError(f.T, err)
	server := httptest.NewUnstartedServer(handler)
	server.EnableHTTP2 = true
	server.TLS = credentials.ServerConfig(pki.HasRole(pki.RoleHost))
	server.StartTLS()
	f.T.Cleanup(server.Close)
	return []string{
		"gateway", "--server", server.Listener.Addr().String(), "--credentials", f.JoinPath("keys/join-" + region + ".pem"),
	}
}

func TestHostOfAnotherWireVersionExitsAndNamesBothVersions(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, harness.ChooseAddresses(1)...)
	f.startCoordinator(0, "--bootstrap")
	f.GetStatus()
	proxy := f.newJoinProxy("west")
	result := f.RunCommand(f.interceptHost("west", func(response http.ResponseWriter, request *http.Request) {
		request.Header.Set("Hopcopy-Wire-Version", "4")
		proxy.ServeHTTP(response, request)
	})...)
	require.Contains(t, result.Stderr,
		fmt.Sprint("the host has wire version 4, but the coordinator has version ", wire.Version))
	require.Positive(t, result.ExitCode)
	require.Empty(t, f.GetStatus().Hosts)
}

// readFirstMessage returns the first envelope of a streaming request: flags (1), length (4) and the message.
func readFirstMessage(body io.Reader) (*bytes.Buffer, error) {
	envelope := &bytes.Buffer{}
	_, err := io.CopyN(envelope, body, 5)
	if err == nil {
		_, err = io.CopyN(envelope, body, int64(binary.BigEndian.Uint32(envelope.Bytes()[1:])))
	}
	return envelope, err
}

func TestAbandonedJoinRequestDoesNotDisplaceItsHost(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, harness.ChooseAddresses(1)...)
	f.generateSource(units.MB)
	f.startCoordinator(0, "--bootstrap")
	f.startHosts("source", "east")
	f.GetStatus()
	proxy := f.newJoinProxy("west")
	var abandoned atomic.Pointer[http.Request]
	arguments := f.interceptHost("west", func(response http.ResponseWriter, request *http.Request) {
		if abandoned.Load() != nil {
			proxy.ServeHTTP(response, request)
			return
		}
		message, err := readFirstMessage(request.Body)
		assert.NoError(t, err)
		delayed := request.Clone(f.Ctx)
		delayed.Body = io.NopCloser(message)
		abandoned.Store(delayed)
		panic(http.ErrAbortHandler)
	})
	f.startMachine(append([]string{binaryPath}, arguments...)...)
	f.waitForIdleHosts(3)

	response := httptest.NewRecorder()
	proxy.ServeHTTP(response, abandoned.Load())
	require.Equal(t, http.StatusOK, response.Code)
	require.Len(t, f.GetStatus().Hosts, 3)
	f.requireDone(f.runCopy(0, "--max-cost", "1"))
}
