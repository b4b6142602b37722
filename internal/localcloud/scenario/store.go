package scenario

import (
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// A key range splits when it has stayed above SplitUtilization of its limit for SplitTime.
const (
	SplitTime        = 20 * time.Minute
	SplitUtilization = 0.8
)

// A job has KeysPerGB keys, and LargeByteShare of its bytes in objects that are written in parts of PartSize.
const (
	KeysPerGB      = 900
	LargeByteShare = 0.95
	PartSize       = 8 * units.MiB
)

// Store holds the limits of reading from the source's bucket, or of writing to a destination's. Zero is unlimited.
type Store struct {
	// RequestsPerSecond applies to each key range. A bucket starts as one range.
	RequestsPerSecond float64    `json:"requests_per_second"`
	Bandwidth         units.Gbps `json:"gbps"`
	// UsesVMEgress makes writes count against the VM's egress limit.
	UsesVMEgress bool `json:"uses_vm_egress"`
	// ListedKeysPerSecond is set for the source. It is the rate of its parallel listing, and of the final check.
	ListedKeysPerSecond float64 `json:"listed_keys_per_second"`
	// LimitsReads makes the limits of a destination apply to its reads.
	LimitsReads bool `json:"limits_reads,omitempty"`
}

// readLimits is keyed by provider.
var readLimits = map[string]Store{"aws": {RequestsPerSecond: 5500}, "gcp": {RequestsPerSecond: 5000}}

// ComputeListingRate returns the keys per second of requestCount concurrent listing requests.
func ComputeListingRate(requestCount int) float64 {
	const keysPerPage, pageSeconds = 1000, 0.15
	return float64(requestCount) * keysPerPage / pageSeconds
}

// AddStoreLimits gives each endpoint the bucket of the provider that its region's name starts with.
func (s *Scenario) AddStoreLimits(azureIngress units.Gbps, listingConcurrency int) {
	destinations := map[string]Store{
		"aws":   {RequestsPerSecond: 3500},
		"gcp":   {RequestsPerSecond: 1000},
		"azure": {Bandwidth: azureIngress, UsesVMEgress: true},
	}
	s.Stores = nil
	for index, region := range s.ListEndpoints() {
		provider, _, _ := strings.Cut(region, ":")
		store := destinations[provider]
		if index == 0 {
			store = readLimits[provider]
			store.ListedKeysPerSecond = ComputeListingRate(listingConcurrency)
		}
		s.Stores = append(s.Stores, store)
	}
}

// LimitDestinationReads replaces the write limits of the destinations, if any, with their providers' read limits.
func (s *Scenario) LimitDestinationReads() {
	for index := 1; index < len(s.Stores); index++ {
		provider, _, _ := strings.Cut(s.ListEndpoints()[index], ":")
		s.Stores[index] = readLimits[provider]
		s.Stores[index].LimitsReads = true
	}
}
