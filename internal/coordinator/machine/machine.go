// Package machine is the coordinator's state machine. It does no I/O, reads no clock and starts no goroutine.
//
// The caller passes events to the Handle methods and the job commands, then calls Flush. It must commit
// the output's writes before it releases any other part of the output or replies to a command, and it
// must discard the machine if the commit fails.
package machine

import (
	"math/rand/v2"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/ownership"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/prepayment"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/spendcap"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// TickInterval is how often the caller should call HandleTick. Only timeouts depend on ticks.
const TickInterval = 50 * time.Millisecond

// ProviderCallTimeout is how long the caller should let a start or a stop of a VM with a renewable lease take.
const ProviderCallTimeout = 45 * time.Second

// Config is constant for the life of a Machine.
type Config struct {
	Profile *profile.Profile
	// WorkStoreURL names a store that coordinators and source gateways can write to.
	WorkStoreURL string
	// WorkStoreService distinguishes the buckets that WorkStoreURL names on different servers.
	WorkStoreService string
	// WorkStoreLossUnixNanos is when the work store was last declared lost or restored, or zero.
	WorkStoreLossUnixNanos int64
	// HasExactRecords means that no commit has been lost since Machine.HasVerifiedRecords held in an earlier term.
	HasExactRecords bool
	// BufferBytes bounds a gateway's chunk memory. Zero derives it from the VM's rate.
	BufferBytes units.Bytes
	// LeaseDuration is the prepaid VM time. Zero derives it from the job's slack.
	LeaseDuration time.Duration
	// Rental requires a LeaseDuration.
	Rental funding.Rental
	// PacketOverhead is the fraction that packet headers and acknowledgements are expected to add to billed bytes.
	// Zero selects the profile's.
	PacketOverhead float64
	// ChecksStoreIdentity pauses a job whose gateways do not share their stores. It is off because gateways
	// on one machine need to compare only their mounts. Turn it on for separate machines. See journal/host-pool.md.
	ChecksStoreIdentity bool
	// UsesHostPool is set if some gateways run on a pool of hosts instead of rented VMs.
	UsesHostPool bool
	// TinyShardKeyCount, if positive, splits every listing into shards of about that many keys. It is off because each
	// shard costs several round trips. Turn it on to test the bounds of shards. See journal/sharded-listing.md.
	TinyShardKeyCount int64
	// TinyRangeBytes, if positive, streams every part in ranges of that size, a power of two. It is off because a
	// streamed part cannot be retried. Turn it on to test streams with small objects. See journal/streamed-parts.md.
	TinyRangeBytes units.Bytes
	// PassesVMs is set if the provisioner can start a gateway on the VM of another.
	PassesVMs bool
	// FinishedBatchSize is the number of finished jobs that leave the machine together. Zero selects the default.
	FinishedBatchSize int
	Supervision
}

// Supervision is how an operator supervises all jobs.
type Supervision struct {
	// MonthlyBudget bounds the spend of all jobs in each UTC month. Zero means no bound.
	MonthlyBudget units.Money `json:"monthly_budget_nanodollars,omitempty"`
	// WebhookURL is empty if no notifications are sent.
	WebhookURL string `json:"webhook_url,omitempty"`
}

// A cluster is what all jobs share.
type cluster struct {
	*jobTable
	config        Config
	clock         *policy.Clock
	pricing       *funding.RentalPricing
	ids           idGenerator
	provider      *providerView
	monthlyBudget *spendcap.MonthlyBudget
	requestPricer prepayment.Pricer
	finished      finishedJobs
	// awaitedRegions holds the endpoints of the queued jobs.
	awaitedRegions map[string]bool
	// clientName is set during a client's command.
	clientName  string
	isSuspended bool
	output      Output
}

func (c *cluster) newOwnerRegistry() ownership.Registry {
	return ownership.Registry{
		Records: c.iterateRecords, ChecksStoreIdentity: c.config.ChecksStoreIdentity,
		EarlierEnds: c.finished.latestEnds, ListRecords: c.listRecordsWithPredecessors,
		MayHaveClaimed: func(jobID string) bool { return c.jobsByID[jobID].mayHaveClaimed() },
	}
}

// Machine passes events to the jobs of one leadership term, and collects their effects.
// It is not safe for concurrent use.
type Machine struct {
	*Commands
	*reportHandler
	*providerView
	cluster *cluster
}

// New returns a machine without jobs. Call RestoreRecord for each stored key, then FinishRestore.
// The seed generates IDs and job keys, so it must be secret and unique to the machine.
func New(config Config, seed [32]byte, now time.Time) *Machine {
	c := &cluster{
		jobTable: &jobTable{jobsByID: map[string]*job{}, gatewaysByID: map[string]ownedGateway{}},
		config:   config,
		clock:    policy.NewClock(now),
		pricing:  funding.NewRentalPricing(config.Profile, config.LeaseDuration).ApplyRental(config.Rental),
		finished: finishedJobs{lastCollections: map[uint64]time.Time{}},
		ids:      idGenerator{rand.NewChaCha8(seed)},
	}
	c.provider = &providerView{pricing: c.pricing, clock: c.clock, table: c.jobTable, output: &c.output}
	c.provider.updateQuotas()
	c.monthlyBudget = &spendcap.MonthlyBudget{
		Amount: config.MonthlyBudget, ExternalSpend: config.Rental.Coordinator.ExternalSpend,
		Caps: c.iterateCaps, Clock: c.clock,
	}
	c.requestPricer = prepayment.Pricer{Pricing: c.pricing, WorkStoreURL: config.WorkStoreURL}
	return &Machine{
		Commands:      &Commands{c},
		reportHandler: &reportHandler{c.jobTable},
		providerView:  c.provider,
		cluster:       c,
	}
}

// SetTime sets the time of the events that follow.
func (m *Machine) SetTime(now time.Time) { m.cluster.clock.SetTime(now) }

// SetSuspended makes all jobs release their gateways without changing state, or lets them continue.
func (m *Machine) SetSuspended(isSuspended bool) {
	if m.cluster.isSuspended != isSuspended {
		m.cluster.isSuspended = isSuspended
		for _, j := range m.cluster.jobs {
			j.phaseStart = m.cluster.clock.Now()
			j.dispatcher.RecordProgress()
			j.needsReconcile = true
		}
	}
}

// HandleTick makes the next Flush check all timeouts.
func (m *Machine) HandleTick() {
	collectExpiredBatch(m.cluster)
	now := m.cluster.clock.Now()
	for _, j := range m.cluster.jobs {
		switch {
		case now.Before(j.wakeTime):
		case !j.isIdle() || j.isStopUnrecorded() || !j.checkpoint.IsDurable() || j.storage.IsProvisional():
			j.needsReconcile = true
		default:
			collectIfExpired(j)
			emitNotification(j)
		}
	}
}

// CountPendingWrites returns the number of segment writes that the next Flush will add to its output.
func (m *Machine) CountPendingWrites() int {
	count := 0
	for _, j := range m.cluster.jobs {
		if j.needsReconcile {
			count += j.dispatcher.Queue.Table.CountChanges()
		}
	}
	return count
}

// Flush makes all decisions that follow from the events so far, and returns their effects.
func (m *Machine) Flush() Output {
	batchFinishedJobs(m.cluster)
	applyBatchCollections(m.cluster)
	updateDemands(m.cluster)
	refreshAllocations(m.cluster)
	for _, j := range m.cluster.jobs {
		if j.needsReconcile {
			j.needsReconcile = false
			j.reconcile()
			if j.demand != nil {
				updateDemand(j)
			}
			emitGatewayMessages(j)
			emitNotification(j)
			emitWrites(j)
			j.wakeTime = computeWakeTime(j)
		}
	}
	output := m.cluster.output
	m.cluster.output = Output{}
	return output
}
