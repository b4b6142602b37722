package deployment

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/localcloud/dataset"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestOnePathNamesAnotherStoreInEachRegion(t *testing.T) {
	t.Parallel()
	skipUnlessUnshareSucceeds(t, "--mount", "true")
	f := newFixture(t, 1, harness.ChooseAddresses(1)...)
	f.writeFile("data/object", "content")
	path := f.JoinPath("data")
	f.startCoordinator(0, "--bootstrap")
	f.startHosts("source")
	privateDirectories := map[string]string{"west": t.TempDir(), "east": t.TempDir()}
	for region, directory := range privateDirectories {
		wrapper := []string{"unshare", "--mount", "sh", "-c", `mount --bind "$0" "$1" && shift && exec "$@"`, directory, path}
		f.startMachine(append(wrapper, f.buildHostArguments(region)...)...)
	}
	f.waitForIdleHosts(3)
	f.RunJobCommand(0, "cp", "source="+path, "west="+path, "east="+path, "--max-cost", "1")
	for _, directory := range privateDirectories {
		require.NoError(t, dataset.CompareTrees(path, directory))
	}
}

func TestLocationsThatOverlapOnASharedStoreFailTheJob(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, harness.ChooseAddresses(1)...)
	f.writeFile("source/object", "content")
	require.NoError(t, os.MkdirAll(f.JoinPath("copy/inner"), 0o755))
	f.startCoordinator(0, "--bootstrap")
	f.startHosts("source", "west", "east")
	for _, eastPath := range []string{"copy", "copy/inner", "source/inner"} {
		f.waitForIdleHosts(3)
		job := f.RunJobCommand(1, "cp", "source="+f.JoinPath("source"), "west="+f.JoinPath("copy"),
			"east="+f.JoinPath(eastPath), "--max-cost", "1")
		require.Contains(t, job.Reason, "their hosts mount one store", eastPath)
		require.NoFileExists(t, f.JoinPath(eastPath+"/object"))
	}
	require.NoDirExists(t, f.JoinPath("source/inner"), "the source was written to")
}
