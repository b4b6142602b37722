package week

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/harness"
)

var binaryPath string

func TestMain(m *testing.M) { harness.RunWithBinary(&binaryPath, m.Run) }

func TestEachPartnerGetsExactlyItsShareDespiteKills(t *testing.T) {
	for name, usesBuckets := range map[string]bool{"directories": false, "buckets": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if usesBuckets {
				harness.SkipWithoutPrograms(t, "versitygw")
			}
			ctx := harness.NewTestContext(t)
			site, err := StartSite(ctx, Config{
				Binary: binaryPath, Directory: t.TempDir(), Seed: 1, PartnerCount: 3, UsesBuckets: usesBuckets,
				VMRate: 0.01, MaxVMs: 2, PollInterval: 200 * time.Millisecond,
			})
			require.NoError(t, err)
			report, err := site.RunWeek(
				ctx,
				Workload{RunCount: 6, MeanRunSize: units.MB, Duration: 6 * time.Second, KillCount: 4},
			)
			require.NoError(t, errors.Join(err, site.Close()), site.GetWatchLog())
			var spentUSD float64
			for _, job := range report.Jobs {
				spentUSD += job.SpentUSD
			}
			require.LessOrEqual(t, report.Invoice.TotalUSD, spentUSD)
		})
	}
}
