package consensus

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/hopcopy/hopcopy/internal/coordinator/consensus/replicated"
)

// ErrNotLeader means that this member does not hold the newest term.
var ErrNotLeader = errors.New("this coordinator is not the leader")

const (
	leaderKey      = "leader"
	stateKeyPrefix = "state/"
	unusedKey      = "unused"
	// confirmedKey exists from a call of ConfirmState until the group's next restart.
	confirmedKey  = "confirmed"
	loadPageSize  = 20000
	commitTimeout = 10 * time.Second
	// stalledReadTimeout is below peerCallTimeout, which ends the read of a client's call.
	stalledReadTimeout = time.Second
)

// etcdTerm is fenced by the revision at which it wrote leaderKey.
type etcdTerm struct {
	client   *clientv3.Client
	revision int64
	end      context.CancelFunc
	activity *idleDetector
	// isConfirmed means that confirmedKey existed at revision.
	isConfirmed bool
	// writeMutex is shared by the writes in progress. An eviction acquires it.
	writeMutex        sync.RWMutex
	pendingWriteCount atomic.Int32
}

// A groupTerm implements replicated.GroupTerm.
type groupTerm struct {
	*etcdTerm
}

func (t groupTerm) HasExactState() bool { return t.isConfirmed }

func (t groupTerm) ConfirmState(ctx context.Context) error {
	return t.commitOperations(ctx, clientv3.OpPut(confirmedKey, ""))
}

// revokeConfirmation must precede the first learner of a restarted group. No term begins without that learner.
func (r *replica) revokeConfirmation(ctx context.Context) error {
	if !r.mayLackCommits {
		return nil
	}
	if _, err := r.client.Delete(ctx, confirmedKey); err != nil {
		return fmt.Errorf("delete key %q of the restarted group: %w", confirmedKey, err)
	}
	r.mayLackCommits = false
	return nil
}

// beginTerm writes conditionally, because Raft forwards the delayed proposal of a deposed leader to its successor.
func beginTerm(ctx context.Context, replica *replica, endTerm context.CancelFunc) (*etcdTerm, error) {
	previous, err := replica.client.Get(ctx, leaderKey)
	// etcd publishes a new leader before it fails the pending reads, so this member's own election can fail this one.
	// The in-process client lacks the retry of the gRPC client.
	for errors.Is(err, rpctypes.ErrLeaderChanged) {
		previous, err = replica.client.Get(ctx, leaderKey)
	}
	if err != nil {
		return nil, fmt.Errorf("begin term: %w", err)
	}
	if !replica.isLeader() {
		return nil, ErrNotLeader
	}
	isUnchanged := clientv3.Compare(clientv3.ModRevision(leaderKey), "<", previous.Header.Revision+1)
	write := clientv3.OpPut(leaderKey, replica.etcd.Config().Name)
	response, err := replica.client.Txn(ctx).If(isUnchanged).Then(write, clientv3.OpGet(confirmedKey)).Commit()
	if err != nil {
		return nil, fmt.Errorf("begin term: %w", err)
	}
	if !response.Succeeded {
		return nil, ErrNotLeader
	}
	return &etcdTerm{
		client: replica.client, revision: response.Header.Revision, end: endTerm,
		isConfirmed: len(response.Responses[1].GetResponseRange().Kvs) > 0,
	}, nil
}

func (t *etcdTerm) LoadState(ctx context.Context, prefix string, visit func(key string, value []byte) error) error {
	start := stateKeyPrefix + prefix
	end := clientv3.GetPrefixRangeEnd(start)
	for {
		page, err := t.client.Get(ctx, start, clientv3.WithRange(end), clientv3.WithLimit(loadPageSize))
		if err != nil {
			return fmt.Errorf("load state with prefix %q: %w", prefix, err)
		}
		for _, pair := range page.Kvs {
			if err := visit(string(pair.Key[len(stateKeyPrefix):]), pair.Value); err != nil {
				return err
			}
		}
		if !page.More {
			return nil
		}
		start = string(page.Kvs[len(page.Kvs)-1].Key) + "\x00"
	}
}

// CommitWrites with no writes is a linearizable read, which confirms the term with a majority.
func (t *etcdTerm) CommitWrites(ctx context.Context, writes []replicated.Write) error {
	if len(writes) == 0 {
		return t.confirmTerm(ctx)
	}
	operations := make([]clientv3.Op, len(writes))
	for index, write := range writes {
		key := stateKeyPrefix + write.Key
		switch {
		case write.Value != nil:
			operations[index] = clientv3.OpPut(key, string(write.Value))
		case write.IsPrefix:
			operations[index] = clientv3.OpDelete(key, clientv3.WithPrefix())
		default:
			operations[index] = clientv3.OpDelete(key)
		}
	}
	return t.commitOperations(ctx, operations...)
}

func (t *etcdTerm) commitOperations(ctx context.Context, operations ...clientv3.Op) error {
	t.activity.recordActivity()
	t.writeMutex.RLock()
	defer t.writeMutex.RUnlock()
	t.pendingWriteCount.Add(1)
	defer t.pendingWriteCount.Add(-1)
	if err := ctx.Err(); err != nil {
		return err
	}
	return t.runTransaction(ctx, operations...)
}

// confirmTerm allows for a stalled sync of etcd's database, which blocks a read whatever its ctx, while Raft keeps
// sending heartbeats. A write then stalls Raft's log too, so that the other members elect a leader.
func (t *etcdTerm) confirmTerm(ctx context.Context) error {
	defer time.AfterFunc(stalledReadTimeout, func() {
		_ = t.CommitWrites(context.WithoutCancel(ctx), []replicated.Write{{Key: unusedKey}}) // It changes nothing.
	}).Stop()
	result := make(chan error, 1)
	// etcd evaluates a transaction without operations on its local state alone.
	go func() { result <- t.runTransaction(ctx, clientv3.OpGet(leaderKey)) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return fmt.Errorf("confirm the term: %w", ctx.Err())
	}
}

func (t *etcdTerm) runTransaction(ctx context.Context, operations ...clientv3.Op) error {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	isNewestTerm := clientv3.Compare(clientv3.ModRevision(leaderKey), "=", t.revision)
	response, err := t.client.Txn(ctx).If(isNewestTerm).Then(operations...).Commit()
	if err != nil {
		return fmt.Errorf("commit %d operations: %w", len(operations), err)
	}
	if !response.Succeeded {
		t.end()
		return ErrNotLeader
	}
	return nil
}
