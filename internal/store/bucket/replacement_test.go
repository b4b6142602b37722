package bucket_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

// buildUpdate returns an object of a new source version that may replace only replaceableVersion.
func buildUpdate(key, content string, replaceableVersion store.Version) store.WholeObject {
	object := storetest.NewObject(key, []byte(content))
	object.Source.Version = store.Version("source-" + content)
	object.KeepsExisting, object.ReplaceableVersion = true, replaceableVersion
	return object
}

func putObject(t *testing.T, writer store.Writer, object store.WholeObject) store.PutResult {
	results, err := writer.PutObjects(t.Context(), []store.WholeObject{object})
	require.NoError(t, err)
	return results[0]
}

func runForEachScheme(t *testing.T, run func(t *testing.T, scheme string, b proxiedBucket)) {
	for _, scheme := range bucketserver.Schemes {
		t.Run(scheme, func(t *testing.T) { run(t, scheme, openProxiedBucket(t, scheme, store.Options{})) })
	}
}

func TestConditionalFirstCopyNeedsOneRequest(t *testing.T) {
	runForEachScheme(t, func(t *testing.T, _ string, b proxiedBucket) {
		writer := storetest.OpenWriter(t, b.store, "gateway")
		var requestCount atomic.Int64
		b.SetHandler(func(e *bucketserver.Exchange) {
			if !strings.Contains(e.Request.URL.Path, store.MetadataDirectory) {
				requestCount.Add(1)
			}
			e.ForwardRequest()
		})
		storetest.PutObjects(t, writer, buildUpdate("first", "content", ""), buildUpdate("second", "content", ""))
		require.EqualValues(t, 2, requestCount.Load())
	})
}

func TestRepeatedConditionalWriteIsRecognized(t *testing.T) {
	runForEachScheme(t, func(t *testing.T, _ string, b proxiedBucket) {
		writer := storetest.OpenWriter(t, b.store, "gateway")
		previous := storetest.PutObjects(t, writer, buildUpdate("replaced", "old", ""))[0].Version
		directory := buildUpdate("directory/", "", "")
		directory.Source.Kind = store.KindDirectory
		withoutProvenance := buildUpdate("labeled", "new", "")
		withoutProvenance.Attributes = store.Attributes{"-label": strings.Repeat("x", 2040)}
		for index, object := range []store.WholeObject{
			buildUpdate("created.txt", "new", ""), buildUpdate("replaced", "new", previous), directory, withoutProvenance,
		} {
			b.interceptOnce(isPublication, loseReply)
			result := putObject(t, writer, object)
			require.Equal(t, store.PutResult{Version: storetest.RequireObject(t, b.store, object).Version}, result,
				object.Source.Key)
			other := storetest.OpenWriter(t, b.store, fmt.Sprint("other-", index))
			require.Equal(t, result, putObject(t, other, object), object.Source.Key)
		}
	})
}

func TestEqualObjectOfAnotherProgramIsNoDuplicate(t *testing.T) {
	runForEachScheme(t, func(t *testing.T, _ string, b proxiedBucket) {
		writer := storetest.OpenWriter(t, b.store, "gateway")
		require.NoError(t, b.direct.PutObject(t.Context(), "copy/key", []byte("new"), nil))
		require.ErrorIs(t, putObject(t, writer, buildUpdate("key", "new", "")).Err, store.ErrExists)
	})
}

func TestOutageDuringTheComparisonOfADuplicateFailsNoKey(t *testing.T) {
	b := openProxiedBucket(t, "s3", store.Options{})
	b.store.(*bucket.Store).SetRetryTimeout(1)
	object := buildUpdate("key", "new", "")
	storetest.PutObjects(t, storetest.OpenWriter(t, b.store, "first"), object)
	writer := storetest.OpenWriter(t, b.store, "second")
	b.SetHandler(func(e *bucketserver.Exchange) {
		if e.Request.Method == http.MethodGet && strings.HasSuffix(e.Request.URL.Path, "/key") {
			e.Status = http.StatusBadGateway
		} else {
			e.ForwardRequest()
		}
	})
	_, err := writer.PutObjects(t.Context(), []store.WholeObject{object})
	require.ErrorIs(t, err, store.ErrOutage)
}

// fenceReplacement fences a new writer whose replacement by object is in flight.
func (b proxiedBucket) fenceReplacement(t *testing.T, gatewayID string, object store.WholeObject) {
	b.interruptPublication(t, storetest.OpenWriter(t, b.store, gatewayID), object)
	require.NoError(t, b.store.FenceWriter(t.Context(), storetest.JobID, gatewayID))
}

func TestVersionThatOnlyFencesHaveChangedIsReplaceable(t *testing.T) {
	runForEachScheme(t, func(t *testing.T, _ string, b proxiedBucket) {
		writer := storetest.OpenWriter(t, b.store, "successor")
		for fenceCount := 1; fenceCount <= 3; fenceCount++ {
			key := fmt.Sprint("key-", fenceCount)
			previous := storetest.PutObjects(t, writer, buildUpdate(key, "old", ""))[0].Version
			update := buildUpdate(key, "new", previous)
			for index := range fenceCount {
				b.fenceReplacement(t, fmt.Sprint(key, "-lost-", index), update)
			}
			storetest.PutObjects(t, writer, update)
			storetest.RequireObject(t, b.store, update)
		}

		previous := storetest.PutObjects(t, writer, buildUpdate("deleted", "old", ""))[0].Version
		b.fenceReplacement(t, "lost-before-deletion", buildUpdate("deleted", "new", previous))
		require.NoError(t, writer.DeleteObject(t.Context(), store.Deletion{Key: "deleted", Version: previous}))

		previous = storetest.PutObjects(t, writer, buildUpdate("edited", "old", ""))[0].Version
		update := buildUpdate("edited", "new", previous)
		b.fenceReplacement(t, "lost-before-edit", update)
		require.NoError(t, b.direct.PutObject(t.Context(), "copy/edited", []byte("edit"), nil))
		require.ErrorIs(t, putObject(t, writer, update).Err, store.ErrExists)
		storetest.RequireObject(t, b.store, storetest.NewObject("edited", []byte("edit")))

		require.NoError(t, b.store.FinishJob(t.Context(), storetest.JobID))
		require.Empty(t, storetest.CollectItems(t, b.store.ListMetadata(t.Context(), "staging")))
	})
}

func TestReplacementWaitsForTheRecordOfAFenceInProgress(t *testing.T) {
	b := openProxiedBucket(t, "az", store.Options{})
	writer := storetest.OpenWriter(t, b.store, "successor")
	update := buildUpdate("key", "new", storetest.PutObjects(t, writer, buildUpdate("key", "old", ""))[0].Version)
	b.interruptPublication(t, storetest.OpenWriter(t, b.store, "lost"), update)
	changed, polled := make(chan struct{}), make(chan struct{})
	signalChange, signalPoll := sync.OnceFunc(func() { close(changed) }), sync.OnceFunc(func() { close(polled) })
	b.SetHandler(func(e *bucketserver.Exchange) {
		path := e.Request.URL.Path
		isRecord := strings.Contains(path, "/revocations/") && !strings.HasSuffix(path, ".started")
		if isRecord && isWrite(e.Request) {
			signalChange()
			<-polled
		}
		e.ForwardRequest()
		if isRecord {
			signalPoll()
		}
	})
	var fence sync.WaitGroup
	defer fence.Wait()
	defer signalPoll()
	fence.Go(func() { assert.NoError(t, b.store.FenceWriter(t.Context(), storetest.JobID, "lost")) })
	<-changed
	storetest.PutObjects(t, writer, update)
	storetest.RequireObject(t, b.store, update)
}

func TestServerThatIgnoresConditionsGetsAReadBeforeEachWrite(t *testing.T) {
	var warning atomic.Value
	b := openProxiedBucket(t, "s3", store.Options{IsUnchecked: true, Warn: func(text string) { warning.Store(text) }})
	b.SetHandler(func(e *bucketserver.Exchange) {
		if isWrite(e.Request) {
			e.Request.Header.Del("If-Match")
			e.Request.Header.Del("If-None-Match")
		}
		e.ForwardRequest()
	})
	require.NoError(t, b.store.CreateMetadata(t.Context(), "name", nil))
	require.ErrorIs(t, b.store.CreateMetadata(t.Context(), "name", nil), store.ErrExists)
	writer := storetest.OpenWriter(t, b.store, "gateway")
	version := storetest.PutObjects(t, writer, buildUpdate("replaced", "old", ""))[0].Version
	require.Contains(t, warning.Load(), "the server ignores")
	version = storetest.PutObjects(t, writer, buildUpdate("replaced", "new", version))[0].Version

	for _, object := range []store.WholeObject{buildUpdate("created", "new", ""), buildUpdate("replaced", "next", version)} {
		key := object.Source.Key
		object.Guard = func(ctx context.Context, _ checksum.Digest) error {
			return b.direct.PutObject(ctx, "copy/"+key, []byte("edit"), nil)
		}
		require.ErrorIs(t, putObject(t, writer, object).Err, store.ErrExists)
		storetest.RequireObject(t, b.store, storetest.NewObject(key, []byte("edit")))
	}
}
