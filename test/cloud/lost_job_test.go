package cloud

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/fakecloud"
	"github.com/hopcopy/hopcopy/test/harness"
)

// newLostCancelFixture returns a job whose coordinator was lost after its cancel, before it released its destination.
func newLostCancelFixture(t *testing.T) (*fixture, harness.Job) {
	var hasLoss, hasRelease atomic.Bool
	f, removeThrottle := newThrottledFixtureWithConfig(t, fakecloud.Config{ObserveStoreRequest: func(r *http.Request) {
		if r.Method == http.MethodDelete && strings.HasSuffix(r.URL.Path, "run42/.hopcopy/owner.json") && !hasLoss.Load() {
			hasRelease.Store(true)
			<-r.Context().Done()
			panic(http.ErrAbortHandler)
		}
	}})
	job := f.startJob()
	f.WaitUntil("the job has claimed its destination", f.isDestinationClaimed)
	process := f.StartCommand("job", "cancel", job.ID)
	f.WaitUntil("the cancel releases the destination", hasRelease.Load)
	f.applyToCoordinators((*fakecloud.Cloud).DestroyVM)
	for _, vm := range f.listExistingVMs() {
		f.cloud.DestroyVM(vm.Name)
	}
	_ = process.Process.Kill() // It may have found the loss and exited.
	process.WaitForResult()
	lost := f.GetJob(job.ID)
	hasLoss.Store(true)
	removeThrottle()
	require.Equal(t, "canceled", lost.State)
	require.Contains(t, lost.Reason, "staged data may remain")
	require.True(t, f.isDestinationClaimed())
	return f, lost
}

func (f *fixture) isDestinationClaimed() bool {
	return strings.Contains(f.runRclone("lsf", "--recursive", "gs:bucket"), "run42/.hopcopy/owner.json")
}

func TestRepeatedCancelCompletesTheCleanupOfALostJob(t *testing.T) {
	t.Parallel()
	f, lost := newLostCancelFixture(t)
	require.Equal(t, "canceled", f.RunJobCommand(0, "job", "cancel", lost.ID).State)
	require.False(t, f.isDestinationClaimed())
}

func TestLostCanceledJobNeitherPaysForNorBlocksTheNextJob(t *testing.T) {
	t.Parallel()
	f, lost := newLostCancelFixture(t)
	f.CLI.Environment = append(f.CLI.Environment, "HOPCOPY_MONTHLY_BUDGET=20")
	next := f.RunJobCommand(0, f.buildCopyArguments()...)
	require.NotEqual(t, lost.ID, next.ID)
	require.Contains(t, f.RunCommand("job", "report", next.ID, "--format", "bill").Stdout, "Rented coordinator")
	require.InDelta(t, lost.SpentUSD, f.GetJob(lost.ID).SpentUSD, 0.001)
	require.False(t, f.isDestinationClaimed())
}

func TestDestinationOfACanceledJobIsFreeAfterItsWorkBucketIsDeleted(t *testing.T) {
	t.Parallel()
	f, _ := newThrottledFixture(t)
	job := f.startJob()
	f.WaitUntil("the job has claimed its destination", f.isDestinationClaimed)
	f.RunJSONCommand(0, "cleanup", "--force")
	withoutBudget := f.CLI
	withoutBudget.Environment = append(slices.Clone(f.CLI.Environment), "HOPCOPY_MONTHLY_BUDGET=0.1")
	f.WithCLI(withoutBudget).RunJSONCommand(0, "job", "cancel", job.ID)
	f.RunJSONCommand(0, "cleanup", "--work-bucket", "--discard-history")
	require.True(t, f.isDestinationClaimed())
	f.runRclone("copy", f.JoinPath("profile"), "gs:bucket/small")
	f.RunJSONCommand(0, "cp", "gs://bucket/small", f.locations[1], "--max-cost", "20")
}

func TestWorkBucketIsDeletedAfterARotationOfTheReadToken(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{}, units.MB)
	_, bucketName, _ := strings.Cut(f.runInit("").WorkStores[0], "=s3://")
	f.runRclone("touch", "s3:"+bucketName+"/.hopcopy/read-token-salt")
	f.RunJSONCommand(0, "cleanup", "--work-bucket", "--discard-history")
	require.Equal(t, "bucket/\n", f.runRclone("lsf", "s3:"))
}

func TestUndeliveredLossOfAJobPrecedesItsDoneEvent(t *testing.T) {
	t.Parallel()
	f, removeThrottle := newThrottledFixture(t)
	var (
		mutex          sync.Mutex
		events         []string
		acceptsCommand atomic.Bool
	)
	address := f.cloud.StartServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body struct{ Event string }
		isCommand := strings.HasPrefix(request.RemoteAddr, f.cloud.Address+":")
		if isCommand && !acceptsCommand.Load() || json.NewDecoder(request.Body).Decode(&body) != nil {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		events = append(events, body.Event)
	}))
	f.CLI.Environment = append(f.CLI.Environment, "HOPCOPY_WEBHOOK=http://"+address)
	job := f.startJob()
	f.RunJSONCommand(0, "cleanup", "--force")
	removeThrottle()
	require.Equal(t, "done", f.RunJobCommand(0, "job", "resume", job.ID).State)
	acceptsCommand.Store(true)
	f.RunJSONCommand(0, "job", "list")
	mutex.Lock()
	defer mutex.Unlock()
	require.Equal(t, []string{"paused", "done"}, slices.Compact(events)) // Delivery is at least once.
}
