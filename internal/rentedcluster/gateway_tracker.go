package rentedcluster

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/provision"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
)

// A gatewayTracker is a driver that remembers the gateways whose deletion its provider has not confirmed.
type gatewayTracker struct {
	cloud.Driver
	// regions maps the names of those gateways to their regions.
	regions sync.Map
}

func (t *gatewayTracker) CreateVM(ctx context.Context, request cloud.Request) (cloud.VM, error) {
	t.regions.Store(request.Name, request.Region)
	vm, err := t.Driver.CreateVM(ctx, request)
	if errors.Is(err, provision.ErrNoCapacity) {
		t.regions.Delete(request.Name)
	}
	return vm, err
}

func (t *gatewayTracker) ListVMs(ctx context.Context, regions ...string) ([]cloud.VM, error) {
	vms, err := t.Driver.ListVMs(ctx, regions...)
	for _, vm := range vms {
		if cloud.IsGateway(vm) {
			t.regions.Store(vm.Name, vm.Region)
		}
	}
	return vms, err
}

func (t *gatewayTracker) DeleteVM(ctx context.Context, region, name string) error {
	err := t.Driver.DeleteVM(ctx, region, name)
	if err == nil {
		t.regions.Delete(name)
	}
	return err
}

// trackGateways replaces each of drivers with a gatewayTracker. The result deletes the listed gateways, and then
// repeats the unconfirmed deletions until deadline. It does not wait for a provider that has no known gateway.
func trackGateways(
	drivers map[string]cloud.Driver,
) (deleteGateways func(ctx context.Context, deadline time.Time, log io.Writer) error) {
	var trackers []*gatewayTracker
	for provider, driver := range drivers {
		tracker := &gatewayTracker{Driver: driver}
		trackers = append(trackers, tracker)
		drivers[provider] = tracker
	}
	return func(ctx context.Context, deadline time.Time, log io.Writer) error {
		firstCtx, cancelFirst := context.WithTimeout(ctx, maxPauseLead/4)
		defer cancelFirst()
		err := cloud.DeleteVMs(firstCtx, drivers, cloud.IsGateway, log)
		retryCtx, cancelRetries := context.WithDeadline(ctx, deadline)
		defer cancelRetries()
		return errors.Join(err, deleteRemainingGateways(retryCtx, trackers))
	}
}

// deleteRemainingGateways repeats each unconfirmed deletion until it succeeds or ctx ends.
func deleteRemainingGateways(ctx context.Context, trackers []*gatewayTracker) error {
	var deletions errgroup.Group
	for _, tracker := range trackers {
		for name, region := range tracker.regions.Range {
			deletions.Go(func() error {
				return cloud.RetryWhile(ctx, func(err error) bool { return err != nil }, func() error {
					return tracker.DeleteVM(ctx, region.(string), name.(string))
				})
			})
		}
	}
	return deletions.Wait()
}
