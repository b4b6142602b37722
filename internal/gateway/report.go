package gateway

import (
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/internal/dataplane/codec"
	"github.com/hopcopy/hopcopy/internal/dataplane/meter"
	"github.com/hopcopy/hopcopy/internal/dataplane/overlay"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// minReportedLatency is the store latency from which a job's sequential requests take half a second.
const minReportedLatency = 12 * time.Millisecond

// buildReport returns the gateway's full state for the leader.
func (g *gateway) buildReport() *wire.Report {
	report := g.buildState()
	report.MeasuredCores = codec.GetMeasuredCores()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.roles != nil && g.roles.source != nil {
		g.roles.source.FillReport(report)
	}
	return report
}

// buildState returns a report without the source's request for segments, and has no side effect.
func (g *gateway) buildState() *wire.Report {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	stats := overlay.Stats{Idle: true}
	if g.roles != nil {
		stats = g.roles.node.Stats()
	}
	spend := g.meter.Snapshot()
	report := &wire.Report{
		Address:       g.config.AdvertiseAddress,
		Pid:           int32(os.Getpid()),
		Grant:         &wire.Grant{Sequence: spend.Grant.Sequence, Limit: int64(spend.Grant.Limit)},
		Spent:         int64(spend.Spent),
		Held:          int64(spend.Held),
		Blocked:       int64(spend.Blocked),
		RequestCount:  spend.RequestCount,
		RequestSpent:  int64(spend.RequestSpent),
		BufferedBytes: int64(stats.BufferedBytes),
		RoutedBytes:   int64(stats.RoutedBytes),
		ResentBytes:   int64(stats.ResentBytes),
		ResentCost:    int64(stats.ResentCost),
		Final:         g.isFinal,
		HasAssignment: g.roles != nil,
		TopologyEpoch: g.topology.GetEpoch(),
		UptimeNanos:   int64(spend.Uptime),
		ReceivedBytes: int64(stats.ReceivedBytes),
		WaitTimes: &wire.WaitTimes{
			LinkNanos:     int64(stats.WaitTimes.Link),
			CreditNanos:   int64(stats.WaitTimes.Credit),
			StoreNanos:    int64(stats.WaitTimes.Store),
			CpuNanos:      int64(stats.WaitTimes.CPU),
			MoneyNanos:    int64(stats.WaitTimes.Money),
			InFlightNanos: int64(stats.WaitTimes.InFlight),
		},
	}
	// A lease ends during an outage, which is no fault of the gateway.
	if cause := context.Cause(g.ctx); g.isFinal && !errors.Is(cause, context.Canceled) &&
		!errors.Is(cause, meter.ErrLeaseExpired) {
		report.ExitCause = strings.ToValidUTF8(cause.Error(), "")
	}
	if g.roles != nil {
		report.FailedRequestCount = g.roles.stores.failedRequestCount.Load()
		if latency := time.Duration(g.roles.stores.minLatencyNanos.Load()); latency >= minReportedLatency {
			report.StoreLatencyMillis = uint32(latency.Milliseconds())
		}
	}
	regions := slices.AppendSeq(slices.Collect(maps.Keys(spend.Links)), maps.Keys(stats.Links))
	slices.Sort(regions)
	for _, region := range slices.Compact(regions) {
		usage := spend.Links[region]
		link := stats.Links[region]
		report.Links = append(report.Links, &wire.LinkReport{
			Region: region, BilledBytes: int64(usage.Bytes), Spent: int64(usage.Spent),
			DeliveredBytes: int64(link.DeliveredBytes), NetworkLimitedNanos: int64(link.NetworkLimitedTime),
			HeaderBytes: int64(usage.HeaderBytes), RetransmittedBytes: int64(usage.RetransmittedBytes),
			WrittenBytes: int64(link.WrittenBytes), PendingBytes: int64(stats.PendingBytes[region]),
			Unreachable: link.Unreachable,
		})
	}
	report.StoreIdentities = g.identities.listUnconfirmed()
	report.EmptyDestinationMask = g.emptyDestinationMask.Load()
	report.FaultyRelayIds = stats.FaultyRelayIDs
	report.Samples = g.samples
	g.tasks.fillReport(report)
	report.Warnings = g.warnings.listWarnings()
	report.Idle = report.Idle && stats.Idle
	return report
}
