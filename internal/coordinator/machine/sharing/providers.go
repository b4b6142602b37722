package sharing

import (
	"fmt"
	"iter"
	"slices"

	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// ProviderQuotas holds what is free of each provider's account-wide VM quota.
type ProviderQuotas struct {
	network *profile.Profile
	// freeCounts lacks the providers without a quota.
	freeCounts map[string]int
}

// NewProviderQuotas returns the quotas of network, less one VM for each of rentedRegions.
func NewProviderQuotas(network *profile.Profile, rentedRegions iter.Seq[string]) ProviderQuotas {
	q := ProviderQuotas{network: network, freeCounts: map[string]int{}}
	for index := range network.Regions {
		if region := &network.Regions[index]; region.ProviderMaxVMs > 0 {
			q.freeCounts[region.Provider] = region.ProviderMaxVMs
		}
	}
	if len(q.freeCounts) == 0 {
		return q
	}
	for name := range rentedRegions {
		if provider := q.getRegion(name).Provider; q.freeCounts[provider] > 0 {
			q.freeCounts[provider]--
		}
	}
	return q
}

// getRegion returns the zero value for a region that the profile no longer has.
func (q ProviderQuotas) getRegion(name string) profile.Region {
	region, _ := q.network.LookupRegion(name)
	return region
}

// ComputeVMLimits returns the VMs that a job may plan for at each provider with a quota, or nil if none has one.
// Each of endpointRegions gets one VM, which the job may wait for.
func (q ProviderQuotas) ComputeVMLimits(endpointRegions []string) map[string]int {
	if len(q.freeCounts) == 0 {
		return nil
	}
	endpointCounts := map[string]int{}
	for _, name := range endpointRegions {
		endpointCounts[q.getRegion(name).Provider]++
	}
	limits := map[string]int{}
	for provider, freeCount := range q.freeCounts {
		limits[provider] = max(freeCount, endpointCounts[provider])
	}
	return limits
}

// FindShortage returns the first of regions for which the quotas have no VM if each gets one, or "".
func (q ProviderQuotas) FindShortage(regions []string) string {
	neededCounts := map[string]int{}
	for _, name := range regions {
		provider := q.getRegion(name).Provider
		neededCounts[provider]++
		if freeCount, hasQuota := q.freeCounts[provider]; hasQuota && neededCounts[provider] > freeCount {
			return name
		}
	}
	return ""
}

// DescribeLimit names the quota of the provider of the named region.
func (q ProviderQuotas) DescribeLimit(name string) string {
	region := q.getRegion(name)
	return fmt.Sprintf("the account at %s is at its limit of %d VMs", region.Provider, region.ProviderMaxVMs)
}

// ReserveVMs takes one VM for each of regions, and deletes those for which the quota has none.
func (q ProviderQuotas) ReserveVMs(regions []string) []string {
	return slices.DeleteFunc(regions, func(name string) bool {
		region := q.getRegion(name)
		if region.ProviderMaxVMs == 0 {
			return false
		}
		q.freeCounts[region.Provider]--
		return q.freeCounts[region.Provider] < 0
	})
}
