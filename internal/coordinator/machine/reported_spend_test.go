package machine_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

func TestRestartWithAnotherVMPriceDoesNotRepriceThePast(t *testing.T) {
	for name, editRegion := range map[string]func(*profile.Region){
		"lower price":     func(region *profile.Region) { region.VMPrice /= 100 },
		"higher price":    func(region *profile.Region) { region.VMPrice *= 4 },
		"minimum billing": func(region *profile.Region) { region.VMMinimumBilling = time.Minute },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, mainJobBytes, 2)
			s.startJob(5 * time.Second)
			ownVMs := s.Provider.Running
			before := s.Jobs[s.id]
			s.Profile = s.Profile.EditRegions(editRegion)
			s.ElectLeader()
			s.RunUntil(func() bool { return s.Jobs[s.id] != before })
			for index, charge := range s.Jobs[s.id].Bill.Vms {
				previous := before.Bill.Vms[index]
				require.InEpsilon(t, float64(previous.Nanodollars)/previous.Seconds,
					float64(charge.Nanodollars)/charge.Seconds, 0.01)
			}
			s.RunFor(20 * time.Second)
			if name == "higher price" {
				require.Equal(t, len(ownVMs), s.CountEvents("price_changed"), "no lease is renewed at the old price")
			}
			s.requireEnd(done)
		})
	}
}

// rollBackWithinOneLimitRecord returns the spend that was reported after the records to which it rolls back.
func (s *scenario) rollBackWithinOneLimitRecord() int64 {
	for {
		backup := maps.Clone(s.Records)
		limitRecord := s.LimitRecords[s.id]
		backupSpend := s.Jobs[s.id].SpentNanodollars
		s.RunUntil(func() bool { return s.Jobs[s.id].SpentNanodollars > backupSpend })
		if s.LimitRecords[s.id] == limitRecord {
			s.RestoreBackup(backup)
			return s.Jobs[s.id].SpentNanodollars
		}
	}
}

func TestSpendDoesNotDecreaseWhileNoGatewayConfirmsARollback(t *testing.T) {
	for name, areGatewaysDead := range map[string]bool{"dead": true, "partitioned": false} {
		t.Run(name, func(t *testing.T) {
			s := newCloudScenario(t, looseCap, nil)
			s.startSteadyJob()
			reportedSpend := s.rollBackWithinOneLimitRecord()
			before := s.Jobs[s.id]
			if areGatewaysDead {
				s.KillAllProcesses(0)
			} else {
				s.PartitionedUntil = s.Now.Add(10 * time.Second)
			}
			s.RunFor(8 * time.Second)
			require.NotSame(t, before, s.Jobs[s.id], "the status does not wait for the gateways")
			require.GreaterOrEqual(t, s.Jobs[s.id].SpentNanodollars, reportedSpend)
			require.NoError(t, s.Machine.PauseJob(s.id))
			s.requireEnd(paused) // The simulator checks each status against the previous one.
		})
	}
}

func TestLeaderChangeDuringABootCostsNothing(t *testing.T) {
	s := newCloudScenario(t, looseCap, nil)
	s.data, s.spec = s.addDataset(units.MB, 2, 1000*units.Dollar)
	s.startJob(3 * time.Second)
	s.KillLeader(time.Second)
	require.InEpsilon(t, s.requireEnd(done).SpentNanodollars, s.Provider.ComputeBill(s.id), 0.02)
	require.Zero(t, s.CountEvents("gateway_lost"))
}

func TestAbandonedHandshakesAreChargedUpToWhatTheLifetimeAllows(t *testing.T) {
	t.Parallel()
	computeForfeit := func(handshakeCount int64) int64 {
		s := &scenario{simulator: newSimulator(t, 1, buildProfile(nil))}
		s.data, s.spec = s.addDataset(10*units.GB, 20, computeCap(10*units.GB, 2))
		s.startJob(time.Second)
		s.Provider.ListRunning("cheap")[0].Counters.AbandonedHandshakeCount = handshakeCount
		return s.requireEnd(done).Bill.ForfeitedNanodollars
	}
	baseline := computeForfeit(0)
	priceOfOne := computeForfeit(1) - baseline
	require.Positive(t, priceOfOne)
	require.Less(t, computeForfeit(1_000_000)-baseline, 20*priceOfOne)
}

func TestSpendDoesNotDecreaseAfterARollbackToABoot(t *testing.T) {
	s := newCloudScenario(t, looseCap, nil)
	s.LeaseDuration = 10 * time.Minute // No renewal causes a limit record.
	s.ElectLeader()
	s.data, s.spec = s.addDataset(units.MB, 200, 1000*units.Dollar)
	s.data.SegmentsPerStep = 0.1
	s.startJob(slowBoot - time.Second)
	backup := maps.Clone(s.Records)
	s.RunFor(4 * time.Second)
	s.Provider.ListRunning("source")[0].Counters.Spent += int64(units.Dollar / 1000)
	s.RunFor(time.Second)
	reportedSpend := s.Jobs[s.id].SpentNanodollars
	s.RestoreBackup(backup)
	s.KillAllProcesses(0)
	s.RunFor(8 * time.Second)
	require.GreaterOrEqual(t, s.Jobs[s.id].SpentNanodollars, reportedSpend)
}
