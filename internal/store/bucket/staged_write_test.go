package bucket_test

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/store/bucketusage"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

// isPublication selects the plain write or the completion that makes a data object visible.
func isPublication(e *bucketserver.Exchange) bool {
	query := e.Request.URL.Query()
	isStaging := query.Has("uploads") || query.Has("partNumber") || query.Get("comp") == "block"
	isMetadata := strings.Contains(e.Request.URL.Path, store.MetadataDirectory) ||
		query.Has("uploadType") && strings.Contains(string(e.RequestBody), store.MetadataDirectory)
	return isWrite(e.Request) && !isStaging && !isMetadata
}

// detachRequest returns a copy of e that can be forwarded after its client has gone.
func detachRequest(e *bucketserver.Exchange) *bucketserver.Exchange {
	detached := *e
	detached.Request = e.Request.Clone(context.WithoutCancel(e.Request.Context()))
	return &detached
}

// interruptRequest withholds the first request that isSelected accepts, and cancels the context of send meanwhile.
// It returns the function that delivers that request.
func (b proxiedBucket) interruptRequest(
	t *testing.T, isSelected func(*bucketserver.Exchange) bool, send func(context.Context) error,
) (deliver func()) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	withheld := make(chan *bucketserver.Exchange, 1)
	b.interceptOnce(isSelected, func(e *bucketserver.Exchange) {
		withheld <- detachRequest(e)
		cancel()
		e.Status = http.StatusGatewayTimeout
	})
	require.Error(t, send(ctx))
	require.Len(t, withheld, 1)
	return (<-withheld).ForwardRequest
}

func (b proxiedBucket) interruptPublication(t *testing.T, writer store.Writer, object store.WholeObject) func() {
	return b.interruptRequest(t, isPublication, func(ctx context.Context) error {
		_, err := writer.PutObjects(ctx, []store.WholeObject{object})
		return err
	})
}

// replayWritesAfterConsumption fails the first attempt of each write of object, and delivers these after its removal.
func (b proxiedBucket) replayWritesAfterConsumption(t *testing.T, object store.WholeObject) {
	writer := storetest.OpenWriter(t, b.store, "gateway")
	var mutex sync.Mutex
	var withheld []*bucketserver.Exchange
	isRepeated := map[string]bool{}
	b.SetHandler(func(e *bucketserver.Exchange) {
		query := e.Request.URL.Query()
		kind := fmt.Sprint(e.Request.Method, e.Request.URL.Path, query.Get("comp"), query.Has("uploadId"))
		mutex.Lock()
		defer mutex.Unlock()
		if !isWrite(e.Request) || isRepeated[kind] {
			e.ForwardRequest()
			return
		}
		isRepeated[kind] = true
		withheld = append(withheld, detachRequest(e))
		e.Status = http.StatusGatewayTimeout
	})
	version := storetest.PutObjects(t, writer, object)[0].Version
	b.SetHandler((*bucketserver.Exchange).ForwardRequest)
	storetest.RequireObject(t, b.store, object)
	require.NoError(t, writer.DeleteObject(t.Context(), store.Deletion{Key: object.Source.Key, Version: version}))
	mutex.Lock()
	defer mutex.Unlock()
	for _, e := range withheld {
		if e.Request.URL.Query().Has("uploadType") && !isPublication(e) {
			continue // fake-gcs-server ignores the generation of a composition's source.
		}
		e.ForwardRequest()
	}
}

func TestDelayedWritesDoNotRestoreAConsumedObject(t *testing.T) {
	for _, scheme := range bucketserver.Schemes {
		t.Run(scheme, func(t *testing.T) {
			b := openProxiedBucket(t, scheme, store.Options{DeliversOnce: true})
			sizes := []units.Bytes{10, 0}
			if scheme == "az" {
				sizes = sizes[:1] // An empty blob is a plain write.
			}
			for _, size := range sizes {
				b.replayWritesAfterConsumption(t, storetest.GenerateObject(fmt.Sprint("key", int(size)), size))
				require.Empty(t, storetest.ListKeys(t, b.store, ""), "size=%d", size)
			}
		})
	}
}

func TestCompletionOfAFailedCallDoesNotRestoreAConsumedObject(t *testing.T) {
	for _, scheme := range bucketserver.Schemes {
		t.Run(scheme, func(t *testing.T) {
			b := openProxiedBucket(t, scheme, store.Options{DeliversOnce: true})
			writer := storetest.OpenWriter(t, b.store, "gateway")
			object := storetest.GenerateObject("key", 10)
			deliver := b.interruptPublication(t, writer, object)
			version := storetest.PutObjects(t, writer, object)[0].Version
			require.NoError(t, writer.DeleteObject(t.Context(), store.Deletion{Key: "key", Version: version}))
			deliver()
			require.Empty(t, storetest.ListKeys(t, b.store, ""))
		})
	}
}

// listFences returns both ways to fence the writer "gateway" of a job.
func (b proxiedBucket) listFences(t *testing.T) map[string]func(jobID string) error {
	return map[string]func(string) error{
		"fenced":   func(jobID string) error { return b.store.FenceWriter(t.Context(), jobID, "gateway") },
		"finished": func(jobID string) error { return b.store.FinishJob(t.Context(), jobID) },
	}
}

func TestFenceRevokesTheWriteOfASentinel(t *testing.T) {
	for _, scheme := range bucketserver.Schemes {
		t.Run(scheme, func(t *testing.T) {
			b := openProxiedBucket(t, scheme, sentinelOptions)
			for jobID, fenceWriter := range b.listFences(t) {
				writer, err := b.store.OpenWriter(t.Context(), jobID, "gateway")
				require.NoError(t, err)
				deliver := b.interruptPublication(t, writer, storetest.GenerateObject("DONE", 10))
				var isDiscarded atomic.Bool
				b.interceptOnce(isDataDeletion, func(e *bucketserver.Exchange) {
					e.ForwardRequest()
					isDiscarded.Store(e.Status == http.StatusAccepted)
				})
				require.NoError(t, fenceWriter(jobID))
				if scheme == "az" { // Azurite would still commit the blocks of a deleted blob.
					require.True(t, isDiscarded.Load(), jobID)
					continue
				}
				deliver()
				require.Empty(t, storetest.ListKeys(t, b.store, ""), jobID)
				require.Empty(t, storetest.CollectItems(t, b.store.ListMetadata(t.Context(), "staging")), jobID)
			}
		})
	}
}

func TestEndOfTheJobRevokesTheUploadOfAWholeObject(t *testing.T) {
	b := openProxiedBucket(t, "s3", store.Options{})
	object := storetest.GenerateObject("key", 10)
	// After an unanswered deletion, the object is an upload of one part.
	earlierWriter := storetest.OpenWriter(t, b.store, "earlier")
	storetest.PutObjects(t, earlierWriter, object)
	b.deleteWithDelayedRequest(t, earlierWriter, "key")
	writer := storetest.OpenWriter(t, b.store, "gateway")
	finishErr := make(chan error, 1)
	b.interceptOnce(func(e *bucketserver.Exchange) bool {
		return e.Request.Method == http.MethodPost && e.Request.URL.Query().Has("uploadId")
	}, func(e *bucketserver.Exchange) {
		err := b.store.FinishJob(t.Context(), storetest.JobID)
		e.Request = e.Request.WithContext(t.Context()) // The request outlives the client's stall timeout.
		e.ForwardRequest()
		finishErr <- err
	})
	_, err := writer.PutObjects(t.Context(), []store.WholeObject{object})
	require.ErrorIs(t, err, store.ErrFenced)
	require.NoError(t, <-finishErr)
	require.Empty(t, storetest.ListKeys(t, b.store, ""))
}

func TestStagedWriteSurvivesALostReplyToEachRequest(t *testing.T) {
	for _, scheme := range bucketserver.Schemes {
		t.Run(scheme, func(t *testing.T) {
			b := openProxiedBucket(t, scheme, store.Options{DeliversOnce: true})
			writer := storetest.OpenWriter(t, b.store, "gateway")
			for lostNumber := range int64(4) {
				var writeCount atomic.Int64
				b.interceptOnce(func(e *bucketserver.Exchange) bool {
					return isWrite(e.Request) && writeCount.Add(1) == lostNumber+1
				}, loseReply)
				object := storetest.GenerateObject(fmt.Sprint("key", lostNumber), 10)
				version := storetest.PutObjects(t, writer, object)[0].Version
				require.Equal(t, version, storetest.RequireObject(t, b.store, object).Version)
			}
			for _, directory := range []string{"staging", "replacements"} {
				require.Empty(t, storetest.CollectItems(t, b.store.ListMetadata(t.Context(), directory)))
			}
		})
	}
}

func TestStagedAzureBlobHasItsMD5(t *testing.T) {
	b := openProxiedBucket(t, "az", store.Options{DeliversOnce: true})
	object := storetest.GenerateObject("key", 10)
	storetest.PutObjects(t, storetest.OpenWriter(t, b.store, "gateway"), object)
	var actual atomic.Value
	b.SetHandler(func(e *bucketserver.Exchange) {
		e.ForwardRequest()
		actual.Store(e.Header.Get("Content-MD5"))
	})
	_, err := b.store.Stat(t.Context(), "key")
	require.NoError(t, err)
	expected := md5.Sum(object.Content)
	require.Equal(t, base64.StdEncoding.EncodeToString(expected[:]), actual.Load())
}

// A resumed job that pays more for the cleanup of its pause than its required cost states would pause again.
func TestEstimateOfRemainingObjectsCoversTheCleanupOfAPause(t *testing.T) {
	const batchCount, objectCount = 4, 40
	for _, scheme := range bucketserver.Schemes {
		t.Run(scheme, func(t *testing.T) {
			f := newFixture(t, bucketserver.StartForTest(t, scheme, "west"))
			opened, err := backend.Open(t.Context(), f.location, store.Options{Admit: f.admitUsage, DeliversOnce: true})
			require.NoError(t, err)
			t.Cleanup(func() { opened.Close() })
			opened.(*bucket.Store).SetMaxFenceCheckAge(time.Hour)
			batches := make([][]store.WholeObject, batchCount)
			for index := range objectCount {
				batches[index%batchCount] = append(batches[index%batchCount], storetest.GenerateObject(fmt.Sprint(index), 10))
			}
			isFenceCheck := func(request *http.Request) bool { return strings.Contains(request.URL.Path, "/writers/") }
			for index, batch := range batches {
				writer := storetest.OpenWriter(t, opened, fmt.Sprint("paused-", index))
				ctx, cancel := context.WithCancel(t.Context())
				f.interceptRequests(1, isFenceCheck, func(response http.ResponseWriter, _ *http.Request, _ http.HandlerFunc) {
					cancel()
					response.WriteHeader(http.StatusGatewayTimeout)
				})
				_, err := writer.PutObjects(ctx, batch)
				cancel()
				require.Error(t, err)
			}
			require.Len(t, storetest.CollectItems(t, opened.ListMetadata(t.Context(), "replacements")), batchCount)
			resumed := storetest.OpenWriter(t, opened, "resumed")
			f.takeUsage()
			require.NoError(t, opened.FenceWriter(t.Context(), storetest.JobID, "idle"))
			fence := f.takeUsage() // Each job pays for its fences, whatever they revoke.
			for index, batch := range batches {
				require.NoError(t, opened.FenceWriter(t.Context(), storetest.JobID, fmt.Sprint("paused-", index)))
				storetest.PutObjects(t, resumed, batch...)
			}
			actual := f.takeUsage()
			puts := bucketusage.EstimatePutUsage(objectCount, batchCount)
			staging := bucketusage.EstimateStagingUsage(objectCount, batchCount, scheme == "s3")
			assert.LessOrEqual(t, actual.Writes-batchCount*fence.Writes, puts.Writes+staging.Writes)
			assert.LessOrEqual(t, actual.Reads-batchCount*fence.Reads, puts.Reads+staging.Reads)
		})
	}
}

func TestInterruptedCallPublishesGroupsAndLeavesNoUpload(t *testing.T) {
	const objectCount, interruptedCreationNumber = 400, 257
	b := openProxiedBucket(t, "s3", store.Options{DeliversOnce: true})
	b.store.(*bucket.Store).SetCreationGracePeriod(time.Hour)
	writer := storetest.OpenWriter(t, b.store, "gateway")
	objects := make([]store.WholeObject, objectCount)
	for index := range objects {
		objects[index] = storetest.GenerateObject(fmt.Sprint("key", index), 10)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var creationCount atomic.Int64
	var openPaths sync.Map
	b.SetHandler(func(e *bucketserver.Exchange) {
		query := e.Request.URL.Query()
		isCreation := e.Request.Method == http.MethodPost && query.Has("uploads")
		if isCreation {
			openPaths.Store(e.Request.URL.Path, true)
		} else if query.Has("uploadId") && (e.Request.Method == http.MethodDelete || isPublication(e)) {
			openPaths.Delete(e.Request.URL.Path)
		}
		e.Request = e.Request.WithContext(t.Context())
		e.ForwardRequest()
		if isCreation && creationCount.Add(1) == interruptedCreationNumber {
			cancel() // The client has not received the upload ID yet.
		}
	})
	_, err := writer.PutObjects(ctx, objects)
	require.Error(t, err)
	assert.NotEmpty(t, storetest.ListKeys(t, b.store, ""))
	require.NoError(t, b.store.FinishJob(t.Context(), storetest.JobID))
	var leakedPaths []any
	for path := range openPaths.Range {
		leakedPaths = append(leakedPaths, path)
	}
	require.Empty(t, leakedPaths)
}
