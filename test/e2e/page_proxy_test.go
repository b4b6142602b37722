package e2e

import (
	"net/http"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

func TestPageReloadsThroughTheProxyWhileACoordinatorIsFrozen(t *testing.T) {
	f := newFixture(t)
	b := f.startBrowser()
	nodes := f.StartCluster("--coordinators", "3").Nodes[:3]
	for _, node := range nodes {
		httpCaller{f: f, address: node.Address}.waitForReadiness(http.StatusOK)
	}
	b.openURL(f.startPageProxy())
	b.waitForText("#placeholder", "No jobs yet")

	require.NoError(t, syscall.Kill(nodes[0].PID, syscall.SIGSTOP))
	defer func() { require.NoError(t, syscall.Kill(nodes[0].PID, syscall.SIGCONT)) }()
	require.NoError(t, chromedp.Do(b.ctx, chromedp.Reload()))
	b.waitForText("#placeholder", "No jobs yet")
}
