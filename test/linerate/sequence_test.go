package linerate

import (
	"context"
	"path"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/test/model/membucket"
)

var oneObjectScenario = scenario{
	vmRate: 10, storeLatency: 200 * time.Millisecond, roundTripTime: time.Millisecond, objectCount: 1, objectBytes: 4096,
}

// journal/request-sequence.md lists the requests.
func TestSequentialRequestsAreFewAndQuoted(t *testing.T) {
	for isForDirectory, maxCount := range map[bool]int{false: 68, true: 98} {
		s := oneObjectScenario
		s.isForDirectory = isForDirectory
		measured := runScenario(t, s)
		require.LessOrEqual(t, int(measured.duration/s.storeLatency), maxCount)
		require.InEpsilon(t, measured.duration, measured.quotedDuration, 0.2)
	}
}

func TestMarkerWaitsForASlowDeliveryRecord(t *testing.T) {
	var mutex sync.Mutex
	var names []string
	s := oneObjectScenario
	s.injectFault = func(ctx context.Context, request *membucket.Request) (err error) {
		name := path.Base(request.Name)
		if name == "delivery.json" {
			err = concurrent.Sleep(ctx, 5*s.storeLatency)
		}
		isChange := request.Operation == membucket.OperationPublish || request.Operation == membucket.OperationDelete
		if isChange && request.Bucket.Name == "destination" && path.Ext(name) == ".json" {
			mutex.Lock()
			defer mutex.Unlock()
			names = append(names, name)
		}
		return err
	}
	runScenario(t, s)
	require.Equal(t, []string{"owner.json", "delivery.json", "complete.json", "owner.json"}, names)
}
