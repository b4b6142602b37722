package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestDerivedCapIsReportedAfterAStateLossWithoutANewLimitRecord(t *testing.T) {
	s := newBucketScenario(t, 0)
	s.spec.RetryForSeconds = new(60.0)
	s.spec.MaxCostNanodollars = nil
	s.spec.DeadlineSeconds = 60
	s.startJob(2 * time.Second)
	maxCost := s.Jobs[s.id].MaxCostNanodollars
	require.Positive(t, maxCost)
	s.IsWorkStoreReadOnly = true
	s.RestoreBackup(map[string][]byte{})
	s.RunUntil(func() bool { return s.CountEvents("recovered") > 0 })
	require.Equal(t, maxCost, s.waitForOverdueStop().MaxCostNanodollars)
}

// rebuildJob returns the status of a running job that a leader without records finds in its limit record, after delay.
func rebuildJob(t *testing.T, delay time.Duration) machine.Snapshot {
	s := newScenario(t, 100*units.GB, 2)
	s.Now = time.Date(2027, time.January, 9, 0, 0, 0, 0, time.UTC)
	s.ElectLeader()
	s.startJob(2 * time.Second)
	m := machine.New(s.Config, [32]byte{}, s.Now.Add(delay))
	m.FinishRestore([]*wire.SpendLimitRecord{s.LimitRecords[s.id]})
	return m.Flush().Snapshots[0]
}

func TestCommandsOfARecoveredLimitRecordNeedNoOtherLimitRecord(t *testing.T) {
	commands := rebuildJob(t, time.Minute).Commands
	require.Positive(t, commands.Count)
	require.Equal(t, commands.Count, commands.RecordedCount)
}

func TestForfeitOfARecoveredLimitRecordCountsInTheMonthOfItsLoss(t *testing.T) {
	job := rebuildJob(t, 40*24*time.Hour).Job
	require.Positive(t, job.SpentNanodollars)
	require.Equal(t, job.SpentNanodollars, job.MonthlySpentNanodollars["2027-01"])
}

func TestRecoveredJobKeepsThePlannedDurationThatBoundsAnOutage(t *testing.T) {
	require.Positive(t, rebuildJob(t, time.Minute).Job.AdmittedPlan.GetDurationSeconds())
}

func TestJobThatWasPausedBeforeItsAdmissionKeepsItsCountsAfterAStateLoss(t *testing.T) {
	s := newScenario(t, 10*units.GB, 2)
	s.data.SegmentsPerStep = 0.05
	s.startJob(0)
	s.RunUntil(func() bool { return s.Jobs[s.id].GetObjectsTotal() > 0 })
	require.NoError(t, s.Machine.PauseJob(s.id))
	job := s.requireEnd(paused)
	require.Nil(t, job.AdmittedPlan)
	s.RestoreBackup(map[string][]byte{})
	s.RunUntil(func() bool { return s.CountEvents("recovered") > 0 })
	require.Equal(t, job.ObjectsTotal, s.requireEnd(paused).ObjectsTotal)
	require.NoError(t, s.Machine.ResumeJob(s.id, nil))
	require.NotNil(t, s.requireEnd(done).AdmittedPlan)
}
