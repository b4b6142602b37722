package concurrent_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
)

func TestIOMutexSerializesHoldersThatSleep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex concurrent.IOMutex
		var holders sync.WaitGroup
		startTime := time.Now()
		for range 3 {
			holders.Go(func() {
				mutex.Lock()
				defer mutex.Unlock()
				time.Sleep(time.Second)
			})
		}
		holders.Wait()
		require.Equal(t, 3*time.Second, time.Since(startTime))
		require.Panics(t, mutex.Unlock)
	})
}
