package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
)

func TestGrantBetweenTwoSnapshotsRaisesTheCommittedSpend(t *testing.T) {
	table := newStatusTable()
	first := &hopcopyv1.Job{Id: "job", Spec: &hopcopyv1.JobSpec{}, CommittedNanodollars: 100}
	table.applyChanges([]machine.Snapshot{{Job: first}}, nil)
	table.raiseCommitments([]machine.Commitment{
		{JobID: "job", Amount: 150}, {JobID: "job", Amount: 120}, {JobID: "unknown", Amount: 200},
	})
	require.EqualValues(t, 150, table.getSnapshot("job").Job.CommittedNanodollars)
	require.EqualValues(t, 100, first.CommittedNanodollars)
	require.Len(t, table.listJobs().Snapshots, 1)
}
