package bucket_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/api/storage/v1"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

// A proxiedBucket is the bucket "data", with a store at the prefix "copy".
type proxiedBucket struct {
	*bucketserver.Proxy
	direct bucketserver.Bucket
	store  store.Store
}

func openProxiedBucket(t *testing.T, scheme string, options store.Options) proxiedBucket {
	server := bucketserver.StartForTest(t, scheme, "west")
	require.NoError(t, server.CreateBucket(t.Context(), "data"))
	b := proxiedBucket{Proxy: server.StartProxy(t)}
	b.SetEnvironment(t)
	var err error
	b.direct, err = server.OpenBucket(t.Context(), "data")
	require.NoError(t, err)
	b.store, err = backend.Open(t.Context(), server.Scheme+"://data/copy", options)
	require.NoError(t, err)
	t.Cleanup(func() { b.store.Close() })
	return b
}

// interceptOnce lets handle answer the first exchange that isSelected accepts.
func (b proxiedBucket) interceptOnce(
	isSelected func(*bucketserver.Exchange) bool, handle func(*bucketserver.Exchange),
) {
	var isUsed atomic.Bool
	b.SetHandler(func(e *bucketserver.Exchange) {
		if isSelected(e) && !isUsed.Swap(true) {
			handle(e)
		} else {
			e.ForwardRequest()
		}
	})
}

func TestErrorsAreClassifiedByTheProviderCode(t *testing.T) {
	for scheme, codes := range map[string][]string{
		"s3": {"ThrottlingException", "KMS.ThrottlingException", "RequestTimeTooSkewed", "RequestTimeoutException"},
		"gs": {"rateLimitExceeded", "backendError"},
		"az": {"ServerBusy", "OperationTimedOut"},
	} {
		b := openProxiedBucket(t, scheme, store.Options{})
		respondWithCode := func(code string) func(*bucketserver.Exchange) {
			return func(e *bucketserver.Exchange) {
				e.Status = http.StatusForbidden
				e.Body = fmt.Appendf(nil, "<Error><Code>%s</Code></Error>", code)
				if scheme == "gs" {
					e.Body = fmt.Appendf(nil, `{"error": {"code": 403, "errors": [{"reason": %q}]}}`, code)
				}
			}
		}
		for _, code := range codes {
			b.interceptOnce((*bucketserver.Exchange).IsUpload, respondWithCode(code))
			require.NoError(t, b.store.WriteMetadata(t.Context(), "name", []byte(code)))
		}
		b.interceptOnce((*bucketserver.Exchange).IsDownload, respondWithCode("KeyIsDisabled"))
		_, err := b.store.ReadRange(t.Context(), store.Object{Key: "key", Version: "1"}, 0, nil)
		storetest.RequireObjectError(t, err, "key")
		require.ErrorContains(t, err, "KeyIsDisabled")
	}
}

func TestMetadataBytesAndRetrievalFeesAreMetered(t *testing.T) {
	var readBytes, fee atomic.Int64
	b := openProxiedBucket(t, "s3", store.Options{Admit: func(_ context.Context, usage store.Usage) error {
		readBytes.Add(int64(usage.BytesRead))
		fee.Add(int64(usage.RetrievalFee))
		return nil
	}})
	content := make([]byte, units.MB)
	require.NoError(t, b.store.WriteMetadata(t.Context(), "name", content))
	_, err := b.store.ReadMetadata(t.Context(), "name")
	require.NoError(t, err)
	require.EqualValues(t, len(content), readBytes.Load())

	require.NoError(t, b.direct.PutObject(t.Context(), "copy/key", content, nil))
	b.interceptOnce((*bucketserver.Exchange).IsListing, func(e *bucketserver.Exchange) {
		e.ForwardRequest()
		e.Body = []byte(strings.ReplaceAll(string(e.Body), ">STANDARD<", ">STANDARD_IA<"))
	})
	listed := storetest.CollectItems(t, b.store.List(t.Context(), store.KeyRange{}))
	_, err = b.store.ReadRange(t.Context(), listed[0], 0, content)
	require.NoError(t, err)
	require.InDelta(t, 10_600, fee.Load(), 1, "nanodollars for 1 MB at $0.01/GB and one request")
}

func TestRevokedReplacementKeepsTagsAndGrants(t *testing.T) {
	b := openProxiedBucket(t, "s3", store.Options{})
	require.NoError(t, b.direct.PutObject(t.Context(), "copy/key", []byte("previous"), nil))
	var rewriteHeader atomic.Value
	b.SetHandler(func(e *bucketserver.Exchange) {
		e.Status = http.StatusOK
		switch query := e.Request.URL.Query(); {
		case query.Has("tagging"):
			e.Body = []byte("<Tagging><TagSet><Tag><Key>study</Key><Value>a b</Value></Tag></TagSet></Tagging>")
			return
		case query.Has("acl"): // versitygw has no object ACLs.
			e.Body = []byte("<AccessControlPolicy><AccessControlList><Grant><Grantee><ID>partner</ID></Grantee>" +
				"<Permission>READ</Permission></Grant></AccessControlList></AccessControlPolicy>")
			return
		case query.Has("uploads"):
			rewriteHeader.Store(e.Request.Header.Clone())
			e.Request.Header.Del("X-Amz-Grant-Read")
		case e.IsUpload() && isReplacement(e.Request):
			assert.NoError(t, b.store.FenceWriter(t.Context(), storetest.JobID, "gateway"))
		}
		e.ForwardRequest()
	})
	objects := []store.WholeObject{storetest.NewObject("key", []byte("stale"))}
	_, err := storetest.OpenWriter(t, b.store, "gateway").PutObjects(t.Context(), objects)
	require.ErrorIs(t, err, store.ErrFenced)
	require.Equal(t, "study=a%20b", rewriteHeader.Load().(http.Header).Get("X-Amz-Tagging"))
	require.Equal(t, `id="partner"`, rewriteHeader.Load().(http.Header).Get("X-Amz-Grant-Read"))
}

func TestFinishAbortsOnlyItsOwnUploadWithALostRecord(t *testing.T) {
	b := openProxiedBucket(t, "s3", store.Options{})
	nested, err := backend.Open(t.Context(), "s3://data/copy/nested", store.Options{})
	require.NoError(t, err)
	defer nested.Close()
	large := storetest.SplitObject(storetest.GenerateObject("key", 8*units.MiB+100), 8*units.MiB)
	other := storetest.SplitObject(storetest.GenerateObject("other", 8*units.MiB+200), 8*units.MiB)
	large.PutParts(t, storetest.OpenWriter(t, b.store, "gateway"), 1)
	nestedWriter := storetest.OpenWriter(t, nested, "gateway")
	other.PutParts(t, nestedWriter, 0, 1)
	for _, name := range storetest.CollectItems(t, b.store.ListMetadata(t.Context(), "staging")) {
		if strings.HasSuffix(name, "/record") {
			require.NoError(t, b.store.DeleteMetadata(t.Context(), name))
		}
	}
	var abortedPath atomic.Value
	b.SetHandler(func(e *bucketserver.Exchange) {
		if e.Request.Method == http.MethodDelete && e.Request.URL.Query().Has("uploadId") {
			abortedPath.Store(e.Request.URL.Path)
		}
		e.ForwardRequest()
	})
	require.NoError(t, b.store.FinishJob(t.Context(), storetest.JobID))
	require.Equal(t, "/data/copy/key", abortedPath.Load())
	other.CompleteUpload(t, nestedWriter)
}

func TestAlteredPartIsSentAgain(t *testing.T) {
	for name, settings := range map[string]store.Settings{"DefaultKey": {}, "ManagedKey": {EncryptionKey: "key"}} {
		t.Run(name, func(t *testing.T) { testAlteredPart(t, openProxiedBucket(t, "gs", store.Options{Settings: settings})) })
	}
}

func testAlteredPart(t *testing.T, b proxiedBucket) {
	writer := storetest.OpenWriter(t, b.store, "gateway")
	large := storetest.SplitObject(storetest.GenerateObject("key", 2*units.KiB), units.KiB)
	alterPart := func() {
		name := storetest.CollectItems(t, b.store.ListMetadata(t.Context(), "staging"))[0]
		assert.NoError(t, b.direct.PutObject(t.Context(), "copy/.hopcopy/"+name, make([]byte, units.KiB), nil))
	}
	alterDuringComposition := func() {
		b.interceptOnce(isComposition, func(e *bucketserver.Exchange) {
			alterPart()
			e.ForwardRequest()
		})
	}
	for _, injectFault := range []func(){alterPart, alterDuringComposition} {
		large.PutParts(t, writer, 0, 1)
		injectFault()
		_, _, err := writer.CompleteUpload(t.Context(), large.Upload)
		require.ErrorIs(t, err, store.ErrIncomplete)
		storetest.RequireMissing(t, b.store, "key")
		parts, err := writer.ListParts(t.Context(), large.Upload)
		require.NoError(t, err)
		require.Len(t, parts, 1)
	}
	large.PutParts(t, writer, 0)
	large.CompleteUpload(t, writer)
	storetest.RequireObject(t, b.store, large.Object)
}

func isComposition(e *bucketserver.Exchange) bool {
	return strings.HasSuffix(e.Request.URL.Path, "/compose")
}

func TestInterruptedCompositionContinuesWithoutItsDeletedSources(t *testing.T) {
	b := openProxiedBucket(t, "gs", store.Options{})
	writer := storetest.OpenWriter(t, b.store, "gateway")
	large := storetest.SplitObject(storetest.GenerateObject("key", 70*units.KiB-1), units.KiB)
	var isInterrupted atomic.Bool
	var recordRequestCount atomic.Int64
	b.SetHandler(func(e *bucketserver.Exchange) {
		if strings.Contains(e.Request.URL.Path+string(e.RequestBody), "/record") {
			recordRequestCount.Add(1)
		}
		if strings.HasSuffix(e.Request.URL.Path, "/key/compose") && !isInterrupted.Swap(true) {
			e.Status = http.StatusForbidden
			return
		}
		e.ForwardRequest()
		var request storage.ComposeRequest
		if isComposition(e) && assert.NoError(t, json.Unmarshal(e.RequestBody, &request)) {
			assert.True(t, request.DeleteSourceObjects, "which fake-gcs-server ignores")
			for _, source := range request.SourceObjects {
				assert.NotZero(t, source.Generation)
				assert.NoError(t, b.store.DeleteMetadata(t.Context(), strings.TrimPrefix(source.Name, "copy/.hopcopy/")))
			}
		}
	})
	for index := 1; index < 70; index++ {
		large.PutParts(t, writer, index)
	}
	require.Zero(t, recordRequestCount.Load(), "only the writer of the first part creates the record")
	large.PutParts(t, writer, 0)
	_, _, err := writer.CompleteUpload(t.Context(), large.Upload)
	require.ErrorIs(t, err, store.ErrUnavailable)
	large.CompleteUpload(t, writer)
	storetest.RequireObject(t, b.store, large.Object)
}

func TestConstantETagOfADestinationIsNotAccepted(t *testing.T) {
	b := openProxiedBucket(t, "s3", store.Options{})
	var writeCount atomic.Int64
	b.SetHandler(func(e *bucketserver.Exchange) {
		e.ForwardRequest()
		if writeCount.Add(1) <= 3 {
			e.Header.Set("ETag", `"constant"`)
		}
	})
	require.NoError(t, b.store.WriteMetadata(t.Context(), "name", []byte("first")))
	require.NoError(t, b.store.WriteMetadata(t.Context(), "name", []byte("other")))
	require.EqualValues(t, 4, writeCount.Load())
}

func TestConnectionStringServesItsNamedAccount(t *testing.T) {
	openProxiedBucket(t, "az", store.Options{})
	named, err := backend.Open(t.Context(), "az://data@testaccount/copy", store.Options{Region: "azure:west"})
	require.NoError(t, err)
	require.NoError(t, named.Close())
}
