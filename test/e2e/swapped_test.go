package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/job/receipt"
)

func TestSwappedLocationsKeepTheNewerOriginals(t *testing.T) {
	for name, prepareCopy := range map[string]func(*fixture) string{
		"directory": func(f *fixture) string { return sourceRegion + "=" + f.destinations[0] },
		"bucket": func(f *fixture) string {
			server, _ := f.startBucketServer("s3", "source")
			f.writeRemotes(server.FormatRemoteSection("partner"))
			return "partner:data/copy"
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			original := sourceRegion + "=" + f.source
			copied := prepareCopy(f)
			for _, key := range []string{"equal", "lost", "same-size", "other-size"} {
				f.writeSourceFile(key, []byte("old"))
			}
			f.startCluster()
			f.copyLocations(0, original, copied)
			f.writeSourceFile("same-size", []byte("new"))
			f.writeSourceFile("other-size", []byte("newer"))
			require.NoError(t, os.Remove(filepath.Join(f.source, "lost")))

			swapped := f.copyLocations(1, copied, original)
			require.Regexp(t, "^2 of 4 objects failed.*older copy.*--existing revert", swapped.Reason)
			requireContent(t, "new", f.source, "same-size")
			requireContent(t, "newer", f.source, "other-size")
			requireContent(t, "old", f.source, "lost")

			f.copyLocations(0, original, copied)
			f.writeSourceFile("same-size", []byte("bad"))
			f.copyLocations(0, copied, original, "--existing", "revert")
			requireContent(t, "new", f.source, "same-size")
		})
	}
}

func TestEditedCopyReplacesItsOriginal(t *testing.T) {
	f := newFixture(t)
	original := sourceRegion + "=" + f.source
	copied := sourceRegion + "=" + f.destinations[0]
	f.writeSourceFile("key", []byte("old"))
	f.startCluster()
	f.copyLocations(0, original, copied)
	require.NoError(t, os.WriteFile(filepath.Join(f.destinations[0], "key"), []byte("edited"), 0))
	f.copyLocations(0, copied, original)
	requireContent(t, "edited", f.source, "key")
}

// copyOriginals copies three files with the content "old", and returns both locations.
func (f *fixture) copyOriginals() (original, copied string) {
	for _, key := range []string{"run/first", "run/second", "run/third"} {
		f.writeSourceFile(key, []byte("old"))
	}
	original = sourceRegion + "=" + f.source
	copied = sourceRegion + "=" + f.destinations[0]
	f.startCluster()
	f.copyLocations(0, original, copied)
	return original, copied
}

func TestCopyingBackDoesNotTurnTheOriginIntoACopy(t *testing.T) {
	f := newFixture(t)
	original, copied := f.copyOriginals()
	require.NoError(t, os.Remove(filepath.Join(f.source, "run/second")))
	f.copyLocations(0, copied, original)

	for _, key := range []string{"run/first", "run/second"} {
		require.NoError(t, os.WriteFile(filepath.Join(f.destinations[0], key), []byte("bad"), 0))
		f.copyLocations(0, original, copied)
		requireContent(t, "old", f.destinations[0], key)
	}
	require.NoError(t, os.Remove(filepath.Join(f.destinations[0], "run/third")))
	f.copyLocations(0, copied, original, "--delete")
	requireContent(t, "old", f.source, "run/third")

	f.writeSourceFile("run/first", []byte("new"))
	f.copyLocations(1, copied, original)
	requireContent(t, "new", f.source, "run/first")
}

func TestOlderCopyIsRecognizedInASubdirectoryAndAfterAChmod(t *testing.T) {
	f := newFixture(t)
	original, copied := f.copyOriginals()
	f.writeSourceFile("run/first", []byte("new"))
	require.Contains(t, f.copyLocations(1, copied+"/run", original+"/run").Reason, "older copy")
	require.NoError(t, os.Remove(filepath.Join(f.destinations[0], "run/third")))
	f.copyLocations(1, copied+"/run", original+"/run", "--delete")
	requireContent(t, "old", f.source, "run/third")
	require.NoError(t, os.Chmod(filepath.Join(f.destinations[0], "run/first"), 0o664))
	require.Contains(t, f.copyLocations(1, copied, original).Reason, "older copy")
	requireContent(t, "new", f.source, "run/first")
}

func TestSwappingOnlyThePathsKeepsTheNewerOriginal(t *testing.T) {
	f := newFixture(t)
	f.destinations = f.destinations[:1]
	f.writeSourceFile("key", []byte("old"))
	f.runCopy(0, "--max-cost", "1")
	f.writeSourceFile("key", []byte("new"))
	f.copyLocations(1, sourceRegion+"="+f.destinations[0], destinationRegions[0]+"="+f.source)
	requireContent(t, "new", f.source, "key")
}

func (f *fixture) editCopy(key, content string) {
	require.NoError(f.t, os.WriteFile(filepath.Join(f.destinations[0], key), []byte(content), 0o644))
}

// removeSourceIDs makes the receipts in directory decode like those of release c4617ce.
func (f *fixture) removeSourceIDs(directory string) {
	paths, err := filepath.Glob(filepath.Join(directory, ".hopcopy/receipts/*/*"))
	require.NoError(f.t, err)
	require.NotEmpty(f.t, paths)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(f.t, err)
		receipts, err := receipt.Decode(content)
		require.NoError(f.t, err)
		for i := range receipts {
			receipts[i].SourceID = ""
			receipts[i].UnixSeconds = 0
			receipts[i].Flags = 0
		}
		require.NoError(f.t, os.WriteFile(path, receipt.Encode(receipts), 0))
	}
}

func TestSwappedJobsKeepTheOriginalsOfACopyThatNamesNoOrigin(t *testing.T) {
	f := newFixture(t)
	f.writeSourceFile("lost", []byte("old"))
	original, copied := f.copyOriginals()
	f.removeSourceIDs(f.destinations[0])
	f.writeSourceFile("run/first", []byte("newer"))
	require.NoError(t, os.Remove(filepath.Join(f.source, "lost")))
	require.Regexp(t, "^1 of 4 objects failed.*does not name its origin", f.copyLocations(1, copied, original).Reason)
	requireContent(t, "newer", f.source, "run/first")
	requireContent(t, "old", f.source, "lost")

	f.writeSourceFile("lost", []byte("newer"))
	f.writeSourceFile("run/second", []byte("newer"))
	require.NoError(t, os.Remove(filepath.Join(f.destinations[0], "run/third")))
	require.Regexp(t, "^3 of 3 objects failed", f.copyLocations(1, copied, original, "--delete").Reason)
	requireContent(t, "old", f.source, "run/third")
	f.copyLocations(0, original, copied)
	requireContent(t, "newer", f.destinations[0], "run/second")
}

func TestCopyOfACopyIsRepairedAndDeletedOnlyWithRevert(t *testing.T) {
	for name, namesOrigin := range map[string]bool{"with origin": true, "without origin": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			_, copied := f.copyOriginals()
			if !namesOrigin {
				f.removeSourceIDs(f.destinations[0])
			}
			third := sourceRegion + "=" + f.destinations[1]
			f.copyLocations(0, copied, third)
			require.NoError(t, os.WriteFile(filepath.Join(f.destinations[1], "run/first"), []byte("damaged"), 0))
			require.NoError(t, os.Remove(filepath.Join(f.destinations[0], "run/third")))
			refused := f.copyLocations(1, copied, third, "--delete")
			require.Regexp(t, `^1 of 2 objects failed.*--existing revert`, refused.Reason)
			requireContent(t, "damaged", f.destinations[1], "run/first")
			require.FileExists(t, filepath.Join(f.destinations[1], "run/third"))
			status := fetchDocument[struct{ Warnings any }](f, 0, "job", "status", refused.ID)
			require.Contains(t, fmt.Sprint(status.Warnings), "--delete keeps objects at destination 1")
			f.copyLocations(0, copied, third, "--delete", "--existing", "revert")
			requireContent(t, "old", f.destinations[1], "run/first")
			require.NoFileExists(t, filepath.Join(f.destinations[1], "run/third"))
		})
	}
}

func TestSwappedJobsKeepTheOriginalsOfASecondSource(t *testing.T) {
	f := newFixture(t)
	f.writeSourceFile("shared", []byte("first source"))
	first, merged := f.copyOriginals()
	firstDirectory := f.source
	f.source = f.destinations[1]
	second := sourceRegion + "=" + f.source
	f.writeSourceKeys("second/kept", "second/repaired")
	f.writeSourceFile("shared", []byte("second source"))
	f.copyLocations(0, second, merged)
	f.copyLocations(1, merged, first)
	requireContent(t, "first source", firstDirectory, "shared")

	f.copyLocations(0, merged, second)
	require.NoError(t, os.Remove(filepath.Join(f.destinations[0], "second/kept")))
	f.copyLocations(0, merged, second, "--delete")
	require.FileExists(t, filepath.Join(f.source, "second/kept"))

	f.editCopy("second/repaired", "damaged")
	f.copyLocations(0, second, merged)
	require.NoError(t, os.Remove(filepath.Join(f.source, "second/kept")))
	f.copyLocations(0, second, merged, "--delete")
	require.NoFileExists(t, filepath.Join(f.destinations[0], "second/kept"))
}

func TestCopyingBackReplacesOnlyUnchangedOriginals(t *testing.T) {
	f := newFixture(t)
	original, copied := f.copyOriginals()
	require.NoError(t, os.Chmod(filepath.Join(f.source, "run/first"), 0o664))
	for _, content := range []string{"edited", "edited again"} {
		f.editCopy("run/first", content)
		f.editCopy("created", content)
		f.copyLocations(0, copied, original)
		requireContent(t, content, f.source, "run/first")
		requireContent(t, content, f.source, "created")
	}

	f.editCopy("run/second", "conflicting")
	keys := []string{"created", "run/first", "run/second"}
	for _, key := range keys {
		f.writeSourceFile(key, []byte("newest"))
	}
	require.Regexp(t, "^3 of 4 objects failed", f.copyLocations(1, copied, original).Reason)
	f.copyLocations(0, original, copied)
	for _, key := range keys {
		requireContent(t, "newest", f.destinations[0], key)
	}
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
