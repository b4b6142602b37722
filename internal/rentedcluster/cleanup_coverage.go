package rentedcluster

// A command may report that no VM is left only if it has seen every provider and account that a rental uses.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/provision/cloud"
	"github.com/hopcopy/hopcopy/internal/provision/providers"
	"github.com/hopcopy/hopcopy/internal/store"
)

// connectUsedProviders returns the drivers of the providers of the Settings, of otherNames, and of those at which the
// last rental of a work store may have left gateways. With an error, it returns those that have connected.
func (c *Cluster) connectUsedProviders(ctx context.Context, record *rentalRecord, otherNames ...string,
) (map[string]cloud.Driver, error) {
	names := slices.Concat(c.Providers, otherNames)
	drivers, err := providers.ConnectAll(ctx, names, c.authority.DeriveClusterID())
	for _, work := range c.listWorkStores() {
		readCtx, cancel := context.WithTimeout(ctx, exchangeTimeout)
		liveness, readErr := c.readLiveness(readCtx, work.Region)
		if cancel(); readErr != nil {
			err = errors.Join(err, fmt.Errorf("another machine's gateways may remain at other providers: %w", readErr))
		} else if slices.Contains(record.EndedNames, liveness.Name) && !record.MayHaveGateways {
			continue
		}
		for _, name := range liveness.Providers {
			if slices.Contains(names, name) {
				continue
			}
			names = append(names, name)
			if driver, connectErr := providers.Connect(ctx, name, c.authority.DeriveClusterID()); connectErr == nil {
				drivers[name] = driver
			} else {
				err = errors.Join(err, fmt.Errorf("gateways of %s may remain at %s; log in to it or, if it has none, delete "+
					"%s/%s in %s: %w", liveness.Name, name, store.MetadataDirectory, livenessName, work.URL, connectErr))
			}
		}
	}
	return drivers, err
}

// checkRentalsListed fails if a coordinator keeps rewriting its liveness record although no listing has its VM.
func (f *coordinatorFinder) checkRentalsListed(ctx context.Context) (err error) {
	for _, work := range f.listWorkStores() {
		err = errors.Join(err, f.checkRentalListed(ctx, work))
	}
	return err
}

func (f *coordinatorFinder) checkRentalListed(ctx context.Context, work WorkStore) error {
	monitor := silenceMonitor{timeout: responseTimeout}
	return cloud.PollUntil(ctx, func() (bool, error) {
		requestTime := time.Now()
		liveness, mayRun := f.readRunningRental(ctx, work)
		if !mayRun {
			return true, nil
		}
		// The deletions report a provider that cannot be listed.
		listCtx, cancel := context.WithTimeout(ctx, responseTimeout)
		defer cancel()
		if vms, err := f.listRentalVMs(listCtx, work.Region, liveness.Name); err != nil || len(vms) > 0 {
			return true, nil
		}
		monitor.name = liveness.Name
		isDead, err := monitor.observeLiveness(liveness, requestTime, time.Now())
		if err != nil {
			err = fmt.Errorf("%s runs in %s, but this machine's account, project or subscription has no such VM; use that of "+
				"the machine that rented it", liveness.Name, work.Region)
		}
		return isDead, err
	})
}
