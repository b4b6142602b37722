package gateway

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

// The test passes only while its bug exists. The expected outcome is that a.done is withheld.
func TestKnownBug064SentinelIsPublishedIfItsSiblingFailsAfterTheirCheck(t *testing.T) {
	t.Parallel()
	j := createJob(t)
	j.assignment.Spec.Selection = &hopcopyv1.Selection{PublishLast: []string{"*.done"}}
	j.startGateways()
	j.writeSource("a.done", 10)
	j.writeSource("b.done", 10)
	segments := j.listSegments()
	j.interceptCalls(func(_ context.Context, call storeCall) error {
		if call.method == "PutObjects" && call.storeName == destinationRegions[0] {
			return os.MkdirAll(j.locateCopy(0, "b.done/child"), 0o755)
		}
		return nil
	})
	require.Len(t, j.transferSegments(segments, false).failures, 1)
	require.FileExists(t, filepath.Join(j.destinationDirectories[0], "a.done"))
}
