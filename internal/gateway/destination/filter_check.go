package destination

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// checkListingAccess is readOwner for a listing. It also refuses a job that has lost or exchanged the destination's
// filter, or could send withdrawn keys. A job claims the destination only after this check, so its own claim shows that
// it has passed.
func (c *destinationLocker) checkListingAccess(ctx context.Context, target store.Metadata) (*receipt.Owner, error) {
	var history receipt.JobHistory
	var historyErr, withdrawalErr, ancestorErr error
	var reads sync.WaitGroup
	reads.Go(func() { history, historyErr = receipt.ReadJobHistory(ctx, target) })
	reads.Go(func() { withdrawalErr = c.checkWithdrawal(ctx, target) })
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
	if err := cmp.Or(historyErr, withdrawalErr); err != nil {
		return nil, err
	}
	last := history.FindLastJob(owner)
	if err = selection.CheckFilterChange(last, c.config.Assignment.GetSpec(), c.config.Index); err != nil {
		return nil, outcome.WithClass(outcome.Fatal, err)
	}
	if isNew := last == (selection.LastJob{}) && !history.HasMarker(); isNew && ancestorErr == nil {
		return owner, c.checkSeries(ctx)
	}
	return owner, ancestorErr
}

func (c *destinationLocker) checkAncestorFilters(ctx context.Context) error {
	url := resolveRoot(c.config.getLocation().GetUrl())
	ancestors := storeurl.ListAncestors(url)
	return pipeline.VisitIndexes(ctx, len(ancestors), len(ancestors), func(ctx context.Context, i int) error {
		rootPrefix, _ := storeurl.CutLocation(ancestors[i], url)
		return c.checkOtherRoot(ctx, ancestors[i], rootPrefix, c.config.OpenAncestor)
	})
}

// checkNestedFilter implements compare.Policy.CheckNestedFilter.
func (c *destinationLocker) checkNestedFilter(ctx context.Context, subdirectory string) error {
	return c.checkOtherRoot(ctx, subdirectory, subdirectory+"/", c.openSubdirectory)
}

// checkOtherRoot applies the records of directory, which rootPrefix separates from the destination above or below it.
// It ignores those that it may not read, because the job's credentials need not grant access to them.
func (c *destinationLocker) checkOtherRoot(
	ctx context.Context, directory, rootPrefix string, openStore func(context.Context, string) (store.Store, error),
) error {
	root, err := openStore(ctx, directory)
	if err == nil {
		defer root.Close()
		var filterErr error
		var check sync.WaitGroup
		check.Go(func() { filterErr = c.checkOtherRootFilter(ctx, root) })
		err = c.checkOtherRootWithdrawal(ctx, root, rootPrefix)
		check.Wait()
		err = cmp.Or(err, filterErr)
	} else if !errors.Is(err, store.ErrOutage) {
		err = nil
	}
	if _, isRefused := errors.AsType[selection.MistakeError](err); isRefused {
		return fmt.Errorf("directory %q overlaps the destination: %w", directory, err)
	} else if err != nil {
		return fmt.Errorf("read the last job of directory %q: %w", directory, err)
	}
	return ctx.Err()
}

// checkOtherRootFilter refuses a job without a filter if the last job in root had one.
func (c *destinationLocker) checkOtherRootFilter(ctx context.Context, root store.Metadata) error {
	if len(c.config.getLocation().GetRules()) > 0 {
		return nil
	}
	// A job deletes its owner record after it has written its marker, so this order misses no job that ends meanwhile.
	owner, ownerErr := receipt.ReadOwner(ctx, root)
	history, err := receipt.ReadJobHistory(ctx, root)
	if err = errors.Join(err, ownerErr); errors.Is(err, store.ErrOutage) {
		return err
	}
	if last := history.FindLastJob(owner); !last.IsUnreadable {
		if err := selection.CheckFilterChange(last, c.config.Assignment.GetSpec(), c.config.Index); err != nil {
			return outcome.WithClass(outcome.Fatal, err)
		}
	}
	return nil
}
