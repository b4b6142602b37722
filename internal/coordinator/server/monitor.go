package server

import (
	"context"
	"errors"
	"net/http"

	"connectrpc.com/connect"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/api/hopcopy/v1/hopcopyv1connect"
	"github.com/hopcopy/hopcopy/internal/coordinator"
	"github.com/hopcopy/hopcopy/internal/coordinator/consensus"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/wire"
)

type overviewResponse = connect.Response[hopcopyv1.Overview]

// monitor serves the read-only endpoints that leaders and followers both answer.
type monitor struct {
	service *coordinator.Coordinator
	member  *consensus.Member
	peers   map[string]consensus.Peer
}

// GetOverview answers from local state on the leader, and otherwise forwards the call, at most once.
func (m monitor) GetOverview(
	ctx context.Context, request *connect.Request[hopcopyv1.GetOverviewRequest],
) (*overviewResponse, error) {
	err := m.member.ConfirmLeadership(ctx)
	if err == nil {
		return m.service.GetOverview(ctx, request)
	}
	if caller, _ := pki.IdentityFromContext(ctx); caller.Role == pki.RoleCoordinator {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	return m.forwardToLeader(ctx, request.Msg)
}

// forwardToLeader calls all peers concurrently, so that a frozen follower does not delay the leader's reply.
func (m monitor) forwardToLeader(
	ctx context.Context, request *hopcopyv1.GetOverviewRequest,
) (*overviewResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	responses := make(chan *overviewResponse, len(m.peers))
	for _, peer := range m.peers {
		go func() {
			client := hopcopyv1connect.NewMonitorServiceClient(&http.Client{Transport: peer.Transport}, "https://"+peer.Address)
			// Any error means that the peer is not a reachable leader.
			response, _ := client.GetOverview(ctx, connect.NewRequest(request))
			responses <- response
		}()
	}
	for range m.peers {
		if response := <-responses; response != nil {
			return connect.NewResponse(response.Msg), nil
		}
	}
	return nil, connect.NewError(connect.CodeUnavailable, errors.New("no leader is reachable from this coordinator"))
}

func (m monitor) listStatuses(ctx context.Context) (machine.Jobs, error) {
	if err := m.member.ConfirmLeadership(ctx); err != nil {
		return machine.Jobs{}, err
	}
	return m.service.ListStatuses(ctx)
}

func (m monitor) serveReadiness(writer http.ResponseWriter, _ *http.Request) {
	if !m.service.IsLeader() && !m.member.IsFollower() {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
}

// serveLiveness also states the wire version, which a client checks before each call.
func serveLiveness(writer http.ResponseWriter, _ *http.Request) {
	wire.SetVersionHeader(writer.Header())
	writer.WriteHeader(http.StatusOK)
}
