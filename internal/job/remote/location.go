package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// ExtractOptions returns the store options that location records. They use the credentials of the environment.
func ExtractOptions(location *hopcopyv1.Location) store.Options {
	options := location.GetOptions()
	fees := location.GetFees()
	return store.Options{
		Binding: store.Binding{Endpoint: location.GetEndpoint(), Account: location.GetAccount()},
		Settings: store.Settings{
			StorageClass: options.GetStorageClass(), Tags: options.GetTags(), EncryptionKey: options.GetEncryptionKey(),
			RequesterPays: options.GetRequesterPays(), BillingProject: options.GetBillingProject(),
			IsAnonymous: options.GetAnonymous(), ACL: options.GetAcl(), ServerSideEncryption: options.GetServerSideEncryption(),
		},
		Fees: store.RequestFees{
			Read: units.Money(fees.GetReadNanodollars()), Write: units.Money(fees.GetWriteNanodollars()),
			Key: units.Money(fees.GetKeyNanodollars()), Replication: units.USDPerGB(fees.GetReplicationUsdPerGb()),
		},
	}
}

// applyToLocation records all of the remote but its secrets.
func (r Remote) applyToLocation(ctx context.Context, location *hopcopyv1.Location) error {
	binding, _, err := backend.ResolveBinding(ctx, location.GetUrl(), &r.Credential)
	if err != nil {
		return fmt.Errorf("remote %q: %w", r.Name, err)
	}
	provider, name, _ := backend.FindProvider(location.Url)
	if provider.HasAccountScopedNames && !strings.Contains(name, "@") {
		location.Url = strings.Replace(location.Url, "://"+name, "://"+name+"@"+binding.Account, 1)
	}
	location.Remote = r.Name
	location.Region = cmp.Or(location.Region, r.Region)
	location.Endpoint = binding.Endpoint
	location.Account = binding.Account
	location.Options = &hopcopyv1.BucketOptions{
		StorageClass: r.Settings.StorageClass, Tags: r.Settings.Tags, EncryptionKey: r.Settings.EncryptionKey,
		RequesterPays: r.Settings.RequesterPays, BillingProject: r.Settings.BillingProject,
		Anonymous: r.Settings.IsAnonymous, Acl: r.Settings.ACL, ServerSideEncryption: r.Settings.ServerSideEncryption,
	}
	return nil
}

// SplitReference splits NAME:BUCKET/PREFIX.
func SplitReference(text string) (name, path string, isReference bool) {
	name, path, hasColon := strings.Cut(text, ":")
	return name, path, hasColon && IsName(name) && !strings.HasPrefix(path, "//")
}

// ResolveLocation applies the remote that a location's URL names, or the one with the longest URL that contains it.
func (f File) ResolveLocation(ctx context.Context, location *hopcopyv1.Location) error {
	if name, path, isReference := SplitReference(location.Url); isReference {
		named, err := f.ReadRemote(name)
		if errors.Is(err, ErrUnknown) {
			return fmt.Errorf("%w; for a directory, write %q", err, "./"+location.Url)
		} else if err != nil {
			return err
		}
		location.Url, _ = storeurl.Canonicalize(named.Scheme + "://" + strings.Trim(path, "/"))
		if path == "" && named.URL != "" {
			location.Url = named.URL
		}
		return named.applyToLocation(ctx, location)
	}
	if _, _, isBucket := backend.FindProvider(location.Url); !isBucket {
		return nil
	}
	remotes, err := f.ListRemotes()
	remotes = slices.DeleteFunc(remotes, func(r Remote) bool {
		return r.URL == "" || !storeurl.ContainsSpelling(r.URL, location.Url)
	})
	if len(remotes) == 0 {
		return err
	}
	longest := slices.MaxFunc(remotes, func(a, b Remote) int { return len(a.URL) - len(b.URL) })
	return longest.applyToLocation(ctx, location)
}

// NewLoader returns the loader of a bucket location's credential: its remote's, or else the environment's.
func (f File) NewLoader(location *hopcopyv1.Location) store.CredentialLoader {
	provider, bucketName, _ := backend.FindProvider(location.GetUrl())
	var readConfigured func() (store.Credential, error)
	if location.GetRemote() != "" {
		readConfigured = func() (store.Credential, error) {
			named, err := f.ReadRemote(location.GetRemote())
			if err == nil && named.Scheme != storeurl.ParseScheme(location.GetUrl()) {
				err = fmt.Errorf("remote %q has type %s, which cannot open %q", named.Name, named.Scheme, location.GetUrl())
			}
			if err == nil && named.HasClusterCredentials {
				err = fmt.Errorf("%w %q: only the cluster has its credentials", ErrUnknown, named.Name)
			}
			if err == nil && named.CACertificatePath != "" {
				named.Credential.Transport.CABundle, err = bucket.ReadCABundle(named.CACertificatePath)
			}
			return named.Credential, err
		}
	}
	return provider.NewLoader(bucketName, location.GetOptions().GetAnonymous(), readConfigured)
}

// OpenStore opens location in this process, and checks that a bucket is in region unless that is empty.
func (f File) OpenStore(ctx context.Context, location *hopcopyv1.Location, region string) (store.Store, error) {
	options := ExtractOptions(location)
	options.Region = region
	if location.GetRemote() != "" {
		options.LoadCredential = f.NewLoader(location)
	}
	return backend.Open(ctx, location.GetUrl(), options)
}
