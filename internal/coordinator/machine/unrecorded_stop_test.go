package machine_test

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// waitForOverdueStop runs until the job has stopped without a limit record, and requires that its status does not
// change.
func (s *scenario) waitForOverdueStop() *hopcopyv1.Job {
	s.RunUntil(func() bool {
		require.True(s.t, s.Jobs[s.id].State.IsActive(), "the state is %v", s.Jobs[s.id].State)
		return s.Jobs[s.id].IsStopOverdue
	})
	require.Empty(s.t, s.Provider.Running)
	return s.Jobs[s.id]
}

func TestStopIsShownOnlyOnceTheWorkStoreHasRecordedIt(t *testing.T) {
	for name, test := range map[string]struct {
		stopJob  func(*scenario)
		expected hopcopyv1.JobState
	}{
		"cancel": {func(s *scenario) { require.NoError(s.t, s.Machine.CancelJob(s.id)) }, canceled},
		"pause":  {func(s *scenario) { require.NoError(s.t, s.Machine.PauseJob(s.id)) }, paused},
		"outage": {func(*scenario) {}, paused},
		"done":   {func(s *scenario) { s.waitForPhase(wire.JobPhase_JOB_PHASE_RELEASE) }, done},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 100*units.GB, 2)
			s.spec.RetryForSeconds = new(60.0)
			s.startJob(time.Second)
			test.stopJob(s)
			s.IsWorkStoreReadOnly = true
			s.waitForOverdueStop()
			bill := s.Provider.ComputeBill(s.id)
			s.KillLeader(time.Second)
			s.RunFor(10 * time.Second)
			job := s.waitForOverdueStop()
			require.Contains(t, job.Reason, "read-only file system")
			require.Empty(t, job.NextStep)
			isStopEvent := func(event *hopcopyv1.Event) bool { return event.Kind == test.expected.Name() }
			require.False(t, slices.ContainsFunc(job.Events, isStopEvent))

			s.IsWorkStoreReadOnly = false
			require.True(t, slices.ContainsFunc(s.requireEnd(test.expected).Events, isStopEvent))
			s.RestoreBackup(map[string][]byte{})
			s.RunFor(time.Minute)
			s.requireEnd(test.expected)
			require.Equal(t, bill, s.Provider.ComputeBill(s.id))
		})
	}
}

func TestWebhookLearnsOfAnUnrecordedStopBeforeTheStop(t *testing.T) {
	s := newScenario(t, 100*units.GB, 2)
	s.spec.RetryForSeconds = new(60.0)
	var events []string
	s.WebhookURL = "http://127.0.0.1/hook"
	s.CallWebhook = func(body []byte) error {
		var request struct{ Event string }
		require.NoError(t, json.Unmarshal(body, &request))
		events = append(events, request.Event)
		return nil
	}
	s.ElectLeader()
	s.startJob(time.Second)
	s.IsWorkStoreReadOnly = true
	s.waitForOverdueStop()
	s.RunFor(time.Minute)
	require.Equal(t, []string{"waiting", "stop_unrecorded"}, events)
	s.IsWorkStoreReadOnly = false
	s.RunFor(time.Minute)
	require.Equal(t, []string{"waiting", "stop_unrecorded", "paused"}, events)
}

func TestJobWithAnUnrecordedCancelKeepsItsLocations(t *testing.T) {
	s := newScenario(t, 100*units.GB, 2)
	s.startJob(time.Second)
	s.IsWorkStoreReadOnly = true
	require.NoError(t, s.Machine.CancelJob(s.id))
	s.waitForOverdueStop()
	_, err := s.SubmitJob(s.spec)
	require.ErrorIs(t, err, machine.ErrConflict)
	require.ErrorContains(t, s.Machine.ResumeJob(s.id, nil), "not recorded")
}

func TestLowerCapIsShownOnlyOnceTheWorkStoreHasRecordedIt(t *testing.T) {
	s := newScenario(t, 100*units.GB, 4)
	s.startJob(time.Second)
	maxCost := s.Jobs[s.id].MaxCostNanodollars
	s.IsWorkStoreReadOnly = true
	require.NoError(t, s.Machine.ResumeJob(s.id, new(maxCost/2)))
	s.RunFor(10 * time.Second)
	require.Equal(t, maxCost, s.Jobs[s.id].MaxCostNanodollars)
	s.IsWorkStoreReadOnly = false
	require.Equal(t, maxCost/2, s.requireEnd(done).MaxCostNanodollars)
}
