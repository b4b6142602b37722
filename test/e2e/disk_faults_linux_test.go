package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestDiskFaultWritebackErrorPublishesNoCorruptObject(t *testing.T) {
	runInMountNamespace(t, func(f *fixture) {
		f.writeSourceFile("object", generateBytes(96e6))
		// Parts overlap at this rate, so the sync that gets an error is often not that of the lost part.
		f.CLI.Flags = append(f.CLI.Flags, "--scale", "20")
		// A reboot empties the page cache, so the read-back finds a lost part even if its error was missed.
		if wasRebooted := f.copyThroughWritebackErrors(); wasRebooted {
			f.copyThroughWritebackErrors()
		}
	})
}

// copyThroughWritebackErrors copies to a new volume whose pool fills five times, and checks the copy on the device.
func (f *fixture) copyThroughWritebackErrors() (wasRebooted bool) {
	v := f.mountVolume()
	f.StartCluster()
	for poolSize := 32 * units.MiB; poolSize <= 80*units.MiB; poolSize += 12 * units.MiB {
		v.resizePool(poolSize)
		require.Contains(f.T, f.runCopy(4, "--max-cost", "1", "--retry-for", "1s").Reason, f.destinations[0])
	}
	v.resizePool(2 * volumeBytes)
	wasRebooted = v.rebootIfReadOnly()
	job := f.runCopy(0, "--max-cost", "1", "--retry-for", "1m")
	v.cutPower()
	f.requireDone(job)
	return wasRebooted
}

func TestDiskFaultPowerLossAfterDoneLosesNothing(t *testing.T) {
	t.Parallel()
	for _, syncMode := range []string{"hedged", "fsync", "syncfs"} {
		t.Run(syncMode, func(t *testing.T) {
			runInMountNamespace(t, func(f *fixture) {
				v := f.mountVolume()
				f.generateSource(4*units.MB, 200)
				arguments := f.buildCopyArguments("--max-cost", "1")
				arguments[3] = destinationRegions[0] + "=file://" + f.destinations[0] + "?sync=" + syncMode
				job := f.RunJobCommand(0, arguments...)
				v.cutPower()
				f.requireDone(job)
				harness.RequireDocument[verification](f, 0, "verify", f.destinations[0])
			})
		})
	}
}

func TestDiskFaultSyncStallPublishesNothingAndTheJobRecovers(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.destinations = f.destinations[:1]
		share := &faultyShare{}
		f.mountShare(f.destinations[0], share)
		f.writeSourceFile("object", generateBytes(24e6))
		process, job := f.startCopy("--max-cost", "1")
		func() {
			share.syncGate.Lock()
			defer share.syncGate.Unlock()
			stallEnd := job.ElapsedSeconds + 2*job.AdmittedPlan.DurationSeconds
			f.WaitUntil("the stall has lasted twice the planned duration", func() bool {
				job = f.GetJob(job.ID)
				require.Equal(t, "running", job.State, job.Reason)
				return job.ElapsedSeconds > stallEnd
			})
			require.Positive(t, share.stalledSyncCount.Load())
			require.NoFileExists(t, filepath.Join(f.destinations[0], "object"))
			require.NoError(t, syscall.Kill(f.findGateway(destinationRegions[0]).PID, syscall.SIGKILL))
		}()
		f.requireDone(f.WaitForJob(process, 0))
	})
}

func TestDiskFaultPowerLossKeepsNoReceiptOfUnsyncedContent(t *testing.T) {
	runInMountNamespace(t, func(f *fixture) {
		v := f.mountVolume()
		f.writeSourceFile("a-large", generateBytes(48e6))
		adoptedPath := f.writeSourceFile("z-adopted", generateBytes(4096))
		// Another tool sets the size, which the journal commits, and leaves the content in the page cache.
		copyPath := filepath.Join(f.destinations[0], "z-adopted")
		require.NoError(t, os.Mkdir(f.destinations[0], 0o755))
		f.runProgram("truncate", "--reference", adoptedPath, copyPath)
		f.runProgram("dd", "conv=notrunc", "if="+adoptedPath, "of="+copyPath)
		f.runProgram("touch", "--reference", adoptedPath, copyPath)
		f.StartCluster()
		f.runCopy(0, "--max-cost", "1", "--detach")
		f.WaitUntil("the adopted object has a receipt", func() bool {
			paths, err := filepath.Glob(filepath.Join(f.destinations[0], ".hopcopy/receipts/*/*"))
			require.NoError(t, err)
			if len(paths) > 0 {
				f.runProgram("sync", filepath.Dir(paths[0]))
			}
			return len(paths) > 0
		})
		v.cutPower()
		f.runProgram("cmp", adoptedPath, copyPath)
	})
}
