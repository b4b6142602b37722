package bucket_test

import (
	"net/http"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

// Under a constant ETag, an edit in the listed second gets no new version, so the read must include it.
func TestReadFollowsTheEditsOfTheListedSecond(t *testing.T) {
	b := openProxiedBucket(t, "s3", store.Options{IsSource: true})
	require.NoError(t, b.direct.PutObject(t.Context(), "copy/key", []byte("first"), nil))
	listedSecond := time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)
	var secondStart atomic.Pointer[time.Time] // By the server's clock, listedSecond starts with the last listing.
	tagPattern, timePattern := regexp.MustCompile(`<ETag>.*?</ETag>`), regexp.MustCompile(`<LastModified>[^<]*`)
	b.SetHandler(func(e *bucketserver.Exchange) {
		if e.IsListing() {
			secondStart.Store(new(time.Now()))
		} else if time.Since(*secondStart.Load()) >= time.Second {
			assert.NoError(t, b.direct.PutObject(t.Context(), "copy/key", []byte("other"), nil))
		}
		e.Request.Header.Del("If-Match")
		e.ForwardRequest()
		e.Header.Set("ETag", `"constant"`)
		e.Header.Set("Date", listedSecond.Format(http.TimeFormat))
		e.Header.Set("Last-Modified", listedSecond.Format(http.TimeFormat))
		e.Body = tagPattern.ReplaceAll(e.Body, []byte(`<ETag>"constant"</ETag>`))
		e.Body = timePattern.ReplaceAll(e.Body, []byte("<LastModified>"+listedSecond.Format(time.RFC3339)))
	})
	content := make([]byte, len("first"))
	listed := storetest.CollectItems(t, b.store.List(t.Context(), store.KeyRange{}))
	_, err := b.store.ReadRange(t.Context(), listed[0], 0, content)
	require.NoError(t, err)
	require.Equal(t, "other", string(content))
}

func TestS3SignatureFollowsTheServerClockButNotACache(t *testing.T) {
	b := openProxiedBucket(t, "s3", store.Options{})
	require.NoError(t, b.direct.PutObject(t.Context(), "copy/key", []byte("first"), nil))
	object := storetest.CollectItems(t, b.store.List(t.Context(), store.KeyRange{}))[0]
	serverTime := time.Now().Add(5 * time.Minute).Truncate(time.Second) // The real server still accepts this skew.
	var isCached atomic.Bool
	var signedDate atomic.Value
	b.SetHandler(func(e *bucketserver.Exchange) {
		signedDate.Store(e.Request.Header.Get("X-Amz-Date"))
		e.ForwardRequest()
		e.Header.Set("Date", serverTime.UTC().Format(http.TimeFormat))
		if isCached.Load() {
			e.Header.Set("Date", serverTime.Add(-10*time.Minute).UTC().Format(http.TimeFormat))
			e.Header.Set("Age", "600")
		}
	})
	for readIndex := range 3 {
		_, err := b.store.ReadRange(t.Context(), object, 0, make([]byte, object.Size))
		require.NoError(t, err)
		signingTime, err := time.Parse("20060102T150405Z", signedDate.Load().(string))
		require.NoError(t, err)
		require.Equal(t, readIndex == 0, signingTime.Before(serverTime), "read %d is signed at %v", readIndex, signingTime)
		isCached.Store(true)
	}
}
