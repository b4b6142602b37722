package machine_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
	"github.com/hopcopy/hopcopy/internal/wire"
)

var stopCommands = map[hopcopyv1.JobState]func(*machine.Commands, string) error{
	canceled: (*machine.Commands).CancelJob,
	paused:   (*machine.Commands).PauseJob,
}

func (s *scenario) waitForPhase(phase wire.JobPhase) {
	s.RunUntil(func() bool {
		record, err := storage.DecodeRecord(s.Records[storage.FormatJobKey(s.id)])
		require.NoError(s.t, err)
		return record.GetJob().GetPhase() == phase
	})
}

// waitForAcknowledgement runs until the API would reply to the job's last command.
func (s *scenario) waitForAcknowledgement() {
	s.Flush()
	s.RunUntil(func() bool { return s.Commands[s.id].RecordedCount == s.Commands[s.id].Count })
}

func TestStopCommandHoldsWhileTheCompletionMarkersAreWritten(t *testing.T) {
	for expected, runCommand := range stopCommands {
		t.Run(expected.Name(), func(t *testing.T) {
			s := newScenario(t, 10*units.GB, 2)
			s.startJob(0)
			s.waitForPhase(wire.JobPhase_JOB_PHASE_FINISH)
			require.NoError(t, runCommand(s.Machine.Commands, s.id))
			s.requireEnd(expected)
			if expected == paused {
				require.NoError(t, s.Machine.ResumeJob(s.id, nil))
				require.Equal(t, s.requireEnd(done).BytesTotal, s.data.SentBytes)
			}
		})
	}
}

func TestCommandFailsOnceTheOutcomeIsFinal(t *testing.T) {
	for _, outcome := range []hopcopyv1.JobState{done, failed, refused, canceled} {
		t.Run(outcome.Name(), func(t *testing.T) {
			s := newScenario(t, 10*units.GB, 2)
			s.data.Objects[0].IsUnreadable = outcome == failed
			if outcome == refused {
				*s.spec.MaxCostNanodollars /= 4
			}
			s.startJob(0)
			if outcome == canceled {
				s.RunFor(time.Second)
				require.NoError(t, s.Machine.CancelJob(s.id))
			}
			s.waitForPhase(wire.JobPhase_JOB_PHASE_RELEASE)
			require.ErrorIs(t, s.Machine.PauseJob(s.id), machine.ErrConflict)
			if outcome != canceled {
				require.ErrorIs(t, s.Machine.CancelJob(s.id), machine.ErrConflict)
			}
			if outcome != done {
				require.ErrorIs(t, s.Machine.ResumeJob(s.id, new(int64(units.Dollar*100))), machine.ErrConflict)
			}
			s.requireEnd(outcome)
		})
	}
}

func TestAcknowledgedStopSurvivesAStateLossDuringTheDrain(t *testing.T) {
	for expected, runCommand := range stopCommands {
		t.Run(expected.Name(), func(t *testing.T) {
			s := newScenario(t, 100*units.GB, 2)
			s.startJob(3 * time.Second)
			s.PartitionedUntil = s.Now.Add(time.Second)
			require.NoError(t, runCommand(s.Machine.Commands, s.id))
			s.waitForAcknowledgement()
			require.Equal(t, running, s.LimitRecords[s.id].Job.State)
			verifiedCount := s.LimitRecords[s.id].Job.Destinations[0].ObjectsVerified
			require.Positive(t, verifiedCount)
			s.RestoreBackup(map[string][]byte{})
			require.Equal(t, verifiedCount, s.requireEnd(expected).Destinations[0].ObjectsVerified)
		})
	}
}

func TestAcknowledgedSubmitSurvivesAStateLoss(t *testing.T) {
	s := newScenario(t, 100*units.GB, 4)
	s.startJob(3 * time.Second)
	s.spec.DenyRegions = []string{"spare"}
	_, err := s.Machine.SubmitJob(s.spec, "request-1")
	require.NoError(t, err)
	s.waitForAcknowledgement()
	s.RestoreBackup(map[string][]byte{})
	require.Equal(t, s.spec.DenyRegions, s.requireEnd(done).Spec.DenyRegions)
	id, err := s.Machine.SubmitJob(s.spec, "request-1")
	require.NoError(t, err)
	require.Equal(t, s.id, id)
}

func TestLoweredCapHoldsAfterACrashDuringAnOutageOfTheWorkStore(t *testing.T) {
	for name, isBilled := range map[string]bool{"directory": false, "bucket": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 100*units.GB, 4)
			if isBilled {
				s.useBucketWorkStore()
			}
			s.startJob(3 * time.Second)
			s.IsWorkStoreReadOnly = true
			s.KillLeader(0) // The next leader has no prepaid limit records.
			s.RunUntil(func() bool { return s.Machine != nil })
			s.RunFor(200 * time.Millisecond)
			loweredCap := s.Jobs[s.id].CommittedNanodollars
			for s.Machine.ResumeJob(s.id, &loweredCap) != nil {
				loweredCap += limitRecordPrice
			}
			require.Greater(t, s.LimitRecords[s.id].Amount, loweredCap)
			s.Flush()
			require.Less(t, s.Commands[s.id].RecordedCount, s.Commands[s.id].Count)
			s.KillAllProcesses(time.Second)
			s.IsWorkStoreReadOnly = false
			require.LessOrEqual(t, s.requireEnd(paused).CommittedNanodollars, loweredCap)
		})
	}
}

func TestAcknowledgedCapSurvivesARollback(t *testing.T) {
	s := newScenario(t, 100*units.GB, 4)
	s.startJob(3 * time.Second)
	backup := maps.Clone(s.Records)
	loweredCap := int64(computeCap(100*units.GB, 0.9))
	require.NoError(t, s.Machine.ResumeJob(s.id, &loweredCap))
	s.waitForAcknowledgement()
	s.RestoreBackup(backup)
	require.Equal(t, loweredCap, s.requireEnd(paused).MaxCostNanodollars)
}

func TestCancelIsRecordedAfterAnOutageOfABilledWorkStore(t *testing.T) {
	s := newBucketScenario(t, computeCap(10*units.GB, 2))
	s.startJob(time.Second)
	s.IsWorkStoreReadOnly = true
	require.NoError(t, s.Machine.CancelJob(s.id))
	s.RunUntil(func() bool { return s.CountEvents("canceled") > 0 })
	limitRecordCount := s.LimitRecordCount
	s.RunFor(10 * time.Minute)
	require.Less(t, s.LimitRecordCount-limitRecordCount, int64(30), "the retries are paid for, so they back off")
	require.Less(t, s.Commands[s.id].RecordedCount, s.Commands[s.id].Count)

	s.IsWorkStoreReadOnly = false
	s.waitForAcknowledgement()
	s.RestoreBackup(map[string][]byte{})
	bill := s.requireEnd(canceled).Bill
	require.GreaterOrEqual(t, bill.RequestNanodollars+bill.ForfeitedNanodollars, s.LimitRecordCount*limitRecordPrice)
}

func TestLowestAcceptedCapPaysForItsOwnLimitRecordAndACancel(t *testing.T) {
	s := newBucketScenario(t, computeCap(10*units.GB, 2))
	s.startJob(time.Second)
	require.NoError(t, s.Machine.PauseJob(s.id))
	s.requireEnd(paused)
	s.RunFor(time.Second)
	s.ElectLeader() // The next leader has no prepaid limit records.
	loweredCap := s.Jobs[s.id].CommittedNanodollars
	require.ErrorIs(t, s.Machine.ResumeJob(s.id, &loweredCap), machine.ErrConflict)
	for s.Machine.ResumeJob(s.id, &loweredCap) != nil {
		loweredCap += limitRecordPrice
	}
	s.Timeout = 10 * time.Second
	s.waitForAcknowledgement()
	s.requireEnd(paused)
	require.NoError(t, s.Machine.CancelJob(s.id))
	s.waitForAcknowledgement()
}

func TestResumeOfAJobThatCannotPayForALimitRecordIsAcknowledged(t *testing.T) {
	s := newBucketScenario(t, computeCap(10*units.GB, 2))
	s.startJob(time.Second)
	require.NoError(t, s.Machine.PauseJob(s.id))
	s.requireEnd(paused)
	s.RunFor(time.Second)
	s.MonthlyBudget = 1
	s.ElectLeader()
	require.NoError(t, s.Machine.ResumeJob(s.id, nil))
	s.Timeout = 10 * time.Second
	s.waitForAcknowledgement()
	require.Contains(t, s.requireEnd(paused).Reason, "the monthly budget")
}

func TestRepeatedResumesAtAnExhaustedCapLeaveALimitRecordForTheCancel(t *testing.T) {
	s := newBucketScenario(t, computeCap(10*units.GB, 2))
	s.startJob(time.Second)
	require.NoError(t, s.Machine.PauseJob(s.id))
	exhaustedCap := s.requireEnd(paused).CommittedNanodollars
	s.Timeout = 10 * time.Second
	for range 20 {
		require.NoError(t, s.Machine.ResumeJob(s.id, &exhaustedCap))
		s.waitForAcknowledgement()
		s.requireEnd(paused)
		require.NoError(t, s.Machine.PauseJob(s.id))
		s.waitForAcknowledgement()
	}
	require.NoError(t, s.Machine.CancelJob(s.id))
	s.waitForAcknowledgement()
	s.requireEnd(canceled)
	s.RestoreBackup(map[string][]byte{})
	s.requireEnd(canceled)
}

func TestSubmitOfANewJobIsAcknowledgedOnlyWithItsFirstLimitRecord(t *testing.T) {
	for name, isBilled := range map[string]bool{"directory": false, "bucket": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 10*units.GB, 2)
			if isBilled {
				s.useBucketWorkStore()
			}
			s.IsWorkStoreReadOnly = true
			s.startJob(3 * time.Second)
			require.Less(t, s.Commands[s.id].RecordedCount, s.Commands[s.id].Count)
			s.IsWorkStoreReadOnly = false
			s.waitForAcknowledgement()
			s.RestoreBackup(map[string][]byte{})
			s.requireEnd(done)
		})
	}
}

func TestSubmitOfAJobThatCannotPayForALimitRecordIsAcknowledged(t *testing.T) {
	s := newBucketScenario(t, limitRecordPrice)
	s.startJob(0)
	require.Equal(t, s.Commands[s.id].Count, s.Commands[s.id].RecordedCount)
}

func TestRepeatedResumeDoesNotUndoALaterCommand(t *testing.T) {
	s := newScenario(t, mainJobBytes, 2)
	lowCap := s.spec.GetMaxCostNanodollars()
	highCap := 2 * lowCap
	s.startJob(5 * time.Second)
	require.NoError(t, s.Machine.ResumeJobOnce(s.id, &highCap, "first"))
	require.NoError(t, s.Machine.ResumeJobOnce(s.id, &lowCap, "second"))
	require.NoError(t, s.Machine.PauseJob(s.id))
	require.NoError(t, s.Machine.ResumeJobOnce(s.id, &highCap, "first"))
	require.Equal(t, lowCap, s.requireEnd(paused).MaxCostNanodollars)
	require.ErrorIs(t, s.Machine.ResumeJobOnce(s.id, &lowCap, "first"), machine.ErrConflict)

	s.waitForAcknowledgement()
	s.RestoreBackup(map[string][]byte{})
	s.RunFor(5 * time.Second)
	require.NoError(t, s.Machine.ResumeJobOnce(s.id, &highCap, "first"))
	require.Equal(t, lowCap, s.requireEnd(paused).MaxCostNanodollars)

	require.NoError(t, s.Machine.ResumeJobOnce(s.id, &highCap, "third"))
	s.requireEnd(done)
	require.NoError(t, s.Machine.ResumeJobOnce(s.id, &highCap, "third"))
}

func TestCancelAtAnExhaustedCapIsRecordedAfterARestart(t *testing.T) {
	for name, restart := range map[string]func(*scenario){
		"leader change": func(s *scenario) { s.ElectLeader() },
		"state loss":    func(s *scenario) { s.RestoreBackup(map[string][]byte{}) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newBucketScenario(t, computeCap(10*units.GB, 2))
			s.startJob(time.Second)
			require.NoError(t, s.Machine.PauseJob(s.id))
			exhaustedCap := s.requireEnd(paused).CommittedNanodollars
			require.NoError(t, s.Machine.ResumeJob(s.id, &exhaustedCap))
			s.waitForAcknowledgement()
			s.requireEnd(paused)
			s.RunFor(time.Second)
			restart(s)
			s.RunFor(time.Minute)
			s.requireDurableCancel()
			require.LessOrEqual(t, s.LimitRecordCount*limitRecordPrice+s.Provider.ComputeBill(s.id), exhaustedCap)
		})
	}
}

func TestRefusalIsRecordedAfterAStateLossForfeitsTheWholeCapWithTheFirstLimitRecord(t *testing.T) {
	s := newBucketScenario(t, 1900*limitRecordPrice)
	s.id = s.submitJob(s.spec)
	s.RunUntil(func() bool { return s.LimitRecords[s.id] != nil })
	s.RestoreBackup(map[string][]byte{})
	s.RunUntil(func() bool { return s.CountEvents("recovered") > 0 })
	require.Equal(t, s.spec.GetMaxCostNanodollars(), s.LimitRecords[s.id].Amount)
	s.requireEnd(refused)
	s.RunFor(time.Second)
	require.Equal(t, refused, s.LimitRecords[s.id].Outcome)
}

func (s *scenario) requireDurableCancel() {
	s.t.Helper()
	s.Timeout = 10 * time.Second
	require.NoError(s.t, s.Machine.CancelJob(s.id))
	s.waitForAcknowledgement()
	s.requireEnd(canceled)
	s.RestoreBackup(map[string][]byte{})
	s.RunFor(2 * time.Second)
	s.requireEnd(canceled)
}
