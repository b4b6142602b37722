// Package consensus replicates the coordinators' state in embedded etcd and elects the leader.
//
// Raft assumes that a member's disk never goes back in time, and a member cannot tell whether its own did.
// So a member of a replicated group never resumes its Raft identity. It rejoins through the leader as a new
// learner, and votes only once it has caught up. If there is no leader, all members must be present, and
// the one with the most recent log restarts the group. Two of three suffice if both of their logs show that the
// third had no vote. No commit is lost while at most one disk has regressed.
//
// etcd opens no TCP port. Its peer traffic passes through the coordinators' authenticated HTTP servers.
package consensus

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/coordinator/consensus/replicated"
)

const (
	// promotionPollInterval applies while a new leader waits for a majority of voters.
	promotionPollInterval = 10 * time.Millisecond
	peerPollInterval      = 100 * time.Millisecond
)

// Config configures a Member.
type Config struct {
	ID string
	// Directory is the absolute path of the member's data. A member with peers makes it the
	// process's working directory.
	Directory string
	Peers     Peers
	// Bootstrap permits the creation of an empty group when no member has any data.
	Bootstrap bool
	// EvictionTimeout is how long one of three members may be unreachable before it loses its vote. Zero means 20 s.
	EvictionTimeout time.Duration
	// ElectionTimeout is how long a member waits for a silent leader. Zero derives it from measured round trips.
	ElectionTimeout time.Duration
	// Health is required for a member with peers.
	Health HealthChecker
	// ReportIdle may be nil. It is told when commits have ceased, and before a leader's next write.
	ReportIdle func(isIdle bool)
	Logger     *slog.Logger
}

// Member is one coordinator's part of the replicated state.
type Member struct {
	config Config
	// idleLog is set only while the member has no replica and is not about to start one.
	idleLog atomic.Pointer[storedLog]
	replica atomic.Pointer[replica]
	term    atomic.Pointer[etcdTerm]
	// reconfiguration serializes membership changes, because Raft drops one that overlaps another.
	reconfiguration sync.Mutex
	probes          singleflight.Group
	activity        idleDetector
}

// NewMember returns a member that is not running yet.
func NewMember(config Config) *Member {
	return &Member{config: config, activity: idleDetector{report: config.ReportIdle}}
}

// A LeadFunc runs one term, whose end cancels ctx.
type LeadFunc func(ctx context.Context, term replicated.Term) error

// Run takes part in the group until ctx ends. It calls lead for each term that this member leads.
func (m *Member) Run(ctx context.Context, lead LeadFunc) error {
	if err := os.MkdirAll(m.config.Directory, 0o700); err != nil {
		return err
	}
	if err := m.startPeerProxies(ctx); err != nil {
		return err
	}
	for ctx.Err() == nil {
		m.activity.recordActivity()
		replica, err := m.acquireReplica(ctx)
		if err != nil {
			if ctx.Err() != nil {
				break
			}
			return fmt.Errorf("start replica in %s: %w", m.config.Directory, err)
		}
		m.replica.Store(replica)
		group, replicaContext := errgroup.WithContext(ctx)
		group.Go(func() error { return m.maintainMembership(replicaContext, replica) })
		group.Go(func() error { return m.runTerms(replicaContext, replica, lead) })
		if len(m.config.Peers) > 0 {
			group.Go(func() error { return m.transferLeadershipOnFaults(replicaContext, replica) })
		}
		m.config.Logger.Info("stopping replica", "cause", group.Wait())
		m.replica.Store(nil)
		replica.close()
	}
	return nil
}

// ConfirmLeadership returns nil if a majority confirms that this member holds the newest term.
func (m *Member) ConfirmLeadership(ctx context.Context) error {
	term := m.term.Load()
	if term == nil {
		return ErrNotLeader
	}
	if len(m.config.Peers) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	return term.CommitWrites(ctx, nil)
}

// CommitWrites applies writes in the current term. They must not touch the keys of the LeadFunc.
func (m *Member) CommitWrites(ctx context.Context, writes ...replicated.Write) error {
	term := m.term.Load()
	if term == nil {
		return ErrNotLeader
	}
	return term.CommitWrites(ctx, writes)
}

// ReadLocalValue returns the value of key, or nil, without asking the leader. It fails until the member has caught up.
func (m *Member) ReadLocalValue(ctx context.Context, key string) ([]byte, error) {
	replica := m.replica.Load()
	if replica == nil || !replica.hasCaughtUp() {
		return nil, errors.New("this coordinator has not caught up with the others")
	}
	return replica.readValue(ctx, stateKeyPrefix+key)
}

// HasLeader reports whether this member leads, or has heard from a leader within its election timeout.
func (m *Member) HasLeader() bool {
	replica := m.replica.Load()
	return replica != nil && replica.hasLeader()
}

// IsFollower reports whether this member has caught up, votes, and knows another member to be the leader.
func (m *Member) IsFollower() bool {
	replica := m.replica.Load()
	return replica != nil && replica.isVoter() && replica.hasLeader() && !replica.isLeader()
}

func (m *Member) runTerms(ctx context.Context, replica *replica, lead LeadFunc) error {
	for m.waitForLeadership(ctx, replica) == nil {
		if err := m.runTerm(ctx, replica, lead); err != nil && !errors.Is(err, context.Canceled) {
			m.config.Logger.Error("term ended", "error", err)
			_ = concurrent.Sleep(ctx, peerPollInterval) // The loop condition checks ctx.
		}
	}
	return ctx.Err()
}

// canLead is false for a group that has just been restarted from one log, which must not commit on one disk.
func (m *Member) canLead(replica *replica) bool {
	return replica.isLeader() && 2*len(replica.listVoters()) > len(m.config.Peers)+1
}

func (m *Member) waitForLeadership(ctx context.Context, replica *replica) error {
	return replica.waitUntil(ctx, func() (bool, time.Duration) {
		if replica.isLeader() {
			return m.canLead(replica), promotionPollInterval
		}
		return false, time.Minute // An election ends the delay.
	})
}

func (m *Member) runTerm(ctx context.Context, replica *replica, lead LeadFunc) error {
	ctx, endTerm := context.WithCancel(ctx)
	defer endTerm()
	go func() {
		defer endTerm()
		_ = replica.waitUntil(ctx, func() (bool, time.Duration) { return !m.canLead(replica), healthPollInterval })
	}()
	m.activity.recordActivity()
	term, err := beginTerm(ctx, replica, endTerm)
	if err != nil {
		return err
	}
	term.activity = &m.activity
	m.config.Logger.Info("term began", "revision", term.revision, "election_timeout", replica.getElectionTimeout())
	m.term.Store(term)
	defer m.term.Store(nil)
	go m.monitorPeers(ctx, replica, term)
	if len(m.config.Peers) > 0 {
		return lead(ctx, groupTerm{term})
	}
	return lead(ctx, term)
}
