package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
)

// lowerCapDuringMarkWrite lowers the cap to the committed amount while a mark with the old cap is being written.
// That write then completes, and the work store hangs again.
func (s *scenario) lowerCapDuringMarkWrite() (loweredCap int64) {
	s.RunUntil(func() bool { return s.Marks[s.id].GetAmount() > 0 })
	markCount := s.MarkCount
	s.RunUntil(func() bool {
		s.WorkStoreHungUntil = s.Now.Add(2 * time.Second)
		return s.MarkCount > markCount
	})
	s.WorkStoreHungUntil = s.Now.Add(time.Hour)
	sequence := s.Marks[s.id].Sequence
	loweredCap = s.Jobs[s.id].CommittedNanodollars
	for s.Machine.ResumeJob(s.id, &loweredCap) != nil {
		loweredCap += markPrice
	}
	s.RunUntil(func() bool { return s.Marks[s.id].Sequence > sequence })
	require.Greater(s.t, s.Marks[s.id].Amount, loweredCap)
	return loweredCap
}

func TestCapThatIsLoweredDuringAMarkWriteIsNotAcknowledgedByThatMark(t *testing.T) {
	s := newScenario(t, 400*units.GB, 4)
	s.useBucketWorkStore()
	s.startJob(3 * time.Second)
	oldCap := s.Jobs[s.id].MaxCostNanodollars
	loweredCap := s.lowerCapDuringMarkWrite()
	s.RunFor(time.Second)
	require.Less(t, s.Commands[s.id].MarkedCount, s.Commands[s.id].Count, "a loss of state would forget the cap")

	s.KillAllProcesses(time.Second)
	s.RestoreBackup(map[string][]byte{})
	s.WorkStoreHungUntil = time.Time{}
	s.RunUntil(func() bool { return s.Machine != nil && s.Jobs[s.id].MaxCostNanodollars == oldCap })
	require.ErrorIs(t, s.Machine.ResumeJob(s.id, &loweredCap), machine.ErrConflict, "the mark's amount is forfeited")

	// The lowest cap that is accepted now holds through a second loss of state.
	loweredCap = s.Jobs[s.id].CommittedNanodollars
	for s.Machine.ResumeJob(s.id, &loweredCap) != nil {
		loweredCap += markPrice
	}
	s.waitForAcknowledgement()
	s.KillAllProcesses(time.Second)
	s.RestoreBackup(map[string][]byte{})
	job := s.requireEnd(paused)
	require.Equal(t, loweredCap, job.MaxCostNanodollars)
	require.LessOrEqual(t, job.CommittedNanodollars, loweredCap)
	require.LessOrEqual(t, s.Provider.ComputeBill(s.id), loweredCap)
}
