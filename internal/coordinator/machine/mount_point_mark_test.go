package machine_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// startJobWithLateMount starts a job, runs termCount terms on an empty mount point while its gateways run, and then
// mounts the work store. It returns the marks that remain on the mount point.
func (s *scenario) startJobWithLateMount(termCount int) map[string]*wire.Mark {
	s.data, s.spec = s.addDataset(200*units.GB, 200, computeCap(200*units.GB, 1.3))
	s.startJob(2 * time.Second)
	marks := s.Marks
	s.Marks = map[string]*wire.Mark{}
	for range termCount {
		s.KillLeader(time.Second)
		s.RunFor(4 * time.Second)
	}
	mountPointMarks := s.Marks
	require.True(s.t, mountPointMarks[s.id].GetJob().GetState().IsActive())
	s.KillLeader(time.Second)
	s.Marks = marks
	s.RunFor(4 * time.Second)
	require.Greater(s.t, s.Marks[s.id].Sequence, mountPointMarks[s.id].Sequence)
	return mountPointMarks
}

// restartOnMountPoint restarts the cluster from records and mountPointMarks, and returns the work store's marks.
func (s *scenario) restartOnMountPoint(
	records map[string][]byte, mountPointMarks map[string]*wire.Mark,
) map[string]*wire.Mark {
	marks := s.Marks
	s.KillAllProcesses(time.Second)
	s.RestoreBackup(records)
	s.Marks = mountPointMarks
	s.RunFor(2 * time.Minute)
	return marks
}

// restoreJobOnMountPoint restores a backup from a pause after the late mount, once the job has spent more.
func restoreJobOnMountPoint(t *testing.T, termCount int, expectedPattern string) (*scenario, map[string]*wire.Mark) {
	s := newViolatingScenario(t, expectedPattern)
	mountPointMarks := s.startJobWithLateMount(termCount)
	require.NoError(t, s.Machine.PauseJob(s.id))
	s.requireEnd(paused)
	backup := maps.Clone(s.Records)
	require.NoError(t, s.Machine.ResumeJob(s.id, nil))
	s.RunUntil(func() bool { return units.Bytes(s.data.SentBytes) >= 150*units.GB })
	return s, s.restartOnMountPoint(backup, mountPointMarks)
}

// rebuildCanceledJobOnMountPoint cancels the job after the late mount, and then loses the coordinators' state.
func rebuildCanceledJobOnMountPoint(
	t *testing.T,
	termCount int,
	expectedPattern string,
) (*scenario, int64, map[string]*wire.Mark) {
	s := newViolatingScenario(t, expectedPattern)
	mountPointMarks := s.startJobWithLateMount(termCount)
	require.NoError(t, s.Machine.CancelJob(s.id))
	s.requireEnd(canceled)
	bill := s.Provider.ComputeBill(s.id)
	return s, bill, s.restartOnMountPoint(map[string][]byte{}, mountPointMarks)
}

func TestStaleMarkOnAMountPointCountsAsMissing(t *testing.T) {
	s, marks := restoreJobOnMountPoint(t, 1, `spend fell|the bill \d+ exceeds the spend`)
	require.ErrorIs(t, s.Machine.ResumeJob(s.id, nil), machine.ErrConflict)
	s.mountWorkStore(marks)
	require.GreaterOrEqual(t, s.Jobs[s.id].SpentNanodollars, s.Provider.ComputeBill(s.id))
}

func TestCanceledJobDoesNotRunFromAStaleMarkOnAMountPoint(t *testing.T) {
	s, bill, marks := rebuildCanceledJobOnMountPoint(t, 1, `spend fell|the bill \d+ exceeds the spend`)
	require.Contains(t, s.requireEnd(paused).Reason, "check that the work store is mounted")
	require.Equal(t, bill, s.Provider.ComputeBill(s.id))
	s.mountWorkStore(marks)
	s.requireEnd(canceled)
}

func TestSecondLateMountKeepsTheCap(t *testing.T) {
	s := newScenario(t, 100*units.GB, 2)
	mountPointMarks := s.startJobWithLateMount(1)
	require.NoError(t, s.Machine.PauseJob(s.id))
	spent := s.requireEnd(paused).SpentNanodollars
	s.mountWorkStore(s.restartOnMountPoint(s.Records, mountPointMarks))
	require.Equal(t, spent, s.Jobs[s.id].SpentNanodollars)
	s.submitJob(s.spec)
	s.requireEnd(done)
}

func TestJobContinuesInAReplacedWorkStoreAfterARestartOrALossOfState(t *testing.T) {
	for name, isStateLost := range map[string]bool{"intact": false, "wiped": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 100*units.GB, 2)
			s.startJob(2 * time.Second)
			s.KillLeader(time.Second)
			s.Marks = map[string]*wire.Mark{}
			s.RunFor(4 * time.Second)
			s.KillAllProcesses(time.Second)
			if isStateLost {
				s.RestoreBackup(map[string][]byte{})
				s.RunFor(2 * time.Minute)
				s.requireEnd(paused)
				s.submitJob(s.spec)
			}
			s.requireEnd(done)
		})
	}
}

// The test passes only while its bug exists. The expected outcome is a rejected resume.
func TestKnownBug424RestoredJobIsResumedFromTheMarkOfASecondTermOnAMountPoint(t *testing.T) {
	s, _ := restoreJobOnMountPoint(t, 2, `spend fell|the bill \d+ exceeds the spend`)
	require.Less(t, s.Jobs[s.id].SpentNanodollars, s.Provider.ComputeBill(s.id))
	require.NoError(t, s.Machine.ResumeJob(s.id, nil))
}

// The test passes only while its bug exists. The expected outcome is a job that rents no VM.
func TestKnownBug425CanceledJobRunsFromTheMarkOfASecondTermOnAMountPoint(t *testing.T) {
	s, bill, _ := rebuildCanceledJobOnMountPoint(t, 2, `spend fell|the bill \d+ exceeds`)
	require.Greater(t, s.Provider.ComputeBill(s.id), bill)
}

// The test passes only while its bug exists. The expected outcome is an accepted resume.
func TestKnownBug434NewestMarkCountsAsMissingAfterATermThatCouldWriteNone(t *testing.T) {
	s := newScenario(t, 100*units.GB, 2)
	s.startJob(2 * time.Second)
	s.KillLeader(time.Second)
	s.Marks = map[string]*wire.Mark{}
	s.RunFor(4 * time.Second)
	require.NoError(t, s.Machine.PauseJob(s.id))
	s.requireEnd(paused)
	s.KillLeader(time.Second)
	s.RunFor(30 * time.Second)
	s.IsWorkStoreReadOnly = true
	require.NoError(t, s.Machine.ResumeJob(s.id, nil))
	s.requireEnd(paused)
	s.KillLeader(time.Second)
	s.IsWorkStoreReadOnly = false
	s.RunFor(30 * time.Second)
	require.NotNil(t, s.Marks[s.id])
	require.ErrorContains(t, s.Machine.ResumeJob(s.id, nil), "no spend mark")
}
