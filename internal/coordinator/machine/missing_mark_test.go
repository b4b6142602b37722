package machine_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestJobWithoutItsMarkContinuesIfItsGatewaysConfirmTheRecords(t *testing.T) {
	s := newScenario(t, 100*units.GB, 2)
	s.startJob(2 * time.Second)
	s.KillLeader(time.Second)
	s.Marks = map[string]*wire.Mark{}
	s.requireEnd(done)
}

// restartWithoutMarks restarts the cluster from records on an empty mount point, and returns the work store's marks.
func (s *scenario) restartWithoutMarks(records map[string][]byte) map[string]*wire.Mark {
	marks := s.Marks
	s.KillAllProcesses(time.Second)
	s.RestoreBackup(records)
	s.Marks = map[string]*wire.Mark{}
	s.RunFor(2 * time.Minute)
	return marks
}

func (s *scenario) mountWorkStore(marks map[string]*wire.Mark) {
	s.KillLeader(time.Second)
	s.Marks = marks
	s.RunFor(30 * time.Second)
}

// runForActiveAndPausedJob calls check with a job that has spent and is active, and with one that is paused.
func runForActiveAndPausedJob(t *testing.T, check func(*testing.T, *scenario)) {
	for name, isPaused := range map[string]bool{"active": false, "paused": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 100*units.GB, 2)
			s.startJob(2 * time.Second)
			if isPaused {
				require.NoError(t, s.Machine.PauseJob(s.id))
				s.requireEnd(paused)
			}
			check(t, s)
		})
	}
}

func TestJobWithoutItsMarkSpendsNothingUntilTheMountAndKeepsItsCap(t *testing.T) {
	runForActiveAndPausedJob(t, func(t *testing.T, s *scenario) {
		marks := s.restartWithoutMarks(s.Records)
		spent, bill := s.requireEnd(paused).SpentNanodollars, s.Provider.ComputeBill(s.id)
		for range 2 {
			require.ErrorContains(t, s.Machine.ResumeJob(s.id, nil), "no spend mark")
			require.ErrorIs(t, s.Machine.ResumeJob(s.id, s.spec.MaxCostNanodollars), machine.ErrConflict)
			for _, maxCost := range []int64{s.spec.GetMaxCostNanodollars(), 2 * s.spec.GetMaxCostNanodollars()} {
				spec := proto.CloneOf(s.spec)
				spec.MaxCostNanodollars = &maxCost
				_, err := s.SubmitJob(spec)
				require.ErrorIs(t, err, machine.ErrConflict)
			}
			require.NoError(t, s.Machine.PauseJob(s.id))
			s.RunFor(time.Minute)
			s.KillLeader(time.Second)
			s.RunFor(time.Minute)
		}
		require.Equal(t, bill, s.Provider.ComputeBill(s.id))

		s.mountWorkStore(marks)
		require.Equal(t, spent, s.Jobs[s.id].SpentNanodollars)
		s.submitJob(s.spec)
		s.requireEnd(done)
	})
}

func TestStatusOfAPausedJobNamesItsMissingMark(t *testing.T) {
	runForActiveAndPausedJob(t, func(t *testing.T, s *scenario) {
		marks := s.restartWithoutMarks(s.Records)
		job := s.requireEnd(paused)
		require.Contains(t, job.Reason, "no spend mark")
		require.Contains(t, job.NextStep, "Mount the work store")
		require.NotContains(t, job.NextStep, "--max-cost")
		s.mountWorkStore(marks)
		require.NotContains(t, s.Jobs[s.id].NextStep, "Mount the work store")
	})
}

func TestSubmitDuringTheWaitForGatewaysDoesNotContinueAJobWithoutItsMark(t *testing.T) {
	s := newScenario(t, 100*units.GB, 2)
	s.startJob(2 * time.Second)
	s.KillAllProcesses(time.Second)
	s.Marks = map[string]*wire.Mark{}
	s.RunUntil(func() bool { return s.Machine != nil })
	sentBytes := s.data.SentBytes
	s.submitJob(s.spec)
	require.Contains(t, s.requireEnd(paused).Reason, "no spend mark")
	require.Equal(t, sentBytes, s.data.SentBytes)
}

func TestHigherCapContinuesAJobWithoutItsMarkAndForfeitsTheEarlierCap(t *testing.T) {
	runForActiveAndPausedJob(t, func(t *testing.T, s *scenario) {
		s.restartWithoutMarks(s.Records)
		require.NoError(t, s.Machine.ResumeJob(s.id, new(2*s.spec.GetMaxCostNanodollars())))
		require.Greater(t, s.requireEnd(done).SpentNanodollars, s.spec.GetMaxCostNanodollars())
	})
}

func TestMonthlyBudgetDoesNotLowerTheForfeitOfAJobWithoutItsMark(t *testing.T) {
	s := newScenario(t, 100*units.GB, 2)
	s.startJob(2 * time.Second)
	require.NoError(t, s.Machine.PauseJob(s.id))
	s.requireEnd(paused)
	maxCost := s.spec.GetMaxCostNanodollars()
	s.MonthlyBudget = units.Money(maxCost / 2)
	s.restartWithoutMarks(s.Records)
	require.ErrorContains(t, s.Machine.ResumeJob(s.id, new(2*maxCost)), "monthly budget")

	s.MonthlyBudget = units.Money(3 * maxCost)
	s.restartWithoutMarks(s.Records)
	require.NoError(t, s.Machine.ResumeJob(s.id, new(2*maxCost)))
	require.Greater(t, s.requireEnd(done).SpentNanodollars, maxCost)
}

func TestJobWithoutItsMarkReportsItsDerivedCap(t *testing.T) {
	s := newScenario(t, 100*units.GB, 2)
	s.spec.MaxCostNanodollars = nil
	s.spec.MinGbps = 1
	s.startJob(2 * time.Second)
	derivedCap := s.Jobs[s.id].MaxCostNanodollars
	require.Positive(t, derivedCap)
	s.restartWithoutMarks(s.Records)
	require.Equal(t, derivedCap, s.requireEnd(paused).MaxCostNanodollars)
}

func TestCancelOfAJobWithoutItsMarkRentsNoVM(t *testing.T) {
	runForActiveAndPausedJob(t, func(t *testing.T, s *scenario) {
		s.restartWithoutMarks(s.Records)
		bill := s.Provider.ComputeBill(s.id)
		require.NoError(t, s.Machine.CancelJob(s.id))
		job := s.requireEnd(canceled)
		require.Contains(t, job.Reason, "staged data may remain")
		require.Equal(t, job.MaxCostNanodollars, job.SpentNanodollars)
		require.Equal(t, bill, s.Provider.ComputeBill(s.id))
	})
}

func TestJobWhoseFirstMarkWasNeverWrittenContinuesUnderItsCap(t *testing.T) {
	s := newScenario(t, 100*units.GB, 2)
	s.IsWorkStoreReadOnly = true
	s.startJob(0)
	for range 2 {
		s.requireEnd(paused)
		s.restartWithoutMarks(s.Records)
		s.submitJob(s.spec)
	}
	s.IsWorkStoreReadOnly = false
	s.requireEnd(done)
}

func TestHigherCapOfARestoredJobSurvivesTheMount(t *testing.T) {
	s := newScenario(t, 100*units.GB, 2)
	s.startJob(2 * time.Second)
	require.NoError(t, s.Machine.PauseJob(s.id))
	s.requireEnd(paused)
	backup := maps.Clone(s.Records)
	require.NoError(t, s.Machine.ResumeJob(s.id, nil))
	s.RunUntil(func() bool { return units.Bytes(s.data.SentBytes) >= 40*units.GB })
	marks := s.Marks
	s.KillAllProcesses(time.Minute)
	s.RunFor(59 * time.Second)

	// The resume precedes the term's first status, which would have the spend of the backup.
	s.Records, s.Marks = backup, map[string]*wire.Mark{}
	m := machine.New(s.Config, [32]byte{}, s.Now)
	for _, key := range slices.Sorted(maps.Keys(backup)) {
		require.NoError(t, m.RestoreRecord(key, backup[key]))
	}
	m.FinishRestore(nil)
	raisedCap := 2 * s.spec.GetMaxCostNanodollars()
	require.NoError(t, m.ResumeJob(s.id, &raisedCap))
	s.Machine = m
	s.RunUntil(func() bool { return units.Bytes(s.data.SentBytes) >= 80*units.GB })
	require.NoError(t, s.Machine.PauseJob(s.id))
	s.requireEnd(paused)
	s.mountWorkStore(marks)
	require.Equal(t, raisedCap, s.requireEnd(done).MaxCostNanodollars)
}

// The test passes only while its bug exists. The expected spend is at least the bill, also before the mount.
func TestKnownBug356RestoredJobReportsTheSpendOfTheBackupUntilTheMount(t *testing.T) {
	s := newViolatingScenario(t, `spend fell|the bill \d+ exceeds the spend`)
	s.data, s.spec = s.addDataset(100*units.GB, 200, computeCap(100*units.GB, 1.3))
	s.startJob(2 * time.Second)
	backup := maps.Clone(s.Records)
	s.RunUntil(func() bool { return units.Bytes(s.data.SentBytes) >= 80*units.GB })
	marks := s.restartWithoutMarks(backup)
	require.Less(t, s.requireEnd(paused).SpentNanodollars, s.Provider.ComputeBill(s.id))
	require.ErrorIs(t, s.Machine.ResumeJob(s.id, nil), machine.ErrConflict)
	s.mountWorkStore(marks)
	require.GreaterOrEqual(t, s.Jobs[s.id].SpentNanodollars, s.Provider.ComputeBill(s.id))
}

// The test passes only while its bug exists. The expected outcome is a bill within the cap.
func TestKnownBug356CapThatIsRaisedAgainBeforeTheMountIsExceeded(t *testing.T) {
	s := newViolatingScenario(t, `spend fell|the bill \d+ exceeds`)
	s.data, s.spec = s.addDataset(100*units.GB, 200, computeCap(100*units.GB, 1.3))
	s.startJob(2 * time.Second)
	backup := maps.Clone(s.Records)
	raisedCap := 2 * s.spec.GetMaxCostNanodollars()
	require.NoError(t, s.Machine.ResumeJob(s.id, &raisedCap))
	changeSource := func() {
		for _, object := range s.data.Objects {
			object.VerifiedMask = 0
			for _, deliveredBytes := range object.DeliveredBytes {
				clear(deliveredBytes)
			}
		}
	}
	s.RunUntil(func() bool { return units.Bytes(s.data.SentBytes) >= 80*units.GB })
	require.NoError(t, s.Machine.PauseJob(s.id))
	s.requireEnd(paused)
	changeSource()
	require.NoError(t, s.Machine.ResumeJob(s.id, nil))
	s.RunUntil(func() bool { return s.Provider.ComputeBill(s.id) > raisedCap*3/4 })
	s.restartWithoutMarks(backup)
	changeSource()
	require.NoError(t, s.Machine.ResumeJob(s.id, &raisedCap))
	s.WaitForJob(s.id)
	require.Greater(t, s.Provider.ComputeBill(s.id), raisedCap)
}
