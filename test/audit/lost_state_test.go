//go:build linux

package audit

import (
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/localcloud/dataset"
)

func TestCopiesWithoutReceiptsAreAdoptedAndKept(t *testing.T) {
	c := newCluster(t, 2)
	c.startNodes(1)
	x := c.newTransfer("adopted", 30e6, "--existing", "replace")
	// Another program's copy has no receipts, and other modes and times.
	// The rename hides its partial files from the scans.
	require.NoError(t, os.CopyFS(x.getPath("temporary"), os.DirFS(x.source.root)))
	require.NoError(t, os.Rename(x.getPath("temporary"), x.getPath(westRegion)))
	x.waitForScans()
	west := &directoryScanner{root: x.getPath(westRegion)}
	keptFiles := west.scanFiles(t)
	x.source.prepareNextWeek()
	maps.DeleteFunc(keptFiles, func(key string, o object) bool {
		digest, isInSource := x.source.digests[key]
		return isInSource && digest != o.Digest
	})
	x.submitJob()
	x.waitForProgress(0.1 + 0.4*c.random.Float64())
	c.signalNode(syscall.SIGKILL, matchRegions(westRegion))
	c.signalNode(syscall.SIGKILL, matchRegions(sourceRegion))
	x.completeJob()
	require.NotEmpty(t, keptFiles)
	assert.Subset(t, west.scanFiles(t), keptFiles)
}

// TestDefaultKeepsAndNamesAnotherProgramsFiles has no record, whose checks allow no failure of an unchanged key.
func TestDefaultKeepsAndNamesAnotherProgramsFiles(t *testing.T) {
	c := newCluster(t, 2)
	c.startNodes(1)
	s := newSource(newRecorder(t, filepath.Join(c.Root, "unchecked")), filepath.Join(c.Root, "source"), c.random)
	require.NoError(t, dataset.Generate(s.root,
		dataset.Spec{Seed: *seed, TotalBytes: 30e6, ObjectCount: 400, Content: dataset.ContentBinary}))
	s.recordChanges(time.Now())
	west := &directoryScanner{root: filepath.Join(c.Root, westRegion)}
	eastPath := filepath.Join(c.Root, eastRegion)
	require.NoError(t, os.CopyFS(west.root, os.DirFS(s.root)))
	foreignFiles := west.scanFiles(t)
	s.editFiles(0.5)

	job := c.RunJobCommand(0, "cp", "--max-cost", "0.1", "--delete", "--detach",
		sourceRegion+"="+s.root, westRegion+"="+west.root, eastRegion+"="+eastPath)
	c.waitForJobProgress(job.ID, 0.1+0.4*c.random.Float64())
	c.signalNode(syscall.SIGKILL, matchRegions(westRegion))
	c.signalNode(syscall.SIGKILL, matchRegions(sourceRegion))
	c.RequireExitCode(exitCodeByState["failed"], "job", "wait", job.ID)

	westFiles := west.scanFiles(t)
	assert.Subset(t, westFiles, foreignFiles)
	var conflictingKeys []string
	for key, digest := range s.digests {
		if _, isForeign := foreignFiles[key]; !isForeign {
			assert.Equal(t, digest, westFiles[key].Digest, key)
		} else if foreignFiles[key].Digest != digest {
			conflictingKeys = append(conflictingKeys, key)
		}
	}
	require.NotEmpty(t, conflictingKeys)
	assert.ElementsMatch(t, conflictingKeys, c.listFailedKeys(job.ID, westRegion))
	assert.Empty(t, c.listFailedKeys(job.ID, eastRegion))
	assert.NoError(t, dataset.CompareTrees(s.root, eastPath))
}

func TestJobSurvivesLossOfAllCoordinatorState(t *testing.T) {
	c := newCluster(t, 2)
	c.startNodes(1)
	x := c.newTransfer("orphaned", 60e6, "--compress", "off")
	job := x.submitJob()
	x.waitForProgress(0.1 + 0.3*c.random.Float64())
	x.runWithoutPolling(func() {
		c.signalNode(syscall.SIGKILL, isLeader)
		x.waitUntil("the end of the gateways' leases", func() bool { return len(c.CLI.ListGatewayIDs()) == 0 })
		assert.Zero(t, x.runCommand("cluster", "invoice", "--job", job.ID, "--json").ExitCode)
		require.NoError(t, os.Rename(filepath.Join(c.CLI.StateDirectory, "coordinator-1"), filepath.Join(c.Root, "lost")))
		c.startNodes(1)
	})
	assert.Equal(t, job.ID, x.completeJob().ID)
}

// TestJobRepairsARemovedDestination has no record, whose checks would report the removal as a loss.
func TestJobRepairsARemovedDestination(t *testing.T) {
	c := newCluster(t, 1)
	c.startNodes(1)
	sourcePath := filepath.Join(c.Root, "source")
	require.NoError(t, dataset.Generate(sourcePath,
		dataset.Spec{Seed: *seed, TotalBytes: 12e6, ObjectCount: 200, Content: dataset.ContentBinary}))
	for name, removedGlob := range map[string]string{"deleted": "deleted", "emptied": "emptied/[^.]*"} {
		copyPath := filepath.Join(c.Root, name)
		job := c.RunJobCommand(0, "cp", sourceRegion+"="+sourcePath,
			westRegion+"="+copyPath,
			"--max-cost", "0.1", "--strategy", "direct", "--detach")
		c.WaitUntil("an object is verified", func() bool {
			job = c.GetJob(job.ID)
			return job.Destinations[0].ObjectsVerified > 0
		})
		paths, err := filepath.Glob(filepath.Join(c.Root, removedGlob))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		c.logFault("destination: %s", name)
		removedRoot := t.TempDir()
		for _, path := range paths {
			require.NoError(t, os.Rename(path, filepath.Join(removedRoot, filepath.Base(path))))
		}
		if result := c.RunCommand("job", "wait", job.ID); name == "deleted" &&
			result.ExitCode == exitCodeByState["paused"] {
			assert.Contains(t, result.Stdout, "cannot open the root directory")
			c.RequireExitCode(0, "job", "resume", job.ID, "--detach")
		}
		c.RequireExitCode(0, "job", "wait", job.ID)
		require.NoError(t, dataset.CompareTrees(sourcePath, copyPath), name)
		c.RequireExitCode(0, "verify", copyPath)
	}
}
