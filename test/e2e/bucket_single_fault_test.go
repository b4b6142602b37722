package e2e

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/harness"
)

// injectOnce passes the first request that satisfies isMatch to injectFault, and forwards all others.
// The test fails if no request matches.
func (b proxiedBucket) injectOnce(isMatch func(*bucketserver.Exchange) bool, injectFault func(*bucketserver.Exchange)) {
	var isInjected atomic.Bool
	b.SetHandler(func(e *bucketserver.Exchange) {
		if isMatch(e) && isInjected.CompareAndSwap(false, true) {
			injectFault(e)
		} else {
			e.ForwardRequest()
		}
	})
	b.f.T.Cleanup(func() { assert.True(b.f.T, isInjected.Load(), "no request matched the fault") })
}

// requireDownload stores objects in the bucket, copies them to a directory and compares the copy.
func (b proxiedBucket) requireDownload(objects map[string][]byte) {
	b.putObjects(objects)
	b.f.copyLocations(0, b.formatLocation("run"), destinationRegions[0]+"="+b.f.destinations[0])
	for key, expected := range objects {
		actual, err := os.ReadFile(filepath.Join(b.f.destinations[0], key))
		require.NoError(b.f.T, err)
		require.True(b.f.T, bytes.Equal(expected, actual), "%s differs", key)
	}
}

// requireUpload copies a file named "key" of size bytes to the bucket, and compares the copy.
func (b proxiedBucket) requireUpload(size int) {
	content := generateBytes(size)
	b.f.writeSourceFile("key", content)
	b.f.copyLocations(0, sourceRegion+"="+b.f.source, b.formatLocation("copy"))
	b.requireObjects("copy", map[string][]byte{"key": content})
}

func isUploadOfKey(e *bucketserver.Exchange) bool {
	return e.IsUpload() && strings.HasSuffix(e.Request.URL.Path, "/key")
}

func TestTruncatedListingWithoutAContinuationTokenOmitsNoObject(t *testing.T) {
	source := newFixture(t).startProxiedBucket("s3")
	tokenPattern := regexp.MustCompile(`<NextContinuationToken>.*?</NextContinuationToken>`)
	var isInjected atomic.Bool
	source.SetHandler(func(e *bucketserver.Exchange) {
		e.ForwardRequest()
		if bytes.Count(e.Body, []byte("<Contents>")) == 3 && isInjected.CompareAndSwap(false, true) {
			e.LimitPageSize(2)
			e.ForwardRequest()
			e.Body = tokenPattern.ReplaceAll(e.Body, nil)
		}
	})
	source.requireDownload(map[string][]byte{"a": {1}, "b": {2}, "c": {3}})
	require.True(t, isInjected.Load())
}

func TestSourceReadWithAFlippedBitIsRepeated(t *testing.T) {
	source := newFixture(t).startProxiedBucket("s3")
	isReadOfKey := func(e *bucketserver.Exchange) bool {
		return e.IsDownload() && strings.HasSuffix(e.Request.URL.Path, "/key")
	}
	source.injectOnce(isReadOfKey, func(e *bucketserver.Exchange) {
		e.ForwardRequest()
		e.Body[0] ^= 1
	})
	source.requireDownload(map[string][]byte{"key": generateBytes(20_000)})
}

func TestOverwrittenStagedPartIsNotPublished(t *testing.T) {
	f := newFixture(t)
	destination := f.startProxiedBucket("gs")
	isComposition := func(e *bucketserver.Exchange) bool { return strings.HasSuffix(e.Request.URL.Path, "/key/compose") }
	destination.injectOnce(isComposition, func(e *bucketserver.Exchange) {
		var request struct{ SourceObjects []struct{ Name string } }
		assert.NoError(t, json.Unmarshal(e.RequestBody, &request))
		assert.NoError(t, destination.direct.PutObject(f.Ctx, request.SourceObjects[0].Name, []byte("altered"), nil))
		e.ForwardRequest()
	})
	destination.requireUpload(20_000_000)
}

func TestThrottlingErrorWithStatus403IsRetried(t *testing.T) {
	destination := newFixture(t).startProxiedBucket("s3")
	destination.injectOnce(isUploadOfKey, func(e *bucketserver.Exchange) {
		e.Status = http.StatusForbidden
		e.Body = []byte("<Error><Code>ThrottlingException</Code></Error>")
	})
	destination.requireUpload(1000)
}

func TestUnansweredUploadIsRetried(t *testing.T) {
	destination := newFixture(t).startProxiedBucket("s3")
	destination.injectOnce(isUploadOfKey, func(e *bucketserver.Exchange) {
		e.ForwardRequest()
		select {
		case <-e.Request.Context().Done():
		case <-time.After(time.Minute):
			t.Error("the client did not cancel the unanswered request within 1 minute")
		}
	})
	destination.requireUpload(1000)
}

func TestUploadWhoseRecordIsLostLeavesNoParts(t *testing.T) {
	destination := newFixture(t).startProxiedBucket("s3")
	isRecordWrite := func(e *bucketserver.Exchange) bool {
		return e.IsUpload() && strings.HasSuffix(e.Request.URL.Path, "/record")
	}
	destination.injectOnce(isRecordWrite, func(e *bucketserver.Exchange) {
		e.ForwardRequest()
		destination.sendRequest(http.MethodDelete, e.Request.URL.Path, "")
	})
	destination.requireUpload(20_000_000)
	require.NotContains(t, destination.sendRequest(http.MethodGet, "/data?uploads=", ""), "<Upload>")
}

// sendRequest returns the body of a successful response. The proxy signs the request.
func (b proxiedBucket) sendRequest(method, path, requestBody string) string {
	t := b.f.T
	request, err := http.NewRequestWithContext(b.f.Ctx, method, "http://"+b.Address+path, strings.NewReader(requestBody))
	require.NoError(t, err)
	request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Less(t, response.StatusCode, http.StatusMultipleChoices, "%s", body)
	return string(body)
}

func TestURLWithAnAccountUsesTheConnectionStringOfThatAccount(t *testing.T) {
	f := newFixture(t)
	destination := f.startProxiedBucket("az")
	f.writeSourceFile("key", []byte("content"))
	f.copyLocations(0, sourceRegion+"="+f.source, destination.region+"=az://data@testaccount/copy")
	destination.requireObjects("copy", map[string][]byte{"key": []byte("content")})
}

func TestCanceledReplacementKeepsTheTagsOfTheObject(t *testing.T) {
	f := newFixture(t)
	destination := f.startProxiedBucket("s3")
	previous := map[string][]byte{"key": []byte("previous")}
	destination.putObjects(previous)
	const taggingPath, tag = "/data/run/key?tagging=", "<Tag><Key>study</Key><Value>42</Value></Tag>"
	destination.sendRequest(http.MethodPut, taggingPath, "<Tagging><TagSet>"+tag+"</TagSet></Tagging>")
	var isInFlight atomic.Bool
	destination.SetHandler(func(e *bucketserver.Exchange) {
		if e.Request.Header.Get("If-Match") == "" || !bytes.Contains(e.RequestBody, []byte("next version")) {
			e.ForwardRequest()
			return
		}
		isInFlight.Store(true)
		<-e.Request.Context().Done()
		e.Status = http.StatusGatewayTimeout
	})
	f.writeSourceFile("key", []byte("next version"))
	f.StartCluster()
	job := f.copyLocations(0, "gcp:west="+f.source, destination.formatLocation("run"), "--detach", "--existing", "replace")
	f.WaitUntil("the replacement is in flight", isInFlight.Load)
	f.killNodes(func(node harness.Node) bool { return node.Region == destination.region })
	require.Equal(t, "canceled", f.RunJobCommand(0, "job", "cancel", job.ID).State)
	destination.requireObjects("run", previous)
	require.Contains(t, destination.sendRequest(http.MethodGet, taggingPath, ""), tag)
}
