package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/test/harness"
)

func TestDeletionKeepsAnAdoptedFileOfAnotherProgram(t *testing.T) {
	f := newFixture(t)
	f.StartCluster()
	f.writeSourceKeys("kept", "reference", "touched")
	content, err := os.ReadFile(filepath.Join(f.source, "reference"))
	require.NoError(t, err)
	partnerPath := filepath.Join(f.destinations[0], "reference")
	require.NoError(t, os.Mkdir(f.destinations[0], 0o755))
	require.NoError(t, os.WriteFile(partnerPath, content, 0o644))
	flags := []string{"--max-cost", "1", "--existing", "skip", "--delete"}
	f.runCopy(0, flags...)
	for _, key := range []string{"reference", "touched"} {
		require.NoError(t, os.Chtimes(filepath.Join(f.source, key), time.Time{}, time.Unix(1e9, 0)))
	}
	require.Equal(t, "adopted", f.getStatuses(f.runCopy(0, flags...), 0)["touched"])

	f.removeMatches(f.source, "[rt]*")
	for range 2 {
		f.runCopy(0, flags...)
		require.FileExists(t, partnerPath)
		require.NoFileExists(t, filepath.Join(f.destinations[0], "touched"))
		require.NoFileExists(t, filepath.Join(f.destinations[1], "reference"))
	}
	require.Contains(t, f.readOutput(0, "verify", f.destinations[0]), `removed_at_source: "reference"`)
}

func skipWithoutBirthTime(t *testing.T, path string) {
	output, err := exec.CommandContext(t.Context(), "stat", "--format=%W", path).Output()
	if err != nil || string(output) == "0\n" {
		t.Skipf("--delete needs birth times, and stat reports none for %s: output %q, error %v", path, output, err)
	}
	if err := unix.Setxattr(path, "user.probe", []byte{1}, 0); err != nil {
		t.Skipf("--delete needs extended attributes, and %s has none: %v", path, err)
	}
}

// The test turns a completed job into a canceled one that has written no receipt.
func TestDeletionRemovesAdoptedWritesOfAnUnfinishedJob(t *testing.T) {
	for scheme, region := range map[string]string{"s3": "aws:source", "gs": "gcp:west", "az": "azure:east", "": "gcp:west"} {
		t.Run("scheme="+scheme, func(t *testing.T) {
			f := newBucketFixture(t)
			remote := scheme + ":data/copy"
			url := scheme + "://data/copy"
			if scheme == "" {
				remote = t.TempDir()
				url = remote
				skipWithoutBirthTime(t, remote)
			}
			copyAndDelete := func() harness.Job {
				return f.RunJobCommand(0,
					"cp", "aws:source="+f.source, region+"="+url, "--max-cost", "1", "--delete")
			}
			f.writeSourceKeys("kept", "left", "read-only", "reference", "written")
			require.NoError(t, os.Chmod(filepath.Join(f.source, "read-only"), 0o444))
			f.runRclone("copy", filepath.Join(f.source, "reference"), remote)
			f.StartCluster()
			jobID := copyAndDelete().ID
			metadata := remote + "/.hopcopy/"
			f.runRclone("copyto", metadata+"deliveries/"+jobID+"/delivery.json", metadata+"unfinished/"+jobID)
			f.runRclone("delete", metadata+"receipts")
			f.runRclone("deletefile", metadata+"complete.json")
			readOnlyPath := filepath.Join(remote, "read-only")
			if scheme == "" {
				// A multipart file has this mode if its gateway dies between the rename and the last chmod.
				require.NoError(t, os.Chmod(readOnlyPath, 0o644))
			}
			f.removeMatches(f.source, "left")
			rows := f.readOutput(0, "job", "report", copyAndDelete().ID, "--format", "csv")
			require.Regexp(t, "written,.*,adopted,", rows)
			require.Regexp(t, "left,.*,deleted,", rows)
			if scheme == "" {
				info, err := os.Stat(readOnlyPath)
				require.NoError(t, err)
				require.Equal(t, os.FileMode(0o444), info.Mode())
			}

			f.removeMatches(f.source, "[rw]*")
			copyAndDelete()
			require.Equal(t, "kept\nreference\n", f.runRclone("lsf", "--files-only", remote))
		})
	}
}

func TestConsumedDirectoryIsNotDeliveredAgainAfterAnAbsence(t *testing.T) {
	f := newFixture(t)
	f.StartCluster()
	f.writeSourceKeys("kept", "run/Done", "run/edited", "run/reads")
	flags := []string{"--max-cost", "1", "--deliver-once", "--publish-last", "Done"}
	f.runCopy(0, flags...)
	f.removeMatches(f.destinations[0], "run")
	archive := filepath.Join(t.TempDir(), "run")
	require.NoError(t, os.Rename(filepath.Join(f.source, "run"), archive))
	f.runCopy(0, flags...)
	// The ninth job compacts the receipts.
	for week := range int64(9) {
		require.NoError(t, os.Chtimes(filepath.Join(f.source, "kept"), time.Time{}, time.Unix(1e9+week, 0)))
		f.runCopy(0, append(flags, "--delete")...)
	}
	require.NoDirExists(t, filepath.Join(f.destinations[1], "run"))

	require.NoError(t, os.Rename(archive, filepath.Join(f.source, "run")))
	f.writeSourceFile("run/edited", []byte("new content"))
	f.runCopy(0, flags...)
	require.NoFileExists(t, filepath.Join(f.destinations[0], "run/reads"))
	require.FileExists(t, filepath.Join(f.destinations[0], "run/edited"))
	require.FileExists(t, filepath.Join(f.destinations[1], "run/reads"), "this copy was deleted, not consumed")
	require.True(t, harness.RequireDocument[verification](f, 0, "verify", f.destinations[0]).Complete)
}

func TestDeletionReportsAKeptAdoptedCopyInEachJob(t *testing.T) {
	f := newSingleDestinationFixture(t)
	f.writeSourceKeys("kept", "removed")
	f.runCopy(0, "--max-cost", "1")
	f.removeMatches(f.destinations[0], ".hopcopy")
	require.Equal(t, "adopted", f.getStatuses(f.runCopy(0, "--max-cost", "1"), 0)["removed"])
	f.removeMatches(f.source, "removed")

	for range 2 {
		job := f.runCopy(0, "--max-cost", "1", "--delete")
		require.Equal(t, map[string]string{"kept": "unchanged", "removed": "removed_at_source"}, f.getStatuses(job, 0))
		require.FileExists(t, filepath.Join(f.destinations[0], "removed"))
	}
	require.NotContains(t, f.getStatuses(f.runCopy(0, "--max-cost", "1"), 0), "removed")
}
