package cloud

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each test of this file passes only while its bug exists.

func TestKnownBug136LossIsNotReportedUntilACommandRuns(t *testing.T) {
	t.Parallel()
	f, _ := newThrottledFixture(t)
	var eventCount atomic.Int32
	address := f.cloud.StartServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { eventCount.Add(1) }))
	f.cli.Environment = append(f.cli.Environment, "HOPCOPY_WEBHOOK=http://"+address)
	job := f.startJob()
	for _, vm := range f.listExistingVMs() { // The coordinator is the first.
		f.cloud.DestroyVM(vm.Name)
	}
	require.Zero(t, eventCount.Load())
	require.Equal(t, "paused", f.getJob(job.ID).State)
	require.EqualValues(t, 1, eventCount.Load())
}
