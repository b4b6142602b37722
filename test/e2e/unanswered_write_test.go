package e2e

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/harness"
)

// A consumer deletes each object of an S3 bucket as soon as its upload is completed.
type consumer struct {
	mutex           sync.Mutex
	countByPath     map[string]int
	completionCount atomic.Int64
	// While withholdsReplies is set, completions from the 11th on get no reply, and only every second one takes effect.
	withholdsReplies atomic.Bool
	withheldCount    atomic.Int64
}

func (c *consumer) handleExchange(e *bucketserver.Exchange) {
	if !isDataWrite(e) || e.Request.Method != http.MethodPost || !e.Request.URL.Query().Has("uploadId") {
		e.ForwardRequest()
		return
	}
	number, clientCtx := c.completionCount.Add(1), e.Request.Context()
	isWithheld := number > 10 && c.withholdsReplies.Load()
	e.Request = e.Request.WithContext(context.WithoutCancel(clientCtx))
	if e.Status = http.StatusGatewayTimeout; !isWithheld || number%2 == 0 {
		e.ForwardRequest()
	}
	if e.Status == http.StatusOK {
		deletion := *e
		deletion.Request, deletion.RequestBody = e.Request.Clone(e.Request.Context()), nil
		deletion.Request.Method, deletion.Request.URL = http.MethodDelete, &url.URL{Path: e.Request.URL.Path}
		deletion.Request.Header = http.Header{"X-Amz-Content-Sha256": {"UNSIGNED-PAYLOAD"}}
		deletion.ForwardRequest()
		c.mutex.Lock()
		c.countByPath[e.Request.URL.Path]++
		c.mutex.Unlock()
	}
	if isWithheld {
		c.withheldCount.Add(1)
		<-clientCtx.Done()
	}
}

func TestConsumerOfABucketGetsEachObjectOnce(t *testing.T) {
	for _, isCanceled := range []bool{false, true} {
		t.Run(fmt.Sprint("isCanceled=", isCanceled), func(t *testing.T) {
			f := newFixture(t)
			destination := f.startProxiedBucket("s3")
			expected := map[string]int{}
			for index := range 30 {
				f.writeSourceKeys(fmt.Sprint("key-", index))
				expected[fmt.Sprint("/data/run/key-", index)] = 1
			}
			c := &consumer{countByPath: map[string]int{}}
			c.withholdsReplies.Store(true)
			destination.SetHandler(c.handleExchange)
			f.StartCluster()
			arguments := []string{"gcp:west=" + f.source, destination.formatLocation("run"), "--deliver-once"}
			job := f.copyLocations(0, append(arguments, "--detach")...)
			f.WaitUntil("completions are in flight", func() bool { return c.withheldCount.Load() >= 10 })
			f.killNodes(func(node harness.Node) bool { return node.Region == destination.region })
			if isCanceled {
				require.Equal(t, "canceled", f.RunJobCommand(0, "job", "cancel", job.ID).State)
			}
			c.withholdsReplies.Store(false)
			if isCanceled {
				job = f.copyLocations(0, arguments...)
			} else {
				job = f.RunJobCommand(0, "job", "wait", job.ID)
			}
			require.EqualValues(t, len(expected), job.Destinations[0].ObjectsVerified)
			f.requireWithinCap(job)
			f.copyLocations(0, arguments...)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			require.Equal(t, expected, c.countByPath)
			require.NotContains(t, destination.sendRequest(http.MethodGet, "/data?list-type=2", ""), "/publications/")
		})
	}
}

func TestJobThatKeepsAnObjectWaitsForItsUnrevokedReplacement(t *testing.T) {
	f := newFixture(t)
	destination := f.startProxiedBucket("s3")
	arguments := []string{"gcp:west=" + f.source, destination.formatLocation("run")}
	f.writeSourceFile("key", []byte("previous"))
	f.StartCluster()
	f.copyLocations(0, arguments...)
	var withheld atomic.Pointer[bucketserver.Exchange]
	destination.SetHandler(func(e *bucketserver.Exchange) {
		switch {
		case e.Request.URL.Query().Has("tagging"):
			e.Status = http.StatusForbidden
		case isDataWrite(e) && bytes.Equal(e.RequestBody, []byte("next version")):
			late := *e
			late.Request = e.Request.Clone(f.Ctx)
			withheld.Store(&late)
			<-e.Request.Context().Done()
			e.Status = http.StatusGatewayTimeout
		default:
			e.ForwardRequest()
		}
	})
	f.writeSourceFile("key", []byte("next version"))
	job := f.copyLocations(0, append(arguments, "--detach")...)
	f.WaitUntil("the replacement is in flight", func() bool { return withheld.Load() != nil })
	f.killNodes(func(node harness.Node) bool { return node.Region == destination.region })
	require.Equal(t, "canceled", f.RunJobCommand(0, "job", "cancel", job.ID).State)

	f.writeSourceFile("key", []byte("previous"))
	arguments = append(arguments, "--retry-for", "1s")
	require.Contains(t, f.copyLocations(harness.ExitPaused, arguments...).Reason, `could replace or delete "key" until`)
	withheld.Load().ForwardRequest()
	destination.requireObjects("run", map[string][]byte{"key": []byte("next version")})
	versions, err := destination.direct.ListVersions(f.Ctx)
	require.NoError(t, err)
	for name := range versions {
		if strings.Contains(name, "/.hopcopy/unrevoked/") { // Its expiry has the same effect.
			destination.sendRequest(http.MethodDelete, "/data/"+name, "")
		}
	}
	f.copyLocations(0, arguments...)
	destination.requireObjects("run", map[string][]byte{"key": []byte("previous")})
}
