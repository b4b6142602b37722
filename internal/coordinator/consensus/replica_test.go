package consensus

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
)

func TestElectionWaitsForTheReplayOfALogThatIsCompacted(t *testing.T) {
	const restartCount, entryCount = 10, 101 // etcd compacts its log in memory after 100 entries.
	member := NewMember(Config{ID: "member", Logger: slog.New(slog.DiscardHandler)})
	config := member.buildEtcdConfig(t.TempDir(), "member")
	config.UnsafeNoFsync = true
	for restartIndex := range restartCount {
		started, err := startReplica(config, soleElectionTimeout)
		require.NoError(t, err)
		var group errgroup.Group
		for range 64 {
			group.Go(func() (err error) {
				for err == nil && !started.isLeader() {
					err = started.startElection(t.Context())
				}
				return err
			})
		}
		require.NoError(t, group.Wait())
		for entryIndex := range entryCount {
			response, err := started.client.Put(t.Context(), "key", "value")
			require.NoError(t, err)
			require.EqualValues(t, 2+restartIndex*entryCount+entryIndex, response.Header.GetRevision())
		}
		started.close()
	}
}

// interruptedKV fails its first read as etcd does if the read starts just before the notification of an election.
type interruptedKV struct {
	clientv3.KV
	hasFailed bool
}

func (k *interruptedKV) Get(ctx context.Context, key string, options ...clientv3.OpOption,
) (*clientv3.GetResponse, error) {
	if !k.hasFailed {
		k.hasFailed = true
		return nil, rpctypes.ErrLeaderChanged
	}
	return k.KV.Get(ctx, key, options...)
}

func TestTermBeginsAlthoughItsOwnElectionInterruptsTheFirstRead(t *testing.T) {
	member := NewMember(
		Config{ID: "member", Directory: t.TempDir(), Bootstrap: true, Logger: slog.New(slog.DiscardHandler)},
	)
	started, err := member.startSoleReplica(t.Context())
	require.NoError(t, err)
	defer started.close()
	started.client.KV = &interruptedKV{KV: started.client.KV}

	term, err := beginTerm(t.Context(), started, func() {})
	require.NoError(t, err)
	require.NoError(t, term.CommitWrites(t.Context(), nil))
}
