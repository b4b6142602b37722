// Package mixed rents VMs in the regions of some providers, and uses a pool of hosts in all others.
package mixed

import (
	"context"
	"maps"
	"time"

	"github.com/hopcopy/hopcopy/internal/provision/cloud"
	"github.com/hopcopy/hopcopy/internal/provision/pool"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// Provisioner implements provision.Provisioner, CapacityReporter and GatewayAdopter.
type Provisioner struct {
	// Pool admits no host in a region of Clouds.
	Pool   *pool.Pool
	Clouds *cloud.Provisioner
}

// StartGateway chooses by the region of launch.
func (p *Provisioner) StartGateway(ctx context.Context, launch *wire.Launch) error {
	if p.Clouds.HasRegion(launch.GetRegion()) {
		return p.Clouds.StartGateway(ctx, launch)
	}
	return p.Pool.StartGateway(ctx, launch)
}

// ExtendLease does nothing for a rented VM, whose lease is final.
func (p *Provisioner) ExtendLease(ctx context.Context, gatewayID string, deadline time.Time) error {
	if p.Clouds.HasGateway(gatewayID) {
		return nil
	}
	return p.Pool.ExtendLease(ctx, gatewayID, deadline)
}

// StopGateway asks the clouds first, so that no host can confirm the stop of a VM that is still billed.
func (p *Provisioner) StopGateway(ctx context.Context, gatewayID string) error {
	if p.Clouds.HasGateway(gatewayID) {
		return p.Clouds.StopGateway(ctx, gatewayID)
	}
	return p.Pool.StopGateway(ctx, gatewayID)
}

// AdoptGateway ignores a gateway of the pool, whose host reports it.
func (p *Provisioner) AdoptGateway(gatewayID, region string) {
	p.Clouds.AdoptGateway(gatewayID, region)
}

// ListGateways reads the pool last, because the clouds wait for their list interval.
func (p *Provisioner) ListGateways(ctx context.Context) ([]string, error) {
	rented, err := p.Clouds.ListGateways(ctx)
	if err != nil {
		return nil, err
	}
	hosted, err := p.Pool.ListGateways(ctx)
	return append(rented, hosted...), err
}

// CountVMs returns the hosts of each region of the pool, and the quota of each other.
func (p *Provisioner) CountVMs() map[string]int {
	vmCounts := p.Pool.CountVMs()
	maps.Copy(vmCounts, p.Clouds.CountVMs())
	return vmCounts
}
