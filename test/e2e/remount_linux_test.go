package e2e

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/local"
	"github.com/hopcopy/hopcopy/internal/store/retry"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
)

// removableMount is a bind mount of backing at point.
type removableMount struct {
	t              *testing.T
	backing, point string
}

// moveBehindMount replaces the directory at point, which is created if needed, with a mount of it.
func (f *fixture) moveBehindMount(point string) removableMount {
	m := removableMount{f.T, filepath.Join(f.T.TempDir(), "backing"), point}
	require.NoError(f.T, os.MkdirAll(point, 0o755))
	require.NoError(f.T, os.Rename(point, m.backing))
	f.bindDirectory(m.backing, point)
	return m
}

func (m removableMount) attach() {
	require.NoError(m.t, syscall.Mount(m.backing, m.point, "", syscall.MS_BIND, ""))
}

func (m removableMount) detach() { require.NoError(m.t, syscall.Unmount(m.point, syscall.MNT_DETACH)) }

func (m removableMount) requireEmptyPoint() {
	entries, err := os.ReadDir(m.point)
	require.NoError(m.t, err)
	require.Empty(m.t, entries)
}

// openPinnedStore opens root as a gateway does, but without retries.
func (f *fixture) openPinnedStore(root string) *local.Store { return f.openStore(root, false) }

// openLinkedStore is openPinnedStore for a job with --copy-links.
func (f *fixture) openLinkedStore(root string) *local.Store { return f.openStore(root, true) }

func (f *fixture) openStore(root string, followsLinks bool) *local.Store {
	mount, err := local.FindMount(root)
	require.NoError(f.T, err)
	opened, err := local.Open(root, local.SyncFiles)
	require.NoError(f.T, err)
	opened.FollowsLinks = followsLinks
	opened.PinMount(mount)
	return opened
}

// countListedKeys calls afterFirstKey, if it is not nil, during the listing.
func (f *fixture) countListedKeys(source store.Store, afterFirstKey func()) (keyCount int, _ error) {
	for _, err := range source.List(f.Ctx, store.KeyRange{}) {
		if err != nil {
			return keyCount, err
		}
		if keyCount++; keyCount == 1 && afterFirstKey != nil {
			afterFirstKey()
		}
	}
	return keyCount, nil
}

func (f *fixture) requireUnmountError(err error) {
	f.T.Helper()
	require.ErrorContains(f.T, err, "was unmounted")
	require.True(f.T, retry.IsTransient(err), err)
}

func TestListingFailsWhileItsFileSystemIsUnmounted(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		// The listing reads at most 18 batches of 256 keys ahead, so it describes the last keys after the unmount.
		const keyCount = 5000
		for index := range keyCount {
			f.writeSourceFile(fmt.Sprint("share/run/", index), nil)
		}
		mount := f.moveBehindMount(filepath.Join(f.source, "share"))
		for root, key := range map[string]string{f.source: "share/run/0", mount.point: "run/0", mount.point + "/run": "0"} {
			source, unusedSource := f.openPinnedStore(root), f.openPinnedStore(root)
			_, err := f.countListedKeys(source, mount.detach)
			f.requireUnmountError(err)
			_, err = f.countListedKeys(unusedSource, nil)
			f.requireUnmountError(err)
			_, err = source.Stat(f.Ctx, key)
			f.requireUnmountError(err)

			mount.attach()
			listedCount, err := f.countListedKeys(source, nil)
			require.NoError(f.T, err)
			require.Equal(f.T, keyCount, listedCount, root)
		}
	})
}

func TestListingFailsWhileAMountPointIsRemoved(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.writeSourceKeys("kept", "share/first", "media/disk/second")
		for _, relativePath := range []string{"share", "media/disk"} {
			mount := f.moveBehindMount(filepath.Join(f.source, relativePath))
			source := f.openPinnedStore(f.source)
			mount.detach()
			require.NoError(f.T, os.Remove(mount.point))
			_, err := f.countListedKeys(source, nil)
			require.NoError(f.T, os.Mkdir(mount.point, 0o755))
			mount.attach()
			f.requireUnmountError(err)

			keyCount, err := f.countListedKeys(source, nil)
			require.NoError(f.T, err)
			require.Equal(f.T, 3, keyCount, relativePath)
		}
	})
}

func TestListingContinuesWithoutAMountThatIsExcludedOrBelowADestination(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.writeSourceKeys("first", "usb/key", "z")
		mount := f.moveBehindMount(filepath.Join(f.source, "usb"))
		source, destination := f.openPinnedStore(f.source), f.openPinnedStore(f.source)
		source.IsExcluded = func(prefix string) bool { return prefix == "usb/" }
		destination.IsDestination = true
		listKeys := func(listed store.Store, startAfter string) (keys []string) {
			for object, err := range listed.List(f.Ctx, store.KeyRange{StartAfter: startAfter}) {
				require.Equal(f.T, object.Key == "usb/", store.IsObjectError(err), err)
				keys = append(keys, object.Key)
			}
			return keys
		}
		mount.detach()
		for _, listed := range []store.Store{source, destination} {
			require.Equal(f.T, []string{"first", "usb/", "z"}, listKeys(listed, ""))
			require.Equal(f.T, []string{"z"}, listKeys(listed, "usb/a"))
		}
		require.NoError(f.T, os.Remove(mount.point))
		for _, listed := range []store.Store{source, destination} {
			require.Equal(f.T, []string{"first", "z"}, listKeys(listed, ""))
		}
		_, err := destination.Stat(f.Ctx, "usb/key")
		f.requireUnmountError(err)
		require.NoError(f.T, os.Mkdir(mount.point, 0o755))
		mount.attach()
	})
}

// mountDeadShare mounts a FUSE file system without a server, so each access below point fails with ENOTCONN.
func (f *fixture) mountDeadShare(point string) {
	require.NoError(f.T, os.MkdirAll(point, 0o755))
	device, err := syscall.Open("/dev/fuse", syscall.O_RDWR|syscall.O_CLOEXEC, 0)
	if err == nil {
		defer syscall.Close(device)
		err = syscall.Mount("dead", point, "fuse", 0, fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0", device))
	}
	if err != nil {
		f.T.Skip("cannot mount a FUSE file system:", err)
	}
	f.T.Cleanup(func() { require.NoError(f.T, syscall.Unmount(point, syscall.MNT_DETACH)) })
}

func TestJobIgnoresADeadMountThatItExcludes(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.writeSourceKeys("first", "second")
		f.mountDeadShare(filepath.Join(f.source, "nas"))
		f.mountDeadShare(filepath.Join(f.destinations[0], "nas"))
		f.runCopy(0, "--max-cost", "1", "--include", "/first")
		f.requireCopiesExist("first")
		f.runCopy(0, "--max-cost", "1", "--exclude", "/nas/", "--delete")
		f.requireCopiesExist("first", "second")
	})
}

func TestListingFailsWhileALinkedMountPointOrItsParentIsRemoved(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		media := f.T.TempDir()
		mount := f.moveBehindMount(filepath.Join(media, "user/disk"))
		require.NoError(f.T, os.WriteFile(filepath.Join(mount.point, "first"), nil, 0o644))
		require.NoError(f.T, os.Symlink(media, filepath.Join(f.source, "link")))
		for _, removedPath := range []string{mount.point, filepath.Dir(mount.point)} {
			for _, source := range []*local.Store{f.openLinkedStore(f.source), f.openPinnedStore(media)} {
				mount.detach()
				require.NoError(f.T, os.RemoveAll(removedPath))
				_, err := f.countListedKeys(source, nil)
				require.NoError(f.T, os.MkdirAll(mount.point, 0o755))
				mount.attach()
				f.requireUnmountError(err)
				keyCount, err := f.countListedKeys(source, nil)
				require.NoError(f.T, err)
				require.Equal(f.T, 1, keyCount)
			}
		}
	})
}

func TestListingFailsWhileALinkLeadsToADirectoryThatAMissingMountHides(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		mount := f.moveBehindMount(filepath.Join(f.T.TempDir(), "share"))
		target := filepath.Join(mount.point, "runs")
		require.NoError(f.T, os.MkdirAll(filepath.Join(target, "first"), 0o755))
		require.NoError(f.T, os.Symlink(target, filepath.Join(f.source, "link")))
		source := f.openLinkedStore(f.source)
		mount.detach()
		require.NoError(f.T, os.Mkdir(target, 0o755))
		_, err := f.countListedKeys(source, nil)
		mount.attach()
		f.requireUnmountError(err)
		_, err = f.countListedKeys(source, nil)
		require.NoError(f.T, err)
	})
}

func TestListingFailsWhileALinkedMountIsMissing(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		mount := f.moveBehindMount(filepath.Join(f.T.TempDir(), "share"))
		for _, name := range []string{"first", "second"} {
			require.NoError(f.T, os.WriteFile(filepath.Join(mount.point, name), nil, 0o644))
		}
		for _, target := range []string{mount.point, filepath.Dir(mount.point)} {
			root := f.T.TempDir()
			require.NoError(f.T, os.Symlink(target, filepath.Join(root, "link")))
			source := f.openLinkedStore(root)

			mount.detach()
			_, err := f.countListedKeys(source, nil)
			mount.attach()
			f.requireUnmountError(err)
			keyCount, err := f.countListedKeys(source, nil)
			require.NoError(f.T, err)
			require.Equal(f.T, 2, keyCount, target)
		}
	})
}

func TestDeletionKeepsTheCopiesOfAMissingMount(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.writeSourceKeys("kept", "removed", "share/first", "share/run/second")
		mount := f.moveBehindMount(filepath.Join(f.source, "share"))
		emptyMount := f.moveBehindMount(filepath.Join(f.source, "empty"))
		f.requireDone(f.runCopy(0, "--max-cost", "1", "--delete"))
		require.DirExists(f.T, filepath.Join(f.destinations[0], filepath.Base(emptyMount.point)))

		mount.detach()
		require.NoError(f.T, os.Remove(filepath.Join(f.source, "removed")))
		for _, flags := range [][]string{{"--delete"}, {"--delete", "--include", "kept", "--include", "first"}, nil} {
			job := f.runCopy(1, append(flags, "--max-cost", "1")...)
			require.Contains(f.T, job.Reason, "was a mount point", flags)
			require.FileExists(f.T, filepath.Join(f.destinations[0], "share/first"))
			require.FileExists(f.T, filepath.Join(f.destinations[0], "share/run/second"))
		}
		require.NoFileExists(f.T, filepath.Join(f.destinations[0], "removed"))
		f.runCopy(0, "--max-cost", "1", "--delete", "--exclude", "/share/")
		require.FileExists(f.T, filepath.Join(f.destinations[0], "share/first"))

		mount.attach()
		require.NoError(f.T, os.Remove(filepath.Join(mount.point, "first")))
		f.requireDone(f.runCopy(0, "--max-cost", "1", "--delete"))
		require.NoFileExists(f.T, filepath.Join(f.destinations[0], "share/first"))
	})
}

func TestNothingIsWrittenToABareMountPoint(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		mount := f.moveBehindMount(f.destinations[0])
		objects := []store.WholeObject{storetest.NewObject("run/object", []byte("content"))}
		for _, root := range []string{mount.point, mount.point + "/missing/inbox"} {
			target := f.openPinnedStore(root)
			writer, err := target.OpenWriter(f.Ctx, "job", "gateway")
			require.NoError(f.T, err)
			mount.detach()
			_, err = writer.PutObjects(f.Ctx, objects)
			f.requireUnmountError(err)
			_, err = target.ReadMetadata(f.Ctx, "owner.json")
			f.requireUnmountError(err)
			_, err = target.OpenWriter(f.Ctx, "job", "gateway")
			f.requireUnmountError(err)
			f.requireUnmountError(writer.WriteMetadata(f.Ctx, "name", nil))
			f.requireUnmountError(target.FinishJob(f.Ctx, "job"))
			mount.requireEmptyPoint()

			mount.attach()
			_, err = writer.PutObjects(f.Ctx, objects)
			require.NoError(f.T, err)
			require.FileExists(f.T, filepath.Join(root, "run/object"))
			require.NoError(f.T, writer.Close())
		}
	})
}

func TestStoreThatWasOpenedOnABareMountPointRefusesTheMount(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		mount := f.moveBehindMount(f.destinations[0])
		mount.detach()
		target := f.openPinnedStore(mount.point + "/inbox")
		mount.attach()
		_, err := target.OpenWriter(f.Ctx, "job", "gateway")
		require.ErrorIs(f.T, err, store.ErrUnavailable)
		mount.requireEmptyPoint()
	})
}

func TestJobThatIsResumedWithoutItsMountPauses(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.generateSource(4*units.MB, 20)
		resize := f.mountDestination(units.MB) // The full file system pauses the job.
		mount := removableMount{t, f.destinations[1], f.destinations[0]}
		f.bindDirectory(mount.backing, mount.point)
		f.destinations = f.destinations[:1]
		f.StartCluster()
		job := f.runCopy(4, "--max-cost", "1", "--retry-for", "1s")
		resize(0, 100*units.MB)

		mount.detach()
		require.Contains(f.T, f.RunJobCommand(4, "job", "resume", job.ID).Reason, "finds another store")
		mount.requireEmptyPoint()

		mount.attach()
		f.requireDone(f.RunJobCommand(0, "job", "resume", job.ID))
	})
}

func TestJobPausesOnceMoreAfterItsFullDiskIsReplaced(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.generateSource(4*units.MB, 20)
		f.mountDestination(units.MB)
		parent := f.T.TempDir()
		mount := removableMount{t, f.destinations[1], filepath.Join(parent, "disk")}
		f.bindDirectory(mount.backing, mount.point)
		f.destinations = []string{mount.point}
		f.StartCluster()
		job := f.runCopy(4, "--max-cost", "1", "--retry-for", "1s")

		mount.detach()
		defer mount.attach()
		require.Contains(f.T, f.RunJobCommand(4, "job", "resume", job.ID).Reason, "replaced on purpose")
		f.requireDone(f.RunJobCommand(0, "job", "resume", job.ID))
	})
}

func TestJobIgnoresADeadMountBelowItsDestination(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.writeSourceKeys("first", "second")
		f.mountDeadShare(filepath.Join(f.destinations[0], "nas"))
		destination := f.openPinnedStore(f.destinations[0])
		_, err := f.countListedKeys(destination, nil)
		require.True(f.T, retry.IsTransient(err), err)
		destination.IsDestination = true
		_, err = f.countListedKeys(destination, nil)
		require.True(f.T, store.IsObjectError(err), err)
		for object, err := range destination.List(f.Ctx, store.KeyRange{StartAfter: "nas/"}) {
			require.Fail(f.T, "the listing continues after the last key", "key %q, error %v", object.Key, err)
		}
		_, err = destination.Stat(f.Ctx, "nas/key")
		require.True(f.T, retry.IsTransient(err), err)

		f.runCopy(0, "--max-cost", "1", "--delete")
		f.requireCopiesExist("first", "second")
	})
}

func (f *fixture) countMountRecords() (recordCount int) {
	require.NoError(f.T, filepath.WalkDir(f.CLI.StateDirectory, func(path string, _ fs.DirEntry, _ error) error {
		if filepath.Base(filepath.Dir(filepath.Dir(path))) == identity.MountDirectory {
			recordCount++
		}
		return nil
	}))
	return recordCount
}

// An automounter mounts a share when the listing opens it. Here, a dead mount delays the listing until that mount.
func TestMountThatAppearsDuringTheListingMayBeEmpty(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.writeSourceKeys("kept", "share/removed")
		mount := f.moveBehindMount(filepath.Join(f.source, "share"))
		f.runCopy(0, "--max-cost", "1")
		f.removeMatches(f.source, "share/removed")
		mount.detach()
		deadPoint := filepath.Join(f.source, "dead")
		f.mountDeadShare(deadPoint)

		recordCount := f.countMountRecords()
		process := f.StartCommand(f.buildCopyArguments("--max-cost", "1", "--delete")...)
		f.WaitUntil("the listing has recorded the dead mount", func() bool { return f.countMountRecords() > recordCount })
		mount.attach()
		require.NoError(f.T, syscall.Mount(f.T.TempDir(), deadPoint, "", syscall.MS_BIND, ""))
		defer removableMount{t: t, point: deadPoint}.detach()
		f.requireDone(f.WaitForJob(process, 0))
		require.NoFileExists(f.T, filepath.Join(f.destinations[0], "share/removed"))
	})
}

func TestOnlyAMountWithoutEntriesIsAnEmptyMount(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		mount := f.moveBehindMount(filepath.Join(f.source, "share"))
		require.True(f.T, local.IsEmptyMount(mount.point))
		f.writeSourceKeys("share/key")
		require.False(f.T, local.IsEmptyMount(mount.point))
		mount.detach()
		defer mount.attach()
		require.False(f.T, local.IsEmptyMount(mount.point))
	})
}
