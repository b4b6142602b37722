package coordinator

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestOneRequestRenewsTheCredentialOfOtherActiveJobs(t *testing.T) {
	l := &leader{status: newStatusTable()}
	c := &Coordinator{delegations: &DelegationTable{}}
	const running, paused = hopcopyv1.JobState_JOB_STATE_RUNNING, hopcopyv1.JobState_JOB_STATE_PAUSED
	for id, state := range map[string]hopcopyv1.JobState{"sender": running, "other": running, "paused": paused} {
		spec := &hopcopyv1.JobSpec{Destinations: []*hopcopyv1.Location{{}}}
		l.status.applyChanges([]machine.Snapshot{{Job: &hopcopyv1.Job{Id: id, State: state, Spec: spec}}}, nil)
	}
	c.leader.Store(l)
	_, err := c.DelegateCredential(t.Context(), connect.NewRequest(&wire.DelegateCredentialRequest{
		JobId: "sender", Credential: &wire.StoreCredential{Encoded: []byte("{}")},
		OtherLocationIndexes: map[string]uint32{"other": 1, "paused": 1, "unknown": 1},
	}))
	require.NoError(t, err)
	var keys []delegationKey
	for key := range c.delegations.credentials.Range {
		keys = append(keys, key.(delegationKey))
	}
	require.ElementsMatch(t, []delegationKey{{"sender", 0}, {"other", 1}}, keys)
}
