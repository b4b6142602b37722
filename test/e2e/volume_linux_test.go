package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/harness"
)

const volumeBytes = 256 * units.MiB

// A volume is an ext4 file system on a loop device. Its image is a sparse file in a tmpfs, which acts as a thin pool.
type volume struct {
	*fixture
	poolDirectory string
	imagePath     string
	mountPoint    string
}

func (f *fixture) runProgram(name string, arguments ...string) {
	f.T.Helper()
	output, err := exec.CommandContext(f.Ctx, name, arguments...).CombinedOutput()
	require.NoError(f.T, err, "%s", output)
}

// mountVolume makes a directory on a new volume the only destination.
func (f *fixture) mountVolume() volume {
	harness.SkipWithoutPrograms(f.T, "mkfs.ext4")
	v := volume{fixture: f, poolDirectory: f.T.TempDir(), mountPoint: f.T.TempDir()}
	v.imagePath = filepath.Join(v.poolDirectory, "image")
	require.NoError(f.T, unix.Mount("tmpfs", v.poolDirectory, "tmpfs", 0, ""))
	f.T.Cleanup(func() { require.NoError(f.T, unix.Unmount(v.poolDirectory, unix.MNT_DETACH)) })
	f.runProgram("mkfs.ext4", "-q", "-b", "4096", "-N", "4096", "-J", "size=4",
		"-E", "packed_meta_blocks=1,lazy_itable_init=0", v.imagePath, fmt.Sprint(int64(volumeBytes/units.KiB), "k"))
	// The journal and the inodes are at the start of the image, so a full pool fails only writes of other blocks.
	f.runProgram("fallocate", "--length=16M", v.imagePath)
	if output, err := exec.Command("mount", "-o", "loop", v.imagePath, v.mountPoint).CombinedOutput(); err != nil {
		f.T.Skipf("cannot mount a loop device: %v: %s", err, output)
	}
	f.T.Cleanup(func() { require.NoError(f.T, unix.Unmount(v.mountPoint, unix.MNT_DETACH)) })
	f.destinations = []string{filepath.Join(v.mountPoint, "copy")}
	return v
}

func (v volume) resizePool(size units.Bytes) {
	require.NoError(v.T, unix.Mount("tmpfs", v.poolDirectory, "tmpfs", unix.MS_REMOUNT, fmt.Sprint("size=", int64(size))))
}

// cutPower kills the cluster, and continues with only the bytes that have reached the block device.
func (v volume) cutPower() {
	require.NoError(v.T, v.CLI.KillCluster(v.Ctx))
	v.runProgram("cp", v.imagePath, v.imagePath+"-crashed")
	require.NoError(v.T, unix.Unmount(v.mountPoint, unix.MNT_DETACH))
	require.NoError(v.T, os.Rename(v.imagePath+"-crashed", v.imagePath))
	v.runProgram("mount", "-o", "loop", v.imagePath, v.mountPoint)
}

// rebootIfReadOnly recovers from an aborted journal. ext4 aborts it after a failed write of a directory block.
func (v volume) rebootIfReadOnly() (wasRebooted bool) {
	_, err := os.MkdirTemp(v.mountPoint, "probe")
	if err != nil {
		require.ErrorIs(v.T, err, unix.EROFS)
		v.cutPower()
	}
	return err != nil
}
