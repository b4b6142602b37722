package consensus

import (
	"context"
	"errors"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/ctxtime"
)

// leaderlessTimeout is how long a replica waits for an election before it considers rejoining.
const leaderlessTimeout = 4 * time.Second

// acquireReplica waits until it is safe to start a replica, and starts it.
func (m *Member) acquireReplica(ctx context.Context) (*replica, error) {
	if len(m.config.Peers) == 0 {
		return m.startSoleReplica()
	}
	latest, err := findLatestLog(m.config.Directory, m.config.Logger)
	if err != nil {
		return nil, err
	}
	m.config.Logger.Info("waiting for a leader or for all coordinators",
		"log_term", latest.position.term, "log_index", latest.position.index)
	var started *replica
	hasStarted := ctxtime.PollUntil(ctx, peerPollInterval, func() bool {
		m.idlePosition.Store(&latest.position)
		statuses := m.queryPeers(ctx)
		if leaderID, ok := findLeader(statuses); ok {
			m.idlePosition.Store(nil)
			started, err = m.joinGroup(ctx, leaderID, latest)
		} else if m.shouldRestartGroup(latest.position, statuses) {
			m.idlePosition.Store(nil)
			started, err = m.restartGroup(latest)
		} else {
			return false
		}
		if err != nil {
			m.config.Logger.Warn("replica did not start", "error", err)
		}
		return err == nil
	})
	if !hasStarted {
		return nil, ctx.Err()
	}
	return started, nil
}

func findLeader(statuses map[string]*hopcopyv1.MemberStatus) (string, bool) {
	for id, status := range statuses {
		if status.GetLeader() {
			return id, true
		}
	}
	return "", false
}

// shouldRestartGroup reports whether all peers are idle and none has a more recent log. The lowest ID wins a tie.
func (m *Member) shouldRestartGroup(own logPosition, statuses map[string]*hopcopyv1.MemberStatus) bool {
	for id := range m.config.Peers {
		status := statuses[id]
		order := own.compare(logPosition{term: status.GetLogTerm(), index: status.GetLogIndex()})
		if !status.GetIdle() || order < 0 || order == 0 && id < m.config.ID {
			return false
		}
	}
	return own != logPosition{} || m.config.Bootstrap
}

// maintainMembership has a learner promoted, and returns when the replica must be replaced.
func (m *Member) maintainMembership(ctx context.Context, replica *replica) error {
	lastLeaderTime := time.Now()
	hasRemovedOldLogs := false
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-replica.etcd.Server.StoppingNotify():
			return errors.New("etcd stopped")
		case <-time.After(peerPollInterval):
		}
		// A learner never campaigns, so it keeps reporting a leader that has died.
		if !replica.hasLeader() || !replica.isVoter() && !m.requestPromotion(ctx, replica) {
			if time.Since(lastLeaderTime) > leaderlessTimeout && m.canReplaceReplica(ctx) {
				return errors.New("replica has no leader")
			}
			continue
		}
		lastLeaderTime = time.Now()
		if replica.isVoter() && !hasRemovedOldLogs {
			hasRemovedOldLogs = removeOtherLogs(m.config.Directory, replica.etcd.Config().Dir) == nil
		}
	}
}

// canReplaceReplica reports whether a new replica could start. Otherwise the present one keeps its vote,
// so that two members recover from a partition without the third.
func (m *Member) canReplaceReplica(ctx context.Context) bool {
	statuses := m.queryPeers(ctx)
	_, hasLeader := findLeader(statuses)
	return hasLeader || len(statuses) == len(m.config.Peers)
}
