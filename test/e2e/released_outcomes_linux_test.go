package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/test/harness"
)

// runOnReleasedOutcomes runs runTest on the archives of testdata/released/generate-outcomes, with their cluster.
func runOnReleasedOutcomes(t *testing.T, commits []string, runTest func(*testing.T, releasedFixture)) {
	runOnArchives(t, commits, "-outcomes.tar.gz", "/srv/outcomes", func(t *testing.T, f releasedFixture) {
		f.startBucketServer()
		f.restoreCluster()
		runTest(t, f)
	})
}

type releasedRow struct {
	Key, Kind, Region, Destination, Status, BLAKE3, Cause, Time string

	KeyBase64 []byte `json:"key_base64"`
	Size      int64
}

type releasedReport struct{ Objects []releasedRow }

// indexRows returns the rows by region and key, and requires that each has one.
func (r releasedReport) indexRows(t *testing.T) map[string]releasedRow {
	rows := map[string]releasedRow{}
	for _, row := range r.Objects {
		name := row.Region + " " + row.Key
		require.NotContains(t, rows, name)
		rows[name] = row
	}
	return rows
}

func TestReleasedJobsReportTheRowsOfTheirRelease(t *testing.T) {
	runOnReleasedOutcomes(t, allReleases, func(t *testing.T, f releasedFixture) {
		f.StartCluster()
		paths, err := filepath.Glob(filepath.Join(f.archiveRoot, "expected/*-status.json"))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			name := strings.TrimSuffix(filepath.Base(path), "-status.json")
			released := readReleasedOutput[harness.Job](f, name+"-status")
			job := f.GetJob(released.ID)
			assert.Equal(t, released.State, job.State, name)
			assert.Equal(t, released.Reason, job.Reason, name)
			assert.Equal(t, released.SpentUSD, job.SpentUSD, name)
			expectedRows := readReleasedOutput[releasedReport](f, name+"-report").indexRows(t)
			rows := harness.RequireDocument[releasedReport](f, 0, "job", "report", released.ID).indexRows(t)
			for rowName, expected := range expectedRows {
				// That release printed the time of a later job's delivery for an unchanged key.
				if row := rows[rowName]; f.commit == "36b45491" && expected.Status == "unchanged" && row.Time != "" {
					expected.Time = min(expected.Time, row.Time)
				}
				assert.Equal(t, expected, rows[rowName], "job %s", name)
			}
			assert.Len(t, rows, len(expectedRows), "job %s", name)
		}
	})
}

func (f releasedFixture) statObjects(directories ...string) map[string]fs.FileInfo {
	files := map[string]fs.FileInfo{}
	for _, directory := range directories {
		require.NoError(f.T, filepath.WalkDir(filepath.Join(f.archiveRoot, directory),
			func(path string, entry fs.DirEntry, err error) error {
				switch {
				case err != nil:
					return err
				case entry.Name() == ".hopcopy":
					return fs.SkipDir
				case entry.Type().IsRegular():
					files[path], err = entry.Info()
				}
				return err
			}))
	}
	return files
}

func TestReleasedPausedJobWithThreeDestinationsResumesWithoutRecopying(t *testing.T) {
	runOnReleasedOutcomes(t, allReleases, func(t *testing.T, f releasedFixture) {
		published := f.statObjects("west", "east", "s3/data/copy")
		paused := readReleasedOutput[harness.Job](f, "paused-status")
		require.Equal(t, "paused", paused.State)
		f.writeSourceKeys("z-large") // The extraction has changed its version, so its staged parts are void anyway.

		f.requireWithinCap(f.RunJobCommand(0, "job", "resume", paused.ID))
		current := f.statObjects("west", "east", "s3/data/copy")
		for path, file := range published {
			// The root's sentinel is withdrawn for z-large.
			assert.True(t, os.SameFile(file, current[path]) || filepath.Base(path) == "sentinel", "%s was written again", path)
		}
		for path := range f.statObjects("source") {
			key := strings.TrimPrefix(path, f.source+"/")
			for _, directory := range []string{"west", "east", "s3/data/copy"} {
				if directory == "east" && strings.HasPrefix(key, "private/") && f.commit != "c4617ce" {
					assert.NoFileExists(t, filepath.Join(f.archiveRoot, directory, key))
					continue
				}
				assert.True(t, f.readFile("source/"+key) == f.readFile(directory+"/"+key), "%s differs in %s", key, directory)
			}
		}
		harness.RequireDocument[verification](f, 0, "verify", f.destinations[1])
		harness.RequireDocument[verification](f, 0, "verify", "s3://data/copy")
	})
}

func (f releasedFixture) readFile(relativePath string) string {
	content, err := os.ReadFile(filepath.Join(f.archiveRoot, relativePath))
	require.NoError(f.T, err)
	return string(content)
}

func TestReleasedConsumedObjectsAreNotSentAgain(t *testing.T) {
	runOnReleasedOutcomes(t, allReleases[1:], func(t *testing.T, f releasedFixture) {
		inbox := filepath.Join(f.archiveRoot, "inbox")
		harness.RequireDocument[verification](f, 0, "verify", inbox)
		f.RunJobCommand(0, "cp", "aws:source="+filepath.Join(f.archiveRoot, "outbox"), "gcp:west="+inbox,
			"--deliver-once", "--max-cost", "1")
		require.NoFileExists(t, filepath.Join(inbox, "consumed"))
	})
}

// releasedStore is a root of the fixture's origin, mirror and chain.
type releasedStore struct{ url, directory string }

var releasedStores = []releasedStore{{"/srv/outcomes/", ""}, {"s3://data/", "s3/data/"}}

func (f releasedFixture) copyFromMirror(root releasedStore, destination string, flags ...string) harness.Result {
	return f.RunCommand(append([]string{
		"cp", "aws:source=" + root.url + "mirror", "aws:source=" + root.url + destination, "--max-cost", "1", "--json",
	}, flags...)...)
}

// readNewestFlags returns the stored flags of the newest receipt of key.
func (f releasedFixture) readNewestFlags(directory, key string) (flags receipt.Flags) {
	paths, err := filepath.Glob(filepath.Join(f.archiveRoot, directory, ".hopcopy/receipts/*/*"))
	require.NoError(f.T, err)
	for _, path := range paths {
		receipts, err := receipt.Decode([]byte(f.readFile(strings.TrimPrefix(path, f.archiveRoot))))
		require.NoError(f.T, err)
		for _, stored := range receipts {
			if stored.Key == key {
				flags = stored.Flags
			}
		}
	}
	return flags
}

func TestReleasedCopyBackReceiptsPermitNoDeletion(t *testing.T) {
	// Later releases copy back only with --existing replace, and mark no such receipt.
	runOnReleasedOutcomes(t, []string{"c4617ce", "36b45491", "b480bf6a"}, func(t *testing.T, f releasedFixture) {
		for _, root := range releasedStores {
			if f.commit != "c4617ce" {
				require.NotZero(t, f.readNewestFlags(root.directory+"origin", "restored")&8)
			}
			harness.RequireDocument[verification](f, 0, "verify", root.url+"origin")
			require.NoError(t, os.Remove(filepath.Join(f.archiveRoot, root.directory, "mirror/restored")))
			result := f.copyFromMirror(root, "origin", "--delete", "--existing", "replace")
			require.Zero(t, result.ExitCode, result.Stderr)
			require.Equal(t, "first restored\n", f.readFile(root.directory+"origin/restored"))
		}
	})
}

func TestReleasedChainReceiptsPermitAReplacementButNoDeletion(t *testing.T) {
	runOnReleasedOutcomes(t, []string{"b480bf6a"}, func(t *testing.T, f releasedFixture) {
		for _, root := range releasedStores {
			require.NotZero(t, f.readNewestFlags(root.directory+"chain", "restored")&64)
			harness.RequireDocument[verification](f, 0, "verify", root.url+"chain")
			f.source = filepath.Join(f.archiveRoot, "origin-edits")
			f.writeSourceFile("edited", []byte("third edited\n"))
			f.RunJobCommand(0, "cp", "aws:source="+f.source, "aws:source="+root.url+"mirror",
				"--existing", "replace", "--max-cost", "1")
			require.NoError(t, os.Remove(filepath.Join(f.archiveRoot, root.directory, "mirror/restored")))

			result := f.copyFromMirror(root, "chain")
			require.Zero(t, result.ExitCode, result.Stderr)
			require.Equal(t, "third edited\n", f.readFile(root.directory+"chain/edited"))
			result = f.copyFromMirror(root, "chain", "--delete", "--existing", "replace")
			require.Zero(t, result.ExitCode, result.Stderr)
			require.Equal(t, "first restored\n", f.readFile(root.directory+"chain/restored"))
		}
	})
}
