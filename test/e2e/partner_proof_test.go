package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestVerifyChecksASampleOrOnlySizesAndVersions(t *testing.T) {
	f := newFixture(t)
	f.generateSource(units.MB, 999)
	f.writeSourceFile("edited", []byte("before"))
	job := f.runCopy(0, "--max-cost", "1")
	destination := f.destinations[0]
	sampled := harness.RequireDocument[receipt.Summary](f, 0, "verify", destination, "--sample", "20%")
	require.InDelta(t, 200, sampled.ObjectsVerified, 100, "eight standard deviations")
	require.Equal(t, job.ObjectsTotal, sampled.ObjectsVerified+sampled.ObjectsNotSampled)
	require.Equal(t, 2, f.RunCommand("verify", destination, "--sample", "20").ExitCode)

	harness.RequireDocument[receipt.Summary](f, 0, "verify", destination, "--sizes-only")
	require.NoError(t, os.WriteFile(filepath.Join(destination, "edited"), []byte("after!"), 0o644))
	require.EqualValues(t, 1, harness.RequireDocument[receipt.Summary](f, 1, "verify", destination,
		"--sizes-only").ObjectsAltered)
	require.Contains(t, f.RunCommand("verify", destination+"-absent").Stderr, "no such file or directory")
}

func TestBucketReportHasTheProvidersChecksumAndVerifyStatesItsCost(t *testing.T) {
	f := newBucketFixture(t)
	f.writeSourceFile("check", []byte("123456789"))
	job := f.runCopy(0, "--max-cost", "1")
	result := f.RequireExitCode(0, "job", "report", job.ID, "--format", "csv", "--provider-checksums")
	require.Contains(t, result.Stdout, "CRC32C:4waSgw==", "the check value of CRC-32C")
	for _, destination := range f.destinations {
		result := f.RequireExitCode(0, "verify", destination, "--sizes-only")
		require.Regexp(t, `A full read of 1 object \(9 B\) costs about \$0\.0`, result.Stderr)
	}
}
