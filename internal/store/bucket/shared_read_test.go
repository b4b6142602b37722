package bucket

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/ctxtime"
)

const readTimeLayout = "05.000"

// clockClient answers each read after 100 ms with the time at which the read started.
type clockClient struct {
	Client
	readCount atomic.Int64
}

func (c *clockClient) GetObject(ctx context.Context, _ GetRequest, consume func(Download) error) error {
	c.readCount.Add(1)
	startTime := time.Now()
	if err := ctxtime.Sleep(ctx, 100*time.Millisecond); err != nil {
		return err
	}
	return consume(Download{Body: strings.NewReader(startTime.Format(readTimeLayout))})
}

func TestSharedReadStartsAfterEachOfItsCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := &clockClient{}
		s := &Store{client: client, reads: sharedReads{MaxDelay: maxSharedReadDelay}}
		var callers sync.WaitGroup
		for index := range 50 {
			callers.Go(func() {
				ctx, callTime := t.Context(), time.Now()
				if index == 1 { // This caller queues the second read, and does not finish it.
					var cancel context.CancelFunc
					ctx, cancel = context.WithTimeout(ctx, 150*time.Millisecond)
					defer cancel()
				}
				if content, err := s.readSharedMetadata(ctx, "name"); index != 1 && assert.NoError(t, err) {
					assert.GreaterOrEqual(t, string(content), callTime.Format(readTimeLayout))
				}
			})
			time.Sleep(time.Millisecond)
		}
		callers.Wait()
		require.LessOrEqual(t, client.readCount.Load(), int64(4))
	})
}
