package e2e

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/coordinator/consensus"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/test/harness"
)

const (
	jobServicePath = "/hopcopy.v1.JobService/"
	overviewPath   = "/hopcopy.v1.MonitorService/GetOverview"
)

// httpCaller calls one coordinator as curl would.
type httpCaller struct {
	f              *fixture
	address, token string
	credentialsPEM []byte
}

func (f *fixture) readStateFile(name string) []byte {
	content, err := os.ReadFile(filepath.Join(f.CLI.StateDirectory, name))
	require.NoError(f.T, err)
	return content
}

// sendRequest sends a GET request, or a POST request if body is not empty.
func (c httpCaller) sendRequest(path, body string) (statusCode int, responseBody string) {
	t := c.f.T
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	require.True(t, config.RootCAs.AppendCertsFromPEM(c.f.readStateFile("ca.pem")))
	if c.credentialsPEM != nil {
		certificate, err := tls.X509KeyPair(c.credentialsPEM, c.credentialsPEM)
		require.NoError(t, err)
		config.Certificates = []tls.Certificate{certificate}
	}
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(c.f.Ctx, method, "https://"+c.address+path, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	client := http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
	response, err := client.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content)
}

func (c httpCaller) requireStatus(expectedStatusCode int, path, body string) string {
	c.f.T.Helper()
	statusCode, responseBody := c.sendRequest(path, body)
	require.Equal(c.f.T, expectedStatusCode, statusCode, "%s: %s", path, responseBody)
	return responseBody
}

func (c httpCaller) waitForReadiness(expectedStatusCode int) {
	c.f.WaitUntil(fmt.Sprint("/readyz answers ", expectedStatusCode), func() bool {
		statusCode, _ := c.sendRequest("/readyz", "")
		return statusCode == expectedStatusCode
	})
}

func TestEachRouteRequiresItsCredentials(t *testing.T) {
	f := newFixture(t)
	address := f.StartCluster().Nodes[0].Address
	token := harness.RequireDocument[pageDocument](f, 0, "cluster", "page").Token
	authority, err := pki.ParseAuthority(f.readStateFile("authority.pem"))
	require.NoError(t, err)
	gateway, err := authority.IssueCredentials(pki.Identity{Role: pki.RoleGateway, Name: "gw-1"})
	require.NoError(t, err)
	otherAuthority, err := pki.NewAuthority()
	require.NoError(t, err)
	otherToken, err := otherAuthority.DeriveReadToken(nil)
	require.NoError(t, err)

	for _, route := range []struct {
		path, body                        string
		anonymous, token, gateway, client int
	}{
		{"/healthz", "", 200, 200, 200, 200},
		{"/readyz", "", 200, 200, 200, 200},
		{"/", "", 401, 200, 403, 200},
		{"/unknown", "", 401, 404, 403, 404},
		{"/metrics", "", 401, 200, 403, 200},
		{"/page/" + otherToken + "/main.js", "", 401, 401, 403, 200},
		{overviewPath, "{}", 401, 200, 403, 200},
		{jobServicePath + "ListJobs", "{}", 401, 200, 403, 200},
		{jobServicePath + "GetCluster", "{}", 401, 200, 403, 200},
		{jobServicePath + "GetJob", "{}", 401, 404, 403, 404},
		{jobServicePath + "SubmitJob", "{}", 401, 401, 403, 400},
		{jobServicePath + "PauseJob", "{}", 401, 401, 403, 404},
		{jobServicePath + "ResumeJob", "{}", 401, 401, 403, 404},
		{jobServicePath + "CancelJob", "{}", 401, 401, 403, 404},
		{"/hopcopy.v1.ControlService/Attach", "{}", 401, 401, 505, 403},
		{consensus.HandlerPath + "/members", "", 401, 401, 403, 403},
	} {
		body := httpCaller{f: f, address: address}.requireStatus(route.anonymous, route.path, route.body)
		require.True(t, body == "" || route.anonymous != http.StatusOK, "%s has content", route.path)
		httpCaller{f: f, address: address, token: otherToken}.requireStatus(route.anonymous, route.path, route.body)
		httpCaller{f: f, address: address, token: token}.requireStatus(route.token, route.path, route.body)
		httpCaller{f: f, address: address, credentialsPEM: gateway.PEM()}.requireStatus(route.gateway, route.path, route.body)
		httpCaller{f: f, address: address, credentialsPEM: f.readStateFile("client.pem")}.requireStatus(route.client,
			route.path, route.body)
	}
}

func TestJobSubmittedTwiceOverHTTPAppearsOnceInMetricsAndLogs(t *testing.T) {
	f := newFixture(t)
	f.writeSourceFile("object", []byte("content"))
	address := f.StartCluster().Nodes[0].Address
	caller := httpCaller{f: f, address: address, credentialsPEM: f.readStateFile("client.pem")}
	submitJob := func() string {
		request := fmt.Sprintf(`{"requestId": "week-1", "spec": {"source": {"region": %q, "url": %q},
			"destinations": [{"region": %q, "url": %q}], "maxCostNanodollars": 1000000000}}`,
			sourceRegion, f.source, destinationRegions[0], f.destinations[0])
		var job struct{ ID string }
		require.NoError(t, json.Unmarshal([]byte(caller.requireStatus(http.StatusOK, jobServicePath+"SubmitJob", request)),
			&job))
		return job.ID
	}
	job := f.RunJobCommand(0, "job", "wait", submitJob())
	f.requireDone(job)
	require.Equal(t, job.ID, submitJob())

	metrics := caller.requireStatus(http.StatusOK, "/metrics", "")
	assert.Equal(t, 1, strings.Count(metrics, "hopcopy_job_state{"))
	assert.Subset(t, strings.Split(metrics, "\n"), []string{
		fmt.Sprintf(`hopcopy_job_state{job_id=%q,state="done"} 1`, job.ID),
		fmt.Sprintf(`hopcopy_job_max_cost_usd{job_id=%q} 1`, job.ID),
		fmt.Sprintf(`hopcopy_job_spent_usd_total{job_id=%q} %g`, job.ID, job.SpentUSD),
		fmt.Sprintf(`hopcopy_destination_verified_bytes{destination="0",job_id=%q,region="gcp:west"} 7`, job.ID),
	})

	var events []string
	for line := range strings.Lines(string(f.readStateFile("logs/coordinator-1.log"))) {
		var record struct{ Level, Node, Event string }
		require.NoError(t, json.Unmarshal([]byte(line), &record), line)
		assert.Equal(t, "coordinator-1", record.Node, line)
		assert.NotEqual(t, "ERROR", record.Level, line)
		events = append(events, record.Event)
	}
	assert.Subset(t, events, []string{"submitted", "planned", "done"})
}

func TestCoordinatorWithoutMajorityIsLiveButNotReady(t *testing.T) {
	f := newFixture(t)
	coordinators := f.StartCluster("--coordinators", "3").Nodes[:3]
	caller := httpCaller{f: f, token: harness.RequireDocument[pageDocument](f, 0, "cluster", "page").Token}
	leaderCount := 0
	for _, node := range coordinators {
		caller.address = node.Address
		caller.waitForReadiness(http.StatusOK)
		leaderCount += strings.Count(caller.requireStatus(http.StatusOK, "/metrics", ""), "\nhopcopy_leader 1\n")
	}
	require.Equal(t, 1, leaderCount)

	for _, node := range coordinators[:2] {
		require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
	}
	caller.waitForReadiness(http.StatusServiceUnavailable)
	caller.requireStatus(http.StatusOK, "/healthz", "")
	caller.requireStatus(http.StatusServiceUnavailable, overviewPath, "{}")
	require.Contains(t, caller.requireStatus(http.StatusOK, "/metrics", ""), "\nhopcopy_leader 0\n")
}
