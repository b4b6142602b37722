package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/meter"
	"github.com/hopcopy/hopcopy/internal/gateway/control"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/internal/job/remote"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	jobspec "github.com/hopcopy/hopcopy/internal/job/spec"
	"github.com/hopcopy/hopcopy/internal/job/workstore"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/local"
	"github.com/hopcopy/hopcopy/internal/store/retry"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A storeOpener opens the stores of one assignment, and pays for their requests.
type storeOpener struct {
	// ctx ends when the gateway starts to stop.
	ctx        context.Context
	config     Config
	assignment *wire.Assignment
	meter      *meter.Meter
	session    *control.Session
	checker    *identityChecker
	warnings   *warningList

	failedRequestCount atomic.Int64
	// minLatencyNanos is zero before the first request to a destination bucket.
	minLatencyNanos atomic.Int64

	mutex  sync.Mutex
	opened []io.Closer
}

// prepareStore returns a function that opens a store on first use, because opening may wait for a grant.
func (o *storeOpener) prepareStore(location *hopcopyv1.Location) func() (store.Store, error) {
	url := location.GetUrl()
	history := o.checker.findRootHistory(o.assignment, url)
	options := o.buildStoreOptions(location)
	options.RequiresParent = history != nil
	options.Warn = o.warnings.addWarning
	options.IsExcluded = o.compileExclusion(location)
	if url == o.assignment.GetWorkStoreUrl() {
		options.RootCheck = workstore.NewRootCheck(url)
	}
	return concurrent.CacheSuccess(func() (store.Store, error) {
		// The mount is pinned first, so that the store can use no other directory than the one that passes the checks.
		var err error
		if options.Mount, err = o.findMount(location); err != nil {
			return nil, err
		}
		if err := identity.CheckRootHistory(url, history.GetJobIds()); err != nil {
			return nil, err
		}
		if err := o.checkOutsideWorkStore(location); err != nil {
			return nil, outcome.WithClass(outcome.Fatal, err)
		}
		if slices.Contains(o.assignment.GetSpec().GetDestinations(), location) {
			if err := jobspec.CheckLinkOwners(url); err != nil {
				return nil, outcome.WithClass(outcome.Fatal, err)
			}
		}
		opened, err := o.config.OpenStore(o.ctx, url, options)
		if errors.Is(err, store.ErrUnavailable) || outcome.ClassifyError(err) == outcome.Interrupted {
			return nil, err
		} else if err != nil {
			return nil, outcome.WithClass(outcome.Fatal, err)
		}
		if err := o.checkStore(location, opened, options.Mount); err != nil {
			return nil, errors.Join(err, opened.Close())
		}
		o.registerStore(opened)
		return opened, nil
	})
}

// compileExclusion returns store.Options.IsExcluded for location.
func (o *storeOpener) compileExclusion(location *hopcopyv1.Location) func(prefix string) bool {
	spec := o.assignment.GetSpec()
	matcher, err := selection.Compile(spec.GetSelection())
	if err != nil || !slices.Contains(spec.ListLocations(), location) {
		return nil // The listing reports an invalid pattern.
	}
	return func(prefix string) bool { return !matcher.IsIncluded(prefix, true) }
}

// findMount returns the zero value unless location is a directory that is the job's source or a destination.
func (o *storeOpener) findMount(location *hopcopyv1.Location) (mount store.Mount, err error) {
	if root, isDirectory := storeurl.GetDirectory(location.GetUrl()); isDirectory &&
		slices.Contains(o.assignment.GetSpec().ListLocations(), location) {
		err = retry.RunAttempts(o.ctx, retry.Timeout, func() (err error) {
			mount, err = local.FindMount(root)
			return err
		})
	}
	return mount, err
}

// checkOutsideWorkStore repeats the coordinator's check of location with the symbolic links of this machine resolved.
func (o *storeOpener) checkOutsideWorkStore(location *hopcopyv1.Location) error {
	url := jobspec.ResolveURL(location.GetUrl())
	workStoreURL := jobspec.ResolveURL(o.assignment.GetWorkStoreUrl())
	switch spec := o.assignment.GetSpec(); {
	case workStoreURL == "":
	case location == spec.GetSource():
		return cmp.Or(jobspec.CheckSourceURL(url, workStoreURL), checkWorkStoreMounts(url, workStoreURL, false))
	case slices.Contains(spec.GetDestinations(), location):
		return cmp.Or(jobspec.CheckDestinationURL(url, workStoreURL), checkWorkStoreMounts(url, workStoreURL, true))
	}
	return nil
}

// checkWorkStoreMounts fails if another mount makes url a destination that overlaps the work store, or a source among
// its files.
func checkWorkStoreMounts(url, workStoreURL string, isDestination bool) error {
	path, isDirectory := storeurl.GetDirectory(url)
	workPath, isWorkDirectory := storeurl.GetDirectory(workStoreURL)
	if isDirectory && isWorkDirectory && (isDestination && identity.OverlapPaths(path, workPath) ||
		identity.ContainsPath(filepath.Join(workPath, store.MetadataDirectory), path)) {
		return fmt.Errorf("%q overlaps the work store %q through another mount", url, workStoreURL)
	}
	return nil
}

// prepareAncestorStores returns a function that opens each directory above location on first use.
func (o *storeOpener) prepareAncestorStores(
	location *hopcopyv1.Location, getStore func() (store.Store, error),
) func(url string) (store.Store, error) {
	getters := map[string]func() (store.Store, error){}
	for _, url := range storeurl.ListAncestors(location.GetUrl()) {
		getters[url] = concurrent.CacheSuccess(func() (store.Store, error) {
			opened, err := o.openRelatedStore(o.ctx, url, location, getStore)
			if err == nil {
				o.registerStore(opened)
			}
			return opened, err
		})
	}
	return func(url string) (store.Store, error) { return getters[url]() }
}

// openRelatedStore opens url, which is above or below location. getStore returns the store of location.
func (o *storeOpener) openRelatedStore(
	ctx context.Context, url string, location *hopcopyv1.Location, getStore func() (store.Store, error),
) (_ store.Store, err error) {
	options := o.buildStoreOptions(location)
	if options.Sibling, err = getStore(); err != nil {
		return nil, err
	}
	return o.config.OpenStore(ctx, url, options)
}

func (o *storeOpener) registerStore(opened io.Closer) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.opened = append(o.opened, opened)
}

func (o *storeOpener) checkStore(location *hopcopyv1.Location, opened store.Store, mount store.Mount) error {
	if err := checkMounts(o.assignment, location); err != nil {
		return err
	}
	spec := o.assignment.GetSpec()
	for _, other := range identity.ListPossibleAliases(spec, location) {
		if err := o.checkSeparateServers(location, other, opened); err != nil {
			return err
		}
	}
	url := identity.FormatUniqueURL(spec, location)
	if err := o.checker.checkMountIdentity(o.assignment, url, mount); err != nil {
		return err
	}
	return o.checker.checkStoreIdentity(o.assignment, url, opened)
}

// checkSeparateServers fails the job if the endpoint of other also leads to opened, the store of destination.
func (o *storeOpener) checkSeparateServers(destination, other *hopcopyv1.Location, opened store.Store) error {
	if o.assignment.GetSpec().GetDryRun() {
		return nil // The check writes a file.
	}
	aliasURL := storeurl.ReplaceAuthority(destination.GetUrl(), other.GetUrl())
	alias, err := o.config.OpenStore(o.ctx, aliasURL, o.buildStoreOptions(other))
	if err != nil {
		return err
	}
	defer alias.Close()
	isSame, err := identity.IsSameStore(o.ctx, opened, alias, o.config.Launch.GetJobId())
	if isSame {
		return outcome.WithClass(outcome.Fatal, identity.DescribeAlias(destination, other))
	}
	return err
}

func (o *storeOpener) buildStoreOptions(location *hopcopyv1.Location) store.Options {
	spec := o.assignment.GetSpec()
	options := remote.ExtractOptions(location)
	options.Region = o.config.Launch.GetRegion()
	options.IsSource = location == spec.GetSource() && o.assignment.GetHasSourceRevisions() &&
		spec.GetVerification() == nil
	options.FollowsLinks = location == spec.GetSource() && spec.GetSelection().GetCopyLinks()
	options.OutageTimeout = units.ConvertSeconds(spec.GetRetryForSeconds())
	options.DeletesObjects = spec.GetSelection().GetDeleteRemoved()
	options.IsDestination = slices.Contains(spec.GetDestinations(), location)
	options.IsUnchecked = options.IsDestination && !location.GetFees().GetChecked()
	options.DeliversOnce = spec.GetSelection().GetDeliverOnce()
	options.RequiresConditions = jobspec.RequiresConditions(spec)
	if patterns := spec.GetSelection().GetPublishLast(); len(patterns) > 0 {
		if matcher, err := selection.Compile(&hopcopyv1.Selection{PublishLast: patterns}); err == nil {
			options.IsSentinel = matcher.IsPublishedLast // The listing reports an invalid pattern.
		}
	}
	options.RecordFailure = func() { o.failedRequestCount.Add(1) }
	if options.IsDestination {
		options.RecordLatency = o.recordLatency
	}
	options.Admit = func(ctx context.Context, usage store.Usage) error { return o.admitStoreUsage(ctx, usage) }
	if location == spec.GetSource() && spec.GetSelection().RestoresArchives() {
		options.RestoringJobID, options.HoldFee = o.config.Launch.GetJobId(), o.meter.HoldForRequest
	}
	if location.GetRemote() != "" || o.session.SharesCredentials() {
		index := slices.Index(append(spec.ListLocations(), location), location) // The work store is last.
		options.LoadCredential = func(ctx context.Context) (store.Credential, error) {
			return o.session.FetchCredential(ctx, index)
		}
	}
	return o.applyInternetAccess(options, location.GetInternetAccess())
}

// recordLatency may lose one of two concurrent samples, which a later one replaces.
func (o *storeOpener) recordLatency(latency time.Duration) {
	if least := o.minLatencyNanos.Load(); least == 0 || int64(latency) < least {
		o.minLatencyNanos.CompareAndSwap(least, int64(latency))
	}
}

// admitStoreUsage pays for store requests before they are made.
func (o *storeOpener) admitStoreUsage(ctx context.Context, usage store.Usage) error {
	if err := o.ctx.Err(); err != nil {
		return err
	}
	amount := units.Money(
		usage.Writes*o.assignment.GetWriteRequestPrice() + usage.Reads*o.assignment.GetReadRequestPrice(),
	)
	amount += units.USDPerGB(o.assignment.GetStoreUsdPerGb()).ComputeCost(usage.BytesRead + usage.BytesWritten)
	amount += usage.RetrievalFee
	if err := o.meter.SpendOnRequests(ctx, usage.Writes+usage.Reads, amount); err != nil ||
		o.config.AdmitStoreUsage == nil {
		return err
	}
	return o.config.AdmitStoreUsage(ctx, usage)
}

// applyInternetAccess adapts options to a store outside the gateway's region. access may be nil.
func (o *storeOpener) applyInternetAccess(options store.Options, access *hopcopyv1.InternetAccess) store.Options {
	if access == nil {
		return options
	}
	admit := options.Admit
	options.Region = access.GetDeclaredRegion()
	options.Admit = func(ctx context.Context, usage store.Usage) error {
		usage.RetrievalFee += units.Money(access.ComputeSurcharge(usage.Reads, usage.Writes, int64(usage.BytesRead)))
		return admit(ctx, usage)
	}
	options.PayForListing = func(ctx context.Context, maxSize units.Bytes) (func(units.Bytes), error) {
		settle, err := o.meter.HoldForRequest(ctx, units.Money(access.ComputeSurcharge(0, 0, int64(maxSize))))
		return func(size units.Bytes) { settle(units.Money(access.ComputeSurcharge(0, 0, int64(size)))) }, err
	}
	return options
}

func (o *storeOpener) closeStores() (err error) {
	for _, opened := range o.opened {
		err = errors.Join(err, opened.Close())
	}
	return err
}
