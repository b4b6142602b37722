package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

func TestSentinelThatTheSourceNoLongerHasIsRemovedOnlyByDelete(t *testing.T) {
	f := newFixture(t)
	flags := []string{"--max-cost", "1", "--publish-last", "Done"}
	f.writeSourceKeys("old/data", "old/Done", "open/data", "open/Done")
	f.runCopy(0, flags...)
	require.NoError(t, os.RemoveAll(filepath.Join(f.source, "old")))
	require.NoError(t, os.Remove(filepath.Join(f.source, "open/Done")))
	f.writeSourceKeys("open/added")

	f.runCopy(0, flags...)
	require.FileExists(t, filepath.Join(f.destinations[0], "old/Done"))
	require.FileExists(t, filepath.Join(f.destinations[0], "open/Done"))

	job := f.runCopy(0, append(flags, "--delete")...)
	f.requireDone(job)
	report := harness.RequireDocument[struct{ Objects []objectStatus }](f, 0, "job", "report", job.ID)
	for _, key := range []string{"old/data", "old/Done", "open/Done"} {
		require.Contains(t, report.Objects, objectStatus{Key: key, Status: "deleted"})
		require.NoFileExists(t, filepath.Join(f.destinations[0], key))
	}
	harness.RequireDocument[verification](f, 0, "verify", f.destinations[0])
}
