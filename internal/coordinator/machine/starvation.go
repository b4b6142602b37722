package machine

import (
	"fmt"
	"time"
)

// starvationTimeout gives recalls time to free money before the job pauses.
const starvationTimeout = 1500 * time.Millisecond

// checkStarvation ends the job's activity once the cap has blocked it for starvationTimeout.
func (j *job) checkStarvation() {
	funds := &j.funds
	// A recall or a small grant unblocks a gateway for a moment without ending the starvation.
	hasRecovered := !funds.isStarved && (j.lastProgress.After(funds.starvedSince) || j.m.now.Sub(funds.lastStarved) >= responsiveInterval)
	if hasRecovered || j.m.isSuspended || !j.isWorking() && j.record.Phase != phaseFinish || j.ledger.Unverified() > 0 {
		funds.starvedSince = time.Time{}
		return
	}
	if !funds.isStarved {
		return
	}
	if funds.lastStarved = j.m.now; funds.starvedSince.IsZero() {
		funds.starvedSince = j.m.now
	}
	if len(j.gateways) > 0 && !j.m.hasElapsed(funds.starvedSince, starvationTimeout) {
		return
	}
	switch {
	case !j.record.IsAdmitted:
		j.refuseListing()
	case j.record.Phase == phaseCopy && j.planning.vmsPerRegion != 1 && len(j.gateways) > len(j.listEndpointRegions()):
		j.planning.vmsPerRegion = 1
		j.addEvent("replanned", "releasing all gateways to free their prepaid leases")
		j.end(stateRunning, "")
	default:
		j.pause(fmt.Sprintf("the cap of %v is exhausted", j.getCap()))
		j.record.RequiredFunds += int64(j.computeBudget())
	}
}

// refuseListing refuses a job whose cap does not cover its listing. The size of the source is not known,
// so the required funds cover direct transfers of what has been listed, and as much listing again.
func (j *job) refuseListing() {
	transferCost := scaleMoney(j.computeMaxRemainingCost(), requiredFundsMargin)
	j.record.Job.RequiredCostNanodollars = int64(transferCost + 2*(j.ledger.Settled()+j.computeMinimumFunds()))
	j.record.Job.IsRequiredCostPartial = true
	j.end(stateRefused, fmt.Sprintf("the cap of %v does not cover listing the source, so the full cost is not known", j.getCap()))
}
