package e2e

import (
	"bytes"
	"path/filepath"
	"regexp"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
)

func TestKeyThatOneListingOmitsIsNotDeleted(t *testing.T) {
	f, proxy := newProxiedSourceFixture(t, map[string][]byte{"listed": {1}, "omitted": {2}})
	f.destinations = f.destinations[:1]
	f.runCopy(0, "--max-cost", "1", "--delete")
	keyCountPattern := regexp.MustCompile(`<KeyCount>\d+</KeyCount>`)
	var isLookedUp atomic.Bool
	proxy.SetHandler(func(e *bucketserver.Exchange) {
		e.ForwardRequest()
		if e.Request.URL.Path == "/data/run/omitted" {
			isLookedUp.Store(true)
		} else if e.IsListing() && !isLookedUp.Load() {
			e.Body = contentsPattern.ReplaceAllFunc(keyCountPattern.ReplaceAll(e.Body, nil), func(entry []byte) []byte {
				if bytes.Contains(entry, []byte("omitted")) {
					return nil
				}
				return entry
			})
		}
	})
	job := f.runCopy(0, "--max-cost", "1", "--delete")
	require.FileExists(t, filepath.Join(f.destinations[0], "omitted"))
	require.Equal(t, map[string]string{"listed": "unchanged", "omitted": "unchanged"}, f.getStatuses(job, 0))
}
