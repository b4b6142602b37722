// Package fleet tracks the gateways of one job from their launch to their release,
// and decides which to start, suspect, replace and retire. It does no I/O.
package fleet

import (
	"cmp"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/decay"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/ledger"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// Owner is the job of a fleet, which must act on a gateway's end in the same commit.
type Owner interface {
	// FenceGateway keeps a lost gateway from writing. It precedes AbandonTasks.
	FenceGateway(g *Gateway)
	// RecordLoss follows the loss of a gateway that had reported.
	RecordLoss(g *Gateway, cause string)
	// AbandonTasks makes the tasks of g available to other gateways.
	AbandonTasks(g *Gateway)
	// RecordForfeit follows a charge that no gateway will confirm.
	RecordForfeit(wasUnverified bool)
	// ForgetGateway moves the charges of g to the job's bill and deletes its record.
	ForgetGateway(g *Gateway)
	AddEvent(kind, format string, arguments ...any)
}

// PeerChanges counts the changes of a fleet that a topology must follow.
type PeerChanges struct {
	// DepartureCount includes peers that became suspected or draining, or returned.
	ArrivalCount, DepartureCount int
}

// Fleet holds the gateways of one job.
type Fleet struct {
	// HasExactRecords means that no commit is missing from the restored records, so a silent gateway keeps its refund.
	HasExactRecords bool
	Regions         *Regions
	Provider        *Provider
	// UsesHostPool means that the quota of a region is the number of its connected hosts, unless its leases are final.
	UsesHostPool bool
	// Autonomy is how long the gateways continue without a leader. The owner keeps it up to date.
	Autonomy time.Duration

	clock  *policy.Clock
	timers *policy.Timers
	owner  Owner
	// gateways is in start order. It is replaced, not edited, so that callers can iterate over it.
	gateways        []*Gateway
	peerChanges     PeerChanges
	hasUrgentChange bool
	// lastMessage is that of any gateway. partitionEnd is when all were last silent, which is not their fault.
	lastMessage, partitionEnd time.Time
	longestExpiredLease       time.Duration
	lateReports               decay.Sum
}

// New returns an empty fleet. The owner keeps timers up to date.
func New(network *profile.Profile, clock *policy.Clock, timers *policy.Timers, owner Owner) *Fleet {
	f := &Fleet{Regions: newRegions(network, clock), clock: clock, timers: timers, owner: owner, lastMessage: clock.Now()}
	f.Provider = &Provider{fleet: f}
	f.lateReports.TimeConstant = lateReportDecayTime
	return f
}

// Gateways returns all gateways in start order. The result must not be modified.
func (f *Fleet) Gateways() []*Gateway { return f.gateways }

// Contains reports whether any gateway matches.
func (f *Fleet) Contains(isMatch func(*Gateway) bool) bool {
	return slices.ContainsFunc(f.gateways, isMatch)
}

// HasLease reports whether any gateway's lease has yet to end.
func (f *Fleet) HasLease() bool {
	return f.Contains(func(g *Gateway) bool { return f.clock.Now().Before(g.Account.LeaseDeadline()) })
}

// ComputeSilence returns the time since any gateway last sent a message in this term.
func (f *Fleet) ComputeSilence() time.Duration { return f.clock.Since(f.lastMessage) }

// ResetSilence restarts ComputeSilence, for a job that expects no message because it has released its gateways.
func (f *Fleet) ResetSilence() { f.lastMessage = f.clock.Now() }

// CountByRegion returns the number of matching gateways in each region that has one.
func (f *Fleet) CountByRegion(isMatch func(*Gateway) bool) map[string]int {
	counts := map[string]int{}
	for _, g := range f.gateways {
		if isMatch(g) {
			counts[g.Region]++
		}
	}
	return counts
}

// CountRented returns the number of VMs that occupy the quota of region.
func (f *Fleet) CountRented(region string) (count int) {
	for _, g := range f.gateways {
		if g.Region == region && g.occupiesQuota() {
			count++
		}
	}
	return count
}

// CountRentedByRegion returns CountRented of each region that has a VM.
func (f *Fleet) CountRentedByRegion() map[string]int {
	return f.CountByRegion((*Gateway).occupiesQuota)
}

// occupiesQuota is false for a lost host, which cannot confirm its stop and is already missing from the quota.
// It is false too for a VM that is kept for another job.
func (g *Gateway) occupiesQuota() bool {
	isPoolHost := g.fleet.UsesHostPool && !g.Account.IsLeaseFinal()
	return g.vm.offer == nil && (!isPoolHost || g.state != Releasing || g.vm.absentSince.IsZero())
}

// AverageMeasuredCores returns, by region, the mean over the active gateways that report their cores.
func (f *Fleet) AverageMeasuredCores() map[string]float64 {
	hasMeasurement := func(g *Gateway) bool { return g.IsActive() && g.Record.Counters.GetMeasuredCores() > 0 }
	counts := f.CountByRegion(hasMeasurement)
	means := map[string]float64{}
	for _, g := range f.gateways {
		if hasMeasurement(g) {
			means[g.Region] += g.Record.Counters.MeasuredCores / float64(counts[g.Region])
		}
	}
	return means
}

// FindMaxStoreLatency returns the highest latency of a destination bucket that a gateway has reported, or zero.
func (f *Fleet) FindMaxStoreLatency() (latency time.Duration) {
	for _, g := range f.gateways {
		latency = max(latency, time.Duration(g.Record.Counters.GetStoreLatencyMillis())*time.Millisecond)
	}
	return latency
}

// FindActive returns the oldest active gateway of region, or nil.
func (f *Fleet) FindActive(region string) *Gateway {
	for _, g := range f.gateways {
		if g.Region == region && g.IsActive() {
			return g
		}
	}
	return nil
}

// PeerChanges returns counters that change whenever the list of peers does.
func (f *Fleet) PeerChanges() PeerChanges { return f.peerChanges }

// GetLongestExpiredLease returns the longest final lease that a gateway has used up during this term.
func (f *Fleet) GetLongestExpiredLease() time.Duration { return f.longestExpiredLease }

func (f *Fleet) addGateway(record *wire.GatewayRecord, account *ledger.Account) *Gateway {
	g := &Gateway{
		ID: record.Peer.Id, Region: record.Peer.Region, Record: record, Account: account,
		fleet:       f,
		state:       State(slices.Index(storedStatuses[:], record.Status)),
		stateTime:   f.clock.Now(),
		vm:          rental{startTime: f.clock.Now()},
		recentSpend: decay.Sum{TimeConstant: spendCheckTime},
		stalls:      decay.Sum{TimeConstant: stallDecayTime},
	}
	f.gateways = append(f.gateways, g)
	return g
}

// StartGateway adds a new gateway. Its VM is started once Provider.TakeCalls is given at least launchNumber.
func (f *Fleet) StartGateway(
	record *wire.GatewayRecord, account *ledger.Account, launch *wire.Launch, launchNumber int,
) *Gateway {
	g := f.addGateway(record, account)
	g.vm.pendingLaunch = launch
	g.vm.launchNumber = launchNumber
	g.vm.isStartPending = true
	g.MarkChanged()
	return g
}

// RestoreGateway adds a gateway that an earlier leader stored.
func (f *Fleet) RestoreGateway(record *wire.GatewayRecord, account *ledger.Account) *Gateway {
	g := f.addGateway(record, account)
	g.isUnverified = g.state != Releasing
	record.UnmeteredBytes += int64(ClosingBytes) // The previous leader's last directives.
	g.vm.hasUnsentExtension = g.IsServing() && f.clock.Now().Before(account.LeaseDeadline())
	slices.SortStableFunc(f.gateways, func(a, b *Gateway) int {
		return cmp.Compare(a.Record.Account.StartUnixNanos, b.Record.Account.StartUnixNanos)
	})
	return g
}

// RemoveGateway forgets a gateway whose account is closed or canceled.
func (f *Fleet) RemoveGateway(g *Gateway) {
	f.gateways = slices.DeleteFunc(slices.Clone(f.gateways), func(other *Gateway) bool { return other == g })
	f.owner.ForgetGateway(g)
}

// HasUrgentChange reports whether an output depends on a change of a record.
func (f *Fleet) HasUrgentChange() bool { return f.hasUrgentChange }

// TakeChanges returns the gateways whose records have changed since the last call.
func (f *Fleet) TakeChanges() (changed []*Gateway) {
	f.hasUrgentChange = false
	for _, g := range f.gateways {
		if g.isDirty {
			g.isDirty = false
			changed = append(changed, g)
		}
	}
	return changed
}
