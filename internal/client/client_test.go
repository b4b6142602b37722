package client

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// connectToServer returns a client of a server that has a coordinator's credentials.
func connectToServer(t *testing.T, handler http.HandlerFunc) *Client {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	serverCredentials, err := authority.IssueCredentials(pki.Identity{Role: pki.RoleCoordinator})
	require.NoError(t, err)
	clientCredentials, err := authority.IssueCredentials(pki.Identity{Role: pki.RoleClient})
	require.NoError(t, err)
	server := httptest.NewUnstartedServer(handler)
	server.TLS = serverCredentials.ServerConfig(pki.HasRole(pki.RoleClient))
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	client := New([]string{server.Listener.Addr().String()}, clientCredentials, nil)
	t.Cleanup(client.Close)
	return client
}

func TestClusterOfAnotherReleaseGetsNoCall(t *testing.T) {
	// Like an earlier release, this server states no version and accepts every call.
	var callCount atomic.Int64
	client := connectToServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if strings.Contains(request.URL.Path, "JobService") {
			callCount.Add(1)
		}
		writer.Header().Set("Content-Type", "application/proto")
	})

	_, err := client.SubmitJob(t.Context(), connect.NewRequest(&hopcopyv1.SubmitJobRequest{}))
	require.ErrorContains(t, err, "runs another release")
	_, err = client.ResumeJob(t.Context(), connect.NewRequest(&hopcopyv1.ResumeJobRequest{}))
	require.ErrorContains(t, err, "runs another release")
	_, err = client.PauseJob(t.Context(), connect.NewRequest(&hopcopyv1.JobReference{}))
	require.ErrorContains(t, err, "runs another release: the coordinator states no wire version")
	require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
	require.Zero(t, callCount.Load())
}

func TestCommandThatFindsNoWorkStoreSaysThatItMayStillApply(t *testing.T) {
	client := connectToServer(t, func(writer http.ResponseWriter, request *http.Request) {
		wire.SetVersionHeader(writer.Header())
		failure := connect.NewError(connect.CodeUnavailable, errors.New("mount the work store"))
		failure.Meta().Set(wire.MissingWorkStoreHeader, "true")
		assert.NoError(t, connect.NewErrorWriter().Write(writer, request, failure))
	})
	var reading sync.WaitGroup
	defer reading.Wait()
	reading.Go(func() {
		_, err := client.GetJob(t.Context(), connect.NewRequest(&hopcopyv1.GetJobRequest{}))
		assert.EqualError(t, err, "unavailable: mount the work store")
	})
	_, err := client.SubmitJob(t.Context(), connect.NewRequest(&hopcopyv1.SubmitJobRequest{}))
	require.ErrorContains(t, err, "mount the work store; the command may still take effect")
}
