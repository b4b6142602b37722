package destination

import (
	"context"
	"math"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
)

// A periodCache holds the periods in which jobs from the source of origin may have written objects without receipts:
// those of canceled and failed jobs, and that of this job.
type periodCache struct {
	target store.Metadata
	origin receipt.Origin
	// keepsExisting means that a transfer must also recognize the writes of the first pass.
	keepsExisting bool

	mutex concurrent.IOMutex
	// pass is that of periods, or zero before the first read.
	pass    uint32
	periods []store.Period
}

func (c *periodCache) getPeriods(ctx context.Context, pass uint32) ([]store.Period, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pass != pass {
		periods, err := c.readPeriods(ctx, pass)
		if err != nil {
			return nil, err
		}
		c.pass = pass
		c.periods = periods
	}
	return c.periods, nil
}

func (c *periodCache) readPeriods(ctx context.Context, pass uint32) (periods []store.Period, _ error) {
	deliveries, err := receipt.ListUnfinished(ctx, c.target)
	for _, delivery := range deliveries {
		if delivery.SourceID == c.origin.SourceID {
			periods = append(periods, store.Period{Start: delivery.StartTime, End: delivery.EndTime})
		}
	}
	if err != nil || pass == 1 && !c.keepsExisting {
		return periods, err
	}
	owner, err := receipt.ReadOwner(ctx, c.target)
	if owner != nil && owner.JobID == c.origin.JobID {
		periods = append(periods, store.Period{Start: owner.ClaimTime, End: owner.ClaimTime.Add(math.MaxInt64)})
	}
	return periods, err
}
