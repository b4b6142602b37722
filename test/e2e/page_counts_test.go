package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/harness"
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
	f.startCluster()
	f.generateSource(120*units.MB, 400)
	process, job := f.startCopy("--max-cost", "0.05")
	b.openURL(f.getPageURL())
	b.waitForText("#figures", `Delivered[1-9]\d%`)
	f.readOutput(0, "job", "pause", job.ID)
	paused := f.waitForJob(process, 4)
	b.waitForText("#heading", "paused")
	const pauseSeconds = 3
	time.Sleep(pauseSeconds * time.Second) // The chart needs a pause of visible length.
	done := fetchDocument[harness.Job](f, 0, "job", "resume", job.ID)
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

func TestPageSaysHowManyJobsItsListOmits(t *testing.T) {
	f := newFixture(t)
	b := f.startBrowser()
	f.startCluster()
	f.writeSourceKeys("reads")
	b.openURL(f.getPageURL())
	b.waitForText("#placeholder", "No jobs yet")
	require.Equal(t, []string{""}, b.listTexts("#omitted-jobs"))
	for range 203 {
		f.runCopy(3, "--max-cost", "0", "--dry-run")
	}
	evaluateScript[string](b, `location.hash = "job-unknown"`)
	b.waitForText("#omitted-jobs", "^3 older finished jobs are not shown")
	require.Len(t, b.listTexts("#jobs a"), 200)
}
