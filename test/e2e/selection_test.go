package e2e

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/harness"
)

func (f *fixture) writeSourceKeys(keys ...string) {
	for _, key := range keys {
		f.writeSourceFile(key, []byte(key))
	}
}

func (f *fixture) writeList(content string) string {
	path := filepath.Join(f.T.TempDir(), "list")
	require.NoError(f.T, os.WriteFile(path, []byte(content), 0o644))
	return path
}

// requirePublishedFiles checks that each destination has exactly the expected files.
func (f *fixture) requirePublishedFiles(expected ...string) {
	f.T.Helper()
	for _, destination := range f.destinations {
		var keys []string
		require.NoError(f.T, fs.WalkDir(os.DirFS(destination), ".", func(key string, entry fs.DirEntry, err error) error {
			if key == ".hopcopy" {
				return fs.SkipDir
			}
			if err == nil && !entry.IsDir() {
				keys = append(keys, key)
			}
			return err
		}))
		require.ElementsMatch(f.T, expected, keys)
	}
}

func TestGlobsSelectKeysAndSkipWhatCannotBeCopied(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("a.bam", "a.log", "lane/b.bai", "lane/tmp/c.bam", "tmp/d.bam")
	require.NoError(t, syscall.Mkfifo(filepath.Join(f.source, "lane/pipe"), 0o644))
	require.NoError(t, os.Mkdir(filepath.Join(f.source, "lost+found"), 0))
	flags := []string{"--max-cost", "1", "--exclude", "tmp/", "--exclude", "/lost+found", "--include", "*.{bam,bai}"}

	quote := f.RequireExitCode(0, f.buildCopyArguments(append(flags, "--dry-run", "--json=false")...)...)
	require.Regexp(t, `(?s)2 objects.*Routes.*aws:source ->.*VMs.*Cost +\$`, quote.Stdout)
	require.NoDirExists(t, f.destinations[0])

	f.runCopy(0, flags...)
	f.requirePublishedFiles("a.bam", "lane/b.bai")
	require.True(t, harness.RequireDocument[verification](f, 0, "verify", f.destinations[0]).Marker.Partial)

	invalid := f.RequireExitCode(2, f.buildCopyArguments("--max-cost", "1", "--exclude", "[a")...)
	require.Contains(t, invalid.Stderr, `invalid glob "[a"`)
}

func TestFileListSelectsKeysAndFailsMissingOnesByName(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("a/b", "a/c", "a-b", "new\nline", "z")
	require.NoError(t, os.Mkdir(filepath.Join(f.source, "empty"), 0o755))
	job := f.runCopy(1, "--max-cost", "1",
		"--files-from", f.writeList("\ufeff./a/b\r\n\r\n.\r\n./a\r\nzz\r\nempty\r\na-b\r\na/gone\r\na/b"))
	require.Equal(t, map[string]string{
		"a-b": "copied", "a/b": "copied", "a/gone": "failed", "empty/": "copied", "zz": "failed",
	}, f.getStatuses(job, 0))
	f.requirePublishedFiles("a-b", "a/b")

	f.runCopy(0, "--max-cost", "1", "--files-from", f.writeList("new\nline\x00a/c\x00"))
	f.requirePublishedFiles("a-b", "a/b", "a/c", "new\nline")
}

func TestChecksumListFailsMismatchesWithoutPublishingThem(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("unchanged")
	f.runCopy(0, "--max-cost", "1")
	large := bytes.Repeat([]byte("ACGT"), 1_300_000)
	f.writeSourceKeys("good", "bad", "unlisted", "CopyComplete.txt")
	f.writeSourceFile("large-good", large)
	f.writeSourceFile("large-bad", append(large, 'N'))
	list := fmt.Sprintf("%x *./good\n%[1]x  bad\n%[1]x  unchanged\n%[1]x  missing\n%[1]x  excluded\nSHA256 (large-good) "+
		"= %[2]x\n%[2]x  large-bad\n",
		md5.Sum([]byte("good")), sha256.Sum256(large))

	job := f.runCopy(1, "--max-cost", "1", "--checksums", f.writeList(list), "--exclude", "excluded",
		"--publish-last", "CopyComplete.txt")
	require.Equal(t, map[string]string{
		"good": "copied", "large-good": "copied", "unlisted": "copied", "CopyComplete.txt": "deferred",
		"bad": "failed", "large-bad": "failed", "unchanged": "failed", "missing": "failed",
	}, f.getStatuses(job, 1))
	require.Equal(t, job.Destinations[0].BytesVerified, job.Destinations[0].BytesDelivered)
	f.requirePublishedFiles("good", "large-good", "unlisted", "unchanged")
	require.False(t, harness.RequireDocument[verification](f, 1, "verify", f.destinations[0]).Complete)
	require.Equal(t, 1, f.RunCommand("job", "report", job.ID, "--format", "b3sum").ExitCode)
}

func TestDestinationEmptiedAfterItsLastReceiptIsRepaired(t *testing.T) {
	for name, flags := range map[string][]string{
		"before done": nil, "before the sentinel": {"--publish-last", "sentinel"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.generateSource(8*units.MB, 20)
			f.writeSourceKeys("sentinel")
			f.StartCluster()
			f.runCopy(0, "--max-cost", "1")
			require.NoError(t, os.RemoveAll(f.destinations[1]))
			require.NoError(t, f.CLI.ChangeLink(f.Ctx, sourceRegion, "*", "--rate-factor", "0.01"))
			id := f.runCopy(0, append(flags, "--max-cost", "1", "--detach")...).ID
			f.WaitUntil("the listing ends", func() bool {
				return f.GetJob(id).State == "running"
			})

			lanes, err := filepath.Glob(filepath.Join(f.destinations[0], "lane*"))
			require.NoError(t, err)
			for _, path := range append(lanes, filepath.Join(f.destinations[0], "sentinel")) {
				require.NoError(t, os.RemoveAll(path))
			}
			require.NoError(t, f.CLI.ChangeLink(f.Ctx, "*", "*", "--heal"))
			f.requireDone(f.RunJobCommand(0, "job", "wait", id))
			if flags != nil {
				requirePublishedLast(t, filepath.Join(f.destinations[1], "sentinel"), f.destinations[0], 20)
			}
		})
	}
}

func TestSentinelIsPublishedLastAndAnotherSelectionDoesNotAttach(t *testing.T) {
	f := newFixture(t)
	f.generateSource(8*units.MB, 100)
	f.writeSourceKeys("CopyComplete.txt")
	f.StartCluster()
	require.NoError(t, f.CLI.ChangeLink(f.Ctx, sourceRegion, "*", "--rate-factor", "0.01"))
	flags := []string{"--max-cost", "1", "--publish-last", "CopyComplete.txt"}
	first := f.runCopy(0, append(flags, "--detach")...)

	conflict := f.RequireExitCode(1, f.buildCopyArguments(append(flags, "--files-from", f.writeList("a\n"))...)...)
	require.Contains(t, conflict.Stderr, first.ID+" has the same locations but a different --files-from")
	require.Equal(t, first.ID, f.runCopy(0, append(flags, "--detach")...).ID)

	require.NoError(t, f.CLI.ChangeLink(f.Ctx, "*", "*", "--heal"))
	f.requireDone(f.RunJobCommand(0, "job", "wait", first.ID))
	for _, destination := range f.destinations {
		requirePublishedLast(t, filepath.Join(destination, "CopyComplete.txt"), destination, 100)
	}
}

// requirePublishedLast requires that destination has objectCount generated objects, none newer than the sentinel.
func requirePublishedLast(t *testing.T, sentinelPath, destination string, objectCount int) {
	getChangeTime := func(path string) int64 {
		var status unix.Stat_t
		require.NoError(t, unix.Stat(path, &status))
		return status.Ctim.Nano()
	}
	others, err := filepath.Glob(filepath.Join(destination, "lane*/*/*"))
	require.NoError(t, err)
	require.Len(t, others, objectCount)
	for _, path := range others {
		require.LessOrEqual(t, getChangeTime(path), getChangeTime(sentinelPath))
	}
}

func TestWorkStoreInsideTheSourceMustBeExcluded(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("a")
	f.StartCluster("--work-store", filepath.Join(f.source, "work"))
	rejected := f.RequireExitCode(1, f.buildCopyArguments("--max-cost", "1")...)
	require.Contains(t, rejected.Stderr, "is inside the source")

	f.runCopy(0, "--max-cost", "1", "--exclude", "work/")
	f.requirePublishedFiles("a")
}

func TestDryRunNamesTheKeysThatConflictWithADestination(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("directory/a", "empty", "file", "unchanged")
	f.runCopy(0, "--max-cost", "1")
	for _, key := range []string{"directory", "empty", "file"} {
		require.NoError(t, os.RemoveAll(filepath.Join(f.source, key)))
	}
	f.writeSourceKeys("directory", "file/a/b", "new/a")
	require.NoError(t, os.Mkdir(filepath.Join(f.source, "empty"), 0o755))

	expected := map[string]string{
		"directory": "failed", "empty/": "failed", "file/a/b": "failed", "new/a": "pending", "unchanged": "unchanged",
	}
	for _, key := range []string{"directory/a", "empty", "file"} {
		expected[key] = "removed_at_source"
	}
	require.Equal(t, expected, f.getStatuses(f.runCopy(1, "--max-cost", "1", "--dry-run"), 0))
	expected["new/a"] = "copied"
	require.Equal(t, expected, f.getStatuses(f.runCopy(1, "--max-cost", "1"), 0))
}
