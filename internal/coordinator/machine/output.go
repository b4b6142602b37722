package machine

import (
	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/consensus/replicated"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/finished"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/replan"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// Output is the result of one Flush. The machine never modifies the messages in it.
type Output struct {
	// Writes must be committed before any other field is acted on, and those of one job atomically.
	Writes     []replicated.Write
	Directives []Directive
	// Launches lack coordinators and credentials. Each is answered by HandleStartResult.
	Launches        []*wire.Launch
	LeaseExtensions []LeaseExtension
	// Stops holds gateway IDs. Each stop that succeeds is answered by HandleStopConfirmation.
	Stops []string
	// PlanRequests are each answered by HandlePlanResult.
	PlanRequests []*PlanRequest
	// LimitRecords are written to the work store. Each is answered by HandleLimitRecordResult.
	LimitRecords []*wire.SpendLimitRecord
	// Collections that succeed are each answered by HandleCollection.
	Collections []Collection
	// Notifications are each answered by HandleNotificationResult.
	Notifications []Notification
	// Snapshots replace the status that clients see.
	Snapshots     []Snapshot
	RemovedJobIDs []string
	// FinishedJobs, unless nil, replaces the table of the jobs that have left the machine. BatchedJobIDs have moved there.
	FinishedJobs  *finished.Table
	BatchedJobIDs []string
	// Commitments update the committed spend of the jobs that have writes but no snapshot.
	Commitments []Commitment
	Events      []Event
}

// Commitment is the most that a job can be billed once the directives of an Output are sent.
type Commitment struct {
	JobID  string
	Amount units.Money
}

// Directive is a message for one control stream.
type Directive struct {
	StreamID uint64
	Message  *wire.Directive
}

// LeaseExtension moves a VM's lease deadline forward.
type LeaseExtension = fleet.LeaseExtension

// PlanRequest is a planning problem, which may be solved concurrently with the machine.
type PlanRequest = replan.Request

// PlanResult is the answer to a PlanRequest.
type PlanResult = replan.Result

// Snapshot is the committed status of a job and its gateways.
type Snapshot struct {
	Job      *hopcopyv1.Job
	Nodes    []*hopcopyv1.Node
	Activity *hopcopyv1.JobActivity
	// IsProvisional is set after a leader change, until the job's gateways have confirmed that no commit was lost.
	// Job may then show less spend than clients have already seen.
	IsProvisional bool
	Commands      CommandStatus
}

// Jobs is the committed status of all retained jobs.
type Jobs struct {
	// Snapshots holds the jobs in the machine, in submit order.
	Snapshots []Snapshot
	Finished  finished.Table
}

// CommandStatus says which of a job's commands would survive a loss of the replicated state.
type CommandStatus struct {
	// Count is the number of commands that have changed the job. A durable limit record holds the first RecordedCount.
	Count, RecordedCount uint64
	// LimitRecordFailure is why the last limit record could not be written, or nil.
	LimitRecordFailure error
}

// Event is a job event for the log.
type Event struct {
	JobID string
	*hopcopyv1.Event
}

// barrierKey is written to prove that the term is still the newest.
const barrierKey = "barrier"

func (o *Output) putRecord(key string, record *wire.Record) {
	o.Writes = append(o.Writes, replicated.Write{Key: key, Value: storage.EncodeRecord(record)})
}

func (o *Output) deleteKey(key string) { o.Writes = append(o.Writes, replicated.Write{Key: key}) }

func (o *Output) deletePrefix(prefix string) {
	o.Writes = append(o.Writes, replicated.Write{Key: prefix, IsPrefix: true})
}

// requireCommit makes the output conditional on the term being the newest.
func (o *Output) requireCommit() {
	if len(o.Writes) == 0 {
		o.putRecord(barrierKey, &wire.Record{})
	}
}
