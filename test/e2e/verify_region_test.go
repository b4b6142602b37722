package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVerifyPricesTheRegionOfItsBucket(t *testing.T) {
	f := newFixture(t)
	bucket := f.startProxiedBucket("s3")
	f.writeSourceKeys("reads")
	f.copyLocations(0, sourceRegion+"="+f.source, bucket.formatLocation("run"))
	declared := f.RequireExitCode(0, "verify", bucket.formatLocation("run")).Stderr
	require.Contains(t, declared, "within "+sourceRegion+",")
	require.NotContains(t, declared, "assume")
	require.Equal(t, declared, f.RequireExitCode(0, "verify", "s3://data/run").Stderr)

	f.CLI.Flags = nil // The built-in profile lacks sourceRegion.
	require.Contains(t, f.RequireExitCode(0, "verify", "s3://data/run").Stderr, "These prices assume aws:us-east-1")
}
