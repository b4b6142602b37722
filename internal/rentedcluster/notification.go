package rentedcluster

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/outbox"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// clientNotificationTimeout is how long a command retries an event that no coordinator can send.
const clientNotificationTimeout = 20 * time.Second

// notifyWebhook posts the event that is named like the state of job, and reports whether nothing is left to send.
func (c *Cluster) notifyWebhook(ctx context.Context, eventID string, job *hopcopyv1.Job) (isDelivered bool) {
	if c.Supervision.WebhookURL == "" || job.GetSpec().GetDryRun() {
		return true
	}
	events := outbox.New(&wire.JobRecord{})
	events.AddNotification(eventID, &hopcopyv1.Event{Kind: job.GetState().Name(), Time: timestamppb.Now()}, job)
	body := events.TakeBody(time.Now())
	ctx, cancel := context.WithTimeout(ctx, clientNotificationTimeout)
	defer cancel()
	err := cloud.RetryWhile(ctx, func(err error) bool { return err != nil }, func() error {
		return coordinator.PostNotification(ctx, c.Supervision.WebhookURL, body)
	})
	if err != nil {
		fmt.Fprintf(c.Log, "Warning: the webhook has not accepted the event %s: %q\n", job.GetState().Name(), err)
	}
	return err == nil
}

// reportRefusal posts the outcome of a command that cause has kept from renting a coordinator.
// unfinished is the job that stays paused, or nil.
func (c *Cluster) reportRefusal(ctx context.Context, order Order, unfinished *hopcopyv1.Job, cause error) {
	job := &hopcopyv1.Job{
		Id: unfinished.GetId(), Spec: unfinished.GetSpec(), State: hopcopyv1.JobState_JOB_STATE_PAUSED,
		Reason: cause.Error(), SpentNanodollars: unfinished.GetSpentNanodollars(),
		MaxCostNanodollars: unfinished.GetMaxCostNanodollars(),
	}
	if unfinished == nil {
		job.Spec = order.Spec
		job.State = hopcopyv1.JobState_JOB_STATE_REFUSED
		job.MaxCostNanodollars = order.Spec.GetMaxCostNanodollars()
	}
	c.notifyWebhook(ctx, "event-"+strings.ToLower(rand.Text()[:12]), job)
}

// reportLostJobs posts an event for each lost job, until the webhook has accepted it from this machine.
func (c *Cluster) reportLostJobs(ctx context.Context, record *rentalRecord, jobs SavedJobs) error {
	var reportedIDs []string
	for _, job := range jobs {
		if !isLost(job) {
			continue
		}
		// All machines derive the same ID. A later loss has another, because its coordinator adds to the spend.
		digest := sha256.Sum256(fmt.Appendf(nil, "%s %d", job.GetId(), job.GetSpentNanodollars()))
		eventID := fmt.Sprintf("event-%x", digest[:6])
		if slices.Contains(record.ReportedEventIDs, eventID) || c.notifyWebhook(ctx, eventID, job) {
			reportedIDs = append(reportedIDs, eventID)
		}
	}
	if slices.Equal(reportedIDs, record.ReportedEventIDs) {
		return nil
	}
	record.ReportedEventIDs = reportedIDs
	return record.saveFile()
}
