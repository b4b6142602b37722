package destination

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store"
)

// checkListingAccess is readOwner for a listing. It also refuses a job that has lost or exchanged the destination's
// filter. A job claims the destination only after this check, so its own claim shows that it has passed.
func (c *destinationLocker) checkListingAccess(ctx context.Context, target store.Metadata) (*receipt.Owner, error) {
	var history receipt.JobHistory
	var historyErr, ancestorErr error
	var reads sync.WaitGroup
	reads.Go(func() { history, historyErr = receipt.ReadJobHistory(ctx, target) })
	reads.Go(func() { ancestorErr = c.checkAncestorFilters(ctx) })
	owner, err := c.readOwner(ctx, target, true)
	if err == nil && owner == nil && !c.isWholeRoot() {
		if owner, err = c.readRootOwner(ctx, target); err == nil && owner.IsShared() {
			_, err = c.checkRangeClaims(ctx, target)
		}
	}
	reads.Wait()
	if err != nil || c.isOwn(owner) {
		return owner, err
	}
	if historyErr != nil {
		return nil, historyErr
	}
	err = selection.CheckFilterChange(history.FindLastJob(owner), c.config.Assignment.GetSpec(), c.config.Index)
	if err != nil {
		return nil, outcome.WithClass(outcome.Fatal, err)
	}
	return owner, ancestorErr
}

func (c *destinationLocker) checkAncestorFilters(ctx context.Context) error {
	if c.hasFilter() {
		return nil
	}
	ancestors := listAncestors(c.config.getLocation().GetUrl())
	return pipeline.VisitIndexes(ctx, len(ancestors), len(ancestors), func(ctx context.Context, i int) error {
		return c.checkOtherRootFilter(ctx, ancestors[i], c.config.OpenAncestor)
	})
}

func (c *destinationLocker) hasFilter() bool { return len(c.config.getLocation().GetRules()) > 0 }

// checkNestedFilter implements compare.Policy.CheckNestedFilter.
func (c *destinationLocker) checkNestedFilter(ctx context.Context, subdirectory string) error {
	if c.hasFilter() {
		return nil
	}
	return c.checkOtherRootFilter(ctx, subdirectory, c.openSubdirectory)
}

// checkOtherRootFilter refuses a job without a filter if the last job in directory, which is above or below the
// destination, had one. It ignores unreadable records, because the job's credentials need not grant access to them.
func (c *destinationLocker) checkOtherRootFilter(
	ctx context.Context, directory string, openStore func(context.Context, string) (store.Store, error),
) error {
	var history receipt.JobHistory
	var owner *receipt.Owner
	root, err := openStore(ctx, directory)
	if err == nil {
		defer root.Close()
		var ownerErr error
		owner, ownerErr = receipt.ReadOwner(ctx, root)
		history, err = receipt.ReadJobHistory(ctx, root)
		err = errors.Join(err, ownerErr)
	}
	if errors.Is(err, store.ErrOutage) {
		return fmt.Errorf("read the last job of directory %q: %w", directory, err)
	}
	if last := history.FindLastJob(owner); !last.IsUnreadable {
		if err := selection.CheckFilterChange(last, c.config.Assignment.GetSpec(), c.config.Index); err != nil {
			return outcome.WithClass(outcome.Fatal, fmt.Errorf("directory %q overlaps the destination: %w", directory, err))
		}
	}
	return ctx.Err()
}
