package coordinator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/consensus/replicated"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestWritesOfOneJobShareACommit(t *testing.T) {
	newWrite := func(key string) replicated.Write { return replicated.Write{Key: key, Value: make([]byte, 1000)} }
	firstJob, firstProgress := newWrite(storage.FormatJobKey("job-1")), newWrite(storage.FormatProgressKey("job-1"))
	secondJob, thirdJob := newWrite(storage.FormatJobKey("job-2")), newWrite(storage.FormatJobKey("job-3"))
	writes := []replicated.Write{firstJob, secondJob, thirdJob, firstProgress}
	require.Equal(t, [][]replicated.Write{writes}, splitWrites(writes, 5000))
	require.Equal(t, [][]replicated.Write{{firstJob, firstProgress}, {secondJob, thirdJob}}, splitWrites(writes, 2500))
	require.Equal(t, [][]replicated.Write{{firstJob, firstProgress}, {secondJob}, {thirdJob}}, splitWrites(writes, 1))
}

func TestFinishedJobsThatExceedOneCommitAreRebuiltWithoutNewLimitRecords(t *testing.T) {
	const jobCount, sourceURLBytes = 1000, 2 * maxCommitBytes / 1000
	f := newFixture(t)
	f.config.Machine.FinishedBatchSize = jobCount
	l, err := startLeader(t.Context(), f.config, f.term)
	require.NoError(t, err)
	defer l.shutDown()
	var limitRecords []*wire.SpendLimitRecord
	for index := range jobCount {
		limitRecords = append(
			limitRecords,
			&wire.SpendLimitRecord{Sequence: 1, Outcome: hopcopyv1.JobState_JOB_STATE_DONE, Job: &hopcopyv1.Job{
				Id: fmt.Sprint("job-", index), State: hopcopyv1.JobState_JOB_STATE_DONE, SubmitTime: timestamppb.Now(),
				Spec: &hopcopyv1.JobSpec{Source: &hopcopyv1.Location{Url: strings.Repeat("x", sourceURLBytes)}},
			}},
		)
	}
	l.machine.FinishRestore(limitRecords)
	require.NoError(t, l.commitEvents(l.handleTick))
	require.Len(t, l.status.listJobs().Snapshots, jobCount)

	for _, batchSize := range []int{jobCount, 0} { // Zero selects the default.
		config := f.config.Machine
		config.FinishedBatchSize = batchSize
		rebuilt := machine.New(config, [32]byte{}, time.Now())
		rebuilt.FinishRestore(limitRecords)
		require.Empty(t, rebuilt.Flush().LimitRecords, "FinishedBatchSize is %d", batchSize)
	}
}
