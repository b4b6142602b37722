package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

func TestLocalCloudChargesTheDownloadFromADistantBucket(t *testing.T) {
	// The internet price is the highest of the links that leave sourceRegion.
	const sizeBytes, internetUSDPerGB = 20e6, 0.15
	const downloadUSD = sizeBytes * internetUSDPerGB / 1e9
	f, proxy := newProxiedSourceFixture(t, map[string][]byte{"reads": generateBytes(sizeBytes)})
	// The endpoint is not a loopback address, but its requests stay on loopback through HTTP_PROXY.
	f.CLI.Environment = append(f.CLI.Environment, "AWS_ENDPOINT_URL=http://s3.test", "HTTP_PROXY=http://"+proxy.Address)
	// The link to relayRegion costs a fraction of the internet price.
	arguments := []string{"cp", "--json", sourceRegion + "=" + f.source, relayRegion + "=" + f.destinations[0]}
	refused := f.RunJobCommand(harness.ExitRefused,
		append(arguments, "--max-cost", harness.FormatNumber(downloadUSD))...)

	result := f.RunCommand(append(arguments, "--max-cost", harness.FormatNumber(refused.RequiredCostUSD))...)
	job, err := harness.DecodeResult[harness.Job](result, 0)
	require.NoError(t, err)
	require.Contains(t, result.Stderr, "runs on this machine")
	require.Equal(t, relayRegion, job.Destinations[0].Region)
	require.Greater(t, job.AdmittedPlan.CostUSD, downloadUSD)
	require.Greater(t, job.SpentUSD, downloadUSD)
	require.Less(t, job.SpentUSD, 1.1*downloadUSD)
	require.FileExists(t, f.destinations[0]+"/reads")
}
