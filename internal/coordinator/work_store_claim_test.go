package coordinator

import (
	"context"
	"os"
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

func TestEmptiedWorkStoreIsClaimedAgain(t *testing.T) {
	f := newFixture(t)
	endTerm := f.startTerm()
	// A removal of each file would race with the writes of the term.
	require.NoError(t, os.Rename(f.config.Machine.WorkStoreURL, f.config.Machine.WorkStoreURL+".removed"))
	f.loseClaim(endTerm)
	require.ErrorIs(t, f.startTerm()(), context.Canceled)
	f.startTerm()
	// The job has no mark, so it pauses if the first term has committed money. The repeated submit continues it.
	_, err := f.submitJob("/source")
	require.NoError(t, err)
	<-f.launches
}

func TestIdleLeaderFindsTheJobsOfAWorkStoreThatIsMountedLate(t *testing.T) {
	f := newFixture(t)
	directory := f.config.Machine.WorkStoreURL
	endTerm := f.startTerm()
	job, err := f.submitJob("/source")
	require.NoError(t, err)
	require.ErrorIs(t, endTerm(), context.Canceled)

	f.term.values = map[string][]byte{}
	require.NoError(t, os.Rename(directory, directory+".share"))
	endTerm = f.startTerm()
	termContext := f.leader.Load().ctx
	require.Eventually(t, func() bool { // The term may create the directory again for its witnesses.
		return os.RemoveAll(directory) == nil && os.Rename(directory+".share", directory) == nil
	}, time.Minute, time.Millisecond)
	select {
	case <-termContext.Done():
	case <-time.After(time.Minute):
	}
	require.ErrorIs(t, endTerm(), errClaimLost)
	f.startTerm()
	repeated, err := f.submitJob("/source")
	require.NoError(t, err)
	require.Equal(t, job.Msg.Id, repeated.Msg.Id)
}

func TestTermWritesNoMarkToADirectoryThatWasMountedAfterItsStart(t *testing.T) {
	for name, hasClaim := range map[string]bool{"writable mount point": true, "read-only mount point": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			directory := f.config.Machine.WorkStoreURL
			l, err := startLeader(t.Context(), f.config, f.term)
			require.NoError(t, err)
			defer l.shutDown()
			l.claim.isExclusive = hasClaim
			require.NoError(t, os.Rename(directory, directory+".hidden"))
			require.NoError(t, os.Mkdir(directory, 0o700))

			err = l.writeConfirmedMark(t.Context(), &wire.Mark{Sequence: 1, Job: &hopcopyv1.Job{Id: "job-1"}})
			require.ErrorIs(t, err, errClaimLost)
			marks, err := l.work.readMarks(t.Context(), lookupNoMark)
			require.NoError(t, err)
			require.Empty(t, marks)
		})
	}
}

type readCountingStore struct {
	store.Store
	readCount atomic.Int64
}

func (s *readCountingStore) ReadMetadata(ctx context.Context, name string) ([]byte, error) {
	s.readCount.Add(1)
	return s.Store.ReadMetadata(ctx, name)
}

func TestNewLeaderReadsNoMarkOfAFinishedJob(t *testing.T) {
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
		marks, err := f.leader.Load().work.readMarks(ctx, lookupNoMark)
		return err == nil && !slices.ContainsFunc(marks, func(mark *wire.Mark) bool { return mark.Job.State.IsActive() })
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
	require.Empty(t, output.Marks)
}
