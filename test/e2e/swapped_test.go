package e2e

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/test/harness"
)

// formatLocation returns the argument for a directory in the source's region.
func formatLocation(directory string) string { return sourceRegion + "=" + directory }

// copyOriginals copies three files with the content "old", and returns both locations.
func (f *fixture) copyOriginals() (original, copied string) {
	for _, key := range []string{"run/first", "run/second", "run/third"} {
		f.writeSourceFile(key, []byte("old"))
	}
	original, copied = formatLocation(f.source), formatLocation(f.destinations[0])
	f.StartCluster()
	f.copyLocations(0, original, copied)
	return original, copied
}

func (f *fixture) editCopy(key, content string) {
	require.NoError(f.T, os.WriteFile(filepath.Join(f.destinations[0], key), []byte(content), 0o644))
}

func (f *fixture) renameSource() {
	require.NoError(f.T, os.Rename(f.source, f.source+"-renamed"))
	f.source += "-renamed"
}

func (f *fixture) listReceiptFiles(directory string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, ".hopcopy/receipts/*/*"))
	require.NoError(f.T, err)
	require.NotEmpty(f.T, paths)
	return paths
}

// removeSourceIDs makes the receipts in directory decode like those of release c4617ce.
func (f *fixture) removeSourceIDs(directory string) {
	for _, path := range f.listReceiptFiles(directory) {
		content, err := os.ReadFile(path)
		require.NoError(f.T, err)
		receipts, err := receipt.Decode(content)
		require.NoError(f.T, err)
		for i := range receipts {
			receipts[i].SourceID = ""
			receipts[i].UnixSeconds = 0
			receipts[i].Flags = 0
		}
		require.NoError(f.T, os.WriteFile(path, receipt.Encode(receipts), 0))
	}
}

// describeEntries returns the mode and inode of directory and of its entries, and the time and content of each file.
func (f *fixture) describeEntries(directory string) map[string]string {
	descriptions := map[string]string{}
	require.NoError(f.T, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		} else if info.Name() == store.MetadataDirectory {
			return filepath.SkipDir
		}
		descriptions[path] = fmt.Sprint(info.Mode(), info.Sys().(*syscall.Stat_t).Ino)
		if info.IsDir() {
			return nil
		}
		content, err := os.ReadFile(path)
		descriptions[path] += fmt.Sprintf(" %v %s", info.ModTime(), content)
		return err
	}))
	return descriptions
}

// A swap is one way to give the copy of the directory "run" as a job's source, and its origin as the destination.
type swap struct {
	// prepare follows the forward job and all edits. It returns the arguments of the swapped job.
	prepare func(f *fixture) []string
	// forwardRoot is "/run" if only that directory is copied, and otherwise empty.
	forwardRoot string
	// isMoved means that prepare calls moveCopy, so that no metadata directory is above the source.
	isMoved bool
}

func (f *fixture) swapRoots() []string {
	return []string{formatLocation(f.destinations[0]), formatLocation(f.source)}
}

func (f *fixture) getExportPath() string {
	return filepath.Join(filepath.Dir(f.source), "exported/run")
}

// moveCopy moves the copy of "run" to getExportPath.
func (f *fixture) moveCopy() {
	require.NoError(f.T, os.Mkdir(filepath.Dir(f.getExportPath()), 0o755))
	require.NoError(f.T, os.Rename(f.destinations[0]+"/run", f.getExportPath()))
}

// linkDirectory returns a new directory whose entry "run" is a symbolic link to target.
func (f *fixture) linkDirectory(target string) string {
	parent := f.T.TempDir()
	require.NoError(f.T, os.Symlink(target, parent+"/run"))
	return parent
}

// checkSwappedJobs requires that swapped jobs restore the lost files of the origin, and change nothing else in it.
func (f *fixture) checkSwappedJobs(s swap) {
	t := f.T
	// A listing reaches "-lost" before ".hopcopy".
	for _, name := range []string{"-lost", "DONE", "equal", "private", "same-size", "other-size", "edited-copy",
		"both-edited", "removed-copy"} {
		f.writeSourceFile("run/"+name, []byte("old"))
	}
	require.NoError(t, os.MkdirAll(f.destinations[0], 0o755))
	f.StartCluster()
	f.copyLocations(0, formatLocation(f.source+s.forwardRoot), formatLocation(f.destinations[0]+s.forwardRoot))

	f.writeSourceFile("run/same-size", []byte("new"))
	f.writeSourceFile("run/other-size", []byte("newer"))
	f.writeSourceFile("run/both-edited", []byte("new"))
	f.editCopy("run/both-edited", "a later edit")
	f.editCopy("run/edited-copy", "edited")
	require.NoError(t, os.Chmod(f.destinations[0]+"/run/same-size", 0o664))
	require.NoError(t, os.Chmod(f.source+"/run/private", 0o600))
	require.NoError(t, os.Remove(f.source+"/run/-lost"))
	require.NoError(t, os.Remove(f.destinations[0]+"/run/removed-copy"))
	arguments := s.prepare(f)
	copyPath := f.destinations[0] + "/run"
	if s.isMoved {
		copyPath = f.getExportPath()
	} else {
		require.NoError(t, os.Chmod(f.source+"/run", 0o700))
		arguments = append(arguments, "--publish-last", "DONE")
	}

	originals := f.describeEntries(f.source + "/run")
	job := f.copyLocations(1, arguments...)
	require.Regexp(t, `^4 of \d+ objects failed.*--existing replace`, job.Reason)
	requireContent(t, "old", f.source, "run/-lost")
	restored := f.describeEntries(f.source + "/run")
	maps.Copy(originals, f.describeEntries(f.source+"/run/-lost"))
	require.Equal(t, originals, restored)

	expectedReason := "^4 of "
	require.NoError(t, os.Remove(copyPath+"/equal"))
	if !s.isMoved { // Otherwise the source is an ordinary one, which updates and deletes what it has delivered.
		require.NoError(t, os.Remove(copyPath+"/-lost"))
		require.NoError(t, os.WriteFile(copyPath+"/private", []byte("bad"), 0))
		expectedReason = "^5 of "
	}
	require.Regexp(t, expectedReason, f.copyLocations(1, slices.Concat(arguments, []string{"--delete"})...).Reason)
	require.Equal(t, originals, f.describeEntries(f.source+"/run"))

	f.copyLocations(0, append(arguments, "--existing", "replace")...)
	requireContent(t, "old", f.source, "run/same-size")
	requireContent(t, "edited", f.source, "run/edited-copy")
}

func TestSwappedJobsKeepTheOriginals(t *testing.T) {
	swapAfter := func(change func(f *fixture)) swap {
		return swap{prepare: func(f *fixture) []string {
			change(f)
			return f.swapRoots()
		}}
	}
	for name, s := range map[string]swap{
		"same locations":      {prepare: (*fixture).swapRoots},
		"parent of the copy":  {prepare: (*fixture).swapRoots, forwardRoot: "/run"},
		"renamed origin":      swapAfter((*fixture).renameSource),
		"receipts of c4617ce": swapAfter(func(f *fixture) { f.removeSourceIDs(f.destinations[0]) }),
		"lost receipts": swapAfter(func(f *fixture) {
			require.NoError(f.T, os.RemoveAll(f.destinations[0]+"/.hopcopy/receipts"))
		}),
		"corrupt receipts": swapAfter(func(f *fixture) {
			require.NoError(f.T, os.Truncate(f.listReceiptFiles(f.destinations[0])[0], 20))
		}),
		"copy restored from its backup": swapAfter(func(f *fixture) {
			f.copyLocations(0, formatLocation(f.destinations[0]), formatLocation(f.destinations[1]))
			require.NoError(f.T, os.Remove(f.destinations[0]+"/run/equal"))
			f.copyLocations(0, formatLocation(f.destinations[1]), formatLocation(f.destinations[0]))
			f.renameSource()
		}),
		"other region": {prepare: func(f *fixture) []string {
			return []string{formatLocation(f.destinations[0]), destinationRegions[0] + "=" + f.source}
		}},
		"subdirectory": {prepare: func(f *fixture) []string {
			return []string{formatLocation(f.destinations[0] + "/run"), formatLocation(f.source + "/run")}
		}},
		"followed link": {prepare: func(f *fixture) []string {
			return []string{formatLocation(f.linkDirectory(f.destinations[0] + "/run")), formatLocation(f.source), "--copy-links"}
		}},
		"without the metadata directory": {isMoved: true, prepare: func(f *fixture) []string {
			f.moveCopy()
			return []string{formatLocation(f.getExportPath()), formatLocation(f.source + "/run")}
		}},
	} {
		t.Run(name, func(t *testing.T) { newFixture(t).checkSwappedJobs(s) })
	}
}

func TestSwappedJobsFromABucketKeepTheOriginals(t *testing.T) {
	f := newFixture(t)
	server, _ := f.startBucketServer("s3", "source")
	f.writeRemotes(server.FormatRemoteSection("partner"))
	original, copied := formatLocation(f.source), "partner:data/copy"
	for _, key := range []string{"equal", "lost", "same-size", "other-size"} {
		f.writeSourceFile(key, []byte("old"))
	}
	f.StartCluster()
	f.copyLocations(0, original, copied)
	f.writeSourceFile("same-size", []byte("new"))
	f.writeSourceFile("other-size", []byte("newer"))
	require.NoError(t, os.Remove(filepath.Join(f.source, "lost")))

	require.Regexp(t, "^2 of 4 objects failed.*--existing replace", f.copyLocations(1, copied, original).Reason)
	requireContent(t, "new", f.source, "same-size")
	requireContent(t, "newer", f.source, "other-size")
	requireContent(t, "old", f.source, "lost")

	f.copyLocations(0, original, copied)
	f.writeSourceFile("same-size", []byte("bad"))
	f.copyLocations(0, copied, original, "--existing", "replace")
	requireContent(t, "new", f.source, "same-size")
}

func TestSwappedJobsKeepTheOriginalsOfBothSourcesOfACopy(t *testing.T) {
	f := newFixture(t)
	f.writeSourceFile("shared", []byte("first source"))
	first, merged := f.copyOriginals()
	firstDirectory := f.source
	f.source = f.destinations[1]
	second := formatLocation(f.source)
	f.writeSourceKeys("second/kept")
	f.writeSourceFile("shared", []byte("second source"))
	f.copyLocations(1, second, merged)
	requireContent(t, "first source", f.destinations[0], "shared")
	f.copyLocations(0, second, merged, "--existing", "replace")
	f.copyLocations(1, merged, first)
	requireContent(t, "first source", firstDirectory, "shared")

	f.copyLocations(0, merged, second)
	require.NoError(t, os.Remove(filepath.Join(f.destinations[0], "second/kept")))
	f.copyLocations(0, merged, second, "--delete")
	require.FileExists(t, filepath.Join(f.source, "second/kept"))
}

func TestSwappedJobKeepsAnOriginalThatHasItsFirstContentAgain(t *testing.T) {
	f := newFixture(t)
	original, copied := f.copyOriginals()
	f.editCopy("run/first", "rejected")
	f.copyLocations(0, copied, original, "--existing", "replace")
	f.writeSourceFile("run/first", []byte("old"))
	f.copyLocations(1, copied, original)
	f.editCopy("run/first", "edited again")
	f.copyLocations(1, copied, original)
	requireContent(t, "old", f.source, "run/first")
}

func TestSwappedJobUpdatesWhatItWroteWithoutWideningItsMode(t *testing.T) {
	f := newFixture(t)
	original, copied := f.copyOriginals()
	f.editCopy("run/created", "created")
	f.copyLocations(0, copied, original)
	require.NoError(t, os.Chmod(f.source+"/run/created", 0o600))
	require.NoError(t, os.Chmod(f.source+"/run", 0o700))
	for _, content := range []string{"created", "edited"} {
		f.editCopy("run/created", content)
		f.copyLocations(0, copied, original)
		requireContent(t, content, f.source, "run/created")
		requirePermissions(t, 0o600, f.source, "run/created")
		requirePermissions(t, 0o700, f.source, "run")
	}
	f.writeSourceFile("run/created", []byte("newest"))
	require.Regexp(t, "^1 of 4 objects failed", f.copyLocations(1, copied, original).Reason)
	requireContent(t, "newest", f.source, "run/created")
}

func TestSwappedJobWithdrawsNoSentinelOfTheOrigin(t *testing.T) {
	f := newFixture(t)
	f.writeSourceFile("run/DONE", []byte("old"))
	original, copied := f.copyOriginals()
	for existing, expectedExitCode := range map[string]int{"update": 1, "skip": 0, "fail": 1} {
		f.writeSourceFile("run/first", []byte("new"))
		require.NoError(t, os.RemoveAll(filepath.Join(f.source, "run/second")))
		f.copyLocations(expectedExitCode, copied, original, "--publish-last", "DONE", "--existing", existing)
		requireContent(t, "old", f.source, "run/DONE")
	}
	require.NoError(t, os.Remove(filepath.Join(f.source, "run/first")))
	f.copyLocations(0, copied, original, "--publish-last", "DONE")
	requireContent(t, "old", f.source, "run/DONE")
	f.editCopy("run/DONE", "bad")
	f.copyLocations(1, copied, original, "--publish-last", "DONE")
	requireContent(t, "old", f.source, "run/DONE")

	f.writeSourceFile("run/DONE", []byte("edited"))
	require.NoError(t, os.Remove(filepath.Join(f.source, "run/first")))
	f.copyLocations(1, copied, original, "--publish-last", "DONE")
	requireContent(t, "edited", f.source, "run/DONE")
}

func TestRestoredMultipartObjectIsNotDeleted(t *testing.T) {
	f := newFixture(t)
	path := f.writeSourceFile("large", generateObjects()["large"])
	original, copied := f.copyOriginals()
	require.NoError(t, os.Remove(path))
	f.copyLocations(0, copied, original)
	require.NoError(t, os.Remove(filepath.Join(f.destinations[0], "large")))
	f.copyLocations(0, copied, original, "--delete")
	require.FileExists(t, path)
}

func TestContinuedRestoreKeepsOriginalsWrittenDuringItsPause(t *testing.T) {
	f := newFixture(t)
	f.destinations = f.destinations[:1]
	f.writeSamples(30, 1_000_000)
	f.writeSourceFile("z-large", generateObjects()["large"])
	f.runCopy(0, "--max-cost", "1")
	require.NoError(t, os.RemoveAll(f.CLI.StateDirectory)) // startCopy expects a cluster without jobs.
	origin := f.source
	f.source, f.destinations = f.destinations[0], []string{origin}
	require.NoError(t, os.RemoveAll(origin))
	f.startSlowCluster()
	process, job := f.startCopy("--max-cost", "1")
	f.RunCommand("job", "pause", job.ID)
	f.WaitForJob(process, harness.ExitPaused)
	statuses := f.getStatuses(job, 0)
	for key := range statuses {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(origin, key)), 0o755))
		f.editCopy(key, "new work")
	}
	f.RunJobCommand(1, "job", "resume", job.ID)
	for key := range statuses {
		requireContent(t, "new work", origin, key)
	}
}
