//go:build linux

package audit

import (
	"errors"
	"flag"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var previousBinaryPath = flag.String("previous-binary", "",
	"absolute path of the previous release's binary; without it, the upgrade is not checked")

func TestUpgradeResumesAPausedOverwrite(t *testing.T) {
	runUpgrade(newCluster(t, 2))
}

func TestUpgradeResumesAPausedOverwriteOfBuckets(t *testing.T) {
	runUpgrade(newBucketCluster(t))
}

// runUpgrade follows the upgrade steps of CHANGELOG.md.
func runUpgrade(c *cluster) {
	if *previousBinaryPath == "" {
		c.T.Skip("the upgrade needs -previous-binary")
	}
	c.CLI.Binary = filepath.Join(c.Root, "hopcopy")
	require.NoError(c.T, os.Symlink(*previousBinaryPath, c.CLI.Binary))
	c.startNodes(3)
	x := c.newTransfer("upgraded", 50e6, "--compress", "off")
	done := c.newTransfer("done", 5e6)
	done.submitJob()
	done.completeJob()
	x.submitJob()
	x.completeJob()
	x.source.prepareNextWeek()
	job := x.submitJob()
	x.waitForProgress(0.1 + 0.3*c.random.Float64())
	require.Equal(c.T, "paused", x.runJobCommand("job", "pause", job.ID).State)

	done.runWithoutPolling(func() { x.runWithoutPolling(c.replaceBinary) })
	done.completeJob()
	done.submitJob()
	for _, destination := range done.completeJob().Destinations {
		assert.Zero(c.T, destination.BytesNeeded, "an unchanged rerun sends bytes to %s", destination.Region)
	}
	x.submitJob()
	x.waitForProgress(0.6)
	c.signalNode(syscall.SIGKILL, matchRegions(destinationRegions...))
	assert.Equal(c.T, job.ID, x.completeJob().ID)
}

// replaceBinary restarts the cluster with the binary under test.
func (c *cluster) replaceBinary() {
	require.NoError(c.T, c.CLI.StopCluster())
	currentPath, err := filepath.Abs(*binaryPath)
	require.NoError(c.T, errors.Join(err, os.Remove(c.CLI.Binary), os.Symlink(currentPath, c.CLI.Binary)))
	c.startNodes(3)
}
