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
	require.NoError(t, os.Symlink(f.JoinPath("source"), f.JoinPath("link")))
	f.startCoordinator(0, "--bootstrap")
	f.startHosts("source", "west")
	for _, destination := range []string{
		"source=" + f.JoinPath("link/inner"), "west=" + f.JoinPath("link/inner"), "west=" + f.JoinPath("link/new"),
	} {
		f.waitForIdleHosts(2)
		job := f.RunJobCommand(1, "cp", "source="+f.JoinPath("source"), destination, "--max-cost", "1")
		require.Contains(t, job.Reason, "overlaps", destination)
		require.NoDirExists(t, f.JoinPath("source/inner/.hopcopy"), destination)
		require.NoDirExists(t, f.JoinPath("source/new"), destination)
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
	require.NoError(t, os.Symlink("other", f.JoinPath("link")))
	require.NoError(t, os.Lchown(f.JoinPath("link"), 4242, 4242))
	f.startCoordinator(0, "--bootstrap")
	f.startHosts("source", "west")
	f.waitForIdleHosts(2)
	job := f.RunJobCommand(1,
		"cp",
		"source="+f.JoinPath("source"),
		"west="+f.JoinPath("link"),
		"--max-cost",
		"1",
	)
	require.Contains(t, job.Reason, "of user 4242")
	require.NoFileExists(t, f.JoinPath("other/object"))
	require.NoDirExists(t, f.JoinPath("other/.hopcopy"))
}
