package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

func requirePermissions(t *testing.T, expected fs.FileMode, elements ...string) {
	t.Helper()
	info, err := os.Stat(filepath.Join(elements...))
	require.NoError(t, err)
	require.Equal(t, expected, info.Mode().Perm(), info.Name())
}

func TestSwappedJobsKeepTheOriginalsOfAnUnrecognizedOrigin(t *testing.T) {
	for name, hideOrigin := range map[string]func(f *fixture){
		"renamed origin": func(f *fixture) {
			require.NoError(f.t, os.Rename(f.source, f.source+"-renamed"))
			f.source += "-renamed"
		},
		"lost receipts": func(f *fixture) {
			require.NoError(f.t, os.RemoveAll(filepath.Join(f.destinations[0], ".hopcopy/receipts")))
		},
		"corrupt receipts": func(f *fixture) {
			paths, err := filepath.Glob(filepath.Join(f.destinations[0], ".hopcopy/receipts/*/*"))
			require.NoError(f.t, err)
			require.NoError(f.t, os.Truncate(paths[0], 20))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			_, copied := f.copyOriginals()
			hideOrigin(f)
			original := sourceRegion + "=" + f.source
			f.writeSourceFile("run/first", []byte("new"))
			require.NoError(t, os.Remove(filepath.Join(f.source, "run/second")))
			require.Regexp(t, "^1 of 3 objects failed.*--existing revert", f.copyLocations(1, copied, original).Reason)
			requireContent(t, "new", f.source, "run/first")
			requireContent(t, "old", f.source, "run/second")

			require.NoError(t, os.Remove(filepath.Join(f.destinations[0], "run/second")))
			f.writeSourceFile("run/third", []byte("new"))
			require.Regexp(t, "^2 of 2 objects failed", f.copyLocations(1, copied, original, "--delete").Reason)
			requireContent(t, "old", f.source, "run/second")
			requireContent(t, "new", f.source, "run/third")
		})
	}
}

func TestForwardJobRepairsAndDeletesAfterASwapWithAnUnrecognizedOrigin(t *testing.T) {
	f := newFixture(t)
	_, copied := f.copyOriginals()
	require.NoError(t, os.Rename(f.source, f.source+"-renamed"))
	f.source += "-renamed"
	original := sourceRegion + "=" + f.source
	f.copyLocations(0, copied, original)
	f.writeSourceKeys("added/repaired", "added/deleted")
	f.copyLocations(0, original, copied)

	f.editCopy("run/first", "damaged")
	f.editCopy("added/repaired", "damaged")
	require.NoError(t, os.Remove(filepath.Join(f.source, "added/deleted")))
	f.copyLocations(0, original, copied, "--delete")
	requireContent(t, "old", f.destinations[0], "run/first")
	require.NoFileExists(t, filepath.Join(f.destinations[0], "added/deleted"))
}

func TestJobFromTheParentOfCopiesKeepsTheOriginals(t *testing.T) {
	f := newFixture(t)
	f.writeSourceFile("week/edited", []byte("old"))
	f.writeSourceFile("week/-lost", []byte("old")) // The listing reaches it before ".hopcopy".
	original := sourceRegion + "=" + f.source
	copied := sourceRegion + "=" + f.destinations[0]
	require.NoError(t, os.MkdirAll(f.destinations[0], 0o755))
	f.startCluster()
	f.copyLocations(0, original+"/week", copied+"/week")
	f.writeSourceFile("week/edited", []byte("new"))
	require.NoError(t, os.Remove(filepath.Join(f.source, "week/-lost")))
	f.copyLocations(1, copied, original)
	require.NoError(t, os.Remove(filepath.Join(f.destinations[0], "week/-lost")))
	f.copyLocations(1, copied, original, "--delete")
	requireContent(t, "new", f.source, "week/edited")
	requireContent(t, "old", f.source, "week/-lost")
}

func TestCopyOfACopyFollowsUpdatesSentinelsAndRestrictedModes(t *testing.T) {
	f := newFixture(t)
	large := generateObjects()["large"]
	f.writeSourceFile("run/large", large)
	f.writeSourceFile("run/DONE", nil)
	original, copied := f.copyOriginals()
	third := sourceRegion + "=" + f.destinations[1]
	f.copyLocations(0, copied, third, "--publish-last", "DONE")

	large = append([]byte("prefix"), large...)
	f.writeSourceFile("run/large", large)
	f.writeSourceFile("run/first", []byte("new"))
	require.NoError(t, os.Chmod(filepath.Join(f.source, "run/second"), 0o600))
	f.copyLocations(0, original, copied)
	// A hard link changes only the version.
	require.NoError(t, os.Link(filepath.Join(f.destinations[1], "run/first"), filepath.Join(t.TempDir(), "snapshot")))
	sentinelLink := filepath.Join(t.TempDir(), "sentinel")
	require.NoError(t, os.Link(filepath.Join(f.destinations[1], "run/DONE"), sentinelLink))
	f.copyLocations(0, copied, third, "--publish-last", "DONE")
	requireContent(t, "new", f.destinations[1], "run/first")
	requireContent(t, string(large), f.destinations[1], "run/large")
	requirePermissions(t, 0o600, f.destinations[1], "run/second")
	earlier, err := os.Stat(sentinelLink)
	require.NoError(t, err)
	republished, err := os.Stat(filepath.Join(f.destinations[1], "run/DONE"))
	require.NoError(t, err)
	require.False(t, os.SameFile(earlier, republished))
}

func TestSwappedJobWithdrawsNoSentinelOfTheOrigin(t *testing.T) {
	f := newFixture(t)
	f.writeSourceFile("run/DONE", []byte("old"))
	original, copied := f.copyOriginals()
	for _, existing := range []string{"replace", "skip"} {
		f.writeSourceFile("run/first", []byte("new"))
		require.NoError(t, os.Remove(filepath.Join(f.source, "run/second")))
		expectedExitCode := map[string]int{"replace": 1}[existing]
		f.copyLocations(expectedExitCode, copied, original, "--publish-last", "DONE", "--existing", existing)
		requireContent(t, "old", f.source, "run/DONE")
	}
	require.NoError(t, os.Remove(filepath.Join(f.source, "run/first")))
	f.copyLocations(0, copied, original, "--publish-last", "DONE")
	requireContent(t, "old", f.source, "run/DONE")

	f.writeSourceFile("run/DONE", []byte("edited"))
	require.NoError(t, os.Remove(filepath.Join(f.source, "run/first")))
	f.copyLocations(1, copied, original, "--publish-last", "DONE")
	requireContent(t, "edited", f.source, "run/DONE")
}

func TestSwappedJobKeepsTheModesOfTheOriginals(t *testing.T) {
	f := newFixture(t)
	original, copied := f.copyOriginals()
	require.NoError(t, os.Chmod(filepath.Join(f.source, "run/first"), 0o600))
	require.NoError(t, os.Chmod(filepath.Join(f.source, "run"), 0o700))
	require.NoError(t, os.Remove(filepath.Join(f.source, "run/second")))
	require.NoError(t, os.Chmod(filepath.Join(f.source, "run/third"), 0o600))
	f.editCopy("run/third", "edited")
	for range 2 {
		f.copyLocations(0, copied, original)
		requirePermissions(t, 0o600, f.source, "run/first")
		requirePermissions(t, 0o600, f.source, "run/third")
		requirePermissions(t, 0o700, f.source, "run")
	}
	requireContent(t, "edited", f.source, "run/third")
}

func TestContinuedRestoreKeepsOriginalsWrittenDuringItsPause(t *testing.T) {
	f := newFixture(t)
	f.destinations = f.destinations[:1]
	f.writeSamples(30, 1_000_000)
	f.writeSourceFile("z-large", generateObjects()["large"])
	f.runCopy(0, "--max-cost", "1")
	require.NoError(t, os.RemoveAll(f.cli.StateDirectory)) // startCopy expects a cluster without jobs.
	origin := f.source
	f.source, f.destinations = f.destinations[0], []string{origin}
	require.NoError(t, os.RemoveAll(origin))
	f.startCluster()
	process, job := f.startCopy("--max-cost", "1")
	f.cli.RunCommand(f.ctx, "job", "pause", job.ID)
	f.waitForJob(process, harness.ExitPaused)
	statuses := f.getStatuses(job, 0)
	for key := range statuses {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(origin, key)), 0o755))
		f.editCopy(key, "new work")
	}
	fetchDocument[harness.Job](f, 1, "job", "resume", job.ID)
	for key := range statuses {
		requireContent(t, "new work", origin, key)
	}
}

func TestCopyingBackKeepsAnOriginalThatWasRestoredToItsFirstContent(t *testing.T) {
	f := newFixture(t)
	original, copied := f.copyOriginals()
	f.editCopy("run/first", "rejected")
	f.copyLocations(0, copied, original)
	f.writeSourceFile("run/first", []byte("old"))
	f.copyLocations(1, copied, original)
	f.editCopy("run/first", "edited again")
	f.copyLocations(1, copied, original)
	requireContent(t, "old", f.source, "run/first")
}

func TestChainUpdatesAnAdoptedFileBesideAConflictAtAnotherDestination(t *testing.T) {
	f := newFixture(t)
	original, copied := f.copyOriginals()
	seeded, edited := f.destinations[1], filepath.Join(t.TempDir(), "edited")
	require.NoError(t, os.CopyFS(seeded, os.DirFS(f.source)))
	chain := []string{copied, sourceRegion + "=" + seeded, destinationRegions[0] + "=" + edited}
	f.copyLocations(0, chain...)
	require.NoError(t, os.WriteFile(filepath.Join(edited, "run/first"), []byte("partner"), 0))
	f.writeSourceFile("run/first", []byte("new"))
	f.copyLocations(0, original, copied)
	require.Contains(t, f.copyLocations(1, chain...).Reason, "--existing revert")
	requireContent(t, "new", seeded, "run/first")
	requireContent(t, "partner", edited, "run/first")
}

func TestChainRemovesPermissionsAndAddsThemOnlyWithRevert(t *testing.T) {
	f := newFixture(t)
	original, copied := f.copyOriginals()
	third := sourceRegion + "=" + f.destinations[1]
	f.copyLocations(0, copied, third)
	require.NoError(t, os.Chmod(filepath.Join(f.source, "run/first"), 0o711))
	f.copyLocations(0, original, copied)
	f.copyLocations(0, copied, third)
	requirePermissions(t, 0o700, f.destinations[1], "run/first")
	f.copyLocations(0, copied, third, "--existing", "revert")
	requirePermissions(t, 0o711, f.destinations[1], "run/first")
}

func TestRestoredSubdirectoryStaysAnOrdinarySource(t *testing.T) {
	f := newFixture(t)
	original, copied := f.copyOriginals()
	require.NoError(t, os.Remove(filepath.Join(f.source, "run/first")))
	f.copyLocations(0, copied+"/run", original+"/run")
	f.writeSourceKeys("run/added")
	f.copyLocations(0, original, copied)
	require.NoError(t, os.Remove(filepath.Join(f.source, "run/added")))
	f.copyLocations(0, original, copied, "--delete")
	require.NoFileExists(t, filepath.Join(f.destinations[0], "run/added"))
}

func TestRestoredCopyStaysACopy(t *testing.T) {
	f := newFixture(t)
	_, copied := f.copyOriginals()
	backup := sourceRegion + "=" + f.destinations[1]
	f.copyLocations(0, copied, backup)
	require.NoError(t, os.Remove(filepath.Join(f.destinations[0], "run/third")))
	f.copyLocations(0, backup, copied)
	require.NoError(t, os.Rename(f.source, f.source+"-renamed"))
	f.source += "-renamed"
	f.writeSourceFile("run/first", []byte("new"))
	f.copyLocations(1, copied, sourceRegion+"="+f.source)
	requireContent(t, "new", f.source, "run/first")
}

func TestLinkIntoACopyKeepsTheOriginals(t *testing.T) {
	f := newFixture(t)
	original, _ := f.copyOriginals()
	project := t.TempDir()
	require.NoError(t, os.Symlink(filepath.Join(f.destinations[0], "run"), filepath.Join(project, "run")))
	f.writeSourceFile("run/first", []byte("new"))
	f.copyLocations(1, sourceRegion+"="+project, original, "--copy-links")
	requireContent(t, "new", f.source, "run/first")
}

func TestExistingSkipKeepsTheModeOfAnotherProgramsEqualFile(t *testing.T) {
	f := newFixture(t)
	f.destinations = f.destinations[:1]
	f.writeSourceFile("forms/consent", []byte("equal"))
	require.NoError(t, os.MkdirAll(filepath.Join(f.destinations[0], "forms"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(f.destinations[0], "forms/consent"), []byte("equal"), 0o600))
	f.runCopy(0, "--max-cost", "1", "--existing", "skip")
	requirePermissions(t, 0o600, f.destinations[0], "forms/consent")
	requirePermissions(t, 0o700, f.destinations[0], "forms")
	require.NoError(t, os.Chmod(filepath.Join(f.destinations[0], "forms"), 0o755))
	f.runCopy(0, "--max-cost", "1")
	requirePermissions(t, 0o644, f.destinations[0], "forms/consent")
}
