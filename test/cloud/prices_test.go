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
	path := f.JoinPath("prices.csv")
	require.NoError(f.T, os.WriteFile(path, []byte("src,dst,usd_per_gb\n*,*,1000\n"), 0o600))
	return path
}

func TestRunningCoordinatorRefusesOtherPrices(t *testing.T) {
	t.Parallel()
	f, _ := newThrottledFixture(t)
	f.startJob()
	result := f.RunCommand("cp", f.locations[0], "gs://bucket/other", "--max-cost", "20", "--detach",
		"--prices", f.writePrices())
	require.Contains(t, result.Stderr, "other prices")
	require.Len(t, f.ListJobs(), 1)
}

func TestCapOfARunningJobCanBeRaisedAfterAProfileUpdate(t *testing.T) {
	t.Parallel()
	f, _ := newThrottledFixture(t)
	job := f.startJob()
	updated := buildProfile()
	updated.Links[len(updated.Links)-1].RatePerVM *= 2
	require.NoError(t, updated.Save(f.JoinPath("profile")))
	resumed := f.RunJobCommand(0, "job", "resume", job.ID, "--max-cost", "30", "--detach")
	require.InDelta(t, 30, resumed.MaxCostUSD, 1e-6)
}

func TestJobKeepsItsPricesOnTheNextCoordinator(t *testing.T) {
	t.Parallel()
	f, removeThrottle := newThrottledFixture(t)
	arguments := f.buildCopyArguments("--detach", "--compress", "off", "--max-cost", "500", "--prices", f.writePrices())
	job := f.RunJobCommand(0, arguments...)
	paused := f.RunJobCommand(0, "job", "pause", job.ID)
	removeThrottle()
	resumed := f.RunJobCommand(0, "job", "resume", job.ID)
	f.requireDone(resumed)
	require.Greater(t, resumed.SpentUSD-paused.SpentUSD, 4.165+2, "a coordinator, and most of 3 MB")
}

func TestInitSavesThePrices(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{}, units.MB)
	f.runInit("", "--prices", f.writePrices())
	arguments := []string{"plan", "--from", sourceRegion, "--to", gcpRegion, "--size", "1GB", "--max-cost", "20"}
	f.RunJSONCommand(harness.ExitRefused, arguments...)
}

func TestJobKeepsItsPricesAfterADefaultFileAPartialChoiceAndARejectedCommand(t *testing.T) {
	t.Parallel()
	f, removeThrottle := newThrottledFixture(t)
	arguments := f.buildCopyArguments("--detach", "--compress", "off", "--max-cost", "500")
	job := f.RunJobCommand(0, append(arguments, "--prices", f.writePrices())...)
	paused := f.RunJobCommand(0, "job", "pause", job.ID)
	lowPrices := f.JoinPath("low-prices.csv")
	require.NoError(t, os.WriteFile(lowPrices, []byte("src,dst,usd_per_gb\n*,*,0.01\n"), 0o600))

	partial := f.RunCommand("job", "resume", job.ID, "--detach", "--profile", f.JoinPath("profile"))
	require.Contains(t, partial.Stderr, "pass both --profile and --prices")
	rejected := f.RunCommand(append(arguments, "--prices", lowPrices, "--exclude", "*.tmp")...)
	require.Contains(t, rejected.Stderr, "but a different")

	removeThrottle()
	f.CLI.Environment = append(f.CLI.Environment, "HOPCOPY_PRICES="+lowPrices)
	resumed := f.RunJobCommand(0, "job", "resume", job.ID)
	f.requireDone(resumed)
	require.Greater(t, resumed.SpentUSD-paused.SpentUSD, 4.165+2, "a coordinator, and most of 3 MB")
}

func TestJobKeepsThePricesOfAnAcceptedResume(t *testing.T) {
	t.Parallel()
	f, _ := newThrottledFixture(t)
	job := f.RunJobCommand(0, f.buildCopyArguments("--detach", "--compress", "off", "--max-cost", "500")...)
	f.RunJSONCommand(0, "job", "pause", job.ID)
	f.RunJSONCommand(0, "job", "resume", job.ID, "--detach", "--prices", f.writePrices())
	partial := f.RunCommand("job", "resume", job.ID, "--detach", "--profile", f.JoinPath("profile"))
	require.Contains(t, partial.Stderr, "pass both --profile and --prices")
}

func TestInitSavesThePricesThatTheVariableAlsoNames(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{}, units.MB)
	environment := f.CLI.Environment
	f.CLI.Environment = append(slices.Clone(environment), "HOPCOPY_PRICES="+f.writePrices())
	f.runInit("", "--prices", f.writePrices())
	f.CLI.Environment = environment
	arguments := []string{"plan", "--from", sourceRegion, "--to", gcpRegion, "--size", "1GB", "--max-cost", "20"}
	f.RunJSONCommand(harness.ExitRefused, arguments...)
}
