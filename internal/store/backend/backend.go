// Package backend opens a store by its URL, and adds retries and metering to the stores that have none of their own.
package backend

import (
	"context"
	"fmt"
	"net/url"
	"strings"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/store/bucket/azure"
	"github.com/hopcopy/hopcopy/internal/store/bucket/gcs"
	"github.com/hopcopy/hopcopy/internal/store/bucket/s3"
	"github.com/hopcopy/hopcopy/internal/store/local"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/store/synthetic"
)

var providers = map[string]bucket.Provider{
	storeurl.SchemeS3:    s3.Provider,
	storeurl.SchemeGCS:   gcs.Provider,
	storeurl.SchemeAzure: azure.Provider,
}

// ReplaceProvider makes provider serve every URL of scheme in this process. It is for tests with in-memory buckets,
// and must precede all other calls of this package.
func ReplaceProvider(scheme string, provider bucket.Provider) { providers[scheme] = provider }

// Open returns the store at location, which is a directory path or a URL. It writes nothing.
func Open(ctx context.Context, location string, options store.Options) (store.Store, error) {
	if err := storeurl.RejectSecret(location); err != nil {
		return nil, err
	}
	var (
		opened store.Store
		err    error
	)
	switch scheme := storeurl.ParseScheme(location); scheme {
	case "":
		opened, err = openDirectory(location, local.SyncHedged, options)
	case storeurl.SchemeFile:
		opened, err = openFileURL(location, options)
	case storeurl.SchemeSynthetic:
		opened, err = synthetic.Open(location)
	default:
		if opened, err = openBucket(ctx, scheme, location, options); err == nil {
			return opened, nil // A bucket retries and meters its HTTP requests.
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open store %q: %w", location, err)
	}
	return WrapStore(opened, options.Admit), nil
}

func openBucket(ctx context.Context, scheme, location string, options store.Options) (store.Store, error) {
	if _, isSupported := providers[scheme]; !isSupported {
		return nil,
			fmt.Errorf("unsupported URL scheme %q: expected a directory path, file://, s3://, gs://, az:// or synthetic://",
				scheme)
	}
	return bucket.Open(ctx, strings.TrimPrefix(location, scheme+"://"), providers[scheme], options)
}

// FindProvider returns the provider and the bucket name of a bucket URL.
func FindProvider(location string) (_ bucket.Provider, bucketName string, isBucket bool) {
	scheme := storeurl.ParseScheme(location)
	provider, isBucket := providers[scheme]
	bucketName, _, _ = strings.Cut(strings.TrimPrefix(location, scheme+"://"), "/")
	return provider, bucketName, isBucket
}

// FindScheme returns the URL scheme of the buckets of a cloud, such as "aws", or "" if it has none.
func FindScheme(cloudName string) string {
	for scheme, provider := range providers {
		if provider.RegionPrefix == cloudName+":" {
			return scheme
		}
	}
	return ""
}

// DescribeLeastGrant returns the permissions to request from the owner of location, or "" unless it is a bucket.
// An empty endpoint is the provider's default.
func DescribeLeastGrant(location, endpoint string, settings store.Settings, isWritten bool) string {
	provider, bucketName, isBucket := FindProvider(location)
	if !isBucket {
		return ""
	}
	_, prefix, _ := strings.Cut(location+"/", "://"+bucketName+"/")
	isCompatible := endpoint != "" && endpoint != provider.DefaultEndpoint
	return provider.DescribeLeastGrant(bucketName, prefix, settings, isWritten, isCompatible)
}

// ResolveBinding returns the service that location names with a remote's credential or, if that is nil, in this
// process. It sends no request. The result is empty unless location is a bucket.
func ResolveBinding(ctx context.Context, location string, configured *store.Credential,
) (_ store.Binding, isDefault bool, _ error) {
	provider, bucketName, isBucket := FindProvider(location)
	if !isBucket {
		return store.Binding{}, true, nil
	}
	credential, err := provider.Configure(ctx, bucketName, configured)
	binding := store.Binding{Endpoint: credential.Endpoint, Account: credential.Account}
	return binding, binding.Endpoint == provider.DefaultEndpoint, err
}

// IsScheme reports whether name is the URL scheme of directories or of a provider.
func IsScheme(name string) bool {
	_, isProvider := providers[name]
	return isProvider || name == storeurl.SchemeFile
}

// openFileURL opens file:///PATH or file:///PATH?sync=MODE.
func openFileURL(location string, options store.Options) (store.Store, error) {
	parsed, err := url.Parse(location)
	if err != nil {
		return nil, err
	}
	query, err := url.ParseQuery(parsed.RawQuery)
	if err != nil {
		return nil, err
	}
	syncMode, err := local.ParseSyncMode(query.Get("sync"))
	if err != nil {
		return nil, err
	}
	query.Del("sync")
	if parsed.Host != "" || parsed.Fragment != "" || len(query) > 0 {
		return nil, fmt.Errorf("unexpected host %q, fragment %q or parameters %q: expected file:///PATH[?sync=MODE]",
			parsed.Host, parsed.Fragment, query.Encode())
	}
	return openDirectory(parsed.Path, syncMode, options)
}

func openDirectory(path string, syncMode local.SyncMode, options store.Options) (store.Store, error) {
	directory, err := local.Open(path, syncMode)
	if err != nil {
		return nil, err
	}
	directory.FollowsLinks = options.FollowsLinks
	directory.RequiresParent = options.RequiresParent
	directory.IsSource = options.IsSource
	directory.DeliversOnce = options.DeliversOnce
	directory.IsSentinel = options.IsSentinel
	directory.IsDestination = options.IsDestination
	directory.IsExcluded = options.IsExcluded
	directory.RootCheck = options.RootCheck
	if options.Mount != (store.Mount{}) {
		directory.PinMount(options.Mount)
	}
	if options.Warn != nil {
		directory.Warn = options.Warn
	}
	return directory, nil
}
