package machine_test

import (
	"errors"
	"fmt"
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

				limitRecordCount := s.LimitRecordCount
				s.ElectLeader()
				require.Equal(t, limitRecordCount, s.LimitRecordCount, "a leader change writes no limit record for a stopped job")
				if state == paused {
					require.NoError(t, s.Machine.ResumeJob(s.id, nil))
					require.Equal(t, s.requireEnd(done).BytesTotal, s.data.SentBytes)
				}
			})
		}
	}
}

func TestUndeliveredWebhookEventSurvivesAStateLoss(t *testing.T) {
	s := newScenario(t, units.GB, 3)
	s.WebhookURL = "https://example.com/hook"
	s.ElectLeader()
	var rejected, accepted []string
	s.CallWebhook = func(body []byte) error {
		rejected = append(rejected, string(body))
		return errors.New("status 503")
	}
	s.runJob(done)
	s.RunFor(time.Second)
	s.CallWebhook = func(body []byte) error {
		accepted = append(accepted, string(body))
		return nil
	}
	for range 2 {
		s.RestoreBackup(map[string][]byte{})
		s.RunFor(5 * time.Second)
		require.Equal(t, rejected[:1], accepted)
	}
}

func TestRestartDoesNotChargeALimitRecordThatWasNeverWritten(t *testing.T) {
	s := newBucketScenario(t, computeCap(10*units.GB, 2))
	s.spec.RetryForSeconds = new(60.0)
	s.IsWorkStoreReadOnly = true
	s.startJob(0)
	s.RunUntil(func() bool { return s.CountEvents("paused") > 0 })
	s.RunFor(5 * time.Second)
	s.IsWorkStoreReadOnly = false
	s.KillLeader(time.Second)
	s.RunFor(5 * time.Second)
	const submissionPrice = 2 * limitRecordPrice
	require.LessOrEqual(t, s.requireEnd(paused).SpentNanodollars, s.LimitRecordCount*limitRecordPrice+submissionPrice)
}

func TestWebhookEventSurvivesAStateLossDuringItsFirstDelivery(t *testing.T) {
	s := newScenario(t, units.GB, 3)
	s.WebhookURL = "https://example.com/hook"
	s.ElectLeader()
	var accepted []string
	s.CallWebhook = func(body []byte) error {
		accepted = append(accepted, string(body))
		return nil
	}
	s.WebhookDelay = 3 * time.Second
	s.runJob(done)
	s.RunFor(time.Second)
	require.Empty(t, accepted)
	for range 2 {
		s.RestoreBackup(map[string][]byte{})
		s.RunFor(10 * time.Second)
		require.Len(t, accepted, 1)
	}
}

func TestReportedPassAfterAStateLossIsTheOneThatWasListed(t *testing.T) {
	s := newScenario(t, 100*units.GB, 2)
	s.startJob(4 * time.Second)
	require.NoError(t, s.Machine.PauseJob(s.id))
	before := s.requireEnd(paused)
	loseState := func(expected hopcopyv1.JobState) {
		s.RunFor(time.Second)
		s.RestoreBackup(map[string][]byte{})
		s.RunFor(2 * time.Second)
		after := s.requireEnd(expected)
		require.Equal(t, before.ObjectsTotal, after.ObjectsTotal)
		require.Equal(t, before.Pass, after.Pass)
	}
	loseState(paused)
	loseState(paused)
	require.NoError(t, s.Machine.CancelJob(s.id))
	s.requireEnd(canceled)
	loseState(canceled)
}

func TestJobWithStagedPartsFinishesWithinItsCapAfterAStateLoss(t *testing.T) {
	for _, lossCount := range []int{1, 2} {
		t.Run(fmt.Sprint(lossCount), func(t *testing.T) {
			const size = 10 * units.GB
			s := newScenario(t, size, 1)
			s.data, s.spec = s.AddDataset("source", "east", "west")
			s.data.SegmentsPerStep = 50
			s.data.AddObject(size, 1, 50)
			s.spec.MaxCostNanodollars = new(int64(computeCap(size, 1.4+0.1*float64(lossCount))))
			s.spec.AllowRegions = []string{"cheap"}
			s.startJob(0)
			s.RunUntil(func() bool { return units.Bytes(s.data.SentBytes) >= size*6/10 })
			for index := range lossCount {
				s.RestoreBackup(map[string][]byte{})
				s.RunUntil(func() bool { return s.CountEvents("recovered") > index })
				limitRecord := s.LimitRecords[s.id]
				s.RunUntil(func() bool { return s.LimitRecords[s.id] != limitRecord })
			}
			s.requireEnd(done)
		})
	}
}
