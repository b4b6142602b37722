package machine

import (
	"errors"
	"fmt"
	"time"

	"github.com/hopcopy/hopcopy/internal/provision"
)

const (
	// A relay region with maxLossCount failures, each within failureWindow of the previous one, is avoided.
	maxLossCount  = 3
	failureWindow = 10 * time.Second
	// regionLimitDuration is how long a region stays limited after failures or a lack of capacity.
	regionLimitDuration   = 30 * time.Second
	maxStartFailureCount  = 6
	startRetryInterval    = 100 * time.Millisecond
	capacityRetryInterval = 500 * time.Millisecond
	// shortageGracePeriod is how long a provider may refuse VMs that it has reported before plans avoid them.
	// It covers the stop of an orphan on a host that returns after a partition.
	shortageGracePeriod = 3 * time.Second
	// vmWaitTimeout bounds how long a job pays for some VMs while it waits for another.
	vmWaitTimeout = time.Minute
)

// regionHealth is a job's recent experience with renting VMs in one region.
type regionHealth struct {
	failureCount int
	// startFailureCount counts consecutive VMs that never reported.
	startFailureCount int
	lastFailure       time.Time
	lastCause         string
	nextStart         time.Time
	// shortageStart and lastShortage bound the latest run of starts that found no capacity.
	shortageStart, lastShortage time.Time
	// vmLimit applies to plans until limitExpiry.
	vmLimit     int
	limitExpiry time.Time
	// replacementCount counts the stragglers that were replaced.
	replacementCount int
	nextReplacement  time.Time
}

// recordShortage delays the next start, and returns how long starts have found no capacity.
func (h *regionHealth) recordShortage(now time.Time) time.Duration {
	if now.Sub(h.lastShortage) > shortageGracePeriod {
		h.shortageStart = now
	}
	h.lastShortage, h.nextStart = now, now.Add(capacityRetryInterval)
	return now.Sub(h.shortageStart)
}

func (j *job) getRegionHealth(region string) *regionHealth {
	if j.fleet.health[region] == nil {
		j.fleet.health[region] = &regionHealth{}
	}
	return j.fleet.health[region]
}

// HandleStartResult applies the result of Provisioner.StartGateway.
func (m *Machine) HandleStartResult(gatewayID string, err error) {
	g, exists := m.gatewaysByID[gatewayID]
	if !exists {
		return
	}
	j := g.job
	g.isStartPending, j.needsReconcile = false, true
	switch {
	case err == nil:
		g.confirmStart()
	case g.record.IsStartConfirmed:
	case errors.Is(err, provision.ErrNoCapacity) && g.record.Status == statusStarting:
		g.account.Cancel()
		g.remove()
		if duration := j.getRegionHealth(g.region).recordShortage(m.now); m.providerVMCounts != nil && duration < shortageGracePeriod {
			return
		}
		count := j.countRentedVMs(g.region)
		j.limitRegion(g.region, count, "the provider has no further VM in "+g.region)
		if count == 0 && j.isEndpoint(g.region) {
			j.waitForVM(g.region, "the provider has none")
		}
	default:
		g.declareLost("its start failed: " + err.Error())
	}
}

func (g *gateway) confirmStart() {
	if !g.record.IsStartConfirmed {
		g.record.IsStartConfirmed, g.startTime, g.isDirty = true, g.job.m.now, true
		g.account.AccrueVMTime(g.startTime)
	}
}

// HandleStopConfirmation records that the provider no longer bills a VM.
func (m *Machine) HandleStopConfirmation(gatewayID string) {
	g, exists := m.gatewaysByID[gatewayID]
	switch {
	case !exists || g.record.Status != statusReleasing:
	case g.record.IsStartConfirmed:
		g.closeAccount(m.now)
	default: // A delayed start request may still take effect.
		g.closeAccount(g.account.LeaseDeadline())
	}
}

// HandleProviderFailure records that Provisioner.ListGateways failed. No VM is started until it succeeds.
func (m *Machine) HandleProviderFailure(err error) { m.providerFailure = err }

// HandleCapacity limits plans and starts to the VMs that the provider has in each region.
func (m *Machine) HandleCapacity(vmCounts map[string]int) { m.providerVMCounts = vmCounts }

// getVMLimit returns the number of VMs that all jobs together can rent in a region.
func (m *Machine) getVMLimit(region string) int {
	if m.providerVMCounts == nil {
		return m.getRegion(region).MaxVMs
	}
	return min(m.getRegion(region).MaxVMs, m.providerVMCounts[region])
}

// HandleGatewayList applies the result of a Provisioner.ListGateways call that began at requestTime.
func (m *Machine) HandleGatewayList(requestTime time.Time, gatewayIDs []string) {
	isListed, orphanRetries := map[string]bool{}, map[string]time.Time{}
	for _, id := range gatewayIDs {
		isListed[id] = true
		if g, exists := m.gatewaysByID[id]; exists {
			g.confirmStart()
			continue
		}
		if orphanRetries[id] = m.orphanRetries[id]; !m.now.Before(orphanRetries[id]) {
			orphanRetries[id] = m.now.Add(stopTimeout)
			m.output.Stops = append(m.output.Stops, id)
			m.requireCommit() // To a deposed leader, its successor's gateways look like orphans.
		}
	}
	m.orphanRetries, m.providerFailure = orphanRetries, nil
	for id, g := range m.gatewaysByID {
		if !isListed[id] && !g.isStartPending && g.startTime.Before(requestTime) && g.exitTime.IsZero() {
			g.exitTime, g.job.needsReconcile = m.now, true
		}
	}
}

func (j *job) recordRegionFailure(region, cause string, isStartFailure bool) {
	health, now := j.getRegionHealth(region), j.m.now
	if now.Sub(health.lastFailure) < startRetryInterval {
		return // Simultaneous failures have one cause.
	}
	if now.Sub(health.lastFailure) > failureWindow {
		health.failureCount = 0
	}
	health.failureCount++
	health.lastFailure, health.lastCause = now, cause
	if isStartFailure {
		health.nextStart = now.Add(startRetryInterval << min(health.startFailureCount, maxStartFailureCount))
		health.startFailureCount++
	}
	if max(health.failureCount, health.startFailureCount) >= maxLossCount && (isStartFailure || !j.isEndpoint(region)) {
		survivorCount := j.countGateways(func(g *gateway) bool { return g.record.Status == statusActive })[region]
		if !isStartFailure {
			survivorCount--
		}
		if isStartFailure || survivorCount == 0 {
			j.limitRegion(region, survivorCount, "gateways keep failing in "+region)
		}
	}
}

func (j *job) limitRegion(region string, vmLimit int, cause string) {
	health := j.getRegionHealth(region)
	if health.vmLimit != vmLimit || !j.m.now.Before(health.limitExpiry) {
		j.invalidatePlan(cause)
	}
	health.vmLimit, health.limitExpiry = vmLimit, j.m.now.Add(regionLimitDuration)
}

// checkRegionHealth pauses the job if no gateway can be started in a region that it cannot do without.
func (j *job) checkRegionHealth(region string) {
	if health := j.getRegionHealth(region); health.startFailureCount >= maxStartFailureCount && j.isEndpoint(region) {
		j.pause(fmt.Sprintf("%d consecutive gateways failed to start in %s: %s", health.startFailureCount, region, health.lastCause))
	}
}

func (j *job) waitForVM(region, cause string) {
	reason := fmt.Sprintf("waiting for a VM in %s: %s", region, sanitizeText(cause))
	if j.fleet.waitReason == "" {
		j.fleet.waitStart = j.m.now
		j.addEvent("waiting", "%s", reason)
	}
	j.fleet.waitReason = reason
	if (len(j.gateways) > 0 || j.m.providerFailure != nil) && j.m.hasElapsed(j.fleet.waitStart, vmWaitTimeout) {
		j.pause("timed out " + reason)
	}
}
