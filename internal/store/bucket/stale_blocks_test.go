package bucket_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

const otherBlockID = "c2hvcnQx"

func isBlockWrite(e *bucketserver.Exchange) bool { return e.Request.URL.Query().Has("blockid") }

func TestUploadDiscardsUncommittedBlocksOfAnotherTool(t *testing.T) {
	b := openProxiedBucket(t, "az", store.Options{})
	writer := storetest.OpenWriter(t, b.store, "gateway")
	large := storetest.SplitObject(storetest.GenerateObject("key", 2*units.KiB), units.KiB)
	b.interceptOnce(isBlockWrite, func(e *bucketserver.Exchange) {
		e.Request.URL.RawQuery = "comp=block&blockid=" + otherBlockID
		e.ForwardRequest()
	})
	large.PutParts(t, writer, 0)

	b.SetHandler(func(e *bucketserver.Exchange) {
		if e.Request.Method == http.MethodDelete {
			e.RespondWithError(http.StatusForbidden, "AuthorizationPermissionMismatch", "denied")
		} else {
			e.ForwardRequest()
		}
	})
	part, content := large.GetPart(1)
	err := writer.PutPart(t.Context(), large.Upload, part, store.Bytes(content))
	require.True(t, store.IsObjectError(err), err)
	require.ErrorContains(t, err, "uncommitted blocks")

	b.SetHandler((*bucketserver.Exchange).ForwardRequest)
	large.PutParts(t, writer, 1, 0)
	large.CompleteUpload(t, writer)
	storetest.RequireObject(t, b.store, large.Object)
}

// respondWithOtherBlocks makes each blob reject a block with code, and counts the requests that would change "key".
func respondWithOtherBlocks(b proxiedBucket, status int, code string) (changeCount *atomic.Int64) {
	changeCount = &atomic.Int64{}
	b.SetHandler(func(e *bucketserver.Exchange) {
		if isBlockWrite(e) {
			e.RespondWithError(status, code, "the blob has other blocks")
			return
		}
		isRead := e.Request.Method == http.MethodGet || e.Request.Method == http.MethodHead
		if !isRead && strings.HasSuffix(e.Request.URL.Path, "/key") {
			changeCount.Add(1)
		}
		if e.ForwardRequest(); e.Request.URL.Query().Get("comp") == "blocklist" {
			e.Status, e.Body = http.StatusOK, []byte("<BlockList><UncommittedBlocks><Block><Name>"+otherBlockID+
				"</Name><Size>1</Size></Block></UncommittedBlocks></BlockList>")
		}
	})
	return changeCount
}

func TestUploadDoesNotChangeACommittedBlobToDiscardOtherBlocks(t *testing.T) {
	for code, status := range map[string]int{
		"InvalidBlobOrBlock": 400, "BlockCountExceedsLimit": 409, "RequestEntityTooLargeBlockCountExceedsLimit": 409,
	} {
		b := openProxiedBucket(t, "az", store.Options{})
		require.NoError(t, b.direct.PutObject(t.Context(), "copy/key", []byte("previous"), nil))
		writer := storetest.OpenWriter(t, b.store, "gateway")
		changeCount := respondWithOtherBlocks(b, status, code)
		large := storetest.SplitObject(storetest.GenerateObject("key", 2*units.KiB), units.KiB)
		part, content := large.GetPart(0)
		err := writer.PutPart(t.Context(), large.Upload, part, store.Bytes(content))
		require.Zero(t, changeCount.Load())
		require.True(t, store.IsObjectError(err), err)
		require.ErrorContains(t, err, "uncommitted blocks")
	}
}

func TestFencedWriterDiscardsNoOtherBlocks(t *testing.T) {
	b := openProxiedBucket(t, "az", store.Options{})
	writer := storetest.OpenWriter(t, b.store, "gateway")
	large := storetest.SplitObject(storetest.GenerateObject("key", 2*units.KiB), units.KiB)
	large.PutParts(t, writer, 0)
	require.NoError(t, b.store.FenceWriter(t.Context(), storetest.JobID, "gateway"))
	changeCount := respondWithOtherBlocks(b, http.StatusBadRequest, "InvalidBlobOrBlock")
	part, content := large.GetPart(1)
	require.ErrorIs(t, writer.PutPart(t.Context(), large.Upload, part, store.Bytes(content)), store.ErrFenced)
	require.Zero(t, changeCount.Load())
}
