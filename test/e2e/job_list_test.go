package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

func TestJobListFiltersAndPages(t *testing.T) {
	type page struct {
		Jobs          []harness.Job `json:"jobs"`
		NextPageToken string        `json:"next_page_token"`
	}
	f := newFixture(t)
	f.writeSourceKeys("key")
	f.StartCluster()
	ids := []string{
		f.runCopy(0, "--max-cost", "1").ID, f.runCopy(3, "--max-cost", "0.0000001").ID,
		f.runCopy(0, "--max-cost", "1", "--label", "week=2").ID,
	}
	requireJobs := func(expectedIDs []string, flags ...string) (nextPageToken string) {
		listed := harness.RequireDocument[page](f, 0, append([]string{"job", "list"}, flags...)...)
		require.Len(t, listed.Jobs, len(expectedIDs), flags)
		for index, job := range listed.Jobs {
			require.Equal(t, expectedIDs[index], job.ID, flags)
		}
		return listed.NextPageToken
	}
	requireJobs(ids, "--since", "2020-01-01")
	requireJobs(nil, "--since", "2200-01-01")
	requireJobs(ids[1:2], "--state", "failed,refused")
	requireJobs(ids[2:], "--label", "week=2")
	requireJobs(ids[:1], "--search", ids[0])
	token := requireJobs(ids[1:], "--limit", "2")
	require.Empty(t, requireJobs(ids[:1], "--limit", "2", "--page-token", token))
	for _, flag := range []string{"--state=finished", "--since=yesterday", "--limit=0", "--page-token=x"} {
		require.Contains(t, harness.RequireDocument[map[string]any](f, 2, "job", "list", flag)["error"], "expected")
	}
}
