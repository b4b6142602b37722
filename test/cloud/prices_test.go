package cloud

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/fakecloud"
	"github.com/hopcopy/hopcopy/test/harness"
)

// writePrices returns a file that prices all egress at $1 per MB.
func (f *fixture) writePrices() string {
	path := f.joinPath("prices.csv")
	require.NoError(f.t, os.WriteFile(path, []byte("src,dst,usd_per_gb\n*,*,1000\n"), 0o600))
	return path
}

func TestRunningCoordinatorRefusesOtherPrices(t *testing.T) {
	t.Parallel()
	f, _ := newThrottledFixture(t)
	f.startJob()
	result := f.cli.RunCommand(f.ctx, "cp", f.locations[0], "gs://bucket/other", "--max-cost", "20", "--detach",
		"--prices", f.writePrices())
	require.Contains(t, result.Stderr, "other prices")
	require.Len(t, fetchDocument[harness.JobList](f, 0, "job", "list").Jobs, 1)
}

func TestCapOfARunningJobCanBeRaisedAfterAProfileUpdate(t *testing.T) {
	t.Parallel()
	f, _ := newThrottledFixture(t)
	job := f.startJob()
	updated := buildProfile()
	updated.Links[len(updated.Links)-1].RatePerVM *= 2
	require.NoError(t, updated.Save(f.joinPath("profile")))
	resumed := fetchDocument[harness.Job](f, 0, "job", "resume", job.ID, "--max-cost", "30", "--detach")
	require.InDelta(t, 30, resumed.MaxCostUSD, 1e-6)
}

func TestJobKeepsItsPricesOnTheNextCoordinator(t *testing.T) {
	t.Parallel()
	f, removeThrottle := newThrottledFixture(t)
	arguments := f.buildCopyArguments("--detach", "--compress", "off", "--max-cost", "500", "--prices", f.writePrices())
	job := fetchDocument[harness.Job](f, 0, arguments...)
	paused := fetchDocument[harness.Job](f, 0, "job", "pause", job.ID)
	removeThrottle()
	resumed := fetchDocument[harness.Job](f, 0, "job", "resume", job.ID)
	f.requireDone(resumed)
	require.Greater(t, resumed.SpentUSD-paused.SpentUSD, 4.165+2, "a coordinator, and most of 3 MB")
}

func TestInitSavesThePrices(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{}, units.MB)
	f.runInit("", "--prices", f.writePrices())
	arguments := []string{"plan", "--from", sourceRegion, "--to", gcpRegion, "--size", "1GB", "--max-cost", "20"}
	fetchDocument[any](f, harness.ExitRefused, arguments...)
}

func TestJobKeepsItsPricesAfterADefaultFileAPartialChoiceAndARejectedCommand(t *testing.T) {
	t.Parallel()
	f, removeThrottle := newThrottledFixture(t)
	arguments := f.buildCopyArguments("--detach", "--compress", "off", "--max-cost", "500")
	job := fetchDocument[harness.Job](f, 0, append(arguments, "--prices", f.writePrices())...)
	paused := fetchDocument[harness.Job](f, 0, "job", "pause", job.ID)
	lowPrices := f.joinPath("low-prices.csv")
	require.NoError(t, os.WriteFile(lowPrices, []byte("src,dst,usd_per_gb\n*,*,0.01\n"), 0o600))

	partial := f.cli.RunCommand(f.ctx, "job", "resume", job.ID, "--detach", "--profile", f.joinPath("profile"))
	require.Contains(t, partial.Stderr, "pass both --profile and --prices")
	rejected := f.cli.RunCommand(f.ctx, append(arguments, "--prices", lowPrices, "--exclude", "*.tmp")...)
	require.Contains(t, rejected.Stderr, "but a different")

	removeThrottle()
	f.cli.Environment = append(f.cli.Environment, "HOPCOPY_PRICES="+lowPrices)
	resumed := fetchDocument[harness.Job](f, 0, "job", "resume", job.ID)
	f.requireDone(resumed)
	require.Greater(t, resumed.SpentUSD-paused.SpentUSD, 4.165+2, "a coordinator, and most of 3 MB")
}

func TestJobKeepsThePricesOfAnAcceptedResume(t *testing.T) {
	t.Parallel()
	f, _ := newThrottledFixture(t)
	job := fetchDocument[harness.Job](f, 0, f.buildCopyArguments("--detach", "--compress", "off", "--max-cost", "500")...)
	fetchDocument[any](f, 0, "job", "pause", job.ID)
	fetchDocument[any](f, 0, "job", "resume", job.ID, "--detach", "--prices", f.writePrices())
	partial := f.cli.RunCommand(f.ctx, "job", "resume", job.ID, "--detach", "--profile", f.joinPath("profile"))
	require.Contains(t, partial.Stderr, "pass both --profile and --prices")
}

func TestInitSavesThePricesThatTheVariableAlsoNames(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{}, units.MB)
	environment := f.cli.Environment
	f.cli.Environment = append(slices.Clone(environment), "HOPCOPY_PRICES="+f.writePrices())
	f.runInit("", "--prices", f.writePrices())
	f.cli.Environment = environment
	arguments := []string{"plan", "--from", sourceRegion, "--to", gcpRegion, "--size", "1GB", "--max-cost", "20"}
	fetchDocument[any](f, harness.ExitRefused, arguments...)
}
