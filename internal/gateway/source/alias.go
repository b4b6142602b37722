package source

import (
	"context"
	"errors"
	"fmt"

	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// checkSourceAliases fails the job if the source's endpoint shows the owner record of one of its destinations.
// It follows the listing, and so the claims.
func (s *Source) checkSourceAliases(ctx context.Context, source store.Store) error {
	spec := s.config.Assignment.GetSpec()
	for index, destination := range spec.GetDestinations() {
		if !identity.MayAliasSource(spec, destination) {
			continue
		}
		owner, err := s.readOwnerThroughSource(ctx, source, destination.GetUrl())
		if owner != nil && owner.JobID == s.config.JobID {
			return outcome.WithClass(outcome.Fatal, identity.DescribeAlias(destination, spec.GetSource()))
		}
		if errors.Is(err, store.ErrOutage) || outcome.ClassifyError(err) == outcome.Interrupted {
			return fmt.Errorf("compare the source with destination %q: %w", destination.GetUrl(), err)
		}
		// The source's credentials need not grant access to anything outside it.
		if prefix, _ := storeurl.CutLocation(destination.GetUrl(), spec.GetSource().GetUrl()); err != nil && prefix != "" {
			if err := checkFirstObject(ctx, source, s.destinations[index], prefix); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkFirstObject fails the job if destination has the source's first object, with its version, where the source would
// be on its server: below prefix. A copy that this source has delivered there does not count.
func checkFirstObject(ctx context.Context, source store.Store, destination compare.Destination, prefix string) error {
	for object, err := range source.List(ctx, store.KeyRange{}) {
		if store.IsObjectError(err) {
			continue
		} else if err != nil {
			return fmt.Errorf("list the source: %w", err)
		}
		object.Key = prefix + object.Key
		isPresent, err := compare.HasUndeliveredVersion(ctx, destination, object)
		if isPresent {
			return outcome.WithClass(outcome.Fatal, fmt.Errorf("a destination may contain the source, because it has %q "+
				"with the source's version; if their endpoints are two servers, let the source's credentials read %s at "+
				"that destination's URL on the source's server", object.Key, receipt.OwnerPath))
		}
		return err
	}
	return nil
}

// readOwnerThroughSource returns the owner of url, which is nested with the source, on the source's server.
func (s *Source) readOwnerThroughSource(ctx context.Context, source store.Store, url string) (*receipt.Owner, error) {
	sourceURL := s.config.Assignment.GetSpec().GetSource().GetUrl()
	directories := selection.GetDirectories(s.config.Assignment.GetSpec().GetSelection())
	name := receipt.FormatOwnerName(s.config.JobID, directories.IsWholeRoot())
	if prefix, isInside := storeurl.CutLocation(sourceURL, url); isInside && prefix != "" {
		record, err := source.Stat(ctx, prefix+store.MetadataDirectory+"/"+name)
		if err != nil {
			return nil, err
		}
		return receipt.ReadOwnerObject(ctx, source, record)
	}
	for _, ancestorURL := range storeurl.ListAncestors(sourceURL) {
		if storeurl.IsSameLocation(ancestorURL, url) {
			ancestor, err := s.config.GetAncestorStore(ancestorURL)
			if err != nil {
				return nil, err
			}
			return receipt.ReadOwnerRecord(ctx, ancestor, name)
		}
	}
	return receipt.ReadOwnerRecord(ctx, source, name)
}
