package rentedcluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

func TestJobWhoseProviderWasDroppedRentsNothing(t *testing.T) {
	c := newTestCluster(t)
	limitRecord := buildTestLimitRecord(hopcopyv1.JobState_JOB_STATE_PAUSED)
	writeNextLimitRecord(t, c, limitRecord)
	for _, action := range []Action{ActionResume, ActionCancel} {
		order := buildOrder("request", ProfileChoice{}, 1)
		order.Action, order.Spec = action, nil
		order.IsOwnJob = func(*hopcopyv1.Job) bool { return true }
		require.ErrorContains(t, c.RunWithConnection(t.Context(), order, nil), "needs a VM in "+sourceRegion)
	}
	c.Providers = []string{"aws"}
	require.ErrorContains(t, c.checkJobProviders(Order{Action: ActionResume}, limitRecord.Job), destinationRegion)
	require.NoError(t, c.checkJobProviders(Order{Action: ActionCancel}, limitRecord.Job))
}
