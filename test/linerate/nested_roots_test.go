package linerate

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/model/membucket"
)

func TestStatedCapPaysForTheFinishAtEachNestedRoot(t *testing.T) {
	const rootCount = 40
	synctest.Test(t, func(t *testing.T) {
		run := &jobRun{t: t, scenario: scenario{
			vmRate: 5, storeLatency: time.Millisecond, roundTripTime: time.Millisecond, objectCount: 1, objectBytes: 100,
			requestPriceFactor: 1000,
		}}
		run.createBuckets()
		ctx, cancel := context.WithTimeout(membucket.WithService(t.Context(), run.buckets, nil), time.Hour)
		defer time.Sleep(time.Minute) // The processes unwind.
		defer cancel()
		started := run.startCluster(ctx)
		for index := range rootCount {
			directory := fmt.Sprint("/nested", index)
			run.buckets.RunLocked(func() {
				run.buckets.GetBucket("source").PutObject("data"+directory+"/file", []byte("old"), nil)
			})
			spec := run.buildSpec()
			spec.Source.Url += directory
			spec.Destinations[0].Url += directory
			submitAndWait(ctx, t, started, spec)
		}
		submitAndWait(ctx, t, started, run.buildSpec())
		run.buckets.RunLocked(func() {
			for index := range rootCount {
				run.buckets.GetBucket("source").PutObject(fmt.Sprint("data/nested", index, "/file"), []byte("new"), nil)
			}
		})
		spec := run.buildSpec()
		refused := submitUntilPriced(ctx, t, started, spec, units.Dollar)
		job := submitWithCap(ctx, t, started, spec, refused.GetRequiredCostNanodollars())
		require.Equal(t, hopcopyv1.JobState_JOB_STATE_DONE, job.GetState(), job.GetReason())
	})
}
