package machine

import (
	"fmt"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/coordinator/ledger"
	"github.com/hopcopy/hopcopy/internal/quote"
	"github.com/hopcopy/hopcopy/internal/units"
)

const (
	// A lease is renewed when 1/leaseRenewalDivisor of it has passed, so minLeaseDuration outlasts
	// a leader change of 6 s.
	minLeaseDuration     = 7 * time.Second
	defaultLeaseDuration = quote.DefaultLease
	maxLeaseDuration     = 30 * time.Second
	leaseRenewalDivisor  = 8
	// A job whose surplus pays for less VM time than tightSurplusDuration gets the shortest leases,
	// which end between minFinalLeaseMargin and finalLeaseMargin after its projected end.
	tightSurplusDuration = 12 * time.Second
	minFinalLeaseMargin  = time.Second
	finalLeaseMargin     = quote.FinalLeaseMargin
	// finalLeaseSurplusShare is the part of the surplus that leases beyond the job's end may tie up.
	finalLeaseSurplusShare = 2.0 / 3
	// leaseSlackShare is the part of the slack that leases above the default may tie up.
	leaseSlackShare = 1.0 / 32
	// renewalReserveDuration is the VM time that grants leave free for the next lease renewals.
	renewalReserveDuration = time.Second
	// cleanupRequestCount is the number of store requests that are kept back for each FinishTask.
	cleanupRequestCount = 32
	// starvationTimeout gives recalls time to free money before the job pauses.
	starvationTimeout = 1500 * time.Millisecond
	// requiredFundsMargin is applied to a projected cost to obtain an amount that suffices.
	requiredFundsMargin = 1.1
)

// fundsState holds figures that refreshFunds derives from the ledger and the plan.
type fundsState struct {
	// remainder counts the chunks in flight as paid for, so it is a lower bound.
	remainder
	// queuedCost estimates the part of the chunks in flight that is not paid for yet.
	queuedCost units.Money
	// vmRate is the price of all rented VMs.
	vmRate spendRate
	// deposits is prepaid lease time and allowances, which are refunded only when gateways stop.
	deposits units.Money
	// slack is what the job can lose and still finish on the cheapest plan, and planSlack on the plan in force.
	slack, planSlack units.Money
	// reservedAmount is the part of the cap that grants and new gateways must leave free.
	reservedAmount units.Money
	// deferredAmount is what waits for a higher mark.
	deferredAmount units.Money
	// isStarved is set when the cap denies something that the job cannot continue without.
	isStarved bool
	// starvedSince and lastStarved bound the present period of starvation.
	starvedSince, lastStarved time.Time
}

func (j *job) refreshFunds() {
	funds := &j.funds
	*funds = fundsState{starvedSince: funds.starvedSince, lastStarved: funds.lastStarved}
	var sentBytes int64
	for _, g := range j.gateways {
		sentBytes += g.openPayloadBytes
		funds.vmRate += spendRate(j.m.getRegion(g.region).VMPrice.ComputeCost(time.Second))
		funds.deposits += g.account.ComputeDeposit()
	}
	funds.remainder = j.computeRemainder(sentBytes)
	funds.queuedCost = j.estimateQueuedCost()
	available := j.computeBudget() - funds.deposits
	funds.slack, funds.planSlack = max(available-funds.cheapestRemainingCost, 0), max(available-funds.remainingCost-funds.queuedCost, 0)
	if j.isWorking() {
		funds.reservedAmount = funds.vmRate.computeCost(renewalReserveDuration)
	}
	if j.record.Phase == phaseCopy {
		funds.reservedAmount = min(funds.reservedAmount, funds.vmRate.computeCost(j.estimateRemainingTime()))
	}
	if j.record.IsAdmitted && j.record.Phase != phaseFinish && len(j.gateways) > 0 {
		cleanupCost := max(j.computeCleanupCost()-funds.deposits, 0)
		if j.canAfford(funds.remainingCost) {
			cleanupCost = min(cleanupCost, funds.planSlack/2) // A job that can finish does not pause to save for a cancel.
		}
		funds.reservedAmount += cleanupCost
	}
	j.applyLimit()
}

// computeBudget returns the unspent part of the cap.
func (j *job) computeBudget() units.Money { return j.getCap() - j.ledger.Settled() }

func (j *job) estimateTotalCost() units.Money { return j.ledger.Settled() + j.funds.remainingCost }

// computeSpendable returns what the cap leaves for grants and new gateways.
func (j *job) computeSpendable() units.Money {
	return max(j.getCap()-j.ledger.Committed()-j.funds.reservedAmount, 0)
}

func (m *Machine) getBaseLeaseDuration() time.Duration {
	if m.config.LeaseDuration > 0 {
		return m.config.LeaseDuration
	}
	return defaultLeaseDuration
}

func (m *Machine) computeOpeningCost(region string) units.Money {
	return ledger.ComputeOpeningCost(m.getRegion(region), m.getBaseLeaseDuration(), m.computeAllowances())
}

// computeRentalCost returns the cost of one gateway in each distinct region and a few store requests.
func (m *Machine) computeRentalCost(regions []string) units.Money {
	var cost units.Money
	for index, region := range regions {
		cost += m.getRegion(region).ComputeStoreCost(0, cleanupRequestCount, 0)
		if !slices.Contains(regions[:index], region) {
			cost += m.computeOpeningCost(region)
		}
	}
	return cost
}

// computeCleanupCost returns what a cancel needs after the job has paused.
func (j *job) computeCleanupCost() units.Money {
	return j.m.computeRentalCost(j.listDestinationRegions())
}

// computeCleanupMargin returns the part of the cleanup cost that the refund of the endpoints' leases does not cover.
func (j *job) computeCleanupMargin() units.Money {
	margin, allowances := j.computeCleanupCost(), j.m.computeAllowances()
	for _, region := range j.listEndpointRegions() {
		margin -= j.m.getRegion(region).VMPrice.ComputeCost(j.m.getBaseLeaseDuration()) + allowances.Control + allowances.Closing
	}
	return max(margin, 0)
}

// computeMinimumFunds returns what the job needs to do anything at all.
func (j *job) computeMinimumFunds() units.Money {
	return j.m.computeRentalCost(append(j.listDestinationRegions(), j.getSourceRegion()))
}

// computeDeposits returns what the present gateways tie up with leases of leaseDuration.
func (j *job) computeDeposits(leaseDuration time.Duration) units.Money {
	allowances := j.m.computeAllowances()
	return j.funds.vmRate.computeCost(leaseDuration) + units.Money(len(j.gateways))*(allowances.Control+allowances.Closing)
}

// canAfford reports whether the unspent part of the cap covers remainingCost and the shortest final leases.
func (j *job) canAfford(remainingCost units.Money) bool {
	return j.computeBudget()-remainingCost > j.computeDeposits(minFinalLeaseMargin)
}

// computeFinalLeaseMargin returns the VM time, up to limit, that surplus can prepay beyond the job's end.
func (j *job) computeFinalLeaseMargin(surplus units.Money, limit time.Duration) time.Duration {
	seconds := float64(max(surplus-j.computeDeposits(0), 0)) * finalLeaseSurplusShare / float64(max(j.funds.vmRate, 1))
	return clamp(units.ConvertSeconds(seconds), minFinalLeaseMargin, limit)
}

func (j *job) chooseLeaseDuration() time.Duration {
	if j.m.config.LeaseDuration > 0 || !j.record.IsAdmitted || j.record.Phase == phaseList || j.record.Phase == phaseAdmit {
		return j.m.getBaseLeaseDuration()
	}
	if j.record.Phase != phaseCopy {
		return j.computeFinalLeaseMargin(j.computeBudget(), defaultLeaseDuration)
	}
	surplus := j.computeBudget() - j.funds.remainingCost - j.funds.queuedCost - j.computeDelayCost()
	if surplus < j.computeDeposits(tightSurplusDuration) {
		// A lease cannot be shortened, so prepaying time beyond the end of the job would pause it with money left.
		return min(min(j.estimateRemainingTime(), minLeaseDuration)+j.computeFinalLeaseMargin(surplus, finalLeaseMargin), minLeaseDuration)
	}
	affordable := units.ConvertSeconds(float64(j.funds.planSlack) * leaseSlackShare / float64(j.funds.vmRate))
	return clamp(affordable, defaultLeaseDuration, maxLeaseDuration)
}

func (j *job) renewLeases() {
	duration := j.chooseLeaseDuration()
	deadline := j.m.now.Add(duration)
	for _, g := range j.gateways {
		remaining := g.account.LeaseDeadline().Sub(j.m.now)
		if g.record.Status >= statusStopping || remaining > duration-duration/leaseRenewalDivisor {
			continue
		}
		switch cost := g.account.ComputeExtensionCost(deadline); {
		case cost > j.getCap()-j.ledger.Committed():
			j.funds.isStarved = j.funds.isStarved || remaining < min(duration, j.m.getBaseLeaseDuration())*3/4
		case j.requestHeadroom(cost) && g.account.ExtendLease(deadline):
			g.markChanged()
			g.hasUnsentExtension = true
		}
	}
}

// emitLeaseExtensions passes extensions to the provider once it knows the VM.
func (j *job) emitLeaseExtensions() {
	for _, g := range j.gateways {
		if g.hasUnsentExtension && g.record.IsStartConfirmed {
			g.hasUnsentExtension = false
			j.m.output.LeaseExtensions = append(j.m.output.LeaseExtensions, LeaseExtension{GatewayID: g.id, Deadline: g.account.LeaseDeadline()})
		}
	}
}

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
