package destination

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store"
)

// checkListingAccess is readOwner for a listing. It also refuses a job that has lost or exchanged the destination's
// filter. A job claims the destination only after this check, so its own claim shows that it has passed.
func (c *claimant) checkListingAccess(ctx context.Context, target store.Metadata) (*receipt.Owner, error) {
	var history receipt.JobHistory
	var historyRead errgroup.Group
	historyRead.Go(func() (err error) {
		history, err = receipt.ReadJobHistory(ctx, target)
		return err
	})
	owner, err := c.readOwner(ctx, target, true)
	historyErr := historyRead.Wait()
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
	return owner, nil
}
