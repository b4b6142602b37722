package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// listChartHeights returns the height above the axis of each point of a throughput series, with its time in seconds.
func (b browser) listChartHeights(tone string, endSeconds float64) (points [][2]float64) {
	return evaluateScript[[][2]float64](b, fmt.Sprintf(`(() => {
		const axis = document.querySelector("#throughput .grid").getBBox();
		const series = document.querySelector("#throughput .series.%s");
		return Array.from({ length: 2000 }, (_, index) => series.getPointAtLength(index * series.getTotalLength() / 2000))
			.map(({ x, y }) => [(x - axis.x) / axis.width * %f, axis.y - y]);
	})()`, tone, endSeconds))
}

func TestPageDrawsNoTrafficDuringAPause(t *testing.T) {
	f := newFixture(t)
	b := f.startBrowser()
	f.StartCluster()
	f.generateSource(120*units.MB, 400)
	process, job := f.startCopy("--max-cost", "0.05")
	b.openURL(f.getPageURL())
	b.waitForText("#figures", `Delivered[1-9]\d%`)
	f.readOutput(0, "job", "pause", job.ID)
	paused := f.WaitForJob(process, 4)
	b.waitForText("#heading", "paused")
	const pauseSeconds = 3
	time.Sleep(pauseSeconds * time.Second) // The chart needs a pause of visible length.
	done := f.RunJobCommand(0, "job", "resume", job.ID)
	b.waitForText("#heading", "done")
	for _, tone := range []string{"actual", "planned"} {
		var pointCount int
		for _, point := range b.listChartHeights(tone, done.ElapsedSeconds) {
			if offset := point[0] - paused.ElapsedSeconds; offset > 1 && offset < pauseSeconds-1 {
				require.Less(t, point[1], 1.0, "the %s series, %.1f s after the pause", tone, offset)
				pointCount++
			}
		}
		require.NotZero(t, pointCount)
	}
}

func TestPageOfAFailedJobShowsTheFiguresOfItsReport(t *testing.T) {
	f := newFixture(t)
	b := f.startBrowser()
	f.StartCluster()
	f.writeNumberedFiles(4, units.MB)
	for index := range 6 {
		require.NoError(t, syscall.Mkfifo(filepath.Join(f.source, fmt.Sprint("pipe-", index)), 0o644))
	}
	f.getCheckedCounts(f.runCopy(1, "--max-cost", "1"))
	b.openURL(f.getPageURL())
	b.waitForText("#figures", `^Delivered40%4 MB copied, 0 B unchanged`)
	b.waitForText("#destinations", `4 copied · 6 failed.*4 copied · 6 failed`)
}

func TestPageCountsNewCopiesBesideKeysThatFailAtOneDestination(t *testing.T) {
	f := newFixture(t)
	b := f.startBrowser()
	f.StartCluster()
	f.writeNumberedFiles(4, units.MB)
	require.NoError(t, os.MkdirAll(f.destinations[1], 0o755))
	for _, key := range []string{"file-000", "file-001", "file-002"} {
		require.NoError(t, os.WriteFile(filepath.Join(f.destinations[1], key), []byte("partner's"), 0o644))
	}
	f.getCheckedCounts(f.runCopy(1, "--max-cost", "1", "--existing", "fail"))
	b.openURL(f.getPageURL())
	b.waitForText("#figures", `^Delivered25%1 MB copied, 0 B unchanged`)
	b.waitForText("#destinations > :first-child", `4 MB copied, 0 B unchanged.*4 copied$`)
	b.waitForText("#destinations > :last-child", `1 MB copied, 0 B unchanged.*1 copied · 3 failed$`)
}

func TestPageShowsDeletedAndKeptCopies(t *testing.T) {
	f := newFixture(t)
	b := f.startBrowser()
	f.StartCluster()
	f.deleteWithKeptCopies()
	b.openURL(f.getPageURL())
	b.waitForText("#figures", `0 failed, 2 deleted`)
	b.waitForText("#destinations > :first-child", `1 unchanged · 2 deleted$`)
	b.waitForText("#destinations > :last-child", `1 unchanged · 2 removed at source · 1 kept: .+ · 1 kept: no job`)
}
