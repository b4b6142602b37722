package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

// writeDeliveryFile names the destinations ghent, which gets every key, and seoul, which has seoulFilter.
func (f *fixture) writeDeliveryFile(flagLines, seoulFilter string) string {
	path := filepath.Join(filepath.Dir(f.source), "partners.toml")
	require.NoError(f.T, os.WriteFile(path, fmt.Appendf(nil, `source = %q
max_cost = 1
%s
[partners.ghent]
destination = %q
filter = ["+ **"]
[partners.seoul]
destination = %q
filter = %s
`, sourceRegion+"="+f.source, flagLines, destinationRegions[0]+"="+f.destinations[0],
		destinationRegions[1]+"="+f.destinations[1], seoulFilter), 0o644))
	return path
}

func TestDeliveryFileNamesAndRestrictsThePartners(t *testing.T) {
	f := newFixture(t)
	bodies := make(chan string, 10)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		bodies <- string(body)
	}))
	defer server.Close()
	address := f.StartCluster("--webhook", server.URL).Nodes[0].Address
	f.writeSourceKeys("run/S1/reads", "run/S2/reads", "run/tmp/reads")
	path := f.writeDeliveryFile(`exclude = ["tmp/"]`, `["+ S1/", "- **"]`)
	job := f.RunJobCommand(0, "cp", "--delivery", path, "--max-cost", "2")
	require.InDelta(t, 2, job.MaxCostUSD, 0)
	for index, expected := range []harness.Destination{{Partner: "ghent", ObjectsVerified: 2}, {Partner: "seoul", ObjectsVerified: 1}} {
		require.Equal(t, expected.Partner, job.Destinations[index].Partner)
		require.Equal(t, expected.ObjectsVerified, job.Destinations[index].ObjectsVerified)
	}
	require.NoDirExists(t, filepath.Join(f.destinations[1], "run/S2"))
	require.Contains(t, f.RunCommand("job", "status", job.ID).Stdout, "seoul (azure:east=")
	require.Contains(t, <-bodies, `{"name":"seoul","is_complete":true,"objects_verified":1,"objects_failed":0}`)
	caller := httpCaller{f: f, address: address, credentialsPEM: f.readStateFile("client.pem")}
	require.Contains(t, caller.requireStatus(http.StatusOK, "/metrics", ""), `partner="seoul",region="azure:east"} 1`)

	f.destinations[1] += "-new"
	path = f.writeDeliveryFile("", `["+ **"]`)
	require.Contains(t, f.RunJobCommand(1, "cp", "--delivery", path).Reason,
		"partner seoul has another destination and another filter")
	require.NoDirExists(t, filepath.Join(f.destinations[1], "run"))
}
