package e2e

import (
	"fmt"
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

func TestSourceThatIsACopyUpdatesByDefaultAndDeletesOnlyWithReplace(t *testing.T) {
	// Each function returns the source and the destination of a job that has delivered the files of copyOriginals.
	swapOnce := func(f *fixture, root string) (source, destination string) {
		require.NoError(f.T, os.Remove(f.source+"/run/second"))
		f.copyLocations(0, formatLocation(f.destinations[0]+root), formatLocation(f.source+root))
		return f.source, f.destinations[0]
	}
	extendChain := func(f *fixture) (source, destination string) {
		f.copyLocations(0, formatLocation(f.destinations[0]), formatLocation(f.destinations[1]))
		return f.destinations[0], f.destinations[1]
	}
	for name, prepare := range map[string]func(f *fixture) (source, destination string){
		"middle of a chain": extendChain,
		"middle with receipts of c4617ce": func(f *fixture) (string, string) {
			f.removeSourceIDs(f.destinations[0])
			return extendChain(f)
		},
		"origin after a restore":                   func(f *fixture) (string, string) { return swapOnce(f, "") },
		"origin after a restore of a subdirectory": func(f *fixture) (string, string) { return swapOnce(f, "/run") },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.copyOriginals()
			source, destination := prepare(f)
			arguments := []string{formatLocation(source), formatLocation(destination), "--delete"}
			require.NoError(t, os.WriteFile(destination+"/run/first", []byte("damaged"), 0))
			require.NoError(t, os.WriteFile(source+"/run/second", []byte("new"), 0))
			require.NoError(t, os.Remove(source+"/run/third"))
			refused := f.copyLocations(1, arguments...)
			require.Regexp(t, `^1 of \d+ objects failed.*"run/first".*--existing replace`, refused.Reason)
			requireContent(t, "damaged", destination, "run/first")
			requireContent(t, "new", destination, "run/second")
			require.FileExists(t, destination+"/run/third")
			status := harness.RequireDocument[struct{ Warnings any }](f, 0, "job", "status", refused.ID)
			require.Regexp(t, "--delete keeps.*--existing replace", fmt.Sprint(status.Warnings))

			f.copyLocations(0, append(arguments, "--existing", "replace")...)
			requireContent(t, "old", destination, "run/first")
			require.NoFileExists(t, destination+"/run/third")
		})
	}
}

func TestOriginDeletesAgainOnceItsMetadataDirectoryIsRemoved(t *testing.T) {
	f := newFixture(t)
	original, copied := f.copyOriginals()
	f.copyLocations(0, copied, original)
	f.writeSourceKeys("run/added")
	f.copyLocations(0, original, copied)
	for _, name := range []string{".hopcopy", "run/added", "run/first"} {
		require.NoError(t, os.RemoveAll(filepath.Join(f.source, name)))
	}
	f.copyLocations(0, original, copied, "--delete")
	require.NoFileExists(t, f.destinations[0]+"/run/added")
	require.NoFileExists(t, f.destinations[0]+"/run/first")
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

func TestChainUpdatesOnlyTheDestinationWhoseFileItWrote(t *testing.T) {
	f := newFixture(t)
	original, copied := f.copyOriginals()
	seeded, edited, written := f.destinations[1], t.TempDir()+"/edited", t.TempDir()+"/written"
	require.NoError(t, os.CopyFS(seeded, os.DirFS(f.source)))
	chain := []string{
		copied,
		formatLocation(seeded),
		destinationRegions[0] + "=" + edited,
		destinationRegions[1] + "=" + written,
	}
	f.copyLocations(0, chain...)
	require.NoError(t, os.WriteFile(filepath.Join(edited, "run/first"), []byte("partner"), 0))
	f.writeSourceFile("run/first", []byte("new"))
	f.copyLocations(0, original, copied)
	require.Regexp(t, "destination 1 .*may be the original.*destination 2 .*changed after its delivery",
		f.copyLocations(1, chain...).Reason)
	requireContent(t, "old", seeded, "run/first")
	requireContent(t, "partner", edited, "run/first")
	requireContent(t, "new", written, "run/first")
}

func TestChainRemovesPermissionsAndAddsThemOnlyWithReplace(t *testing.T) {
	f := newFixture(t)
	original, copied := f.copyOriginals()
	third := formatLocation(f.destinations[1])
	f.copyLocations(0, copied, third)
	require.NoError(t, os.Chmod(filepath.Join(f.source, "run/first"), 0o711))
	f.copyLocations(0, original, copied)
	f.copyLocations(0, copied, third)
	requirePermissions(t, 0o700, f.destinations[1], "run/first")
	f.copyLocations(0, copied, third, "--existing", "replace")
	requirePermissions(t, 0o711, f.destinations[1], "run/first")
}

func TestOnlyReplaceSetsTheModeOfAnotherProgramsEqualFile(t *testing.T) {
	f := newSingleDestinationFixture(t)
	f.writeSourceFile("forms/consent", []byte("equal"))
	require.NoError(t, os.MkdirAll(filepath.Join(f.destinations[0], "forms"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(f.destinations[0], "forms/consent"), []byte("equal"), 0o600))
	for _, existing := range []string{"skip", "update"} {
		f.runCopy(0, "--max-cost", "1", "--existing", existing)
		requirePermissions(t, 0o600, f.destinations[0], "forms/consent")
		requirePermissions(t, 0o700, f.destinations[0], "forms")
	}
	require.NoError(t, os.Chmod(filepath.Join(f.destinations[0], "forms"), 0o755))
	f.runCopy(0, "--max-cost", "1", "--existing", "replace")
	requirePermissions(t, 0o644, f.destinations[0], "forms/consent")
}

func TestForeignObjectFailsAKeyOnlyAtItsDestination(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("key")
	require.NoError(t, os.MkdirAll(f.destinations[0], 0o755))
	f.editCopy("key", "foreign")
	job := f.runCopy(1, "--max-cost", "1")
	require.Contains(t, job.Reason, "--existing replace")
	require.Equal(t, map[string]string{"key": "failed"}, f.getStatuses(job, 0))
	require.Equal(t, map[string]string{"key": "copied"}, f.getStatuses(job, 1))
	requireContent(t, "foreign", f.destinations[0], "key")
}

func TestKeyThatFailsInTheListingAndInItsTaskIsCountedOnce(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("key")
	require.NoError(t, os.MkdirAll(f.destinations[0], 0o755))
	f.editCopy("key", "foreign")
	require.NoError(t, os.MkdirAll(f.destinations[1]+"/key/child", 0o755))
	job := f.runCopy(1, "--max-cost", "1")
	require.EqualValues(t, 1, job.ObjectsFailed)
	for index, expected := range []string{"--existing replace", "the key is a directory"} {
		require.Contains(t, f.readOutput(0, "job", "report", job.ID, "--destination", destinationRegions[index]), expected)
	}
}
