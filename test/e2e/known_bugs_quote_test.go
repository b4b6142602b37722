package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

func TestKnownBug128AdmittedJobPausesIfUncomparedCopiesDiffer(t *testing.T) {
	f := newFixture(t)
	f.writeInPlaceFiles(f.destinations...)
	for index := inPlaceFileCount / 2; index < inPlaceFileCount; index++ {
		for _, destination := range f.destinations {
			path := filepath.Join(destination, formatInPlaceKey(index))
			require.NoError(t, os.WriteFile(path, make([]byte, inPlaceFileBytes+index), 0o600))
		}
	}
	job := f.runCopy(harness.ExitPaused, "--max-cost", "0.002", "--compress", "off")
	require.NotEmpty(t, job.FindEvents("planned"))
	require.Greater(t, job.RequiredCostUSD, job.MaxCostUSD)
	f.requireWithinCap(job)
}
