package rentedcluster

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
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

// encodeEvent returns the request body of the event that is named like the state of job, or nil if none is sent.
func (c *Cluster) encodeEvent(eventID string, job *hopcopyv1.Job) json.RawMessage {
	if c.Supervision.WebhookURL == "" || job.GetSpec().GetDryRun() {
		return nil
	}
	events := outbox.New(&wire.JobRecord{})
	events.AddNotification(eventID, &hopcopyv1.Event{Kind: job.GetState().Name(), Time: timestamppb.Now()}, job)
	return events.TakeBody(time.Now())
}

// postPendingEvents posts the events of record in order, and leaves those that fail to the next command.
// Unless isRetried, it stops at the first failure.
func (c *Cluster) postPendingEvents(ctx context.Context, record *rentalRecord, isRetried bool) error {
	ctx, cancel := context.WithTimeout(ctx, clientNotificationTimeout)
	defer cancel()
	for c.Supervision.WebhookURL != "" && len(record.PendingEvents) > 0 {
		if err := cloud.RetryWhile(ctx, func(err error) bool { return err != nil && isRetried }, func() error {
			return coordinator.PostNotification(ctx, c.Supervision.WebhookURL, record.PendingEvents[0])
		}); err != nil {
			fmt.Fprintf(c.Log, "Warning: the webhook has not accepted all events; the next command retries them: %q\n", err)
			return nil
		}
		record.PendingEvents = record.PendingEvents[1:]
		if err := record.saveFile(); err != nil {
			return err
		}
	}
	return nil
}

// queueEvents saves record with bodies, which may be nil, before it posts them.
func (c *Cluster) queueEvents(ctx context.Context, record *rentalRecord, bodies ...json.RawMessage) error {
	bodies = slices.DeleteFunc(bodies, func(body json.RawMessage) bool { return body == nil })
	record.PendingEvents = append(record.PendingEvents, bodies...)
	if err := record.saveFile(); err != nil || len(bodies) == 0 {
		return err
	}
	return c.postPendingEvents(ctx, record, true)
}

// reportRefusal posts the outcome of a command that cause has kept from renting a coordinator.
// unfinished is the job that stays paused, or nil.
func (c *Cluster) reportRefusal(
	ctx context.Context, record *rentalRecord, order Order, unfinished *hopcopyv1.Job, cause error,
) error {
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
	return c.queueEvents(ctx, record, c.encodeEvent("event-"+strings.ToLower(rand.Text()[:12]), job))
}

// reportLostJobs posts an event for each job whose loss this machine has not reported.
func (c *Cluster) reportLostJobs(ctx context.Context, record *rentalRecord, jobs SavedJobs) error {
	var reportedIDs []string
	var bodies []json.RawMessage
	for _, job := range jobs {
		if !isLost(job) {
			continue
		}
		// All machines derive the same ID. A later loss has another, because its coordinator adds to the spend.
		digest := sha256.Sum256(fmt.Appendf(nil, "%s %d", job.GetId(), job.GetSpentNanodollars()))
		eventID := fmt.Sprintf("event-%x", digest[:6])
		reportedIDs = append(reportedIDs, eventID)
		if !slices.Contains(record.ReportedEventIDs, eventID) {
			bodies = append(bodies, c.encodeEvent(eventID, job))
		}
	}
	if slices.Equal(reportedIDs, record.ReportedEventIDs) {
		return nil
	}
	record.ReportedEventIDs = reportedIDs
	return c.queueEvents(ctx, record, bodies...)
}
