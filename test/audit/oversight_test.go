//go:build linux

package audit

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

type notification struct {
	JobID string `json:"job_id"`
	Event string
}

// startWebhook starts a server that rejects the first request of each notification. It must precede startNodes.
func (c *cluster) startWebhook() (wasAccepted func(notification) bool) {
	var rejected, accepted sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		var received notification
		if json.NewDecoder(request.Body).Decode(&received) != nil {
			response.WriteHeader(http.StatusBadRequest)
		} else if _, isRepeat := rejected.LoadOrStore(received, true); isRepeat {
			accepted.Store(received, true)
		} else {
			response.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	c.T.Cleanup(server.Close)
	c.startFlags = append(c.startFlags, "--webhook", server.URL)
	return func(expected notification) bool {
		_, exists := accepted.Load(expected)
		return exists
	}
}

// TestMonthlyBudgetAndWebhookSurviveLostState tries each command that rents VMs on a budget for about two jobs.
func TestMonthlyBudgetAndWebhookSurviveLostState(t *testing.T) {
	const budgetUSD = 0.012
	c := newCluster(t, 4)
	wasAccepted := c.startWebhook()
	c.startFlags = append(c.startFlags, "--monthly-budget", harness.FormatNumber(budgetUSD))
	c.startNodes(1)
	c.startFlags = nil // The state directory must remember them.
	var transfers []*transfer
	for index := range 4 {
		x := c.newTransfer(fmt.Sprint("job-", index), 30e6, "--compress", "off")
		x.maxCostUSD = 0.33 * budgetUSD
		transfers = append(transfers, x)
	}
	transfers[0].submitJob()
	firstDone := notification{transfers[0].completeJob().ID, "done"}
	transfers[0].waitUntil("the first notification", func() bool { return wasAccepted(firstDone) })
	transfers[1].submitJob()
	transfers[2].submitJob()
	transfers[1].waitForProgress(0.1 + 0.4*c.random.Float64())
	c.signalNode(syscall.SIGKILL, matchRegions(sourceRegion))
	c.loseCoordinatorState(transfers)

	transfers[3].submitJob()
	for _, x := range transfers[1:] {
		x.waitForJob()
		x.maxCostUSD = 1
		x.runJobCommand(x.buildCopyCommand("--detach")...)
		locations := []string{sourceRegion + "=" + x.source.root, westRegion + "=" + t.TempDir()}
		c.RunCommand(append([]string{"cp", "--min-gbps", "0.001"}, locations...)...)
		c.RunCommand(append([]string{"cp", "--dry-run", "--max-cost", "1"}, locations...)...)
	}
	spentUSD := 0.0
	for _, job := range c.ListJobs() {
		if c.RunCommand("job", "wait", job.ID).ExitCode == harness.ExitPaused {
			c.RequireExitCode(0, "job", "cancel", job.ID)
		}
		job = c.GetJob(job.ID)
		t.Logf("%s is %s after spending $%v: %s", job.ID, job.State, job.SpentUSD, job.Reason)
		spentUSD += job.SpentUSD
	}
	invoice := harness.RequireDocument[harness.Invoice](c, 0, "cluster", "invoice")
	assert.LessOrEqual(t, invoice.TotalUSD, min(spentUSD, budgetUSD))
	assert.LessOrEqual(t, spentUSD, budgetUSD+roundingUSD)
	assert.Greater(t, spentUSD, 0.7*budgetUSD, "the budget is too high to be tested")
	for _, x := range transfers {
		job := x.waitForJob()
		expected := notification{job.ID, job.State}
		if job.State == "canceled" {
			expected.Event = "paused"
		}
		x.waitUntil(fmt.Sprint("the notification ", expected), func() bool { return wasAccepted(expected) })
	}
}

// loseCoordinatorState kills every node, and restarts a cluster of one coordinator without its directory.
func (c *cluster) loseCoordinatorState(transfers []*transfer) {
	for _, x := range transfers {
		x.pollMutex.Lock()
		defer x.pollMutex.Unlock()
	}
	c.logFault("every node: killed, and the coordinator's state is lost")
	require.NoError(c.T, c.CLI.KillCluster(c.Ctx))
	require.NoError(c.T, os.RemoveAll(filepath.Join(c.CLI.StateDirectory, "coordinator-1")))
	c.startNodes(1)
}
