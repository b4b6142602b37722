package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/harness"
)

type pageDocument struct {
	URLs  []string `json:"urls"`
	Token string   `json:"token"`
}

// browser is a tab of headless Chromium.
type browser struct {
	f   *fixture
	ctx context.Context
}

func (f *fixture) startBrowser() browser {
	executable, err := exec.LookPath("chromium")
	if err != nil {
		f.T.Skip("chromium is not on PATH")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(executable),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	// The browser does not know the test cluster's certificate authority.
	for _, flag := range []string{
		"ignore-certificate-errors", "disable-gpu", "disable-quic",
		"disable-background-networking", "disable-component-update", "disable-sync",
	} {
		options = append(options, chromedp.Flag(flag, true))
	}
	ctx, cancel := chromedp.NewExecAllocator(f.Ctx, options...)
	f.T.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	f.T.Cleanup(cancel)
	require.NoError(f.T, chromedp.Do(ctx, chromedp.EmulateViewport(1440, 1200)))
	return browser{f: f, ctx: ctx}
}

func (b browser) openURL(url string) {
	require.NoError(b.f.T, chromedp.Do(b.ctx, chromedp.Navigate(url)))
}

func evaluateScript[Result any](b browser, script string) Result {
	b.f.T.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[Result](script))
	require.NoError(b.f.T, err, script)
	return result
}

const listTextsFormat = "[...document.querySelectorAll(%q)].map((node) => node.textContent)"

func (b browser) listTexts(selector string) []string {
	return evaluateScript[[]string](b, fmt.Sprintf(listTextsFormat, selector))
}

func (b browser) waitForText(selector, pattern string) {
	b.f.T.Helper()
	var texts []string
	defer func() {
		if b.f.T.Failed() {
			b.f.T.Logf("the last texts of %s were %q", selector, texts)
		}
	}()
	b.f.WaitUntil(selector+" matches "+pattern, func() bool {
		// An evaluation fails while the page reloads.
		result, err := chromedp.Run(b.ctx, chromedp.Evaluate[[]string](fmt.Sprintf(listTextsFormat, selector)))
		if err == nil {
			texts = result
		}
		return slices.ContainsFunc(texts, regexp.MustCompile(pattern).MatchString)
	})
}

func TestPageOnFollowerShowsRunningJobWithKilledRelay(t *testing.T) {
	f := newFixture(t)
	b := f.startBrowser()
	consoleMessages := chromedp.Console(b.ctx)
	nodes := f.StartCluster("--coordinators", "3").Nodes
	leader := nodes[slices.IndexFunc(nodes, func(node harness.Node) bool { return node.Leader })]
	followerIndex := slices.IndexFunc(nodes, func(node harness.Node) bool { return !node.Leader })
	// A follower that has not caught up answers with status 503, which the browser logs as a failed request.
	httpCaller{f: f, address: nodes[followerIndex].Address}.waitForReadiness(http.StatusOK)
	b.openURL(harness.RequireDocument[pageDocument](f, 0, "cluster", "page").URLs[followerIndex])
	b.waitForText("#placeholder", "No jobs yet")

	f.generateSource(120*units.MB, 400)
	process, job := f.startCopy("--max-cost", "0.05")
	b.waitForText("#heading", job.ID+"running")
	b.waitForText(".edge-label", sourceRegion+" → "+relayRegion+`[\d.]+ Mbpsof [\d.]+ Mbps`)
	b.waitForText("#bottleneck", "Bottleneck.+")
	relay := f.findGateway(relayRegion)
	require.NoError(t, syscall.Kill(relay.PID, syscall.SIGKILL))
	b.waitForText("#events tr", "gateway lost.*"+relay.ID)
	b.waitForText("#throughput .marker", relay.ID)

	f.requireDone(f.WaitForJob(process, 0))
	b.waitForText("#jobs", job.ID+"done")
	b.waitForText("#figures", `Delivered100%.*of a \$0.05 cap`)
	require.Len(t, b.listTexts("#spend .series"), 3)
	// Script errors, failed requests and policy violations would precede this message.
	evaluateScript[bool](b, `!console.log("end of job")`)
	for message, err := range consoleMessages {
		require.NoError(t, err)
		require.Equal(t, "end of job", message.Text)
		break
	}

	const readChart = `document.querySelector("#throughput .series.actual").getAttribute("d")`
	chart := evaluateScript[string](b, readChart)
	require.NoError(t, syscall.Kill(leader.PID, syscall.SIGKILL))
	f.WaitUntil("the page names another leader", func() bool { return b.listTexts("#cluster")[0] != "leader: "+leader.ID })
	require.Equal(t, chart, evaluateScript[string](b, readChart), "the history survives a leader change")
}

func TestPageOnARestartedCoordinatorLoadsOnceItHasCaughtUp(t *testing.T) {
	f := newFixture(t)
	b := f.startBrowser()
	nodes := f.StartCluster("--coordinators", "3").Nodes[:3]
	for _, node := range nodes {
		httpCaller{f: f, address: node.Address}.waitForReadiness(http.StatusOK)
	}
	url := f.getPageURL()
	signalNodes := func(signal syscall.Signal, nodes ...harness.Node) {
		for _, node := range nodes {
			require.NoError(t, syscall.Kill(node.PID, signal))
		}
	}
	signalNodes(syscall.SIGSTOP, nodes[1:]...)
	signalNodes(syscall.SIGKILL, nodes[0])
	countStarts := func() int {
		return bytes.Count(f.readStateFile("logs/"+nodes[0].ID+".log"), []byte("waiting for a leader"))
	}
	startCount := countStarts()
	restart := f.StartCommand("cluster", "up", "--detach")
	f.WaitUntil("the coordinator waits for its peers", func() bool { return countStarts() > startCount })
	b.openURL(url)
	b.waitForText("body", "has not caught up")
	signalNodes(syscall.SIGCONT, nodes[1:]...)
	require.Zero(t, restart.WaitForResult().ExitCode)
	b.waitForText("#placeholder", "No jobs yet")
}

// startPageProxy returns the URL that "cluster page --proxy" prints.
func (f *fixture) startPageProxy() string {
	command := f.CLI.BuildCommand(f.Ctx, "cluster", "page", "--proxy", "--json")
	output, err := command.StdoutPipe()
	require.NoError(f.T, err)
	require.NoError(f.T, command.Start())
	f.T.Cleanup(func() {
		require.NoError(f.T, command.Process.Signal(os.Interrupt))
		require.NoError(f.T, command.Wait())
	})
	var page pageDocument
	require.NoError(f.T, json.NewDecoder(output).Decode(&page))
	return page.URLs[0]
}

func TestPageShowsKeysAndPathsAsText(t *testing.T) {
	f := newFixture(t)
	b := f.startBrowser()
	f.source = filepath.Join(f.source, "<b>run&amp;42")
	f.writeSourceFile("regular", []byte("content"))
	var expectedKeys []string
	for key, expected := range map[string]string{
		`<img src=x onerror=alert(1)>`: `<img src=x onerror=alert(1)>`,
		`"><script>alert(1)`:           `"><script>alert(1)`,
		`=SUM(A1:A9)`:                  `=SUM(A1:A9)`,
		"\x1b[2J\x1b[31mred\n":         `\u{1b}[2J\u{1b}[31mred\u{a}`,
		"試料\u202etxt.exe":              `試料\u{202e}txt.exe`,
		"latin1-\xe9":                  `latin1-\xe9`,
		`latin1-\xe9`:                  `latin1-\\xe9`,
	} {
		// A special file fails by name.
		require.NoError(t, syscall.Mkfifo(filepath.Join(f.source, key), 0o644))
		expectedKeys = append(expectedKeys, expected)
	}
	f.StartCluster()
	job := f.runCopy(1, "--max-cost", "1")
	require.NotContains(t, f.RunCommand("job", "status", job.ID).Stdout, "\x1b")

	b.openURL(f.startPageProxy())
	b.waitForText("#heading", "failed.*"+regexp.QuoteMeta(filepath.Base(f.source)))
	require.ElementsMatch(t, expectedKeys, b.listTexts("#failures code"))
	require.Empty(t, b.listTexts(":is(main, nav) :is(img, script, b)"))
	_, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](`document.body.innerHTML = "<b>markup</b>"`))
	require.ErrorContains(t, err, "TrustedHTML")

	evaluateScript[string](b, `location.hash = "job-unknown"`)
	b.waitForText("#placeholder", "no job with this ID")
	require.NoError(t, f.CLI.StopCluster())
	b.waitForText("#connection", "not updating")
	b.waitForText("#outage", "No coordinator answers.*The figures below are from")
	evaluateScript[bool](b, "!location.reload()")
	b.waitForText("body", "No coordinator answers. This page reloads")
}

// setControl enters value as a user would.
func (b browser) setControl(id, value string) {
	evaluateScript[bool](b, fmt.Sprintf(`Object.assign(document.getElementById(%q), { value: %q })
		.dispatchEvent(new Event("input", { bubbles: true }))`, id, value))
}

func (b browser) clickButton(id string) {
	evaluateScript[bool](b, fmt.Sprintf("!document.getElementById(%q).click()", id))
}

func (b browser) waitForJobList(expectedIDs ...string) {
	b.f.T.Helper()
	b.f.WaitUntil(fmt.Sprint("the page lists ", expectedIDs), func() bool {
		return slices.Equal(b.listTexts("#jobs a strong"), expectedIDs)
	})
}

func TestPageSearchesFiltersAndPagesJobs(t *testing.T) {
	const pageSize = 25
	f := newFixture(t)
	b := f.startBrowser()
	f.writeSourceFile("regular", []byte("content"))
	f.StartCluster()
	doneID := f.runCopy(0, "--max-cost", "1").ID
	f.destinations = []string{t.TempDir()}
	var refusedIDs []string
	for range pageSize + 1 {
		refusedIDs = slices.Insert(refusedIDs, 0, f.runCopy(3, "--max-cost", "0").ID)
	}
	b.openURL(f.getPageURL())
	b.waitForJobList(refusedIDs[:pageSize]...)
	b.clickButton("older")
	b.waitForJobList(refusedIDs[pageSize], doneID)
	b.clickButton("newer")
	b.waitForJobList(refusedIDs[:pageSize]...)

	b.setControl("state", "DONE")
	b.waitForJobList(doneID)
	b.setControl("search", refusedIDs[3])
	b.waitForText("#jobs", "No job matches")
	b.setControl("state", "")
	b.setControl("age", "1")
	b.waitForJobList(refusedIDs[3])
	b.setControl("search", strings.ToUpper(destinationRegions[1]))
	b.waitForJobList(doneID)
}

func TestPageShowsTheLaggingDestinationOnTheFirstScreenOfAPhone(t *testing.T) {
	f := newSeparationFixture(t)
	b := f.startBrowser()
	require.NoError(t, chromedp.Do(b.ctx, chromedp.EmulateViewport(360, 640)))
	f.changeRegionLinks(destinationRegions[1], "--cut")
	f.RunJobCommand(0, f.buildCopyArguments("--max-cost=2", "--detach")...)
	b.openURL(f.getPageURL())
	b.waitForText("#behind", destinationRegions[1]+" has 0%, the furthest destination 100%")
	require.True(
		t,
		evaluateScript[bool](b, `document.getElementById("behind").getBoundingClientRect().bottom < innerHeight`),
	)
	require.True(t, evaluateScript[bool](b, `document.documentElement.scrollWidth <= innerWidth`))
	b.waitForText("#waiting", destinationRegions[1])
	f.changeRegionLinks(destinationRegions[1], "--heal")
	b.waitForText("#jobs", "done")
	require.Equal(t, []string{"", ""}, b.listTexts("#behind, #waiting"))
}
