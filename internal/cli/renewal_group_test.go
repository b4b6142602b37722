package cli

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

func TestJobsOfAWatchShareTheRenewalsOfALocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jobCount, duration = 200, time.Minute
		var pool loaderPool
		var mutex sync.Mutex
		requestCount, renewalTimes := 0, map[string]time.Time{}
		var stops []context.CancelFunc
		for index := range jobCount {
			member := &delegator{jobID: fmt.Sprint(index), group: pool.getRenewalGroup(&hopcopyv1.Location{Url: "s3://data"})}
			member.sendCredential = func(_ context.Context, otherIndexes map[string]uint32) error {
				if index == 0 {
					return errors.New("the connection has failed")
				}
				mutex.Lock()
				defer mutex.Unlock()
				requestCount, renewalTimes[member.jobID] = requestCount+1, time.Now()
				for jobID := range otherIndexes {
					renewalTimes[jobID] = time.Now()
				}
				return nil
			}
			ctx, stop := context.WithCancel(t.Context())
			stops = append(stops, stop)
			go member.group.runRenewals(ctx, member)
			time.Sleep(time.Millisecond)
		}
		time.Sleep(duration / 2)
		stops[1]()
		time.Sleep(duration / 2)

		mutex.Lock()
		defer mutex.Unlock()
		require.LessOrEqual(t, requestCount, int(2*duration/delegationInterval))
		require.Len(t, renewalTimes, jobCount)
		for jobID, renewalTime := range renewalTimes {
			require.Equal(t, jobID != "1", time.Since(renewalTime) <= delegationInterval, "job %s", jobID)
		}
	})
}
