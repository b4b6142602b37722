package fleet

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

const (
	// surplusDelay keeps gateways after a replan, until the chunks on the previous routes have passed.
	surplusDelay = 1500 * time.Millisecond
	// MinDrainDuration lets peers learn that a gateway is draining before its idleness counts.
	MinDrainDuration = 500 * time.Millisecond
	maxDrainDuration = time.Minute
	// slowDrainTimeout bounds a drain that delays the job, if resending what the gateway holds is affordable.
	slowDrainTimeout = time.Second
)

// TargetFleet is the fleet that a job should have.
type TargetFleet struct {
	Targets map[string]int
	// InUse holds the VMs that the routes in force need. They are kept even above the targets.
	InUse map[string]int
	// CountAvailable returns the VMs of a region that the job may hold.
	CountAvailable func(region string) int
	// DescribeShortage says why a region has none.
	DescribeShortage func(region string) string
	// IsAccountFull reports whether the account-wide quota of a region's provider has no free VM.
	IsAccountFull func(region string) bool
	// IsRelay reports whether a region has no endpoint of the job.
	IsRelay func(region string) bool
	// IsCopying is set if gateways may hold chunks, and must be drained before they stop.
	IsCopying bool
	// IsWaiting is set while the job waits for a link or a relay, so that a drain may not end by itself.
	IsWaiting bool
	// AffordableResendBytes is what a gateway may hold and still be stopped when its drain is slow.
	AffordableResendBytes units.Bytes
}

// LaunchRequests are the VMs that a job should rent now.
type LaunchRequests struct {
	// First holds the target regions without any gateway. Further is ordered to fill all regions evenly.
	First, Further []string
	// WaitReason says why the job cannot get any VM in WaitRegion. Both are empty if there is no such region.
	WaitRegion, WaitReason string
}

// Scaler moves a fleet toward a target fleet.
type Scaler struct {
	fleet *Fleet
	// surplusSince holds since when each region has had more gateways than it needs.
	surplusSince map[string]time.Time
}

// NewScaler returns the scaler of f.
func NewScaler(f *Fleet) *Scaler { return &Scaler{fleet: f} }

// ReplaceStraggler drains a slow gateway, unless one was just replaced in its region. It reports whether it did.
func (s *Scaler) ReplaceStraggler(g *Gateway) bool {
	if !g.IsActive() || !s.fleet.Regions.allowReplacement(g.Region) {
		return false
	}
	g.isStraggler = true
	g.Drain()
	return true
}

// Reconcile retires the gateways that targetFleet does not need, and returns those that it lacks.
func (s *Scaler) Reconcile(targetFleet TargetFleet) (launchRequests LaunchRequests) {
	s.retireExpiring(targetFleet)
	detectIsolatedRelays(s.fleet, targetFleet)
	targetFleet.Targets = s.fleet.Regions.addProbes(targetFleet)
	serving := s.fleet.CountByRegion((*Gateway).IsServing)
	s.releaseUnusable(targetFleet, serving)
	s.retireSurplus(targetFleet, serving)
	if maps.Equal(serving, targetFleet.Targets) && !s.fleet.Contains((*Gateway).IsBooting) {
		return launchRequests
	}
	// No VM is rented while a target region has none, because it would be idle.
	regions := slices.Sorted(maps.Keys(targetFleet.Targets))
	counts := map[string]int{}
	for _, region := range regions {
		counts[region] = min(targetFleet.Targets[region], targetFleet.CountAvailable(region))
		if counts[region] == 0 && serving[region] == 0 {
			return LaunchRequests{WaitRegion: region, WaitReason: DescribeWait(region, targetFleet.DescribeShortage(region))}
		}
	}
	startable := map[string]int{}
	for _, region := range regions {
		startable[region] = min(counts[region]-serving[region], s.countStartable(targetFleet, region))
		if cause := s.describeFailure(region); cause != "" {
			launchRequests.WaitRegion, launchRequests.WaitReason = region, DescribeWait(region, cause)
		}
		if serving[region] == 0 && startable[region] > 0 {
			launchRequests.First = append(launchRequests.First, region)
			serving[region]++
			startable[region]--
		}
	}
	for {
		best := ""
		for _, region := range regions {
			if startable[region] > 0 && (best == "" || serving[region]*counts[best] < serving[best]*counts[region]) {
				best = region
			}
		}
		if best == "" {
			return launchRequests
		}
		launchRequests.Further = append(launchRequests.Further, best)
		serving[best]++
		startable[best]--
	}
}

// describeFailure says why region has no active gateway, or is empty if it has one or may soon have one.
func (s *Scaler) describeFailure(region string) string {
	f := s.fleet
	health := f.Regions.getHealth(region)
	if f.FindActive(region) != nil || health.isIsolated {
		return ""
	}
	cause := f.Regions.describeFailure(region)
	// Only a boot that the job has measured tells a region that is down from one that is slower than its profile.
	if cause == "" && health.hasBooted && (health.startFailureCount > 0 ||
		f.Contains(func(g *Gateway) bool { return g.Region == region && g.state == Overdue })) {
		return "its new gateways do not report"
	}
	return cause
}

// DescribeWait returns the reason of a job that lacks a VM.
func DescribeWait(region, cause string) string {
	return fmt.Sprintf("waiting for a VM in %s: %s", region, cause)
}

func (s *Scaler) countStartable(targetFleet TargetFleet, region string) int {
	f := s.fleet
	health := f.Regions.getHealth(region)
	count := targetFleet.CountAvailable(region) - f.CountRented(region)
	switch {
	case f.clock.Now().Before(health.nextStart):
		return 0
	case health.startFailureCount > 1:
		// Each failed start forfeits a lease, so a failing region is probed with one VM at a time.
		return min(count, 1-f.CountByRegion(func(g *Gateway) bool { return g.state == Booting })[region])
	default:
		return count
	}
}

// retireExpiring stops each gateway before the provider terminates its VM.
func (s *Scaler) retireExpiring(targetFleet TargetFleet) {
	f := s.fleet
	for _, g := range f.gateways {
		if !g.Account.IsLeaseFinal() {
			continue
		}
		lease := g.Account.ComputeLeaseDuration()
		remaining := g.Account.LeaseDeadline().Sub(f.clock.Now())
		if g.IsActive() && remaining < FinalReportTimeout+min(maxDrainDuration, lease/4) {
			f.owner.AddEvent("lease_ending", "replacing gateway %s in %s before its termination time", g.ID, g.Region)
			f.longestExpiredLease = max(f.longestExpiredLease, lease)
			g.Drain()
			if !targetFleet.IsCopying {
				g.Stop()
			}
		}
		if g.state == Draining && remaining < FinalReportTimeout {
			g.Stop()
		}
	}
}

// releaseUnusable stops drained gateways, and gives up silent ones that were replaced or whose quota is needed.
func (s *Scaler) releaseUnusable(targetFleet TargetFleet, serving map[string]int) {
	f := s.fleet
	for _, g := range f.gateways {
		switch {
		case g.state == Draining && isDrainOver(g, targetFleet):
			g.Stop()
		case g.state == Overdue || g.state == Suspected && !g.IsServing():
			target := targetFleet.Targets[g.Region]
			isReplaced := f.CountByRegion((*Gateway).IsActive)[g.Region] >= target
			needsQuota := serving[g.Region] < target &&
				(f.CountRented(g.Region) >= targetFleet.CountAvailable(g.Region) || targetFleet.IsAccountFull(g.Region))
			if isReplaced || needsQuota && (g.state == Overdue || g.isPresumedDead(f.timers.QuotaRelease)) {
				g.DeclareLost(describeSilence(g))
			}
		}
	}
}

func isDrainOver(g *Gateway, targetFleet TargetFleet) bool {
	f := g.fleet
	if len(g.Record.Tasks) == 0 && g.Record.Counters.Idle && g.lastReport.Sub(g.stateTime) >= MinDrainDuration {
		return true
	}
	// A straggler occupies its replacement's VM. Any other gateway delays nothing until the job ends.
	delaysJob := g.isStraggler || targetFleet.IsWaiting || f.timers.Remaining < 2*surplusDelay
	if delaysJob && units.Bytes(g.Record.Counters.BufferedBytes) <= targetFleet.AffordableResendBytes {
		return f.clock.HasElapsed(g.stateTime, slowDrainTimeout)
	}
	return f.clock.HasElapsed(g.stateTime, maxDrainDuration)
}

// retireSurplus stops the booting gateways above the targets, and then retires the newest of the others.
func (s *Scaler) retireSurplus(targetFleet TargetFleet, serving map[string]int) {
	f := s.fleet
	for _, g := range slices.Backward(f.gateways) {
		if g.state == Booting && serving[g.Region] > targetFleet.Targets[g.Region] {
			g.Stop()
			serving[g.Region]--
		}
	}
	var surplusSince map[string]time.Time
	for _, g := range slices.Backward(f.gateways) {
		if !g.IsActive() || serving[g.Region] <= max(targetFleet.Targets[g.Region], targetFleet.InUse[g.Region]) {
			continue
		}
		since, isKnown := s.surplusSince[g.Region]
		if !isKnown {
			since = f.clock.Now()
		}
		if surplusSince == nil {
			surplusSince = map[string]time.Time{}
		}
		surplusSince[g.Region] = since
		if !targetFleet.IsCopying {
			g.Stop()
		} else if f.clock.Since(since) >= surplusDelay {
			g.Drain()
		}
		serving[g.Region]--
	}
	s.surplusSince = surplusSince
}
