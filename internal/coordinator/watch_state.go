package coordinator

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/delivered"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
)

// GetWatchState adds the retained jobs to the work store's index of delivered directories, and returns that.
func (c *Coordinator) GetWatchState(ctx context.Context, request *connect.Request[hopcopyv1.GetWatchStateRequest],
) (*connect.Response[hopcopyv1.WatchState], error) {
	spec := request.Msg.GetSpec()
	if count := len(spec.GetDestinations()); count == 0 || count > manifest.MaxDestinationCount {
		return nil, connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("spec has %d destinations, expected 1 to %d", count, manifest.MaxDestinationCount))
	}
	l, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	state, err := delivered.ReadState(ctx, l.work, spec, delivered.NewJobLister(c.ListJobs))
	if err != nil {
		return nil, err
	}
	state.MonthlyBudgetNanodollars = int64(c.config.Machine.MonthlyBudget)
	err = l.commitCommand(ctx, func() error {
		state.AvailableNanodollars = int64(l.machine.ComputeAvailableBudget())
		return nil
	})
	return connect.NewResponse(state), err
}
