package rentedcluster

import (
	"context"
	"time"

	"connectrpc.com/connect"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/delivered"
	"github.com/hopcopy/hopcopy/internal/store"
)

// ReadWatchState is JobService.GetWatchState that rents no coordinator.
func (c *Cluster) ReadWatchState(ctx context.Context, spec *hopcopyv1.JobSpec) (state *hopcopyv1.WatchState, _ error) {
	order := Order{Spec: spec, IsOwnJob: func(*hopcopyv1.Job) bool { return false }}
	err := c.RunWithConnection(ctx, order, func(connection Connection) error {
		if connection.Address != "" {
			response, err := connection.GetWatchState(ctx, connect.NewRequest(&hopcopyv1.GetWatchStateRequest{Spec: spec}))
			if err == nil {
				state = response.Msg
			}
			return err
		}
		var err error
		state, err = c.readSavedWatchState(ctx, spec, delivered.NewJobLister(connection.ListJobs))
		return err
	})
	return state, err
}

func (c *Cluster) readSavedWatchState(ctx context.Context, spec *hopcopyv1.JobSpec, listJobs delivered.JobLister,
) (*hopcopyv1.WatchState, error) {
	jobs, err := listJobs(ctx, time.Unix(0, 0))
	if err != nil {
		return nil, err
	}
	state := &hopcopyv1.WatchState{}
	if url := c.getWorkStoreURL(spec.GetSource().GetRegion()); url != "" {
		err := useStore(ctx, url, func(work store.Store) (err error) {
			state, err = delivered.ReadState(ctx, work, spec, listJobs)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	state.MonthlyBudgetNanodollars = int64(c.Supervision.MonthlyBudget)
	state.AvailableNanodollars = int64(SavedJobs(jobs).computeUnspentBudget(c.Supervision.MonthlyBudget))
	return state, nil
}
