package restore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

func TestChecksDoubleTheirIntervalAndMeetEachStatedDuration(t *testing.T) {
	needs := Needs{Tier: hopcopyv1.RestoreTier_RESTORE_TIER_BULK, Volumes: []*hopcopyv1.ArchiveVolume{
		{Tier: hopcopyv1.ArchiveTier_ARCHIVE_TIER_GLACIER, Objects: 1},
		{Tier: hopcopyv1.ArchiveTier_ARCHIVE_TIER_DEEP_ARCHIVE, Objects: 1},
	}}
	var hours []float64
	for age := time.Duration(0); age <= 48*time.Hour; hours = append(hours, age.Hours()) {
		age = needs.ComputeNextCheck(age, time.Hour)
	}
	require.Equal(t, []float64{1, 2, 4, 8, 12, 24, 36, 48, 60}, hours)
	require.Equal(t, len(hours), needs.CountChecks(0, time.Hour))
}

func TestPlanPricesNoRetrievalOfARequestedObject(t *testing.T) {
	volume := &hopcopyv1.ArchiveVolume{
		Tier: hopcopyv1.ArchiveTier_ARCHIVE_TIER_DEEP_ARCHIVE, Objects: 9_000_000, Bytes: int64(1000 * units.GB),
	}
	needs := Needs{Tier: hopcopyv1.RestoreTier_RESTORE_TIER_STANDARD, Volumes: []*hopcopyv1.ArchiveVolume{volume}}
	const requestUSD, retrievalUSD, storageUSD = 900.0, 20, 2.3
	plan := needs.BuildPlan(2)
	require.InDelta(t, requestUSD+retrievalUSD+storageUSD, units.Money(plan.FeeNanodollars).USD(), 1e-6)
	require.InDelta(t, 12*3600+10_000, plan.WaitSeconds, 0)

	volume.State = hopcopyv1.RestoreState_RESTORE_STATE_IN_PROGRESS
	plan = needs.BuildPlan(2)
	require.InDelta(t, requestUSD+storageUSD, units.Money(plan.FeeNanodollars).USD(), 1e-6)
	require.InDelta(t, 12*3600, plan.WaitSeconds, 0)
}
