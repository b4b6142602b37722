package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
)

func TestDeliverOnceFailsAKeyThatAnUnreadableEnclosingRootHasDeleted(t *testing.T) {
	f := newFixture(t)
	destination := f.startProxiedBucket("s3")
	f.writeSourceFile("run1/taken", []byte{1})
	f.writeSourceFile("run1/kept", []byte{2})
	f.writeSourceFile("run1/withdrawn", []byte{3})
	copyNested := func(expectedExitCode int, flags ...string) map[string]string {
		destination.SetHandler(func(e *bucketserver.Exchange) {
			if strings.Contains(e.Request.URL.Path+"/"+e.Request.URL.Query().Get("prefix"), "/run/.hopcopy") {
				e.RespondWithError(http.StatusForbidden, "AccessDenied", "Access Denied")
			} else {
				e.ForwardRequest()
			}
		})
		defer destination.SetHandler((*bucketserver.Exchange).ForwardRequest)
		return f.getAllStatuses(f.copyLocations(expectedExitCode, append([]string{
			"aws:source=" + filepath.Join(f.source, "run1"), destination.formatLocation("run/run1"), "--deliver-once",
		}, flags...)...))
	}
	copyNested(0)
	destination.sendRequest(http.MethodDelete, "/data/run/run1/taken", "")
	destination.requireNoObject("run/run1/taken")
	require.Equal(t, "unchanged", copyNested(0)["taken"])

	require.NoError(t, os.Remove(filepath.Join(f.source, "run1/taken")))
	f.copyLocations(0, "aws:source="+f.source, destination.formatLocation("run"),
		"--exclude", "withdrawn", "--delete", "--delete-excluded")
	require.Equal(t, map[string]string{"kept": "unchanged", "withdrawn": "failed"},
		copyNested(1, "--resend-withdrawn", "1"))
	require.Equal(t, "copied", copyNested(0, "--existing", "replace", "--resend-withdrawn", "1")["withdrawn"])
}
