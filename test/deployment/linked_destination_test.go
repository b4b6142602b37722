package deployment

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

func TestDestinationThatALinkPlacesInsideTheSourceFailsTheJob(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, harness.ChooseAddresses(1)...)
	f.writeFile("source/object", "outer")
	f.writeFile("source/inner/object", "inner")
	require.NoError(t, os.Symlink(f.joinPath("source"), f.joinPath("link")))
	f.startCoordinator(0, "--bootstrap")
	f.startHosts("source", "west")
	for _, destination := range []string{
		"source=" + f.joinPath("link/inner"), "west=" + f.joinPath("link/inner"), "west=" + f.joinPath("link/new"),
	} {
		f.waitForIdleHosts(2)
		job := fetchDocument[harness.Job](f, 1, "cp", "source="+f.joinPath("source"), destination, "--max-cost", "1")
		require.Contains(t, job.Reason, "overlaps", destination)
		require.NoDirExists(t, f.joinPath("source/inner/.hopcopy"), destination)
		require.NoDirExists(t, f.joinPath("source/new"), destination)
	}
}
