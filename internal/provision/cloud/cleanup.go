package cloud

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// IsGateway reports whether vm is a gateway, and not a coordinator.
func IsGateway(vm VM) bool { return strings.HasPrefix(vm.Name, "gw-") }

// DeleteVMs deletes the matching VMs at all providers, even if one fails. It names each of them on log.
func DeleteVMs(ctx context.Context, drivers map[string]Driver, isMatch func(VM) bool, log io.Writer) error {
	var deletions errgroup.Group
	for provider, driver := range drivers {
		listCtx, cancel := context.WithTimeout(ctx, listTimeout)
		vms, err := driver.ListVMs(listCtx)
		cancel()
		deletions.Go(func() error { return err })
		for _, vm := range slices.DeleteFunc(vms, func(vm VM) bool { return !isMatch(vm) }) {
			fmt.Fprintf(log, "Deleting VM %q in %s:%s.\n", vm.Name, provider, vm.Region)
			deletions.Go(func() error { return driver.DeleteVM(ctx, vm.Region, vm.Name) })
		}
	}
	return deletions.Wait()
}

// DeleteCoordinators lists again after each deletion, because a coordinator replaces its standby.
func DeleteCoordinators(ctx context.Context, drivers map[string]Driver, log io.Writer) error {
	isDeleted := map[string]bool{}
	for {
		deletedCount := len(isDeleted)
		err := DeleteVMs(ctx, drivers, func(vm VM) bool {
			isMatch := !IsGateway(vm) && !isDeleted[vm.Name]
			if isMatch {
				isDeleted[vm.Name] = true
			}
			return isMatch
		}, log)
		if err != nil || len(isDeleted) == deletedCount {
			return err
		}
	}
}

// DeleteCluster deletes the coordinators, which could start further VMs, then the gateways, and then the networks.
func DeleteCluster(ctx context.Context, drivers map[string]Driver, log io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, 3*stopTimeout)
	defer cancel()
	if err := cmp.Or(DeleteCoordinators(ctx, drivers, log), DeleteVMs(ctx, drivers, IsGateway, log)); err != nil {
		return err
	}
	var deletions errgroup.Group
	for _, driver := range drivers {
		deletions.Go(func() error { return driver.DeleteResources(ctx) })
	}
	return deletions.Wait()
}
