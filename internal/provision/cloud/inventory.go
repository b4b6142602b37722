package cloud

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/provision"
)

const (
	// VisibilityTimeout is how long a provider's eventually consistent listing may lag a start or a deletion.
	VisibilityTimeout = time.Minute
	// recordRetention is how long the region of an unlisted VM is kept for a stop.
	recordRetention = 10 * time.Minute
	quotaInterval   = 10 * time.Minute
)

// An inventory is what this process knows of one provider's gateway VMs and quotas.
// While the provider or one of its regions cannot be listed, it keeps the last listing, so that the others stay in use.
type inventory struct {
	driver  Driver
	regions []profile.Region
	logger  *slog.Logger

	mutex sync.Mutex
	vms   map[string]vmRecord
	// vmCounts has no entry for a region until its listing has succeeded. quotaTimes has the same keys.
	vmCounts   map[string]int
	quotaTimes map[string]time.Time
}

type vmRecord struct {
	region     string
	state      vmState
	updateTime time.Time
}

type vmState int

const (
	// vmUnlisted is a VM whose start is pending or has failed, or that has left the listing.
	vmUnlisted vmState = iota
	vmStarted
	vmListed
	vmDeleted
)

func (i *inventory) getRecord(gatewayID string) (vmRecord, bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	record, exists := i.vms[provision.GetVMName(gatewayID)]
	return record, exists
}

func (i *inventory) setState(gatewayID, region string, state vmState) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.vms[provision.GetVMName(gatewayID)] = vmRecord{region: region, state: state, updateTime: time.Now()}
}

// refreshListing lists the provider's VMs, and reads its quotas if they are old.
func (i *inventory) refreshListing(ctx context.Context) error {
	vms, err := i.driver.ListVMs(ctx)
	var failedRegions []string
	if regionErr, isPartial := errors.AsType[*RegionError](err); isPartial {
		i.logger.Warn("listing VMs failed", "regions", regionErr.Regions, "error", err)
		failedRegions = regionErr.Regions
	} else if err != nil {
		return err
	}
	i.applyListing(vms, failedRegions)
	i.refreshQuotas(ctx, failedRegions)
	return nil
}

func (i *inventory) applyListing(vms []VM, failedRegions []string) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for gatewayID, record := range i.vms {
		if slices.Contains(failedRegions, record.region) {
			continue
		}
		if age := time.Since(record.updateTime); age > recordRetention {
			delete(i.vms, gatewayID)
		} else if record.state == vmListed || age > VisibilityTimeout {
			record.state = vmUnlisted
			i.vms[gatewayID] = record
		}
	}
	for _, vm := range vms {
		if IsGateway(vm) && i.vms[vm.Name].state != vmDeleted {
			i.vms[vm.Name] = vmRecord{region: vm.Region, state: vmListed, updateTime: time.Now()}
		}
	}
}

func (i *inventory) isQuotaDue(region string) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return time.Since(i.quotaTimes[region]) > quotaInterval
}

// refreshQuotas keeps the profile's limit for a region whose quota cannot be read.
func (i *inventory) refreshQuotas(ctx context.Context, skippedRegions []string) {
	var readers sync.WaitGroup
	for _, region := range i.regions {
		_, name := SplitRegion(region.Name)
		if slices.Contains(skippedRegions, name) || !i.isQuotaDue(region.Name) {
			continue
		}
		readers.Go(func() {
			count := region.MaxVMs
			if vcpuCount, err := i.driver.ReadVCPUQuota(ctx, name, region.InstanceType); err != nil {
				i.logger.Warn("reading the quota failed", "region", region.Name, "error", err)
			} else {
				count = vcpuCount / max(int(region.VMCores), 1)
			}
			i.mutex.Lock()
			defer i.mutex.Unlock()
			i.vmCounts[region.Name] = count
			i.quotaTimes[region.Name] = time.Now()
		})
	}
	readers.Wait()
}

func (i *inventory) listGateways() (gatewayIDs []string) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for gatewayID, record := range i.vms {
		if record.state == vmStarted || record.state == vmListed {
			gatewayIDs = append(gatewayIDs, gatewayID)
		}
	}
	return gatewayIDs
}

func (i *inventory) copyVMCounts(vmCounts map[string]int) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	maps.Copy(vmCounts, i.vmCounts)
}
