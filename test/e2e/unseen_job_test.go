package e2e

import (
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
)

func TestJobThatCannotSeeAnEnclosingJobKeepsItsObjectsAndLosesNone(t *testing.T) {
	outer := newFixture(t)
	destination := outer.startProxiedBucket("s3")
	outer.writeSourceFile("sub/first", []byte("outer"))
	outer.writeSourceFile("sub/second", []byte("outer"))
	released := make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	var isPublished, isWithheld atomic.Bool
	destination.SetHandler(func(e *bucketserver.Exchange) {
		if isDataWrite(e) && strings.HasSuffix(e.Request.URL.Path, "/second") && string(e.RequestBody) == "outer" {
			isWithheld.Store(true)
			<-released
		}
		if e.ForwardRequest(); isDataWrite(e) && strings.HasSuffix(e.Request.URL.Path, "/first") {
			isPublished.Store(true)
		}
	})
	outer.StartCluster()
	job := outer.copyLocations(0, "gcp:west="+outer.source, destination.formatLocation("run"), "--detach")
	outer.WaitUntil("the outer job writes", func() bool { return isPublished.Load() && isWithheld.Load() })

	restricted := destination.StartProxy(t)
	restricted.SetHandler(func(e *bucketserver.Exchange) {
		name := strings.TrimPrefix(e.Request.URL.Path, "/data/") + e.Request.URL.Query().Get("prefix")
		if e.Status = http.StatusForbidden; strings.Contains(name, "run/sub/") {
			e.ForwardRequest()
		}
	})
	inner := *outer
	inner.source, inner.CLI.StateDirectory = t.TempDir(), t.TempDir()
	inner.CLI.Environment = restricted.ListEnvironment()
	inner.writeSourceFile("first", []byte("inner"))
	inner.writeSourceFile("second", []byte("inner"))
	innerJob := inner.copyLocations(1, "gcp:west="+inner.source, destination.formatLocation("run/sub"))
	require.EqualValues(t, 1, innerJob.ObjectsFailed)
	require.Contains(t, innerJob.Reason, `"first"`)

	release()
	require.Contains(t, outer.RunJobCommand(1, "job", "wait", job.ID).Reason, `"sub/second"`)
	destination.requireObjects("run/sub", map[string][]byte{"first": []byte("outer"), "second": []byte("inner")})
}
