package consensus

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
)

const (
	healthPollInterval = 500 * time.Millisecond
	probeTimeout       = time.Minute
	// peerProbeTimeout lets a leader with an error try both peers and itself within probeTimeout.
	peerProbeTimeout = probeTimeout / 3
	// A leader whose probe has had no answer for minProbeStall yields only to a peer whose probe is faster by
	// stallRatio, so that a store that is slow for all members moves no leadership.
	minProbeStall = 5 * time.Second
	stallRatio    = 10
	// attachmentTimeout is how long the gateways have to find a new leader, before it yields to a peer that they reach.
	attachmentTimeout = 10 * time.Second
)

var (
	errUnreachableLeader = errors.New("a gateway reaches the successor, but not this coordinator")
	errProbeStalled      = errors.New("the work store answers the successor, but not this coordinator")
)

// HealthChecker reports whether a member can serve. Raft elects a member for its log alone.
type HealthChecker interface {
	// IsServing reports whether a term is running and has access to all that it needs. It must not block.
	IsServing() bool
	// ProbeDependencies returns nil if this member has access to all that a term needs.
	ProbeDependencies(ctx context.Context) error
	// ListCallingGateways returns the gateways that reach this member, and whether one of them finds no leader.
	// It must not block.
	ListCallingGateways() (gatewayIDs []string, hasStranded bool)
	// CheckSuccessor reports whether a transfer to the member that callingIDs reach would strand no gateway.
	// It must not block.
	CheckSuccessor(callingIDs []string) bool
}

// probeService returns when ctx ends, although ProbeDependencies may block in a system call. Concurrent callers share
// one probe.
func (m *Member) probeService(ctx context.Context) error {
	select {
	case result := <-m.probes.DoChan("", func() (any, error) { return nil, m.config.Health.ProbeDependencies(ctx) }):
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// canServe reports whether the probe of a peer succeeds within timeout.
func (p Peers) canServe(ctx context.Context, id string, timeout time.Duration) bool {
	_, err := p.newClientWithTimeout(id, timeout).ProbeService(ctx, connect.NewRequest(&emptypb.Empty{}))
	return err == nil
}

// transferLeadershipOnFaults runs until ctx ends. A leader that cannot serve stays the leader unless a peer can,
// so that a fault of all members is reported by one of them.
func (m *Member) transferLeadershipOnFaults(ctx context.Context, replica *replica) error {
	for concurrent.Sleep(ctx, healthPollInterval) == nil {
		if replica.isLeader() && !m.config.Health.IsServing() {
			m.transferUnlessProbePasses(ctx, replica)
		}
	}
	return ctx.Err()
}

func (m *Member) transferUnlessProbePasses(ctx context.Context, replica *replica) {
	probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	startTime := time.Now()
	result := make(chan error, 1)
	go func() { result <- m.probeService(probeContext) }()
	for replica.isLeader() {
		select {
		case cause := <-result:
			if cause == nil || errors.Is(cause, context.DeadlineExceeded) && probeContext.Err() != nil {
				return
			}
			m.transferLeadership(ctx, replica, cause, func(id string) bool {
				// An outage of all members may have ended while the peer probed.
				return m.config.Peers.canServe(ctx, id, peerProbeTimeout) && m.probeService(probeContext) != nil
			})
			return
		case <-time.After(minProbeStall):
			m.transferLeadership(ctx, replica, errProbeStalled, func(id string) bool {
				return m.config.Peers.canServe(ctx, id, time.Since(startTime)/stallRatio) && len(result) == 0
			})
		}
	}
}

func (m *Member) transferLeadership(
	ctx context.Context,
	replica *replica,
	cause error,
	isEligible func(id string) bool,
) {
	server := replica.etcd.Server
	for _, member := range server.Cluster().Members() {
		if _, isPeer := m.config.Peers[member.Name]; !isPeer || member.IsLearner || !isEligible(member.Name) {
			continue
		}
		transferContext, cancel := context.WithTimeout(ctx, replica.getElectionTimeout())
		err := server.MoveLeader(transferContext, uint64(server.MemberID()), uint64(member.ID))
		cancel()
		m.config.Logger.Warn("transferring leadership", "successor", member.Name, "cause", cause, "error", err)
		return
	}
}

// An attachmentPeriod starts when a term first serves, because no gateway can attach while it loads its state.
type attachmentPeriod struct{ start time.Time }

// update reports whether attachmentTimeout has elapsed.
func (p *attachmentPeriod) update(now time.Time, isServing bool) bool {
	if p.start.IsZero() && isServing {
		p.start = now
	}
	return !p.start.IsZero() && now.Sub(p.start) >= attachmentTimeout
}

// monitorPeers runs until ctx, the context of term, ends. It ends the term as soon as a peer leads a newer Raft term,
// which a member with a stalled disk does not learn from its own replica.
func (m *Member) monitorPeers(ctx context.Context, replica *replica, term *etcdTerm) {
	raftTerm := replica.etcd.Server.Term()
	var attachment attachmentPeriod
	evictions := evictor{member: m, replica: replica, term: term}
	for len(m.config.Peers) > 0 && concurrent.Sleep(ctx, healthPollInterval) == nil {
		health := m.config.Health
		hasAttachmentEnded := health != nil && attachment.update(time.Now(), health.IsServing())
		if term.pendingWriteCount.Load() == 0 && !evictions.isObservationDue() {
			continue
		}
		statuses := m.config.Peers.queryStatuses(ctx, "")
		if leaderID, hasLeader := findLeader(statuses); hasLeader && statuses[leaderID].GetRaftTerm() > raftTerm {
			term.end()
			return
		}
		evictions.observePeers(ctx, statuses)
		// The attached gateways may not reach the successor, which would then transfer the leadership back.
		if hasAttachmentEnded {
			m.transferLeadership(ctx, replica, errUnreachableLeader, func(id string) bool {
				return statuses[id].GetHasStrandedGateway() && health.CheckSuccessor(statuses[id].GetCallingGatewayIds()) &&
					m.config.Peers.canServe(ctx, id, peerCallTimeout)
			})
		}
	}
}
