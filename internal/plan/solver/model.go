package solver

import (
	"cmp"
	"fmt"
	"math"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

const (
	// minLoadFactor keeps a destination that lacks nothing connected, because it still exchanges messages.
	minLoadFactor = 1e-4
	// minModelRate keeps rates far above the simplex's tolerances.
	minModelRate = 1e-5
	// maxTransferYears keeps the transfer time within a time.Duration.
	maxTransferYears = 250
)

// model is a Problem in indexed and scaled form. Rates are multiples of rateUnit and costs are multiples of
// costUnit, both chosen so that a plan with one VM per region has a rate and a cost of about 1.
type model struct {
	problem *Problem
	// regions holds the regions that may have a VM.
	regions []modelRegion
	// links is indexed by getLinkIndex. A missing link has a zero rate.
	links        []modelLink
	source       int
	destinations []int
	// pools holds the tier pools, after a free one for the links with a flat price.
	pools []tierPool
	// poolKeys and poolRegions hold the name and the sender of each pool.
	poolKeys    []profile.TierPool
	poolRegions []int
	// initial is nil, or holds the problem's InitialRoutes.
	initial *initialPlan
	// providerLimits holds the account-wide quotas, after an unlimited one for all other regions.
	providerLimits []float64
	// Each of commodities needs routes for the whole rate.
	commodities []*modelCommodity
	rateUnit    units.Gbps
	costUnit    float64
	// Every plan can run at minRate or faster, and none can exceed maxRate.
	minRate, maxRate float64
	// fixedCost is the store's fees, which no decision changes.
	fixedCost float64
}

type modelRegion struct {
	profile.Region
	minCount, vmLimit, liveCount int
	destinationMask              uint32
	// provider is an index into model.providerLimits.
	provider int
	// totalEgress is zero, or limits a VM's egress plus its share of writeLoad times the rate.
	totalEgress, writeLoad float64
	// vmsPerRate is what the region's stores, and a copy inside the source region, need whatever the routes.
	vmsPerRate      float64
	egress, ingress float64
	// egressQuota limits the egress of all VMs together. It is infinite if the VMs cannot reach the region's quota.
	egressQuota float64
	costs       [vmClassCount]vmCost
}

type modelLink struct {
	// cost is that of sending all the data over the link, without that of the link's pool.
	ratePerVM, capacity, cost float64
	pool                      int
}

// getLinkIndex keeps the links into one region adjacent, the order in which pricing reads them.
func (m *model) getLinkIndex(src, dst int) int { return dst*len(m.regions) + src }

func (m *model) getLinkKey(src, dst int) profile.LinkKey {
	return profile.LinkKey{Src: m.regions[src].Name, Dst: m.regions[dst].Name}
}

func (m *model) isEndpoint(region int) bool {
	return region == m.source || m.regions[region].destinationMask != 0
}

func newModel(problem *Problem) (*model, error) {
	m := &model{problem: problem}
	indexes := map[string]int{}
	for _, region := range problem.Profile.Regions {
		if limit := problem.GetVMLimit(region); limit > 0 {
			indexes[region.Name] = len(m.regions)
			region = problem.applyVMRates(region)
			m.regions = append(m.regions, modelRegion{
				Region: region, minCount: problem.getMinVMCount(region), vmLimit: limit,
				liveCount: problem.LiveVMs[region.Name], destinationMask: problem.getRegionMask(region.Name),
				egress: float64(region.VMEgress), ingress: float64(region.VMIngress), egressQuota: math.Inf(1),
			})
			if region.EgressQuota > 0 && region.EgressQuota < region.VMEgress*units.Gbps(limit) {
				m.regions[len(m.regions)-1].egressQuota = float64(region.EgressQuota)
			}
		}
	}
	for _, name := range problem.ListEndpoints() {
		if _, ok := indexes[name]; !ok {
			return nil, &InfeasibleError{Reason: fmt.Sprintf("no VM is available in %s", name)}
		}
	}
	m.source = indexes[problem.Source]
	for _, name := range problem.Destinations {
		m.destinations = append(m.destinations, indexes[name])
	}
	m.setLinks()
	for _, c := range problem.listCommodities() {
		m.commodities = append(m.commodities, newModelCommodity(c, problem.WireSize()))
	}
	if err := cmp.Or(m.setProviderLimits(), m.scaleRates()); err != nil {
		return nil, err
	}
	m.scaleCosts()
	m.initial = m.convertRoutes(problem.InitialRoutes)
	return m, nil
}

func (m *model) setLinks() {
	problem := m.problem
	m.links = make([]modelLink, len(m.regions)*len(m.regions))
	wireGigabytes := problem.WireSize().Gigabytes()
	billedGigabytes := wireGigabytes * (1 + problem.Reserve.EgressFraction)
	poolIndexes := map[profile.TierPool]int{}
	m.pools = []tierPool{{{}}}
	m.poolKeys = []profile.TierPool{{}}
	m.poolRegions = []int{m.source}
	for src := range m.regions {
		for dst := range m.regions {
			link, exists := problem.Profile.LookupLink(m.regions[src].Name, m.regions[dst].Name)
			rate := problem.getLinkRate(link)
			if !exists || rate <= 0 || dst == m.source || problem.Strategy == Direct && src != m.source {
				continue
			}
			ackCost := float64(problem.Reserve.ComputeAckSurcharge(problem.Profile, link.LinkKey)) * wireGigabytes
			result := &m.links[m.getLinkIndex(src, dst)]
			*result = modelLink{
				ratePerVM: float64(rate), capacity: cmp.Or(float64(problem.removeHeaders(link.Capacity)), math.Inf(1)),
				cost: ackCost,
			}
			if link.TierSchedule == "" {
				result.cost += float64(link.Price) * billedGigabytes
				continue
			}
			if poolIndexes[link.GetTierPool()] == 0 {
				poolIndexes[link.GetTierPool()] = len(m.pools)
				m.pools = append(m.pools, problem.buildTierPool(link.GetTierPool()))
				m.poolKeys = append(m.poolKeys, link.GetTierPool())
				m.poolRegions = append(m.poolRegions, src)
			}
			result.pool = poolIndexes[link.GetTierPool()]
		}
	}
}

func (m *model) setProviderLimits() error {
	m.providerLimits = []float64{math.Inf(1)}
	indexes := map[string]int{}
	minCounts := map[string]int{}
	for index := range m.regions {
		region := &m.regions[index]
		limit := max(0, m.problem.getProviderVMLimit(region.Region))
		if limit == math.MaxInt {
			continue
		}
		if indexes[region.Provider] == 0 {
			indexes[region.Provider] = len(m.providerLimits)
			m.providerLimits = append(m.providerLimits, float64(limit))
		}
		region.provider = indexes[region.Provider]
		minCounts[region.Provider] += region.minCount
		if minCounts[region.Provider] > limit {
			return &InfeasibleError{
				Reason: fmt.Sprintf("the job needs more than the quota of %d VMs at %s", limit, region.Provider),
			}
		}
	}
	return nil
}

// setVMLoads converts the work at the locations to the model's units.
func (m *model) setVMLoads() {
	locationLoads := m.problem.listLocationLoads()
	for index := range m.regions {
		region := &m.regions[index]
		if region.vmsPerRate, region.writeLoad = m.computeLocationLoads(index, locationLoads, 1); region.writeLoad > 0 {
			region.totalEgress = float64(region.VMTotalEgress / m.rateUnit)
		}
	}
}

// computeLocationLoads returns the vmsPerRate and the writeLoad of the region at index for locationLoads, which stem
// from wireShare of the data.
func (m *model) computeLocationLoads(index int, locationLoads []locationLoad, wireShare float64,
) (vmsPerRate, writeLoad float64) {
	region := &m.regions[index]
	load := sumVMLoad(locationLoads, &region.Region)
	vmsPerRate = load.busiest.seconds / (m.problem.getGigabits() / float64(m.rateUnit))
	if index == m.source && region.destinationMask != 0 {
		vmsPerRate = max(vmsPerRate, wireShare/region.egress)
	}
	return vmsPerRate, load.writtenSize.Gigabytes() * 8 / m.problem.getGigabits()
}

// findWidestPaths returns, for each region, the largest bottleneck width of a path from the source.
func (m *model) findWidestPaths(getWidth func(src, dst int) float64) []float64 {
	widths := make([]float64, len(m.regions))
	isSettled := make([]bool, len(m.regions))
	widths[m.source] = math.Inf(1)
	for src := m.source; src >= 0; {
		isSettled[src] = true
		next := -1
		for dst := range m.regions {
			if isSettled[dst] {
				continue
			}
			widths[dst] = max(widths[dst], min(widths[src], getWidth(src, dst)))
			if next < 0 || widths[dst] > widths[next] {
				next = dst
			}
		}
		src = next
	}
	return widths
}

// getSingleVMRate returns the rate of a link with one VM at each end.
func (m *model) getSingleVMRate(src, dst int) float64 {
	link := &m.links[m.getLinkIndex(src, dst)]
	return min(link.ratePerVM, link.capacity, m.regions[src].egress, m.regions[src].egressQuota, m.regions[dst].ingress)
}

func (m *model) scaleRates() error {
	widths := m.findWidestPaths(m.getSingleVMRate)
	unit := m.regions[m.source].egress
	for _, destination := range m.destinations {
		unit = min(unit, widths[destination])
		if unit == 0 {
			return &InfeasibleError{Reason: fmt.Sprintf("no %s route leads from %s to %s over the available links and regions",
				cmp.Or(m.problem.Strategy, Multicast), m.problem.Source, m.regions[destination].Name)}
		}
	}
	storeLimit, _ := m.problem.computeStoreLimit()
	unit = min(unit, float64(storeLimit))
	m.rateUnit = units.Gbps(unit)
	for index := range m.regions {
		m.regions[index].egress /= unit
		m.regions[index].ingress /= unit
		m.regions[index].egressQuota /= unit
	}
	slowestRate := 1.0
	for index := range m.links {
		if link := &m.links[index]; link.ratePerVM > 0 {
			link.ratePerVM /= unit
			link.capacity /= unit
			slowestRate = min(slowestRate, m.getSingleVMRate(index%len(m.regions), index/len(m.regions)))
		}
	}
	source := &m.regions[m.source]
	m.maxRate = min(float64(storeLimit)/unit, source.egress*float64(source.vmLimit))
	m.setVMLoads()
	for index := range m.regions {
		region := &m.regions[index]
		m.maxRate = min(m.maxRate, float64(region.vmLimit)/region.vmsPerRate)
		slowestRate = min(slowestRate, 1/region.vmsPerRate)
		if region.totalEgress > 0 {
			slowestRate = min(slowestRate, region.totalEgress/(1+region.writeLoad))
		}
	}
	pathCount := float64(len(m.destinations))
	slowestAllowedRate := m.problem.getGigabits() / unit / (maxTransferYears * 365 * 24 * 3600)
	if slowestAllowedRate > min(1/pathCount, m.maxRate) {
		return &InfeasibleError{Reason: fmt.Sprintf(
			"with one VM per region the transfer may take over %d years, the planner's limit", maxTransferYears)}
	}
	m.minRate = min(m.maxRate, max(minModelRate, slowestAllowedRate, slowestRate/pathCount))
	return nil
}

func (m *model) scaleCosts() {
	sourceVMCost, _ := m.computeVMCosts(&m.regions[m.source], 1)[newVM].computeSpendRate(1)
	highestLinkCost := 0.0
	for _, link := range m.links {
		highestLinkCost = max(highestLinkCost, link.cost+m.pools[link.pool][0].slope)
	}
	m.costUnit = cmp.Or(sourceVMCost+highestLinkCost, 1)
	for index := range m.regions {
		m.regions[index].costs = m.computeVMCosts(&m.regions[index], m.costUnit)
	}
	for _, pool := range m.pools {
		for index := range pool {
			pool[index].slope /= m.costUnit
			pool[index].intercept /= m.costUnit
		}
	}
	for index := range m.links {
		m.links[index].cost /= m.costUnit
	}
	m.fixedCost = m.problem.ComputeCost(&Plan{}).Store.USD() / m.costUnit
}
