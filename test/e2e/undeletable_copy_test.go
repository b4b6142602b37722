package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestCopyThatCannotBeDeletedIsKeptAndNamed(t *testing.T) {
	f := newFixture(t)
	b := f.startProxiedBucket("az")
	f.StartCluster()
	arguments := []string{sourceRegion + "=" + f.source, b.formatLocation("copy"), "--delete"}
	f.writeSourceKeys("held", "snapshot", "plain", "stays")
	f.copyLocations(0, arguments...)
	for _, key := range []string{"held", "snapshot", "plain"} {
		require.NoError(t, os.Remove(filepath.Join(f.source, key)))
	}
	f.writeSourceKeys("new")
	b.SetHandler(func(e *bucketserver.Exchange) {
		switch isDeletion := e.Request.Method == http.MethodDelete; {
		case isDeletion && strings.HasSuffix(e.Request.URL.Path, "/held"):
			e.Status = http.StatusForbidden
		case isDeletion && strings.HasSuffix(e.Request.URL.Path, "/snapshot"):
			e.Status = http.StatusConflict
			e.Header.Set("X-Ms-Error-Code", "SnapshotsPresent")
		default:
			e.ForwardRequest()
		}
	})
	job := f.copyLocations(0, arguments...)
	warnings := harness.RequireDocument[struct{ Warnings []string }](f, 0, "job", "status", "--json", job.ID).Warnings
	require.Equal(t, map[string]string{
		"held": "removed_at_source", "snapshot": "removed_at_source", "plain": "deleted", "stays": "unchanged",
		"new": "copied",
	}, f.getStatuses(job, 1))
	require.Contains(t, strings.Join(warnings, "\n"), "--delete kept")
}

func TestRetryOfARefusedDeletionDoesNotRepublishTheSentinel(t *testing.T) {
	f := newFixture(t)
	b := f.startProxiedBucket("az")
	f.StartCluster()
	arguments := []string{sourceRegion + "=" + f.source, b.formatLocation("copy"), "--delete", "--publish-last", "DONE"}
	f.writeSourceKeys("run/DONE", "run/held")
	f.copyLocations(0, arguments...)
	require.NoError(t, os.Remove(filepath.Join(f.source, "run/held")))
	b.SetHandler(func(e *bucketserver.Exchange) {
		if e.Request.Method == http.MethodDelete && strings.HasSuffix(e.Request.URL.Path, "/held") {
			e.Status = http.StatusForbidden
		} else {
			e.ForwardRequest()
		}
	})
	f.copyLocations(0, arguments...)
	require.Equal(t, map[string]string{"run/DONE": "unchanged", "run/held": "removed_at_source"},
		f.getStatuses(f.copyLocations(0, arguments...), 1))
	b.SetHandler(func(e *bucketserver.Exchange) { e.ForwardRequest() })
	require.Equal(t, "deleted", f.getStatuses(f.copyLocations(0, arguments...), 1)["run/held"])
}
