package machine_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

func TestBackupFromTheReleaseOfItsVMsDoesNotRaiseAStoppedJobsSpend(t *testing.T) {
	s := newScenario(t, 100*units.GB, 2)
	s.startJob(5 * time.Second)
	require.NoError(t, s.Machine.PauseJob(s.id))
	var backups []map[string][]byte
	s.RunUntil(func() bool {
		backups = append(backups, maps.Clone(s.Records))
		return s.Jobs[s.id].State == paused
	})
	s.RunFor(time.Second)
	recordedAmount := s.LimitRecords[s.id].Amount
	for index, backup := range backups {
		s.RestoreBackup(backup)
		s.RunFor(time.Second)
		require.LessOrEqual(t, s.Jobs[s.id].SpentNanodollars, recordedAmount, "backup %d", index)
	}
}
