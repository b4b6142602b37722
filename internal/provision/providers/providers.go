// Package providers names the clouds that have a driver.
package providers

import (
	"context"
	"errors"
	"fmt"

	"github.com/hopcopy/hopcopy/internal/provision/akamai"
	"github.com/hopcopy/hopcopy/internal/provision/aws"
	"github.com/hopcopy/hopcopy/internal/provision/azure"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
	"github.com/hopcopy/hopcopy/internal/provision/gcp"
)

// Names lists the providers, which are the prefixes of their regions.
var Names = []string{"aws", "gcp", "azure", "akamai"}

var constructors = map[string]func(context.Context, string) (cloud.Driver, error){
	"aws": aws.NewDriver, "gcp": gcp.NewDriver, "azure": azure.NewDriver, "akamai": akamai.NewDriver,
}

// Connect returns the driver of one provider, with the credentials that its own tools would find.
func Connect(ctx context.Context, name, clusterID string) (cloud.Driver, error) {
	if constructors[name] == nil {
		return nil, fmt.Errorf("the provider is %q, expected one of %v", name, Names)
	}
	driver, err := constructors[name](ctx, clusterID)
	if err != nil {
		return nil, fmt.Errorf("credentials for %s: %w", name, err)
	}
	return driver, nil
}

// ConnectAll returns the driver of each named provider. With an error, it returns those that have connected.
func ConnectAll(ctx context.Context, names []string, clusterID string) (_ map[string]cloud.Driver, err error) {
	drivers := map[string]cloud.Driver{}
	for _, name := range names {
		driver, connectErr := Connect(ctx, name, clusterID)
		if connectErr == nil {
			drivers[name] = driver
		}
		err = errors.Join(err, connectErr)
	}
	return drivers, err
}

// DescribeLeastGrant returns what to ask the administrator of an account for, to rent VMs in it.
func DescribeLeastGrant(name string) string {
	return map[string]string{
		"aws":    aws.FormatLeastPolicy(),
		"gcp":    "The role roles/compute.admin on the project, and roles/storage.admin to create a work bucket.",
		"azure":  "The role Contributor on the subscription.",
		"akamai": "A token with the scopes linodes:read_write and firewall:read_write.",
	}[name]
}
