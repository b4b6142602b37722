package consensus

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"connectrpc.com/connect"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/hopcopy/hopcopy/internal/wire"
	"github.com/hopcopy/hopcopy/internal/wire/wireconnect"
)

// HandlerPath is the path below which Handler must be mounted.
const HandlerPath = "/consensus"

// Handler serves the other members. The caller must restrict it to authenticated coordinators.
func (m *Member) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle(wireconnect.NewMembershipServiceHandler(membershipService{m}))
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		replica := m.replica.Load()
		if replica == nil {
			http.Error(writer, "replica is not running", http.StatusServiceUnavailable)
			return
		}
		if request.URL.Path == rafthttp.RaftPrefix {
			if err := replica.checkProposer(request); err != nil {
				http.Error(writer, err.Error(), http.StatusServiceUnavailable)
				return
			}
		}
		replica.peerHandler.ServeHTTP(boundedWriter{writer}, request)
	})
	return http.StripPrefix(HandlerPath, mux)
}

type membershipService struct {
	member *Member
}

func (s membershipService) getLeaderReplica() (*replica, error) {
	if replica := s.member.replica.Load(); replica != nil && replica.isLeader() {
		return replica, nil
	}
	return nil, connect.NewError(connect.CodeUnavailable, ErrNotLeader)
}

func (s membershipService) GetMemberStatus(
	context.Context, *connect.Request[emptypb.Empty],
) (*connect.Response[wire.MemberStatus], error) {
	if log := s.member.idleLog.Load(); log != nil {
		// A member that has dissolved its own pair meanwhile is about to restart the group.
		if status := log.buildIdleStatus(); s.member.idleLog.Load() == log {
			return connect.NewResponse(status), nil
		}
	}
	status := &wire.MemberStatus{HasReplica: s.member.replica.Load() != nil}
	if health := s.member.config.Health; health != nil {
		if gatewayIDs, hasStranded := health.ListCallingGateways(); hasStranded {
			status.HasStrandedGateway, status.CallingGatewayIds = true, gatewayIDs
		}
	}
	if replica, err := s.getLeaderReplica(); err == nil {
		status = &wire.MemberStatus{Leader: true, HasReplica: true, RaftTerm: replica.etcd.Server.Term()}
	}
	return connect.NewResponse(status), nil
}

func (s membershipService) ProbeService(
	ctx context.Context, _ *connect.Request[emptypb.Empty],
) (*connect.Response[emptypb.Empty], error) {
	if err := s.member.probeService(ctx); err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	return connect.NewResponse(&emptypb.Empty{}), nil
}

func (s membershipService) DissolvePair(
	_ context.Context, request *connect.Request[wire.DissolvePairRequest],
) (*connect.Response[emptypb.Empty], error) {
	log := s.member.idleLog.Load()
	if log == nil || log.pairID != request.Msg.GetPairId() {
		return nil, connect.NewError(connect.CodeFailedPrecondition,
			fmt.Errorf("the member is not idle in pair %q", request.Msg.GetPairId()))
	}
	if err := log.dissolvePair(); err != nil {
		return nil, err
	}
	return connect.NewResponse(&emptypb.Empty{}), nil
}

func (s membershipService) AddLearner(
	ctx context.Context, request *connect.Request[wire.AddLearnerRequest],
) (*connect.Response[wire.AddLearnerResponse], error) {
	id := request.Msg.GetCoordinatorId()
	if err := s.member.config.Peers.confirmJoin(ctx, id); err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	s.member.reconfiguration.Lock()
	defer s.member.reconfiguration.Unlock()
	replica, err := s.getLeaderReplica()
	if err != nil {
		return nil, err
	}
	if err := replica.revokeConfirmation(ctx); err != nil {
		return nil, err
	}
	server := replica.etcd.Server
	if err := replica.removeMember(ctx, id); err != nil {
		return nil, err
	}
	now := time.Now()
	learner := membership.NewMemberAsLearner(id, []url.URL{buildPeerURL(id)}, now.String(), &now)
	members, err := server.AddMember(ctx, *learner)
	if err != nil {
		return nil, err
	}
	response := &wire.AddLearnerResponse{}
	for _, member := range members {
		response.CoordinatorIds = append(response.CoordinatorIds, member.Name)
	}
	return connect.NewResponse(response), nil
}

func (s membershipService) PromoteLearner(
	ctx context.Context, request *connect.Request[wire.PromoteLearnerRequest],
) (*connect.Response[emptypb.Empty], error) {
	s.member.reconfiguration.Lock()
	defer s.member.reconfiguration.Unlock()
	replica, err := s.getLeaderReplica()
	if err != nil {
		return nil, err
	}
	// A member asks until it has applied its own promotion. etcd would commit each repeated request as a failed
	// configuration change, which every member logs whenever it replays the log.
	if raftID := request.Msg.GetRaftId(); !slices.Contains(replica.listVoters(), raftID) {
		if _, err := replica.etcd.Server.PromoteMember(ctx, raftID); errors.Is(err, membership.ErrIDNotFound) {
			return nil, connect.NewError(connect.CodeNotFound, err)
		} else if err != nil {
			return nil, err
		}
	}
	return connect.NewResponse(&emptypb.Empty{}), nil
}
