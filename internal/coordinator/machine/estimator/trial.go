package estimator

import (
	"math"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// Senders confirm whole chunks, often together. A rate of a trial is therefore the mean of at least
// minTrialWindowCount windows, and of as many more, up to maxTrialWindowCount, as minTrialChunkCount per sender take.
const (
	minTrialWindowCount = 3
	maxTrialWindowCount = 30
	minTrialChunkCount  = 4
	// minTrialVMRatio times the initial VMs are enough to reach significantGain if the receivers are the limit.
	minTrialVMRatio = 1.5
)

type trialOutcome int

const (
	trialPending trialOutcome = iota
	// trialObsolete means that the rate has risen for another reason than further receivers.
	trialObsolete
	trialFoundSlowVMs
	trialFoundSlowLinks
)

// ingressTrial tells a slow receiver from slow links, which look alike, by adding receivers.
type ingressTrial struct {
	// links are those that were slow. Other links and further senders raise the rate whatever its limit is.
	links []profile.LinkKey
	// initialRate is zero until it is measured. The trial then needs trialVMCount VMs, until deadline at most.
	initialRate, initialSenderRate units.Gbps
	initialVMCount, trialVMCount   int
	deadline                       time.Time
	outcome                        trialOutcome
	// The sums cover the windowCount windows since the last mean, all of which had vmCount VMs.
	rateSum, senderRateSum units.Gbps
	windowCount, vmCount   int
}

// trialEvidence is one window of all links to a destination.
type trialEvidence struct {
	// profileRate is that of one receiver. senderRate sums the rates per sender of the trial's links.
	rate, profileRate, senderRate units.Gbps
	vmCount, senderCount          int
}

func (t *ingressTrial) needsVMs() bool { return t.outcome == trialPending && t.initialRate > 0 }

func (t *ingressTrial) applyWindow(o *Observation, e trialEvidence) {
	if e.vmCount != t.vmCount {
		t.rateSum, t.senderRateSum, t.windowCount, t.vmCount = 0, 0, 0, e.vmCount
	}
	t.rateSum += e.rate
	t.senderRateSum += e.senderRate
	t.windowCount++
	hasEnoughChunks := t.rateSum.BytesIn(WindowDuration) >= minTrialChunkCount*units.Bytes(e.senderCount)*o.ChunkBytes
	if t.windowCount < minTrialWindowCount || t.windowCount < maxTrialWindowCount && !hasEnoughChunks {
		return
	}
	rate, senderRate := t.rateSum/units.Gbps(t.windowCount), t.senderRateSum/units.Gbps(t.windowCount)
	switch {
	case t.initialRate == 0 && rate == 0:
		t.outcome = trialObsolete
	case t.initialRate == 0:
		t.initialRate, t.initialSenderRate, t.initialVMCount = rate, senderRate, e.vmCount
		expectedRate := e.profileRate * units.Gbps(e.vmCount)
		t.trialVMCount = int(min(math.Ceil(float64(e.vmCount)*float64(expectedRate/rate)), math.MaxInt32))
		t.deadline = o.Now.Add(o.Timers.FleetChangeDelay + o.Timers.Handshake + time.Duration(t.windowCount)*WindowDuration)
	case rate > significantGain*t.initialRate && e.vmCount > t.initialVMCount &&
		senderRate > significantGain*t.initialSenderRate:
		t.outcome = trialFoundSlowVMs
	case rate > significantGain*t.initialRate:
		t.outcome = trialObsolete
	// At the deadline, the region has no further VM, or the job cannot afford one.
	case float64(e.vmCount) >= minTrialVMRatio*float64(t.initialVMCount) || o.Now.After(t.deadline):
		t.outcome = trialFoundSlowLinks
	}
	t.rateSum, t.senderRateSum, t.windowCount = 0, 0, 0
}

// advanceTrials starts a trial at each destination whose links are all persistently slow, and evaluates it.
func (e *Estimator) advanceTrials(
	o *Observation,
	w *timeWindow,
	ports map[Port]portCounters,
	changes *EstimateChanges,
) {
	isHealthy := func(key profile.LinkKey) bool {
		return !e.links[key].isPersistentlySlow(o.Now, o.Timers.FleetChangeDelay)
	}
	for _, region := range e.endpoints.regions[1:] {
		id := Port{Region: region, IsIngress: true}
		p := e.getPort(id)
		links := ports[id].links
		evidence := trialEvidence{rate: ports[id].rate, profileRate: p.prior, vmCount: w.regions[region].vmCount}
		for _, key := range links {
			evidence.senderCount += w.regions[key.Src].vmCount
		}
		isSlow := p.hasOutage(o.Now, o.Timers.FleetChangeDelay/unprovenDivisor) || !slices.ContainsFunc(links, isHealthy)
		if e.trials[region] == nil && evidence.vmCount > 0 && evidence.rate > 0 && isSlow {
			e.trials[region] = &ingressTrial{links: links}
		}
		trial := e.trials[region]
		if trial == nil || trial.outcome != trialPending || w.regions[region].isUnsettled {
			continue
		}
		for _, key := range trial.links {
			evidence.senderRate += w.links[key].rate / units.Gbps(max(w.regions[key.Src].vmCount, 1))
		}
		trial.applyWindow(o, evidence)
		switch {
		case trial.outcome == trialObsolete, trial.initialRate == 0 && !isSlow:
			delete(e.trials, region)
		case trial.outcome == trialFoundSlowVMs:
			e.attributeToReceivers(id, trial.initialRate/units.Gbps(trial.initialVMCount))
			changes.addEvent("vm_slow", "each VM in %s receives only %v", region, p.rate)
		}
	}
}

// attributeToReceivers limits the port to rate, and forgets the slowdowns of the links to it.
func (e *Estimator) attributeToReceivers(id Port, rate units.Gbps) {
	p := e.getPort(id)
	p.outageStart = time.Time{}
	p.recordLimit(rate)
	for key, l := range e.links {
		if key.Dst == id.Region {
			*l = link{capacity: newCapacity(l.bestRate, initialHeadroom), maxPlannedRate: l.maxPlannedRate}
		}
	}
}
