package coordinator

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/store"
)

func TestCancelFailsUntilTheWorkStoreRecordsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		endTerm := f.startTerm()
		job, err := f.submitJob("/source")
		require.NoError(t, err)
		<-f.launches
		synctest.Wait()

		// A regular file in place of the directory fails each write, also for root.
		directory := filepath.Join(f.config.Machine.WorkStoreURL, store.MetadataDirectory, limitRecordDirectory)
		require.NoError(t, os.Rename(directory, directory+".saved"))
		require.NoError(t, os.WriteFile(directory, nil, 0o600))
		request := connect.NewRequest(&hopcopyv1.JobReference{Id: job.Msg.Id})
		for range 2 {
			_, err = f.CancelJob(t.Context(), request)
			require.Equal(t, connect.CodeAborted, connect.CodeOf(err), "%v", err)
			require.ErrorContains(t, err, "the work store has not recorded it")
			var aborted *connect.Error
			require.ErrorAs(t, err, &aborted)
			require.Len(t, aborted.Details(), 1, "the CLI repeats only a call whose error holds the job")
			detail, detailErr := aborted.Details()[0].Value()
			require.NoError(t, detailErr)
			require.IsType(t, job.Msg, detail)
		}

		synctest.Wait()
		require.NoError(t, os.Remove(directory))
		require.NoError(t, os.Rename(directory+".saved", directory))
		_, err = f.CancelJob(t.Context(), request)
		require.NoError(t, err)
		require.ErrorIs(t, endTerm(), context.Canceled)
		clear(f.term.values)
		f.startTerm()
		job, err = f.GetJob(t.Context(), connect.NewRequest(&hopcopyv1.GetJobRequest{Id: job.Msg.Id, WaitSeconds: 60}))
		require.NoError(t, err)
		require.Equal(t, hopcopyv1.JobState_JOB_STATE_CANCELED, job.Msg.State)
	})
}
