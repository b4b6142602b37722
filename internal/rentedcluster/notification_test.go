package rentedcluster

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

// startWebhook gives c a webhook that sends each accepted body on bodies.
func startWebhook(t *testing.T, c *Cluster) (bodies chan string, isFailing *atomic.Bool) {
	bodies, isFailing = make(chan string, 10), &atomic.Bool{}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isFailing.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		body, _ := io.ReadAll(request.Body)
		bodies <- string(body)
	}))
	t.Cleanup(server.Close)
	c.Supervision.WebhookURL = server.URL
	return bodies, isFailing
}

func runReadCommand(t *testing.T, c *Cluster) {
	require.NoError(t, c.RunWithConnection(t.Context(), Order{}, func(Connection) error { return nil }))
}

func TestCommandPostsTheEventsThatACoordinatorHasLeftBeforeItsLoss(t *testing.T) {
	c := newTestCluster(t)
	bodies, _ := startWebhook(t, c)
	limitRecord := buildLostLimitRecord(0)
	const savedBody = `{"id":"event-1","event":"paused","job_id":"job-1"}`
	limitRecord.PendingNotifications = [][]byte{[]byte(savedBody)}
	writeNextLimitRecord(t, c, limitRecord)
	for range 2 {
		runReadCommand(t, c)
		require.Len(t, bodies, 2)
	}
	require.JSONEq(t, savedBody, <-bodies)
	require.Contains(t, <-bodies, lostReason)
}

func TestCommandDoesNotPostAnEventThatALaterCoordinatorHasTakenOver(t *testing.T) {
	c := newTestCluster(t)
	bodies, isFailing := startWebhook(t, c)
	limitRecord := buildTestLimitRecord(hopcopyv1.JobState_JOB_STATE_PAUSED)
	limitRecord.PendingNotifications = [][]byte{[]byte(`{"id":"event-1","event":"paused","job_id":"job-1"}`)}
	writeNextLimitRecord(t, c, limitRecord)
	isFailing.Store(true)
	runReadCommand(t, c)
	record, unlock, err := c.lockRecord(t.Context())
	require.NoError(t, err)
	unlock()
	require.Len(t, record.groupPendingEvents()["job-1"], 1)

	limitRecord = buildTestLimitRecord(hopcopyv1.JobState_JOB_STATE_DONE)
	limitRecord.Sequence = 1
	limitRecord.Job.SpentNanodollars = 1
	writeNextLimitRecord(t, c, limitRecord)
	isFailing.Store(false)
	runReadCommand(t, c)
	require.Empty(t, bodies)
}
