package pool

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/wire"
	"github.com/hopcopy/hopcopy/internal/wire/wireconnect"
)

type joinStream = connect.BidiStreamForClient[wire.HostState, wire.HostCommand]

func connectHost(t *testing.T) (*testCoordinator, wireconnect.PoolServiceClient) {
	t.Parallel()
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	credentials, err := authority.IssueCredentials(pki.Identity{Role: pki.RoleHost, Name: testRegion})
	require.NoError(t, err)
	coordinator := startCoordinator(t, authority)
	t.Cleanup(coordinator.server.CloseClientConnections)
	client := &http.Client{Transport: credentials.NewTransport(pki.HasRole(pki.RoleCoordinator))}
	return coordinator, wireconnect.NewPoolServiceClient(client, coordinator.server.URL)
}

// sendFirstState returns the coordinator's answer.
func sendFirstState(stream *joinStream, streamSequence uint64) error {
	// Receive returns the cause of a failed Send.
	_ = stream.Send(&wire.HostState{
		Id: "host-1", Address: fmt.Sprint("host:", streamSequence), StreamSequence: streamSequence,
	})
	_, err := stream.Receive()
	return err
}

func TestNewestStreamOfAHostWinsInEitherOrder(t *testing.T) {
	coordinator, client := connectHost(t)
	var streams [3]*joinStream
	for index := range streams {
		streams[index] = client.Join(t.Context())
		wire.SetVersionHeader(streams[index].RequestHeader())
	}
	require.NoError(t, sendFirstState(streams[1], 1))
	require.ErrorContains(t, sendFirstState(streams[0], 0), errStreamReplaced.Error())
	require.Equal(t, "host:1", coordinator.ListHosts()[0].Address)

	require.NoError(t, sendFirstState(streams[2], 2))
	_, err := streams[1].Receive()
	require.ErrorContains(t, err, errStreamReplaced.Error())
	require.Len(t, coordinator.ListHosts(), 1)
}

func TestHostOfAnotherWireVersionIsRejected(t *testing.T) {
	coordinator, client := connectHost(t)
	err := sendFirstState(client.Join(t.Context()), 1)
	require.True(t, isRejection(err))
	require.ErrorContains(t, err,
		fmt.Sprint("the host states no wire version, but the coordinator has version ", wire.Version))
	require.Empty(t, coordinator.ListHosts())
}

func TestHostCannotKeepALeaseExtensionFromAnotherHostsGateway(t *testing.T) {
	p := New(profile.Builtin(), discardLogger)
	var owner *member
	for index, isRunning := range []bool{false, true, true} {
		owner = &member{region: testRegion, isConnected: true, commands: make(chan *wire.HostCommand, 1)}
		state := &wire.HostState{Id: fmt.Sprint("host-", index), GatewayId: "gw-1", Running: isRunning}
		p.applyChange(func() { require.NoError(t, p.addMember(owner, state, "")) })
	}
	require.NoError(t, p.ExtendLease(t.Context(), "gw-1", time.Now()))
	require.Len(t, owner.commands, 1)
}
