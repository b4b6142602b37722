package rentedcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/config"
	"github.com/hopcopy/hopcopy/internal/coordinator"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
	"github.com/hopcopy/hopcopy/internal/provision/providers"
)

const detectionTimeout = 30 * time.Second

// Initialize finds the usable providers, creates the keys and the work bucket, and writes the configuration.
// The providers and paths of requested, and the fields of work, are optional. It may be repeated.
func Initialize(
	ctx context.Context, configPath string, requested Settings, work WorkStore, log io.Writer,
) (*Cluster, error) {
	if err := config.SetValues(configPath, "", nil); err != nil {
		return nil, err
	}
	c, err := loadSettings(configPath, log)
	if errors.Is(err, ErrNotInitialized) {
		err = c.checkSoleConfiguration()
	}
	if err != nil {
		return nil, err
	}
	if err := c.checkKeysNotLost(ctx); err != nil {
		return nil, err
	}
	if _, err := pki.CreateFiles(c.directory); err != nil {
		return nil, err
	}
	if err := c.readKeys(); err != nil {
		return nil, err
	}
	if err := c.detectProviders(ctx, requested.Providers); err != nil {
		return nil, err
	}
	if err := c.recreateWorkBuckets(ctx); err != nil {
		return nil, err
	}
	work.Region = cmp.Or(work.Region, c.chooseRegion(ctx))
	if _, err := c.prepareWorkStore(ctx, work); err != nil {
		return nil, err
	}
	c.GatewayBinary = cmp.Or(requested.GatewayBinary, c.GatewayBinary)
	values := map[string]string{
		"providers": strings.Join(c.Providers, ","), "profile": cmp.Or(requested.Profile, c.Profile),
		"gateway_binary": c.GatewayBinary,
	}
	if requested.Prices != "" {
		values["prices"] = requested.Prices
	}
	return c, config.SetValues(configPath, Section, values)
}

// checkKeysNotLost fails if there is no authority, although a cluster may have claimed a configured work store.
func (c *Cluster) checkKeysNotLost(ctx context.Context) error {
	if _, err := os.Stat(filepath.Join(c.directory, pki.AuthorityFile)); !errors.Is(err, fs.ErrNotExist) {
		return nil // readKeys reports any other error.
	}
	for _, url := range c.ListWorkStoreURLs() {
		if err := coordinator.CheckWorkStoreOwner(ctx, url, ""); err != nil {
			return fmt.Errorf("%s has no keys for %s; restore that directory or, to abandon its cluster, remove "+
				"work_stores from %s: %w", c.directory, url, c.configPath, err)
		}
	}
	return nil
}

// detectProviders requires each of requested or, if there is none, adds the usable providers to the stored ones.
func (c *Cluster) detectProviders(ctx context.Context, requested []string) error {
	if len(requested) > 0 {
		return c.replaceProviders(ctx, requested)
	}
	for _, name := range providers.Names {
		if err := c.ProbeProvider(ctx, name); err != nil {
			cause, _, _ := strings.Cut(err.Error(), "\n")
			fmt.Fprintf(c.Log, "%s is not usable: %q\n", name, cause)
		} else if !slices.Contains(c.Providers, name) {
			c.Providers = append(c.Providers, name)
		}
	}
	if len(c.Providers) == 0 {
		return errors.New("found no usable credentials; run 'aws configure', 'gcloud auth application-default " +
			"login' or 'az login'")
	}
	return nil
}

// replaceProviders requires each of requested, and that nothing of the cluster remains at the other stored providers.
func (c *Cluster) replaceProviders(ctx context.Context, requested []string) error {
	var usable []string
	for _, name := range requested {
		if err := c.ProbeProvider(ctx, name); err != nil {
			return err
		} else if !slices.Contains(usable, name) {
			usable = append(usable, name)
		}
	}
	isKept := func(name string) bool { return slices.Contains(usable, name) }
	dropped := slices.DeleteFunc(slices.Clone(c.Providers), isKept)
	if err := c.releaseProviders(ctx, dropped); err != nil {
		return fmt.Errorf("cannot drop %v, where VMs of the cluster may remain (to abandon them, edit providers in %s): %w",
			dropped, c.configPath, err)
	}
	c.Providers = usable
	return nil
}

// ProbeProvider returns nil if this machine's credentials can list the VMs at the named provider.
func (c *Cluster) ProbeProvider(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, detectionTimeout)
	defer cancel()
	driver, err := providers.Connect(ctx, name, c.authority.DeriveClusterID())
	if err == nil {
		_, err = driver.ListVMs(ctx)
	}
	if _, isPartial := errors.AsType[*cloud.RegionError](err); isPartial && !cloud.HasStatus(err, http.StatusForbidden) {
		fmt.Fprintf(c.Log, "Warning: a region of %s is unavailable: %q\n", name, err)
		return nil
	}
	return err
}
