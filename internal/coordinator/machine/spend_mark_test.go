package machine_test

import (
	"errors"
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/wire"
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

func TestDerivedCapIsReportedOnceAMarkRecordsIt(t *testing.T) {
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

func TestFinishTasksWaitUntilAMarkRecordsTheOutcome(t *testing.T) {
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
			require.NotEqual(t, outcome, s.Marks[s.id].Outcome)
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
			records, marks := maps.Clone(s.Records), maps.Clone(s.Marks)
			require.NoError(t, s.Machine.ResumeJob(s.id, nil))
			s.RunUntil(func() bool { return units.Bytes(s.data.SentBytes) >= 80*units.GB })
			s.KillAllProcesses(time.Minute)
			s.Records = records
			s.RestoreWorkStore(marks)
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
	s.RestoreWorkStore(s.Marks)
	s.KillLeader(time.Second)
	require.InEpsilon(t, s.requireEnd(done).SpentNanodollars, s.Provider.ComputeBill(s.id), 0.01)
}

func TestMarkCountsOnceTheWorkStoreOfARestoredCoordinatorIsMounted(t *testing.T) {
	for name, isReadOnly := range map[string]bool{"read-only mount point": true, "writable mount point": false} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 100*units.GB, 2)
			s.startJob(2 * time.Second)
			backup := maps.Clone(s.Records)
			s.RunFor(6 * time.Second)
			require.NoError(t, s.Machine.CancelJob(s.id))
			spent := s.requireEnd(canceled).SpentNanodollars

			// The simulator's checks of the status would fail until the mount, so the machines run without it.
			records, marks := backup, map[string]*wire.Mark{}
			runTerm := func() *hopcopyv1.Job {
				s.Now = s.Now.Add(time.Minute)
				m := machine.New(s.Config, [32]byte{}, s.Now)
				for _, key := range slices.Sorted(maps.Keys(records)) {
					require.NoError(t, m.RestoreRecord(key, records[key]))
				}
				m.FinishRestore(slices.Collect(maps.Values(marks)))
				m.SetTime(s.Now.Add(30 * time.Second)) // Without a mark, the job first waits for its gateways.
				output := m.Flush()
				for _, write := range output.Writes {
					if records[write.Key] = write.Value; write.Value == nil {
						delete(records, write.Key)
					}
				}
				for _, mark := range output.Marks {
					if !isReadOnly {
						marks[s.id] = mark
					}
				}
				return output.Snapshots[0].Job
			}
			runTerm()
			runTerm()
			marks[s.id] = s.Marks[s.id] // A term writes no mark to a directory that lacks its claim.
			job := runTerm()
			require.Equal(t, canceled, job.State)
			require.GreaterOrEqual(t, job.SpentNanodollars, spent)
		})
	}
}

// restoreAfterLateMount mounts the work store late, takes a backup, and runs the command mounted. It then restores the
// backup, runs termCount terms with the command unmounted, and returns the outcome in the job's mark after the mount.
func restoreAfterLateMount(
	t *testing.T, termCount int, isWritable bool, mounted, unmounted func(*machine.Machine, string) error,
) hopcopyv1.JobState {
	s := newScenario(t, 100*units.GB, 2)
	s.startJob(2 * time.Second)
	records := maps.Clone(s.Records)
	// runTerm starts from mark, which may be nil, and returns the newest mark.
	runTerm := func(mark *wire.Mark, command func(*machine.Machine, string) error) (*wire.Mark, hopcopyv1.JobState) {
		s.Now = s.Now.Add(time.Minute)
		m := machine.New(s.Config, [32]byte{}, s.Now)
		for _, key := range slices.Sorted(maps.Keys(records)) {
			require.NoError(t, m.RestoreRecord(key, records[key]))
		}
		var marks []*wire.Mark
		if mark != nil {
			marks = append(marks, mark)
		}
		m.FinishRestore(marks)
		m.SetTime(s.Now.Add(30 * time.Second)) // Without a mark, the job first waits for its gateways.
		if command != nil {
			require.NoError(t, command(m, s.id))
		}
		output := m.Flush()
		for _, write := range output.Writes {
			if records[write.Key] = write.Value; write.Value == nil {
				delete(records, write.Key)
			}
		}
		for _, issued := range output.Marks {
			mark = issued
		}
		return mark, mark.GetOutcome()
	}
	runTerm(nil, nil)
	mountedMark, _ := runTerm(s.Marks[s.id], nil)
	backup := maps.Clone(records)
	mountedMark, _ = runTerm(mountedMark, mounted)

	records = backup
	var unmountedMark *wire.Mark
	for range termCount {
		if issued, _ := runTerm(unmountedMark, unmounted); isWritable {
			require.Greater(t, issued.Sequence, unmountedMark.GetSequence())
			unmountedMark = issued
		}
	}
	_, outcome := runTerm(mountedMark, nil)
	return outcome
}

func TestMarkCountsAfterARestoreIfTheWorkStoreWasMountedLateBefore(t *testing.T) {
	require.Equal(t, canceled, restoreAfterLateMount(t, 40, false, (*machine.Machine).CancelJob, nil))
}

func TestMarkCountsAfterARestoreOnAWritableMountPointIfTheWorkStoreWasMountedLateBefore(t *testing.T) {
	for _, termCount := range []int{1, 3, 200} {
		t.Run(strconv.Itoa(termCount), func(t *testing.T) {
			// Without its mark, a job writes another only after its cap is raised.
			raiseCapAndPause := func(m *machine.Machine, id string) error {
				return errors.Join(m.ResumeJob(id, new(int64(1000*units.Dollar))), m.PauseJob(id))
			}
			require.Equal(t, canceled, restoreAfterLateMount(t, termCount, true, (*machine.Machine).CancelJob, raiseCapAndPause))
		})
	}
}

func TestCancelOnAWritableMountPointSurvivesTheMount(t *testing.T) {
	require.Equal(t, canceled,
		restoreAfterLateMount(t, 1, true, (*machine.Machine).PauseJob, (*machine.Machine).CancelJob))
}
