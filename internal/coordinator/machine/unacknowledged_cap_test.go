package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
)

// lowerCapDuringLimitRecordWrite lowers the cap to the committed amount while a limit record with the old cap is being
// written. That write then completes, and the work store hangs again.
func (s *scenario) lowerCapDuringLimitRecordWrite() (loweredCap int64) {
	s.RunUntil(func() bool { return s.LimitRecords[s.id].GetAmount() > 0 })
	limitRecordCount := s.LimitRecordCount
	s.RunUntil(func() bool {
		s.WorkStoreHungUntil = s.Now.Add(2 * time.Second)
		return s.LimitRecordCount > limitRecordCount
	})
	s.WorkStoreHungUntil = s.Now.Add(time.Hour)
	sequence := s.LimitRecords[s.id].Sequence
	loweredCap = s.Jobs[s.id].CommittedNanodollars
	for s.Machine.ResumeJob(s.id, &loweredCap) != nil {
		loweredCap += limitRecordPrice
	}
	s.RunUntil(func() bool { return s.LimitRecords[s.id].Sequence > sequence })
	require.Greater(s.t, s.LimitRecords[s.id].Amount, loweredCap)
	return loweredCap
}

func TestCapThatIsLoweredDuringALimitRecordWriteIsNotAcknowledgedByThatLimitRecord(t *testing.T) {
	s := newScenario(t, 400*units.GB, 4)
	s.useBucketWorkStore()
	s.startJob(3 * time.Second)
	oldCap := s.Jobs[s.id].MaxCostNanodollars
	loweredCap := s.lowerCapDuringLimitRecordWrite()
	s.RunFor(time.Second)
	require.Less(t, s.Commands[s.id].RecordedCount, s.Commands[s.id].Count, "a loss of state would forget the cap")

	s.KillAllProcesses(time.Second)
	s.RestoreBackup(map[string][]byte{})
	s.WorkStoreHungUntil = time.Time{}
	s.RunUntil(func() bool { return s.Machine != nil && s.Jobs[s.id].MaxCostNanodollars == oldCap })
	require.ErrorIs(t, s.Machine.ResumeJob(s.id, &loweredCap), machine.ErrConflict,
		"the limit record's amount is forfeited")

	// The lowest cap that is accepted now holds through a second loss of state.
	loweredCap = s.Jobs[s.id].CommittedNanodollars
	for s.Machine.ResumeJob(s.id, &loweredCap) != nil {
		loweredCap += limitRecordPrice
	}
	s.waitForAcknowledgement()
	s.KillAllProcesses(time.Second)
	s.RestoreBackup(map[string][]byte{})
	job := s.requireEnd(paused)
	require.Equal(t, loweredCap, job.MaxCostNanodollars)
	require.LessOrEqual(t, job.CommittedNanodollars, loweredCap)
	require.LessOrEqual(t, s.Provider.ComputeBill(s.id), loweredCap)
}
