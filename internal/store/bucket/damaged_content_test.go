package bucket_test

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

func TestMD5MismatchFailsUnlessOtherObjectsShowOpaqueETags(t *testing.T) {
	for name, test := range map[string]struct {
		objectCount   int
		hasOpaqueTags bool
	}{"MD5ETags": {3, false}, "OnlyObject": {1, false}, "OpaqueETags": {3, true}} {
		t.Run(name, func(t *testing.T) {
			b := openProxiedBucket(t, "s3", store.Options{})
			for index := range test.objectCount {
				require.NoError(t, b.direct.PutObject(t.Context(), fmt.Sprint("copy/", index), []byte("ACGT"), nil))
			}
			b.SetHandler(func(e *bucketserver.Exchange) {
				e.Request.Header.Del("X-Amz-Checksum-Mode")
				e.ForwardRequest()
				// The client cannot tell content that contradicts every ETag from ETags that are no MD5s.
				if e.IsDownload() && (test.hasOpaqueTags || strings.HasSuffix(e.Request.URL.Path, "/0")) {
					e.Body[0] ^= 1
				}
			})
			first := storetest.CollectItems(t, b.store.List(t.Context(), store.KeyRange{}))[0]
			_, isChecked, err := b.store.(store.ProviderChecker).ReadObject(t.Context(), first, make([]byte, first.Size),
				func(units.Bytes, []byte) {})
			require.False(t, isChecked)
			if test.hasOpaqueTags {
				require.NoError(t, err)
			} else {
				require.True(t, store.IsObjectError(err), "err=%v", err)
				require.ErrorIs(t, err, store.ErrDamaged)
			}
		})
	}
}

func TestServerThatIgnoresTheCRCNeverShowsADamagedWrite(t *testing.T) {
	b := openProxiedBucket(t, "s3", store.Options{})
	var damagedStatus atomic.Int64
	b.SetHandler(func(e *bucketserver.Exchange) {
		isDamaged := e.IsUpload() && strings.HasSuffix(e.Request.URL.Path, "/key") && damagedStatus.Load() == 0
		if isDamaged {
			e.RequestBody[0] ^= 1
		}
		e.Request.Header.Del("X-Amz-Checksum-Crc32c")
		e.ForwardRequest()
		e.Header.Del("X-Amz-Checksum-Crc32c")
		if isDamaged {
			damagedStatus.Store(int64(e.Status))
		}
	})
	object := storetest.GenerateObject("key", 100)
	storetest.PutObjects(t, storetest.OpenWriter(t, b.store, "gateway"), object)
	require.EqualValues(t, http.StatusBadRequest, damagedStatus.Load())
	storetest.RequireObject(t, b.store, object)
}

func TestObjectsWithACRCShowOpaqueETagsToo(t *testing.T) {
	b := openProxiedBucket(t, "s3", store.Options{})
	writer := storetest.OpenWriter(t, b.store, "gateway")
	storetest.PutObjects(t, writer, storetest.GenerateObject("crc", 10), storetest.GenerateObject("plain", 1000))
	md5Pattern := regexp.MustCompile(`\b[0-9a-f]{32}\b`)
	b.SetHandler(func(e *bucketserver.Exchange) {
		const opaqueTag = "0123456789abcdef0123456789abcdef"
		e.Request.Header.Del("If-Match")
		if strings.HasSuffix(e.Request.URL.Path, "/plain") {
			e.Request.Header.Del("X-Amz-Checksum-Mode")
		}
		e.ForwardRequest()
		e.Header.Set("ETag", opaqueTag)
		if e.IsListing() {
			e.Body = md5Pattern.ReplaceAll(e.Body, []byte(opaqueTag))
		}
	})
	plain := storetest.CollectItems(t, b.store.List(t.Context(), store.KeyRange{}))[1]
	_, err := b.store.ReadRange(t.Context(), plain, 0, make([]byte, plain.Size))
	require.NoError(t, err)
}

func TestFenceDoesNotRewriteDamagedBytesUnderANewChecksum(t *testing.T) {
	b := openProxiedBucket(t, "s3", sentinelOptions)
	writer := storetest.OpenWriter(t, b.store, "gateway")
	object := storetest.GenerateObject("key", 10)
	// A sentinel is an upload of one part, which the fence downloads.
	version := storetest.PutObjects(t, writer, object)[0].Version
	record := fmt.Appendf(nil, `{"format_version": 1, "replacements": [{"key": "key", "version": %q}]}`, version)
	for _, isDamaged := range []bool{true, false} {
		require.NoError(t, b.store.WriteMetadata(t.Context(), "replacements/"+storetest.JobID+"/gateway/record", record))
		b.SetHandler(func(e *bucketserver.Exchange) {
			e.ForwardRequest()
			if isDamaged && e.IsDownload() && strings.HasSuffix(e.Request.URL.Path, "/key") {
				e.Body[0] ^= 1
			}
		})
		require.NoError(t, b.store.FenceWriter(t.Context(), storetest.JobID, "gateway"))
		b.SetHandler((*bucketserver.Exchange).ForwardRequest)
		require.Equal(t, isDamaged, storetest.RequireObject(t, b.store, object).Version == version)
	}
}

func TestServerThatIgnoresAllChecksumsIsRefused(t *testing.T) {
	for _, ignoresMD5 := range []bool{false, true} {
		b := openProxiedBucket(t, "s3", store.Options{})
		b.SetHandler(func(e *bucketserver.Exchange) {
			e.Request.Header.Del("X-Amz-Checksum-Crc32c")
			if ignoresMD5 {
				e.Request.Header.Del("Content-MD5")
			}
			e.ForwardRequest()
			e.Header.Del("X-Amz-Checksum-Crc32c")
		})
		if _, err := b.store.(*bucket.Store).CheckWriteAccess(t.Context(), false); ignoresMD5 {
			require.ErrorContains(t, err, "Content-MD5")
		} else {
			require.NoError(t, err)
		}
	}
}

func TestServerWithoutTrailersNeverRecordsADamagedStreamedPart(t *testing.T) {
	b := openProxiedBucket(t, "s3", store.Options{})
	var partRequestCount atomic.Int64
	b.SetHandler(func(e *bucketserver.Exchange) {
		if e.Request.Header.Get("X-Amz-Trailer") != "" {
			e.Status = http.StatusBadRequest
			return
		}
		if e.Request.URL.Query().Has("partNumber") && partRequestCount.Add(1) == 1 {
			e.RequestBody[0] ^= 1
		}
		e.Request.Header.Del("X-Amz-Checksum-Algorithm")
		e.Request.Header.Del("X-Amz-Checksum-Type")
		e.ForwardRequest()
	})
	writer := storetest.OpenWriter(t, b.store, "gateway")
	partSize := getMinPartSize("s3")
	large := storetest.SplitObject(storetest.GenerateObject("key", partSize+100), partSize)
	_, first := large.GetPart(0)
	_, last := large.GetPart(1)
	require.NoError(t, large.StreamPart(t, writer, 0, first))
	require.EqualValues(t, 2, partRequestCount.Load())
	require.NoError(t, large.StreamPart(t, writer, 1, last))
	large.CompleteUpload(t, writer)
	storetest.RequireObject(t, b.store, large.Object)
}
