package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/identity"
	jobspec "github.com/hopcopy/hopcopy/internal/job/spec"
	"github.com/hopcopy/hopcopy/internal/job/workstore"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// An identityChecker rejects a store that the job's other gateways do not share, or that overlaps another of its
// stores.
type identityChecker struct {
	// ctx ends when the gateway starts to stop.
	ctx           context.Context
	config        Config
	identities    *identityTable
	requestReport func()
	warn          func(message string)
}

// checkStoreIdentity precedes every other use of a store, so a gateway never reads or writes one that is not shared.
func (c *identityChecker) checkStoreIdentity(assignment *wire.Assignment, url string, opened store.Store) (err error) {
	if !assignment.GetCheckStoreIdentity() {
		return nil
	}
	spec := assignment.GetSpec()
	jobID := c.config.Launch.GetJobId()
	location := &hopcopyv1.Location{Region: c.config.Launch.GetRegion(), Url: url}
	key := identity.ComputeKey(location.Region, url)
	var storeIdentity uint64
	switch isSourceRegion := location.Region == spec.GetSource().GetRegion(); {
	case isSourceRegion && url == spec.GetSource().GetUrl():
		if err := c.pinSourceFingerprint(spec); err != nil {
			return err
		}
		storeIdentity, err = identity.IdentifySource(spec.GetSource(), opened)
	case isSourceRegion && url == assignment.GetWorkStoreUrl():
		if err := c.checkWorkStoreMount(url, key); err != nil {
			return err
		}
		storeIdentity, err = identity.IdentifyWorkStore(c.ctx, opened, jobID)
	default:
		if err := c.checkOutsideSource(spec, location); err != nil {
			return err
		}
		storeIdentity, err = identity.IdentifyDestination(c.ctx, opened, jobID)
	}
	if err != nil {
		return err
	}
	if err := c.checkSeparation(assignment, location); err != nil {
		return err
	}
	return c.requireIdentity(url, storeIdentity)
}

// checkWorkStoreMount fails without a retry on a host that lacks the work store at url, whose identity has key.
// If an earlier gateway of the job has found it, the host is misconfigured, and the job pauses.
func (c *identityChecker) checkWorkStoreMount(url string, key uint64) error {
	switch {
	case !c.identities.isPinned(key):
		return identity.CheckWorkStoreClaim(url, c.config.AdvertiseAddress)
	case workstore.IsBareDirectory(url):
		return fmt.Errorf("%w: %s", store.ErrUnavailable, identity.DescribeMismatch(url, c.config.AdvertiseAddress))
	}
	return nil
}

// checkMountIdentity replaces checkStoreIdentity where all gateways run on one machine. A gateway that starts while
// the directory at url is unmounted then does not continue the job on the bare mount point.
func (c *identityChecker) checkMountIdentity(assignment *wire.Assignment, url string, mount store.Mount) error {
	if assignment.GetCheckStoreIdentity() || assignment.GetSpec().GetDryRun() || mount == (store.Mount{}) {
		return nil
	}
	// The leader takes equal identities for overlapping stores, so the hash includes the location.
	return c.requireIdentity(url, identity.ComputeKey(c.config.Launch.GetRegion(), url+" "+mount.String()))
}

// requireIdentity returns store.ErrUnavailable if the leader has pinned another identity for url.
func (c *identityChecker) requireIdentity(url string, storeIdentity uint64) error {
	key := identity.ComputeKey(c.config.Launch.GetRegion(), url)
	isShared, err := c.identities.compareIdentity(c.ctx, key, storeIdentity, c.requestReport)
	if err == nil && !isShared {
		err = fmt.Errorf("%w: %s", store.ErrUnavailable, identity.DescribeMismatch(url, c.config.AdvertiseAddress))
	}
	return err
}

// findRootHistory returns nil unless url is a destination in this gateway's region, on separate machines.
func (c *identityChecker) findRootHistory(assignment *wire.Assignment, url string) *wire.RootHistory {
	for index, history := range assignment.GetRootHistories() {
		destination := assignment.GetSpec().GetDestinations()[index]
		if destination.GetRegion() == c.config.Launch.GetRegion() && destination.GetUrl() == url {
			return history
		}
	}
	return nil
}

// checkSeparation fails the job if a destination of another region has opened a directory that overlaps location.
func (c *identityChecker) checkSeparation(assignment *wire.Assignment, location *hopcopyv1.Location) error {
	err := identity.CheckSeparation(c.config.Launch.GetJobId(), location, assignment.GetSpec().GetDestinations())
	if err != nil {
		return outcome.WithClass(outcome.Fatal, err)
	}
	return nil
}

// checkMounts fails the job if location overlaps another of its directories on this machine. It writes nothing.
func checkMounts(assignment *wire.Assignment, location *hopcopyv1.Location) error {
	locations := assignment.GetSpec().ListLocations()
	path, isDirectory := resolveContentPath(location)
	if !isDirectory || !slices.Contains(locations, location) {
		return nil
	}
	for _, other := range locations {
		if other == location || assignment.GetCheckStoreIdentity() && other.GetRegion() != location.GetRegion() {
			continue
		}
		otherPath, isDirectory := resolveContentPath(other)
		if isDirectory && identity.OverlapPaths(path, otherPath) {
			return outcome.WithClass(outcome.Fatal, fmt.Errorf(
				"%q overlaps %q through another mount or a symbolic link", location.GetUrl(), other.GetUrl()))
		}
	}
	return nil
}

func resolveContentPath(location *hopcopyv1.Location) (path string, isDirectory bool) {
	if path, isDirectory = storeurl.GetDirectory(jobspec.GetContentURL(location)); !isDirectory {
		return "", false
	}
	if resolved, err := jobspec.ResolvePath(path); err == nil { // The store reports a path that does not resolve.
		path = resolved
	}
	return path, true
}

func computeFingerprintKey(spec *hopcopyv1.JobSpec) uint64 {
	return identity.ComputeKey(spec.GetSource().GetRegion(), identity.SourceFingerprintURL)
}

// pinSourceFingerprint reports the source's fingerprint once per job, if checkOutsideSource may need it.
func (c *identityChecker) pinSourceFingerprint(spec *hopcopyv1.JobSpec) error {
	key := computeFingerprintKey(spec)
	mayBeInside := func(destination *hopcopyv1.Location) bool { return identity.CanDiffer(spec.GetSource(), destination) }
	if !slices.ContainsFunc(spec.GetDestinations(), mayBeInside) || c.identities.isPinned(key) {
		return nil
	}
	fingerprint, err := identity.FingerprintSource(c.ctx, spec.GetSource().GetUrl(), c.warn)
	if err == nil {
		_, err = c.identities.compareIdentity(c.ctx, key, fingerprint, c.requestReport)
	}
	return err
}

// mayBeInsideSource reports whether destination, which is on this machine, is inside the source if the source's path
// names the same directory here as on its own hosts.
func mayBeInsideSource(spec *hopcopyv1.JobSpec, destination *hopcopyv1.Location) bool {
	source := spec.GetSource()
	if !identity.CanDiffer(source, destination) {
		return false
	}
	sourcePath, _ := resolveContentPath(source)
	destinationPath, _ := resolveContentPath(destination)
	return storeurl.ContainsLocation(source.GetUrl(), destination.GetUrl()) ||
		identity.ContainsPath(sourcePath, destinationPath)
}

// checkOutsideSource fails the job if the source is mounted above destination on this machine. It writes nothing.
func (c *identityChecker) checkOutsideSource(spec *hopcopyv1.JobSpec, destination *hopcopyv1.Location) error {
	if !mayBeInsideSource(spec, destination) {
		return nil
	}
	fingerprint, err := identity.FingerprintSource(c.ctx, spec.GetSource().GetUrl(), c.warn)
	if err != nil {
		return err
	}
	isSource, err := c.identities.waitAndCompare(c.ctx, computeFingerprintKey(spec), fingerprint)
	if isSource {
		return outcome.WithClass(outcome.Fatal, errors.New(identity.DescribeOverlap(destination.Url, destination.Region)))
	}
	return err
}

// wasNeverOpened reports whether checkMounts or checkOutsideSource has kept all gateways from destination, so it needs
// no cleanup.
func (c *identityChecker) wasNeverOpened(assignment *wire.Assignment, destination *hopcopyv1.Location) bool {
	if checkMounts(assignment, destination) != nil {
		return true
	}
	spec := assignment.GetSpec()
	if !mayBeInsideSource(spec, destination) {
		return false
	}
	return !c.identities.isPinned(computeFingerprintKey(spec)) ||
		outcome.ClassifyError(c.checkOutsideSource(spec, destination)) == outcome.Fatal
}
