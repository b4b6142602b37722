package coordinator

import (
	"context"
	"os"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/workstore"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

// unmountWorkStore leaves an empty directory at the work store's path, and returns the function that undoes that.
func (f *fixture) unmountWorkStore() (mount func()) {
	directory := f.config.Machine.WorkStoreURL
	require.NoError(f.t, os.Rename(directory, directory+".share"))
	require.NoError(f.t, os.Mkdir(directory, 0o700))
	return func() {
		require.NoError(f.t, os.Remove(directory), "the mount point must stay empty")
		require.NoError(f.t, os.Rename(directory+".share", directory))
	}
}

func (f *fixture) initializeWorkStore(isLost bool) {
	_, err := workstore.Initialize(f.t.Context(), f.config.Machine.WorkStoreURL, isLost)
	require.NoError(f.t, err)
}

func (f *fixture) requireNoTerm(expected error) {
	_, err := startLeader(f.t.Context(), f.config, f.term)
	require.ErrorIs(f.t, err, expected)
	require.ErrorIs(f.t, f.ProbeDependencies(f.t.Context()), expected)
}

// waitForStop runs a term until the job is inactive.
func (f *fixture) waitForStop(jobID string) *hopcopyv1.Job {
	endTerm := f.startTerm()
	job, err := f.GetJob(f.t.Context(), connect.NewRequest(&hopcopyv1.GetJobRequest{Id: jobID, WaitSeconds: 60}))
	require.NoError(f.t, err)
	require.ErrorIs(f.t, endTerm(), context.Canceled)
	return job.Msg
}

func (f *fixture) createPausedJob() *hopcopyv1.Job {
	endTerm := f.startTerm()
	job, err := f.submitJob("/source")
	require.NoError(f.t, err)
	_, err = f.PauseJob(f.t.Context(), connect.NewRequest(&hopcopyv1.JobReference{Id: job.Msg.Id}))
	require.NoError(f.t, err)
	require.ErrorIs(f.t, endTerm(), context.Canceled)
	return f.waitForStop(job.Msg.Id)
}

func TestCoordinatorNeitherLeadsNorWritesUntilTheWorkStoreIsMounted(t *testing.T) {
	for name, losesState := range map[string]bool{"intact state": false, "lost state": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			job := f.createPausedJob()
			if losesState {
				clear(f.term.values)
			}
			mount := f.unmountWorkStore()
			f.requireNoTerm(workstore.ErrNoIdentity)
			mount()
			require.Less(t, f.waitForStop(job.Id).SpentNanodollars, job.MaxCostNanodollars/2)
		})
	}
}

func TestUnmountEndsTheTermBeforeItsNextWrite(t *testing.T) {
	f := newFixture(t)
	endTerm := f.startTerm()
	mount := f.unmountWorkStore()
	_, err := f.submitJob("/source")
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
	require.ErrorIs(t, endTerm(), workstore.ErrNoIdentity)
	require.Empty(t, f.launches)
	mount()
	f.startTerm()
	<-f.launches
}

func TestReplacedWorkStoreIsUsedOnlyOnceItIsDeclaredLost(t *testing.T) {
	f := newFixture(t)
	job := f.createPausedJob()
	directory := f.config.Machine.WorkStoreURL
	f.unmountWorkStore()
	f.initializeWorkStore(false)
	f.requireNoTerm(workstore.ErrOtherIdentity)
	f.initializeWorkStore(true)
	require.Equal(t, job.MaxCostNanodollars, f.waitForStop(job.Id).SpentNanodollars)

	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Rename(directory+".share", directory))
	f.requireNoTerm(workstore.ErrOtherIdentity)
}

func TestOwnWorkStoreNeedsNoCommand(t *testing.T) {
	f := newFixture(t)
	f.config.OwnsWorkStore = true
	require.NoError(t, os.RemoveAll(f.config.Machine.WorkStoreURL))
	job := f.createPausedJob()
	require.Less(t, job.SpentNanodollars, job.MaxCostNanodollars/2)
	require.NoError(t, os.RemoveAll(f.config.Machine.WorkStoreURL))
	require.Equal(t, job.MaxCostNanodollars, f.waitForStop(job.Id).SpentNanodollars)
}

func TestBucketGetsOnlyItsFirstIdentityWithoutACommand(t *testing.T) {
	server := bucketserver.StartForTest(t, "gs", "us-west-2")
	require.NoError(t, server.CreateBucket(t.Context(), "data"))
	server.SetEnvironment(t)
	f := newFixture(t)
	f.config.Machine.WorkStoreURL = "gs://data/work"
	require.ErrorIs(t, f.startTerm()(), context.Canceled)
	f.config.Machine.WorkStoreURL = "gs://data/misspelled"
	f.requireNoTerm(workstore.ErrNoIdentity)
}
