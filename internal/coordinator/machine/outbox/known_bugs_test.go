package outbox

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// This test passes only while the bug exists.
func TestKnownBug136OldestUndeliveredEventIsDropped(t *testing.T) {
	events := New(&wire.JobRecord{})
	for index := range maxPendingCount + 1 {
		events.AddNotification(fmt.Sprint("event-", index), &hopcopyv1.Event{Kind: "paused"},
			&hopcopyv1.Job{Spec: &hopcopyv1.JobSpec{}})
	}
	require.Contains(t, string(events.TakeBody(time.Now())), `"id":"event-1"`)
}
