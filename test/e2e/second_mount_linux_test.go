package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
)

func TestLocationsThatOverlapThroughABindMountFailTheJob(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.writeSourceKeys("run/lane/x", "run/lane/lane/x", "other/y")
		volume := f.source
		mirror := t.TempDir()
		f.StartCluster()
		for _, layout := range []struct{ mounted, source, destination string }{
			{volume, volume + "/run/lane", mirror + "/run"},
			{volume, volume + "/run", mirror + "/run"},
			{volume, volume + "/run", mirror + "/run/new/copy"},
			{volume + "/run/lane", volume + "/run", mirror},
			{volume + "/run/lane", mirror, volume + "/run"},
		} {
			require.NoError(t, syscall.Mount(layout.mounted, mirror, "", syscall.MS_BIND, ""))
			f.source = layout.source
			f.destinations = []string{layout.destination}
			require.Contains(t, f.runCopy(1, "--max-cost", "1").Reason, "another mount", layout)
			require.NoError(t, syscall.Unmount(mirror, syscall.MNT_DETACH))
			for _, name := range []string{"run/x", "run/new", "run/" + store.MetadataDirectory} {
				_, err := os.Lstat(filepath.Join(volume, name))
				require.ErrorIs(t, err, os.ErrNotExist, layout)
			}
		}

		require.NoError(t, syscall.Mount(volume, mirror, "", syscall.MS_BIND, ""))
		f.source = volume + "/run"
		f.destinations = []string{volume + "/copy", mirror + "/copy/inner"}
		require.Contains(t, f.runCopy(1, "--max-cost", "1").Reason, "another mount")
		f.destinations = []string{mirror + "/run-copy"}
		f.requireDone(f.runCopy(0, "--max-cost", "1"))
		require.NoError(t, syscall.Unmount(mirror, syscall.MNT_DETACH))
	})
}

func TestDestinationThatIsMountedInsideTheSourceFailsTheJob(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		volume := t.TempDir()
		require.NoError(t, os.MkdirAll(volume+"/copy/lane", 0o755))
		require.NoError(t, os.MkdirAll(volume+"/unrelated", 0o755))
		f.destinations = []string{volume + "/copy"}
		f.writeSourceKeys("lane/x")
		mountPoint := filepath.Join(f.source, "previous")
		require.NoError(t, os.Mkdir(mountPoint, 0o755))
		f.StartCluster()
		for _, mounted := range []string{volume + "/copy/lane", volume} {
			require.NoError(t, syscall.Mount(mounted, mountPoint, "", syscall.MS_BIND, ""))
			require.Contains(t, f.runCopy(1, "--max-cost", "1").Reason, "another mount", mounted)
			require.NoError(t, syscall.Unmount(mountPoint, syscall.MNT_DETACH))
			require.NoFileExists(t, volume+"/copy/lane/x")
		}
		require.NoError(t, syscall.Mount(volume+"/unrelated", mountPoint, "", syscall.MS_BIND, ""))
		f.runCopy(0, "--max-cost", "1")
		require.NoError(t, syscall.Unmount(mountPoint, syscall.MNT_DETACH))
	})
}

func TestSourceThatAShareAlsoServesAsTheDestinationIsNotChanged(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.writeSourceFile("lane/x", []byte("outer"))
		f.writeSourceFile("lane/lane/x", []byte("inner"))
		share := f.source
		f.mountShare(share, &faultyShare{})
		f.StartCluster()
		for source, destination := range map[string]string{"-backing/lane": "", "-backing": "/lane"} {
			f.source = share + source
			f.destinations = []string{share + destination}
			require.Contains(t, f.runCopy(1, "--max-cost", "1").Reason, "which is a destination of this job")
			content, err := os.ReadFile(share + "-backing/lane/x")
			require.NoError(t, err)
			require.Equal(t, "outer", string(content))
			require.NoFileExists(t, share+"-backing/x")
		}
	})
}

func TestNewDestinationInsideTheSourceFailsTheJobThroughAShare(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.writeSourceKeys("key.bam", "lane/key.bam")
		share := f.source
		f.mountShare(share, &faultyShare{})
		f.StartCluster()
		for _, suffixes := range [][2]string{{"-backing", "/new/copy"}, {"", "-backing/lane/new"}} {
			f.source = share + suffixes[0]
			f.destinations = []string{share + suffixes[1]}
			require.Contains(t, f.runCopy(1, "--max-cost", "1", "--include", "*.bam").Reason, "is a destination of this job")
			require.NoDirExists(t, share+"/new")
			require.NoDirExists(t, share+"/lane/new")
		}
		f.runCopy(0, "--max-cost", "1", "--exclude", "/lane/new/**")
	})
}

func TestShareOfASubdirectoryOfTheDestinationIsNotChanged(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.destinations = f.destinations[:1]
		parent := f.source
		share := parent + "/share"
		f.serveShare(f.destinations[0]+"/lane", share, &faultyShare{})
		f.writeSourceFile("share/x", []byte("outer"))
		require.NoError(t, os.Chtimes(share+"/x", time.Time{}, time.Unix(1_600_000_000, 0)))
		f.writeSourceFile("share/lane/x", []byte("inner"))
		f.writeSourceFile("lane/x", []byte("beside"))
		f.StartCluster()
		for _, f.source = range []string{share, parent} {
			require.Contains(t, f.runCopy(1, "--max-cost", "1").Reason, "is a subdirectory of destination")
			requireContent(t, "outer", share, "x")
			paths, err := filepath.Glob(share + "/*")
			require.NoError(t, err)
			require.Equal(t, []string{share + "/lane", share + "/x"}, paths)
		}
	})
}

func TestEarlierCopyInASubdirectoryOfTheDestinationIsNotTakenForTheSource(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.writeSourceKeys("key", "lane/other")
		f.mountShare(f.source, &faultyShare{})
		destination := f.destinations[0]
		f.StartCluster()
		for _, subdirectory := range []string{"/lane", ""} {
			f.destinations = []string{destination + subdirectory}
			f.runCopy(0, "--max-cost", "1")
		}
		probes, err := filepath.Glob(destination + "/lane/.hopcopy-*")
		require.NoError(t, err)
		require.Empty(t, probes)
	})
}

// The share is a subdirectory of the destination, so a job that examines it fails.
func TestOverlapCheckDoesNotExamineAnUnselectedShare(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.destinations = f.destinations[:1]
		f.serveShare(f.destinations[0]+"/lane", f.source+"/share", &faultyShare{})
		f.writeSourceKeys("share/archived", "lane/first", "lane/second")
		listPath := filepath.Join(t.TempDir(), "list")
		require.NoError(t, os.WriteFile(listPath, []byte("lane/first\n"), 0o644))
		f.StartCluster()
		f.runCopy(0, "--max-cost", "1", "--files-from", listPath)
		f.runCopy(0, "--max-cost", "1", "--include", "/lane/")
		require.FileExists(t, f.destinations[0]+"/lane/second")
	})
}
