package machine_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/wire"
	"github.com/hopcopy/hopcopy/test/simulation"
)

func TestReportedCancelSurvivesARollback(t *testing.T) {
	s := newScenario(t, 100*units.GB, 2)
	s.startJob(2 * time.Second)
	backup := maps.Clone(s.Records)
	require.NoError(t, s.Machine.CancelJob(s.id))
	s.Flush()
	s.RunUntil(func() bool { return s.Jobs[s.id].Reason != "" })
	s.RestoreBackup(backup)
	s.requireEnd(canceled)
}

func TestReportedForfeitSurvivesARollback(t *testing.T) {
	s := &scenario{simulator: newSimulator(t, 1, buildProfile(func(region *profile.Region) {
		region.VMBootTime = time.Second
		region.VMMinimumBilling = 20 * time.Second
	}))}
	s.data, s.spec = s.addDataset(units.GB, 10, computeCap(units.GB, 5))
	s.startJob(500 * time.Millisecond)
	backup := maps.Clone(s.Records)
	for _, g := range s.Provider.Running {
		g.IsUnstoppable = true
	}
	// The pause forfeits the allowances of the booting gateways, which later confirm the old records.
	require.NoError(t, s.Machine.PauseJob(s.id))
	s.Flush()
	s.RestoreBackup(backup)
	s.requireEnd(done)
}

func TestDerivedCapIsReportedOnceALimitRecordRecordsIt(t *testing.T) {
	for name, floorGbps := range map[string]float64{"admitted": 1, "refused": 1000} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 100*units.GB, 2)
			s.spec.MaxCostNanodollars = nil
			s.spec.MinGbps = floorGbps
			s.startJob(0)
			s.RunUntil(func() bool { return s.Jobs[s.id].BytesTotal > 0 })
			s.IsWorkStoreReadOnly = true
			s.RunFor(8 * time.Second)
			require.Equal(t, 1, s.CountEvents("planned")+s.CountEvents("refused"))
			require.Zero(t, s.Jobs[s.id].MaxCostNanodollars)

			s.IsWorkStoreReadOnly = false
			s.RunUntil(func() bool { return s.Jobs[s.id].MaxCostNanodollars > 0 })
			reportedCap := s.Jobs[s.id].MaxCostNanodollars
			s.RestoreBackup(map[string][]byte{})
			s.RunFor(10 * time.Second)
			require.Equal(t, reportedCap, s.Jobs[s.id].MaxCostNanodollars)
		})
	}
}

func TestFinishTasksWaitUntilALimitRecordRecordsTheOutcome(t *testing.T) {
	for _, outcome := range []hopcopyv1.JobState{done, canceled} {
		t.Run(outcome.Name(), func(t *testing.T) {
			s := newScenario(t, 10*units.GB, 2)
			s.startJob(time.Second)
			if outcome == canceled {
				s.IsWorkStoreReadOnly = true
				require.NoError(t, s.Machine.CancelJob(s.id))
			}
			s.waitForPhase(wire.JobPhase_JOB_PHASE_FINISH)
			s.IsWorkStoreReadOnly = true
			s.RunFor(2 * time.Second)
			require.NotEqual(t, outcome, s.LimitRecords[s.id].Outcome)
			require.Zero(t, s.data.FinishedMask, "a rollback would continue the pass at a fenced destination")

			s.IsWorkStoreReadOnly = false
			s.requireEnd(outcome)
			require.EqualValues(t, allDestinations, s.data.FinishedMask)
		})
	}
}

func TestCapThatTheBudgetLoweredIsRestoredByAResume(t *testing.T) {
	for name, isStateLost := range map[string]bool{"intact": false, "wiped": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 50*units.GB, 2)
			s.MonthlyBudget = 100 * units.Dollar
			s.ElectLeader()
			s.spec.MaxCostNanodollars = nil
			s.spec.DeadlineSeconds = 120
			s.startJob(5 * time.Second)
			require.NoError(t, s.Machine.PauseJob(s.id))
			derivedCap := s.requireEnd(paused).MaxCostNanodollars
			otherID := s.submitOtherJob(20*units.GB, func(spec *hopcopyv1.JobSpec) {
				spec.MaxCostNanodollars = new(int64(s.MonthlyBudget))
			})
			s.submitJob(s.spec)
			require.Contains(t, s.requireEnd(paused).Reason, "the monthly budget lowered the cap")
			s.WaitForJob(otherID)
			s.RunFor(time.Second)
			if isStateLost {
				s.RestoreBackup(map[string][]byte{})
				s.requireEnd(paused)
			}
			s.submitJob(s.spec)
			require.Equal(t, derivedCap, s.Jobs[s.id].MaxCostNanodollars)
		})
	}
}

func TestRestoredWorkStoreForfeitsTheCapOfAnUnfinishedJob(t *testing.T) {
	for name, isPaused := range map[string]bool{"active": false, "paused": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 100*units.GB, 1.3)
			s.startJob(2 * time.Second)
			if isPaused {
				require.NoError(t, s.Machine.PauseJob(s.id))
				s.requireEnd(paused)
			}
			records, limitRecords := maps.Clone(s.Records), maps.Clone(s.LimitRecords)
			require.NoError(t, s.Machine.ResumeJob(s.id, nil))
			s.RunUntil(func() bool { return units.Bytes(s.data.SentBytes) >= 80*units.GB })
			s.KillAllProcesses(time.Minute)
			s.Records = records
			s.RestoreWorkStore(limitRecords)
			s.RunFor(2 * time.Minute)
			job := s.requireEnd(paused)
			require.Equal(t, job.MaxCostNanodollars, job.SpentNanodollars)
			require.NoError(t, s.Machine.ResumeJob(s.id, &job.RequiredCostNanodollars))
			s.requireEnd(done)
		})
	}
}

func TestCopiedWorkStoreCostsNothingIfTheGatewaysConfirmTheRecords(t *testing.T) {
	s := newScenario(t, 100*units.GB, 1.3)
	s.startJob(2 * time.Second)
	s.RestoreWorkStore(s.LimitRecords)
	s.KillLeader(time.Second)
	require.InEpsilon(t, s.requireEnd(done).SpentNanodollars, s.Provider.ComputeBill(s.id), 0.01)
}

func TestCancelAfterTheLossOfTheWorkStoreRentsNoVM(t *testing.T) {
	for name, isPaused := range map[string]bool{"paused": true, "active": false} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 100*units.GB, 2)
			s.startJob(2 * time.Second)
			if isPaused {
				require.NoError(t, s.Machine.PauseJob(s.id))
				s.requireEnd(paused)
			}
			for _, region := range s.Profile.Regions {
				for _, g := range s.Provider.ListRunning(region.Name) {
					g.Terminate()
				}
			}
			s.RestoreWorkStore(map[string]*wire.SpendLimitRecord{})
			s.ElectLeader()
			bill, startCount := s.Provider.ComputeBill(s.id), len(s.Provider.UsedIDs)

			require.NoError(t, s.Machine.CancelJob(s.id))
			job := s.requireEnd(canceled)
			require.Contains(t, job.Reason, "staged data may remain")
			require.Equal(t, job.MaxCostNanodollars, job.SpentNanodollars)
			require.Len(t, s.Provider.UsedIDs, startCount)
			require.Equal(t, bill, s.Provider.ComputeBill(s.id))
		})
	}
}

func TestLostWorkStoreForfeitsTheCapOfAPausedJobOnce(t *testing.T) {
	for name, losesStateAfterwards := range map[string]bool{"new leader": false, "state loss": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 100*units.GB, 2)
			s.startJob(2 * time.Second)
			require.NoError(t, s.Machine.PauseJob(s.id))
			maxCost := s.requireEnd(paused).MaxCostNanodollars
			s.RestoreWorkStore(map[string]*wire.SpendLimitRecord{})
			s.ElectLeader()
			require.Equal(t, maxCost, s.requireEnd(paused).SpentNanodollars)

			require.NoError(t, s.Machine.ResumeJob(s.id, new(3*maxCost)))
			s.RunFor(2 * time.Second)
			s.KillAllProcesses(time.Second)
			if losesStateAfterwards {
				s.RestoreBackup(map[string][]byte{})
			}
			require.Less(t, s.requireEnd(done).SpentNanodollars, 2*maxCost)
		})
	}
}

func TestRestoredWorkStoreForfeitsTheCapOfAJobThatIsRebuiltFromItsLimitRecord(t *testing.T) {
	s := newScenario(t, 100*units.GB, 2)
	s.startJob(2 * time.Second)
	limitRecords := maps.Clone(s.LimitRecords)
	s.RunUntil(func() bool { return units.Bytes(s.data.SentBytes) >= 80*units.GB })
	s.KillAllProcesses(time.Minute)
	s.RestoreBackup(map[string][]byte{})
	s.RestoreWorkStore(limitRecords)
	job := s.requireEnd(paused)
	require.Equal(t, job.MaxCostNanodollars, job.SpentNanodollars)
}

func TestJobThatIsSubmittedAfterALossOfTheWorkStoreKeepsItsCap(t *testing.T) {
	s := newScenario(t, 100*units.GB, 2)
	s.RestoreWorkStore(map[string]*wire.SpendLimitRecord{})
	s.ElectLeader()
	s.startJob(2 * time.Second)
	s.KillAllProcesses(time.Second)
	s.RestoreBackup(map[string][]byte{})
	s.requireEnd(done)
}

func TestJobWithoutItsLimitRecordContinuesIfItsGatewaysConfirmTheRecords(t *testing.T) {
	s := newScenario(t, 100*units.GB, 2)
	s.startJob(2 * time.Second)
	s.KillLeader(time.Second)
	s.RestoreWorkStore(map[string]*wire.SpendLimitRecord{})
	s.requireEnd(done)
}

func TestJobWhoseFirstLimitRecordWasNeverWrittenContinuesUnderItsCap(t *testing.T) {
	s := newScenario(t, 100*units.GB, 2)
	s.IsWorkStoreReadOnly = true
	s.startJob(0)
	for range 2 {
		s.RunFor(2 * time.Minute)
		s.KillAllProcesses(time.Second)
		s.RunFor(time.Minute)
		s.submitJob(s.spec)
	}
	s.IsWorkStoreReadOnly = false
	s.requireEnd(done)
}

// The leader's inputs equal those of a crash at the time of the backup.
func TestUndeclaredRollbackOfTheWorkStoreAndTheStateForgetsTheLaterSpend(t *testing.T) {
	s := newViolatingScenario(t, `spend fell|the bill \d+ exceeds`)
	s.data, s.spec = s.addDataset(100*units.GB, 200, computeCap(100*units.GB, 1.3))
	s.startJob(2 * time.Second)
	records, limitRecords := maps.Clone(s.Records), maps.Clone(s.LimitRecords)
	s.RunUntil(func() bool { return units.Bytes(s.data.SentBytes) >= 80*units.GB })
	reportedSpend := s.Jobs[s.id].SpentNanodollars
	s.KillAllProcesses(time.Second)
	s.RestoreBackup(records)
	s.LimitRecords = limitRecords
	job := s.requireEnd(done)
	require.Less(t, job.SpentNanodollars, reportedSpend)
	require.Greater(t, s.Provider.ComputeBill(s.id), job.SpentNanodollars)
}

// The forfeit is then stored only in the state that the backup replaces.
func TestBackupKeepsAForfeitThatTheWorkStoreCouldNotRecord(t *testing.T) {
	s := newScenario(t, 100*units.GB, 1.3)
	s.startJob(2 * time.Second)
	s.IsWorkStoreReadOnly = true
	s.RunFor(time.Minute)
	backup := maps.Clone(s.Records)
	s.RestoreBackup(map[string][]byte{})
	s.RunFor(time.Minute)
	reportedSpend := s.Jobs[s.id].SpentNanodollars
	s.RestoreBackup(backup)
	s.RunFor(time.Minute)
	require.Equal(t, reportedSpend, s.Jobs[s.id].SpentNanodollars)
	require.GreaterOrEqual(t, s.Jobs[s.id].SpentNanodollars, s.Provider.ComputeBill(s.id))
}

// newViolatingScenario returns a scenario that fails the test on any violation that does not match expectedPattern.
func newViolatingScenario(t *testing.T, expectedPattern string) *scenario {
	t.Parallel()
	return &scenario{simulator: &simulator{t: t, Simulator: simulation.New(
		machine.Config{Profile: buildProfile(nil)}, simulation.Conditions{Step: stepDuration}, 1,
		func(err error) { require.Regexp(t, expectedPattern, err.Error()) })}}
}
