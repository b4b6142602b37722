package rentedcluster

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/provision/cloud"
	"github.com/hopcopy/hopcopy/internal/store"
)

// registryDirectory has a file with the URL of each other work store, named by its region. Through it, a machine with an
// older copy of the configuration learns that its work stores are not all.
const registryDirectory = store.SavedStatePrefix + "regions"

func formatRegistryName(region string) string {
	return path.Join(registryDirectory, strings.Replace(region, ":", ".", 1))
}

// registerRegion makes the work store of region and each older one list each other. It must precede a rental there.
// An older copy of the configuration lacks only newer work stores, so a rental needs no write to those.
func (c *Cluster) registerRegion(ctx context.Context, region string) error {
	for _, older := range c.listWorkStores() {
		if older.Region == region {
			break
		}
		// The second entry proves the first, so that an outage of the older work store blocks only the first rental.
		own := WorkStore{region, c.getWorkStoreURL(region)}
		if err := addRegistryEntry(ctx, older.URL, own); err != nil {
			if _, readErr := readRegistryEntry(ctx, own.URL, older.Region); readErr != nil {
				return err
			}
		}
		if err := addRegistryEntry(ctx, own.URL, older); err != nil {
			return err
		}
	}
	return nil
}

// readRegistryEntry returns the URL that the work store at url has for region. An earlier release has left it empty.
func readRegistryEntry(ctx context.Context, url, region string) (string, error) {
	var content []byte
	err := useStore(ctx, url, func(work store.Store) (err error) {
		content, err = work.ReadMetadata(ctx, formatRegistryName(region))
		return err
	})
	return string(content), err
}

// addRegistryEntry only reads the work store at url if its registry already has entry.
func addRegistryEntry(ctx context.Context, url string, entry WorkStore) error {
	registeredURL, err := readRegistryEntry(ctx, url, entry.Region)
	if errors.Is(err, store.ErrNotFound) || err == nil && registeredURL != entry.URL {
		err = writeWorkFile(ctx, url, formatRegistryName(entry.Region), []byte(entry.URL))
	}
	if err != nil {
		return fmt.Errorf("register %s in the work store %s: %w", entry.Region, url, err)
	}
	return nil
}

// adoptWorkBuckets adds to c.WorkStores the buckets of hopcopy's own that other machines have registered, and reports
// whether there were any. It trusts no other URL, because VMs can write a registry.
func (c *Cluster) adoptWorkBuckets(ctx context.Context) (hasAdopted bool) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	regions, _ := c.listUnknownRegions(ctx) // The callers that need all work stores report one that is missing.
	for _, region := range regions {
		provider, _ := cloud.SplitRegion(region)
		_, url := c.formatOwnBucket(region)
		if slices.Contains(c.Providers, provider) && slices.ContainsFunc(c.listWorkStores(), func(work WorkStore) bool {
			registeredURL, _ := readRegistryEntry(ctx, work.URL, region)
			if registeredURL != url {
				return false
			}
			_, err := readRegistryEntry(ctx, url, work.Region) // A deleted bucket lacks the reverse entry.
			return err == nil
		}) {
			c.WorkStores, hasAdopted = append(c.WorkStores, WorkStore{region, url}.String()), true
		}
	}
	return hasAdopted
}

// unregisterRegion removes region from the registries of all work stores.
func (c *Cluster) unregisterRegion(ctx context.Context, region string) (err error) {
	for _, work := range c.listWorkStores() {
		err = errors.Join(err, useStore(ctx, work.URL, func(opened store.Store) error {
			return opened.DeleteMetadata(ctx, formatRegistryName(region))
		}))
	}
	return err
}

// listUnknownRegions returns the registered regions for which the Settings have no work store.
// With an error, it returns those of the readable registries.
func (c *Cluster) listUnknownRegions(ctx context.Context) (regions []string, err error) {
	for _, work := range c.listWorkStores() {
		err = errors.Join(err, useStore(ctx, work.URL, func(opened store.Store) error {
			for name, err := range opened.ListMetadata(ctx, registryDirectory) {
				if err != nil {
					return err
				}
				region := strings.Replace(path.Base(name), ".", ":", 1)
				if c.getWorkStoreURL(region) == "" && !slices.Contains(regions, region) {
					regions = append(regions, region)
				}
			}
			return nil
		}))
	}
	return regions, err
}

// checkBudgetCoverage fails if a monthly budget would omit the spend in a work store that the Settings lack.
func (c *Cluster) checkBudgetCoverage(ctx context.Context) error {
	if c.Supervision.MonthlyBudget == 0 {
		return nil
	}
	regions, err := c.listUnknownRegions(ctx)
	if len(regions) == 0 {
		return err
	}
	return fmt.Errorf("the monthly budget covers the jobs from %s, but %s has no work store for that region; copy "+
		"work_stores from the machine that ran them or, to abandon their spend, delete %s/%s in each work store",
		regions[0], c.configPath, store.MetadataDirectory, formatRegistryName(regions[0]))
}
