package spec

import (
	"cmp"
	"context"
	"fmt"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/remote"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// maxRequestFee, in nanodollars, and maxReplicationPrice, in USD per GB, keep the sums of a quote from overflowing.
const maxRequestFee, maxReplicationPrice = 1_000_000, 1

// validateLocation keeps credentials out of the job's record. Its error does not repeat them.
func validateLocation(location *hopcopyv1.Location) error {
	url := location.GetUrl()
	if err := cmp.Or(storeurl.RejectSecret(url), storeurl.RejectSecret(location.GetEndpoint())); err != nil {
		return err
	}
	provider, _, isBucket := backend.FindProvider(url)
	options := remote.ExtractOptions(location)
	switch fees := options.Fees; {
	case !isBucket && (location.GetRemote() != "" || location.GetOptions() != nil || location.GetFees() != nil):
		return fmt.Errorf("%q is not a bucket, so it has no remote, bucket options or fees", url)
	case location.GetRemote() != "" && !remote.IsName(location.GetRemote()):
		return fmt.Errorf("the remote of %q is not a name", url)
	case min(fees.Read, fees.Write, fees.Key) < 0 || max(fees.Read, fees.Write, fees.Key) > maxRequestFee:
		return fmt.Errorf("a fee of %q is outside 0 to %d nanodollars", url, maxRequestFee)
	case !(fees.Replication >= 0 && fees.Replication <= maxReplicationPrice): // This also rejects NaN.
		return fmt.Errorf("the replication_usd_per_gb of %q is outside 0 to %d", url, maxReplicationPrice)
	}
	resolved, err := provider.ResolveSettings(options.Settings)
	if err == nil && resolved.StorageClass != options.Settings.StorageClass {
		return fmt.Errorf("the storage_class of %q is %q, expected %q",
			url, options.Settings.StorageClass, resolved.StorageClass)
	}
	return err
}

// BindLocation records the remote and the service that a parsed location names in this process, so that no gateway
// uses another. With hasSeparateMachines, what this process does not configure is left to the gateways.
func BindLocation(
	ctx context.Context, location *hopcopyv1.Location, remotes remote.File, hasSeparateMachines bool,
) error {
	var namedEndpoint string
	location.Url, namedEndpoint = storeurl.Canonicalize(location.GetUrl())
	if err := bindService(ctx, location, remotes, hasSeparateMachines); err != nil || namedEndpoint == "" {
		return err
	}
	if location.Endpoint = cmp.Or(location.Endpoint, namedEndpoint); location.Endpoint != namedEndpoint {
		return fmt.Errorf("the URL of %q names the service %s, but its remote or the environment selects %s; "+
			"use a remote with that endpoint", location.GetUrl(), namedEndpoint, location.Endpoint)
	}
	return nil
}

func bindService(ctx context.Context, location *hopcopyv1.Location, remotes remote.File, hasSeparateMachines bool,
) error {
	if err := remotes.ResolveLocation(ctx, location); err != nil || location.GetRemote() != "" {
		return err
	}
	binding, isDefault, err := backend.ResolveBinding(ctx, location.GetUrl(), nil)
	if hasSeparateMachines && (isDefault || err != nil) {
		return nil
	} else if err != nil {
		return fmt.Errorf("%q: %w", location.GetUrl(), err)
	}
	location.Endpoint = binding.Endpoint
	location.Account = binding.Account
	return nil
}

// LookupRegion asks a bucket for its region, unless location has one.
func LookupRegion(ctx context.Context, location *hopcopyv1.Location, remotes remote.File) error {
	provider, _, isBucket := backend.FindProvider(location.GetUrl())
	if !isBucket || location.GetRegion() != "" {
		return nil
	}
	opened, err := remotes.OpenStore(ctx, location, "")
	if err != nil {
		return fmt.Errorf("find the region of %q: %w", location.GetUrl(), err)
	}
	defer opened.Close()
	name := opened.(*bucket.Store).GetRegion()
	if name == "" {
		return fmt.Errorf("%q does not tell its region to these credentials; write %sREGION=%s, or set region in its remote",
			location.GetUrl(), provider.RegionPrefix, location.GetUrl())
	}
	location.Region = provider.RegionPrefix + name
	return nil
}
