package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// largeSentinelBytes exceeds the first segment of a job at the fixture's rates.
const largeSentinelBytes = 10_000_000

func TestSentinelThatSpansSegmentsIsDeferredAndWithdrawnWithItsDirectory(t *testing.T) {
	f := newFixture(t)
	writeOldFile := func(key string, size int) {
		require.NoError(t, os.Chtimes(f.writeSourceFile(key, generateBytes(size)), time.Time{}, time.Now().Add(-2*time.Hour)))
	}
	writeOldFile("Done", 1)
	writeOldFile("finished/Done", largeSentinelBytes)
	writeOldFile("finished/reads", 1)
	writeOldFile("running/Done", largeSentinelBytes+1)
	f.writeSourceKeys("running/reads")
	flags := []string{"--max-cost", "1", "--publish-last", "Done"}
	deferringFlags := append([]string{"--min-age", "1h"}, flags...)
	f.StartCluster()
	job := f.runCopy(0, deferringFlags...)
	f.requirePublishedFiles("finished/Done", "finished/reads")
	require.Equal(t, "deferred", f.getStatuses(job, 0)["running/Done"])
	f.requireDone(f.runCopy(0, flags...))

	writeOldFile("finished/Done", largeSentinelBytes+2)
	writeOldFile("finished/report", 1)
	f.writeSourceKeys("finished/summary")
	f.runCopy(0, deferringFlags...)
	require.NoFileExists(t, filepath.Join(f.destinations[0], "finished/Done"))
	f.requireDone(f.runCopy(0, flags...))
}
