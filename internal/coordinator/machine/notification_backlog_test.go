package machine_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/outbox"
)

func TestFullNotificationBacklogBlocksAResumeAndLosesNoEvent(t *testing.T) {
	s := newScenario(t, 10*units.GB, 1000)
	s.WebhookURL = "https://webhook.invalid"
	s.CallWebhook = func([]byte) error { return errors.New("status 503") }
	s.ElectLeader()
	s.startJob(time.Second)
	for range outbox.MaxPendingCount {
		require.NoError(t, s.Machine.ResumeJob(s.id, nil))
		s.RunFor(100 * time.Millisecond)
		require.NoError(t, s.Machine.PauseJob(s.id))
		s.requireEnd(paused)
	}
	require.ErrorIs(t, s.Machine.ResumeJob(s.id, nil), machine.ErrConflict)

	bodies := map[string]bool{}
	s.CallWebhook = func(body []byte) error {
		bodies[string(body)] = true
		return nil
	}
	s.RunFor(10 * time.Minute)
	require.Len(t, bodies, outbox.MaxPendingCount)
	require.NoError(t, s.Machine.ResumeJob(s.id, nil))
}
