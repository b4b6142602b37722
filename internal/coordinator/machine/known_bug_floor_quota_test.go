package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// This test passes only while its bug exists. TestJobWithADeadlineGetsItsVMsBackAfterAStateLoss differs only in that
// its VMs terminate before the state loss.
func TestKnownBug408DeadlineIsMissedIfOrphanedVMsFillTheQuotaAfterAStateLoss(t *testing.T) {
	s, id, pausedID := startBesidePausedJob(t, 0)
	require.NoError(t, s.Machine.ResumeJob(pausedID, nil))
	s.RunFor(time.Second)
	require.Zero(t, s.Provider.OverLimitCount)
	s.RestoreBackup(map[string][]byte{})
	job := s.WaitForJob(id)
	require.Equal(t, done, job.State, s.FormatEvents())
	require.Positive(t, s.Provider.OverLimitCount)
	require.Positive(t, s.CountEvents("floor_missed"), s.FormatEvents())
	require.Greater(t, job.ElapsedSeconds, float64(floorDeadlineSeconds), s.FormatEvents())
}
