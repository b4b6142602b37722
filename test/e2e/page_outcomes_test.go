package e2e

import (
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

func TestPageNamesTheCopiesThatAWithdrawalKeeps(t *testing.T) {
	f := newFixture(t)
	b := f.startBrowser()
	f.StartCluster()
	f.writeSourceKeys("S1/reads", "S2/edited", "S2/reads")
	f.runCopy(0, "--max-cost", "1")
	flags := []string{"--max-cost", "1", "--exclude", "S2/", "--delete", "--delete-excluded"}
	preview := f.runCopy(0, append(flags, "--dry-run")...)
	f.editCopy("S2/edited", "partner's edit")
	job := f.runCopy(1, flags...)

	b.openURL(f.getPageURL())
	b.waitForText("#heading", job.ID)
	require.Contains(t, b.listTexts("#figures")[0], "0 failed, 3 deleted, 1 kept")
	require.Equal(t, []string{"done (1 kept)", "done (1 kept)"}, b.listTexts(":is(#heading, #jobs) .badge.warning"))
	require.Regexp(t, `1 deleted · 1 excluded but kept$`, b.listTexts("#destinations > :first-child")[0])
	require.Regexp(t, `S2/edited.*changed after its delivery`, b.listTexts("#kept")[0])
	require.True(t, evaluateScript[bool](b, `document.getElementById("kept").checkVisibility()`))

	evaluateScript[string](b, `location.hash = "`+preview.ID+`"`)
	b.waitForText("#heading", preview.ID)
	require.Regexp(t, `2 excluded, to delete$`, b.listTexts("#destinations > :first-child")[0])
	require.False(t, evaluateScript[bool](b, `document.getElementById("kept").checkVisibility()`))
}

func TestPageShowsNoDeliveryForADryRunOrAVerification(t *testing.T) {
	f := newFixture(t)
	b := f.startBrowser()
	f.StartCluster()
	f.writeNumberedFiles(4, units.MB)
	f.runCopy(0, "--max-cost", "1", "--dry-run")
	b.openURL(f.getPageURL())
	b.waitForText("#heading", "dry run")
	require.Regexp(t, `^To copy4 MB.*Quote\$0\.0*[1-9]`, b.listTexts("#figures")[0])
	require.Empty(t, b.listTexts(".bar"))
	require.NotRegexp(t, "copied|verified", b.listTexts("#destinations")[0]+b.listTexts("#jobs")[0])

	f.runCopy(0, "--max-cost", "1")
	f.editCopy("file-000", "partner's edit")
	f.removeMatches(f.destinations[0], "file-001")
	jobID := f.requireSameVerification(1, f.formatRootPair("")[1])
	evaluateScript[string](b, `location.hash = "`+jobID+`"`)
	b.waitForText("#heading", jobID+`failed \(verification\)`)
	require.Regexp(t, `^Checked100%4 MB of 4 MB checked.*Objects4not complete and intact`, b.listTexts("#figures")[0])
	require.Contains(t, b.listTexts("#next-step")[0], "job report "+jobID)
	require.Regexp(t, `failed \(verification\).*4 MB checked`, b.listTexts("#jobs a")[0])
}

func TestOutagePageReloadsAURLWithAFragment(t *testing.T) {
	f := newFixture(t)
	b := f.startBrowser()
	coordinator := f.StartCluster().Nodes[0]
	url := f.startPageProxy()
	require.NoError(t, syscall.Kill(coordinator.PID, syscall.SIGSTOP))
	resumeCoordinator := sync.OnceFunc(func() { require.NoError(t, syscall.Kill(coordinator.PID, syscall.SIGCONT)) })
	defer resumeCoordinator()
	b.openURL(url + "#job-unknown")
	b.waitForText("body", "No coordinator answers. This page reloads")
	resumeCoordinator()
	b.waitForText("#placeholder", "no job with this ID")
}
