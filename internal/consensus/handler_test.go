package consensus

import (
	"log/slog"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

func TestRepeatedPromotionIsNotProposed(t *testing.T) {
	member := NewMember(Config{ID: "sole", Directory: t.TempDir(), Bootstrap: true, Logger: slog.New(slog.DiscardHandler)})
	replica, err := member.startSoleReplica(t.Context())
	require.NoError(t, err)
	defer replica.close()
	member.replica.Store(replica)
	<-replica.etcd.Server.ReadyNotify()

	// etcd fails the promotion of a voter after it has committed the proposal.
	request := connect.NewRequest(&hopcopyv1.PromoteLearnerRequest{RaftId: uint64(replica.etcd.Server.MemberID())})
	_, err = membershipService{member}.PromoteLearner(t.Context(), request)
	require.NoError(t, err)
}
