package bucket_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

// An inbox is a bucket with DeliversOnce, and its consumer.
type inbox struct {
	proxiedBucket
}

func openInbox(t *testing.T, scheme string) inbox {
	b := openProxiedBucket(t, scheme, store.Options{DeliversOnce: true})
	b.store.(*bucket.Store).SetOutcomeTimeout(time.Second)
	b.EnableSourceDeletion()
	return inbox{b}
}

func runForEachInbox(t *testing.T, run func(t *testing.T, scheme string, b inbox)) {
	for _, scheme := range bucketserver.Schemes {
		t.Run(scheme, func(t *testing.T) { run(t, scheme, openInbox(t, scheme)) })
	}
}

// consumeObject may run in a handler of the proxy.
func (b inbox) consumeObject(t *testing.T, key string) {
	object, err := b.store.Stat(t.Context(), key)
	assert.NoError(t, err)
	assert.NoError(t, b.store.(*bucket.Store).DeleteAsConsumer(t.Context(), object.Key))
}

func (b inbox) requireAbsent(t *testing.T, key string) {
	_, err := b.store.Stat(t.Context(), key)
	require.ErrorIs(t, err, store.ErrNotFound)
}

// ageRecords moves field of each JSON file below directory two days back. An empty parent selects the top level.
func (b proxiedBucket) ageRecords(t *testing.T, directory, parent, field string) {
	for _, name := range storetest.CollectItems(t, b.store.ListMetadata(t.Context(), directory)) {
		content, err := b.store.ReadMetadata(t.Context(), name)
		require.NoError(t, err)
		var record map[string]any
		require.NoError(t, json.Unmarshal(content, &record))
		fields := record
		if parent != "" {
			fields = record[parent].(map[string]any)
		}
		fields[field] = time.Now().Add(-48 * time.Hour)
		content, err = json.Marshal(record)
		require.NoError(t, err)
		require.NoError(t, b.store.WriteMetadata(t.Context(), name, content))
	}
}

func TestDeliverOnceConformance(t *testing.T) {
	for _, scheme := range bucketserver.Schemes {
		t.Run(scheme, func(t *testing.T) {
			var b inbox
			storetest.RunDeliverOnce(t, storetest.Config{
				PartSize: getMinPartSize(scheme),
				OpenStore: func(t *testing.T) store.Store {
					b = openInbox(t, scheme)
					return b.store
				},
			}, func(t *testing.T, key string) { b.consumeObject(t, key) })
		})
	}
}

func TestObjectThatIsConsumedBeforeALostReplyIsNotPublishedAgain(t *testing.T) {
	runForEachInbox(t, func(t *testing.T, _ string, b inbox) {
		writer := storetest.OpenWriter(t, b.store, "gateway")
		b.interceptOnce(isPublication, func(e *bucketserver.Exchange) {
			e.ForwardRequest()
			b.consumeObject(t, "key")
			panic(http.ErrAbortHandler)
		})
		require.Equal(t, store.PutResult{Version: store.VersionConsumed}, putObject(t, writer, buildUpdate("key", "new", "")))
		b.requireAbsent(t, "key")
	})
}

func TestSuccessorPublishesOnlyWhatALostWriterHasNot(t *testing.T) {
	runForEachInbox(t, func(t *testing.T, _ string, b inbox) {
		for ending, endWriter := range map[string]func(jobID string) error{
			"fenced":   func(jobID string) error { return b.store.FenceWriter(t.Context(), jobID, "lost") },
			"finished": func(jobID string) error { return b.store.FinishJob(t.Context(), jobID) },
			"silent":   func(string) error { return nil },
		} {
			for _, isApplied := range []bool{false, true} {
				key := fmt.Sprint(ending, "-", isApplied)
				lost, err := b.store.OpenWriter(t.Context(), key, "lost")
				require.NoError(t, err)
				object := buildUpdate(key, "new", "")
				if deliver := b.interruptPublication(t, lost, object); isApplied {
					deliver()
					b.consumeObject(t, key)
				}
				require.NoError(t, endWriter(key))
				result := putObject(t, storetest.OpenWriter(t, b.store, "successor"), object)
				if isApplied {
					require.Equal(t, store.PutResult{Version: store.VersionConsumed}, result, key)
					b.requireAbsent(t, key)
				} else {
					require.NoError(t, result.Err, key)
					storetest.RequireObject(t, b.store, object)
				}
			}
		}
	})
}

func TestCopyThatAJobWithoutDeliversOnceHasDeletedIsDeliveredAgain(t *testing.T) {
	b := openInbox(t, "s3")
	writer, object := storetest.OpenWriter(t, b.store, "gateway"), buildUpdate("key", "new", "")
	version := storetest.PutObjects(t, writer, object)[0].Version
	plain, err := backend.Open(t.Context(), "s3://data/copy", store.Options{})
	require.NoError(t, err)
	defer plain.Close()
	deleter := storetest.OpenWriter(t, plain, "deleter")
	require.NoError(t, deleter.DeleteObject(t.Context(), store.Deletion{Key: "key", Version: version}))
	storetest.PutObjects(t, writer, object)
	storetest.RequireObject(t, b.store, object)
}

func TestClaimThatArrivesAfterItsFenceSuppressesNoDelivery(t *testing.T) {
	b := openInbox(t, "s3")
	lost, object := storetest.OpenWriter(t, b.store, "lost"), buildUpdate("key", "new", "")
	deliverClaim := b.interruptRequest(t, isClaim, func(ctx context.Context) error {
		_, err := lost.PutObjects(ctx, []store.WholeObject{object})
		return err
	})
	require.NoError(t, b.store.FenceWriter(t.Context(), storetest.JobID, "lost"))
	deliverClaim()
	storetest.PutObjects(t, storetest.OpenWriter(t, b.store, "successor"), object)
	storetest.RequireObject(t, b.store, object)
}

func isClaim(e *bucketserver.Exchange) bool {
	return isWrite(e.Request) && strings.Contains(e.Request.URL.Path, "/claims/")
}

func TestConcurrentWritersDeliverEachObjectOnce(t *testing.T) {
	const objectCount, writerCount = 20, 3
	b := openInbox(t, "s3")
	b.store.(*bucket.Store).SetOutcomeTimeout(time.Hour)
	var deliveryCount atomic.Int64
	b.SetHandler(func(e *bucketserver.Exchange) {
		if e.ForwardRequest(); isPublication(e) && e.Status == http.StatusOK {
			deliveryCount.Add(1)
			b.consumeObject(t, path.Base(e.Request.URL.Path))
		}
	})
	var objects []store.WholeObject
	for index := range objectCount {
		objects = append(objects, buildUpdate(fmt.Sprint("key-", index), "new", ""))
	}
	var writers sync.WaitGroup
	for index := range writerCount {
		writer := storetest.OpenWriter(t, b.store, fmt.Sprint("gateway-", index))
		writers.Go(func() {
			results, err := writer.PutObjects(t.Context(), objects)
			assert.NoError(t, err)
			for _, result := range results {
				assert.NoError(t, result.Err)
			}
		})
	}
	writers.Wait()
	require.EqualValues(t, objectCount, deliveryCount.Load())
}

func TestUnansweredPlainWriteIsNotRepeatedWhileItCanTakeEffect(t *testing.T) {
	directory := buildUpdate("empty/", "", "")
	directory.Source.Kind = store.KindDirectory
	for scheme, object := range map[string]store.WholeObject{"az": buildUpdate("key", "", ""), "s3": directory} {
		t.Run(scheme, func(t *testing.T) {
			b := openInbox(t, scheme)
			writer := storetest.OpenWriter(t, b.store, "gateway")
			b.interceptOnce(isPublication, func(e *bucketserver.Exchange) { e.Status = http.StatusGatewayTimeout })
			for _, writer := range []store.Writer{writer, storetest.OpenWriter(t, b.store, "other")} {
				err := putObject(t, writer, object).Err
				storetest.RequireObjectError(t, err, object.Source.Key)
				require.ErrorIs(t, err, store.ErrUnresolved)
				require.ErrorContains(t, err, "a job that starts after 2")
				b.requireAbsent(t, object.Source.Key)
			}
			b.ageRecords(t, store.PublicationDirectory+"/outcomes", "", "expiry")
			b.interceptOnce(isPublication, loseReply)
			result := putObject(t, writer, object)
			require.Equal(t, store.PutResult{Version: storetest.RequireObject(t, b.store, object).Version}, result)
		})
	}
}

func TestThrottledPlainWriteIsRepeated(t *testing.T) {
	b := openInbox(t, "az")
	writer, object := storetest.OpenWriter(t, b.store, "gateway"), buildUpdate("key", "", "")
	b.interceptOnce(isPublication, func(e *bucketserver.Exchange) {
		e.Status = http.StatusServiceUnavailable
		e.Header.Set("X-Ms-Error-Code", "ServerBusy")
	})
	storetest.PutObjects(t, writer, object)
	storetest.RequireObject(t, b.store, object)
}

func TestUploadThatMayHaveExpiredIsNoEvidenceOfADelivery(t *testing.T) {
	b := openInbox(t, "s3")
	object := buildUpdate("key", "new", "")
	b.interruptPublication(t, storetest.OpenWriter(t, b.store, "lost"), object)()
	b.consumeObject(t, "key")
	b.ageRecords(t, "replacements", "staged", "creation_time")
	require.NoError(t, b.store.FenceWriter(t.Context(), storetest.JobID, "lost"))
	require.ErrorIs(t, putObject(t, storetest.OpenWriter(t, b.store, "successor"), object).Err, store.ErrUnresolved)
}

func TestBlocksThatAConsumerHasDeletedWithTheirBlobAreNoEvidenceOfADelivery(t *testing.T) {
	b := openInbox(t, "az")
	lost := storetest.OpenWriter(t, b.store, "lost")
	update := buildUpdate("key", "new", storetest.PutObjects(t, lost, buildUpdate("key", "old", ""))[0].Version)
	b.interruptPublication(t, lost, update)
	b.consumeObject(t, "key")
	b.SetHandler(func(e *bucketserver.Exchange) { // Azurite keeps the blocks of a deleted blob.
		if e.Request.Method == http.MethodGet && e.Request.URL.Query().Get("comp") == "blocklist" {
			e.Status = http.StatusNotFound
		} else {
			e.ForwardRequest()
		}
	})
	require.NoError(t, b.store.FenceWriter(t.Context(), storetest.JobID, "lost"))
	require.ErrorIs(t, putObject(t, storetest.OpenWriter(t, b.store, "successor"), update).Err, store.ErrUnresolved)
}

func TestUnansweredCompletionKeepsItsPartsOrFailsByName(t *testing.T) {
	runForEachInbox(t, func(t *testing.T, scheme string, b inbox) {
		successor := storetest.OpenWriter(t, b.store, "successor")
		for _, isApplied := range []bool{false, true} {
			key, partSize := fmt.Sprint("key-", isApplied), getMinPartSize(scheme)
			lost := storetest.OpenWriter(t, b.store, key)
			large := storetest.SplitObject(storetest.GenerateObject(key, partSize+1), partSize)
			large.PutParts(t, lost, 0, 1)
			deliver := b.interruptRequest(t, isPublication, func(ctx context.Context) error {
				_, _, err := lost.CompleteUpload(ctx, large.Upload)
				return err
			})
			if isApplied {
				deliver()
				b.consumeObject(t, key)
			}
			require.NoError(t, b.store.FenceWriter(t.Context(), storetest.JobID, key))
			if !isApplied {
				large.CompleteUpload(t, successor)
				storetest.RequireObject(t, b.store, large.Object)
				continue
			}
			large.RequireCompletionError(t, successor, store.ErrUnresolved)
			large.PutParts(t, successor, 0, 1)
			large.RequireCompletionError(t, successor, store.ErrUnresolved)
			b.requireAbsent(t, key)
		}
	})
}
