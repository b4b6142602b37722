package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestDoctorPrintsAPolicyThatPassesItsChecks(t *testing.T) {
	type document struct {
		Checks []struct {
			Error      string
			LeastGrant string `json:"least_grant"`
		}
	}
	f := newFixture(t)
	server, _ := f.startBucketServer(bucketserver.MinIO, "relay")
	runDoctor := func(policy string, expectedExitCode int) (cause, leastGrant string) {
		section, _ := f.formatRestrictedRemote(server, "partner", policy)
		f.writeRemotes(section + "url = s3://data/copy")
		checks := harness.RequireDocument[document](f, expectedExitCode, "doctor",
			"--json", sourceRegion+"="+f.source, "s3://data/copy").Checks
		return checks[len(checks)-1].Error, checks[len(checks)-1].LeastGrant
	}
	cause, policy := runDoctor(backend.DescribeLeastGrant("s3://data/other", server.Address, store.Settings{}, true), 1)
	require.Contains(t, cause, "s3:ListBucket")
	harness.RequireDocument[document](f, 1, "doctor", "--json")
	runDoctor(policy, 0)
	require.Len(t, harness.RequireDocument[document](f, 0, "doctor", "--json").Checks, 3)
}

func TestNegotiatedPricesApplyToQuotesAndInvoices(t *testing.T) {
	f := newFixture(t)
	f.writeSourceFile("key", generateBytes(5e6))
	path := filepath.Join(t.TempDir(), "prices.csv")
	require.NoError(t, os.WriteFile(path, []byte("Contract\nSrc;USD_per_GB\nAWS:*;0,001\n"), 0o644))
	arguments := []string{
		"plan", "--json", "--from", sourceRegion, "--to", "gcp:west", "--size", "1TB", "--min-gbps", "0.001",
	}
	type plan struct {
		CostUSD float64 `json:"cost_usd"`
	}
	listed := harness.RequireDocument[plan](f, 0, arguments...)
	require.Less(t, harness.RequireDocument[plan](f, 0, append(arguments, "--prices", path)...).CostUSD, listed.CostUSD-50)
	f.destinations = f.destinations[:1]
	job := f.runCopy(0, "--max-cost", "1", "--strategy", "direct", "--prices", path)
	f.requireDone(job)
	require.True(t, slices.ContainsFunc(harness.RequireDocument[struct {
		Links []struct{ Bytes, USD float64 }
	}](f, 0, "cluster", "invoice", "--job", job.ID).Links, func(link struct{ Bytes, USD float64 }) bool {
		return link.Bytes > 5e6 && link.USD/link.Bytes*1e9 < 0.0011
	}))

	require.NoError(t, os.WriteFile(path, []byte("src,usd_per_gb\namazon:*,0.001\n"), 0o644))
	require.Contains(t, f.RunCommand(append(arguments, "--prices", path)...).Stderr,
		`no link matches src "amazon:*"`)
}
