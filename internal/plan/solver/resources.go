package solver

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// maxDoublingCount keeps a store's request rate finite.
const maxDoublingCount = 40

// hashingIngressShare is the part of its ingress at which a VM hashes objects in place. Calls are spread at random, so
// some gateways idle while others have a queue.
const hashingIngressShare = 0.85

// locationLoad is the work at the source or at one destination, which no choice of routes changes.
type locationLoad struct {
	region                profile.Region
	access                profile.StoreAccess
	size, hashedSize      units.Bytes
	readCount, writeCount int64
	cpuSeconds            float64
}

// listLocationLoads returns the load of the source, then that of each destination.
func (p *Problem) listLocationLoads() []locationLoad {
	source, _ := p.Profile.LookupRegion(p.Source)
	loads := []locationLoad{{region: source, access: source.StoreRead}}
	for _, demand := range p.Demands {
		loads[0].size += demand.StoreSize
		loads[0].hashedSize += demand.HashedSize
		loads[0].readCount += demand.ReadCount
		loads[0].cpuSeconds += demand.CPUSeconds
	}
	for index, name := range p.Destinations {
		region, _ := p.Profile.LookupRegion(name)
		load := locationLoad{region: region, access: region.StoreWrite}
		for demandIndex := range p.Demands {
			if demand := p.Demands[demandIndex].getPart(index); demand != nil {
				load.size += demand.StoreSize
				load.hashedSize += demand.ComparedSize
				load.readCount += demand.DestinationReadCount
				load.writeCount += demand.WriteCount
				load.cpuSeconds += demand.CPUSeconds
			}
		}
		loads = append(loads, load)
	}
	return loads
}

// busiestResource is the one of several resources that needs the most time for the job.
type busiestResource struct {
	seconds      float64
	name, region string
}

// addResource considers a resource that does work at rate. A zero rate means unlimited.
func (r *busiestResource) addResource(name, region string, work, rate float64) {
	if rate > 0 && work/rate > r.seconds {
		*r = busiestResource{work / rate, name, region}
	}
}

func (r *busiestResource) String() string { return r.name + " in " + r.region }

// computeStoreLimit returns the highest mean rate that the stores allow, which may be infinite, and names that limit.
func (p *Problem) computeStoreLimit() (rate units.Gbps, description string) {
	busiest := slices.MaxFunc(p.listStoreResources(), func(a, b busiestResource) int {
		return cmp.Compare(a.seconds, b.seconds)
	})
	return units.Gbps(p.getGigabits() / busiest.seconds), busiest.String()
}

// listStoreResources returns the busiest resource of the store of each location.
func (p *Problem) listStoreResources() []busiestResource {
	resources := make([]busiestResource, 1+len(p.Destinations))
	for index, load := range p.listLocationLoads() {
		busiest := &resources[index]
		if estimate, exists := p.StoreRates[index]; exists {
			load.access = profile.StoreAccess{Bandwidth: estimate}
		}
		if index == 0 {
			p.addStoreAccess(busiest, &load.region, load.access, load.size+load.hashedSize, load.readCount)
			continue
		}
		p.addStoreAccess(busiest, &load.region, load.access, load.size, load.writeCount)
		if load.hashedSize > 0 {
			p.addStoreAccess(busiest, &load.region, load.region.StoreRead, load.hashedSize, load.readCount)
		}
	}
	return resources
}

// addStoreAccess considers the reads or the writes of the store in region.
func (p *Problem) addStoreAccess(
	busiest *busiestResource, region *profile.Region, access profile.StoreAccess, size units.Bytes, requestCount int64,
) {
	busiest.addResource("store bandwidth", region.Name, float64(size), access.Bandwidth.BytesPerSecond())
	count := float64(requestCount)
	meanRate := computeMeanRequestRate(count, access.RequestsPerSecond, region.StoreDoublingTime, p.StoreLoadTime)
	busiest.addResource("store request rate", region.Name, count, meanRate)
}

// computeMeanRequestRate returns the mean rate of the requestCount requests that follow loadTime,
// at a store that starts at initialRate and doubles it after each doublingTime.
func computeMeanRequestRate(requestCount, initialRate float64, doublingTime, loadTime time.Duration) float64 {
	if doublingTime == 0 || initialRate == 0 || requestCount == 0 {
		return initialRate
	}
	rate := math.Ldexp(initialRate, int(min(loadTime/doublingTime, maxDoublingCount)))
	stepSeconds := (doublingTime - loadTime%doublingTime).Seconds()
	remainingCount := requestCount
	seconds := 0.0
	for remainingCount > rate*stepSeconds {
		remainingCount -= rate * stepSeconds
		seconds += stepSeconds
		rate *= 2
		stepSeconds = doublingTime.Seconds()
	}
	return requestCount / (seconds + remainingCount/rate)
}

// vmLoad is the work of a region's VMs at the locations in that region.
type vmLoad struct {
	// busiest holds the time that one VM would need.
	busiest     busiestResource
	writtenSize units.Bytes
}

// sumVMLoad returns the load of region, given the result of listLocationLoads.
func sumVMLoad(loads []locationLoad, region *profile.Region) (total vmLoad) {
	var requestCount, cpuSeconds, ingressBytes float64
	for index := range loads {
		if load := &loads[index]; load.region.Name == region.Name {
			requestCount += float64(load.readCount + load.writeCount)
			cpuSeconds += load.cpuSeconds
			if load.hashedSize > 0 {
				ingressBytes += float64(load.size) + float64(load.hashedSize)/hashingIngressShare
			}
			if index > 0 {
				total.writtenSize += load.size
			}
		}
	}
	total.busiest.addResource("request rate of the VMs", region.Name, requestCount, region.VMRequestsPerSecond)
	total.busiest.addResource("hashing rate of the VMs", region.Name, ingressBytes, region.VMIngress.BytesPerSecond())
	total.busiest.addResource("CPU of the VMs", region.Name, cpuSeconds, region.VMCores)
	return total
}

// ComputeMinCPUSeconds returns the transfer time that the endpoints' CPUs need with all the VMs that they may have.
func (p *Problem) ComputeMinCPUSeconds() float64 {
	var busiest busiestResource
	cpuSeconds := map[string]float64{}
	for _, load := range p.listLocationLoads() {
		name := load.region.Name
		cpuSeconds[name] += load.cpuSeconds
		busiest.addResource("", name, cpuSeconds[name], load.region.VMCores*float64(p.GetVMLimit(load.region)))
	}
	return busiest.seconds
}
