package e2e

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/harness"
)

func (f *fixture) waitForBottleneck(job harness.Job, expectedKind, expectedText string) {
	var history []string
	f.WaitUntil("the bottleneck is "+expectedText, func() bool {
		status := f.GetJob(job.ID)
		require.False(f.T, status.HasStopped())
		if len(history) == 0 || history[len(history)-1] != status.Bottleneck {
			history = append(history, status.Bottleneck)
			f.T.Logf("after %.1f s: %s", status.ElapsedSeconds, status.Bottleneck)
		}
		return status.BottleneckKind == expectedKind && strings.Contains(status.Bottleneck, expectedText)
	})
}

func TestStatusNamesASlowBucket(t *testing.T) {
	f := newFixture(t)
	bucket := f.startProxiedBucket("gs")
	f.destinations[0] = "gs://data/copy"
	f.CLI.Flags = []string{"--profile", "testdata/relay"}
	limiter := rate.NewLimiter(rate.Limit(units.MB), int(16*units.MB))
	require.NoError(t, limiter.WaitN(f.Ctx, limiter.Burst()))
	bucket.SetHandler(func(exchange *bucketserver.Exchange) {
		exchange.Status = http.StatusRequestTimeout
		if limiter.WaitN(exchange.Request.Context(), len(exchange.RequestBody)) == nil {
			exchange.ForwardRequest()
		}
	})
	f.generateSource(200*units.MB, 1000)
	f.StartCluster()
	f.waitForBottleneck(f.runCopy(0, "--max-cost", "1", "--detach"), "store", "gs://data/copy")
	limiter.SetLimit(rate.Inf)
}

func TestStatusAndMetricsNameAQuota(t *testing.T) {
	f := newFixture(t)
	f.generateSource(200*units.MB, 400)
	caller := httpCaller{f: f, address: f.StartCluster().Nodes[0].Address, credentialsPEM: f.readStateFile("client.pem")}
	f.waitForBottleneck(f.runCopy(0, "--max-cost", "1", "--label", "week=1", "--detach"), "quota", "limit of 2 VMs")
	metrics := caller.requireStatus(http.StatusOK, "/metrics", "")
	for _, name := range []string{
		"job_bottleneck", "job_expected_cost_usd", "job_remaining_seconds", "job_label", "month_spent_usd",
		"destination_bytes_per_second", "destination_remaining_seconds",
	} {
		require.Regexp(t, `\nhopcopy_`+name+`(\{.*\})? [0.]*[1-9]`, metrics)
	}
}
