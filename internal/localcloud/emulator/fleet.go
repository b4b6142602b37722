package emulator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/localcloud/scenario"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/provision"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// gatewayIDPattern accepts only IDs that are safe as file names.
var gatewayIDPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.:-]{0,199}$`)

// fleet rents, bills and terminates VMs. Its errors carry the API's status codes.
type fleet struct {
	config           Config
	network          *network
	billingDirectory string
	processes        sync.WaitGroup

	// startMutex serializes starts, whose file operations must not delay the clock. It is acquired before mutex.
	startMutex sync.Mutex
	// canceledIDs holds the IDs that were stopped before they started, so that a delayed start is not billed.
	canceledIDs map[string]bool
	stopped     bool

	// mutex also guards the mutable fields of every vm.
	mutex sync.Mutex
	vms   map[string]*vm
	lag   time.Duration
}

// vm stays in the fleet until its process has exited and its billing has ended.
type vm struct {
	*node
	launch    *wire.Launch
	startTime time.Time
	// slot is the lowest index that no other VM of the region had at the start.
	slot  int
	times scenario.VMTimes
	// cancel ends node.ctx. stopProcess ends only processCtx, after which the VM is billed for its stop time.
	cancel, stopProcess context.CancelFunc
	processCtx          context.Context
	exited              chan struct{}
	// previous is the VM that this one continues, until its process has exited. priorLifetime sums all of those.
	previous      *vm
	priorLifetime time.Duration

	leaseDeadline  time.Time
	billedLifetime time.Duration
	// process is nil while the VM boots.
	process *os.Process
}

func newFleet(config Config, network *network, billingDirectory string) *fleet {
	return &fleet{
		config:           config,
		network:          network,
		billingDirectory: billingDirectory,
		vms:              map[string]*vm{},
		canceledIDs:      map[string]bool{},
	}
}

func (f *fleet) startVM(launch *wire.Launch) error {
	id := launch.GatewayId
	if !gatewayIDPattern.MatchString(id) {
		return connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("gateway ID %q does not match %s", id, gatewayIDPattern))
	}
	region, err := f.config.Profile.LookupRegion(launch.Region)
	if err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	region = region.SelectVMType(launch.InstanceType)
	f.startMutex.Lock()
	defer f.startMutex.Unlock()
	if f.hasRecord(id) {
		return nil
	}
	leaseDeadline := time.Unix(0, launch.LeaseDeadlineUnixNanos)
	if err := f.checkLaunch(id, leaseDeadline); err != nil {
		return err
	}
	if err := ensureCounterFile(buildStorePath(f.config.Directory, region.Name), storeCounterCount, nil); err != nil {
		return err
	}
	var started *vm
	if launch.PreviousGatewayId != "" {
		started, err = f.takeOverVM(launch)
	} else {
		started, err = f.requestVM(region)
	}
	if err != nil {
		return err
	}
	description := vmDescription{
		JobID: launch.JobId, Region: region.Name, InstanceType: region.InstanceType, Receivers: f.network.regionNames,
		StartTime: time.Now(), PriorLifetime: started.priorLifetime,
	}
	record, err := createVMRecord(buildRecordPath(f.billingDirectory, id), description)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	started.cancel = cancel
	started.processCtx, started.stopProcess = context.WithCancel(ctx)
	started.node = f.network.addNode(ctx, id, region, record)
	started.launch, started.leaseDeadline, started.exited = launch, leaseDeadline, make(chan struct{})
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.vms[id] = started
	f.processes.Go(func() { f.superviseVM(started) })
	return nil
}

// checkLaunch requires startMutex.
func (f *fleet) checkLaunch(id string, leaseDeadline time.Time) error {
	switch {
	case f.stopped:
		return connect.NewError(connect.CodeUnavailable, errors.New("the emulator is stopping"))
	case f.canceledIDs[id]:
		return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("gateway %s was already stopped", id))
	case !leaseDeadline.After(time.Now()):
		return connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("the lease of gateway %s ended at %v", id, leaseDeadline))
	default:
		return nil
	}
}

// requestVM returns the slot and the times of a new VM. It requires startMutex.
func (f *fleet) requestVM(region profile.Region) (*vm, error) {
	if err := f.checkCapacity(region); err != nil {
		return nil, err
	}
	slot := f.findFreeSlot(region.Name)
	return &vm{startTime: time.Now().Round(0), slot: slot, times: f.network.faults.conditions.requestVM(region, slot)}, nil
}

// takeOverVM ends the previous gateway of launch, and returns the continuation of its VM. It requires startMutex.
func (f *fleet) takeOverVM(launch *wire.Launch) (*vm, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	previous := f.vms[launch.PreviousGatewayId]
	if previous == nil || previous.processCtx.Err() != nil || !previous.launch.MayPassVm ||
		previous.launch.Region != launch.Region || previous.launch.InstanceType != launch.InstanceType {
		return nil, connect.NewError(connect.CodeResourceExhausted,
			fmt.Errorf("gateway %q has no VM to pass on", launch.PreviousGatewayId))
	}
	previous.terminate()
	return &vm{
		startTime: previous.startTime.Add(previous.billedLifetime), slot: previous.slot,
		times:    scenario.VMTimes{Stop: previous.times.Stop},
		previous: previous, priorLifetime: previous.priorLifetime + previous.billedLifetime,
	}, nil
}

func (f *fleet) checkCapacity(region profile.Region) error {
	switch {
	case f.findFreeSlot(region.Name) >= region.MaxVMs:
		return connect.NewError(connect.CodeResourceExhausted,
			fmt.Errorf("%s is at its limit of %d VMs", region.Name, region.MaxVMs))
	case region.ProviderMaxVMs > 0 && f.countProviderVMs(region.Provider) >= region.ProviderMaxVMs:
		return connect.NewError(connect.CodeResourceExhausted,
			fmt.Errorf("the account at %s is at its limit of %d VMs", region.Provider, region.ProviderMaxVMs))
	case f.network.faults.conditions.isRefusing(region.Name):
		return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("%s is out of capacity", region.Name))
	default:
		return nil
	}
}

func (f *fleet) countProviderVMs(provider string) (count int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, running := range f.vms {
		if running.region.Provider == provider && running.ctx.Err() == nil {
			count++
		}
	}
	return count
}

// findVM returns the billed VM in a slot of region, or nil. It requires mutex.
func (f *fleet) findVM(region string, slot int) *vm {
	for _, running := range f.vms {
		if running.slot == slot && running.region.Name == region && running.ctx.Err() == nil {
			return running
		}
	}
	return nil
}

func (f *fleet) findFreeSlot(region string) (slot int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for f.findVM(region, slot) != nil {
		slot++
	}
	return slot
}

// hasRecord reports whether a VM with this ID was ever started in the directory.
func (f *fleet) hasRecord(id string) bool {
	if !gatewayIDPattern.MatchString(id) {
		return false
	}
	billingDirectories, _ := listBillingDirectories(f.config.Directory) // Creating the record reports the same error.
	return slices.ContainsFunc(billingDirectories, func(billingDirectory string) bool {
		_, err := os.Stat(buildRecordPath(billingDirectory, id))
		return err == nil
	})
}

func (f *fleet) superviseVM(running *vm) {
	if running.previous != nil {
		<-running.previous.exited
		running.previous = nil
	}
	err := f.runGateway(running)
	if err != nil && running.processCtx.Err() == nil {
		f.config.Logger.Warn("gateway process failed", "gateway", running.id, "error", err)
	}
	f.network.removeNode(running.node)
	if err == nil && running.launch.MayPassVm {
		_ = concurrent.Sleep(running.processCtx, provision.IdleVMTimeout)
	}
	running.stopProcess()
	_ = concurrent.Sleep(running.ctx, running.times.Stop) // A termination ends the stop early.
	f.mutex.Lock()
	running.terminate()
	delete(f.vms, running.id)
	f.mutex.Unlock()
	running.counters.close()
	close(running.exited)
}

func (f *fleet) extendLease(id string, deadline time.Time) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	running := f.vms[id]
	if running == nil || running.ctx.Err() != nil || !running.leaseDeadline.After(time.Now()) {
		return connect.NewError(connect.CodeNotFound, fmt.Errorf("gateway %q is not running", id))
	}
	if deadline.After(running.leaseDeadline) {
		running.leaseDeadline = deadline
	}
	return nil
}

func (f *fleet) stopVM(ctx context.Context, id string) error {
	f.startMutex.Lock()
	if !f.hasRecord(id) {
		f.canceledIDs[id] = true
	}
	f.startMutex.Unlock()

	f.mutex.Lock()
	running := f.vms[id]
	if running == nil {
		f.mutex.Unlock()
		return nil
	}
	running.stopProcess()
	if running.times.Stop == 0 {
		running.terminate()
	}
	f.mutex.Unlock()
	select {
	case <-running.exited:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (f *fleet) stopAll() {
	f.startMutex.Lock()
	f.stopped = true
	f.startMutex.Unlock()
	f.mutex.Lock()
	for _, running := range f.vms {
		running.terminate()
	}
	f.mutex.Unlock()
	f.processes.Wait()
}

func (f *fleet) buildStatus() *wire.EmulatorStatus {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	status := &wire.EmulatorStatus{Pid: int32(os.Getpid()), LagSeconds: f.lag.Seconds()}
	for _, id := range slices.Sorted(maps.Keys(f.vms)) {
		running := f.vms[id]
		entry := &wire.VMStatus{
			GatewayId:              id,
			JobId:                  running.launch.JobId,
			Region:                 running.region.Name,
			LeaseDeadlineUnixNanos: running.leaseDeadline.UnixNano(),
		}
		if running.process != nil {
			entry.Pid = int32(running.process.Pid)
		}
		for _, size := range running.counters.loadAll()[counterFirstBytesSent:] {
			entry.BytesSent += size
		}
		status.Vms = append(status.Vms, entry)
	}
	return status
}
