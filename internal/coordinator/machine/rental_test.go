package machine_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/provision"
	"github.com/hopcopy/hopcopy/test/simulation"
)

const shutdownTime = time.Minute

// startWithFinalLeases returns a simulation whose 2 TB job has been copying for a while.
func startWithFinalLeases(t *testing.T, maxCost units.Money) (s *simulator, jobID string) {
	config := machine.Config{
		Profile:       buildProfile(func(region *profile.Region) { region.VMBootTime = 10 * time.Second }),
		LeaseDuration: time.Minute,
		Rental:        funding.Rental{IsLeaseFinal: true, ShutdownTime: shutdownTime},
	}
	conditions := simulation.Conditions{Step: 4 * stepDuration}
	s = &simulator{Simulator: simulation.New(config, conditions, 1, func(err error) { t.Fatal(err) }), t: t}
	s.Provider.DrawVMTimes = func(region profile.Region, _ int) simulation.VMTimes {
		return simulation.VMTimes{Boot: region.VMBootTime, Stop: 20 * time.Second}
	}
	_, spec := s.addDataset(2*units.TB, 2000, maxCost)
	jobID = s.submitJob(spec)
	s.RunUntil(func() bool { return s.Jobs[jobID].GetSpentNanodollars() > int64(20*units.Dollar) })
	return s, jobID
}

func TestGatewaysWithFinalLeasesAreReplacedBeforeTheirTermination(t *testing.T) {
	t.Parallel()
	for _, maxCost := range []units.Money{248 * units.Dollar, 1000 * units.Dollar} {
		s, jobID := startWithFinalLeases(t, maxCost)
		s.RunUntil(func() bool {
			for _, vm := range s.Provider.Running {
				require.Equal(t, vm.Launch.LeaseDeadlineUnixNanos, vm.ProviderDeadline.UnixNano())
			}
			return !s.Jobs[jobID].State.IsActive()
		})
		require.Equal(t, hopcopyv1.JobState_JOB_STATE_DONE, s.Jobs[jobID].State, s.FormatEvents())
		require.Positive(t, s.CountEvents("lease_ending"))
		require.Zero(t, s.CountEvents("gateway_lost")+s.CountEvents("stop_unconfirmed"), s.FormatEvents())
		require.InEpsilon(t, s.Provider.ComputeBill(jobID), s.Jobs[jobID].SpentNanodollars, 0.001)
	}
}

func TestSpendLimitRecordCoversTheShutdownOfEveryVM(t *testing.T) {
	t.Parallel()
	s, jobID := startWithFinalLeases(t, 248*units.Dollar)
	worstBill := units.Money(s.Provider.ComputeBill(jobID))
	for _, vm := range s.Provider.Running {
		worstBill += vm.Region.VMPrice.ComputeCost(vm.ProviderDeadline.Sub(s.Now) + shutdownTime)
	}
	require.GreaterOrEqual(t, s.Jobs[jobID].CommittedNanodollars, int64(worstBill))
	require.GreaterOrEqual(t, s.LimitRecords[jobID].Amount, int64(worstBill))
}

func TestQuotaRefusalIsNamedAndLosesNoVM(t *testing.T) {
	t.Parallel()
	s := newSimulator(t, 1, buildProfile(nil))
	s.Provider.StartErrors["east"] = &provision.RefusalError{Kind: provision.RefusalQuota, Cause: errors.New("5 vCPUs")}
	_, spec := s.addDataset(10*units.GB, 10, 100*units.Dollar)
	spec.RetryForSeconds = new(60.0)
	require.Contains(t, s.WaitForJob(s.submitJob(spec)).Reason, "the account's quota is exhausted: 5 vCPUs")
	require.Zero(t, s.CountEvents("gateway_lost"))
}
