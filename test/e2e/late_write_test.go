package e2e

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
)

// recordFirstWrite returns a function that sends the first PUT of path again, as if it had been delayed.
func recordFirstWrite(t *testing.T, bucket proxiedBucket, path string) (replayWrite func() int) {
	var recorded atomic.Pointer[bucketserver.Exchange]
	bucket.SetHandler(func(e *bucketserver.Exchange) {
		e.ForwardRequest()
		if e.Request.Method == http.MethodPut && strings.HasSuffix(e.Request.URL.Path, path) {
			recorded.CompareAndSwap(nil, new(*e))
		}
	})
	return func() int {
		e := recorded.Load()
		require.NotNil(t, e)
		e.Request = e.Request.WithContext(t.Context())
		e.ForwardRequest()
		return e.Status
	}
}

func TestLateOwnerRecordDoesNotLockTheDestination(t *testing.T) {
	t.Parallel()
	for name, prefix := range map[string]string{"Same": "copy/run", "Enclosing": "copy", "Nested": "copy/run/lane"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			bucket := f.startProxiedBucket("s3")
			replayWrite := recordFirstWrite(t, bucket, "/owner.json")
			f.writeSourceKeys("key")
			f.copyLocations(0, sourceRegion+"="+f.source, bucket.formatLocation("copy/run"))
			require.Equal(t, http.StatusOK, replayWrite())
			f.CLI.StateDirectory = t.TempDir()
			f.copyLocations(0, sourceRegion+"="+f.source, bucket.formatLocation(prefix))
		})
	}
}
