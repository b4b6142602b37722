package simulation

import (
	"errors"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/localcloud/scenario"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/provision"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// The event loop's interval between listings, and its timeout for a call to the provider.
const (
	pollInterval = 200 * time.Millisecond
	callTimeout  = 45 * time.Second
)

// processStartTime is the time from a launch on a running VM to the first report of its gateway.
const processStartTime = time.Second

// Invoice is what the provider bills for one job. It does not depend on the coordinator's ledger.
type Invoice struct {
	// Egress excludes Resends. VMs excludes IdleVMs, the VM time in which no chunk was carried.
	Egress, Resends, Control, VMs, IdleVMs units.Money
}

// Total returns the sum of all items.
func (i Invoice) Total() units.Money { return i.Egress + i.Resends + i.Control + i.VMs + i.IdleVMs }

// VMTimes are the delays of one VM.
type VMTimes = scenario.VMTimes

// VM is the provider's record of a rental.
type VM struct {
	Launch *wire.Launch
	Region profile.Region
	// Slot is the lowest index that no other VM of the region had at the start.
	Slot int
	// ProviderDeadline is when the provider terminates the VM unasked.
	ProviderDeadline time.Time
	// IsUnstoppable makes requests to stop the VM hang.
	IsUnstoppable bool

	times VMTimes
	// endTime is zero until the VM is stopping or terminated.
	startTime, endTime time.Time
	busyTime           time.Duration
	// priorLifetime is how long the VM had run for other gateways.
	priorLifetime time.Duration
	// idleEnd is zero unless the VM waits for the next gateway.
	idleEnd time.Time
	// nextGatewayID has taken the VM over, which only handoverLeader knows. Any other leader stops a VM by its name.
	nextGatewayID  string
	handoverLeader *machine.Machine
	invoice        *Invoice
}

func (vm *VM) addCharges(invoice *Invoice, now time.Time) {
	cost := vm.Region.ComputeAddedVMCost(
		vm.priorLifetime,
		min(now.Sub(vm.startTime), vm.ProviderDeadline.Sub(vm.startTime)),
	)
	busyCost := min(vm.Region.VMPrice.ComputeCost(vm.busyTime), cost)
	invoice.VMs += busyCost
	invoice.IdleVMs += cost - busyCost
}

func (vm *VM) hasEnded(instant time.Time) bool {
	return !vm.endTime.IsZero() && !instant.Before(vm.endTime)
}

// Provider runs VMs until they are stopped or their leases end.
type Provider struct {
	// Running holds the billed VMs in start order. A termination replaces the slice, so loops over it may terminate.
	Running []*Gateway
	// UsedIDs holds the gateway ID of every requested start.
	UsedIDs map[string]bool
	// Outage makes every call fail, and StartErrors the starts in a region.
	Outage      error
	StartErrors map[string]error
	// LostReplyRate is the probability that a start reports an error and takes effect later.
	LostReplyRate float64
	// OverLimitCount counts the starts that exceeded a region's or a provider's quota.
	OverLimitCount int
	// HandoverCount counts the gateways that started on the VM of another.
	HandoverCount int
	// Tiers holds the account's monthly volumes.
	Tiers VolumeTiers
	// DrawVMTimes is called once for each VM. By default a VM boots as the profile says and stops at once.
	DrawVMTimes func(region profile.Region, slot int) VMTimes

	s            *Simulator
	gatewaysByID map[string]*Gateway
	// gatewaysByStream holds the last stream of each running gateway.
	gatewaysByStream map[uint64]*Gateway
	// listable holds the VMs that a stale listing may show.
	listable []*Gateway
	// invoices omit the VMs that still run.
	invoices map[string]*Invoice
	lastPoll time.Time
}

func newProvider(s *Simulator) *Provider {
	return &Provider{
		UsedIDs:          map[string]bool{},
		StartErrors:      map[string]error{},
		DrawVMTimes:      func(region profile.Region, _ int) VMTimes { return VMTimes{Boot: region.VMBootTime} },
		s:                s,
		gatewaysByID:     map[string]*Gateway{},
		gatewaysByStream: map[uint64]*Gateway{},
		invoices:         map[string]*Invoice{},
		lastPoll:         s.Now,
	}
}

func (p *Provider) getInvoice(jobID string) *Invoice {
	if p.invoices[jobID] == nil {
		p.invoices[jobID] = &Invoice{}
	}
	return p.invoices[jobID]
}

// ComputeInvoice returns a job's charges up to now.
func (p *Provider) ComputeInvoice(jobID string) Invoice {
	settled := p.getInvoice(jobID)
	invoice := *settled
	for _, g := range p.Running {
		if g.invoice == settled {
			g.addCharges(&invoice, p.s.Now)
		}
	}
	return invoice
}

// ComputeBill returns the total of a job's invoice in nanodollars.
func (p *Provider) ComputeBill(jobID string) int64 { return int64(p.ComputeInvoice(jobID).Total()) }

// ListRunning returns the billed gateways of region.
func (p *Provider) ListRunning(region string) []*Gateway {
	return slices.DeleteFunc(slices.Clone(p.Running), func(g *Gateway) bool { return g.Region.Name != region })
}

func (p *Provider) terminateVM(g *Gateway) {
	if index := slices.Index(p.Running, g); index >= 0 {
		delete(p.gatewaysByStream, g.StreamID)
		g.endTime = p.s.Now
		g.addCharges(g.invoice, p.s.Now)
		p.Running = slices.Concat(p.Running[:index], p.Running[index+1:])
	}
}

func (p *Provider) advance() {
	for _, g := range p.Running {
		if !p.s.Now.Before(g.ProviderDeadline) || g.hasEnded(p.s.Now) {
			g.Terminate()
		} else if !g.idleEnd.IsZero() && !p.s.Now.Before(g.idleEnd) {
			g.shutDown()
		}
	}
	if p.s.Now.Sub(p.lastPoll) >= max(pollInterval, p.s.Conditions.ProviderCallTime) {
		p.lastPoll = p.s.Now
		p.listVMs()
	}
}

func (p *Provider) listVMs() {
	s := p.s
	requestTime := p.s.Now
	conditions := p.s.Conditions
	oldestTime := requestTime.Add(-conditions.MaxListingAge)
	p.listable = slices.DeleteFunc(p.listable, func(g *Gateway) bool { return g.hasEnded(oldestTime) })
	snapshotTime := requestTime.Add(-s.DrawDuration(conditions.MaxListingAge))
	var ids []string
	for _, g := range p.listable {
		if !g.startTime.After(snapshotTime) && !g.hasEnded(snapshotTime) {
			ids = append(ids, g.Launch.GatewayId)
		}
	}
	if conditions.EmptyListingRate > 0 && s.Random.Float64() < conditions.EmptyListingRate {
		ids = nil
	}
	s.DeliverEvent(conditions.ProviderCallTime+s.DrawDuration(2*conditions.Step), func(m *machine.Machine) {
		if p.Outage != nil {
			m.HandleProviderFailure(p.Outage)
		} else {
			m.HandleGatewayList(requestTime, ids)
		}
	})
}

func (p *Provider) applyOutput(output machine.Output) {
	for _, directive := range output.Directives {
		if g := p.gatewaysByStream[directive.StreamID]; g != nil {
			g.enqueueDirective(directive.Message)
		}
	}
	for _, launch := range output.Launches {
		p.requestStart(launch)
	}
	for _, extension := range output.LeaseExtensions {
		if g := p.gatewaysByID[extension.GatewayID]; g != nil && extension.Deadline.After(g.ProviderDeadline) {
			g.ProviderDeadline = extension.Deadline
		}
	}
	for _, id := range output.Stops {
		p.s.DeliverEvent(p.s.DrawDuration(2*p.s.Conditions.Step), func(m *machine.Machine) { p.stopVM(m, id) })
	}
}

// stopVM confirms the stop when the billing ends, unless the call has timed out by then.
func (p *Provider) stopVM(m *machine.Machine, id string) {
	g := p.gatewaysByID[id]
	for g != nil && g.nextGatewayID != "" && g.handoverLeader != m {
		g = p.gatewaysByID[g.nextGatewayID]
	}
	switch {
	case p.Outage != nil:
	case g == nil || g.hasEnded(p.s.Now):
		m.HandleStopConfirmation(id)
	case !g.IsUnstoppable:
		g.shutDown()
		if delay := g.endTime.Sub(p.s.Now); delay == 0 {
			m.HandleStopConfirmation(id)
		} else if delay < callTimeout {
			p.s.DeliverEvent(delay, func(m *machine.Machine) { m.HandleStopConfirmation(id) })
		}
	}
}

// requestStart starts a VM after a delay, even if the leader that asked for it is gone by then.
func (p *Provider) requestStart(launch *wire.Launch) {
	s := p.s
	s.Check(!p.UsedIDs[launch.GatewayId], "gateway ID %s is reused", launch.GatewayId)
	p.UsedIDs[launch.GatewayId] = true
	startDelay := s.Conditions.Step
	if p.LostReplyRate > 0 && s.Random.Float64() < p.LostReplyRate {
		startDelay = s.Conditions.ProviderCallTime + time.Second
	}
	err := errors.New("the request timed out")
	s.Schedule(startDelay, func() { err = p.startVM(launch) })
	replyDelay := s.Conditions.ProviderCallTime + 2*s.Conditions.Step
	s.DeliverEvent(replyDelay, func(m *machine.Machine) { m.HandleStartResult(launch.GatewayId, err) })
}

func (p *Provider) startVM(launch *wire.Launch) error {
	region, err := p.s.Profile.LookupRegion(launch.Region)
	if err := errors.Join(err, p.Outage, p.StartErrors[launch.Region]); err != nil {
		return err
	}
	region = region.SelectVMType(launch.InstanceType)
	if launch.PreviousGatewayId != "" {
		return p.takeOverVM(launch)
	}
	others := p.ListRunning(launch.Region)
	slot := 0
	providerCount := 0
	for _, g := range p.Running {
		if g.Region.Provider == region.Provider {
			providerCount++
		}
	}
	if len(others) >= region.MaxVMs || region.ProviderMaxVMs > 0 && providerCount >= region.ProviderMaxVMs {
		p.OverLimitCount++
		return provision.ErrNoCapacity
	}
	for slices.ContainsFunc(others, func(g *Gateway) bool { return g.Slot == slot }) {
		slot++
	}
	p.addVM(VM{Launch: launch, Region: region, Slot: slot, times: p.DrawVMTimes(region, slot)})
	return nil
}

func (p *Provider) takeOverVM(launch *wire.Launch) error {
	previous := p.gatewaysByID[launch.PreviousGatewayId]
	p.s.Check(previous.hasExited && previous.Launch.MayPassVm && previous.Launch.NeedsStoreAccess &&
		previous.Launch.Region == launch.Region && previous.Launch.InstanceType == launch.InstanceType,
		"gateway %s cannot take over the VM of %s", launch.GatewayId, launch.PreviousGatewayId)
	p.s.Check(!p.s.Rental.IsLeaseFinal || launch.LeaseDeadlineUnixNanos == previous.ProviderDeadline.UnixNano(),
		"gateway %s changes a final lease", launch.GatewayId)
	if !previous.endTime.IsZero() {
		return provision.ErrNoCapacity
	}
	previous.Terminate()
	previous.nextGatewayID, previous.handoverLeader = launch.GatewayId, p.s.Machine
	p.HandoverCount++
	p.addVM(VM{
		Launch:        launch,
		Region:        previous.Region,
		Slot:          previous.Slot,
		times:         VMTimes{Boot: processStartTime, Stop: previous.times.Stop},
		priorLifetime: previous.priorLifetime + p.s.Now.Sub(previous.startTime),
	})
	return nil
}

func (p *Provider) addVM(vm VM) {
	vm.ProviderDeadline = time.Unix(0, vm.Launch.LeaseDeadlineUnixNanos)
	vm.startTime, vm.invoice = p.s.Now, p.getInvoice(vm.Launch.JobId)
	g := newGateway(p.s, vm)
	p.Running = append(p.Running, g)
	p.listable = append(p.listable, g)
	p.gatewaysByID[vm.Launch.GatewayId] = g
}
