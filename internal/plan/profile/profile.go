// Package profile describes a network of cloud regions: VM limits, link rates and prices.
// Its cost functions are shared by the planner, the ledger and the emulator's invoice.
package profile

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/agnivade/levenshtein"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

const (
	// ControlRegion is the pseudo-region of the coordinators. No profile may define it.
	ControlRegion = "control"
	// MaxRegions is the largest number of regions in a profile.
	MaxRegions = 1000

	// MinPacketOverhead is the packet overhead of a profile without an MTU: TLS records on a loopback interface.
	MinPacketOverhead = 0.003
	// tcpIPHeaderSize includes the TCP timestamp option.
	tcpIPHeaderSize    units.Bytes = 52
	ethernetHeaderSize units.Bytes = 14

	maxConnectionRate units.Gbps = 3
	connectionWindow             = 4 * units.MiB
	suggestionCount              = 3
)

// Region is a cloud region. The zero value of a field after VMPrice adds no cost and no limit.
type Region struct {
	Name      string
	Provider  string
	MaxVMs    int
	VMEgress  units.Gbps
	VMIngress units.Gbps
	VMPrice   units.USDPerHour

	// VMBootTime is billed, and passes before a VM can transfer data.
	VMBootTime       time.Duration
	VMMinimumBilling time.Duration
	// VMBillingIncrement is the multiple to which a VM's billed time is rounded up.
	VMBillingIncrement time.Duration
	// InstanceType is the provider's name of the VM type that the rates and the price describe.
	InstanceType string
	// OtherVMTypes ascend in size. Profiles share the slice.
	OtherVMTypes []VMType
	// MTU is the largest IP packet on the region's links.
	MTU units.Bytes
	// AcksPerPacket is the number of TCP ACKs that a receiver returns for a data packet.
	AcksPerPacket float64
	// NetworkClass is the provider's name of a network that is cheaper than its default one.
	// The prices of the region's links assume that VMs use it.
	NetworkClass string
	// IsRelayOnly regions hold no store, and serve only the jobs that name their provider.
	IsRelayOnly bool
	// IsEndpointOnly regions serve only the jobs whose source or destination they hold.
	IsEndpointOnly bool
	// Country is the ISO 3166-1 alpha-2 code, or empty if it is unknown.
	Country string
	// ProviderMaxVMs is the account's quota over all regions of the provider.
	ProviderMaxVMs int
	// EgressQuota limits the sum of the link traffic of all VMs of the region.
	EgressQuota units.Gbps
	// VMTotalEgress limits the sum of a VM's link traffic and its store writes.
	VMTotalEgress units.Gbps
	// VMRequestsPerSecond limits a VM's store requests, and VMCores its CPU-seconds per second.
	VMRequestsPerSecond, VMCores float64
	// InRegionPrice applies to bytes between a gateway and a store or another gateway of the region.
	InRegionPrice units.USDPerGB
	StoreRead     StoreAccess
	StoreWrite    StoreAccess
	// StoreDoublingTime is the time under full load after which the store doubles its request rates.
	StoreDoublingTime time.Duration
	// StoreKeysPerSecond is the rate of a parallel listing.
	StoreKeysPerSecond float64
}

// StoreAccess is the price and the limits of reading from, or writing to, a region's object store.
// A zero limit means unlimited.
type StoreAccess struct {
	USDPerThousandRequests float64
	Bandwidth              units.Gbps
	RequestsPerSecond      float64
}

// LinkKey identifies one direction between two regions.
type LinkKey struct {
	Src, Dst string
}

func (k LinkKey) String() string { return k.Src + " -> " + k.Dst }

// Compare orders keys by Src, then Dst.
func (k LinkKey) Compare(other LinkKey) int {
	return cmp.Or(cmp.Compare(k.Src, other.Src), cmp.Compare(k.Dst, other.Dst))
}

// Link is a directed network path between two regions.
type Link struct {
	LinkKey
	// RatePerVM is the throughput of one sending VM.
	RatePerVM units.Gbps
	// Price is the flat price. TierSchedule overrides it, so bill through the Profile's cost functions.
	Price units.USDPerGB
	// RTT is zero when unknown.
	RTT time.Duration
	// Capacity limits the sum over all VMs. Zero means unlimited.
	Capacity units.Gbps
	// ConnectionRate limits one TCP connection. New derives it from RTT when it is zero.
	ConnectionRate units.Gbps
	// TierSchedule names the volume tiers that price the link, or is empty.
	TierSchedule string
	// DefaultClassSchedule replaces TierSchedule if the sender does not use its region's NetworkClass.
	DefaultClassSchedule string
}

// Profile is an immutable set of regions, links and prices. Build one with New, Load or Builtin.
type Profile struct {
	Regions []Region
	Links   []Link
	Tariff  Tariff

	regionIndex map[string]int
	// linkNumbers is a matrix by source and destination index. A cell holds one more than an index of Links, or zero.
	linkNumbers []int32
	// highestPrices maps each region that has a link, and ControlRegion, to its highest outgoing price.
	highestPrices map[string]units.USDPerGB
}

// New returns a profile of valid regions and links. Load validates external input.
func New(regions []Region, links []Link, tariff Tariff) *Profile {
	p := &Profile{
		Regions:       slices.Clone(regions),
		Links:         slices.Clone(links),
		Tariff:        tariff,
		regionIndex:   make(map[string]int, len(regions)),
		linkNumbers:   make([]int32, len(regions)*len(regions)),
		highestPrices: make(map[string]units.USDPerGB, len(regions)+1),
	}
	for index, region := range regions {
		p.regionIndex[region.Name] = index
	}
	for index := range p.Links {
		link := &p.Links[index]
		p.linkNumbers[p.regionIndex[link.Src]*len(regions)+p.regionIndex[link.Dst]] = int32(index + 1)
		if link.ConnectionRate == 0 {
			link.ConnectionRate = computeConnectionRate(link.RTT)
		}
		price := tariff.computeCeilingPrice(link)
		p.highestPrices[link.Src] = max(p.highestPrices[link.Src], price)
		p.highestPrices[ControlRegion] = max(p.highestPrices[ControlRegion], price)
	}
	return p
}

func computeConnectionRate(rtt time.Duration) units.Gbps {
	if rtt <= 0 {
		return maxConnectionRate
	}
	return min(maxConnectionRate, units.ComputeRate(connectionWindow, rtt))
}

// LookupRegion returns the named region, or an error that suggests similar names.
func (p *Profile) LookupRegion(name string) (Region, error) {
	if index, ok := p.regionIndex[name]; ok {
		return p.Regions[index], nil
	}
	return Region{}, fmt.Errorf("unknown region %q; the most similar names in the profile are %s",
		name, strings.Join(p.suggestRegions(name), ", "))
}

// HasRegion reports whether LookupRegion succeeds.
func (p *Profile) HasRegion(name string) bool {
	_, exists := p.regionIndex[name]
	return exists
}

func (p *Profile) suggestRegions(name string) []string {
	name = strings.ToLower(name)
	distances := make(map[string]int, len(p.Regions))
	names := make([]string, len(p.Regions))
	for index, region := range p.Regions {
		candidate := strings.ToLower(region.Name)
		withoutProvider := candidate[strings.Index(candidate, ":")+1:]
		names[index] = region.Name
		distances[region.Name] = min(levenshtein.ComputeDistance(name, candidate),
			levenshtein.ComputeDistance(name, withoutProvider))
	}
	slices.SortStableFunc(names, func(a, b string) int { return distances[a] - distances[b] })
	return names[:min(len(names), suggestionCount)]
}

// LookupLink returns the link from src to dst, if the profile has one.
func (p *Profile) LookupLink(src, dst string) (Link, bool) {
	if index, ok := p.findLinkIndex(src, dst); ok {
		return p.Links[index], true
	}
	return Link{}, false
}

func (p *Profile) findLinkIndex(src, dst string) (int, bool) {
	srcIndex, hasSrc := p.regionIndex[src]
	dstIndex, hasDst := p.regionIndex[dst]
	if !hasSrc || !hasDst {
		return 0, false
	}
	number := int(p.linkNumbers[srcIndex*len(p.regionIndex)+dstIndex])
	return number - 1, number > 0
}

// ConnectionRate returns the limit of one TCP connection from src to dst. A direction without a link
// uses the reverse link's limit. Zero, for regions with no link at all, means unlimited.
func (p *Profile) ConnectionRate(src, dst string) units.Gbps {
	link, ok := p.LookupLink(src, dst)
	if !ok {
		link, _ = p.LookupLink(dst, src)
	}
	return link.ConnectionRate
}

// PacketOverhead returns the fraction that is billed on top of a link's bytes.
func (p *Profile) PacketOverhead() float64 {
	return max(MinPacketOverhead, p.ComputeHeaderOverhead()+p.ComputeAckOverhead())
}

// ComputeAckOverhead returns the fraction of a link's bytes that returns as TCP ACKs, which consist of headers.
func (p *Profile) ComputeAckOverhead() float64 {
	acksPerPacket := 0.0
	for _, region := range p.Regions {
		acksPerPacket = max(acksPerPacket, region.AcksPerPacket)
	}
	return acksPerPacket * p.ComputeHeaderOverhead()
}

// ComputeHeaderOverhead returns the fraction that packet headers add at the profile's smallest MTU, or zero
// without an MTU.
func (p *Profile) ComputeHeaderOverhead() float64 {
	overhead := 0.0
	for _, region := range p.Regions {
		if region.MTU > 0 {
			overhead = max(overhead, float64(tcpIPHeaderSize+ethernetHeaderSize)/float64(region.MTU-tcpIPHeaderSize))
		}
	}
	return overhead
}
