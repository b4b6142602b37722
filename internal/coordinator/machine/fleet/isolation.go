package fleet

import (
	"maps"
	"slices"

	"github.com/hopcopy/hopcopy/internal/wire"
)

// minIsolatedCount gateways that fail alike have a common cause. One is just replaced.
const minIsolatedCount = 2

// detectIsolatedRelays gives up each relay region whose gateways and their replacements are all silent, while those of
// other regions report. Plans then have no VM there until a probe reports.
func detectIsolatedRelays(f *Fleet, targetFleet TargetFleet) {
	isUnreachable := func(g *Gateway) bool { return g.state == Overdue || g.state == Suspected }
	isExpired := func(g *Gateway) bool {
		return g.state == Overdue || g.state == Suspected && g.isPresumedDead(f.timers.QuotaRelease)
	}
	if !targetFleet.IsCopying || !f.Contains(isExpired) || !f.Contains((*Gateway).IsResponsive) {
		return
	}
	unreachableCounts := f.CountByRegion(isUnreachable)
	expiredCounts := f.CountByRegion(isExpired)
	peerCounts := f.CountByRegion(func(g *Gateway) bool { return g.IsPeer() && !isUnreachable(g) })
	for _, g := range f.gateways {
		health := f.Regions.getHealth(g.Region)
		// An overdue VM whose quota is needed is lost at once, so it may never be overdue together with another.
		if unreachableCounts[g.Region]+health.startFailureCount < minIsolatedCount || expiredCounts[g.Region] == 0 ||
			peerCounts[g.Region] > 0 || !targetFleet.IsRelay(g.Region) || !health.hasBooted {
			continue
		}
		if !health.isIsolated {
			health.isIsolated = true
			f.owner.AddEvent("region_isolated", "no gateway in %s reports; the job leaves that region", g.Region)
		}
		if isUnreachable(g) {
			g.DeclareLost(describeSilence(g))
		}
	}
}

// addProbes returns the targets of targetFleet with one VM in each isolated region, whose first report ends the
// isolation.
func (r *Regions) addProbes(targetFleet TargetFleet) map[string]int {
	targets := targetFleet.Targets
	for region, health := range r.byName {
		if health.isIsolated && targetFleet.IsCopying && targetFleet.CountAvailable(region) > 0 {
			targets = maps.Clone(targets)
			targets[region] = 1
		}
	}
	return targets
}

// ExportIsolation stores what a new leader cannot learn from a region that is cut off.
func (r *Regions) ExportIsolation(record *wire.ControlRecord) {
	for _, region := range slices.Sorted(maps.Keys(r.byName)) {
		if r.byName[region].hasBooted {
			record.BootedRegions = append(record.BootedRegions, region)
		}
		if r.byName[region].isIsolated {
			record.IsolatedRegions = append(record.IsolatedRegions, region)
		}
	}
}

// ImportIsolation restores the result of ExportIsolation.
func (r *Regions) ImportIsolation(record *wire.ControlRecord) {
	for _, region := range record.BootedRegions {
		health := r.getHealth(region)
		health.hasBooted, health.isIsolated = true, slices.Contains(record.IsolatedRegions, region)
	}
}

// recordReport ends the isolation of region. A stored isolation may be older than the boot of the sender.
func (r *Regions) recordReport(region string) {
	health := r.getHealth(region)
	health.hasBooted, health.isIsolated = true, false
}

// ListSilentRegions returns the regions that have several suspected gateways and no other peer.
func (f *Fleet) ListSilentRegions() (regions []string) {
	peerCounts := f.CountByRegion((*Gateway).IsPeer)
	for region, count := range f.CountByRegion(func(g *Gateway) bool { return g.state == Suspected }) {
		if count >= minIsolatedCount && count == peerCounts[region] {
			regions = append(regions, region)
		}
	}
	return regions
}
