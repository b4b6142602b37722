package machine_test

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// restoreJobPausedDuringBoot loads the records and the spend limit record that the simulator of release 36b45491 stored
// for a job that it paused after 2 s of its source VM's 8 s boot. Both destination gateways had a SampleSalt, which
// makes a real gateway claim its destination.
func restoreJobPausedDuringBoot(t *testing.T) *scenario {
	t.Parallel()
	content, err := os.ReadFile("testdata/paused-during-boot-36b45491.json")
	require.NoError(t, err)
	var stored struct {
		Records     map[string][]byte `json:"records"`
		LimitRecord []byte            `json:"mark"`
		Time        time.Time         `json:"time"`
	}
	require.NoError(t, json.Unmarshal(content, &stored))
	limitRecord := &wire.SpendLimitRecord{}
	require.NoError(t, proto.Unmarshal(stored.LimitRecord, limitRecord))

	s := &scenario{simulator: newSimulator(t, 2, buildProfile(nil))}
	s.data, s.spec = s.addDataset(100*units.MB, 20, units.Dollar)
	s.data.SegmentsPerStep = 0.02
	s.id = limitRecord.Job.Id
	s.Now = stored.Time
	s.Records = stored.Records
	s.LimitRecords[s.id] = limitRecord
	s.ElectLeader()
	s.RunFor(10 * time.Second)
	require.Equal(t, paused, s.Jobs[s.id].State)
	return s
}

// A finish task removes the owner record, and sets FinishedMask.
func TestCancelReleasesTheClaimsOfAJobThatAnEarlierReleasePausedDuringBoot(t *testing.T) {
	t.Parallel()
	t.Run("without a resume", func(t *testing.T) {
		s := restoreJobPausedDuringBoot(t)
		require.NoError(t, s.Machine.CancelJob(s.id))
		require.NotContains(t, s.requireEnd(canceled).Reason, "may remain")
		require.EqualValues(t, allDestinations, s.data.FinishedMask)
	})
	t.Run("after a resume", func(t *testing.T) {
		s := restoreJobPausedDuringBoot(t)
		require.NoError(t, s.Machine.ResumeJob(s.id, nil))
		s.RunFor(time.Second)
		require.NoError(t, s.Machine.CancelJob(s.id))
		s.requireEnd(canceled)
		require.EqualValues(t, allDestinations, s.data.FinishedMask)
	})
}
