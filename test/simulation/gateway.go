package simulation

import (
	"cmp"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/provision"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// Gateway is a VM with a process that follows the control protocol and spends up to its grant.
type Gateway struct {
	VM
	controlStream
	taskTable
	// FrozenUntil suspends the process, and PartitionedUntil cuts it off from the coordinators.
	FrozenUntil, PartitionedUntil time.Time
	// BusyUntil replaces the reports of an open stream with keepalives.
	BusyUntil time.Time
	// SpeedFactor scales the VM's egress, ingress and link rates.
	SpeedFactor float64
	// LacksCPU makes the gateway wait for its CPU. Neither it nor its senders then wait for a link.
	LacksCPU bool

	Mode       wire.GatewayMode
	Assignment *wire.Assignment
	Topology   *wire.Topology
	Counters   *wire.Report

	s             *Simulator
	controlLink   *link
	leaseDeadline time.Time
	// autonomy is that of the directive at lastDirective.
	autonomy      *wire.Autonomy
	lastDirective time.Time
	hasExited     bool
	// isActive is set for a step in which the process runs.
	isActive bool
	// lowBalance is the balance below which the gateway reports ahead of its heartbeat.
	lowBalance int64
	view       *topologyView
	// ownPool is used if the gateway is a source.
	ownPool pool
	// linkStates is indexed by link.index.
	linkStates []linkState
	// unsettledLinkCount sums countUnsettled over linkStates.
	unsettledLinkCount int
	// inFlightCost is what the loss of the gateway at lastCarryTime would have cost to resend.
	inFlightCost  float64
	lastCarryTime time.Time
}

func newGateway(s *Simulator, vm VM) *Gateway {
	return &Gateway{
		VM:          vm,
		FrozenUntil: s.Now.Add(vm.times.Boot),
		SpeedFactor: 1,
		taskTable:   newTaskTable(),
		Counters: &wire.Report{
			Address: vm.Launch.GatewayId + ":1", Grant: &wire.Grant{}, WaitTimes: &wire.WaitTimes{},
		},
		s:             s,
		controlLink:   s.Network.getLink(vm.Region.Name, profile.ControlRegion),
		leaseDeadline: vm.ProviderDeadline,
	}
}

// Terminate destroys the VM at once, without closing its connections.
func (g *Gateway) Terminate() {
	g.exit()
	g.s.Provider.terminateVM(g)
}

// Freeze suspends the process for duration. Peers resend what it holds once they notice its silence.
func (g *Gateway) Freeze(duration time.Duration) {
	if end := g.s.Now.Add(duration); end.After(g.FrozenUntil) {
		g.FrozenUntil = end
	}
	if duration > g.s.Conditions.DetectionTime {
		g.loseChunks()
	}
}

// IsBooting reports whether the process has yet to start.
func (g *Gateway) IsBooting() bool { return !g.hasExited && g.s.Now.Sub(g.startTime) < g.times.Boot }

// shutDown ends the process, and the VM after its stop time.
func (g *Gateway) shutDown() {
	g.exit()
	if g.endTime.IsZero() {
		g.endTime = g.s.Now.Add(min(g.times.Stop, g.ProviderDeadline.Sub(g.s.Now)))
	}
	if g.hasEnded(g.s.Now) {
		g.Terminate()
	}
}

func (g *Gateway) exit() {
	g.loseChunks()
	g.hasExited = true
	g.isActive = false
}

// computeHeldShare returns the part of inFlightCost that is still unacknowledged.
func (g *Gateway) computeHeldShare() float64 {
	if g.inFlightCost == 0 {
		return 0
	}
	return max(1-float64(g.s.Now.Sub(g.lastCarryTime))/float64(g.s.Conditions.InFlightTime), 0)
}

func (g *Gateway) loseChunks() {
	g.s.Network.getTransfer(g.Launch.JobId).resendCost += g.inFlightCost * g.computeHeldShare()
	g.inFlightCost = 0
}

func (g *Gateway) computeBalance() int64 { return g.Counters.Grant.Limit - g.Counters.Spent }

// GetLink returns the gateway's counters for its traffic to region.
func (g *Gateway) GetLink(region string) *wire.LinkReport {
	for _, link := range g.Counters.Links {
		if link.Region == region {
			return link
		}
	}
	link := &wire.LinkReport{Region: region}
	g.Counters.Links = append(g.Counters.Links, link)
	return link
}

// linkState is what a gateway knows of one outgoing link.
type linkState struct {
	counters *wire.LinkReport
	// transitionTime is when the link's reachability began to differ from the reported one, or zero.
	transitionTime time.Time
}

// getLinkState returns a pointer that is valid until the next call.
func (g *Gateway) getLinkState(l *link) *linkState {
	if missingCount := l.index + 1 - len(g.linkStates); missingCount > 0 {
		g.linkStates = append(g.linkStates, make([]linkState, missingCount)...)
	}
	state := &g.linkStates[l.index]
	if state.counters == nil {
		state.counters = g.GetLink(l.Dst)
	}
	return state
}

func (g *Gateway) recordSpend(link *wire.LinkReport, size units.Bytes, amount units.Money) {
	g.Counters.Spent += int64(amount)
	link.Spent += int64(amount)
	link.BilledBytes += int64(size)
	if g.lowBalance > 0 && g.computeBalance() < g.lowBalance {
		g.lowBalance = 0
		g.hasUnreportedChange = true
	}
}

// beginStep applies the directives that precede the step's chunks.
func (g *Gateway) beginStep() {
	g.isActive = !g.hasExited && !g.s.Now.Before(g.FrozenUntil)
	if !g.isActive {
		return
	}
	g.receiveDirectives()
	for _, task := range g.Tasks {
		task.missing.isValid = false // A test may have changed what the destinations hold.
	}
	// Until its first directive, a gateway cannot know whether the lease of its launch was extended.
	if g.Assignment != nil && !g.s.Now.Before(g.leaseDeadline) {
		g.shutDown()
		return
	}
	if g.Mode == wire.GatewayMode_GATEWAY_MODE_STOP {
		g.Counters.Final = true
		g.sendReportIfDue()
		if g.Launch.MayPassVm {
			g.exit()
			g.idleEnd = g.s.Now.Add(provision.IdleVMTimeout)
		} else {
			g.shutDown()
		}
		return
	}
	if g.Assignment != nil && g.s.Now.Sub(g.lastDirective) >= wire.MaxAutonomy &&
		g.Assignment.GetSpec().IsEndpointRegion(g.Region.Name) {
		g.isActive = false // It starts no store request.
		g.sendReportIfDue()
		return
	}
	g.startTasks()
}

func (g *Gateway) endStep() {
	if g.isActive {
		g.probeLinks()
		g.finishTasks()
		g.sendReportIfDue()
	}
}

func (g *Gateway) applyDirective(directive *wire.Directive) {
	if directive.Mode < g.Mode {
		g.s.Check(g.s.wasRolledBack, "gateway mode returned from %v to %v", g.Mode, directive.Mode)
	}
	g.Mode, g.autonomy, g.lastDirective = directive.Mode, directive.GetAutonomy(), g.s.Now
	g.leaseDeadline = time.Unix(0, directive.LeaseDeadlineUnixNanos)
	g.Assignment = cmp.Or(g.Assignment, directive.Assignment)
	if directive.Topology != nil {
		g.Topology = directive.Topology
		g.view = newTopologyView(g, g.Topology)
		g.Counters.TopologyEpoch = g.Topology.Epoch
	}
	previous := g.Counters.Grant
	if grant := directive.Grant; grant.GetSequence() > previous.Sequence {
		limit := max(grant.Limit, min(previous.Limit, g.Counters.Spent))
		g.Counters.Grant = &wire.Grant{Sequence: grant.Sequence, Limit: limit}
		g.Counters.Blocked = 0
		g.lowBalance = g.computeBalance() / 2
		g.hasUnreportedChange = g.hasUnreportedChange || grant.Limit < previous.Limit
	}
	g.results = slices.DeleteFunc(g.results, func(result *wire.TaskResult) bool {
		isSettled := slices.Contains(directive.SettledTaskIds, result.TaskId)
		if isSettled {
			delete(g.carriedResults, result)
		}
		return isSettled
	})
	g.splitLimits = directive.SplitLimits
	g.batches = slices.DeleteFunc(g.batches, func(batch *wire.ListBatch) bool {
		return batch.Sequence <= directive.CommittedBatchSequence
	})
	for _, task := range directive.Tasks {
		g.acceptTask(task)
	}
}

// probeLinks tests each link that has connections with a handshake.
func (g *Gateway) probeLinks() {
	if g.view == nil {
		return
	}
	for index := range g.view.probes {
		probe := &g.view.probes[index]
		isUnreachable := !probe.dialsOnDemand && !g.view.isAnswered(probe)
		if !isUnreachable && g.unsettledLinkCount == 0 {
			continue
		}
		state := g.getLinkState(probe.link)
		g.unsettledLinkCount -= state.countUnsettled()
		state.recordHandshake(isUnreachable, g.s)
		g.unsettledLinkCount += state.countUnsettled()
	}
}

// countUnsettled returns 1 if the link is reported as unreachable or is about to be, and otherwise 0.
func (state *linkState) countUnsettled() int {
	if state.counters.Unreachable || !state.transitionTime.IsZero() {
		return 1
	}
	return 0
}

func (state *linkState) recordHandshake(isUnreachable bool, s *Simulator) {
	if isUnreachable == state.counters.Unreachable {
		state.transitionTime = time.Time{}
		return
	}
	if state.transitionTime.IsZero() {
		state.transitionTime = s.Now
	}
	delay := s.Conditions.RecoveryTime
	if isUnreachable {
		delay = s.Conditions.DetectionTime
	}
	if s.Now.Sub(state.transitionTime) >= delay {
		state.counters.Unreachable = isUnreachable
	}
}
