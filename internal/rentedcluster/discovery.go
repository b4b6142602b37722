package rentedcluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/internal/coordinator"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
	"github.com/hopcopy/hopcopy/internal/provision/providers"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// responseTimeout is how long a coordinator may neither answer nor write to the work store before it is deleted.
	responseTimeout = 20 * time.Second
	// stoppingTimeout is how long a command waits for a coordinator that answers, but is stopping.
	stoppingTimeout = maxPauseLead
)

var (
	errUnreachable   = errors.New("it is unreachable from this machine, and its jobs may be running")
	errStillStopping = errors.New("it is waiting for its work store or a provider, to save its state and delete its " +
		"gateways; run the same command again later, or stop it with 'hopcopy cleanup --force'")
)

// A coordinatorFinder establishes whether the cluster has a coordinator. The caller holds the lock of record.
type coordinatorFinder struct {
	*Cluster
	record *rentalRecord
	// path is that of the heartbeats. Only attachPath keeps an idle coordinator.
	path string
	// timeout is that of a silenceMonitor whose coordinator is listed.
	timeout time.Duration
	drivers map[string]cloud.Driver
}

// findCoordinator returns the status of the coordinator that serves clients, which record then names, or nil if none
// exists. It fails if neither is established. It waits for a coordinator that is stopping, deletes one that has been
// hung for timeout, and deletes the gateways of one that is gone.
func (c *Cluster) findCoordinator(
	ctx context.Context, record *rentalRecord, path string, timeout time.Duration,
) (status *supervisorStatus, hasDeletedGateways bool, err error) {
	f := &coordinatorFinder{Cluster: c, record: record, path: path, timeout: timeout, drivers: map[string]cloud.Driver{}}
	for {
		if record.Name != "" {
			if status, err = f.resolveRental(ctx); status != nil || err != nil {
				return status, false, err
			}
		}
		if err := f.adoptCoordinator(ctx); err != nil {
			return nil, false, err
		}
		if record.Name == "" {
			break
		}
	}
	hasDeletedGateways = record.MayHaveGateways
	if hasDeletedGateways {
		c.deleteGateways(ctx, record)
	}
	return nil, hasDeletedGateways, nil
}

func (f *coordinatorFinder) connectProvider(ctx context.Context, provider string) (cloud.Driver, error) {
	if f.drivers[provider] == nil {
		driver, err := providers.Connect(ctx, provider, f.authority.DeriveClusterID())
		if err != nil {
			return nil, err
		}
		f.drivers[provider] = driver
	}
	return f.drivers[provider], nil
}

// listCoordinators returns the coordinator VMs of provider in regions or, if there is none, in all regions.
// With a *cloud.RegionError, it returns those of the remaining regions.
func (f *coordinatorFinder) listCoordinators(
	ctx context.Context, provider string, regions ...string,
) ([]cloud.VM, error) {
	driver, err := f.connectProvider(ctx, provider)
	if err != nil {
		return nil, err
	}
	vms, err := driver.ListVMs(ctx, regions...)
	if err != nil {
		err = fmt.Errorf("list the coordinators at %s: %w", provider, err)
	}
	return slices.DeleteFunc(vms, func(vm cloud.VM) bool { return !strings.HasPrefix(vm.Name, coordinatorPrefix) }), err
}

// discoverCoordinators lists all regions of provider, because another machine may have added a work store.
// It fails only if one of its sourceRegions cannot be listed, so that no other outage blocks the cluster.
func (f *coordinatorFinder) discoverCoordinators(
	ctx context.Context, provider string, sourceRegions []string,
) ([]cloud.VM, error) {
	listCtx, cancel := context.WithTimeout(ctx, responseTimeout)
	defer cancel()
	vms, _ := f.listCoordinators(listCtx, provider)
	var regions []string
	for _, regionName := range sourceRegions {
		_, region := cloud.SplitRegion(regionName)
		regions = append(regions, region)
	}
	if len(regions) == 0 {
		return vms, ctx.Err()
	}
	// A listing of all regions may omit a failing region without an error.
	required, err := f.listCoordinators(ctx, provider, regions...)
	vms = slices.DeleteFunc(vms, func(vm cloud.VM) bool { return slices.Contains(required, vm) })
	return append(vms, required...), err
}

// resolveRental returns the status of the coordinator of the record or, after it has ended that rental, nil.
func (f *coordinatorFinder) resolveRental(ctx context.Context) (serving *supervisorStatus, _ error) {
	record := f.record
	monitor := silenceMonitor{name: record.Name}
	stoppingDeadline := time.Now().Add(stoppingTimeout)
	err := cloud.PollUntil(ctx, func() (bool, error) {
		requestTime := time.Now()
		requestCtx, cancel := context.WithTimeout(ctx, exchangeTimeout)
		defer cancel()
		status, requestErr := f.sendHeartbeat(requestCtx, record.Address, f.path)
		if requestErr == nil {
			monitor.firstReadTime = time.Time{}
			if !status.IsStopping {
				serving = &status
			} else if requestTime.After(stoppingDeadline) {
				return false, errStillStopping
			}
			return serving != nil, nil
		}
		isDead, err := f.checkSilentCoordinator(ctx, &monitor, requestTime)
		if errors.Is(err, errUnreachable) {
			err = fmt.Errorf("%w; allow connections to %s, or stop it with 'hopcopy cleanup --force': %w",
				err, record.Address, requestErr)
		}
		return isDead, err
	})
	if err != nil {
		return nil, fmt.Errorf("VM %s in %s does not serve clients: %w", record.Name, record.Region, err)
	}
	if serving != nil {
		return serving, nil
	}
	provider, _ := cloud.SplitRegion(record.Region)
	driver, err := f.connectProvider(ctx, provider)
	if err != nil {
		return nil, err
	}
	return nil, f.deleteCoordinator(ctx, record, driver)
}

// checkSilentCoordinator reports whether the coordinator of the record is gone, has never started, or is hung,
// and no standby has taken over. A listing may omit a VM or be of another account, so only the liveness record shows
// that a coordinator that has started is gone.
func (f *coordinatorFinder) checkSilentCoordinator(
	ctx context.Context, monitor *silenceMonitor, requestTime time.Time,
) (isDead bool, _ error) {
	record := f.record
	vms, err := f.listRentalVMs(ctx, record.Region, record.Name)
	if err != nil {
		return false, err
	}
	liveness, err := f.readLiveness(ctx, record.Region)
	if err != nil {
		return false, err
	}
	isOwnRecord := liveness.Name == record.Name
	hasExpired := len(vms) == 1 && vms[0].Name == record.Name && time.Now().After(record.TerminationTime)
	isUnlisted := len(vms) == 0 || hasExpired
	if monitor.timeout = f.timeout; isUnlisted {
		monitor.timeout = responseTimeout
	}
	switch {
	case isUnlisted && (!isOwnRecord || !liveness.mayBeRunning()):
		return true, nil
	case isOwnRecord && liveness.Address != record.Address:
		// A standby has taken over, or the command that rented the coordinator has died after the launch.
		monitor.firstReadTime = time.Time{}
		record.Address = liveness.Address
		return false, record.saveFile()
	case record.Address != "":
		return monitor.observeLiveness(liveness, requestTime, time.Now())
	default:
		return true, nil
	}
}

func (f *coordinatorFinder) listRentalVMs(ctx context.Context, regionName, rentalName string) ([]cloud.VM, error) {
	provider, region := cloud.SplitRegion(regionName)
	vms, err := f.listCoordinators(ctx, provider, region)
	return slices.DeleteFunc(vms, func(vm cloud.VM) bool { return parseRentalName(vm.Name) != rentalName }), err
}

// readRunningRental returns the liveness record of work, and whether its rental may be running a job of this cluster.
// An unreadable work store must not block the others, and no command can act on its jobs.
func (f *coordinatorFinder) readRunningRental(ctx context.Context, work WorkStore) (_ livenessRecord, mayRun bool) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	liveness, err := f.readLiveness(ctx, work.Region)
	return liveness, err == nil && liveness.mayBeRunning() && !slices.Contains(f.record.EndedNames, liveness.Name) &&
		coordinator.CheckWorkStoreOwner(ctx, work.URL, f.authority.DeriveClusterID()) == nil
}

// mayHaveCoordinator is false if the work store of region shows that its last coordinator is gone.
func (f *coordinatorFinder) mayHaveCoordinator(ctx context.Context, region string) bool {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	liveness, err := f.readLiveness(ctx, region)
	return err != nil || liveness.mayBeRunning() && !slices.Contains(f.record.EndedNames, liveness.Name)
}

// listSourceRegions returns the regions of the work stores, including those that only another machine has.
func (c *Cluster) listSourceRegions(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	regions, _ := c.listUnknownRegions(ctx) // An unreadable work store must not prevent a cleanup.
	for _, work := range c.listWorkStores() {
		regions = append(regions, work.Region)
	}
	return regions
}

// listUnconfiguredProviders returns the providers that the Settings lack, and that may have a coordinator.
func (f *coordinatorFinder) listUnconfiguredProviders(ctx context.Context) (names []string) {
	for _, region := range f.listSourceRegions(ctx) {
		provider, _ := cloud.SplitRegion(region)
		isKnown := slices.Contains(f.Providers, provider) || slices.Contains(names, provider)
		if !isKnown && coordinatorTypes[provider] != "" && f.mayHaveCoordinator(ctx, region) {
			names = append(names, provider)
		}
	}
	return names
}

// findOtherCoordinator returns a listed coordinator that the record does not name, or an empty name.
// It also searches the source regions at the providers that the Settings lack, which another machine may have.
// It deletes again each one whose rental has ended, because a provider may create a VM after its deletion.
func (f *coordinatorFinder) findOtherCoordinator(ctx context.Context) (name, region string, _ error) {
	sourceRegions := f.listSourceRegions(ctx)
	for _, provider := range providers.Names {
		isConfigured := slices.Contains(f.Providers, provider)
		regions := slices.DeleteFunc(slices.Clone(sourceRegions), func(regionName string) bool {
			regionProvider, _ := cloud.SplitRegion(regionName)
			return regionProvider != provider || !isConfigured && !f.mayHaveCoordinator(ctx, regionName)
		})
		if coordinatorTypes[provider] == "" || !isConfigured && len(regions) == 0 {
			continue
		}
		vms, err := f.discoverCoordinators(ctx, provider, regions)
		if err != nil && !isConfigured {
			err = fmt.Errorf("another machine may run a coordinator in %s; log in to %s or, to abandon that region, remove "+
				"it from work_stores in %s and delete %s/%s in each work store: %w",
				regions[0], provider, f.configPath, store.MetadataDirectory, formatRegistryName(regions[0]), err)
		}
		for _, vm := range vms {
			if rentalName := parseRentalName(vm.Name); slices.Contains(f.record.EndedNames, rentalName) {
				err = errors.Join(err, f.drivers[provider].DeleteVM(ctx, vm.Region, vm.Name))
			} else if rentalName != f.record.Name {
				name, region = rentalName, provider+":"+vm.Region
			}
		}
		if err != nil {
			return "", "", err
		}
	}
	return name, region, nil
}

// adoptCoordinator makes the record, which names no coordinator, name the one that another machine has rented.
func (f *coordinatorFinder) adoptCoordinator(ctx context.Context) error {
	if f.adoptWorkBuckets(ctx) {
		if err := f.saveWorkStores(); err != nil { // Each later command adopts them again.
			fmt.Fprintf(f.Log, "Warning: another machine's work buckets were not saved to work_stores in %s: %q\n",
				f.configPath, err)
		}
	}
	name, region, err := f.findOtherCoordinator(ctx)
	if err != nil {
		return err
	}
	if name == "" { // The listings may omit a VM, or be of another account.
		for _, work := range f.listWorkStores() {
			if liveness, mayRun := f.readRunningRental(ctx, work); mayRun {
				return f.adoptRental(work.Region, liveness)
			}
		}
		return nil
	}
	if f.getWorkStoreURL(region) == "" {
		return fmt.Errorf("VM %s in %s is another machine's coordinator, and %s has no work store for that region; copy "+
			"work_stores from that machine's file, or delete the VM with 'hopcopy cleanup --force'",
			name, region, f.configPath)
	}
	liveness, err := f.readLiveness(ctx, region)
	if err != nil {
		return err
	}
	if liveness.Name != name {
		return describeOtherCoordinator(name, region)
	}
	return f.adoptRental(region, liveness)
}

func (f *coordinatorFinder) adoptRental(region string, liveness livenessRecord) error {
	record := f.record
	record.Name, record.Region, record.Address = liveness.Name, region, liveness.Address
	record.TerminationTime = liveness.TerminationTime
	record.MonthlyBudget = liveness.MonthlyBudget
	record.ProfileDigest = liveness.ProfileDigest
	record.IsAdopted = true
	return record.saveFile()
}

func describeOtherCoordinator(name, region string) error {
	return fmt.Errorf("VM %s in %s is a coordinator that another machine may be starting; run the same command again "+
		"later, or delete it with 'hopcopy cleanup --force'", name, region)
}

// checkSoleCoordinator fails if another machine has rented a coordinator at the same time as that of record.
func (c *Cluster) checkSoleCoordinator(
	ctx context.Context, record *rentalRecord, drivers map[string]cloud.Driver,
) error {
	name, region, err := (&coordinatorFinder{Cluster: c, record: record, drivers: drivers}).findOtherCoordinator(ctx)
	if name != "" {
		return describeOtherCoordinator(name, region)
	}
	return err
}

// deleteCoordinator deletes the VMs of record, if it names any, and ends its rental.
func (c *Cluster) deleteCoordinator(ctx context.Context, record *rentalRecord, driver cloud.Driver) error {
	if _, region := cloud.SplitRegion(record.Region); record.Name != "" {
		if err := deleteRentalVMs(ctx, driver, region, record.Name, "", record.Name); err != nil {
			return err
		}
	}
	paidNames, _ := readPaidNames(ctx, c.getWorkStoreURL(record.Region)) // At worst, the coordinator is charged twice.
	return record.endRental(slices.Contains(paidNames, record.Name))
}
