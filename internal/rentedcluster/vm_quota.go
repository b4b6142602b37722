package rentedcluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
	"github.com/hopcopy/hopcopy/internal/provision/providers"
)

const (
	// coordinatorVCPUCount is that of each of coordinatorTypes.
	coordinatorVCPUCount = 2
	quotaTimeout         = 20 * time.Second
)

// ErrNoQuota means that the account cannot run a gateway in a region.
var ErrNoQuota = errors.New("the quota allows 0")

// A reservingDriver reports the quotas that remain beside the cluster's coordinator and its standby.
type reservingDriver struct {
	cloud.Driver
	// coordinatorRegion is at the driver's provider, and has its prefix.
	coordinatorRegion string
	vmCount           int
}

func (d reservingDriver) ReadVCPUQuota(
	ctx context.Context, region, instanceType string, reserved ...cloud.Reservation,
) (int, error) {
	if provider, name := cloud.SplitRegion(d.coordinatorRegion); name == region {
		reserved = append(slices.Clip(reserved),
			cloud.Reservation{InstanceType: coordinatorTypes[provider], VCPUCount: d.vmCount * coordinatorVCPUCount})
	}
	return d.Driver.ReadVCPUQuota(ctx, region, instanceType, reserved...)
}

// ReadVMQuota returns how many VMs of the region's type the account may run there, or ErrNoQuota instead of zero.
// isSource means that the coordinator runs there too.
func (c *Cluster) ReadVMQuota(ctx context.Context, region profile.Region, isSource bool) (int, error) {
	provider, name := cloud.SplitRegion(region.Name)
	if !slices.Contains(c.Providers, provider) {
		return 0, fmt.Errorf("the cluster has only the providers %v; log in and run 'hopcopy init' again", c.Providers)
	}
	ctx, cancel := context.WithTimeout(ctx, quotaTimeout)
	defer cancel()
	driver, err := providers.Connect(ctx, provider, c.authority.DeriveClusterID())
	if err != nil {
		return 0, err
	}
	coordinatorNote := ""
	if isSource {
		driver = reservingDriver{driver, region.Name, c.countCoordinatorVMs()}
		coordinatorNote = fmt.Sprintf(" and %d for the coordinator", c.countCoordinatorVMs()*coordinatorVCPUCount)
	}
	vcpuCount, err := driver.ReadVCPUQuota(ctx, name, region.InstanceType)
	vmCount := vcpuCount / max(int(region.VMCores), 1)
	if err == nil && vmCount == 0 {
		err = fmt.Errorf("%w of the %d %s VMs that a plan may use in %s; enable the region, or ask for %v vCPUs each%s",
			ErrNoQuota, region.MaxVMs, region.InstanceType, region.Name, region.VMCores, coordinatorNote)
	}
	return vmCount, err
}

// checkEndpointQuotas returns ErrNoQuota if no gateway can run in the region of one of the locations of spec.
// A quota that cannot be read is ignored, as in the coordinator's plans.
func (c *Cluster) checkEndpointQuotas(ctx context.Context, network *profile.Profile, spec *hopcopyv1.JobSpec) error {
	for _, region := range network.Regions {
		if !spec.IsEndpointRegion(region.Name) {
			continue
		}
		if _, err := c.ReadVMQuota(ctx, region, region.Name == spec.GetSource().GetRegion()); errors.Is(err, ErrNoQuota) {
			return err
		}
	}
	return nil
}
