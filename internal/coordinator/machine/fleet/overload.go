package fleet

import (
	"time"

	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
)

// Overload makes many reports a little late before it makes one very late, and death makes none late.
// See journal/overload.md.
const (
	lateReportDecayTime = 30 * time.Second
	// minLateReportCount exceeds the one late report of a gateway that was frozen.
	minLateReportCount = 1.2
	// maxKeepaliveDuration after its last report, a gateway is more likely deadlocked than busy.
	maxKeepaliveDuration = 30 * time.Second
)

// ApplyKeepalive records that the gateway runs, although its report on the given stream is late.
func (g *Gateway) ApplyKeepalive(streamID uint64) {
	if streamID == g.Stream.id && g.fleet.clock.Since(g.lastReport) < maxKeepaliveDuration {
		g.recordMessage()
	}
}

// recordMessage also lets directives continue. A meter that pays for a message has paid for those that it has read.
func (g *Gateway) recordMessage() {
	g.lastMessage = g.fleet.clock.Now()
	g.fleet.lastMessage = g.lastMessage
	g.Stream.unansweredBytes = 0
}

// recordReportGap precedes the update of g.lastReport. It ignores a gap in which all gateways were silent.
func (f *Fleet) recordReportGap(g *Gateway) {
	if g.lastReport.After(f.partitionEnd) && f.clock.Since(g.lastReport) >= policy.ResponsiveInterval {
		f.lateReports.AddSample(f.clock.Now(), 1)
	}
}

// IsOverloaded reports whether several reports have recently been late, so that silence is weak evidence of death.
func (f *Fleet) IsOverloaded() bool {
	return f.lateReports.ComputeTotal(f.clock.Now()) >= minLateReportCount
}

func (f *Fleet) computeOverloadGrace() time.Duration {
	if !f.IsOverloaded() {
		return 0
	}
	return f.timers.OverloadGrace
}

// isPresumedDead reports whether the gateway has been silent for timeout, and for longer than overload explains.
// After a leader change or a freeze, all gateways reconnect at once, which overloads the coordinator itself.
func (g *Gateway) isPresumedDead(timeout time.Duration) bool {
	if !g.fleet.clock.HasListenedSince(g.lastMessage) {
		return g.isSilentFor(timeout + g.fleet.timers.OverloadGrace)
	}
	return g.isSilentFor(timeout + g.fleet.computeOverloadGrace())
}
