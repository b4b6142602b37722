package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/prepayment"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// limitRecordPrice is that of a limit record's writes at $0.005 per 1,000.
const limitRecordPrice = prepayment.LimitRecordWriteCount * 5000

func (s *simulator) useBucketWorkStore() {
	for index := range s.Profile.Regions {
		s.Profile.Regions[index].StoreWrite.USDPerThousandRequests = 0.005
	}
	s.WorkStoreURL = "s3://work"
	s.ElectLeader()
}

func newBucketScenario(t *testing.T, maxCost units.Money) *scenario {
	t.Parallel()
	s := &scenario{simulator: newSimulator(t, 1, buildProfile(nil))}
	s.useBucketWorkStore()
	s.data, s.spec = s.addDataset(10*units.GB, 20, maxCost)
	return s
}

func TestLimitRecordsInABucketAreBilledWithTheirRetries(t *testing.T) {
	s := newBucketScenario(t, computeCap(10*units.GB, 1.2))
	s.IsWorkStoreReadOnly = true
	s.Schedule(2*time.Second, func() { s.IsWorkStoreReadOnly = false })
	s.Schedule(4*time.Second, func() { s.KillLeader(time.Second) })
	s.startJob(0)
	require.GreaterOrEqual(t, s.requireEnd(done).Bill.RequestNanodollars, s.LimitRecordCount*limitRecordPrice)
}

func TestFailingLimitRecordsStopAtTheCap(t *testing.T) {
	s := newBucketScenario(t, 10*limitRecordPrice)
	s.IsWorkStoreReadOnly = true
	s.startJob(time.Minute)
	require.Positive(t, s.LimitRecordCount)
	require.LessOrEqual(t, s.LimitRecordCount, int64(10))
}

func TestRestartKeepsTheSpendOfAJobThatCannotPayForItsSubmission(t *testing.T) {
	s := newBucketScenario(t, 100)
	s.WorkStoreURL = "file:///work"
	s.ElectLeader()
	s.spec.Destinations[0].Url = "s3://bucket/copy"
	spent := s.runJob(refused).SpentNanodollars
	s.RunFor(time.Second)
	s.KillLeader(time.Second)
	s.RunFor(time.Minute)
	require.Equal(t, spent, s.requireEnd(refused).SpentNanodollars)
}

func TestStatedCapCoversTheRequestsThatFinishEachDestination(t *testing.T) {
	t.Parallel()
	const readPrice, minFinishReadCount, destinationCount = units.Dollar / 1000, 30, 2
	getStatedCap := func(usdPerThousandReads float64) int64 {
		s := &scenario{simulator: newSimulator(t, 1, buildProfile(func(region *profile.Region) {
			if region.Name != "source" {
				region.StoreRead.USDPerThousandRequests = usdPerThousandReads
			}
		}))}
		s.data, s.spec = s.addDataset(10*units.GB, 1, computeCap(10*units.GB, 0.5))
		return s.runJob(refused).RequiredCostNanodollars
	}
	require.GreaterOrEqual(t, getStatedCap(1)-getStatedCap(0), int64(destinationCount*minFinishReadCount*readPrice))
}

func TestCrashBeforeTheFirstLimitRecordForfeitsOnlyItsRequests(t *testing.T) {
	const maxCost = 2000 * limitRecordPrice // The least step of a limit record.
	s := newBucketScenario(t, maxCost)
	s.IsWorkStoreReadOnly = true
	s.startJob(10 * time.Second)
	attemptCount := s.LimitRecordCount
	s.KillLeader(time.Second)
	s.RunFor(10 * time.Second)
	spend := s.Jobs[s.id].SpentNanodollars
	require.GreaterOrEqual(t, spend, attemptCount*limitRecordPrice)
	require.Less(t, spend, 2*attemptCount*limitRecordPrice)
}
