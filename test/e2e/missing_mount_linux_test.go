package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/test/harness"
)

// removeMountRecords removes the records of the source's mounts from all stores below root.
func (f *fixture) removeMountRecords(root string) {
	require.NoError(f.T, filepath.WalkDir(root, func(path string, entry fs.DirEntry, _ error) error {
		if entry != nil && entry.IsDir() && entry.Name() == identity.MountDirectory {
			require.NoError(f.T, os.RemoveAll(path))
			return fs.SkipDir
		}
		return nil
	}))
}

func (f *fixture) deleteAndListWarnings(flags ...string) []string {
	arguments := f.buildCopyArguments(append(flags, "--max-cost", "1", "--delete")...)
	return harness.RequireDocument[struct{ Warnings []string }](f, 0, arguments...).Warnings
}

func (f *fixture) requireCopiesExist(keys ...string) {
	f.T.Helper()
	for _, destination := range f.destinations {
		for _, key := range keys {
			require.FileExists(f.T, filepath.Join(destination, key))
		}
	}
}

func TestDeletionKeepsTheCopiesOfAMountWhoseMountPointHasEntriesOrIsRemoved(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		keys := []string{"share/first", "share/run/second", "media/disk/third", "outer/inner/fourth"}
		f.writeSourceKeys(append(keys, "kept", "removed", "outer/removed")...)
		share := f.moveBehindMount(filepath.Join(f.source, "share"))
		disk := f.moveBehindMount(filepath.Join(f.source, "media/disk"))
		f.moveBehindMount(filepath.Join(f.source, "outer"))
		inner := removableMount{t, t.TempDir(), filepath.Join(f.source, "outer/inner")}
		require.NoError(f.T, os.WriteFile(filepath.Join(inner.backing, "fourth"), nil, 0o644))
		f.bindDirectory(inner.backing, inner.point)
		f.requireDone(f.runCopy(0, "--max-cost", "1"))

		for _, mount := range []removableMount{share, disk, inner} {
			mount.detach()
			require.NoError(f.T, os.RemoveAll(mount.point))
		}
		f.writeSourceKeys("share/stray")
		f.removeMatches(f.source, "removed")
		f.removeMatches(f.source, "outer/removed")
		require.Len(f.T, f.deleteAndListWarnings(), 3)
		f.requireCopiesExist(append(keys, "share/stray")...)
		require.NoFileExists(f.T, filepath.Join(f.destinations[0], "removed"))
		require.NoFileExists(f.T, filepath.Join(f.destinations[0], "outer/removed"))

		for _, mount := range []removableMount{share, disk, inner} {
			require.NoError(f.T, os.MkdirAll(mount.point, 0o755))
			mount.attach()
		}
		f.removeMatches(f.source, "share/first")
		require.Empty(f.T, f.deleteAndListWarnings())
		f.requireCopiesExist(keys[1:]...)
		require.NoFileExists(f.T, filepath.Join(f.destinations[0], "share/first"))
	})
}

func TestDestinationsAndTheWorkStoreEachRecordAMount(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.writeSourceKeys("kept", "share/first")
		mount := f.moveBehindMount(filepath.Join(f.source, "share"))
		f.requireDone(f.runCopy(0, "--max-cost", "1"))
		mount.detach()
		defer mount.attach()

		f.removeMountRecords(f.CLI.StateDirectory)
		warnings := f.deleteAndListWarnings()
		require.Len(f.T, warnings, 1)
		require.Contains(f.T, warnings[0], `--delete keeps "share/first"`)
		f.requireCopiesExist("share/first")

		mount.attach()
		f.runCopy(0, "--max-cost", "1")
		mount.detach()
		f.writeSourceKeys("share/stray")
		for _, destination := range f.destinations {
			f.removeMountRecords(destination)
		}
		require.Len(f.T, f.deleteAndListWarnings(), 1)
		f.requireCopiesExist("share/first")
	})
}

func TestDestinationRecordsAMountWhoseCopiesAreUnchanged(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.writeSourceKeys("kept", "share/first")
		mount := f.moveBehindMount(filepath.Join(f.source, "share"))
		f.runCopy(0, "--max-cost", "1")
		f.removeMountRecords(filepath.Dir(f.source))
		f.runCopy(0, "--max-cost", "1")
		f.removeMountRecords(f.CLI.StateDirectory)
		mount.detach()
		defer mount.attach()
		require.Len(f.T, f.deleteAndListWarnings(), 1)
		f.requireCopiesExist("share/first")
	})
}

func TestDeletionKeepsCopiesWithoutAMountRecordUntilTheMountsAreConfirmed(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.writeSourceKeys("kept", "removed", "removed-later", "share/first")
		mount := f.moveBehindMount(filepath.Join(f.source, "share"))
		f.requireDone(f.runCopy(0, "--max-cost", "1"))
		mount.detach()
		f.removeMountRecords(filepath.Dir(f.source))
		f.removeMatches(f.source, "removed")
		f.writeSourceKeys("added")
		warnings := f.deleteAndListWarnings()
		require.Len(f.T, warnings, len(f.destinations))
		require.Regexp(f.T, `^--delete keeps "removed" .* once with --confirm-mounts$`, warnings[0])

		f.removeMatches(f.source, "added")
		statuses := f.getStatuses(f.runCopy(0, "--max-cost", "1", "--delete"), 0)
		require.Equal(f.T, "deleted", statuses["added"], "its job has a record")
		require.Equal(f.T, "removed_at_source", statuses["share/first"])
		f.requireCopiesExist("removed", "share/first")

		mount.attach()
		require.Empty(f.T, f.deleteAndListWarnings("--confirm-mounts"))
		require.NoFileExists(f.T, filepath.Join(f.destinations[0], "removed"))

		mount.detach()
		defer mount.attach()
		f.removeMountRecords(f.CLI.StateDirectory)
		f.removeMatches(f.source, "removed-later")
		warnings = f.deleteAndListWarnings()
		require.Len(f.T, warnings, 1)
		require.Contains(f.T, warnings[0], "which was a mount point")
		f.requireCopiesExist("share/first")
		require.NoFileExists(f.T, filepath.Join(f.destinations[0], "removed-later"))
	})
}

func TestConfirmationOfMountsCoversNeitherADryRunNorAnotherSelection(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.writeSourceKeys("kept", "first", "second", "other/third")
		f.runCopy(0, "--max-cost", "1")
		f.removeMountRecords(filepath.Dir(f.source))
		f.removeMatches(f.source, "first")
		f.removeMatches(f.source, "other/third")
		require.Empty(f.T, f.deleteAndListWarnings("--confirm-mounts", "--dry-run"))
		require.Empty(f.T, f.deleteAndListWarnings("--confirm-mounts", "--exclude", "/other/"))
		f.removeMatches(f.source, "second")
		require.Empty(f.T, f.deleteAndListWarnings("--exclude", "/other/"))
		require.NoFileExists(f.T, filepath.Join(f.destinations[0], "second"))

		require.Len(f.T, f.deleteAndListWarnings(), len(f.destinations))
		f.requireCopiesExist("other/third")
	})
}

func TestDeletionKeepsTheCopiesOfEachReleaseUntilTheMountsAreConfirmed(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, f releasedFixture) {
		f.destinations = []string{filepath.Join(f.archiveRoot, "complete")}
		f.CLI.Flags = []string{"--profile", "testdata/relay"}
		f.CLI.StateDirectory += "-new"
		f.truncateLargeFiles()
		f.removeMatches(f.source, "directory/unchanged")
		warnings := strings.Join(f.deleteAndListWarnings(), "\n")
		if f.commit == "6294ea30" { // Its jobs record their mounts.
			require.NoFileExists(t, filepath.Join(f.destinations[0], "directory/unchanged"))
			return
		}
		f.requireCopiesExist("directory/unchanged")
		f.deleteAndListWarnings("--confirm-mounts")
		if f.commit == "c4617ce" { // Its receipts name no source, so no job deletes their copies.
			f.requireCopiesExist("directory/unchanged")
			return
		}
		require.Contains(t, warnings, `--delete keeps "directory/unchanged"`)
		require.NoFileExists(t, filepath.Join(f.destinations[0], "directory/unchanged"))
	})
}

func TestDeletionKeepsTheCopiesOfAMissingMountThatHoldsTheSource(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		mount := f.moveBehindMount(f.source)
		f.source = filepath.Join(mount.point, "runs")
		f.writeSourceKeys("first", "run/second")
		f.requireDone(f.runCopy(0, "--max-cost", "1"))
		mount.detach()
		defer mount.attach()
		f.writeSourceKeys("stray")
		require.Len(f.T, f.deleteAndListWarnings(), 1)
		f.requireCopiesExist("first", "run/second", "stray")
	})
}

func TestDeletionKeepsTheCopiesOfALinkToAMissingMountThatIsExcluded(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.writeSourceKeys("kept", "nas/first")
		mount := f.moveBehindMount(filepath.Join(f.source, "nas"))
		require.NoError(f.T, os.Symlink("nas", filepath.Join(f.source, "current")))
		flags := []string{"--max-cost", "1", "--copy-links", "--delete", "--exclude", "/nas/"}
		f.runCopy(0, flags...)
		mount.detach()
		defer mount.attach()
		require.Contains(f.T, f.runCopy(1, flags...).Reason, `"current/"`)
		f.requireCopiesExist("current/first")
	})
}

func TestDeletionKeepsTheCopiesOfAMissingLinkedMount(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.writeSourceKeys("kept")
		mount := f.moveBehindMount(filepath.Join(f.T.TempDir(), "share"))
		require.NoError(f.T, os.WriteFile(filepath.Join(mount.point, "first"), nil, 0o644))
		require.NoError(f.T, os.Symlink(mount.point, filepath.Join(f.source, "link")))
		require.NoError(f.T, os.Symlink(filepath.Dir(mount.point), filepath.Join(f.source, "parent")))
		f.runCopy(0, "--max-cost", "1", "--copy-links")
		mount.detach()
		defer mount.attach()
		require.Contains(f.T, f.runCopy(1, "--max-cost", "1", "--copy-links", "--delete").Reason, "was a mount point")
		f.requireCopiesExist("link/first", "parent/share/first")

		f.removeMatches(f.source, "link")
		require.NoError(f.T, os.Remove(mount.point))
		warnings := f.deleteAndListWarnings("--copy-links")
		require.NoError(f.T, os.Mkdir(mount.point, 0o755))
		require.Len(f.T, warnings, 1)
		f.requireCopiesExist("parent/share/first")
		require.NoFileExists(f.T, filepath.Join(f.destinations[0], "link/first"))
	})
}

func TestDeletionReportsTheCopiesThatItKeepsForAMissingMount(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		mount := f.moveBehindMount(f.source)
		f.source = filepath.Join(mount.point, "runs")
		f.writeSourceKeys("kept")
		f.runCopy(0, "--max-cost", "1")
		mount.detach()
		defer mount.attach()
		f.writeSourceKeys("stray")
		job := f.runCopy(0, "--max-cost", "1", "--delete")
		require.Equal(f.T, map[string]string{"kept": "removed_at_source", "stray": "copied"}, f.getStatuses(job, 0))
		f.requireCopiesExist("kept")
	})
}
