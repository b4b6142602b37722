package simulation

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	reportInterval = 400 * time.Millisecond
	// The billed size of a report, and of a directive's framing.
	reportBytes           = 300
	directiveFramingBytes = 100
)

type queuedDirective struct {
	message     *wire.Directive
	size        units.Bytes
	arrivalTime time.Time
}

// controlStream is a gateway's connection to the leader. Messages arrive in order.
type controlStream struct {
	topologies wire.TopologyDecoder
	StreamID   uint64

	// leader is nil while the gateway has no stream.
	leader                  *machine.Machine
	oneWayDelay             time.Duration
	directives              []queuedDirective
	lastReport, lastArrival time.Time
	hasUnreportedChange     bool
	carriedResults          map[*wire.TaskResult]bool
	// carriedLinks is indexed like Counters.Links.
	carriedLinks []*wire.LinkReport
}

func (g *Gateway) isConnected() bool {
	g.controlLink.updateFault()
	return g.s.Machine != nil && !g.controlLink.isCut && !g.s.Now.Before(g.PartitionedUntil) &&
		!g.s.Now.Before(g.s.PartitionedUntil)
}

// splitRoundTrip returns the mean delays of a report and of a directive.
func (g *Gateway) splitRoundTrip() (reportDelay, directiveDelay time.Duration) {
	if g.s.Conditions.DelaysOnlyDirectives {
		return 0, 2 * g.oneWayDelay
	}
	return g.oneWayDelay, g.oneWayDelay
}

// enqueueDirective bills a directive whether or not the gateway ever reads it.
func (g *Gateway) enqueueDirective(directive *wire.Directive) {
	size := units.Bytes(proto.Size(directive) + directiveFramingBytes)
	g.invoice.Control += units.USDPerGB(g.Launch.ControlReceiveUsdPerGb).ComputeCost(size)
	g.s.Load.DirectiveBytes += size
	_, directiveDelay := g.splitRoundTrip()
	delay := g.s.roundToSteps(g.s.Conditions.CommitTime + directiveDelay)
	g.directives = append(g.directives, queuedDirective{directive, size, g.s.Now.Add(delay)})
}

func (g *Gateway) receiveDirectives() {
	if !g.isConnected() || g.leader != g.s.Machine {
		g.leader = nil
		g.directives = nil
	}
	for len(g.directives) > 0 && g.directives[0].arrivalTime.Before(g.s.Now) {
		next := g.directives[0]
		g.directives = slices.Delete(g.directives, 0, 1)
		cost := units.USDPerGB(g.Launch.ControlReceiveUsdPerGb).ComputeCost(next.size)
		g.recordSpend(g.getLinkState(g.controlLink).counters, next.size, cost)
		err := g.topologies.ExpandDelta(next.message)
		g.s.Check(err == nil, "%v", err)
		g.applyDirective(next.message)
	}
}

func (g *Gateway) openStream() {
	g.s.lastStreamID++
	delete(g.s.Provider.gatewaysByStream, g.StreamID)
	g.s.Provider.gatewaysByStream[g.s.lastStreamID] = g
	link, _ := g.s.Profile.LookupLink(g.s.Conditions.CoordinatorRegion, g.Region.Name)
	g.controlStream = controlStream{
		StreamID: g.s.lastStreamID, leader: g.s.Machine, oneWayDelay: link.RTT / 2,
		lastArrival:    g.s.Now.Add(2 * link.RTT), // The TCP and TLS handshakes.
		carriedResults: map[*wire.TaskResult]bool{},
	}
}

func (g *Gateway) sendReportIfDue() {
	s := g.s
	cost := units.USDPerGB(g.Launch.ControlSendUsdPerGb).ComputeCost(reportBytes)
	isDue := g.hasUnreportedChange || g.leader == nil || g.Counters.Final || s.Now.Sub(g.lastReport) >= reportInterval
	if !isDue || !g.isConnected() || int64(cost) > g.computeBalance()+g.Launch.ControlAllowance {
		return
	}
	g.invoice.Control += cost
	g.recordSpend(g.getLinkState(g.controlLink).counters, reportBytes, cost)
	report := &wire.Report{IsKeepalive: true}
	if g.leader == nil {
		g.openStream()
		report = g.buildReport()
	} else if g.Counters.Final || !s.Now.Before(g.BusyUntil) {
		report = g.buildReport()
	}
	streamID := g.StreamID
	reportDelay, _ := g.splitRoundTrip()
	delay := max(s.roundToSteps(reportDelay), g.lastArrival.Sub(s.Now))
	g.lastReport = s.Now
	g.lastArrival = s.Now.Add(delay)
	g.hasUnreportedChange = false
	s.DeliverEvent(delay, func(m *machine.Machine) {
		if !m.HandleReport(g.Launch.GatewayId, streamID, report) {
			m.HandleStreamEnd(g.Launch.GatewayId, streamID)
			g.PartitionedUntil = s.Now.Add(reportInterval)
		}
	})
}

// copyMessage returns a shallow copy. proto.Clone would take a tenth of the time of a large job.
func copyMessage[M any](message *M) *M { return new(*message) }

// takeChangedLinks returns copies of the links that the stream has not carried.
func (g *Gateway) takeChangedLinks() []*wire.LinkReport {
	changed := make([]*wire.LinkReport, 0, len(g.Counters.Links))
	for index, link := range g.Counters.Links {
		if index == len(g.carriedLinks) {
			g.carriedLinks = append(g.carriedLinks, nil)
		}
		if carried := g.carriedLinks[index]; carried == nil || carried.Spent != link.Spent ||
			carried.BilledBytes != link.BilledBytes || carried.Unreachable != link.Unreachable ||
			carried.NetworkLimitedNanos != link.NetworkLimitedNanos {
			g.carriedLinks[index] = copyMessage(link)
			changed = append(changed, g.carriedLinks[index])
		}
	}
	return changed
}

func (g *Gateway) buildReport() *wire.Report {
	g.Counters.SegmentBytesLimit, g.Counters.SegmentCountLimit = g.computeSegmentLimits()
	report := copyMessage(g.Counters)
	report.WaitTimes = copyMessage(report.WaitTimes)
	report.Links = g.takeChangedLinks()
	report.HasAssignment = g.Assignment != nil
	report.UptimeNanos = int64(g.s.Now.Sub(g.startTime) - g.times.Boot)
	report.Idle = len(g.Tasks) == 0 && g.computeHeldShare() == 0
	report.BufferedBytes = int64(float64(report.BufferedBytes) * g.computeHeldShare())
	report.ListBatches = slices.Clone(g.batches)
	for _, result := range g.results {
		if !g.carriedResults[result] {
			g.carriedResults[result] = true
			report.Results = append(report.Results, result)
		}
	}
	g.addTaskProgress(report)
	return report
}
