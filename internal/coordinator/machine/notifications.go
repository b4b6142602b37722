package machine

import (
	"fmt"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/outbox"
)

// Notification is a request to the webhook.
type Notification struct {
	JobID string
	// Body is a JSON object.
	Body []byte
}

func queueNotification(j *job, event *hopcopyv1.Event) {
	if j.cluster.config.WebhookURL != "" && !j.getSpec().DryRun && outbox.IsNotifiable(event.Kind) {
		view := j.cap.HideUnrecordedAmount(buildView(j))
		heldCount := 0
		if j.isStopOverdue || j.isStopUnrecorded() && j.outages.IsWaiting() {
			hideUnrecordedStop(j, view)
			heldCount = countHeldNotifications(j)
		}
		j.outbox.AddNotification(j.cluster.ids.generateID("event"), event, view, heldCount)
	}
}

// countHeldNotifications returns how many notifications at the end of the queue announce an unrecorded stop.
func countHeldNotifications(j *job) int {
	if j.isStopUnrecorded() && outbox.IsNotifiable(j.record.Outcome.Name()) {
		return min(1, len(j.record.PendingNotifications))
	}
	return 0
}

// checkNotificationBacklog fails if resuming j would let its undelivered notifications grow without bound.
func checkNotificationBacklog(j *job) error {
	count := len(j.record.PendingNotifications)
	if j.cluster.config.WebhookURL == "" || !j.isIdle() || count < outbox.MaxPendingCount {
		return nil
	}
	return fmt.Errorf("%w: the webhook has not accepted %d events of job %s; repair it, or unset it, before a resume",
		ErrConflict, count, j.id)
}

func emitNotification(j *job) {
	if j.cluster.config.WebhookURL == "" || len(j.record.PendingNotifications) == countHeldNotifications(j) {
		return
	}
	if body := j.outbox.TakeBody(j.cluster.clock.Now()); body != nil {
		j.cluster.output.Notifications = append(j.cluster.output.Notifications, Notification{JobID: j.id, Body: body})
	}
}

// HandleNotificationResult applies the webhook's answer to notification.
func (m *Machine) HandleNotificationResult(notification Notification, err error) {
	if j, exists := m.cluster.jobsByID[notification.JobID]; exists {
		j.outbox.ApplyResult(notification.Body, err, m.cluster.clock.Now())
		if err == nil {
			j.markRecordChanged()
		}
	}
}
