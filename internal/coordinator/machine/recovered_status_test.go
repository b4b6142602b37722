package machine_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

func TestStoppedJobKeepsItsCountsAndBillAfterAStateLoss(t *testing.T) {
	for _, state := range []hopcopyv1.JobState{done, paused} {
		for name, isWiped := range map[string]bool{"rolled back": false, "wiped": true} {
			t.Run(state.Name()+"/"+name, func(t *testing.T) {
				s := newScenario(t, 100*units.GB, 2)
				s.startJob(2 * time.Second)
				backup := maps.Clone(s.Records)
				if isWiped {
					clear(backup)
				}
				s.RunFor(6 * time.Second)
				if state == paused {
					require.NoError(t, s.Machine.PauseJob(s.id))
				}
				before := s.requireEnd(state)
				s.RunFor(time.Second)
				s.RestoreBackup(backup)
				after := s.requireEnd(state)
				require.Equal(t, 1, s.CountEvents("recovered"))
				require.True(t, proto.Equal(before.Bill, after.Bill), "%v\n%v", before.Bill, after.Bill)
				require.Equal(t, before.ObjectsTotal, after.ObjectsTotal)
				for index, expected := range before.Destinations {
					require.Positive(t, expected.ObjectsVerified)
					require.Equal(t, expected.ObjectsVerified, after.Destinations[index].ObjectsVerified)
					require.Equal(t, expected.IsComplete, after.Destinations[index].IsComplete)
				}

				markCount := s.MarkCount
				s.ElectLeader()
				require.Equal(t, markCount, s.MarkCount, "a leader change writes no mark for a stopped job")
				if state == paused {
					require.NoError(t, s.Machine.ResumeJob(s.id, nil))
					require.Equal(t, s.requireEnd(done).BytesTotal, s.data.SentBytes)
				}
			})
		}
	}
}
