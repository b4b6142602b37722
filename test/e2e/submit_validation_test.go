package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/harness"
)

// startAPICluster starts a cluster with flags, and returns a caller that has its client certificate.
func (f *fixture) startAPICluster(flags ...string) httpCaller {
	f.writeSourceKeys("object")
	address := f.StartCluster(flags...).Nodes[0].Address
	return httpCaller{f: f, address: address, credentialsPEM: f.readStateFile("client.pem")}
}

// formatSpecFields returns the JSON fields of a valid job spec, without the enclosing braces.
func (f *fixture) formatSpecFields(destination string) string {
	return fmt.Sprintf(`"source": {"region": %q, "url": %q}, "destinations": [{"region": %q, "url": %q}],
		"maxCostNanodollars": 1000000000`, sourceRegion, f.source, destinationRegions[0], destination)
}

func TestSubmitJobRejectsUnknownFieldsByName(t *testing.T) {
	f := newFixture(t)
	caller := f.startAPICluster()
	for field, format := range map[string]string{
		"exclude":      `{"spec": {%s, "exclude": ["private/*"]}}`,
		"max_cost_usd": `{"spec": {%s, "max_cost_usd": 0.01}}`,
		"dryRun":       `{"spec": {%s}, "dryRun": true}`,
	} {
		request := fmt.Sprintf(format, f.formatSpecFields(f.destinations[0]))
		require.Contains(t, caller.requireStatus(http.StatusBadRequest, jobServicePath+"SubmitJob", request), field)
	}
	require.Empty(t, f.ListJobs())
}

func TestSubmitJobRejectsAUsedRequestIDWithAnotherDestination(t *testing.T) {
	f := newFixture(t)
	caller := f.startAPICluster()
	formatRequest := func(destination string) string {
		return fmt.Sprintf(`{"requestId": "week-1", "spec": {%s}}`, f.formatSpecFields(destination))
	}
	caller.requireStatus(http.StatusOK, jobServicePath+"SubmitJob", formatRequest(f.destinations[0]))
	statusCode, body := caller.sendRequest(jobServicePath+"SubmitJob", formatRequest(f.destinations[1]))
	require.NotEqual(t, http.StatusOK, statusCode)
	require.Contains(t, body, "was already used")
}

func TestSubmitJobRejectsADestinationInsideTheWorkStore(t *testing.T) {
	f := newFixture(t)
	workStore := filepath.Join(filepath.Dir(f.source), "work")
	require.NoError(t, os.Mkdir(workStore, 0o700))
	caller := f.startAPICluster("--work-store", workStore)
	request := fmt.Sprintf(`{"spec": {%s}}`, f.formatSpecFields(filepath.Join(workStore, ".hopcopy/marks")))
	caller.requireStatus(http.StatusBadRequest, jobServicePath+"SubmitJob", request)
}

func TestDeadlineIsRefusedIfAnotherJobNeedsTheVMsForItsOwn(t *testing.T) {
	f := newFixture(t)
	f.useMesh(newEndpointMesh())
	// One job takes about 400 s on the only VM of each region, so two cannot meet a deadline of 600 s.
	f.generateSource(5*units.MB, 50)
	f.StartCluster("--scale", "0.002")
	both := f.destinations
	f.destinations = both[:1]
	first := f.runCopy(0, "--deadline", "600s", "--detach")
	f.WaitUntil("the first job runs", func() bool {
		return f.GetJob(first.ID).State == "running"
	})
	f.destinations = both[1:]
	require.Contains(t, f.runCopy(harness.ExitRefused, "--deadline", "600s").Reason, first.ID)
}
