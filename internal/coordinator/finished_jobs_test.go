package coordinator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// startWithFinishedJobs returns a coordinator that has rebuilt job-00 to job-19 from limit records, and the statuses
// that one without batches publishes. Every fifth is a link probe.
func startWithFinishedJobs(t *testing.T) (f *fixture, statuses []*hopcopyv1.Job) {
	f = newFixture(t)
	f.config.Machine.FinishedBatchSize = 3
	l, err := startLeader(t.Context(), f.config, f.term)
	require.NoError(t, err)
	t.Cleanup(l.shutDown)
	f.leader.Store(l)
	var limitRecords []*wire.SpendLimitRecord
	for index := range 20 {
		job := &hopcopyv1.Job{
			Id: fmt.Sprintf("job-%02d", index), State: hopcopyv1.JobState_JOB_STATE_DONE,
			SubmitTime: timestamppb.New(time.Now().Add(time.Duration(index-100) * time.Minute)),
			// The jobs end in another order than they were submitted.
			ElapsedSeconds: float64(index * 7 % 10 * 60), Reason: fmt.Sprint("reason ", index),
			Spec: &hopcopyv1.JobSpec{Source: &hopcopyv1.Location{Url: fmt.Sprint("/source/", index%2)}},
		}
		if index%5 == 0 {
			job.Spec.Probe = &hopcopyv1.LinkProbe{}
		}
		limitRecords = append(
			limitRecords,
			&wire.SpendLimitRecord{Sequence: 1, Amount: int64(index), Outcome: job.State, Job: job},
		)
	}
	now := time.Now()
	config := f.config.Machine
	config.FinishedBatchSize = len(limitRecords)
	unbatched := machine.New(config, [32]byte{}, now)
	unbatched.FinishRestore(limitRecords)
	for _, snapshot := range unbatched.Flush().Snapshots {
		statuses = append(statuses, snapshot.Job)
	}
	require.Len(t, statuses, len(limitRecords))
	l.machine = machine.New(f.config.Machine, [32]byte{}, now)
	l.machine.FinishRestore(limitRecords)
	require.NoError(t, l.commitEvents(l.handleTick))
	require.Len(t, l.status.listJobs().Snapshots, 5)
	return f, statuses
}

func requireEqualJobs(t *testing.T, expected, actual []*hopcopyv1.Job) {
	t.Helper()
	require.True(t, slices.EqualFunc(expected, actual, func(a, b *hopcopyv1.Job) bool { return proto.Equal(a, b) }),
		"expected %v\nactual %v", expected, actual)
}

func TestJobsThatLeftTheMachineKeepTheirStatus(t *testing.T) {
	f, statuses := startWithFinishedJobs(t)
	for _, expected := range statuses {
		response, err := f.GetJob(t.Context(), connect.NewRequest(&hopcopyv1.GetJobRequest{Id: expected.Id}))
		require.NoError(t, err)
		overview, err := f.GetOverview(t.Context(), connect.NewRequest(&hopcopyv1.GetOverviewRequest{JobId: expected.Id}))
		require.NoError(t, err)
		requireEqualJobs(t, []*hopcopyv1.Job{expected, expected}, []*hopcopyv1.Job{response.Msg, overview.Msg.Job})
	}
	_, err := f.GetJob(t.Context(), connect.NewRequest(&hopcopyv1.GetJobRequest{Id: "job-20"}))
	require.Equal(t, connect.CodeNotFound, connect.CodeOf(err))
}

func TestPagesMergeTheMachinesJobsWithTheBatches(t *testing.T) {
	f, statuses := startWithFinishedJobs(t)
	for _, request := range []*hopcopyv1.ListJobsRequest{
		{}, {Search: "source/1"}, {Since: statuses[7].SubmitTime}, {States: hopcopyv1.ListUnfinishedStates()},
	} {
		for request.PageSize = 0; request.PageSize < 8; request.PageSize++ {
			for isFirst := true; isFirst || request.PageToken != ""; isFirst = false {
				page, err := hopcopyv1.NewJobPage(request)
				require.NoError(t, err)
				page.AddJobs(statuses...)
				expected := page.BuildResponse()
				response, err := f.ListJobs(t.Context(), connect.NewRequest(request))
				require.NoError(t, err)
				requireEqualJobs(t, expected.Jobs, response.Msg.Jobs)
				requireEqualJobs(t, expected.Probes, response.Msg.Probes)
				require.Equal(t, expected.NextPageToken, response.Msg.NextPageToken)
				request.PageToken = expected.NextPageToken
			}
		}
	}
}

func TestNewLeaderReadsOnlyTheLimitRecordsOfJobsThatNoBatchHas(t *testing.T) {
	f, statuses := startWithFinishedJobs(t)
	unknown := proto.CloneOf(statuses[1])
	unknown.Id = "job-20"
	for _, job := range append(statuses, unknown) {
		require.NoError(t, f.leader.Load().work.writeLimitRecord(t.Context(), &wire.SpendLimitRecord{Sequence: 1, Job: job}))
	}
	l := f.leader.Load()
	l.machine = machine.New(f.config.Machine, [32]byte{}, time.Now())
	require.NoError(t, f.term.LoadState(t.Context(), storage.KeyPrefix, l.machine.RestoreRecord))
	limitRecords, err := l.readUnbatchedLimitRecords()
	require.NoError(t, err)
	var ids []string
	for _, limitRecord := range limitRecords {
		ids = append(ids, limitRecord.Job.Id)
	}
	require.Equal(t, []string{"job-15", "job-16", "job-17", "job-18", "job-19", "job-20"}, ids)
}
