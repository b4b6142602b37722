package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

func TestOtherNamesOfAnAdoptedFileKeepTheirModificationTime(t *testing.T) {
	f := newFixture(t)
	f.writeSourceFile("object", []byte("content"))
	otherPath := f.writeSourceFile("object.old", []byte("content"))
	expectedTime := time.Unix(1e9, 0)
	require.NoError(t, os.Chtimes(otherPath, expectedTime, expectedTime))
	require.NoError(t, os.Mkdir(f.destinations[0], 0o755))
	require.NoError(t, os.Link(otherPath, filepath.Join(f.destinations[0], "object")))
	job := f.runCopy(0, "--max-cost", "1")
	info, err := os.Stat(otherPath)
	require.NoError(t, err)
	require.Equal(t, expectedTime, info.ModTime())
	require.EqualValues(t, 1, job.Destinations[0].ObjectsNeeded)
	f.requireDone(job)
}

func TestHardLinkSnapshotDuringAnUploadCostsNoResend(t *testing.T) {
	f := newFixture(t)
	f.destinations = f.destinations[:1]
	f.writeSourceFile("object", generateBytes(32e6))
	process, _ := f.startCopy("--max-cost", "1")
	stagedPaths, err := filepath.Glob(filepath.Join(f.destinations[0], ".hopcopy/staging/*/upload-*/data"))
	require.NoError(t, err)
	require.Len(t, stagedPaths, 1)
	require.NoError(t, os.Link(stagedPaths[0], f.destinations[0]+"-snapshot"))
	job := f.WaitForJob(process, 0)
	f.requireDone(job)
	require.Less(t, f.getInvoice(job).TotalUSD, 1.5*job.AdmittedPlan.CostUSD)
}

func (f *fixture) runCopyForWarnings() []string {
	return harness.RequireDocument[struct{ Warnings []string }](f, 0, f.buildCopyArguments("--max-cost", "1")...).Warnings
}

func TestUnfinishedCopyInTheSourceIsReportedAndItsJobStateSkipped(t *testing.T) {
	f := newFixture(t)
	skippedKeys := []string{"run/.hopcopy/owner.json", "run/.hopcopy/staging/job-1/upload-1/data", "run/.hopcopy/tmp/x"}
	copiedKeys := []string{"run/object", "run/staging/owner.json", "run/.hopcopy/receipts/run/0"}
	f.writeSourceKeys(skippedKeys...)
	f.writeSourceKeys(copiedKeys...)
	warnings := f.runCopyForWarnings()
	for _, key := range skippedKeys {
		require.NoFileExists(t, filepath.Join(f.destinations[0], key))
	}
	for _, key := range copiedKeys {
		require.FileExists(t, filepath.Join(f.destinations[0], key))
	}
	require.Len(t, warnings, 1)
	require.Contains(t, warnings[0], `"run" in the source is the destination of an unfinished job`)
}
