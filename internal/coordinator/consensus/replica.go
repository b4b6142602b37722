package consensus

import (
	"context"
	"crypto/rand"
	"errors"
	"expvar"
	"fmt"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	// Shortens the initialization of etcd's packages.
	_ "github.com/hopcopy/hopcopy/internal/coordinator/consensus/nometrics"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// etcd preallocates two log files at each start, which with its default of 64 MB takes 70 ms on tmpfs.
func init() { wal.SegmentSizeBytes = 8 << 20 }

// replica is one run of embedded etcd under one Raft identity.
type replica struct {
	etcd        *embed.Etcd
	client      *clientv3.Client
	peerHandler http.Handler
	// closeMutex is held permanently from the start of close, because etcd panics on a read of its closed database.
	closeMutex sync.RWMutex
	// mayLackCommits is set from a restart of the group from a stored log until revokeConfirmation.
	// Member.reconfiguration guards it.
	mayLackCommits bool
}

// startSoleReplica starts a group of one, which has no other disk to compare its own with.
func (m *Member) startSoleReplica(ctx context.Context) (*replica, error) {
	config := m.buildEtcdConfig(filepath.Join(m.config.Directory, logDirectoryPrefix+"sole"), m.config.ID)
	if hasGroupLog(m.config.Directory, config.Dir) {
		return nil, errors.New("the directory holds the state of a group of several coordinators; list them all in --server")
	}
	if !m.mayBootstrap() && !HasState(m.config.Directory) {
		return nil, errors.New("the directory holds no state, and bootstrapping was not requested")
	}
	started, err := startReplica(config, soleElectionTimeout)
	if err == nil {
		// There is nobody to wait for, and the election timeout would add to every start.
		concurrent.PollUntil(ctx, time.Millisecond, func() bool {
			return started.isLeader() || started.startElection(ctx) != nil
		})
	}
	return started, err
}

// restartGroup starts a group whose only voter is this member, from its latest log or from nothing.
func (m *Member) restartGroup(latest storedLog, electionTimeout time.Duration) (*replica, error) {
	m.config.Logger.Info("restarting the group", "log_term", latest.position.term, "log_index", latest.position.index)
	if latest.directory == "" {
		return startReplica(m.buildEtcdConfig(m.generateLogDirectory(), m.config.ID), electionTimeout)
	}
	if err := commitWholeLog(latest.directory); err != nil {
		return nil, err
	}
	config := m.buildEtcdConfig(latest.directory, m.config.ID)
	config.ForceNewCluster = true
	started, err := startReplica(config, electionTimeout)
	if err == nil {
		started.mayLackCommits = true
	}
	return started, err
}

// joinGroup starts a learner with an empty log. The latest log is kept until the learner is promoted.
func (m *Member) joinGroup(
	ctx context.Context, leaderID string, latest storedLog, electionTimeout time.Duration,
) (*replica, error) {
	m.config.Logger.Info("joining as a learner", "leader", leaderID)
	if err := removeOtherLogs(m.config.Directory, latest.directory); err != nil {
		return nil, err
	}
	request := connect.NewRequest(&wire.AddLearnerRequest{CoordinatorId: m.config.ID})
	response, err := m.config.Peers.newClientWithTimeout(leaderID, durableCallTimeout).AddLearner(ctx, request)
	if err != nil {
		return nil, fmt.Errorf("join through %s: %w", leaderID, err)
	}
	config := m.buildEtcdConfig(m.generateLogDirectory(), response.Msg.GetCoordinatorIds()...)
	config.ClusterState = embed.ClusterStateFlagExisting
	return startReplica(config, electionTimeout)
}

func (m *Member) generateLogDirectory() string {
	return filepath.Join(m.config.Directory, logDirectoryPrefix+rand.Text())
}

func (m *Member) buildEtcdConfig(directory string, memberIDs ...string) *embed.Config {
	members := make([]string, len(memberIDs))
	for index, id := range memberIDs {
		peerURL := buildPeerURL(id)
		members[index] = id + "=" + peerURL.String()
	}
	config := embed.NewConfig()
	config.Name = m.config.ID
	config.Dir = directory
	config.InitialCluster = strings.Join(members, ",")
	config.InitialClusterToken = rand.Text()
	config.AdvertisePeerUrls = []url.URL{buildPeerURL(m.config.ID)}
	config.ListenPeerUrls = nil
	config.ListenClientUrls = nil
	config.AdvertiseClientUrls = nil
	config.TickMs = uint(m.chooseHeartbeatInterval().Milliseconds())
	// The log makes a commit durable. The default of 100 ms only wakes an idle process.
	config.BackendBatchInterval = time.Second
	// The check delays a rejoin by 5 s. Only identities that are known to be dead are ever removed.
	config.StrictReconfigCheck = false
	config.MaxLearners = max(1, len(m.config.Peers))
	config.MaxTxnOps = 1 << 20
	config.MaxRequestBytes = 64 << 20
	config.QuotaBackendBytes = 8 << 30
	config.AutoCompactionMode = embed.CompactorModePeriodic
	config.AutoCompactionRetention = "30s"
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(newEtcdLogger(m.config.Logger))
	return config
}

func startReplica(config *embed.Config, electionTimeout time.Duration) (*replica, error) {
	config.ElectionMs = uint(electionTimeout.Milliseconds())
	etcd, err := embed.StartEtcd(config)
	if err != nil {
		return nil, err
	}
	return &replica{
		etcd:        etcd,
		client:      v3client.New(etcd.Server),
		peerHandler: etcdhttp.NewPeerHandler(etcd.GetLogger(), etcd.Server),
	}, nil
}

func (r *replica) readValue(ctx context.Context, key string) ([]byte, error) {
	if !r.closeMutex.TryRLock() {
		return nil, errors.New("the replica has stopped")
	}
	defer r.closeMutex.RUnlock()
	response, err := r.client.Get(ctx, key, clientv3.WithSerializable())
	if err != nil || len(response.Kvs) == 0 {
		return nil, err
	}
	return response.Kvs[0].Value, nil
}

// waitUntil calls check after each election, and after the delay that it returns, until it reports true or ctx ends.
func (r *replica) waitUntil(ctx context.Context, check func() (isMet bool, delay time.Duration)) error {
	for ctx.Err() == nil {
		elected := r.etcd.Server.LeaderChangedNotify()
		isMet, delay := check()
		if isMet {
			break
		}
		select {
		case <-elected:
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (r *replica) close() {
	r.closeMutex.Lock()
	r.client.Close()
	// A graceful stop would wait to transfer leadership to peers that may be stopping too.
	r.etcd.Server.HardStop()
	r.etcd.Close()
}

// startElection does nothing while the log is being replayed. etcd compacts replayed entries before it tells Raft
// that they are applied, and Raft panics if an election starts in between.
func (r *replica) startElection(ctx context.Context) error {
	id := uint64(r.etcd.Server.MemberID())
	if status := readRaftStatus(); status.ID != id || status.Applied < status.GetCommit() {
		return nil
	}
	return r.etcd.Server.Process(ctx, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &id, To: &id})
}

// readRaftStatus describes the latest replica of the process. etcd exposes Raft's own state only in this variable.
func readRaftStatus() raft.Status { return expvar.Get("raft.status").(expvar.Func)().(raft.Status) }

func (r *replica) hasLeader() bool { return r.etcd.Server.Lead() != 0 }

func (r *replica) isLeader() bool { return r.etcd.Server.Leader() == r.etcd.Server.MemberID() }

// hasCaughtUp reports whether all commits from before the replica's start are applied. It may lead before that.
func (r *replica) hasCaughtUp() bool {
	select {
	case <-r.etcd.Server.ReadyNotify():
		return true
	default:
		return false
	}
}

// isVoter is false until the replica has applied its own addition, because etcd lists a joining member as a voter
// before that.
func (r *replica) isVoter() bool {
	if !r.hasCaughtUp() {
		return r.isLeader()
	}
	member := r.etcd.Server.Cluster().Member(r.etcd.Server.MemberID())
	return member != nil && !member.IsLearner
}

func (r *replica) isOnlyMember() bool {
	members := r.etcd.Server.Cluster().Members()
	return len(members) == 1 && members[0].ID == r.etcd.Server.MemberID()
}

// listVoters returns the Raft IDs of the voters.
func (r *replica) listVoters() (voterIDs []uint64) {
	for _, member := range r.etcd.Server.Cluster().Members() {
		if !member.IsLearner {
			voterIDs = append(voterIDs, uint64(member.ID))
		}
	}
	return voterIDs
}

// removeMember removes the Raft identity of coordinatorID, if it has one.
func (r *replica) removeMember(ctx context.Context, coordinatorID string) error {
	for _, member := range r.etcd.Server.Cluster().Members() {
		if member.Name == coordinatorID {
			if _, err := r.etcd.Server.RemoveMember(ctx, uint64(member.ID)); err != nil {
				return err
			}
		}
	}
	return nil
}
