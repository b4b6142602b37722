package gateway

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTaskWaitsForAnUnmountedWorkStore(t *testing.T) {
	j := startJob(t)
	j.writeSource("object", chunkBytes)
	directory := j.assignment.GetWorkStoreUrl()
	require.NoError(t, os.Rename(directory, directory+".share"))
	require.NoError(t, os.MkdirAll(directory, 0o700))
	taskID := j.startListing()
	time.Sleep(500 * time.Millisecond) // A listing that has not reached the work store by then passes too.
	require.NoError(t, os.Remove(directory), "the mount point must stay empty")
	require.NoError(t, os.Rename(directory+".share", directory))
	j.requireCompleteCopy(j.transferSegments(j.awaitSegments(taskID), false))
}
