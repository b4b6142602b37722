package gateway

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/internal/store"
)

// Without its records, the first destination is like one at which an earlier release began the job.
func TestJobRecordsItsMountsOnlyBeforeItsFirstReceipts(t *testing.T) {
	j := startSelectingJob(t, &hopcopyv1.Selection{DeleteRemoved: true})
	j.writeSource("first", 10)
	require.Empty(t, j.copyInOrder())
	require.NoError(t, os.RemoveAll(j.locateCopy(0, filepath.Join(store.MetadataDirectory, identity.MountDirectory))))
	j.writeSource("second", 10)
	require.Empty(t, j.copyInOrder())

	require.NoError(t, os.Remove(filepath.Join(j.sourceDirectory, "first")))
	require.Empty(t, j.copyInOrder())
	require.FileExists(t, j.locateCopy(0, "first"))
	require.NoFileExists(t, j.locateCopy(1, "first"))
}
