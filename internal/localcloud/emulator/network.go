package emulator

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// controlRTT is the round-trip time between a gateway and a coordinator.
const controlRTT = 20 * time.Millisecond

// packetFormat describes the emulated packets. With the zero value, only stream bytes are limited and billed.
type packetFormat struct {
	mtu            units.Bytes
	headerOverhead float64
}

func describePackets(config Config) (format packetFormat) {
	for _, region := range config.Profile.Regions {
		if config.IsRealistic && region.MTU > 0 && (format.mtu == 0 || region.MTU < format.mtu) {
			format = packetFormat{region.MTU, config.Profile.ComputeHeaderOverhead()}
		}
	}
	return format
}

// node is an endpoint of the emulated network: a VM or a coordinator.
type node struct {
	id     string
	region profile.Region
	token  string
	// ctx ends when the VM terminates. It never ends for a coordinator.
	ctx context.Context
	// isSilent hides the termination from peers, whose connections stay open.
	isSilent atomic.Bool
	// counters is the VM's record, or the overhead file for a coordinator.
	counters        *counterFile
	egress, ingress *limiter
	// outgoingLinks and incomingLinks are keyed by the other region and guarded by the network's mutex.
	outgoingLinks, incomingLinks map[string]*limiter
}

func (n *node) isCoordinator() bool { return n.region.Name == profile.ControlRegion }

func (n *node) matchesSelector(selector string) bool {
	return selector == anyNode || selector == n.id || selector == n.region.Name
}

// network knows the live nodes and derives the properties of the paths between them from the profile.
type network struct {
	profile      *profile.Profile
	faults       *faultTable
	proxyAddress string
	packets      packetFormat
	// regionNames lists the profile's regions and the control region, in the order of a VM's byte counters.
	regionNames []string

	mutex                   sync.Mutex
	nodesByID, nodesByToken map[string]*node
	linkCapacities          map[profile.LinkKey]*limiter
}

func newNetwork(
	topology *profile.Profile, faults *faultTable, coordinatorIDs []string, overhead *counterFile, proxyAddress string,
) *network {
	n := &network{
		profile:        topology,
		faults:         faults,
		proxyAddress:   proxyAddress,
		regionNames:    []string{profile.ControlRegion},
		nodesByID:      map[string]*node{},
		nodesByToken:   map[string]*node{},
		linkCapacities: map[profile.LinkKey]*limiter{},
	}
	for _, region := range topology.Regions {
		n.regionNames = append(n.regionNames, region.Name)
	}
	for _, id := range coordinatorIDs {
		n.addNode(context.Background(), id, profile.Region{Name: profile.ControlRegion}, overhead)
	}
	return n
}

func (n *network) addNode(ctx context.Context, id string, region profile.Region, counters *counterFile) *node {
	added := &node{
		id:            id,
		region:        region,
		token:         rand.Text(),
		ctx:           ctx,
		counters:      counters,
		egress:        newLimiter(region.VMEgress),
		ingress:       newLimiter(region.VMIngress),
		outgoingLinks: map[string]*limiter{},
		incomingLinks: map[string]*limiter{},
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.nodesByID[id] = added
	n.nodesByToken[added.token] = added
	return added
}

func (n *network) removeNode(removed *node) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.nodesByID, removed.id)
	delete(n.nodesByToken, removed.token)
}

func (n *network) findNodeByID(id string) *node {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.nodesByID[id]
}

func (n *network) findNodeByToken(token string) *node {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.nodesByToken[token]
}

func (n *network) getProxyAccess(dialer *node) *wire.ProxyAccess {
	return &wire.ProxyAccess{Address: n.proxyAddress, Token: dialer.token}
}

// describeLink returns the link from sender to receiver. A direction without a link in the profile has
// the rate and delay of the reverse link. Without either, only the VMs' own rates limit it.
func (n *network) describeLink(sender, receiver *node) profile.Link {
	src := sender.region.Name
	dst := receiver.region.Name
	if link, ok := n.profile.LookupLink(src, dst); ok {
		link.RatePerVM *= sender.region.GetLinkFactor()
		return link
	}
	link, ok := n.profile.LookupLink(dst, src)
	link.LinkKey = profile.LinkKey{Src: src, Dst: dst}
	if !ok {
		link.RatePerVM = max(sender.region.VMEgress, receiver.region.VMIngress)
	}
	if sender.isCoordinator() != receiver.isCoordinator() {
		link.RTT = controlRTT
	}
	return link
}

// buildPath returns the state of one direction of a new connection.
func (n *network) buildPath(sender, receiver *node) *path {
	link := n.describeLink(sender, receiver)
	p := &path{sender: sender, receiver: receiver, faults: n.faults, delay: link.RTT / 2}
	p.headerOverhead = n.packets.headerOverhead
	switch {
	case !sender.isCoordinator():
		p.billedCounters = sender.counters
		p.billedIndex = counterFirstBytesSent + slices.Index(n.regionNames, link.Dst)
	case !receiver.isCoordinator():
		p.billedCounters = receiver.counters
		p.billedIndex = counterBytesFromControl
	default:
		p.billedCounters = sender.counters
		p.billedIndex = counterOverheadBytes
	}
	p.coalescing = computeCoalescingInterval(min(sender.region.VMEgress, receiver.region.VMEgress))
	p.connectionRate = cmp.Or(link.ConnectionRate, maxConnectionRate)
	n.mutex.Lock()
	p.outgoingLimiter = getOrCreateLimiter(sender.outgoingLinks, link.Dst, link.RatePerVM)
	p.incomingLimiter = getOrCreateLimiter(receiver.incomingLinks, link.Src, link.RatePerVM)
	p.capacityLimiter = getOrCreateLimiter(n.linkCapacities, link.LinkKey, link.Capacity)
	n.mutex.Unlock()
	p.applyCondition(linkCondition{senderFactor: 1})
	p.socketBufferBytes = max(p.blockBytes, minSocketBufferBytes)
	p.applyCondition(n.faults.getCondition(sender, receiver))
	return p
}

func getOrCreateLimiter[Key comparable](limiters map[Key]*limiter, key Key, rate units.Gbps) *limiter {
	if limiters[key] == nil {
		limiters[key] = newLimiter(rate)
	}
	return limiters[key]
}
