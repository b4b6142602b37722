package bucket_test

// These tests pin what happens where an assumption of docs/guarantees.md does not hold.

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

func isKeyUpload(e *bucketserver.Exchange) bool {
	return e.IsUpload() && strings.HasSuffix(e.Request.URL.Path, "/key")
}

func TestLateCreationAfterTheEndOfItsJobLeavesACompleteObject(t *testing.T) {
	b := openProxiedBucket(t, "s3", store.Options{})
	writer := storetest.OpenWriter(t, b.store, "gateway")
	forwarded := make(chan struct{})
	b.interceptOnce(isKeyUpload, func(e *bucketserver.Exchange) {
		defer close(forwarded)
		assert.NoError(t, b.store.FinishJob(t.Context(), storetest.JobID))
		e.Request = e.Request.WithContext(t.Context()) // The request outlives the client's stall timeout.
		e.ForwardRequest()
	})
	object := storetest.GenerateObject("key", 10)
	_, _ = writer.PutObjects(t.Context(), []store.WholeObject{object}) // A repeated request is fenced.
	<-forwarded
	storetest.RequireObject(t, b.store, object)
}

func TestAzureBlockThatIsForgedUnderItsIDIsPublished(t *testing.T) {
	b := openProxiedBucket(t, "az", store.Options{})
	writer := storetest.OpenWriter(t, b.store, "gateway")
	isBlock := func(e *bucketserver.Exchange) bool { return e.Request.URL.Query().Get("comp") == "block" }
	b.interceptOnce(isBlock, func(e *bucketserver.Exchange) {
		e.ForwardRequest()
		replacement := *e
		replacement.Request.Header.Del("Content-MD5")
		replacement.RequestBody[0] ^= 1
		replacement.ForwardRequest()
	})
	object := storetest.GenerateObject("key", 2048)
	upload := storetest.SplitObject(object, 1024)
	upload.PutParts(t, writer, 0, 1)
	upload.CompleteUpload(t, writer)
	listed := storetest.CollectItems(t, b.store.List(t.Context(), store.KeyRange{}))
	digest, err := store.HashObject(t.Context(), b.store, listed[0])
	require.NoError(t, err)
	require.NotEqual(t, object.Checksum, digest)
}

func TestWellFormedListingIsTrustedToBeComplete(t *testing.T) {
	b := openProxiedBucket(t, "az", store.Options{IsSource: true})
	for _, key := range []string{"first", "second"} {
		require.NoError(t, b.direct.PutObject(t.Context(), "copy/"+key, []byte("content"), nil))
	}
	entryPattern := regexp.MustCompile(`<Blob><Name>copy/first</Name>.*?</Blob>`)
	b.SetHandler(func(e *bucketserver.Exchange) {
		e.ForwardRequest()
		e.Body = entryPattern.ReplaceAll(e.Body, nil)
	})
	require.Equal(t, []string{"second"}, storetest.ListKeys(t, b.store, ""))
}

func TestLostReplyToACreationLeavesAnUploadWithoutParts(t *testing.T) {
	b := openProxiedBucket(t, "s3", store.Options{DeliversOnce: true})
	b.interceptOnce(isUploadCreation, loseReply)
	storetest.PutObjects(t, storetest.OpenWriter(t, b.store, "gateway"), storetest.GenerateObject("key", 10))
	require.NoError(t, b.store.FinishJob(t.Context(), storetest.JobID))
	require.Equal(t, []string{"copy/key"}, listUploadNames(t, b.store))
}
