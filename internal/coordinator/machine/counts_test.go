package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

func TestCountsIncludeTheObjectsThatEarlierPassesCopied(t *testing.T) {
	const objectCount = 100
	for name, losesState := range map[string]bool{"pause": false, "state loss": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &scenario{simulator: newSimulator(t, 1, buildProfile(nil))}
			s.data, s.spec = s.AddDataset("source", "east")
			for range objectCount {
				s.data.AddObject(500*units.MB, 1, 1)
			}
			s.spec.MaxCostNanodollars = new(int64(100 * units.Dollar))
			s.startJob(time.Second)
			s.RunUntil(func() bool { return s.Jobs[s.id].Destinations[0].ObjectsVerified > 0 })
			require.NoError(t, s.Machine.PauseJob(s.id))
			s.requireEnd(paused)
			if losesState {
				s.RestoreBackup(map[string][]byte{})
				s.RunUntil(func() bool { return s.CountEvents("recovered") > 0 })
			}
			require.NoError(t, s.Machine.ResumeJob(s.id, nil))
			progress := s.requireEnd(done).Destinations[0]
			require.EqualValues(t, objectCount, progress.ObjectsNeeded)
			require.EqualValues(t, objectCount, progress.Counts.Copied)
			require.Zero(t, progress.Counts.Pending)
		})
	}
}
