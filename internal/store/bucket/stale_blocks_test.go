package bucket_test

import (
	"crypto/md5"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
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

// Azurite keeps the uncommitted blocks of a blob that is copied onto itself, so the proxy holds the other tool's.
func TestUploadKeepsTheBlobBesideTheBlocksThatItDiscards(t *testing.T) {
	for code, status := range map[string]int{
		"InvalidBlobOrBlock": 400, "BlockCountExceedsLimit": 409, "RequestEntityTooLargeBlockCountExceedsLimit": 409,
	} {
		b := openProxiedBucket(t, "az", store.Options{})
		require.NoError(t, b.direct.PutObject(t.Context(), "copy/key", []byte("previous"), map[string]string{"lane": "3"}))
		var copyCount atomic.Int64
		b.SetHandler(func(e *bucketserver.Exchange) {
			hasOtherBlocks := copyCount.Load() == 0
			if hasOtherBlocks && isBlockWrite(e) {
				e.RespondWithError(status, code, "the blob has other blocks")
				return
			}
			assert.False(t, e.Request.Method == http.MethodDelete && strings.HasSuffix(e.Request.URL.Path, "/key"))
			source := e.Request.Header.Get("X-Ms-Copy-Source")
			if source != "" {
				assert.True(t, strings.HasSuffix(source, e.Request.URL.EscapedPath()), source)
				assert.NotEmpty(t, e.Request.Header.Get("If-Match"))
				copyCount.Add(1)
			}
			e.ForwardRequest()
			if hasOtherBlocks && e.Request.URL.Query().Get("comp") == "blocklist" {
				e.Body = []byte("<BlockList><UncommittedBlocks><Block><Name>" + otherBlockID +
					"</Name><Size>1</Size></Block></UncommittedBlocks></BlockList>")
			}
		})
		writer := storetest.OpenWriter(t, b.store, "gateway")
		large := storetest.SplitObject(storetest.GenerateObject("key", 2*units.KiB), units.KiB)
		large.Upload.MD5 = new(md5.Sum(large.Object.Content))[:]
		// By default, a job replaces only the version that it has inspected.
		inspected := storetest.RequireObject(t, b.store, storetest.NewObject("key", []byte("previous")))
		large.Upload.KeepsExisting, large.Upload.ReplaceableVersion = true, inspected.Version
		large.PutParts(t, writer, 0, 1)
		require.EqualValues(t, 1, copyCount.Load())
		previous := storetest.RequireObject(t, b.store, storetest.NewObject("key", []byte("previous")))
		require.NotEqual(t, inspected.Version, previous.Version)
		attributes, err := b.store.ReadRange(t.Context(), previous, 0, nil)
		require.NoError(t, err)
		require.Equal(t, "3", attributes["-lane"])
		large.CompleteUpload(t, writer)
		sum, err := b.store.(store.MD5Reporter).ReadMD5(t.Context(), storetest.RequireObject(t, b.store, large.Object))
		require.NoError(t, err)
		require.Equal(t, large.Upload.MD5, sum)
	}
}
