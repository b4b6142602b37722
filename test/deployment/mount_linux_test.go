package deployment

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

func TestJobPausesWhenTheOnlyHostLacksTheMount(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, harness.ChooseAddresses(1)...)
	f.writeFile("source/object", "content")
	f.startCoordinator(0, "--bootstrap")
	f.startHosts("source", "west")
	f.waitForIdleHosts(2)
	root := f.JoinPath("mount/copy")
	runCopy := func(expectedExitCode int) harness.Job {
		return f.RunJobCommand(expectedExitCode,
			"cp", "source="+f.JoinPath("source"), "west="+root, "--max-cost", "1", "--retry-for", "1s")
	}

	require.Contains(t, runCopy(4).Reason, f.JoinPath("mount")+`" does not exist`)
	require.NoDirExists(t, f.JoinPath("mount"))
	require.NoError(t, os.Mkdir(f.JoinPath("mount"), 0o755))
	completed := runCopy(0)

	require.NoError(t, os.Rename(root, f.JoinPath("unmounted")))
	identityName := "mount/copy/.hopcopy/identities/" + completed.ID
	for range 2 {
		require.Contains(t, runCopy(4).Reason, f.JoinPath(identityName))
		require.NoDirExists(t, root)
	}
	f.writeFile(identityName, "")
	require.EqualValues(t, 1, runCopy(0).Destinations[0].ObjectsNeeded)
	require.Zero(t, runCopy(0).Destinations[0].ObjectsNeeded)
}
