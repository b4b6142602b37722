package e2e

import (
	"bytes"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestMarkerWriteOfALostGatewayHasNoEffectLater(t *testing.T) {
	t.Parallel()
	for _, scheme := range []string{"s3", "gs", "az"} {
		t.Run(scheme, func(t *testing.T) { checkDelayedMarkerWrite(newFixture(t), scheme) })
	}
}

func checkDelayedMarkerWrite(f *fixture, scheme string) {
	const markerKey = "copy/.hopcopy/complete.json"
	f.writeSourceKeys("key")
	destination := f.startProxiedBucket(scheme)
	var delayed atomic.Pointer[bucketserver.Exchange]
	var deniesData atomic.Bool
	destination.SetHandler(func(e *bucketserver.Exchange) {
		request := e.Request
		query := request.URL.Query()
		isWrite := request.Method == http.MethodPut || request.Method == http.MethodPost
		publishesMarker := isWrite && strings.Contains(request.URL.Path+query.Get("name"), markerKey) &&
			!query.Has("uploads") && !query.Has("partNumber") && !query.Has("blockid")
		retained := *e
		retained.Request = request.Clone(f.Ctx)
		switch {
		case publishesMarker && delayed.CompareAndSwap(nil, &retained):
			<-request.Context().Done()
			e.Status = http.StatusGatewayTimeout
		case deniesData.Load() && bytes.Contains(e.RequestBody, []byte("next week")):
			e.Status = http.StatusForbidden
		default:
			e.ForwardRequest()
		}
	})
	locations := []string{sourceRegion + "=" + f.source, destination.formatLocation("copy")}
	f.StartCluster()
	job := f.copyLocations(0, append(locations, "--detach")...)
	f.WaitUntil("the marker write is in flight", func() bool { return delayed.Load() != nil })
	f.killNodes(func(node harness.Node) bool { return node.Region == destination.region })
	f.RunJobCommand(0, "job", "wait", job.ID)

	deniesData.Store(true)
	f.writeSourceFile("added", []byte("next week"))
	next := f.RunCommand(append([]string{"cp", "--max-cost", "1", "--retry-for", "1s"}, locations...)...)
	require.NotZero(f.T, next.ExitCode)
	delayed.Load().ForwardRequest()
	versions, err := destination.direct.ListVersions(f.Ctx)
	require.NoError(f.T, err)
	require.NotContains(f.T, versions, markerKey)
}
