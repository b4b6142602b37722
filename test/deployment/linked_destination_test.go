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

func TestPartnersLinkAtTheDestinationRootFailsTheJob(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("chown needs root")
	}
	f := newFixture(t, 1, harness.ChooseAddresses(1)...)
	f.writeFile("source/object", "source")
	f.writeFile("other/own", "other partner")
	require.NoError(t, os.Symlink("other", f.joinPath("link")))
	require.NoError(t, os.Lchown(f.joinPath("link"), 4242, 4242))
	f.startCoordinator(0, "--bootstrap")
	f.startHosts("source", "west")
	f.waitForIdleHosts(2)
	job := fetchDocument[harness.Job](
		f,
		1,
		"cp",
		"source="+f.joinPath("source"),
		"west="+f.joinPath("link"),
		"--max-cost",
		"1",
	)
	require.Contains(t, job.Reason, "of user 4242")
	require.NoFileExists(t, f.joinPath("other/object"))
	require.NoDirExists(t, f.joinPath("other/.hopcopy"))
}
