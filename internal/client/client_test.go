package client

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/pki"
)

func TestClusterOfAnotherReleaseGetsNoCall(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	serverCredentials, err := authority.IssueCredentials(pki.Identity{Role: pki.RoleCoordinator})
	require.NoError(t, err)
	clientCredentials, err := authority.IssueCredentials(pki.Identity{Role: pki.RoleClient})
	require.NoError(t, err)
	// Like an earlier release, this server states no version and accepts every call.
	var callCount atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.Contains(request.URL.Path, "JobService") {
			callCount.Add(1)
		}
		writer.Header().Set("Content-Type", "application/proto")
	}))
	server.TLS = serverCredentials.ServerConfig(pki.HasRole(pki.RoleClient))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	client := New([]string{server.Listener.Addr().String()}, clientCredentials, nil)
	defer client.Close()

	_, err = client.SubmitJob(t.Context(), connect.NewRequest(&hopcopyv1.SubmitJobRequest{}))
	require.ErrorContains(t, err, "runs another release")
	_, err = client.ResumeJob(t.Context(), connect.NewRequest(&hopcopyv1.ResumeJobRequest{}))
	require.ErrorContains(t, err, "runs another release")
	_, err = client.PauseJob(t.Context(), connect.NewRequest(&hopcopyv1.JobReference{}))
	require.ErrorContains(t, err, "runs another release: the coordinator states no wire version")
	require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
	require.Zero(t, callCount.Load())
}
