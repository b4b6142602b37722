package cluster

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/gateway"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/wire"
	"github.com/hopcopy/hopcopy/test/model/membucket"
	"github.com/hopcopy/hopcopy/test/model/memnet"
)

// A provisioner implements provision.Provisioner, and bills each job by its own count.
type provisioner struct {
	profile      *profile.Profile
	startGateway func(*wire.Launch) *Process

	mutex   sync.Mutex
	vmsByID map[string]*vm
}

// A vm is billed until it is stopped or its lease ends, even if its process has crashed.
type vm struct {
	process            *Process
	startTime, endTime time.Time
	leaseTimer         *time.Timer
	// usageUSD is the price of the VM's traffic and bucket requests.
	usageUSD float64
}

func (v *vm) isRunning() bool { return time.Now().Before(v.endTime) }

func (c *Cluster) startGateway(launch *wire.Launch) *Process {
	process := c.newProcess(launch.GetGatewayId(), proto.CloneOf(launch))
	if c.config.PrepareGateway != nil {
		c.config.PrepareGateway(process)
	}
	region, _ := c.config.Profile.LookupRegion(launch.GetRegion())
	go func() {
		defer process.Crash()
		if concurrent.Sleep(process.ctx, region.VMBootTime) != nil {
			return
		}
		err := gateway.Run(process.ctx, gateway.Config{
			Launch: process.Launch, Listener: process.Host, Dial: process.Host.Dial, Logger: c.config.Logger,
			// The context of a peer's request does not derive from that of the process.
			OpenStore: func(ctx context.Context, url string, options store.Options) (store.Store, error) {
				return backend.Open(membucket.WithService(ctx, c.config.Buckets, process), url, options)
			},
		})
		c.config.Logger.Info("the gateway has exited", "gateway", launch.GetGatewayId(), "error", err)
	}()
	return process
}

func (p *provisioner) StartGateway(ctx context.Context, launch *wire.Launch) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.vmsByID[launch.GetGatewayId()] == nil && ctx.Err() == nil {
		started := &vm{
			process: p.startGateway(launch), startTime: time.Now(), endTime: time.Unix(0, launch.GetLeaseDeadlineUnixNanos()),
		}
		started.leaseTimer = time.AfterFunc(time.Until(started.endTime), started.process.Crash)
		p.vmsByID[launch.GetGatewayId()] = started
	}
	return ctx.Err()
}

func (p *provisioner) ExtendLease(ctx context.Context, gatewayID string, deadline time.Time) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if found := p.vmsByID[gatewayID]; found != nil && found.isRunning() && deadline.After(found.endTime) {
		found.endTime = deadline
		found.leaseTimer.Reset(time.Until(deadline))
	}
	return ctx.Err()
}

// StopGateway does not reach an isolated VM any sooner than a packet does, so its process can outlive its fence.
func (p *provisioner) StopGateway(ctx context.Context, gatewayID string) error {
	p.mutex.Lock()
	found := p.vmsByID[gatewayID]
	p.mutex.Unlock()
	if found == nil {
		return nil
	}
	if err := concurrent.Sleep(ctx, found.process.Host.GetRemainingIsolation()); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if found.isRunning() {
		found.endTime = time.Now()
		found.process.Crash()
	}
	return nil
}

func (p *provisioner) ListGateways(ctx context.Context) (ids []string, _ error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for id, listed := range p.vmsByID {
		if listed.isRunning() {
			ids = append(ids, id)
		}
	}
	return ids, ctx.Err()
}

// CrashGateways crashes every gateway process for which isSelected returns true.
func (p *provisioner) CrashGateways(isSelected func(*wire.Launch) bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, listed := range p.vmsByID {
		if isSelected(listed.process.Launch) {
			listed.process.Crash()
		}
	}
}

func (p *provisioner) billTraffic(sender, receiver *memnet.Host, byteCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	gigabytes := float64(byteCount) / 1e9
	switch from, to := p.vmsByID[sender.Name], p.vmsByID[receiver.Name]; {
	case from == nil:
		to.usageUSD += gigabytes * to.process.Launch.GetControlReceiveUsdPerGb()
	case to == nil:
		from.usageUSD += gigabytes * from.process.Launch.GetControlSendUsdPerGb()
	default:
		link, _ := p.profile.LookupLink(from.process.Launch.GetRegion(), to.process.Launch.GetRegion())
		from.usageUSD += gigabytes * float64(link.Price)
	}
}

// BillRequest charges a gateway's request to a bucket in regionName.
func (p *provisioner) BillRequest(caller *Process, regionName string, usage store.Usage) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	region, _ := p.profile.LookupRegion(regionName)
	p.vmsByID[caller.Host.Name].usageUSD += region.ComputeStoreCost(usage.Reads, usage.Writes, 0).USD()
}

// BillFee charges the fee of a gateway's request.
func (p *provisioner) BillFee(caller *Process, feeUSD float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.vmsByID[caller.Host.Name].usageUSD += feeUSD
}

// ComputeInvoiceUSD returns what the gateways of a job have cost so far, and will cost until their leases end.
func (p *provisioner) ComputeInvoiceUSD(jobID string) (total float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, billed := range p.vmsByID {
		if launch := billed.process.Launch; launch.GetJobId() == jobID {
			region, _ := p.profile.LookupRegion(launch.GetRegion())
			total += billed.usageUSD + billed.endTime.Sub(billed.startTime).Hours()*float64(region.VMPrice)
		}
	}
	return total
}

// HasGatewayIn reports whether a job has ever started a gateway in regionName.
func (p *provisioner) HasGatewayIn(jobID, regionName string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, started := range p.vmsByID {
		if launch := started.process.Launch; launch.GetJobId() == jobID && launch.GetRegion() == regionName {
			return true
		}
	}
	return false
}
