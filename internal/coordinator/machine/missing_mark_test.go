package machine_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestJobWithoutItsMarkContinuesIfItsGatewaysConfirmTheRecords(t *testing.T) {
	s := newScenario(t, 100*units.GB, 2)
	s.startJob(2 * time.Second)
	s.KillLeader(time.Second)
	s.Marks = map[string]*wire.Mark{}
	s.requireEnd(done)
}

func TestRestoredJobSpendsNothingOnAMountPointUntilItIsResumed(t *testing.T) {
	// Until the mount, the status is that of the backup.
	s := newViolatingScenario(t, `spend fell|the bill \d+ exceeds`)
	s.data, s.spec = s.addDataset(100*units.GB, 200, computeCap(100*units.GB, 2))
	s.startJob(2 * time.Second)
	backup := maps.Clone(s.Records)
	s.RunUntil(func() bool { return units.Bytes(s.data.SentBytes) >= 40*units.GB })
	s.KillAllProcesses(time.Second)
	s.RestoreBackup(backup)
	mountedMarks := s.Marks
	s.Marks = map[string]*wire.Mark{}
	sentBytes := s.data.SentBytes
	require.Contains(t, s.requireEnd(paused).Reason, "no spend mark")
	require.Equal(t, sentBytes, s.data.SentBytes)

	require.NoError(t, s.Machine.ResumeJob(s.id, nil))
	s.RunUntil(func() bool { return units.Bytes(s.data.SentBytes) >= 80*units.GB })
	require.NoError(t, s.Machine.PauseJob(s.id))
	s.requireEnd(paused)
	bill := s.Provider.ComputeBill(s.id)
	s.KillLeader(time.Second)
	s.Marks = mountedMarks
	s.RunFor(30 * time.Second)
	require.GreaterOrEqual(t, s.Jobs[s.id].SpentNanodollars, bill, "the spend of both histories counts")
}
