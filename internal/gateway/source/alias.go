package source

import (
	"context"
	"errors"
	"fmt"

	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// checkSourceAliases fails the job if the source's endpoint shows the owner record of one of its destinations.
// It follows the listing, and so the claims.
func (s *Source) checkSourceAliases(ctx context.Context, source store.Store) error {
	spec := s.config.Assignment.GetSpec()
	for _, destination := range spec.GetDestinations() {
		if !identity.MayAliasSource(spec, destination) {
			continue
		}
		owner, err := s.readOwnerThroughSource(ctx, source, destination.GetUrl())
		if owner != nil && owner.JobID == s.config.JobID {
			return outcome.WithClass(outcome.Fatal, identity.DescribeAlias(destination, spec.GetSource()))
		}
		// The source's credentials need not grant access to anything outside it.
		if errors.Is(err, store.ErrOutage) || outcome.ClassifyError(err) == outcome.Interrupted {
			return fmt.Errorf("compare the source with destination %q: %w", destination.GetUrl(), err)
		}
	}
	return nil
}

// readOwnerThroughSource returns the owner of url, which is nested with the source, on the source's server.
func (s *Source) readOwnerThroughSource(ctx context.Context, source store.Store, url string) (*receipt.Owner, error) {
	sourceURL := s.config.Assignment.GetSpec().GetSource().GetUrl()
	if prefix, isInside := storeurl.CutLocation(sourceURL, url); isInside && prefix != "" {
		record, err := source.Stat(ctx, prefix+receipt.OwnerPath)
		if err != nil {
			return nil, err
		}
		return receipt.ReadNestedOwner(ctx, source, record)
	}
	for _, ancestorURL := range storeurl.ListAncestors(sourceURL) {
		if storeurl.IsSameLocation(ancestorURL, url) {
			ancestor, err := s.config.GetAncestorStore(ancestorURL)
			if err != nil {
				return nil, err
			}
			return receipt.ReadOwner(ctx, ancestor)
		}
	}
	return receipt.ReadOwner(ctx, source)
}
