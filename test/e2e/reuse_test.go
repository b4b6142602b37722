package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

// reusedSizes has objects of one part and of several, in a directory and in a bucket.
var reusedSizes = []int{2e6, 9e6 + 1, 30e6 + 2}

const reusedBytes = 41e6 + 3

func (f *fixture) writeReusedFiles(directories ...string) {
	for _, directory := range directories {
		for index, size := range reusedSizes {
			f.writeSourceFile(fmt.Sprint(directory, "/", index), generateBytes(size))
		}
	}
}

func TestFilesUnderFourKeysAreBilledOnce(t *testing.T) {
	f := newFixture(t)
	f.writeReusedFiles("a")
	single := f.runCopy(0, "--max-cost", "1")

	f.destinations = []string{f.destinations[0] + "4", f.destinations[1] + "4"}
	f.writeReusedFiles("b", "c", "d")
	require.NoError(t, os.Chmod(filepath.Join(f.source, "c/1"), 0o600))
	dryRun := f.runCopy(0, "--max-cost", "1", "--dry-run")
	require.EqualValues(t, 3*reusedBytes, dryRun.Destinations[0].BytesReused)
	require.Contains(t, f.RunCommand("job", "status", dryRun.ID).Stdout, "75.0% of what it lacked")

	job := f.runCopy(0, "--max-cost", harness.FormatNumber(1.5*single.SpentUSD))
	f.requireDone(job)
	t.Logf("bill of four keys over one: %.4f", job.SpentUSD/single.SpentUSD)
	require.LessOrEqual(t, job.SpentUSD, 1.05*single.SpentUSD)
	for index, destination := range f.destinations {
		for key, status := range f.getStatuses(job, index) {
			require.Equal(t, map[bool]string{true: "copied", false: "reused"}[key[0] == 'a'], status, key)
			info, err := os.Stat(filepath.Join(destination, key))
			require.NoError(t, err)
			require.EqualValues(t, 1, info.Sys().(*syscall.Stat_t).Nlink, key)
		}
		requireMode(t, 0o600, filepath.Join(destination, "c/1"))
		f.RunJSONCommand(0, "verify", destination)
	}
	require.Zero(t, f.runCopy(0, "--max-cost", "1").Destinations[0].ObjectsNeeded)
}

func TestMovedDirectoryIsReusedBeforeItsOldKeysAreDeleted(t *testing.T) {
	f := newFixture(t)
	f.writeReusedFiles("incoming")
	first := f.runCopy(0, "--max-cost", "1")
	for _, move := range [][2]string{{"incoming", "released"}, {"released", "archive"}} {
		require.NoError(t, os.Rename(filepath.Join(f.source, move[0]), filepath.Join(f.source, move[1])))
		job := f.runCopy(0, "--max-cost", "1", "--delete")
		f.requireDone(job)
		require.EqualValues(t, reusedBytes, job.Destinations[1].BytesReused)
		t.Logf("bill of the move over the copy: %.4f", job.SpentUSD/first.SpentUSD)
		require.LessOrEqual(t, job.SpentUSD, 0.02*first.SpentUSD)
	}
}

func TestEditedCopyIsNotReused(t *testing.T) {
	f := newFixture(t)
	f.writeReusedFiles("a")
	f.runCopy(0, "--max-cost", "1")
	for index, size := range reusedSizes {
		path := filepath.Join(f.destinations[0], "a", fmt.Sprint(index))
		info, err := os.Stat(path)
		require.NoError(t, err)
		edited := generateBytes(size)
		edited[size/3]++
		require.NoError(t, os.WriteFile(path, edited, 0o644))
		require.NoError(t, os.Chtimes(path, time.Time{}, info.ModTime()))
	}
	require.NoError(t, os.Rename(filepath.Join(f.source, "a"), filepath.Join(f.source, "b")))
	job := f.runCopy(0, "--max-cost", "1")
	for _, destination := range f.destinations {
		require.NoError(t, os.RemoveAll(filepath.Join(destination, "a")))
	}
	f.requireDone(job)
	require.Zero(t, job.Destinations[0].BytesReused)
	require.EqualValues(t, reusedBytes, job.Destinations[1].BytesReused)
}

func TestDuplicateOfAFailedObjectIsSent(t *testing.T) {
	f := newFixture(t)
	content := generateBytes(9e6)
	f.writeSourceFile("a", content)
	f.writeSourceFile("b", content)
	require.NoError(t, os.MkdirAll(filepath.Join(f.destinations[0], "a/directory"), 0o755))
	job := f.runCopy(1, "--max-cost", "1")
	require.Equal(t, map[string]string{"a": "failed", "b": "copied"}, f.getStatuses(job, 0))
	require.Equal(t, map[string]string{"a": "copied", "b": "reused"}, f.getStatuses(job, 1))
	require.Zero(t, job.Destinations[0].BytesReused)
	require.EqualValues(t, 18e6, job.Destinations[0].BytesNeeded)
	published, err := os.ReadFile(filepath.Join(f.destinations[0], "b"))
	require.NoError(t, err)
	require.Equal(t, content, published)
	f.requireWithinCap(job)
}

func TestFilesThatDifferInOneByteAreAllSent(t *testing.T) {
	f := newFixture(t)
	content := generateBytes(2e6)
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(8) {
		content[500_000] = byte(index)
		f.writeSourceFile(fmt.Sprint(index), content)
	}
	job := f.runCopy(0, "--max-cost", "1")
	f.requireDone(job)
	require.Zero(t, job.Destinations[0].BytesReused)
}

func TestBucketsReuseDuplicatesAndMovedKeysWithTheirOwnAttributes(t *testing.T) {
	for _, destination := range []string{"s3:data/copy", "gs:data/copy", "az:data/copy"} {
		t.Run(destination[:2], func(t *testing.T) {
			f := newBucketFixture(t)
			regions := map[string]string{"s3": "aws:source", "gs": "gcp:west", "az": "azure:east"}
			source := map[bool]string{true: "az:data/run", false: "s3:data/run"}[destination[:2] == "s3"]
			formatLocation := func(remote string) string { return regions[remote[:2]] + "=" + remote[:3] + "//" + remote[3:] }
			copyTo := func(remote string, flags ...string) harness.Job {
				arguments := []string{"cp", formatLocation(source), formatLocation(remote), "--max-cost", "1"}
				job := f.RunJobCommand(0, append(arguments, flags...)...)
				f.runRclone("check", "--download", "--exclude", ".hopcopy/**", source, remote)
				f.requireWithinCap(job)
				return job
			}
			f.writeReusedFiles(".")
			upload := func(name string) {
				f.runRclone("copy", f.source, source+"/"+name, "--metadata", "--metadata-set=content-type=text/x-"+name)
			}
			upload("a")
			single := copyTo(destination)

			f.runRclone("delete", source+"/a")
			upload("b")
			moved := copyTo(destination, "--delete")
			require.EqualValues(t, reusedBytes, moved.Destinations[0].BytesReused)

			for _, name := range []string{"a", "c", "d"} {
				upload(name)
			}
			job := copyTo(destination + "4")
			require.EqualValues(t, 3*reusedBytes, job.Destinations[0].BytesReused)
			t.Logf("bills over one copy: move %.4f, four keys %.4f",
				moved.SpentUSD/single.SpentUSD, job.SpentUSD/single.SpentUSD)
			types := f.runRclone("lsf", "--format", "m", destination+"4/d")
			require.Equal(t, "text/x-d\ntext/x-d\ntext/x-d\n", types)
		})
	}
}
