package cloud

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/provision"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// DefaultLease is the time by which a VM's termination follows the expected end of its work.
	DefaultLease = 10 * time.Minute
	// MaxLease keeps every termination time within a day, as Azure requires.
	MaxLease = 12 * time.Hour
	// DefaultShutdownTime covers schedulers with a resolution of one minute, and a slow deallocation.
	DefaultShutdownTime = 5 * time.Minute
	// StartTimeout covers the creation of a region's network and of a VM.
	StartTimeout = 5 * time.Minute
	stopTimeout  = 5 * time.Minute
	// listTimeout keeps an unresponsive provider from failing the listing of the others.
	listTimeout = 20 * time.Second
	// refusalRetention is how long a region's refusal answers further starts without a request.
	refusalRetention = 10 * time.Second
)

// Config configures a Provisioner.
type Config struct {
	// Drivers is keyed by the prefix of the profile's regions.
	Drivers map[string]Driver
	// Profile is not scaled.
	Profile        *profile.Profile
	Binary         *Binary
	CertificatePEM []byte
	ListInterval   time.Duration
	Logger         *slog.Logger
	// ChecksPeerAddress accepts a VM's tokens only from its public address.
	// The VMs must then reach the coordinator at a public address, without a proxy.
	ChecksPeerAddress bool
}

// Provisioner implements provision.Provisioner, CapacityReporter and GatewayAdopter. Its leases are final.
type Provisioner struct {
	inventories map[string]*inventory
	join        *joinService
	listLimiter *rate.Limiter
	// calls merges a repeated call with the one that is still running.
	calls singleflight.Group
	// preparedRegions is a set of region names. refusals maps them to recent errors.
	preparedRegions, refusals sync.Map
}

// New sends no request.
func New(config Config) *Provisioner {
	p := &Provisioner{
		inventories: map[string]*inventory{}, listLimiter: rate.NewLimiter(rate.Every(config.ListInterval), 1),
	}
	p.join = &joinService{
		binary: config.Binary, certificatePEM: config.CertificatePEM, stopGateway: p.StopGateway,
		permits: map[permit]*pendingJoin{}, tenancies: map[string]*tenancy{},
		checksPeerAddress: config.ChecksPeerAddress, logger: config.Logger,
	}
	for provider, driver := range config.Drivers {
		p.inventories[provider] = &inventory{
			driver: driver, logger: config.Logger.With("provider", provider),
			vms: map[string]vmRecord{}, vmCounts: map[string]int{}, quotaTimes: map[string]time.Time{},
		}
	}
	for _, region := range config.Profile.Regions {
		if provider, _ := SplitRegion(region.Name); p.inventories[provider] != nil {
			p.inventories[provider].regions = append(p.inventories[provider].regions, region)
		}
	}
	return p
}

// GetJoinHandler returns the handler of JoinPath, which authenticates its callers.
func (p *Provisioner) GetJoinHandler() http.Handler { return p.join }

// StartGateway keeps launch, which holds the gateway's private key, until the VM redeems its join token.
func (p *Provisioner) StartGateway(ctx context.Context, launch *wire.Launch) error {
	if launch.GetPreviousGatewayId() != "" {
		return p.join.takeOverVM(launch)
	}
	if refusal, isRefused := p.refusals.Load(launch.GetRegion()); isRefused {
		return refusal.(error)
	}
	_, err, _ := p.calls.Do("start "+launch.GetGatewayId(), func() (any, error) { return nil, p.rentVM(ctx, launch) })
	if errors.Is(err, provision.ErrNoCapacity) {
		p.preparedRegions.Delete(launch.GetRegion()) // Its resources may have been deleted.
		p.refusals.Store(launch.GetRegion(), err)
		time.AfterFunc(refusalRetention, func() { p.refusals.Delete(launch.GetRegion()) })
	}
	return err
}

func (p *Provisioner) rentVM(ctx context.Context, launch *wire.Launch) error {
	if err := p.prepareRegion(ctx, launch); err != nil {
		return &provision.RefusalError{Kind: provision.RefusalRequest, Cause: err}
	}
	gatewayID := launch.GetGatewayId()
	provider, region := SplitRegion(launch.GetRegion())
	known := p.inventories[provider]
	if record, _ := known.getRecord(gatewayID); record.state != vmUnlisted {
		return nil
	}
	pending, script, err := p.join.registerJoin(launch, known.driver)
	defer close(pending.created)
	if err != nil {
		return err
	}
	known.setState(gatewayID, region, vmUnlisted)
	vm, err := RentVM(ctx, known.driver, Request{
		Name: gatewayID, Region: region, InstanceType: launch.GetInstanceType(), NetworkClass: launch.GetNetworkClass(),
		BootScript: script, TerminationTime: time.Unix(0, launch.GetLeaseDeadlineUnixNanos()),
	})
	if err != nil {
		p.join.revokeTokens(gatewayID)
		return err
	}
	pending.vm = vm
	known.setState(gatewayID, region, vmStarted)
	return nil
}

func (p *Provisioner) prepareRegion(ctx context.Context, launch *wire.Launch) error {
	name := launch.GetRegion()
	provider, region := SplitRegion(name)
	switch _, isPrepared := p.preparedRegions.Load(name); {
	case p.inventories[provider] == nil:
		return fmt.Errorf("the cluster does not use the provider of region %s", name)
	case launch.GetInstanceType() == "":
		return fmt.Errorf("region %s has no instance_type in the profile", name)
	case isPrepared:
		return nil
	}
	_, err, _ := p.calls.Do("prepare "+name, func() (any, error) {
		return nil, p.inventories[provider].driver.PrepareRegion(ctx, region)
	})
	if err == nil {
		p.preparedRegions.Store(name, nil)
	}
	return err
}

// ExtendLease does nothing: only a new leader calls it, with the deadline that the VM already has.
func (p *Provisioner) ExtendLease(context.Context, string, time.Time) error { return nil }

// HasRegion reports whether the named region is at one of the providers.
func (p *Provisioner) HasRegion(name string) bool {
	provider, _ := SplitRegion(name)
	return p.inventories[provider] != nil
}

// HasGateway reports whether the VM was recently started, adopted or listed.
func (p *Provisioner) HasGateway(gatewayID string) bool {
	for _, known := range p.inventories {
		if _, exists := known.getRecord(gatewayID); exists {
			return true
		}
	}
	return false
}

// AdoptGateway lets StopGateway confirm the stop of a VM that no listing shows.
func (p *Provisioner) AdoptGateway(gatewayID, regionName string) {
	provider, region := SplitRegion(regionName)
	if known := p.inventories[provider]; known != nil {
		if _, exists := known.getRecord(gatewayID); !exists {
			known.setState(gatewayID, region, vmUnlisted)
		}
	}
}

// StopGateway fails for a VM that an earlier leader started, until it is adopted or a listing has shown it.
func (p *Provisioner) StopGateway(ctx context.Context, gatewayID string) error {
	if hasVM := p.join.closeTenancy(gatewayID); !hasVM {
		return nil
	}
	p.join.revokeTokens(gatewayID)
	ctx, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	_, err, _ := p.calls.Do("stop "+gatewayID, func() (any, error) { return nil, p.deleteVM(ctx, gatewayID) })
	return err
}

func (p *Provisioner) deleteVM(ctx context.Context, gatewayID string) error {
	for _, known := range p.inventories {
		switch record, exists := known.getRecord(gatewayID); {
		case record.state == vmDeleted:
			return nil
		case exists:
			err := known.driver.DeleteVM(ctx, record.region, provision.GetVMName(gatewayID))
			if err == nil {
				known.setState(gatewayID, record.region, vmDeleted)
			}
			return err
		}
	}
	return fmt.Errorf("no provider has listed gateway %s", gatewayID)
}

// ListGateways waits for the list interval. It fails only if no provider can be listed.
func (p *Provisioner) ListGateways(ctx context.Context) (gatewayIDs []string, _ error) {
	if err := concurrent.Sleep(ctx, p.listLimiter.Reserve().Delay()); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	results := make(chan error)
	for _, known := range p.inventories {
		go func() {
			err := known.refreshListing(ctx)
			if err != nil && !errors.Is(err, context.Canceled) {
				known.logger.Warn("listing VMs failed", "error", err)
			}
			results <- err
		}()
	}
	var failures []error
	for range p.inventories {
		if err := <-results; err != nil {
			failures = append(failures, err)
		}
	}
	if len(failures) == len(p.inventories) {
		return nil, errors.Join(failures...)
	}
	for _, known := range p.inventories {
		for _, name := range known.listGateways() {
			gatewayIDs = append(gatewayIDs, p.join.getCurrentGatewayID(name))
		}
	}
	return gatewayIDs, nil
}

// CountVMs returns the VMs that fit into each region's quota.
func (p *Provisioner) CountVMs() map[string]int {
	vmCounts := map[string]int{}
	for _, known := range p.inventories {
		known.copyVMCounts(vmCounts)
	}
	return vmCounts
}
