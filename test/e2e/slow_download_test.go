package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/harness"
)

// A read is paid for before it starts, so its fee is not part of the remaining cost.
func TestStatedCapSufficesWhilePaidDownloadsAreInProgress(t *testing.T) {
	const sizeBytes, internetUSDPerGB = 10e6, 0.15
	// With downloadLatency, about 2 MB are being read whenever the job checks its remaining cost.
	const downloadLatency = time.Second
	f, proxy := newProxiedSourceFixture(t, map[string][]byte{"reads": generateBytes(sizeBytes)})
	f.CLI.Environment = append(f.CLI.Environment, "AWS_ENDPOINT_URL=http://s3.test", "HTTP_PROXY=http://"+proxy.Address)
	runCopy := func(expectedExitCode int, maxCostUSD float64) harness.Job {
		return f.RunJobCommand(expectedExitCode, "cp", sourceRegion+"="+f.source,
			relayRegion+"="+f.destinations[0], "--compress", "off", "--max-cost", harness.FormatNumber(maxCostUSD))
	}
	refused := runCopy(harness.ExitRefused, sizeBytes*internetUSDPerGB/1e9)

	proxy.SetHandler(func(exchange *bucketserver.Exchange) {
		exchange.ForwardRequest()
		if exchange.IsDownload() && len(exchange.Body) > 1 { // The access check reads one byte.
			time.Sleep(downloadLatency)
		}
	})
	job := runCopy(0, refused.RequiredCostUSD)
	require.Equal(t, job.BytesTotal, job.Destinations[0].BytesVerified)
}
