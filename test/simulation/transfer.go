package simulation

import (
	"math"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// supply is the chunk bytes that one source gateway has for the destinations of mask.
type supply struct {
	resource
	source      *Gateway
	pool        *pool
	mask        uint32
	storeCredit resource
	// sentBytes and sentCost cover all of the supply's flows.
	sentBytes, sentCost float64
}

// transfer moves one job's chunks as fluid flows. A byte pays for, and uses, every hop of its route within one step.
type transfer struct {
	s     *Simulator
	jobID string
	// resendCost is the egress, in nanodollars, that lost chunks have yet to cost again. Resends precede new chunks.
	resendCost float64
	// inFlightCosts holds what the failure of each link would add to resendCost.
	inFlightCosts map[*link]float64
	// regionPools is indexed by Network.getRegionIndex.
	regionPools []*pool

	// mergedViews are those from which receivers was last computed.
	mergedViews []*topologyView

	// The remaining fields describe one step.
	sources []*Gateway
	data    *Dataset
	// view is the newest topology of any source.
	view *topologyView
	// sourceIndex is that of the source region.
	sourceIndex int
	// receivers holds, by region, the gateways that the sources can reach.
	receivers map[string][]*Gateway
	pools     []*pool
	supplies  []*supply
	flows     []*flow
	host      resource
	reads     resource
	// billingFactor is the billed bytes per chunk byte.
	billingFactor float64
}

func newTransfer(s *Simulator, jobID string) *transfer {
	return &transfer{s: s, jobID: jobID, inFlightCosts: map[*link]float64{}}
}

func (t *transfer) moveChunks() {
	if len(t.sources) == 0 {
		return
	}
	t.beginStep()
	for _, source := range t.sources {
		t.addFlows(source)
	}
	var suppliedBytes float64
	for _, supply := range t.supplies {
		suppliedBytes += supply.remaining
	}
	for _, p := range t.pools {
		p.setCapacities(t.s, t.billingFactor, min(chunkBytes, suppliedBytes))
	}
	t.loseChunksOfFailedLinks()
	allocateFlows(t.flows)
	for _, f := range t.flows {
		t.recordFlow(f)
	}
	for _, p := range t.pools {
		p.recordTraffic(t.s, t.billingFactor)
		p.isInUse = false
	}
	for _, supply := range t.supplies {
		t.deliverChunks(supply)
	}
	t.sources = t.sources[:0]
}

func (t *transfer) beginStep() {
	t.data = t.sources[0].data
	newestFirst := slices.SortedStableFunc(slices.Values(t.sources),
		func(a, b *Gateway) int { return int(b.view.Epoch) - int(a.view.Epoch) })
	t.view = newestFirst[0].view
	t.sourceIndex = t.s.Network.getRegionIndex(t.view.SourceRegion)
	if !slices.EqualFunc(newestFirst, t.mergedViews, func(g *Gateway, view *topologyView) bool { return g.view == view }) {
		t.receivers = mergeReceivers(newestFirst)
		t.mergedViews = t.mergedViews[:0]
		for _, source := range newestFirst {
			t.mergedViews = append(t.mergedViews, source.view)
		}
	}
	t.pools = t.pools[:0]
	t.supplies = t.supplies[:0]
	t.flows = t.flows[:0]
	t.billingFactor = 1 + t.s.Conditions.ComputeHeaderOverhead + t.s.Network.RetransmissionRate
	t.host = resource{remaining: math.Inf(1)}
	if rate := t.s.Network.HostRate; rate > 0 {
		t.host.remaining = float64(rate.BytesIn(t.s.Conditions.Step))
	}
	t.reads = resource{remaining: math.Inf(1)}
	if t.data.IsStalled {
		t.reads.remaining = 0
	}
	var tasks []*Task
	for _, source := range t.sources {
		for _, task := range source.Tasks {
			if task.countPendingRequests() > 0 {
				tasks = append(tasks, task)
			}
		}
	}
	for index, store := range t.data.stores {
		store.serveRequests(index, tasks, t.s.Conditions.Step)
	}
}

// getRegionPool returns the pool of the receivers in region, whose index is regionIndex.
func (t *transfer) getRegionPool(region string, regionIndex int) *pool {
	for len(t.regionPools) <= regionIndex {
		t.regionPools = append(t.regionPools, &pool{})
	}
	if p := t.regionPools[regionIndex]; p.isInUse {
		return p
	}
	return t.usePool(t.regionPools[regionIndex], t.receivers[region]...)
}

// usePool adds p to the step unless it is part of it, and returns it.
func (t *transfer) usePool(p *pool, gateways ...*Gateway) *pool {
	if !p.isInUse {
		p.reset(gateways...)
		t.pools = append(t.pools, p)
	}
	return p
}

// appendReused extends items by one element, and reuses the memory of an earlier step for it if there is any.
func appendReused[T any](items *[]*T) *T {
	*items = slices.Grow(*items, 1)[:len(*items)+1]
	last := &(*items)[len(*items)-1]
	if *last == nil {
		*last = new(T)
	}
	return *last
}

func (t *transfer) addFlows(source *Gateway) {
	firstSupply := len(t.supplies)
	firstFlow := len(t.flows)
	for _, task := range source.Tasks {
		trees, size := source.findNextChunks(task)
		if len(trees) == 0 {
			continue
		}
		mask := trees[0].mask
		chunkSize := float64(size) * source.computeWireRatio()
		if index := slices.IndexFunc(t.supplies[firstSupply:], func(s *supply) bool {
			return s.mask == mask
		}); index >= 0 {
			t.supplies[firstSupply+index].remaining += chunkSize
			continue
		}
		added := appendReused(&t.supplies)
		*added = supply{source: source, pool: t.usePool(&source.ownPool, source), mask: mask}
		added.remaining = chunkSize
		added.storeCredit.remaining = source.computeStoreCredit()
		earlierFlows := t.flows[firstFlow:]
		for _, tree := range trees {
			// A route that serves several masks carries the chunks of the earliest task.
			if !slices.ContainsFunc(earlierFlows, func(f *flow) bool { return f.tree.Route == tree.Route }) {
				t.addFlow(added, tree)
			}
		}
	}
}

func (t *transfer) addFlow(supply *supply, tree *tree) {
	bytesPerGbps := units.Gbps(supply.source.view.computeSourceShare()).BytesPerSecond() * t.s.Conditions.Step.Seconds()
	f := appendReused(&t.flows)
	*f = flow{
		tree: tree, supply: supply, lanes: f.lanes[:0],
		usages: append(f.usages[:0], usage{&supply.resource, 1}, usage{&t.host, 1}, usage{&t.reads, 1}),
		demand: tree.Gbps * bytesPerGbps, spareDemand: (tree.MaxGbps - tree.Gbps) * bytesPerGbps,
	}
	wireFactor := 1 + t.s.Conditions.ComputeHeaderOverhead
	for _, link := range tree.links {
		sender := supply.pool
		if link.srcIndex != t.sourceIndex {
			sender = t.getRegionPool(link.Src, link.srcIndex)
		}
		l := t.getLane(sender, link)
		f.lanes = append(f.lanes, l)
		f.usages = append(f.usages, usage{&sender.money, float64(link.price) * t.billingFactor},
			usage{&l.capacity, wireFactor}, usage{&sender.egress, wireFactor}, usage{&l.receiver.ingress, wireFactor})
		if t.s.Network.VMTrafficRate > 0 {
			link.updateContention()
			f.usages = append(f.usages, usage{&sender.traffic, wireFactor}, usage{&l.receiver.traffic, wireFactor})
		}
	}
	if t.s.Network.VMTrafficRate > 0 && len(tree.links) > 0 {
		yielded := f.demand * (1 - tree.links[0].weight)
		f.demand -= yielded
		f.spareDemand = max(f.spareDemand, 0) + yielded
	}
	t.addStoreUsages(f)
}

// getStorePool returns the gateways through which f uses the store at index, or nil if it does not use it.
func (t *transfer) getStorePool(f *flow, index int) *pool {
	if index == 0 {
		return f.supply.pool
	}
	if region := t.view.DestinationRegions[index-1]; f.tree.mask&(1<<(index-1)) != 0 {
		return t.getRegionPool(region, t.s.Network.getRegionIndex(region))
	}
	return nil
}

func (t *transfer) addStoreUsages(f *flow) {
	payloadFactor := 1 / f.supply.source.computeWireRatio()
	cpuFactor := payloadFactor * f.supply.source.Topology.GetTranscodedShare() * t.data.Transcoding.CPUSecondsPerGB
	for index, store := range t.data.stores {
		p := t.getStorePool(f, index)
		if p == nil {
			continue
		}
		f.usages = append(f.usages, usage{&store.bandwidth, payloadFactor})
		if cpuFactor > 0 {
			f.usages = append(f.usages, usage{&p.cpu, cpuFactor})
		}
		if index == 0 {
			f.usages = append(f.usages, usage{&f.supply.storeCredit, payloadFactor})
		} else if store.UsesVMEgress {
			f.usages = append(f.usages, usage{&p.egress, payloadFactor})
		}
	}
}

func (t *transfer) recordStoreWaits(f *flow) {
	for index, store := range t.data.stores {
		if p := t.getStorePool(f, index); p != nil {
			p.waitsForStore = p.waitsForStore || store.bandwidth.isLimit ||
				store.isBacklogged && f.supply.storeCredit.isLimit || store.UsesVMEgress && p.egress.isLimit
		}
	}
}

func (t *transfer) getLane(sender *pool, link *link) *lane {
	for _, l := range sender.lanes {
		if l.link == link {
			return l
		}
	}
	l := appendReused(&sender.lanes)
	*l = lane{link: link, sender: sender, receiver: t.getRegionPool(link.Dst, link.dstIndex)}
	return l
}

func (t *transfer) loseChunksOfFailedLinks() {
	for _, p := range t.pools {
		for _, l := range p.lanes {
			if l.link.factor < failedLinkFactor {
				t.resendCost += t.inFlightCosts[l.link]
				delete(t.inFlightCosts, l.link)
			}
		}
	}
	clear(t.inFlightCosts)
}

func (t *transfer) recordFlow(f *flow) {
	inFlightStepCount := float64(t.s.Conditions.InFlightTime) / float64(t.s.Conditions.Step)
	f.supply.sentBytes += f.size
	f.supply.sentCost += f.size * f.tree.price * t.billingFactor
	f.supply.pool.waitsForHost = t.host.isLimit
	f.supply.pool.waitsForStore = t.reads.isLimit
	t.recordStoreWaits(f)
	// A lane precedes its parent, so backpressure reaches the source in one pass.
	for index, l := range f.lanes {
		cost := f.size * float64(l.link.price) * t.billingFactor
		l.size += f.size
		l.sender.sentCost += cost
		l.receiver.receivedCost += cost
		l.receiver.receivedBytes += f.size
		if f.size > 0 {
			l.link.lastCarryTime = t.s.Now
		}
		if l.link.factor >= failedLinkFactor {
			t.inFlightCosts[l.link] += cost * inFlightStepCount
		}
		if f.limit == nil || f.limit == &f.supply.resource {
			continue
		}
		isLimit := l.capacity.isLimit || l.sender.egress.isLimit || l.sender.money.isLimit || l.receiver.ingress.isLimit
		if l.sender.traffic.isLimit || l.receiver.traffic.isLimit {
			isLimit = true
			l.waitsForTraffic = t.s.Random.Float64() < l.link.waitProbability
		}
		l.isBacklogged = l.isBacklogged || isLimit || l.receiver.waitsForStore ||
			slices.ContainsFunc(f.lanes[:index], func(child *lane) bool {
				return child.sender == l.receiver && child.isBacklogged
			})
	}
}

func (t *transfer) deliverChunks(supply *supply) {
	source := supply.source
	size := supply.sentBytes
	if cost := min(t.resendCost, supply.sentCost); cost > 0 {
		resentBytes := size * cost / supply.sentCost
		size -= resentBytes
		t.resendCost -= cost
		source.Counters.ResentBytes += int64(resentBytes)
		source.Counters.ResentCost += int64(cost)
		source.invoice.Egress -= units.Money(cost)
		source.invoice.Resends += units.Money(cost)
	}
	source.deliverPayload(supply.mask, int64(math.Round(size/source.computeWireRatio())))
}
