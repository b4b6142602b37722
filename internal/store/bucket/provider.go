package bucket

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

// Provider connects to one kind of service. Its functions send no request to the bucket.
type Provider struct {
	// RegionPrefix precedes the provider's name of a region in a profile.
	RegionPrefix string
	// TypicalRegion prices a bucket whose region is not in the profile.
	TypicalRegion string
	// HasAccountScopedNames means that a bucket's name is unique only within its account, so a URL has NAME@ACCOUNT.
	HasAccountScopedNames bool
	// DefaultEndpoint is the endpoint without any configuration.
	DefaultEndpoint string
	Conventions     Conventions
	// MaxPageBytes bounds a page of a listing. Zero means bucketusage.MaxPageBytes.
	MaxPageBytes units.Bytes
	// Classes holds the storage classes in which objects may be written.
	Classes map[string]store.StorageClass
	// Permissions names what each operation needs.
	Permissions map[Operation]string
	// DescribeLeastGrant returns the permissions that a job needs on prefix, as a policy or a sentence.
	// isCompatible means that the server may not be the provider's own.
	DescribeLeastGrant func(bucketName, prefix string, settings store.Settings, isWritten, isCompatible bool) string
	// ValidateSettings rejects the settings that the provider lacks. It may be nil.
	ValidateSettings func(store.Settings) error
	// ListPolicyRequirements returns the additions to settings that a bucket policy may require, smallest first.
	// It may be nil.
	ListPolicyRequirements func(store.Settings) []PolicyRequirement
	// Configure sets the endpoint and account of configured, or reads the environment if that is nil.
	Configure func(ctx context.Context, bucketName string, configured *store.Credential) (store.Credential, error)
	// ExportCredential and IssueCredential convert between the forms of a store.Credential. IssueCredential uses no
	// file and no identity of this process, because its argument may come from a client.
	ExportCredential, IssueCredential ConvertFunc
	NewClient                         func(
		ctx context.Context, bucketName string, initial store.Credential, _ *Requester,
	) (Client, error)
}

// A PolicyRequirement is a store's settings with an addition, which Description states as the lines of a remote.
type PolicyRequirement struct {
	Settings    store.Settings
	Description string
}

// ValidateChoice rejects a value of the setting key that is neither empty nor one of choices.
func ValidateChoice(key, value string, choices ...string) error {
	switch {
	case value == "" || slices.Contains(choices, value):
		return nil
	case len(choices) == 0:
		return fmt.Errorf("%s is set, but this type of bucket has no such setting", key)
	}
	return fmt.Errorf("%s is %q, expected one of %s", key, value, strings.Join(choices, ", "))
}

// ResolveSettings validates settings, and returns them with the provider's spelling of the storage class.
func (p Provider) ResolveSettings(settings store.Settings) (store.Settings, error) {
	names := slices.Sorted(maps.Keys(p.Classes))
	index := slices.IndexFunc(names, func(name string) bool { return strings.EqualFold(name, settings.StorageClass) })
	if index >= 0 {
		settings.StorageClass = names[index]
	} else if settings.StorageClass != "" {
		return settings, fmt.Errorf("storage_class is %q, expected one that can be read and verified: %s",
			settings.StorageClass, strings.Join(names, ", "))
	}
	for _, tag := range settings.Tags {
		if strings.Index(tag, "=") < 1 {
			return settings, fmt.Errorf("tags has %q, expected NAME=VALUE", tag)
		}
	}
	if p.ValidateSettings == nil {
		return settings, nil
	}
	return settings, p.ValidateSettings(settings)
}

// GetSettings returns the settings that apply to a write of target.
func (r *Requester) GetSettings(target Target) store.Settings {
	settings := *cmp.Or(target.Settings, &r.settings)
	if !target.IsData {
		settings.StorageClass = ""
		settings.Tags = nil
	}
	return settings
}

// CheckBinding fails if a credential is for another service than the one that the job recorded.
func CheckBinding(actual store.Credential, expected store.Binding) error {
	if (expected.Endpoint == "" || expected.Endpoint == actual.Endpoint) &&
		(expected.Account == "" || expected.Account == actual.Account) {
		return nil
	}
	return fmt.Errorf("%w: the job names endpoint %q and account %q, but the credentials are for %q and %q; "+
		"use a named remote, or a cluster that was started with the job's credentials",
		store.ErrUnavailable, expected.Endpoint, expected.Account, actual.Endpoint, actual.Account)
}
