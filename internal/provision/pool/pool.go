// Package pool provisions gateways on hosts that are already running. Each host keeps a stream to every
// coordinator and runs one gateway process at a time.
//
// Only a host knows what it runs. A coordinator's view is a cache that is never stored, and a launch
// that is based on an outdated view is refused by the host. See journal/host-pool.md.
package pool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/provision"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	heartbeatInterval = time.Second
	// silenceTimeout ends the stream of a host that sends nothing.
	silenceTimeout    = 4 * time.Second
	reconnectInterval = 250 * time.Millisecond
	// reconnectTimeout is how long the gateway of a disconnected host is still listed.
	reconnectTimeout = 1500 * time.Millisecond
	// DiscoveryDuration is the time that hosts get to join a coordinator that has just started.
	DiscoveryDuration = 2 * time.Second
	// exitRetention is how long the exit of a gateway can be confirmed to StopGateway.
	exitRetention = time.Minute
)

// Pool is one coordinator's view of the hosts. It implements provision.Provisioner,
// provision.CapacityReporter and the handler of PoolService.
type Pool struct {
	network *profile.Profile
	// rentedProviders are the prefixes of the regions that admit no host.
	rentedProviders []string
	logger          *slog.Logger
	// rejectionLog limits the warnings about hosts that keep retrying.
	rejectionLog rate.Sometimes

	mutex   sync.Mutex
	changed *sync.Cond
	// members is in order of the last launch, so that a host whose gateways fail is not chosen repeatedly.
	members          []*member
	exitedGatewayIDs map[string]bool
	isDiscovering    bool
}

// A member is one stream of a host.
type member struct {
	region      string
	state       *wire.HostState
	commands    chan *wire.HostCommand
	isConnected bool
	// endStream makes the host join again.
	endStream context.CancelCauseFunc
	// pendingGatewayID names a launch that the host has not answered.
	pendingGatewayID string
}

// getGatewayID returns the gateway that the host runs or may be starting, or "" if it is idle.
func (m *member) getGatewayID() string {
	if m.state.GetRunning() {
		return m.state.GetGatewayId()
	}
	return m.pendingGatewayID
}

func (m *member) sendCommand(command *wire.HostCommand) error {
	if m.isConnected {
		select {
		case m.commands <- command:
			return nil
		default:
		}
	}
	return fmt.Errorf("host %s in %s is unreachable", m.state.GetAddress(), m.region)
}

// New returns an empty pool that admits hosts in the regions of network, except those of rentedProviders.
func New(network *profile.Profile, logger *slog.Logger, rentedProviders ...string) *Pool {
	p := &Pool{
		network: network, rentedProviders: rentedProviders, logger: logger, exitedGatewayIDs: map[string]bool{},
		isDiscovering: true,
	}
	p.rejectionLog.Interval = time.Minute
	p.changed = sync.NewCond(&p.mutex)
	time.AfterFunc(DiscoveryDuration, func() { p.applyChange(func() { p.isDiscovering = false }) })
	return p
}

func (p *Pool) applyChange(change func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change()
	p.changed.Broadcast()
}

// waitUntil requires mutex, and releases it while it waits.
func (p *Pool) waitUntil(ctx context.Context, condition func() bool) error {
	defer context.AfterFunc(ctx, func() { p.applyChange(func() {}) })()
	for !condition() {
		if err := ctx.Err(); err != nil {
			return err
		}
		p.changed.Wait()
	}
	return nil
}

func (p *Pool) waitForDiscovery(ctx context.Context) error {
	return p.waitUntil(ctx, func() bool { return !p.isDiscovering })
}

// findMember returns the first member that matches, or nil. It requires mutex.
func (p *Pool) findMember(matches func(*member) bool) *member {
	if index := slices.IndexFunc(p.members, matches); index >= 0 {
		return p.members[index]
	}
	return nil
}

func (p *Pool) findGateway(gatewayID string) *member {
	return p.findMember(func(m *member) bool { return m.getGatewayID() == gatewayID })
}

// StartGateway offers launch to the idle hosts of its region until one accepts it.
func (p *Pool) StartGateway(ctx context.Context, launch *wire.Launch) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := p.waitForDiscovery(ctx); err != nil {
		return err
	}
	gatewayID := launch.GetGatewayId()
	wasOffered := map[*member]bool{}
	for p.findGateway(gatewayID) == nil && !p.exitedGatewayIDs[gatewayID] {
		idle := p.findMember(func(m *member) bool {
			return m.region == launch.GetRegion() && m.isConnected && m.getGatewayID() == "" && !wasOffered[m]
		})
		if idle == nil {
			return provision.ErrNoCapacity
		}
		wasOffered[idle] = true
		if err := p.offerLaunch(ctx, idle, launch); err != nil {
			return err
		}
	}
	return nil
}

// offerLaunch returns nil once the host has accepted or refused launch.
func (p *Pool) offerLaunch(ctx context.Context, m *member, launch *wire.Launch) error {
	if err := m.sendCommand(&wire.HostCommand{Kind: &wire.HostCommand_Launch{Launch: launch}}); err != nil {
		return err
	}
	m.pendingGatewayID = launch.GetGatewayId()
	p.removeMember(m)
	p.members = append(p.members, m)
	hasAnswered := func() bool { return m.pendingGatewayID != launch.GetGatewayId() }
	if err := p.waitUntil(ctx, func() bool { return hasAnswered() || !m.isConnected }); !hasAnswered() {
		m.pendingGatewayID = ""
		return fmt.Errorf("host %s in %s did not answer the launch: %w",
			m.state.GetAddress(), m.region, cmp.Or(err, io.ErrUnexpectedEOF))
	}
	return nil
}

func (p *Pool) removeMember(removed *member) {
	p.members = slices.DeleteFunc(p.members, func(m *member) bool { return m == removed })
}

// ExtendLease moves the time at which the host kills the gateway.
func (p *Pool) ExtendLease(ctx context.Context, gatewayID string, deadline time.Time) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	lease := &wire.HostLease{GatewayId: gatewayID, DeadlineUnixNanos: deadline.UnixNano()}
	return p.sendToHost(ctx, gatewayID, &wire.HostCommand{Kind: &wire.HostCommand_ExtendLease{ExtendLease: lease}})
}

// StopGateway returns nil only when the host reports the exit. An unreachable host may still run the gateway.
func (p *Pool) StopGateway(ctx context.Context, gatewayID string) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	command := &wire.HostCommand{Kind: &wire.HostCommand_StopGatewayId{StopGatewayId: gatewayID}}
	if err := p.sendToHost(ctx, gatewayID, command); err != nil {
		return err
	}
	return p.waitUntil(ctx, func() bool { return p.hasExited(gatewayID) })
}

// hasExited requires mutex. One host's statement does not count while another runs the gateway.
func (p *Pool) hasExited(gatewayID string) bool {
	return p.exitedGatewayIDs[gatewayID] && p.findGateway(gatewayID) == nil
}

// sendToHost requires mutex. It sends command to every host that names the gateway, so that none can intercept it.
func (p *Pool) sendToHost(ctx context.Context, gatewayID string, command *wire.HostCommand) error {
	err := p.waitUntil(ctx, func() bool { return !p.isDiscovering || p.findGateway(gatewayID) != nil })
	if err != nil || p.hasExited(gatewayID) {
		return err
	}
	if p.findGateway(gatewayID) == nil {
		return fmt.Errorf("no reachable host has gateway %s", gatewayID)
	}
	for _, m := range p.members {
		if m.getGatewayID() == gatewayID {
			err = errors.Join(err, m.sendCommand(command))
		}
	}
	return err
}

// ListGateways returns the gateways of the hosts that are connected or have just disconnected.
func (p *Pool) ListGateways(ctx context.Context) (gatewayIDs []string, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	err = p.waitForDiscovery(ctx)
	for _, m := range p.members {
		if m.state.GetRunning() {
			gatewayIDs = append(gatewayIDs, m.state.GetGatewayId())
		}
	}
	return gatewayIDs, err
}

// ListHosts returns the hosts in order of region and address.
func (p *Pool) ListHosts() (hosts []*wire.PoolHost) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, m := range p.members {
		hosts = append(hosts, &wire.PoolHost{
			Id: m.state.GetId(), Region: m.region, Address: m.state.GetAddress(), GatewayId: m.getGatewayID(),
		})
	}
	slices.SortFunc(hosts, func(a, b *wire.PoolHost) int {
		return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(a.Address, b.Address), cmp.Compare(a.Id, b.Id))
	})
	return hosts
}

// Describe returns the hosts, and which regions have none because they rent VMs.
func (p *Pool) Describe() *wire.Pool {
	return &wire.Pool{Hosts: p.ListHosts(), RentedProviders: p.rentedProviders}
}

// CountVMs returns the number of hosts in each region of the pool.
func (p *Pool) CountVMs() map[string]int { return CountHosts(p.network, p.Describe()) }

func isRented(region string, rentedProviders []string) bool {
	provider, _, _ := strings.Cut(region, ":")
	return slices.Contains(rentedProviders, provider)
}

// CountHosts returns the number of hosts in every region of network that rents no VMs, including those with none.
func CountHosts(network *profile.Profile, described *wire.Pool) map[string]int {
	counts := map[string]int{}
	for _, region := range network.Regions {
		if !isRented(region.Name, described.GetRentedProviders()) {
			counts[region.Name] = 0
		}
	}
	for _, host := range described.GetHosts() {
		counts[host.GetRegion()]++
	}
	return counts
}
