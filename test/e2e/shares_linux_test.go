package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

func TestListedNamesWhoseLookupsFindNothingFailByName(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.writeSourceKeys("intact", "missing-file", "missing-directory/file")
		f.mountShare(f.source, &faultyShare{missingPrefix: "missing"})
		result := f.RequireExitCode(1, f.buildCopyArguments("--max-cost", "1")...)
		require.Contains(t, result.Stdout, `"missing-file"`)
		require.Contains(t, result.Stdout, `"missing-directory/"`)
		require.FileExists(t, filepath.Join(f.destinations[0], "intact"))
		require.NoFileExists(t, filepath.Join(f.destinations[0], ".hopcopy/complete.json"))
	})
}

func TestSourceWithUnstableInodeNumbersIsCopied(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.generateSource(units.MB, 20)
		f.mountShare(f.source, &faultyShare{renumbersInodes: true})
		f.requireDone(f.runCopy(0, "--max-cost", "1"))
	})
}

func TestEachFileOnAFUSEMountIsSyncedWithFsync(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		const objectCount = 500
		f.destinations = f.destinations[:1]
		f.generateSource(50*units.KiB, objectCount)
		share := &faultyShare{}
		f.mountShare(f.destinations[0], share)
		f.runCopy(0, "--max-cost", "1")
		require.GreaterOrEqual(t, share.syncCount.Load(), int64(objectCount))
	})
}

func TestShareThatDeniesAttributesGetsTheContentAndAWarning(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.destinations = f.destinations[:1]
		f.generateSource(units.MB, 20)
		require.NoError(t, os.Chmod(f.writeSourceFile("read-only", generateBytes(1e6)), 0o444))
		require.NoError(t, os.Mkdir(filepath.Join(f.source, "private"), 0o700))
		f.mountShare(f.destinations[0], &faultyShare{deniesAttributes: true})
		warnings := f.runCopyForWarnings()
		require.Len(t, warnings, 2)
		require.Contains(t, warnings[0], "permission bits")
		require.Contains(t, warnings[1], "modification times")
		f.runProgram("diff", "-r", "--no-dereference", "-x", ".hopcopy", f.source, f.destinations[0])
		require.Zero(t, f.runCopy(0, "--max-cost", "1").Destinations[0].ObjectsNeeded)
	})
}

func TestDryRunFailsIfTheCopyCannotFit(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		for _, key := range []string{"first", "second"} {
			require.NoError(t, os.Truncate(f.writeSourceFile(key, nil), 6e6))
		}
		remount := f.mountDestination(10 * units.MB)
		f.destinations[1] = filepath.Join(f.destinations[1], "missing/copy")
		result := f.RequireExitCode(1, f.buildCopyArguments("--max-cost", "1", "--dry-run")...)
		require.Contains(t, result.Stdout, "cannot fit: destination 2 has 10 MB free, and needs 12 MB")
		remount(0, 20*units.MB)
		f.runCopy(0, "--max-cost", "1", "--dry-run")
	})
}
