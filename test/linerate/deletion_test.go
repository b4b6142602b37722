package linerate

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator"
	"github.com/hopcopy/hopcopy/test/model/cluster"
	"github.com/hopcopy/hopcopy/test/model/membucket"
)

const withdrawnObjectCount = 2000

// runWithdrawalAtStatedCap copies the objects, and withdraws all but one under the cap that a refusal states.
// After that refusal, each deletion at the destination takes extraLatency longer. check gets the stopped job.
func runWithdrawalAtStatedCap(t *testing.T, extraLatency time.Duration,
	check func(ctx context.Context, started *cluster.Cluster, run *jobRun, job *hopcopyv1.Job),
) {
	synctest.Test(t, func(t *testing.T) {
		run := &jobRun{t: t, scenario: scenario{
			vmRate: 5, storeLatency: 150 * time.Millisecond, roundTripTime: 10 * time.Millisecond,
			objectCount: withdrawnObjectCount + 1, objectBytes: 100,
		}}
		run.createBuckets()
		run.buckets.Observe = func(membucket.Change) {}
		slowdown := make(chan struct{})
		run.injectFault = func(ctx context.Context, request *membucket.Request) error {
			select {
			case <-slowdown:
				if request.Operation == membucket.OperationDelete && request.Bucket.Name == "destination" {
					return concurrent.Sleep(ctx, extraLatency)
				}
			default:
			}
			return nil
		}
		ctx, cancel := context.WithTimeout(membucket.WithService(t.Context(), run.buckets, nil), time.Hour)
		defer time.Sleep(time.Minute) // The processes unwind.
		defer cancel()
		started := run.startCluster(ctx)
		submitAndWait(ctx, t, started, run.buildSpec())
		spec := run.buildSpec()
		spec.Selection = &hopcopyv1.Selection{
			DeleteRemoved: true, DeleteExcluded: true, Rules: []*hopcopyv1.FilterRule{{Glob: "0000[01]*", Exclude: true}},
		}
		refused := submitUntilPriced(ctx, t, started, spec, units.Dollar/50)
		close(slowdown)
		check(ctx, started, run, submitWithCap(ctx, t, started, spec, refused.GetRequiredCostNanodollars()))
	})
}

// submitWithCap returns the job once it has stopped.
func submitWithCap(
	ctx context.Context, t *testing.T, started *cluster.Cluster, spec *hopcopyv1.JobSpec, maxCostNanodollars int64,
) *hopcopyv1.Job {
	spec.MaxCostNanodollars = &maxCostNanodollars
	job, err := cluster.CallJobAPI(ctx, started, (*coordinator.Coordinator).SubmitJob,
		&hopcopyv1.SubmitJobRequest{Spec: spec, RequestId: fmt.Sprint(rand.Uint64())})
	require.NoError(t, err)
	job = waitForStop(ctx, t, started, job)
	t.Logf("%v after %v: %s", job.GetState(), units.Money(job.GetSpentNanodollars()), job.GetReason())
	return job
}

// submitUntilPriced returns the first refusal, from firstCap on, that states the job's whole cost.
func submitUntilPriced(
	ctx context.Context, t *testing.T, started *cluster.Cluster, spec *hopcopyv1.JobSpec, firstCap units.Money,
) *hopcopyv1.Job {
	job := submitWithCap(ctx, t, started, spec, int64(firstCap))
	for job.GetIsRequiredCostPartial() {
		job = submitWithCap(ctx, t, started, spec, job.GetRequiredCostNanodollars())
	}
	require.Equal(t, hopcopyv1.JobState_JOB_STATE_REFUSED, job.GetState(), job.GetReason())
	return job
}

func TestStatedCapPaysForDeletionsInASlowBucket(t *testing.T) {
	runWithdrawalAtStatedCap(t, 0, func(_ context.Context, _ *cluster.Cluster, run *jobRun, job *hopcopyv1.Job) {
		require.Equal(run.t, hopcopyv1.JobState_JOB_STATE_DONE, job.GetState(), job.GetReason())
		require.EqualValues(run.t, withdrawnObjectCount, job.GetDestinations()[0].GetCounts().GetDeletedExcluded())
	})
}

func TestWithdrawalThatExhaustsItsCapCanPayForItsCancel(t *testing.T) {
	const extraLatency = 2 * time.Second
	runWithdrawalAtStatedCap(t, extraLatency,
		func(ctx context.Context, started *cluster.Cluster, run *jobRun, job *hopcopyv1.Job) {
			require.Equal(run.t, hopcopyv1.JobState_JOB_STATE_PAUSED, job.GetState(), job.GetReason())
			job, err := cluster.CallJobAPI(ctx, started, (*coordinator.Coordinator).CancelJob,
				&hopcopyv1.JobReference{Id: job.GetId()})
			require.NoError(run.t, err)
			job = waitForStop(ctx, run.t, started, job)
			require.Equal(run.t, "canceled on request", job.GetReason())
			run.buckets.RunLocked(func() {
				deletedCount := run.objectCount - len(run.buckets.GetBucket("destination").ListNames(keyPrefix))
				require.Positive(run.t, deletedCount)
				require.EqualValues(run.t, deletedCount, job.GetDestinations()[0].GetCounts().GetDeletedExcluded())
			})
		})
}
