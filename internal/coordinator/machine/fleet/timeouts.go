package fleet

import (
	"fmt"
	"time"

	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
)

// FinalReportTimeout is how long a gateway may take to stop.
const FinalReportTimeout = 3 * time.Second

// ApplyTimeouts suspects silent gateways, and gives up those that are dead or that nothing would wait for.
func ApplyTimeouts(f *Fleet) {
	// If all gateways are silent, the coordinator is the more likely to be cut off.
	silence := f.ComputeSilence()
	if silence >= policy.ResponsiveInterval && silence < max(f.timers.FleetChangeDelay, f.Autonomy) {
		f.partitionEnd = f.clock.Now()
	}
	suspicionTimeout := f.timers.Suspicion + min(f.computeOverloadGrace(), f.timers.Suspicion)
	for _, g := range f.gateways {
		switch cause := findLossCause(g); {
		case cause != "" && g.HasPendingLaunch():
			g.Stop() // No VM has failed, and the account is refunded.
		case cause != "":
			g.DeclareLost(cause)
		case g.state == Active && g.isSilentFor(suspicionTimeout):
			f.owner.AddEvent("gateway_suspected", "gateway %s in %s is silent", g.ID, g.Region)
			g.become(Suspected)
		case g.state == Booting && f.clock.HasElapsed(g.stateTime, chooseBootTimeout(g)):
			g.become(Overdue)
		}
	}
}

// chooseBootTimeout is short for a VM that a successor has inherited, because its join token was lost.
func chooseBootTimeout(g *Gateway) time.Duration {
	if g.isUnverified && g.fleet.HasExactRecords {
		return g.fleet.timers.Replacement
	}
	return g.fleet.Regions.computeBootTimeout(g.Region)
}

func findLossCause(g *Gateway) string {
	f := g.fleet
	switch {
	case g.state == Releasing:
	case !f.clock.Now().Before(g.Account.LeaseDeadline()):
		return "its lease ended"
	case f.Provider.hasExited(g):
		return "its VM is no longer running"
	case g.state == Overdue &&
		f.clock.HasElapsed(g.stateTime, (policy.MaxBootTimeouts-1)*f.Regions.computeBootTimeout(g.Region)):
		return describeSilence(g)
	case g.state == Stopping && f.clock.HasElapsed(g.stateTime, FinalReportTimeout+f.computeOverloadGrace()):
		return fmt.Sprintf("no final report within %v", g.Age().Truncate(time.Second))
	case g.state == Draining && g.isPresumedDead(f.timers.Replacement):
		return describeSilence(g)
	}
	return ""
}

func describeSilence(g *Gateway) string {
	clock := g.fleet.clock
	if g.IsBooting() {
		return fmt.Sprintf("no report within %v of its start", clock.Since(g.vm.startTime).Round(time.Second))
	}
	if g.lastReport.IsZero() {
		return "no report since the leader changed"
	}
	return fmt.Sprintf("no report for %v", clock.Since(g.lastReport).Round(time.Second))
}

// ReleaseSuspects gives up the suspected gateways that have been silent for too long and match isAwaited.
func ReleaseSuspects(f *Fleet, isAwaited func(*Gateway) bool) {
	for _, g := range f.gateways {
		if g.state == Suspected && !g.IsServing() && isAwaited(g) {
			g.DeclareLost(describeSilence(g))
		}
	}
}
