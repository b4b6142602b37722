package coordinator

import (
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/prepayment"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

// A bucketFixture has its work store in a bucket behind proxy.
type bucketFixture struct {
	*fixture
	proxy *bucketserver.Proxy
	// work bypasses the proxy.
	work workStore
}

func newBucketFixture(t *testing.T, scheme string) *bucketFixture {
	server := bucketserver.StartForTest(t, scheme, "us-west-2")
	require.NoError(t, server.CreateBucket(t.Context(), "data"))
	f := &bucketFixture{fixture: newFixture(t), proxy: server.StartProxy(t)}
	f.config.Machine.WorkStoreURL = scheme + "://data/work"
	server.SetEnvironment(t)
	var err error
	f.work, err = openWorkStore(t.Context(), f.config.Machine.WorkStoreURL)
	require.NoError(t, err)
	t.Cleanup(func() { f.work.Close() })
	f.proxy.SetEnvironment(t)
	return f
}

func (f *bucketFixture) listNames(directory string) []string {
	return slices.Sorted(maps.Keys(maps.Collect(f.work.ListMetadata(f.t.Context(), directory))))
}

// waitForPair calls step until directory holds only one complete witness other than previous, and returns its names.
func (f *bucketFixture) waitForPair(directory string, previous []string, step func()) []string {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		names := f.listNames(directory)
		if len(names) == 2 && strings.HasPrefix(names[1], names[0]+".") && !slices.Equal(names, previous) {
			return names
		}
		require.True(f.t, time.Now().Before(deadline), "%s holds %q", directory, names)
		step()
	}
}

// submitPausedJob also returns a function that makes the job write spend marks, and leaves it paused.
func (f *bucketFixture) submitPausedJob() (_ *hopcopyv1.Job, writeMarks func()) {
	submitted, err := f.submitJob("/source")
	require.NoError(f.t, err)
	id := submitted.Msg.Id
	pauseJob := func() {
		_, err := f.PauseJob(f.t.Context(), connect.NewRequest(&hopcopyv1.JobReference{Id: id}))
		require.NoError(f.t, err)
		_, err = f.GetJob(f.t.Context(), connect.NewRequest(&hopcopyv1.GetJobRequest{Id: id, WaitSeconds: 60}))
		require.NoError(f.t, err)
	}
	pauseJob()
	return submitted.Msg, func() {
		_, err := f.ResumeJob(f.t.Context(), connect.NewRequest(&hopcopyv1.ResumeJobRequest{Id: id}))
		require.NoError(f.t, err)
		pauseJob()
	}
}

func TestSynchronizationOfABucketIsDetectedWithinOneTerm(t *testing.T) {
	for _, scheme := range bucketserver.Schemes {
		t.Run(scheme, func(t *testing.T) {
			f := newBucketFixture(t, scheme)
			endTerm := f.startTerm()
			f.waitForPair(witnessDirectory, nil, func() {})
			backup := f.waitForPair(markWitnessDirectory, nil, func() {})
			job, writeMarks := f.submitPausedJob()
			f.waitForPair(markWitnessDirectory, backup, writeMarks)
			require.Error(t, endTerm())

			laterNames := f.listNames(markWitnessDirectory)
			for _, name := range backup {
				require.NoError(t, f.work.WriteMetadata(t.Context(), name, nil))
			}
			witness := workStoreWitness{work: f.work, url: f.config.Machine.WorkStoreURL, directory: markWitnessDirectory}
			isRestored, err := witness.checkForRestore(t.Context(), "")
			require.NoError(t, err)
			require.False(t, isRestored, "delayed writes, or a copy that deletes nothing, keep the newest marks")

			for _, name := range laterNames {
				require.NoError(t, f.work.DeleteMetadata(t.Context(), name))
			}
			f.startTerm()
			require.Eventually(t, func() bool {
				response, err := f.GetJob(t.Context(), connect.NewRequest(&hopcopyv1.GetJobRequest{Id: job.Id}))
				return err == nil && response.Msg.SpentNanodollars == job.MaxCostNanodollars
			}, time.Minute, time.Millisecond)
		})
	}
}

func TestMarkWitnessesOfABucketUseOnlyPrepaidRequests(t *testing.T) {
	f := newBucketFixture(t, "s3")
	endTerm := f.startTerm()
	f.waitForPair(witnessDirectory, nil, func() {})
	names := f.waitForPair(markWitnessDirectory, nil, func() {})
	var markCount, writeCount, readCount atomic.Int64
	f.proxy.SetHandler(func(e *bucketserver.Exchange) {
		if e.IsUpload() && strings.Contains(e.Request.URL.Path, "/"+markDirectory+"/") {
			markCount.Add(1)
		}
		if e.IsUpload() || e.IsListing() {
			writeCount.Add(1)
		} else if e.Request.Method != http.MethodDelete {
			readCount.Add(1)
		}
		e.ForwardRequest()
	})
	_, writeMarks := f.submitPausedJob()
	for range 2 {
		names = f.waitForPair(markWitnessDirectory, names, func() {
			writeMarks()
			time.Sleep(markWitnessInterval) // Otherwise the spare requests would outnumber the witnesses.
		})
	}
	require.Error(t, endTerm())
	require.LessOrEqual(t, writeCount.Load(), markCount.Load()*prepayment.MarkWriteCount)
	require.LessOrEqual(t, readCount.Load(), markCount.Load()*prepayment.MarkReadCount)
}

func TestFailedReplacementOfAWitnessIsRetried(t *testing.T) {
	for name, isFailing := range map[string]func(*bucketserver.Exchange) bool{
		"write":    (*bucketserver.Exchange).IsUpload,
		"deletion": func(e *bucketserver.Exchange) bool { return e.Request.Method == http.MethodDelete },
	} {
		t.Run(name, func(t *testing.T) {
			f := newBucketFixture(t, "s3")
			endTerm := f.startTerm()
			earlier := f.waitForPair(witnessDirectory, nil, func() {})
			require.Error(t, endTerm())
			var hasFailed atomic.Bool
			f.proxy.SetHandler(func(e *bucketserver.Exchange) {
				if isFailing(e) && strings.Contains(e.Request.URL.Path, "/"+witnessDirectory+"/") && !hasFailed.Swap(true) {
					e.Status = http.StatusMethodNotAllowed
				} else {
					e.ForwardRequest()
				}
			})
			f.startTerm()
			f.waitForPair(witnessDirectory, earlier, func() {})
			require.True(t, hasFailed.Load())
		})
	}
}

func TestMarkWitnessIsDeletedAfterARetryHasExhaustedTheAllowance(t *testing.T) {
	f := newBucketFixture(t, "s3")
	f.startTerm()
	earlier := f.waitForPair(markWitnessDirectory, nil, func() {})
	var hasFailed atomic.Bool
	f.proxy.SetHandler(func(e *bucketserver.Exchange) {
		if e.IsUpload() && strings.Contains(e.Request.URL.Path, "/"+markWitnessDirectory+"/") && !hasFailed.Swap(true) {
			e.Status = http.StatusServiceUnavailable
		} else {
			e.ForwardRequest()
		}
	})
	_, writeMarks := f.submitPausedJob()
	f.waitForPair(markWitnessDirectory, earlier, writeMarks)
	require.True(t, hasFailed.Load())
}
