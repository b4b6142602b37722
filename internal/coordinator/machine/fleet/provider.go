package fleet

import (
	"errors"
	"time"

	"github.com/hopcopy/hopcopy/internal/provision"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// exitGracePeriod lets the final report of a gateway that has exited arrive.
	exitGracePeriod   = 500 * time.Millisecond
	stopRetryInterval = time.Second
	// finalLeaseStopTimeout is long, because an unconfirmed stop forfeits a lease of up to several hours.
	finalLeaseStopTimeout = 5 * time.Minute
)

// rental is what the provider has been asked, and has said, about a gateway's VM.
type rental struct {
	pendingLaunch    *wire.Launch
	launchNumber     int
	isLaunchDeferred bool
	// isStartPending delays a stop, which must not overtake the start.
	isStartPending     bool
	hasUnsentExtension bool
	// startTime is when the VM was known to have started.
	startTime, lastStopRequest time.Time
	// absentSince is the first of the consecutive listings that omit the VM. isAbsent is set after a timeout.
	absentSince time.Time
	isAbsent    bool
	// offer is nil unless the VM is kept for another job.
	offer             *offer
	previousGatewayID string
}

// HasPendingLaunch reports whether the provider has yet to be asked for the gateway's VM.
func (g *Gateway) HasPendingLaunch() bool { return g.vm.pendingLaunch != nil }

// DeferLaunch sets whether a pending launch waits for an extension of its lease.
func (g *Gateway) DeferLaunch(isDeferred bool) { g.vm.isLaunchDeferred = isDeferred }

// LeaseExtension moves a VM's lease deadline forward.
type LeaseExtension struct {
	GatewayID string
	Deadline  time.Time
}

// Calls are requests to the provider.
type Calls struct {
	Launches        []*wire.Launch
	LeaseExtensions []LeaseExtension
	Stops           []string
}

// Provider tracks a fleet's calls to the provisioner.
type Provider struct {
	fleet *Fleet
}

// ApplyStartResult applies the result of starting g. hasReportedVMs says that the provider claims to have VMs.
func (p *Provider) ApplyStartResult(g *Gateway, err error, hasReportedVMs bool) {
	g.vm.isStartPending = false
	switch {
	case err == nil:
		p.confirmStart(g)
	case g.Record.IsStartConfirmed:
	case errors.Is(err, provision.ErrNoCapacity):
		g.Account.Cancel()
		p.fleet.RemoveGateway(g)
		if g.vm.previousGatewayID != "" {
			return // Only that VM is gone.
		}
		_, isExplained := errors.AsType[*provision.RefusalError](err)
		servingCount := p.fleet.CountByRegion((*Gateway).IsServing)[g.Region]
		p.fleet.Regions.recordShortage(g.Region, servingCount, hasReportedVMs && !isExplained, err)
	default:
		g.DeclareLost("its start failed: " + err.Error())
	}
}

func (p *Provider) confirmStart(g *Gateway) {
	if g.Record.IsStartConfirmed {
		return
	}
	g.Record.IsStartConfirmed = true
	g.isDirty = true
	g.vm.startTime = p.fleet.clock.Now()
	g.Account.AccrueVMTime(g.vm.startTime)
	p.fleet.Regions.recordStart(g.Region)
}

// ConfirmStop records that the provider no longer bills the VM of g.
func (p *Provider) ConfirmStop(g *Gateway) {
	switch {
	case g.state != Releasing:
	case g.Record.IsStartConfirmed:
		p.closeAccount(g, p.fleet.clock.Now())
	default: // A delayed start request may still take effect.
		p.closeAccount(g, g.Account.BillingDeadline())
	}
}

func (p *Provider) closeAccount(g *Gateway, billingEnd time.Time) {
	g.Account.Close(billingEnd)
	p.fleet.RemoveGateway(g)
}

// ApplyListing applies the provider's list of all jobs' VM names, which was requested at requestTime.
// A listed VM does not show that a gateway has taken it over.
// A list may be stale or wrongly empty, so an omission counts only once it has lasted.
func (p *Provider) ApplyListing(requestTime time.Time, isListed map[string]bool) {
	for _, g := range p.fleet.gateways {
		vm := &g.vm
		switch {
		case isListed[provision.GetVMName(g.ID)] && (g.Record.IsStartConfirmed || provision.GetVMName(g.ID) == g.ID):
			p.confirmStart(g)
			vm.absentSince = time.Time{}
			vm.isAbsent = false
		case !vm.isStartPending && vm.startTime.Before(requestTime):
			if vm.absentSince.IsZero() {
				vm.absentSince = requestTime
			}
			timeout := p.fleet.timers.Absence
			if g.IsBooting() || len(isListed) == 0 {
				timeout = p.fleet.timers.UnconfirmedAbsence
			}
			vm.isAbsent = requestTime.Sub(vm.absentSince) >= timeout
		}
	}
}

// hasExited reports whether both the provider and the gateway's silence say that its VM is gone.
func (p *Provider) hasExited(g *Gateway) bool {
	isFinalReportDue := g.state == Stopping && p.fleet.clock.Since(g.vm.absentSince) < exitGracePeriod
	return g.vm.isAbsent && !g.IsResponsive() && !isFinalReportDue &&
		(!g.Stream.isOpen || !p.fleet.IsOverloaded() || g.isSilentFor(2*p.fleet.timers.Suspicion))
}

// ExpireStops ends the offers that are due, and charges the whole lease of each VM whose stop the provider has not
// confirmed within timeout. It keeps a gateway with an UnrecordedCharge, whose job must not stop yet.
func (p *Provider) ExpireStops(timeout time.Duration) {
	f := p.fleet
	for _, g := range f.gateways {
		if g.vm.offer != nil && f.clock.Now().Before(g.vm.offer.end) {
			continue
		}
		g.WithdrawOffer()
		timeout := timeout
		if g.Account.IsLeaseFinal() {
			timeout = max(timeout, finalLeaseStopTimeout)
		}
		if !f.clock.Now().Before(g.Account.BillingDeadline()) && !g.Account.IsLeaseFinal() {
			timeout = min(timeout, f.timers.Stop) // A confirmation would refund nothing.
		}
		if g.state != Releasing || g.UnrecordedCharge != nil || !f.clock.HasElapsed(g.stateTime, timeout) {
			continue
		}
		deadline := g.Account.BillingDeadline()
		if timeout > f.timers.Boot { // Otherwise the provider was not given the time that it usually takes.
			f.owner.AddEvent("stop_unconfirmed",
				"the stop of gateway %s in %s was not confirmed within %v; its prepaid lease ends at %s",
				g.ID, g.Region, timeout.Round(time.Second), deadline.UTC().Format(time.RFC3339))
		}
		p.closeAccount(g, deadline)
	}
}

// TakeCalls returns the requests that are due. It starts only the VMs whose launch number a durable spend
// checkpoint has reached, so that no rollback of their records goes unnoticed.
func (p *Provider) TakeCalls(durableLaunchNumber int) (calls Calls) {
	f := p.fleet
	for _, g := range f.gateways {
		vm := &g.vm
		if vm.pendingLaunch != nil && vm.launchNumber <= durableLaunchNumber && !vm.isLaunchDeferred {
			vm.pendingLaunch.LeaseDeadlineUnixNanos = g.Account.LeaseDeadline().UnixNano()
			calls.Launches = append(calls.Launches, vm.pendingLaunch)
			vm.pendingLaunch = nil
		}
		if vm.hasUnsentExtension && g.Record.IsStartConfirmed {
			extension := LeaseExtension{GatewayID: g.ID, Deadline: g.Account.LeaseDeadline()}
			calls.LeaseExtensions = append(calls.LeaseExtensions, extension)
			vm.hasUnsentExtension = false
		}
		retryInterval := stopRetryInterval + f.timers.Boot/4
		if g.state == Releasing && !vm.isStartPending && vm.offer == nil &&
			f.clock.Since(vm.lastStopRequest) >= retryInterval {
			calls.Stops = append(calls.Stops, g.ID)
			vm.lastStopRequest = f.clock.Now()
		}
	}
	return calls
}
