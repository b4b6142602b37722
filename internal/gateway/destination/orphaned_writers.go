package destination

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
)

// revokeOrphanedWriters fences the writers of all other jobs, in a destination that had no owner record. A job whose
// record was deleted may still be running.
func (c *destinationLocker) revokeOrphanedWriters(ctx context.Context, target store.Store) error {
	scopeIDs, err := listOpenScopes(ctx, target, []string{c.config.JobID})
	if err != nil {
		return err
	}
	return revokeScopeIDs(ctx, target, scopeIDs)
}

// revokeOrphanedAncestorWriters is revokeOrphanedWriters for the directory at url, which encloses the destination. It
// spares the jobs of this cluster, whose coordinator admits only those that share no key.
func (c *destinationLocker) revokeOrphanedAncestorWriters(ctx context.Context, url string, waitForClaim func() error,
) error {
	var scopeIDs []string
	ancestor, err := c.config.OpenAncestor(ctx, url)
	if err == nil {
		defer ancestor.Close()
		scopeIDs, err = listOpenScopes(ctx, ancestor,
			slices.Concat([]string{c.config.JobID}, c.listEnclosingJobIDs(), c.config.Assignment.GetUnfinishedJobIds()))
	}
	// Only a claim that has won may fence above it, so that a concurrent claim that it fences finds its record.
	if err := waitForClaim(); err != nil {
		return err
	}
	if len(scopeIDs) > 0 {
		var owner *receipt.Owner
		if owner, err = receipt.ReadOwner(ctx, ancestor); err == nil && (owner == nil || c.isEndedOwner(owner)) {
			if err := revokeScopeIDs(ctx, ancestor, scopeIDs); err != nil {
				return fmt.Errorf(
					"fence the writers %q of enclosing directory %q, which has no running owner: %w",
					scopeIDs,
					url,
					err,
				)
			}
		}
	}
	if errors.Is(err, store.ErrOutage) { // checkAncestorOwner decides on a directory that denies access.
		return fmt.Errorf("enclosing directory %q: %w", url, err)
	}
	return ctx.Err()
}

func (c *destinationLocker) isEndedOwner(owner *receipt.Owner) bool {
	return !owner.IsShared() && !c.isOwn(owner) && c.isStale(owner)
}

// listOpenScopes returns the scope IDs of the writers in target, other than those of sparedJobIDs and of the jobs
// with a range claim. Such a job writes a flag before it opens a writer.
func listOpenScopes(ctx context.Context, target store.Store, sparedJobIDs []string) ([]string, error) {
	lister, isLister := target.(store.JobLister)
	if !isLister {
		return nil, nil
	}
	scopeIDs, err := lister.ListOpenJobs(ctx)
	spareJob := func(sparedJobID string) {
		scopeIDs = slices.DeleteFunc(scopeIDs,
			func(scopeID string) bool { return strings.HasPrefix(scopeID+".", sparedJobID+".") })
	}
	for _, jobID := range sparedJobIDs {
		spareJob(jobID)
	}
	if err != nil || len(scopeIDs) == 0 {
		return scopeIDs, err
	}
	claims, err := receipt.ListRangeFlags(ctx, target)
	if err != nil {
		return nil, err
	}
	for _, claim := range claims {
		spareJob(claim.JobID)
	}
	return scopeIDs, nil
}

func revokeScopeIDs(ctx context.Context, target store.Store, scopeIDs []string) error {
	for _, scopeID := range scopeIDs {
		if err := target.FinishJob(ctx, scopeID); err != nil {
			return err
		}
	}
	return nil
}
