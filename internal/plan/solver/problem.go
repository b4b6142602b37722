// Package solver chooses multicast routes and VM counts by branch-and-price.
// All sizes and rates are in wire bytes. Package quote converts a job's constraints into these terms.
package solver

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

const (
	// MaxDestinations is the number of bits of a destination mask.
	MaxDestinations = 32
	// MaxExactDestinations bounds exact pricing, whose time grows as 3^destinations. Larger jobs are priced heuristically.
	MaxExactDestinations = 8
	// MaxSize keeps every byte count, and at prices up to $1 per GB every amount of money, within an int64.
	MaxSize = 100_000 * units.TB
)

// Strategy is the class of routes that a plan may use.
type Strategy string

const (
	// Multicast routes are trees that reach all destinations.
	Multicast Strategy = "multicast"
	// Unicast routes are paths to one destination each.
	Unicast Strategy = "unicast"
	// Direct routes are single links to one destination each.
	Direct Strategy = "direct"
)

// validateStrategy accepts the empty strategy, which selects Multicast.
func validateStrategy(strategy Strategy) error {
	switch strategy {
	case "", Multicast, Unicast, Direct:
		return nil
	default:
		return fmt.Errorf("strategy is %q, expected multicast, unicast or direct", strategy)
	}
}

// Demand is data that one set of destinations lacks.
type Demand struct {
	// Bit i of DestinationMask refers to Problem.Destinations[i].
	DestinationMask uint32
	WireSize        units.Bytes
	// StoreSize is read at the source and written at each destination of the mask.
	StoreSize units.Bytes
	// HashedSize is read and hashed at the source, and ComparedSize at each destination of the mask. Neither is sent.
	HashedSize, ComparedSize units.Bytes
	// ReadCount requests are made at the source, and the others at each destination of the mask.
	ReadCount, WriteCount, DestinationReadCount int64
	// RetrievalFee is what the source's storage classes charge beyond the request fees.
	RetrievalFee units.Money
	// CPUSeconds are spent at the source, and again at each destination of the mask.
	CPUSeconds float64
	// Parts is set if the demand merges several sets of destinations. It holds what each destination of the mask lacks,
	// and the other fields then apply only to the source.
	Parts []Demand
}

// getPart returns the demand at one destination, or nil.
func (d *Demand) getPart(destinationIndex int) *Demand {
	if d.DestinationMask>>destinationIndex&1 == 0 {
		return nil
	}
	for index := range d.Parts {
		if d.Parts[index].DestinationMask == 1<<destinationIndex {
			return &d.Parts[index]
		}
	}
	return d
}

// Reserve is money that the cap must cover beyond the expected bill.
type Reserve struct {
	// EgressFraction is added to every link's price.
	EgressFraction float64
	// AckFraction is the part of a link's bytes that returns as ACKs. EgressFraction covers it at the link's own price.
	AckFraction float64
	// Every VM reserves Lease of extra rental, Allowance, and ControlPrice for as long as it transfers.
	Lease        time.Duration
	Allowance    units.Money
	ControlPrice units.USDPerHour
	// A VM that is not live yet also reserves StartupTime of rental and StartupCost.
	StartupTime time.Duration
	StartupCost units.Money
}

// ComputeAckSurcharge returns what a link's ACKs cost beyond EgressFraction, if the reverse link is more expensive.
func (r Reserve) ComputeAckSurcharge(network *profile.Profile, key profile.LinkKey) units.USDPerGB {
	if r.AckFraction == 0 {
		return 0
	}
	difference := network.CeilingPrice(key.Dst, key.Src) - network.CeilingPrice(key.Src, key.Dst)
	return max(difference, 0) * units.USDPerGB(r.AckFraction)
}

// Problem is a transfer to plan. Destinations may share a region with each other or with the source.
type Problem struct {
	Profile      *profile.Profile
	Source       string
	Destinations []string
	// All demands run at once.
	Demands  []Demand
	Strategy Strategy
	// VMLimits lowers the profile's limit of the regions that it names.
	VMLimits map[string]int
	// MinVMs are paid for whether a plan uses them or not. With MinVMs equal to VMLimits in every region,
	// the fleet is fixed and the problem is a linear program.
	MinVMs map[string]int
	// ProviderVMLimits lowers the account-wide quota of the providers that it names.
	ProviderVMLimits map[string]int
	// LiveVMs have already paid their boot time and minimum billing.
	LiveVMs map[string]int
	// PaidTime is what remains of the current billing increment of a region's live VMs.
	PaidTime map[string]time.Duration
	// LinkRates replaces the per-VM rate of the links that it names. Zero removes a link.
	LinkRates map[profile.LinkKey]units.Gbps
	// VMEgress and VMIngress replace the per-VM rates of the regions that they name. Each must be positive.
	VMEgress, VMIngress map[string]units.Gbps
	// StoreRates replaces the limits of the stores that it names with a positive rate in stored bytes.
	// Index 0 is the source, and 1+i is Destinations[i].
	StoreRates map[int]units.Gbps
	// StoreLoadTime is how long the stores have been raising their request rates under this job's load.
	StoreLoadTime time.Duration
	// PeriodShares holds the fraction of the data that is sent in each billing period. Nil means one period.
	PeriodShares []float64
	// HeaderFraction is what packet headers add to the wire bytes. It lowers the profile's link and VM rates,
	// but not the rates that replace them.
	HeaderFraction float64
	Reserve        Reserve
	// InitialRoutes are those of an earlier plan. A heuristic search starts from them, so that little work finds a plan
	// that is as good, and similar. Only their masks, rates and links count.
	InitialRoutes []Route
	// TimeLimit bounds each call of a Solver with exact pricing. Zero selects DefaultTimeLimit.
	TimeLimit time.Duration
	// WorkLimit, if positive, replaces TimeLimit, so that results do not depend on the machine.
	// A search stops branching after that many operations, of one or two nanoseconds each.
	WorkLimit int64
}

// Validate reports input that no solver call accepts.
func (p *Problem) Validate() error {
	if count := len(p.Destinations); count < 1 || count > MaxDestinations {
		return fmt.Errorf("the job has %d destinations, expected 1 to %d", count, MaxDestinations)
	}
	for _, name := range p.ListEndpoints() {
		if _, err := p.Profile.LookupRegion(name); err != nil {
			return err
		}
	}
	for _, rates := range []iter.Seq[units.Gbps]{
		maps.Values(p.VMEgress), maps.Values(p.VMIngress), maps.Values(p.StoreRates),
	} {
		for rate := range rates {
			if !(rate > 0) {
				return fmt.Errorf("an estimated VM or store rate is %v, expected a positive rate", rate)
			}
		}
	}
	var gigabytes float64
	for _, demand := range p.Demands {
		if demand.DestinationMask > p.getFullMask() ||
			min(demand.WireSize, demand.StoreSize, demand.HashedSize, demand.ComparedSize) < 0 ||
			min(demand.ReadCount, demand.WriteCount, demand.DestinationReadCount) < 0 {
			return fmt.Errorf("demand %+v has a negative quantity or an unknown destination", demand)
		}
		gigabytes += max(demand.WireSize, demand.StoreSize, demand.HashedSize).Gigabytes()
	}
	highestPrice := max(1, float64(p.Profile.HighestPrice(profile.ControlRegion)))
	if limit := MaxSize.Gigabytes() / highestPrice; gigabytes > limit {
		return fmt.Errorf("the job has %.0f GB, which exceeds the limit of %.0f GB", gigabytes, limit)
	}
	return validateStrategy(p.Strategy)
}

// ListEndpoints returns the source region and the destination regions, each once.
func (p *Problem) ListEndpoints() []string {
	endpoints := []string{p.Source}
	for _, name := range p.Destinations {
		if !slices.Contains(endpoints, name) {
			endpoints = append(endpoints, name)
		}
	}
	return endpoints
}

// WireSize returns the bytes that at least one destination lacks.
func (p *Problem) WireSize() units.Bytes { return sumWireSize(p.Demands, p.getFullMask()) }

func (p *Problem) isExact() bool { return len(p.Destinations) <= MaxExactDestinations }

func (p *Problem) getFullMask() uint32 { return 1<<len(p.Destinations) - 1 }

// getRegionMask returns the destinations that are in the named region.
func (p *Problem) getRegionMask(name string) uint32 {
	var mask uint32
	for index, destination := range p.Destinations {
		if destination == name {
			mask |= 1 << index
		}
	}
	return mask
}

// GetVMLimit returns the number of VMs that a plan may use in region.
func (p *Problem) GetVMLimit(region profile.Region) int {
	if limit, ok := p.VMLimits[region.Name]; ok {
		return max(0, min(limit, region.MaxVMs))
	}
	return region.MaxVMs
}

// getProviderVMLimit returns the number of VMs that a plan may use in all regions of region's provider.
func (p *Problem) getProviderVMLimit(region profile.Region) int {
	limit := cmp.Or(region.ProviderMaxVMs, math.MaxInt)
	if lowered, exists := p.ProviderVMLimits[region.Provider]; exists {
		return min(limit, lowered)
	}
	return limit
}

// getMinVMCount returns the number of VMs that every plan has in region.
func (p *Problem) getMinVMCount(region profile.Region) int {
	count := p.MinVMs[region.Name]
	if region.Name == p.Source || p.getRegionMask(region.Name) != 0 {
		count = max(count, 1)
	}
	return min(count, p.GetVMLimit(region))
}

// applyVMRates returns region with the problem's VMEgress and VMIngress, and its VM rates in wire bytes.
func (p *Problem) applyVMRates(region profile.Region) profile.Region {
	region.VMEgress = cmp.Or(p.VMEgress[region.Name], p.removeHeaders(region.VMEgress))
	region.VMIngress = cmp.Or(p.VMIngress[region.Name], p.removeHeaders(region.VMIngress))
	region.EgressQuota = p.removeHeaders(region.EgressQuota)
	if region.VMTotalEgress > 0 {
		region.VMTotalEgress = p.removeHeaders(region.VMTotalEgress)
		region.VMEgress = min(region.VMEgress, region.VMTotalEgress)
	}
	return region
}

func (p *Problem) getLinkRate(link profile.Link) units.Gbps {
	if rate, ok := p.LinkRates[link.LinkKey]; ok {
		return rate
	}
	return p.removeHeaders(link.RatePerVM)
}

// removeHeaders converts a rate of the profile to wire bytes.
func (p *Problem) removeHeaders(rate units.Gbps) units.Gbps {
	return rate / units.Gbps(1+p.HeaderFraction)
}

// getGigabits returns the wire size. An empty job counts as one byte, so that its rate is defined.
func (p *Problem) getGigabits() float64 { return max(1, p.WireSize()).Gigabytes() * 8 }
