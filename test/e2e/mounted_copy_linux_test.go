package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (f *fixture) bindDirectory(directory, mountPoint string) {
	require.NoError(f.t, os.MkdirAll(mountPoint, 0o755))
	require.NoError(f.t, syscall.Mount(directory, mountPoint, "", syscall.MS_BIND, ""))
	f.t.Cleanup(func() { require.NoError(f.t, syscall.Unmount(mountPoint, syscall.MNT_DETACH)) })
}

// exportDirectory moves directory out of its parent, and returns the mount point of a share of it.
func (f *fixture) exportDirectory(directory string) string {
	exported := filepath.Join(f.t.TempDir(), filepath.Base(directory))
	require.NoError(f.t, os.Rename(directory, exported))
	f.mountShare(exported, &faultyShare{})
	return exported
}

func TestSwappedJobFromABindMountOfAPartOfACopyKeepsTheOriginals(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		parent := t.TempDir()
		require.NoError(t, os.MkdirAll(f.destinations[0]+"/run", 0o755))
		f.bindDirectory(f.destinations[0]+"/run", parent+"/run")
		original, _ := f.copyOriginals()
		f.writeSourceFile("run/first", []byte("new"))
		f.editCopy("run/first", "a later edit")
		f.editCopy("run/second", "edited copy")

		job := f.copyLocations(1, sourceRegion+"="+parent+"/run", original+"/run")
		require.Regexp(t, "^1 of 3 objects failed.*conflicting edit", job.Reason)
		requireContent(t, "edited copy", f.source, "run/second")
		f.copyLocations(1, sourceRegion+"="+parent, original)
		requireContent(t, "new", f.source, "run/first")
	})
}

func TestSwappedJobFromAShareOfAPartOfACopyKeepsTheOriginals(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		original, _ := f.copyOriginals()
		share := f.exportDirectory(f.destinations[0] + "/run")
		linkParent := t.TempDir()
		require.NoError(t, os.Symlink(share, linkParent+"/run"))
		f.writeSourceFile("run/first", []byte("new"))
		swapped := []string{sourceRegion + "=" + share, original + "/run"}
		for _, arguments := range [][]string{
			swapped,
			{sourceRegion + "=" + filepath.Dir(share), original, "--include", "/run/**"},
			{sourceRegion + "=" + linkParent, original, "--copy-links"},
		} {
			require.Regexp(t, "^1 of 3 objects failed.*--existing revert", f.copyLocations(1, arguments...).Reason)
			requireContent(t, "new", f.source, "run/first")
		}

		f.copyLocations(1, append(swapped, sourceRegion+"="+f.destinations[1])...)
		requireContent(t, "new", f.source, "run/first")
		f.copyLocations(0, append(swapped, "--existing", "revert")...)
		requireContent(t, "old", f.source, "run/first")
	})
}

func TestEditedCopyOnAShareIsCopiedBack(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.mountShare(f.destinations[0], &faultyShare{})
		original, copied := f.copyOriginals()
		f.editCopy("run/first", "edited")
		require.NoError(t, os.Chtimes(f.destinations[0]+"/run/first", time.Time{}, time.Unix(1_600_000_000, 0)))
		f.copyLocations(0, copied, original)
		requireContent(t, "edited", f.source, "run/first")
	})
}

func TestJobFromAShareUpdatesRepairsAndDeletesItsCopies(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.destinations = f.destinations[:1]
		f.mountShare(f.source, &faultyShare{})
		require.NoError(t, os.MkdirAll(f.destinations[0], 0o755))
		f.editCopy("seeded", "outdated")
		require.NoError(t, os.Chtimes(f.destinations[0]+"/seeded", time.Time{}, time.Unix(1_600_000_000, 0)))
		f.writeSourceFile("seeded", []byte("current"))
		original, copied := f.copyOriginals()
		requireContent(t, "current", f.destinations[0], "seeded")

		f.editCopy("run/first", "damaged")
		require.NoError(t, os.Remove(f.source+"/seeded"))
		f.copyLocations(0, original, copied, "--delete")
		requireContent(t, "old", f.destinations[0], "run/first")
		require.NoFileExists(t, f.destinations[0]+"/seeded")

		require.NoError(t, os.RemoveAll(f.destinations[0]+"/.hopcopy/receipts"))
		f.writeSourceFile("run/second", []byte("updated"))
		f.copyLocations(0, original, copied)
		requireContent(t, "updated", f.destinations[0], "run/second")
	})
}

func TestJobFromAShareTreatsWhatItHasAdoptedAsADelivery(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.destinations = f.destinations[:1]
		f.mountShare(f.source, &faultyShare{})
		require.NoError(t, os.MkdirAll(f.destinations[0], 0o755))
		for _, key := range []string{"replaced", "damaged"} {
			f.writeSourceFile(key, []byte("seeded"))
			f.editCopy(key, "seeded")
		}
		f.runCopy(0, "--max-cost", "1")
		f.writeSourceFile("replaced", []byte("updated"))
		f.editCopy("damaged", "damaged")
		f.runCopy(0, "--max-cost", "1")
		requireContent(t, "seeded", f.destinations[0], "damaged")

		require.NoError(t, os.Remove(f.source+"/replaced"))
		f.runCopy(0, "--max-cost", "1", "--delete")
		require.NoFileExists(t, f.destinations[0]+"/replaced")
	})
}

func TestNewerForeignObjectFailsAKeyOfAShareOnlyAtItsDestination(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.writeSourceKeys("key")
		require.NoError(t, os.Chtimes(f.source+"/key", time.Time{}, time.Unix(1_600_000_000, 0)))
		f.mountShare(f.source, &faultyShare{})
		require.NoError(t, os.MkdirAll(f.destinations[0], 0o755))
		f.editCopy("key", "foreign")
		f.startCluster()
		job := f.runCopy(1, "--max-cost", "1")
		require.Contains(t, job.Reason, "--existing revert")
		require.Equal(t, map[string]string{"key": "failed"}, f.getStatuses(job, 0))
		require.Equal(t, map[string]string{"key": "copied"}, f.getStatuses(job, 1))
		requireContent(t, "foreign", f.destinations[0], "key")
	})
}

func TestKeyThatFailsInTheListingAndInItsTaskIsCountedOnce(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.writeSourceKeys("key")
		require.NoError(t, os.Chtimes(f.source+"/key", time.Time{}, time.Unix(1_600_000_000, 0)))
		f.mountShare(f.source, &faultyShare{})
		require.NoError(t, os.MkdirAll(f.destinations[0], 0o755))
		f.editCopy("key", "foreign")
		require.NoError(t, os.MkdirAll(f.destinations[1]+"/key/child", 0o755))
		f.startCluster()
		job := f.runCopy(1, "--max-cost", "1")
		require.EqualValues(t, 1, job.ObjectsFailed)
		for index, expected := range []string{"--existing revert", "the key is a directory"} {
			require.Contains(t, f.readOutput(0, "job", "report", job.ID, "--destination", destinationRegions[index]), expected)
		}
	})
}
