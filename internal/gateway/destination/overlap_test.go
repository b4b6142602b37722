package destination

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store/local"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// The gateway exits before the call that removes the probe, and the job does not list again.
func TestProbeOfALostGatewayIsRemovedByItsJobOrTheNextOne(t *testing.T) {
	for _, finishingJobID := range []string{"a-1", "a-2"} {
		root := t.TempDir()
		lost := startGateway(t, root, "a-1", "lost")
		lost.writeObject("lane/key")
		sample, err := lost.target.Stat(t.Context(), "lane/key")
		require.NoError(t, err)
		request := &wire.ProbeDirectoriesRequest{
			Name:        local.ProbeNamePrefix + "0",
			Directories: [][]byte{[]byte("lane/")},
			Samples:     []*wire.MountSample{{Key: []byte("key"), MtimeSeconds: sample.ModTime.Unix()}},
		}
		for range 2 {
			_, err = lost.probeDirectories(t.Context(), request)
			require.NoError(t, err)
		}
		probePath := filepath.Join(root, "lane", request.Name)
		releaseClaim := func(g *testGateway) {
			require.NoError(t, g.FinishJob(t.Context(), &wire.Pass{Number: 1}, &wire.FinishTask{ReleaseOnly: true}))
		}
		releaseClaim(startGateway(t, root, "b-1", "rejected"))
		require.FileExists(t, probePath)
		recordDirectory := filepath.Join(root, ".hopcopy", local.ProbeRecordDirectory)
		require.NoError(t, os.WriteFile(filepath.Join(recordDirectory, "invalid"), []byte("lane/key"), 0o600))

		finishing := startGateway(t, root, finishingJobID, "replacement")
		require.NoError(t, finishing.startListing())
		releaseClaim(finishing)
		require.NoFileExists(t, probePath)
		require.NoDirExists(t, recordDirectory)
		require.FileExists(t, filepath.Join(root, "lane/key"))
	}
}
