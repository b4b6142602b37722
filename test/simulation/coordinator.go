package simulation

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/consensus/replicated"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// Coordinator is the event loop around the machine, with its replicated records and its work store.
type Coordinator struct {
	// Config applies from the next ElectLeader. Its profile also defines the true prices and nominal rates.
	machine.Config
	// Machine is nil while there is no leader.
	Machine      *machine.Machine
	Records      map[string][]byte
	LimitRecords map[string]*wire.SpendLimitRecord
	// Jobs, Activities and Events are what clients have been shown.
	Jobs       map[string]*hopcopyv1.Job
	Activities map[string]*hopcopyv1.JobActivity
	Events     []machine.Event
	// Commands says which commands of each job the API would have acknowledged.
	Commands map[string]machine.CommandStatus

	LimitRecordCount, PlanCount, WriteCount int64
	Load                                    Load
	// CommitFailureRate is the probability that a commit fails, having taken effect or not.
	CommitFailureRate   float64
	IsWorkStoreReadOnly bool
	// WorkStoreHungUntil delays the writes of limit records.
	WorkStoreHungUntil time.Time
	// LimitRecordLatency is added to each write of a limit record.
	LimitRecordLatency time.Duration
	// SyncLatency blocks the event loop during each commit, and delays its output.
	SyncLatency time.Duration
	// PartitionedUntil cuts all gateways off from the coordinators.
	PartitionedUntil time.Time
	// CallWebhook is required with a WebhookURL.
	CallWebhook func(body []byte) error
	// WebhookDelay passes before a request reaches the webhook.
	WebhookDelay time.Duration

	s             *Simulator
	lastStreamID  uint64
	lastTick      time.Time
	wasRolledBack bool
	highestCaps   map[string]int64
	isProvisional map[string]bool
	// queuedEvents wait while isSyncing is set.
	queuedEvents []func()
	isSyncing    bool
}

func newCoordinator(s *Simulator, config machine.Config) *Coordinator {
	return &Coordinator{
		Config:        config,
		Records:       map[string][]byte{},
		LimitRecords:  map[string]*wire.SpendLimitRecord{},
		Jobs:          map[string]*hopcopyv1.Job{},
		Activities:    map[string]*hopcopyv1.JobActivity{},
		Commands:      map[string]machine.CommandStatus{},
		s:             s,
		lastTick:      s.Now,
		highestCaps:   map[string]int64{},
		isProvisional: map[string]bool{},
	}
}

// CountEvents returns the number of job events of a kind.
func (c *Coordinator) CountEvents(kind string) int {
	count := 0
	for _, event := range c.Events {
		if event.Kind == kind {
			count++
		}
	}
	return count
}

// SubmitJob returns the ID of the job that spec creates or attaches to.
func (c *Coordinator) SubmitJob(spec *hopcopyv1.JobSpec) (string, error) {
	id, err := c.Machine.SubmitJob(spec, "")
	c.Flush()
	return id, err
}

// DeliverEvent passes an event to the present leader after delay, unless its term has ended by then.
func (c *Coordinator) DeliverEvent(delay time.Duration, event func(*machine.Machine)) {
	leader := c.Machine
	c.s.Schedule(delay, func() { c.applyEvent(leader, event) })
}

func (c *Coordinator) applyEvent(leader *machine.Machine, event func(*machine.Machine)) {
	if c.isSyncing {
		c.queuedEvents = append(c.queuedEvents, func() { c.applyEvent(leader, event) })
	} else if leader != nil && leader == c.Machine {
		event(leader)
	}
}

// ElectLeader replaces the machine with one that is restored from Records and LimitRecords.
func (c *Coordinator) ElectLeader() {
	var seed [32]byte
	for index := range seed {
		seed[index] = byte(c.s.Random.Uint32())
	}
	start := time.Now()
	c.Machine = machine.New(c.Config, seed, c.s.Now)
	for _, key := range slices.Sorted(maps.Keys(c.Records)) {
		if strings.HasPrefix(key, storage.KeyPrefix) {
			err := c.Machine.RestoreRecord(key, c.Records[key])
			c.s.Check(err == nil, "%v", err)
		}
	}
	var limitRecords []*wire.SpendLimitRecord
	for _, id := range slices.Sorted(maps.Keys(c.LimitRecords)) {
		limitRecords = append(limitRecords, c.LimitRecords[id])
	}
	c.Machine.FinishRestore(limitRecords)
	c.Flush()
	c.Load.recordRestore(time.Since(start), c.Records)
}

// KillLeader ends the term, and elects the next leader after outage.
func (c *Coordinator) KillLeader(outage time.Duration) {
	if c.Machine != nil {
		c.Machine = nil
		c.s.Schedule(outage, c.ElectLeader)
	}
}

// RestoreBackup restarts the coordinator on older records.
func (c *Coordinator) RestoreBackup(records map[string][]byte) {
	c.KillLeader(c.s.DrawDuration(time.Second))
	c.Records = records
	c.wasRolledBack = true
}

// RestoreWorkStore replaces the limit records and declares the work store lost to the next leader.
func (c *Coordinator) RestoreWorkStore(limitRecords map[string]*wire.SpendLimitRecord) {
	c.LimitRecords = limitRecords
	c.WorkStoreLossUnixNanos = max(c.s.Now.UnixNano(), c.WorkStoreLossUnixNanos+1)
}

func (c *Coordinator) runEventLoop() {
	isTickDue := c.s.Now.Sub(c.lastTick) >= machine.TickInterval
	if isTickDue {
		c.lastTick = c.s.Now
	}
	if c.Machine != nil && !c.isSyncing {
		if isTickDue || c.SyncLatency > 0 {
			c.Machine.HandleTick()
		}
		c.Flush()
	}
	for id, job := range c.Jobs {
		bill := c.s.Provider.ComputeBill(id)
		highestCap := c.highestCaps[id]
		c.s.Check(bill <= highestCap || highestCap == 0, "job %s: the bill %d exceeds the cap %d", id, bill, highestCap)
		c.s.Check(job.State.IsActive() || c.Machine == nil || c.isProvisional[id] || bill <= job.SpentNanodollars,
			"job %s: the bill %d exceeds the spend %d", id, bill, job.SpentNanodollars)
	}
}

// Flush commits the machine's output and starts its effects.
func (c *Coordinator) Flush() {
	s := c.s
	start := time.Now()
	output := c.Machine.Flush()
	c.Load.recordFlush(time.Since(start), output.Writes, len(s.Provider.Running))
	if len(output.Writes) > 0 && c.CommitFailureRate > 0 && s.Random.Float64() < c.CommitFailureRate {
		if s.Random.IntN(2) == 0 {
			c.applyWrites(output.Writes)
		}
		c.KillLeader(s.DrawDuration(2 * time.Second))
		return
	}
	c.applyWrites(output.Writes)
	if len(output.Writes) == 0 || c.SyncLatency == 0 {
		c.releaseOutput(output)
		return
	}
	leader := c.Machine
	c.isSyncing = true
	s.Schedule(c.SyncLatency, func() {
		c.isSyncing = false
		if leader == c.Machine {
			c.releaseOutput(output)
			leader.SetTime(s.Now)
		}
		for _, applyEvent := range c.queuedEvents {
			applyEvent()
		}
		c.queuedEvents = nil
	})
}

func (c *Coordinator) releaseOutput(output machine.Output) {
	s := c.s
	c.Events = append(c.Events, output.Events...)
	for _, snapshot := range output.Snapshots {
		if !snapshot.IsProvisional {
			c.publishJob(snapshot.Job)
		}
		c.isProvisional[snapshot.Job.Id] = snapshot.IsProvisional
		c.Activities[snapshot.Job.Id] = snapshot.Activity
		c.Commands[snapshot.Job.Id] = snapshot.Commands
	}
	for _, commitment := range output.Commitments {
		maxCost := units.Money(c.Jobs[commitment.JobID].GetMaxCostNanodollars())
		s.Check(maxCost == 0 || commitment.Amount <= maxCost || c.isProvisional[commitment.JobID],
			"the committed %d exceeds the reported cap %d", commitment.Amount, maxCost)
	}
	s.Provider.applyOutput(output)
	for _, request := range output.PlanRequests {
		c.PlanCount++
		delay := s.Conditions.SolveTime + s.DrawDuration(2*s.Conditions.Step)
		c.DeliverEvent(delay, func(m *machine.Machine) {
			start := time.Now()
			result := request.Solve()
			c.Load.SolveTime += time.Since(start)
			m.HandlePlanResult(result)
		})
	}
	for _, limitRecord := range output.LimitRecords {
		c.writeLimitRecord(limitRecord)
	}
	for _, collection := range output.Collections {
		if collection.IsFinal {
			delete(c.LimitRecords, collection.JobID)
		}
		c.DeliverEvent(0, func(m *machine.Machine) { m.HandleCollection(collection) })
	}
	for _, notification := range output.Notifications {
		c.DeliverEvent(c.WebhookDelay, func(m *machine.Machine) {
			m.HandleNotificationResult(notification, c.CallWebhook(notification.Body))
		})
	}
	for _, id := range output.RemovedJobIDs {
		delete(c.Jobs, id)
	}
}

func (c *Coordinator) applyWrites(writes []replicated.Write) {
	isWritten := make(map[string]bool, len(writes))
	for _, write := range writes {
		previousCount := len(isWritten)
		if isWritten[write.Key] = true; len(isWritten) == previousCount {
			c.s.Check(false, "key %q is written twice in one commit", write.Key)
		}
		c.WriteCount++
		switch {
		case write.IsPrefix:
			isOverlapping := slices.ContainsFunc(writes, func(other replicated.Write) bool {
				return other.Value != nil && strings.HasPrefix(other.Key, write.Key)
			})
			c.s.Check(!isOverlapping, "a key under the deleted prefix %q is written", write.Key)
			maps.DeleteFunc(c.Records, func(key string, _ []byte) bool { return strings.HasPrefix(key, write.Key) })
		case write.Value == nil:
			delete(c.Records, write.Key)
		default:
			c.Records[write.Key] = write.Value
		}
	}
}

func (c *Coordinator) writeLimitRecord(limitRecord *wire.SpendLimitRecord) {
	c.LimitRecordCount++
	delay := max(c.s.DrawDuration(2*c.s.Conditions.Step), c.WorkStoreHungUntil.Sub(c.s.Now))
	c.DeliverEvent(delay+c.LimitRecordLatency, func(m *machine.Machine) {
		if c.IsWorkStoreReadOnly {
			m.HandleLimitRecordResult(limitRecord, errors.New("read-only file system"))
			return
		}
		if limitRecord.Sequence > c.LimitRecords[limitRecord.Job.Id].GetSequence() {
			c.LimitRecords[limitRecord.Job.Id] = limitRecord
		}
		m.HandleLimitRecordResult(limitRecord, nil)
	})
}

func (c *Coordinator) publishJob(job *hopcopyv1.Job) {
	s := c.s
	previousSpend := c.Jobs[job.Id].GetSpentNanodollars()
	spend := job.SpentNanodollars
	committed := job.CommittedNanodollars
	maxCost := job.MaxCostNanodollars
	c.Jobs[job.Id] = job
	c.highestCaps[job.Id] = max(c.highestCaps[job.Id], maxCost)
	s.Check(spend >= previousSpend, "spend fell from %d to %d", previousSpend, spend)
	s.Check(spend <= committed, "spend %d exceeds the committed %d", spend, committed)
	s.Check(maxCost == 0 || committed <= maxCost, "the committed %d exceeds the cap %d", committed, maxCost)
	forfeited := job.Bill.ForfeitedNanodollars
	s.Check(forfeited >= 0, "the bill's items exceed the spend by %d", -forfeited)
	if job.State != hopcopyv1.JobState_JOB_STATE_DONE || job.Spec.DryRun {
		return
	}
	data := s.Datasets[job.Spec.Source.Url]
	s.Check(data.IsVerified() && data.CompletedMask == data.fullMask, "job %s is done, but its copy is incomplete",
		job.Id)
	for _, destination := range job.Destinations {
		count := destination.ObjectsVerified
		expected := data.countKeys()
		s.Check(count == expected, "%d of %d objects count as verified", count, expected)
	}
}
