package gateway

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

// The test passes only while its bug exists. The expected outcome is that a.done is withheld.
func TestKnownBug064SentinelIsPublishedIfItsSiblingFailsInTransfer(t *testing.T) {
	t.Parallel()
	j := createJob(t)
	j.assignment.Spec.Selection = &hopcopyv1.Selection{PublishLast: []string{"*.done"}}
	j.startGateways()
	j.writeSource("a.done", 10)
	j.writeSource("b.done", 10)
	segments := j.listSegments()
	require.NoError(t, os.Remove(filepath.Join(j.sourceDirectory, "b.done")))
	require.Len(t, j.transferSegments(segments, false).failures, 1)
	require.FileExists(t, filepath.Join(j.destinationDirectories[0], "a.done"))
}
