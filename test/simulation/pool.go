package simulation

import (
	"cmp"
	"math"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// chunkBytes is the unit in which a gateway waits for money.
const chunkBytes = 1 << 20

// lane is the traffic of one pool on one link during a step.
type lane struct {
	link             *link
	sender, receiver *pool
	capacity         resource
	// size is in chunk bytes.
	size float64
	// isBacklogged is set if a flow on the lane is limited on it or after it.
	isBacklogged bool
	// waitsForTraffic is set at random while the traffic of a pool at either end is at its limit.
	waitsForTraffic bool
}

func (l *lane) isNetworkLimited() bool {
	return l.isBacklogged &&
		(l.capacity.isLimit || l.sender.egress.isLimit || l.receiver.isIngressLimited() || l.waitsForTraffic)
}

// member is a gateway of a pool.
type member struct {
	*Gateway
	// weight is the gateway's capacity as a multiple of a healthy, funded VM's.
	weight float64
	// balance is in nanodollars.
	balance   float64
	isBlocked bool
	// share is the gateway's part of the pool's traffic.
	share float64
}

// pool is the gateways among which credit spreads chunks: all receivers of a region, or one source gateway.
type pool struct {
	members                         []member
	lanes                           []*lane
	egress, ingress, traffic, money resource
	// cpu is in nanoseconds, and limits only transcoding.
	cpu resource
	// receivedBytes counts chunk bytes. receivedCost and sentCost are those of one hop, in nanodollars.
	receivedBytes, receivedCost, sentCost float64
	// memberSpend is the highest spend of a member in the previous step.
	memberSpend                 float64
	hasBlockedMember            bool
	waitsForStore, waitsForHost bool
	isInUse                     bool
}

func (p *pool) reset(gateways ...*Gateway) {
	*p = pool{members: p.members[:0], lanes: p.lanes[:0], memberSpend: p.memberSpend, isInUse: true}
	for _, g := range gateways {
		if g.isActive && g.Topology != nil {
			p.members = append(p.members, member{Gateway: g, weight: g.SpeedFactor})
		}
	}
}

// isIngressLimited is false if the pool lacks money or gateways, because its senders then wait for credit.
func (p *pool) isIngressLimited() bool {
	return p.ingress.isLimit && len(p.members) > 0 && !p.hasBlockedMember &&
		!slices.ContainsFunc(p.members, func(m member) bool { return m.LacksCPU })
}

// setCapacities derives the pool's resources from its members and lanes. A member whose grant does not pay for
// a chunk of chunkSize on every lane is blocked, and one whose grant runs out during the step counts in part.
func (p *pool) setCapacities(s *Simulator, billingFactor, chunkSize float64) {
	var chunkCost, weight float64
	for _, l := range p.lanes {
		chunkCost += float64(l.link.price) * billingFactor * chunkSize
	}
	roundingCost := float64(len(p.lanes))
	for index := range p.members {
		m := &p.members[index]
		m.balance = max(float64(m.computeBalance())-roundingCost, 0)
		if m.balance < chunkCost {
			m.block(chunkCost + 2*roundingCost)
			p.hasBlockedMember = true
		} else if chunkCost > 0 && m.balance < p.memberSpend {
			m.weight *= m.balance / p.memberSpend
			m.isBlocked = true
			p.hasBlockedMember = true
		}
		weight += m.weight
		p.money.remaining += m.balance
		p.egress.remaining += m.weight * float64(m.Region.VMEgress.BytesIn(s.Conditions.Step))
		p.ingress.remaining += m.weight * float64(m.Region.VMIngress.BytesIn(s.Conditions.Step))
		p.traffic.remaining += m.weight * float64(s.Network.VMTrafficRate.BytesIn(s.Conditions.Step))
		p.cpu.remaining += m.weight * cmp.Or(s.Network.GrantedCores, m.Region.VMCores) * float64(s.Conditions.Step)
		m.Counters.MeasuredCores = s.Network.GrantedCores
	}
	for _, l := range p.lanes {
		l.capacity.remaining = l.link.computeRate(weight).BytesPerSecond() * s.Conditions.Step.Seconds()
	}
}

func (m *member) block(amount float64) {
	m.hasUnreportedChange = m.hasUnreportedChange || m.Counters.Blocked == 0
	m.Counters.Blocked = int64(amount)
	m.isBlocked = true
	m.weight = 0
	m.balance = 0
}

// assignShares divides the pool's traffic by weight, within each member's balance.
func (p *pool) assignShares() {
	const tolerance = 1e-12
	getMaxShare := func(m *member) float64 {
		if p.sentCost == 0 {
			return math.Inf(1)
		}
		return m.balance / p.sentCost
	}
	for unassigned := 1.0; unassigned > tolerance; {
		var weight float64
		for index := range p.members {
			if m := &p.members[index]; m.share < getMaxShare(m) {
				weight += m.weight
			}
		}
		if weight == 0 {
			return
		}
		sharePerWeight := unassigned / weight
		for index := range p.members {
			m := &p.members[index]
			share := min(m.share+m.weight*sharePerWeight, getMaxShare(m))
			unassigned -= share - m.share
			m.share = share
		}
	}
}

// recordTraffic adds the step to the members' counters and to the invoice.
func (p *pool) recordTraffic(s *Simulator, billingFactor float64) {
	step := s.Conditions.Step
	inFlightStepCount := float64(s.Conditions.InFlightTime) / float64(step)
	p.assignShares()
	p.memberSpend = 0
	for _, m := range p.members {
		var sentBytes float64
		for _, l := range p.lanes {
			size := l.size * m.share
			counters := m.getLinkState(l.link).counters
			billedBytes := units.Bytes(size * billingFactor)
			cost := l.link.price.ComputeCost(billedBytes)
			if l.link.TierSchedule == "" {
				m.invoice.Egress += cost
			} else {
				m.invoice.Egress += s.Provider.Tiers.addBytes(s.Profile.Tariff, l.link.GetTierPool(), billedBytes, s.Now)
			}
			m.recordSpend(counters, billedBytes, cost)
			counters.WrittenBytes += int64(size)
			counters.DeliveredBytes += int64(size)
			counters.HeaderBytes += int64(size * s.Conditions.ComputeHeaderOverhead)
			counters.RetransmittedBytes += int64(size * s.Network.RetransmissionRate)
			if !m.isBlocked && !m.LacksCPU && l.isNetworkLimited() {
				counters.NetworkLimitedNanos += int64(step)
			}
			sentBytes += size
		}
		m.Counters.ReceivedBytes += int64(p.receivedBytes * m.share)
		if carriedBytes := max(sentBytes, p.receivedBytes*m.share); carriedBytes > 0 {
			m.busyTime += step
			m.lastCarryTime = s.Now
			m.inFlightCost = max(p.sentCost, p.receivedCost) * m.share * inFlightStepCount
			m.Counters.BufferedBytes = min(int64(carriedBytes*inFlightStepCount), m.Assignment.GetBufferBytes())
		}
		if counter := p.selectWaitCounter(m); counter != nil {
			*counter += int64(step)
		}
		p.memberSpend = max(p.memberSpend, p.sentCost*m.share)
	}
}

// selectWaitCounter returns the field of WaitTimes that the step counts toward, or nil.
func (p *pool) selectWaitCounter(m member) *int64 {
	times := m.Counters.WaitTimes
	isNetworkLimited := false
	isBacklogged := false
	for _, l := range p.lanes {
		isNetworkLimited = isNetworkLimited || l.isNetworkLimited()
		isBacklogged = isBacklogged || l.isBacklogged
	}
	switch {
	case m.isBlocked || p.money.isLimit:
		return &times.MoneyNanos
	case m.LacksCPU:
		return &times.CpuNanos
	case p.waitsForStore:
		return &times.StoreNanos
	case p.waitsForHost:
		return &times.CpuNanos
	case isNetworkLimited:
		return &times.LinkNanos
	case isBacklogged:
		return &times.CreditNanos
	}
	return nil
}
