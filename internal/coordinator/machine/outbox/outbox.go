// Package outbox keeps a job's notifications in its record until the webhook has accepted them. It does no I/O.
package outbox

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// MaxPendingCount is the backlog at which a job is not resumed. That bounds its record, and drops no notification.
	MaxPendingCount = 256
	minRetryDelay   = time.Second
	maxRetryDelay   = 5 * time.Minute
)

// eventNames maps the kinds of the events that are sent to their names in a request.
var eventNames = map[string]string{
	"done": "done", "paused": "paused", "failed": "failed", "refused": "refused", "floor_missed": "will_miss_deadline",
	"stop_unrecorded": "stop_unrecorded", "coordinator_lost": "coordinator_lost",
	"still_waiting": "waiting", "continued": "continued",
}

// IsNotifiable reports whether events of the kind are sent.
func IsNotifiable(eventKind string) bool { return eventNames[eventKind] != "" }

type requestBody struct {
	ID            string            `json:"id"`
	Event         string            `json:"event"`
	Time          time.Time         `json:"time"`
	Text          string            `json:"text"`
	JobID         string            `json:"job_id"`
	Labels        map[string]string `json:"labels,omitempty"`
	Reason        string            `json:"reason,omitempty"`
	WaitCause     string            `json:"wait_cause,omitempty"`
	NextStep      string            `json:"next_step,omitempty"`
	SpentUSD      float64           `json:"spent_usd"`
	MaxCostUSD    float64           `json:"max_cost_usd"`
	ObjectsFailed int64             `json:"objects_failed"`
	Directories   []string          `json:"directories,omitempty"`
	Partners      []partnerBody     `json:"partners,omitempty"`
}

type partnerBody struct {
	Name             string `json:"name"`
	IsComplete       bool   `json:"is_complete"`
	IsMarkerWithheld bool   `json:"is_marker_withheld,omitempty"`
	ObjectsVerified  int64  `json:"objects_verified"`
	ObjectsFailed    int64  `json:"objects_failed"`
}

// listPartners omits the destinations without a name, because a URL does not belong in a chat message.
func listPartners(view *hopcopyv1.Job) (partners []partnerBody) {
	for _, progress := range view.Destinations {
		if progress.Partner != "" {
			partners = append(partners, partnerBody{
				progress.Partner, progress.IsComplete, progress.IsMarkerWithheld,
				progress.ObjectsVerified, progress.Counts.GetFailed(),
			})
		}
	}
	return partners
}

// Outbox sends the notifications of one job in order, one at a time.
type Outbox struct {
	record     *wire.JobRecord
	isSending  bool
	retryTime  time.Time
	retryDelay time.Duration
}

// New returns the outbox that record stores. It updates record in place.
func New(record *wire.JobRecord) *Outbox { return &Outbox{record: record} }

// AddNotification queues event, after which the job has the status view, before the last heldCount notifications.
func (o *Outbox) AddNotification(id string, event *hopcopyv1.Event, view *hopcopyv1.Job, heldCount int) {
	name := eventNames[event.Kind]
	spent := units.Money(view.SpentNanodollars)
	waitCause := ""
	if view.Wait != nil {
		waitCause = view.Wait.Cause.Name()
	}
	body, _ := json.Marshal(requestBody{ // All numbers are finite.
		ID: id, Event: name, Time: event.Time.AsTime(), JobID: view.Id, Labels: view.Spec.Labels,
		// Chat services interpret this field as markup, so it holds no text from users.
		Text:   fmt.Sprintf("hopcopy %s: %s, %v spent", view.Id, name, spent),
		Reason: view.Reason, WaitCause: waitCause, NextStep: view.NextStep, ObjectsFailed: view.ObjectsFailed,
		SpentUSD: spent.USD(), MaxCostUSD: units.Money(view.MaxCostNanodollars).USD(),
		Directories: view.Spec.Selection.GetDirectories(), Partners: listPartners(view),
	})
	pending := o.record.PendingNotifications
	index := len(pending) - heldCount
	o.record.PendingNotifications = slices.Concat(pending[:index], [][]byte{body}, pending[index:])
}

// TakeBody returns the request body to send now, or nil. ApplyResult must follow.
func (o *Outbox) TakeBody(now time.Time) []byte {
	if len(o.record.PendingNotifications) == 0 || o.isSending || now.Before(o.retryTime) {
		return nil
	}
	o.isSending = true
	return o.record.PendingNotifications[0]
}

// ApplyResult removes body if it was accepted, and otherwise schedules a retry.
func (o *Outbox) ApplyResult(body []byte, err error, now time.Time) {
	o.isSending = false
	if err != nil {
		o.retryDelay = min(max(2*o.retryDelay, minRetryDelay), maxRetryDelay)
		o.retryTime = now.Add(o.retryDelay)
		return
	}
	o.retryDelay = 0
	if pending := o.record.PendingNotifications; len(pending) > 0 && bytes.Equal(pending[0], body) {
		o.record.PendingNotifications = pending[1:]
	}
}
