//go:build linux

package faults

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

// deliverPreviousVersions moves each destination's previous versions to the source's path, and copies them back
// without faults, so that they have receipts from this source.
func (b *testbed) deliverPreviousVersions() {
	currentPath := filepath.Join(b.Root, "current-source")
	require.NoError(b.T, os.Rename(b.getSourcePath(), currentPath))
	for index, s := range b.scanners {
		if len(b.record.Destinations[index].Previous) == 0 {
			continue
		}
		require.NoError(b.T, os.Rename(s.root, b.getSourcePath()))
		b.RunJobCommand(0, "cp", "--max-cost", "1",
			sourceRegion+"="+b.getSourcePath(), b.schedule.DestinationRegions[index]+"="+s.root)
		require.NoError(b.T, os.RemoveAll(b.getSourcePath()))
		b.recordEarlierDelivery(index)
	}
	require.NoError(b.T, os.Rename(currentPath, b.getSourcePath()))
}

// checkFailuresAfterLostReceipts reports whether job failed only previous versions whose receipts a fault may have
// destroyed. The default policy keeps those, like another program's objects.
func (b *testbed) checkFailuresAfterLostReceipts(job jobStatus) bool {
	if b.replacesForeignObjects {
		return false
	}
	type reportRow struct{ Key, Destination, Status string }
	report, err := harness.FetchDocument[struct{ Objects []reportRow }](b.Ctx, b.CLI, "job", "report", job.ID)
	require.NoError(b.T, err)
	failures := slices.DeleteFunc(report.Objects, func(row reportRow) bool { return row.Status != "failed" })
	b.logEvent("%s: %s", job.State, job.Reason)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(failures) > 0 && !slices.ContainsFunc(failures, func(row reportRow) bool {
		destination := b.record.Destinations[slices.IndexFunc(b.scanners, func(s *scanner) bool {
			return s.root == row.Destination
		})]
		previous, hadVersion := destination.Previous[row.Key]
		isKept := hadVersion && readVersion(filepath.Join(row.Destination, row.Key)) == previous
		return !isKept || !b.record.hasLostReceipts(destination)
	})
}
