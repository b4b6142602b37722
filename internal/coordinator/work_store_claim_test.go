package coordinator

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestClusterWithOtherCredentialsIsRefusedTheWorkStore(t *testing.T) {
	owner := newFixture(t)
	other := newFixture(t)
	other.config.Machine = owner.config.Machine
	owner.startTerm()
	_, err := startLeader(t.Context(), other.config, other.term)
	require.ErrorIs(t, err, errWorkStoreInUse)
	_, err = owner.submitJob("/source")
	require.NoError(t, err)
	<-owner.launches
}

// loseClaim submits a job to a term whose claim is gone, unless the term has found that already.
func (f *fixture) loseClaim(endTerm func() error) {
	_, err := f.submitJob("/source")
	require.Equal(f.t, connect.CodeUnavailable, connect.CodeOf(err))
	require.ErrorIs(f.t, endTerm(), errClaimLost)
	require.Empty(f.t, f.launches)
}

func TestClusterWithTheSameCredentialsFencesItsPredecessor(t *testing.T) {
	first := newFixture(t)
	second := newFixture(t)
	second.config.Machine = first.config.Machine
	second.config.Authority = first.config.Authority
	endTerm := first.startTerm()
	second.startTerm()
	first.loseClaim(endTerm)
	_, err := startLeader(t.Context(), first.config, first.term)
	require.ErrorIs(t, err, errWorkStoreInUse)
}

func TestWorkStoreWithoutClaimsIsClaimedAgain(t *testing.T) {
	f := newFixture(t)
	endTerm := f.startTerm()
	require.NoError(t, f.leader.Load().work.DeleteMetadata(t.Context(), claimDirectory))
	f.loseClaim(endTerm)
	require.ErrorIs(t, f.startTerm()(), context.Canceled)
	f.startTerm()
	_, err := f.submitJob("/source")
	require.NoError(t, err)
	<-f.launches
}

type readCountingStore struct {
	store.Store
	readCount atomic.Int64
}

func (s *readCountingStore) ReadMetadata(ctx context.Context, name string) ([]byte, error) {
	s.readCount.Add(1)
	return s.Store.ReadMetadata(ctx, name)
}

func TestNewLeaderReadsNoLimitRecordOfAFinishedJob(t *testing.T) {
	const jobCount = 3
	f := newFixture(t)
	ctx := t.Context()
	endTerm := f.startTerm()
	for range jobCount {
		job, err := f.submitJob("/source")
		require.NoError(t, err)
		_, err = f.CancelJob(ctx, connect.NewRequest(&hopcopyv1.JobReference{Id: job.Msg.Id}))
		require.NoError(t, err)
		_, err = f.GetJob(ctx, connect.NewRequest(&hopcopyv1.GetJobRequest{Id: job.Msg.Id, WaitSeconds: 60}))
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool {
		limitRecords, err := f.leader.Load().work.readLimitRecords(ctx, lookupNoLimitRecord)
		return err == nil &&
			!slices.ContainsFunc(limitRecords,
				func(limitRecord *wire.SpendLimitRecord) bool { return limitRecord.Job.State.IsActive() })
	}, time.Minute, time.Millisecond)
	require.ErrorIs(t, endTerm(), context.Canceled)

	l, err := startLeader(ctx, f.config, f.term)
	require.NoError(t, err)
	defer l.shutDown()
	counter := &readCountingStore{Store: l.work}
	l.work = workStore{counter}
	require.NoError(t, l.loadMachine())
	require.Zero(t, counter.readCount.Load())
	output := l.machine.Flush()
	require.Len(t, output.Snapshots, jobCount)
	require.Empty(t, output.LimitRecords)
}
