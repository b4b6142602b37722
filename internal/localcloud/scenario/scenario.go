// Package scenario describes a job and everything that its cloud will do, fixed before the run so that no fault
// depends on the controller.
// Times are seconds from submit, intervals exclude their end, and a region is an index into Scenario.Regions.
package scenario

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"os"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

const secondsPerHour = 3600

// Scenario is the JSON document that internal/localcloud/README.md specifies.
type Scenario struct {
	Seed         uint64  `json:"seed"`
	SizeGB       float64 `json:"size_gb"`
	CapUSD       float64 `json:"cap_usd"`
	Source       int     `json:"source"`
	Destinations []int   `json:"destinations"`
	// Demands is empty if every destination lacks everything.
	Demands []Demand `json:"demands,omitempty"`
	// WireOverhead is the framing and headers per payload byte, which are billed and use capacity.
	WireOverhead float64 `json:"wire_overhead"`
	// Horizon is the time up to which the scenario is defined.
	Horizon float64 `json:"horizon_s"`
	// DriftStep is the time for which a link keeps one interpolated factor.
	DriftStep float64  `json:"drift_step_s"`
	Regions   []Region `json:"regions"`
	Links     []Link   `json:"links"`
	// Stores is empty for stores without limits, or holds the source's and then each destination's.
	Stores []Store `json:"stores"`
	// StoreWriteFactors multiply the profile's write bandwidth of the stores in these regions, in the local cloud only.
	StoreWriteFactors map[int]float64 `json:"store_write_factors,omitempty"`
	Events
}

// Events are the faults of a scenario, and the delays of its VMs.
type Events struct {
	LinkFaults    []LinkFault    `json:"link_faults"`
	SlotResets    []SlotReset    `json:"slot_resets"`
	Freezes       []Freeze       `json:"vm_freezes"`
	Refusals      []Refusal      `json:"refusals"`
	RegionOutages []RegionOutage `json:"region_outages,omitempty"`
	// No byte moves during Stalls, and the coordinators are unreachable during Partitions.
	Stalls     []Interval `json:"stalls"`
	Partitions []Interval `json:"partitions"`
}

// Demand is the Share of the job's size that one set of destinations lacks. The shares add up to 1.
type Demand struct {
	// Bit i of DestinationMask refers to Scenario.Destinations[i].
	DestinationMask uint32  `json:"destination_mask"`
	Share           float64 `json:"share"`
}

// ListDemands returns at least one demand.
func (s *Scenario) ListDemands() []Demand {
	if len(s.Demands) == 0 {
		return []Demand{{DestinationMask: 1<<len(s.Destinations) - 1, Share: 1}}
	}
	return s.Demands
}

func (s *Scenario) validateDemands() error {
	const shareTolerance = 1e-6
	var totalShare float64
	for _, demand := range s.ListDemands() {
		if demand.DestinationMask == 0 || bits.Len32(demand.DestinationMask) > len(s.Destinations) || demand.Share <= 0 {
			return fmt.Errorf("demand %+v needs a positive share, and some of the %d destinations", demand, len(s.Destinations))
		}
		totalShare += demand.Share
	}
	if math.Abs(totalShare-1) > shareTolerance {
		return fmt.Errorf("the shares of demands add up to %v, expected 1", totalShare)
	}
	return nil
}

// Region holds the limits and the price of a region's VMs.
type Region struct {
	Name      string           `json:"name"`
	MaxVMs    int              `json:"max_vms"`
	VMEgress  units.Gbps       `json:"vm_egress_gbps"`
	VMIngress units.Gbps       `json:"vm_ingress_gbps"`
	VMPrice   units.USDPerHour `json:"vm_usd_per_hour"`
}

// Link is a direction whose true rate at the start of each hour is RatePerVM times an element of HourlyFactors.
type Link struct {
	Src           int            `json:"src"`
	Dst           int            `json:"dst"`
	RatePerVM     units.Gbps     `json:"gbps_per_vm"`
	Price         units.USDPerGB `json:"usd_per_gb"`
	HourlyFactors []float64      `json:"hourly_factors"`
}

// Load reads and validates a scenario.
func Load(path string) (*Scenario, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s, err := Parse(content)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	return s, nil
}

// Save writes the scenario to path.
func (s *Scenario) Save(path string) error {
	content, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, content, 0o644)
}

// Parse decodes and validates a scenario.
func Parse(content []byte) (*Scenario, error) {
	s := &Scenario{}
	if err := json.Unmarshal(content, s); err != nil {
		return nil, err
	}
	return s, s.validate()
}

func (s *Scenario) validate() error {
	if min(s.SizeGB, s.CapUSD, s.Horizon, s.DriftStep) <= 0 || len(s.Destinations) == 0 {
		return errors.New("size_gb, cap_usd, horizon_s and drift_step_s must be positive, and destinations not empty")
	}
	regions := append([]int{s.Source}, s.Destinations...)
	if count := len(s.Stores); count > 0 && count != len(regions) {
		return fmt.Errorf("stores has %d elements, expected none or %d", count, len(regions))
	}
	for _, link := range s.Links {
		regions = append(regions, link.Src, link.Dst)
		if count := len(link.HourlyFactors); float64(count-1)*secondsPerHour < s.Horizon {
			return fmt.Errorf("%d hourly_factors do not cover horizon_s=%v", count, s.Horizon)
		}
	}
	for region, factor := range s.StoreWriteFactors {
		regions = append(regions, region)
		if factor <= 0 {
			return fmt.Errorf("store_write_factors has %v for region %d, expected a positive number", factor, region)
		}
	}
	for _, fault := range s.LinkFaults {
		regions = append(regions, fault.Src, fault.Dst)
	}
	for _, reset := range s.SlotResets {
		regions = append(regions, reset.Region)
		if len(reset.BootTimes) == 0 {
			return fmt.Errorf("the reset of slot %d in region %d has no boot time", reset.Index, reset.Region)
		}
	}
	for _, freeze := range s.Freezes {
		regions = append(regions, freeze.Region)
	}
	for _, refusal := range s.Refusals {
		regions = append(regions, refusal.Region)
	}
	for _, outage := range s.RegionOutages {
		regions = append(regions, outage.Region)
	}
	if lowest, highest := slices.Min(regions), slices.Max(regions); lowest < 0 || highest >= len(s.Regions) {
		return fmt.Errorf("region indexes range from %d to %d, expected 0 to %d", lowest, highest, len(s.Regions)-1)
	}
	return s.validateDemands()
}

// GetLinkKey returns the names of two regions.
func (s *Scenario) GetLinkKey(src, dst int) profile.LinkKey {
	return profile.LinkKey{Src: s.Regions[src].Name, Dst: s.Regions[dst].Name}
}

// ListEndpoints returns the names of the source region and then of the destination regions.
func (s *Scenario) ListEndpoints() []string {
	names := []string{s.Regions[s.Source].Name}
	for _, region := range s.Destinations {
		names = append(names, s.Regions[region].Name)
	}
	return names
}

// ComputeDrift returns the factor of link at time, without faults.
func (s *Scenario) ComputeDrift(link *Link, time float64) float64 {
	hours := (time - math.Mod(time, s.DriftStep)) / secondsPerHour
	hour := min(int(hours), len(link.HourlyFactors)-2)
	weight := min(hours-float64(hour), 1)
	return (1-weight)*link.HourlyFactors[hour] + weight*link.HourlyFactors[hour+1]
}
