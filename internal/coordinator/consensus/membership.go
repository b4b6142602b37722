package consensus

import (
	"context"
	"errors"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/system"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// leaderlessTimeoutCount is how many election timeouts a replica waits for a leader before it considers rejoining.
const leaderlessTimeoutCount = 5

// acquireReplica waits until it is safe to start a replica, and starts it.
func (m *Member) acquireReplica(ctx context.Context) (*replica, error) {
	if err := m.renameInconsistentLogs(); err != nil {
		return nil, err
	}
	if len(m.config.Peers) == 0 {
		return m.startSoleReplica(ctx)
	}
	latest, err := findLatestLog(m.config.Directory, m.config.Logger)
	if err != nil {
		return nil, err
	}
	m.config.Logger.Info("waiting for a leader or for all coordinators",
		"log_term", latest.position.term, "log_index", latest.position.index)
	var started *replica
	hasStarted := concurrent.PollUntil(ctx, peerPollInterval, func() bool {
		m.idleLog.Store(&latest)
		statuses := m.config.Peers.queryStatuses(ctx, latest.buildIdleStatus().GetPairId())
		statuses[m.config.ID] = latest.buildIdleStatus()
		if leaderID, ok := findLeader(statuses); ok {
			m.idleLog.Store(nil)
			started, err = m.joinGroup(ctx, leaderID, latest, m.chooseElectionTimeout(ctx, statuses))
		} else if candidates := m.config.Peers.selectCandidates(statuses); m.shouldRestartGroup(candidates) {
			m.idleLog.Store(nil)
			if err = m.dissolvePairs(ctx, latest, candidates); err == nil {
				started, err = m.restartGroup(latest, m.chooseElectionTimeout(ctx, statuses))
			}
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

func findLeader(statuses memberStatuses) (string, bool) {
	for id, status := range statuses {
		if status.GetLeader() {
			return id, true
		}
	}
	return "", false
}

// selectCandidates returns idle members of which one has every commit, even if a disk has regressed:
// a pair, or else all members. It returns nil if statuses holds neither.
func (p Peers) selectCandidates(statuses memberStatuses) memberStatuses {
	if pair := p.findPair(statuses); pair != nil {
		return pair
	}
	for id := range p {
		if !statuses[id].GetIdle() {
			return nil
		}
	}
	return statuses
}

// shouldRestartGroup reports whether this member is the candidate with the most recent log. The lowest ID wins a tie.
func (m *Member) shouldRestartGroup(candidates memberStatuses) bool {
	getPosition := func(id string) logPosition {
		return logPosition{term: candidates[id].GetLogTerm(), index: candidates[id].GetLogIndex()}
	}
	own := getPosition(m.config.ID)
	for id := range candidates {
		if order := own.compareRecency(getPosition(id)); order < 0 || order == 0 && id < m.config.ID {
			return false
		}
	}
	return candidates[m.config.ID] != nil && (own != logPosition{} || m.mayBootstrap())
}

// maintainMembership has a learner promoted, and returns when the replica must be replaced.
func (m *Member) maintainMembership(ctx context.Context, replica *replica) error {
	// replaceableSince is when a new replica could first have started, or zero. Counting from then,
	// and not from the loss of the leader, leaves time for an election after a partition or a freeze.
	var replaceableSince time.Time
	hasHadLeader := false
	hasRemovedOldLogs := false
	for {
		interval := peerPollInterval
		if hasRemovedOldLogs && replica.hasLeader() {
			interval = healthPollInterval
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-replica.etcd.Server.StoppingNotify():
			return errors.New("etcd stopped")
		case <-time.After(interval):
		}
		m.activity.observeCounters(replica.etcd.Server.CommittedIndex(), system.ReadCPUTime())
		// A learner never campaigns, so it keeps reporting a leader that has died.
		if replica.hasLeader() && (replica.isVoter() || m.requestPromotion(ctx, replica)) {
			hasHadLeader = true
			replaceableSince = time.Time{}
			if replica.isVoter() && !hasRemovedOldLogs {
				hasRemovedOldLogs = removeOtherLogs(m.config.Directory, replica.etcd.Config().Dir) == nil
			}
			continue
		}
		if replica.isOnlyMember() {
			_ = replica.startElection(ctx) // If it fails, the election timeout applies.
		}
		switch canReplace, canElect := m.assessPeers(ctx, replica); {
		case !canReplace:
			replaceableSince = time.Time{}
		case !canElect && hasHadLeader: // A replica that restarts the group elects itself.
			return errors.New("the other voters have stopped their replicas")
		case replaceableSince.IsZero():
			replaceableSince = time.Now()
		case time.Since(replaceableSince) > leaderlessTimeoutCount*replica.getElectionTimeout():
			return errors.New("replica has no leader")
		}
	}
}

// assessPeers reports whether a new replica could start, and whether an election may still succeed. Unless it can be
// replaced, the present replica keeps its vote, so that two members recover from a partition without the third.
func (m *Member) assessPeers(ctx context.Context, replica *replica) (canReplace, canElect bool) {
	own := &wire.MemberStatus{PairId: formatPairID(replica.listVoters())}
	statuses := m.config.Peers.queryStatuses(ctx, own.GetPairId())
	_, hasLeader := findLeader(statuses)
	canReplace = hasLeader || len(statuses) == len(m.config.Peers)
	statuses[m.config.ID] = own
	canElect = m.config.Peers.selectCandidates(statuses) == nil
	return canReplace || !canElect, canElect
}
