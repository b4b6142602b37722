package local

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBatchDoesNotWaitForTheRemovalOfASurplusDirectory(t *testing.T) {
	opened, err := openTestStore(t).OpenWriter(t.Context(), "job", "gateway")
	require.NoError(t, err)
	writer := opened.(*Writer)
	removeDirectory, hasReturned := writer.removeDirectory, make(chan struct{})
	writer.removeDirectory = func(directory string) {
		<-hasReturned
		removeDirectory(directory)
	}
	var useDirectories func(count int) error
	useDirectories = func(count int) error {
		if count == 0 {
			return nil
		}
		return writer.useStagingDirectory(writer.idleDirectories, func(string) error { return useDirectories(count - 1) })
	}
	require.NoError(t, useDirectories(2*maxIdleDirectories))
	close(hasReturned)
	require.NoError(t, writer.Close())
	remaining, err := os.ReadDir(writer.directory)
	require.NoError(t, err)
	require.Len(t, remaining, maxIdleDirectories)
}
