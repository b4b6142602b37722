package e2e

import (
	"fmt"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/harness"
)

func (f *fixture) getPageURL() string {
	return harness.RequireDocument[pageDocument](f, 0, "cluster", "page").URLs[0]
}

func TestPageShowsProjectionsAndKeepsFocusUntilThePause(t *testing.T) {
	f := newFixture(t)
	b := f.startBrowser()
	f.StartCluster()
	f.generateSource(300*units.MB, 400)
	job := f.runCopy(0, "--max-cost", "1", "--detach")
	b.openURL(f.getPageURL())
	b.waitForText("#figures", `Expected cost\$0\.0\d+of a \$1.00 cap.*Expected endin \d`)
	b.waitForText("#destinations", `Mbps · ETA \d`)
	evaluateScript[bool](b, `document.querySelector("#jobs a").focus();
		!getSelection().selectAllChildren(document.querySelector("#jobs strong"))`)
	summary := b.listTexts("#jobs a")[0]
	f.WaitUntil("the job list changes", func() bool { return b.listTexts("#jobs a")[0] != summary })
	f.runCopy(3, "--max-cost", "0", "--dry-run")
	b.waitForText("#jobs", "dry run")
	require.Equal(t, "#"+job.ID, evaluateScript[string](b, `document.activeElement.hash ?? ""`))
	require.Equal(t, job.ID, evaluateScript[string](b, `getSelection().toString()`))

	f.RunJobCommand(0, "job", "pause", job.ID)
	b.waitForText("#next-step", `^NextRun 'hopcopy job resume `+job.ID+`'\.$`)
	require.Equal(t, []string{"Reasonpaused on request"}, b.listTexts("#reason"))
	itemShare := evaluateScript[float64](b,
		`const [total, ...items] = [...document.querySelectorAll("#bill td:last-child")]
		.map((cell) => Number(cell.textContent.slice(1)));
		items.reduce((sum, cost) => sum + cost) / total`)
	require.InDelta(t, 1, itemShare, 0.01, "the bill's rows add up to the spend")

	require.NoError(t, chromedp.Do(b.ctx, chromedp.EmulateViewport(390, 800)))
	f.WaitUntil("all labels have at least 10 px", func() bool {
		return evaluateScript[bool](b, `[...document.querySelectorAll("svg text")]
			.every((label) => label.getScreenCTM().a * parseFloat(getComputedStyle(label).fontSize) >= 10)`)
	})
	require.Empty(t, evaluateScript[[]string](b, `[...document.querySelectorAll("html, #links, #bill, #events")]
		.filter((node) => node.scrollWidth > node.clientWidth).map((node) => node.id)`))
}

func TestPageMarksASlowLinkAfterTheReplan(t *testing.T) {
	f := newFixture(t)
	b := f.startBrowser()
	f.StartCluster("--scale", "10")
	f.generateSource(200*units.MB, 400)
	job := f.runCopy(0, "--max-cost", "1", "--strategy", "direct", "--detach")
	b.openURL(f.getPageURL())
	f.RunJSONCommand(0, "cluster", "link", sourceRegion, "gcp:west", "--rate-factor", "0.1")
	b.waitForText("#events", "replanned.* in total")
	replanSeconds := f.GetJob(job.ID).ElapsedSeconds
	f.WaitUntil("the rates are those of the new plan", func() bool {
		return f.GetJob(job.ID).ElapsedSeconds > replanSeconds+8
	})
	require.Contains(t, b.listTexts("#links td"), sourceRegion+" → gcp:west (slow)")
	require.NotEmpty(t, b.listTexts(".edge.degraded"))
	require.Contains(t, b.listTexts("#bottleneck")[0], "link aws:source -> gcp:west")
	require.Regexp(t, `(?s)Expected cost +\$.*Expected end .*Bottleneck +link aws:source -> gcp:west`,
		f.RunCommand("job", "status", job.ID).Stdout)
}

func TestPageLinkKeepsItsJobAcrossRunsAndRestarts(t *testing.T) {
	f := newFixture(t)
	b := f.startBrowser()
	f.StartCluster()
	f.generateSource(units.MB, 10)
	first := f.runCopy(0, "--max-cost", "1")
	b.openURL(f.getPageURL())
	b.waitForText("#figures", `1 MB copied, 0 B unchangedAverage rate[1-9]`)
	link := evaluateScript[string](b, "location.href")
	rerun := f.runCopy(0, "--max-cost", "1")
	require.Zero(t, f.RunCommand("cluster", "down").ExitCode)
	f.StartCluster()
	b.openURL(strings.Replace(link, "/page/", "/page/wrong", 1))
	b.waitForText("p", "Run hopcopy cluster page")
	b.openURL(link)
	b.waitForText("#heading", first.ID)
	b.waitForText("#jobs a", rerun.ID+`done.*20\d\d.*→.gcp:west=`+regexp.QuoteMeta(f.destinations[0]))
	evaluateScript[string](b, fmt.Sprintf("location.hash = %q", rerun.ID))
	b.waitForText("#figures", "0 B copied, 1 MB unchanged")

	defer func(pid int) { require.NoError(t, syscall.Kill(pid, syscall.SIGCONT)) }(f.signalLeader(syscall.SIGSTOP))
	b.waitForText(".stale #connection", `not updating since .*\d:\d\d:\d\d`)
	b.waitForText("#outage", "No coordinator answers")
	require.NoError(t, chromedp.Do(b.ctx, chromedp.EmulateViewport(390, 800)))
	require.True(t, evaluateScript[bool](b,
		`scrollTo(0, 500); scrollY > 0 && document.getElementById("connection").getBoundingClientRect().top >= 0`))
}
