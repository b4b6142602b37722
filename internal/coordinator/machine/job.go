package machine

import (
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/activity"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/allocation"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/dispatch"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/ledger"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/outage"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/outbox"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/ownership"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/passes"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/replan"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/rollback"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/sizing"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/spendcap"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/topology"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	stateUnspecified = hopcopyv1.JobState_JOB_STATE_UNSPECIFIED
	stateListing     = hopcopyv1.JobState_JOB_STATE_LISTING
	stateRunning     = hopcopyv1.JobState_JOB_STATE_RUNNING
	statePaused      = hopcopyv1.JobState_JOB_STATE_PAUSED
	stateDone        = hopcopyv1.JobState_JOB_STATE_DONE
	stateFailed      = hopcopyv1.JobState_JOB_STATE_FAILED
	stateRefused     = hopcopyv1.JobState_JOB_STATE_REFUSED
	stateCanceled    = hopcopyv1.JobState_JOB_STATE_CANCELED

	maxEventCount   = 64
	maxFailureCount = 20
)

// job moves one job through its phases. Its parts make all other decisions.
type job struct {
	cluster  *cluster
	id       string
	record   *wire.JobRecord
	progress *wire.ProgressRecord
	timers   policy.Timers
	// pricing has the VM types of the admitted plan.
	pricing *funding.RentalPricing

	ledger     *ledger.Ledger
	checkpoint *funding.Checkpoint
	cap        *spendcap.Cap
	budget     *funding.Budget
	starvation funding.Starvation
	fleet      *fleet.Fleet
	dispatcher *dispatch.Dispatcher
	pass       *passes.Pass
	finisher   *passes.Finisher
	controller *controller
	publisher  topology.Publisher
	storage    storage.Tracker
	rollback   *rollback.Detector
	outages    *outage.Monitor
	meter      activity.Meter
	outbox     *outbox.Outbox
	rangeWait  ownership.Wait

	// demand and allocation are nil while the job is idle.
	demand     *allocation.Demand
	allocation *allocation.Allocation
	// In this term, requeueTime is when a time slice of the job last ended, and dequeueTime when it last got its
	// minimum fleet. Ticks do not reconcile it before wakeTime.
	requeueTime, dequeueTime, wakeTime time.Time

	needsReconcile             bool
	phaseStart, lastCollection time.Time
	// launchCount counts the gateways that this term has opened accounts for.
	launchCount int
	// recordedBootCount counts the boots in this term that called for a limit record.
	recordedBootCount int
	// needsWithdrawalCheck is set if a withdrawal may have been admitted since the job's rules were last checked.
	// isWithdrawalAnnounced is set once the job, if it is an admitted withdrawal, has set that in the others.
	needsWithdrawalCheck, isWithdrawalAnnounced bool
	// isStopOverdue is set once this term has reported that the work store does not record the job's stop.
	isStopOverdue bool
	// restoreDays is the longest lifetime of a restored copy that a plan of this term has needed.
	restoreDays int
	// isPricingRefusal is set once a first admission with uncompared copies has found no plan in this term.
	isPricingRefusal bool
	// cleanupCost caches the fixed part of getCleanupCost, which each check of the monthly budget calls for every job.
	cleanupCost units.Money
}

func newJob(c *cluster, record *wire.JobRecord) *job {
	j := &job{
		cluster: c, id: record.Job.Id, record: record,
		pricing:        c.pricing.CoverFilters(record.Job.Spec).SelectVMTypes(record.Job.AdmittedPlan.GetVmTypes()),
		progress:       &wire.ProgressRecord{},
		ledger:         ledger.New(0, 0),
		outbox:         outbox.New(record),
		outages:        outage.NewMonitor(record),
		needsReconcile: true,
		phaseStart:     c.clock.Now(),
		dequeueTime:    c.clock.Now(),
	}
	j.checkpoint = funding.NewCheckpoint(j.ledger, c.clock, c.requestPricer.PriceLimitRecord(j.getSpec()), j.billCharge)
	j.cap = spendcap.New(c.monthlyBudget, record, j.ledger, j.checkpoint)
	j.cap.GetCleanupCost = j.getCleanupCost
	j.fleet = fleet.New(c.config.Profile, c.clock, &j.timers, fleetOwner{j})
	j.fleet.UsesHostPool = c.config.UsesHostPool
	j.dispatcher = dispatch.New(record, j.progress, j.fleet, c.clock, taskOwner{j})
	j.dispatcher.Scans.SliceKeyCount = c.config.TinyShardKeyCount
	j.pass = passes.New(record, j.progress, j.dispatcher, j.markRecordChanged)
	j.finisher = passes.NewFinisher(j.pass, j.checkpoint, c.clock, &j.timers)
	j.rollback = rollback.NewDetector(j.fleet, j.ledger, j.checkpoint, func() {
		j.pass.InspectUnrecordedSegments(c.config.Profile, c.clock.Now())
	})
	j.controller = newController(j, replan.Prices{})
	return j
}

func (j *job) isIdle() bool { return j.record.Phase == phaseIdle }

// isWorking reports whether the job is neither idle nor ending.
func (j *job) isWorking() bool {
	return j.record.Phase == phaseList || j.record.Phase == phaseAdmit || j.record.Phase == phaseCopy ||
		j.record.Phase == phaseVerify
}

// needsGateways reports whether the job's phase cannot end without gateways.
func (j *job) needsGateways() bool { return j.isWorking() || j.record.Phase == phaseFinish }

// isCleaningUp reports whether the job has only its staged data or its claims left to remove.
func (j *job) isCleaningUp() bool {
	return j.record.Outcome.IsTerminal() && j.record.Outcome != stateDone
}

// mayHaveClaimed reports whether a gateway of the job may have claimed its destinations.
// A job that is rebuilt from its limit record has forgotten its tasks, and is past its first pass.
func (j *job) mayHaveClaimed() bool {
	mayHaveListed := j.progress.LastTaskId > 0 || j.record.Job.Pass > 1
	return (mayHaveListed || !j.record.DefersClaims) && !j.getSpec().DryRun && !j.isVerification()
}

// getCleanupCost returns what the gateways and the limit records of a cancel need, or zero if no data is staged.
func (j *job) getCleanupCost() units.Money {
	if !j.record.IsAdmitted || !j.mayHaveClaimed() {
		return 0
	}
	if j.cleanupCost == 0 {
		recordCost := j.cluster.requestPricer.PriceLimitRecord(j.getSpec()).Cost
		j.cleanupCost = j.pricing.ComputeCleanupCost(j.getSpec()) + closingLimitRecordCount*recordCost
	}
	return j.cleanupCost + j.describeDeletions().ComputeCleanupCost(j.pricing, j.getSpec())
}

func (j *job) describeDeletions() funding.Deletions {
	return funding.DescribeDeletions(j.record, j.progress.GetPass())
}

func (j *job) isInFirstListing() bool { return j.record.Phase == phaseList && !j.record.IsAdmitted }

func (j *job) getSpec() *hopcopyv1.JobSpec { return j.record.Job.Spec }

// AddEvent adds an event to the job's status and to the log.
func (j *job) AddEvent(kind, format string, arguments ...any) {
	message := sanitizeText(fmt.Sprintf(format, arguments...))
	event := &hopcopyv1.Event{
		Time:    timestamppb.New(j.cluster.clock.Now()),
		Kind:    kind,
		Message: message,
		Client:  j.cluster.clientName,
	}
	j.record.Job.Events = keepLast(append(j.record.Job.Events, event), maxEventCount)
	j.cluster.output.Events = append(j.cluster.output.Events, Event{JobID: j.id, Event: event})
	queueNotification(j, event)
	j.markRecordChanged()
}

func (j *job) billCharge(charge funding.RequestCharge) {
	j.record.Job.Bill.RequestCount += charge.RequestCount
	j.record.Job.Bill.RequestNanodollars += int64(charge.Cost)
	j.markRecordChanged()
}

func (j *job) markRecordChanged() {
	j.storage.AddChanges(storage.JobRecord | storage.Status)
	j.needsReconcile = true
}

// sanitizeText makes text, which may quote an error from another system, valid for a protobuf string.
func sanitizeText(text string) string { return strings.ToValidUTF8(text, "\uFFFD") }

func keepLast[T any](items []T, count int) []T { return items[max(len(items)-count, 0):] }

func newSizer(j *job) sizing.Sizer {
	return sizing.Sizer{
		Profile: j.cluster.config.Profile, BufferBytes: j.cluster.config.BufferBytes,
		Pricing: j.pricing, Spec: j.getSpec(), MaxCost: j.cap.GetAmount(),
		MaxChunkBytes: units.Bytes(max(j.record.ChunkBytes, j.progress.Pass.GetCheckpoint().GetMaxChunkBytes())),
		MinPartBytes:  units.Bytes(j.record.MinPartBytes),
	}
}
