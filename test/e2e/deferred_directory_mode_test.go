package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

func TestPrivateDirectoryReachesTheCopyIfAllItsKeysAreDeferred(t *testing.T) {
	for _, flags := range [][]string{{"--min-age", "1h"}, {"--existing", "skip"}} {
		t.Run(flags[0], func(t *testing.T) {
			f := newFixture(t)
			f.writeSourceKeys("run/only", "run2/only", "run3/DONE")
			common := []string{"--max-cost", "1", "--publish-last", "DONE"}
			f.runCopy(0, common...)
			f.writeSourceFile("run/only", []byte("deferred"))
			f.writeSourceFile("run3/DONE", []byte("deferred"))
			for _, directory := range []string{"run", "run2", "run3"} {
				require.NoError(t, os.Chmod(filepath.Join(f.source, directory), 0o700))
			}
			job := f.runCopy(0, append(flags, common...)...)
			require.Equal(t, "deferred", f.getStatuses(job, 0)["run/only"])
			for _, destination := range f.destinations {
				for _, directory := range []string{"run", "run2", "run3"} {
					requirePermissions(t, 0o700, destination, directory)
				}
				requireContent(t, "run/only", destination, "run/only")
				require.Empty(t, harness.RequireDocument[verification](f, 0, "verify", destination).Problems)
			}
		})
	}
}

func TestPrivateDirectoryReachesTheCopyIfAllItsFilesAreConsumed(t *testing.T) {
	f := newSingleDestinationFixture(t)
	f.writeSourceKeys("emptied/lane/only", "taken/only")
	f.runCopy(0, "--max-cost", "1", "--deliver-once")
	f.removeMatches(f.destinations[0], "emptied/lane/only")
	f.removeMatches(f.destinations[0], "taken")
	for _, directory := range []string{"emptied/lane", "taken", ""} {
		require.NoError(t, os.Chmod(filepath.Join(f.source, directory), 0o700))
	}
	f.runCopy(0, "--max-cost", "1", "--deliver-once")
	requirePermissions(t, 0o700, f.destinations[0], "")
	requirePermissions(t, 0o755, f.destinations[0], "emptied")
	requirePermissions(t, 0o700, f.destinations[0], "emptied/lane")
	require.NoFileExists(t, filepath.Join(f.destinations[0], "emptied/lane/only"))
	require.NoDirExists(t, filepath.Join(f.destinations[0], "taken"))
}

func TestPrivateDirectoryReachesTheCopyIfAllItsFilesAreAnotherPrograms(t *testing.T) {
	f := newSingleDestinationFixture(t)
	f.writeSourceKeys("adopted/only", "differing/only", "later/only")
	require.NoError(t, os.CopyFS(f.destinations[0], os.DirFS(f.source)))
	f.editCopy("differing/only", "other")
	for _, directories := range [][]string{{"adopted", "differing"}, {"later"}} {
		for _, directory := range directories {
			require.NoError(t, os.Chmod(filepath.Join(f.source, directory), 0o700))
		}
		f.runCopy(0, "--max-cost", "1", "--existing", "skip")
		for _, directory := range directories {
			requirePermissions(t, 0o700, f.destinations[0], directory)
		}
	}
}

func TestJobFromACopyRestrictsOnlyTheDirectoriesOfItsOwnFiles(t *testing.T) {
	for _, flags := range [][]string{{"--existing", "update"}, {"--existing", "skip"}, {"--min-age", "1h"}} {
		t.Run(flags[1], func(t *testing.T) {
			f := newFixture(t)
			f.writeSourceKeys("lane/only")
			original, copied := f.copyOriginals()
			third := formatLocation(f.destinations[1])
			f.copyLocations(0, copied, third)
			require.NoError(t, os.Chmod(filepath.Join(f.destinations[0], "lane"), 0o700))
			for range 2 { // The second job finds the receipts of the first.
				f.copyLocations(0, append([]string{copied, original}, flags...)...)
				requirePermissions(t, 0o755, f.source, "lane")
			}
			f.editCopy("lane/only", "edited")
			f.copyLocations(0, append([]string{copied, third}, flags...)...)
			requirePermissions(t, 0o700, f.destinations[1], "lane")
		})
	}
}
