package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func (f *fixture) bindDirectory(directory, mountPoint string) {
	require.NoError(f.T, os.MkdirAll(mountPoint, 0o755))
	require.NoError(f.T, syscall.Mount(directory, mountPoint, "", syscall.MS_BIND, ""))
	f.T.Cleanup(func() { require.NoError(f.T, syscall.Unmount(mountPoint, syscall.MNT_DETACH)) })
}

func TestSwappedJobsFromAMountOfAPartOfACopyKeepTheOriginals(t *testing.T) {
	bindCopy := func(f *fixture) (parent string) {
		parent = f.T.TempDir()
		f.bindDirectory(f.destinations[0]+"/run", parent+"/run")
		return parent
	}
	shareCopy := func(f *fixture) (mountPoint string) {
		f.moveCopy()
		f.mountShare(f.getExportPath(), &faultyShare{})
		return f.getExportPath()
	}
	for name, s := range map[string]swap{
		"bind_mount": {prepare: func(f *fixture) []string {
			return []string{formatLocation(bindCopy(f) + "/run"), formatLocation(f.source + "/run")}
		}},
		"parent_of_a_bind_mount": {prepare: func(f *fixture) []string {
			return []string{formatLocation(bindCopy(f)), formatLocation(f.source)}
		}},
		"share": {isMoved: true, prepare: func(f *fixture) []string {
			return []string{formatLocation(shareCopy(f)), formatLocation(f.source + "/run"), formatLocation(f.destinations[1])}
		}},
		"parent_of_a_share": {isMoved: true, prepare: func(f *fixture) []string {
			return []string{formatLocation(filepath.Dir(shareCopy(f))), formatLocation(f.source), "--include", "/run/**"}
		}},
		"link_to_a_share": {isMoved: true, prepare: func(f *fixture) []string {
			return []string{formatLocation(f.linkDirectory(shareCopy(f))), formatLocation(f.source), "--copy-links"}
		}},
	} {
		t.Run(name, func(t *testing.T) { runInUserNamespace(t, 0, func(f *fixture) { f.checkSwappedJobs(s) }) })
	}
}

func TestJobFromAShareUpdatesAndDeletesLikeAnyOther(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.mountShare(f.source, &faultyShare{})
		require.NoError(t, os.MkdirAll(f.destinations[0], 0o755))
		f.writeSourceFile("adopted", []byte("seeded"))
		f.editCopy("adopted", "seeded")
		original, copied := f.copyOriginals()

		f.writeSourceFile("adopted", []byte("updated"))
		f.writeSourceFile("run/second", []byte("updated"))
		require.NoError(t, os.Remove(f.source+"/run/third"))
		f.copyLocations(0, original, copied, "--delete")
		requireContent(t, "updated", f.destinations[0], "adopted")
		requireContent(t, "updated", f.destinations[0], "run/second")
		require.NoFileExists(t, f.destinations[0]+"/run/third")

		f.editCopy("run/first", "edited")
		require.NoError(t, os.Remove(f.source+"/adopted"))
		require.Regexp(t, "^1 of 2 objects failed", f.copyLocations(1, original, copied, "--delete").Reason)
		requireContent(t, "edited", f.destinations[0], "run/first")
		require.NoFileExists(t, f.destinations[0]+"/adopted")
	})
}
