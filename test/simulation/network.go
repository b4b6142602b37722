package simulation

import (
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

const (
	// noiseDuration is the mean time for which a link keeps one sample of Conditions.CapacityNoise.
	noiseDuration = 30 * time.Second
	// A link whose factor falls below failedLinkFactor loses the chunks that are in flight on it.
	failedLinkFactor = 0.5
	// At a saturated VM, a link keeps a weight of at least minContentionWeight for a mean of contentionDuration.
	minContentionWeight = 0.4
	contentionDuration  = 3 * time.Second
)

// Network is the true state of the links and hosts.
type Network struct {
	// LinkFactors scales the rates of faulty links. Zero cuts both directions, or one if HasOneWayCuts is set.
	LinkFactors   map[profile.LinkKey]float64
	HasOneWayCuts bool
	// GetDrift returns the fault-free rate of a link as a multiple of the profile's. It is 1 by default.
	GetDrift func(profile.LinkKey) float64
	// IsStalled blocks every link between gateways.
	IsStalled bool
	// GrantedCores, if positive, is what each gateway gets instead of its region's VMCores.
	GrantedCores float64
	// HostRate, if positive, is the chunk rate at which each job's source gateways run out of CPU.
	HostRate units.Gbps
	// VMTrafficRate, if positive, limits the sum of what each VM sends and receives. Routes then get random shares,
	// and gateways wait for their links and their CPUs at random, as they do on machines whose kernels are the limit.
	VMTrafficRate units.Gbps
	// SourceQueueBytes is the payload that a source gateway reports as sent before it pays for it.
	SourceQueueBytes int64
	// RetransmissionRate is a further fraction of chunk bytes that is billed but uses no capacity.
	RetransmissionRate float64

	s     *Simulator
	links map[profile.LinkKey]*link
	// linkCounts is keyed by the sending region.
	linkCounts map[string]int
	// regionIndexes numbers the regions in order of first use.
	regionIndexes map[string]int
	// routeTables holds the last table that each job has built.
	routeTables map[string]*routeTable
	// transfers is in order of first use, which keeps the simulation deterministic.
	transfers []*transfer
}

// link is one direction between two regions.
type link struct {
	profile.Link
	network *Network
	price   units.USDPerGB
	// index is unique among the links of its sending region.
	index int
	// srcIndex and dstIndex are from Network.getRegionIndex.
	srcIndex, dstIndex int

	// factor and isCut are valid at updateTime.
	updateTime time.Time
	factor     float64
	isCut      bool

	noise         float64
	noiseExpiry   time.Time
	lastCarryTime time.Time

	// Under Network.VMTrafficRate, these hold until contentionExpiry.
	contentionExpiry        time.Time
	weight, waitProbability float64
}

// updateContention draws how the link fares at a VM that is at its traffic limit.
func (l *link) updateContention() {
	if s := l.network.s; !s.Now.Before(l.contentionExpiry) {
		l.weight = minContentionWeight + (1-minContentionWeight)*s.Random.Float64()
		l.waitProbability = s.Random.Float64()
		l.contentionExpiry = s.Now.Add(s.DrawDuration(2 * contentionDuration))
	}
}

func newNetwork(s *Simulator) *Network {
	return &Network{
		LinkFactors:   map[profile.LinkKey]float64{},
		GetDrift:      func(profile.LinkKey) float64 { return 1 },
		s:             s,
		links:         map[profile.LinkKey]*link{},
		linkCounts:    map[string]int{},
		regionIndexes: map[string]int{},
		routeTables:   map[string]*routeTable{},
	}
}

// IsCarrying reports whether the link carried chunks within the last second.
func (n *Network) IsCarrying(key profile.LinkKey) bool {
	l := n.links[key]
	return l != nil && n.s.Now.Sub(l.lastCarryTime) < time.Second
}

func (n *Network) getLink(src, dst string) *link {
	key := profile.LinkKey{Src: src, Dst: dst}
	if n.links[key] == nil {
		nominal, _ := n.s.Profile.LookupLink(src, dst)
		nominal.LinkKey = key
		n.links[key] = &link{
			Link: nominal, network: n, price: n.s.Profile.CeilingPrice(src, dst), index: n.linkCounts[src],
			srcIndex: n.getRegionIndex(src), dstIndex: n.getRegionIndex(dst),
		}
		n.linkCounts[src]++
	}
	return n.links[key]
}

func (n *Network) getRegionIndex(region string) int {
	index, exists := n.regionIndexes[region]
	if !exists {
		index = len(n.regionIndexes)
		n.regionIndexes[region] = index
	}
	return index
}

func (n *Network) getTransfer(jobID string) *transfer {
	index := slices.IndexFunc(n.transfers, func(t *transfer) bool { return t.jobID == jobID })
	if index < 0 {
		index = len(n.transfers)
		n.transfers = append(n.transfers, newTransfer(n.s, jobID))
	}
	return n.transfers[index]
}

func (n *Network) moveChunks() {
	for _, g := range n.s.Provider.Running {
		if g.isActive && len(g.Tasks) > 0 && len(g.Topology.GetRoutes()) > 0 && g.canSend() {
			t := n.getTransfer(g.Launch.JobId)
			t.sources = append(t.sources, g)
		}
	}
	for _, t := range n.transfers {
		t.moveChunks()
	}
}

func (l *link) updateFault() {
	n := l.network
	if l.updateTime.Equal(n.s.Now) {
		return
	}
	l.updateTime = n.s.Now
	l.factor = 1
	if factor, exists := n.LinkFactors[l.LinkKey]; exists {
		l.factor = factor
	}
	if factor, exists := n.LinkFactors[profile.LinkKey{Src: l.Dst, Dst: l.Src}]; exists && factor == 0 &&
		!n.HasOneWayCuts {
		l.factor = 0
	}
	l.isCut = l.factor == 0
}

func (l *link) isDown() bool {
	l.updateFault()
	return l.isCut || l.network.IsStalled && l.Src != l.Dst
}

// computeRate returns the billed rate that senderCount VMs reach together.
func (l *link) computeRate(senderCount float64) units.Gbps {
	if l.isDown() {
		return 0
	}
	if s := l.network.s; s.Conditions.CapacityNoise > 0 && !s.Now.Before(l.noiseExpiry) {
		l.noise = s.Random.NormFloat64() * s.Conditions.CapacityNoise
		l.noiseExpiry = s.Now.Add(s.DrawDuration(2 * noiseDuration))
	}
	rate := l.RatePerVM * units.Gbps(senderCount)
	if l.Capacity > 0 {
		rate = min(rate, l.Capacity)
	}
	return rate * units.Gbps(l.factor*l.network.GetDrift(l.LinkKey)*(1+l.noise))
}
