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
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/outbox"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// clientNotificationTimeout is how long a command retries an event that no coordinator can send.
const clientNotificationTimeout = 20 * time.Second

// encodeEvent returns the request body of the event that is named like the state of job, or nil if none is sent.
func (c *Cluster) encodeEvent(eventID string, job *hopcopyv1.Job) json.RawMessage {
	if c.Supervision.WebhookURL == "" || job.GetSpec().GetDryRun() || !outbox.IsNotifiable(job.GetState().Name()) {
		return nil
	}
	events := outbox.New(&wire.JobRecord{})
	events.AddNotification(eventID, &hopcopyv1.Event{Kind: job.GetState().Name(), Time: timestamppb.Now()}, job, 0)
	return events.TakeBody(time.Now())
}

// An eventHeader holds the fields of a request body that identify it and the state of its job.
type eventHeader struct {
	ID       string  `json:"id"`
	JobID    string  `json:"job_id"`
	SpentUSD float64 `json:"spent_usd"`
}

func decodeEventHeader(body json.RawMessage) (header eventHeader) {
	_ = json.Unmarshal(body, &header) // A malformed body is posted as an event without a job.
	return header
}

// groupPendingEvents returns the pending events by job ID.
func (r *rentalRecord) groupPendingEvents() map[string][][]byte {
	bodies := map[string][][]byte{}
	for _, body := range r.PendingEvents {
		jobID := decodeEventHeader(body).JobID
		bodies[jobID] = append(bodies[jobID], body)
	}
	return bodies
}

// A postingMode states which pending events are posted, and how often.
type postingMode int

const (
	// postUntilJobEvent stops at the first event of a job, which a running coordinator may have superseded.
	postUntilJobEvent postingMode = iota
	postOnce
	postWithRetries
)

// postPendingEvents posts the events of record in order, and leaves those that fail to the next command.
func (c *Cluster) postPendingEvents(ctx context.Context, record *rentalRecord, mode postingMode) error {
	ctx, cancel := context.WithTimeout(ctx, clientNotificationTimeout)
	defer cancel()
	for c.Supervision.WebhookURL != "" && len(record.PendingEvents) > 0 {
		if mode == postUntilJobEvent && decodeEventHeader(record.PendingEvents[0]).JobID != "" {
			break
		}
		isRetried := func(err error) bool { return err != nil && mode == postWithRetries }
		if err := cloud.RetryWhile(ctx, isRetried, func() error {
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
	body := c.encodeEvent("event-"+strings.ToLower(rand.Text()[:12]), job)
	if body == nil {
		return nil
	}
	record.PendingEvents = append(record.PendingEvents, body)
	if err := record.saveFile(); err != nil {
		return err
	}
	return c.postPendingEvents(ctx, record, postWithRetries)
}

// encodeLossEvents returns an event for each lost job of jobs.
func (c *Cluster) encodeLossEvents(jobs SavedJobs) (bodies []json.RawMessage) {
	for _, job := range jobs {
		if !isLost(job) {
			continue
		}
		// All machines derive the same ID. A later loss has another, because its coordinator adds to the spend.
		digest := sha256.Sum256(fmt.Appendf(nil, "%s %d", job.GetId(), job.GetSpentNanodollars()))
		if body := c.encodeEvent(fmt.Sprintf("event-%x", digest[:6]), job); body != nil {
			bodies = append(bodies, body)
		}
	}
	return bodies
}

// queueSavedEvents appends each of bodies that this machine has not queued before, and returns their IDs.
// It removes each other event whose job has spent since. The coordinator of that job has taken the event over,
// and a repeat would follow the job's later events.
func (r *rentalRecord) queueSavedEvents(history savedHistory, bodies []json.RawMessage) (queuedIDs []string) {
	var savedIDs []string
	for _, body := range bodies {
		id := decodeEventHeader(body).ID
		savedIDs = append(savedIDs, id)
		hasID := func(other json.RawMessage) bool { return decodeEventHeader(other).ID == id }
		if !slices.Contains(r.ReportedEventIDs, id) && !slices.ContainsFunc(r.PendingEvents, hasID) {
			r.PendingEvents = append(r.PendingEvents, body)
			queuedIDs = append(queuedIDs, id)
		}
	}
	r.PendingEvents = slices.DeleteFunc(r.PendingEvents, func(body json.RawMessage) bool {
		header := decodeEventHeader(body)
		job := history.jobs.findJob(header.JobID)
		return job != nil && !slices.Contains(savedIDs, header.ID) &&
			units.Money(job.GetSpentNanodollars()).USD() != header.SpentUSD
	})
	if len(history.errorsByRegion) > 0 { // The other IDs may be those of an unreadable work store.
		savedIDs = slices.Concat(r.ReportedEventIDs, queuedIDs)
	}
	r.ReportedEventIDs = savedIDs
	return queuedIDs
}

// reportSavedEvents posts the events that coordinators have left undelivered, those of the lost jobs, and those of
// earlier commands. No coordinator may be running a job.
func (c *Cluster) reportSavedEvents(ctx context.Context, record *rentalRecord, history savedHistory) error {
	if c.Supervision.WebhookURL == "" {
		return nil
	}
	lossEvents := c.encodeLossEvents(history.jobs)
	bodies := slices.Concat(history.pendingEvents, lossEvents)
	if len(bodies) == 0 && len(record.PendingEvents) == 0 {
		return nil
	}
	queuedIDs := record.queueSavedEvents(history, bodies)
	if err := record.saveFile(); err != nil {
		return err
	}
	isNew := func(body json.RawMessage) bool { return slices.Contains(queuedIDs, decodeEventHeader(body).ID) }
	if slices.ContainsFunc(lossEvents, isNew) {
		return c.postPendingEvents(ctx, record, postWithRetries)
	}
	return c.postPendingEvents(ctx, record, postOnce)
}
