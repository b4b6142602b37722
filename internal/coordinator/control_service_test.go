package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestBoundedNumberOfReportsQueuesDuringASlowCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reportInterval = 450 * time.Millisecond
		l := &leader{ctx: t.Context(), events: make(chan func(), maxBatchEventCount)} // Its event loop does not run.
		go l.receiveReports(&controlStream{}, func() (*wire.Report, error) {
			time.Sleep(reportInterval)
			return &wire.Report{}, nil
		}, func() {})
		time.Sleep(2 * time.Second)
		require.Len(t, l.events, 4)
		time.Sleep(time.Minute)
		require.Len(t, l.events, maxQueuedReportCount)
	})
}
