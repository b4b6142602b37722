package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/client"
	"github.com/hopcopy/hopcopy/internal/localcloud"
	"github.com/hopcopy/hopcopy/internal/rentedcluster"
)

// watchStatusInterval is how often a watch reads the reason of an active job.
const watchStatusInterval = 2 * time.Second

// A watchedCluster implements watch.Cluster. Each call connects as a command of its own would, so it finds, restarts or
// rents a coordinator in the same way.
type watchedCluster struct {
	options globalOptions
	command *cobra.Command
	spec    *hopcopyv1.JobSpec
	log     func(format string, arguments ...any)
	loaders loaderPool
}

// copyOptions returns the options of one call. A rented cluster counts each of its copies as one client.
func (c *watchedCluster) copyOptions(order rentedcluster.Order) (_ *globalOptions, err error) {
	options := c.options
	options.order = order
	if options.rented != nil {
		if options.rented, err = rentedcluster.Open(options.configPath, c.command.ErrOrStderr()); err != nil {
			return nil, err
		}
		options.rented.Supervision, err = options.readSupervision(c.command)
	}
	return &options, err
}

func (c *watchedCluster) ReadState(ctx context.Context) (state *hopcopyv1.WatchState, _ error) {
	options, err := c.copyOptions(rentedcluster.Order{})
	if err != nil {
		return nil, err
	} else if options.rented != nil {
		return options.rented.ReadWatchState(ctx, c.spec)
	}
	err = options.runWithClient(c.command, localcloud.PurposeInspect, func(jobs *client.Client) error {
		response, err := jobs.GetWatchState(ctx, connect.NewRequest(&hopcopyv1.GetWatchStateRequest{Spec: c.spec}))
		if err == nil {
			state = response.Msg
		}
		return err
	})
	return state, err
}

func (c *watchedCluster) SubmitJob(ctx context.Context, spec *hopcopyv1.JobSpec) (*hopcopyv1.Job, error) {
	order := rentedcluster.Order{
		Action: rentedcluster.ActionSubmit, Spec: spec, MaxCost: (*units.Money)(spec.MaxCostNanodollars),
		RequestID: rand.Text(),
		IsOwnJob: func(job *hopcopyv1.Job) bool {
			return spec.HasSameLocations(job.GetSpec()) && !job.GetSpec().GetDryRun() &&
				slices.Equal(spec.GetSelection().GetDirectories(), job.GetSpec().GetSelection().GetDirectories())
		},
	}
	return c.runJobCall(ctx, order, func(jobs clusterConnection) (jobResponse, error) {
		return jobs.SubmitJob(ctx, connect.NewRequest(&hopcopyv1.SubmitJobRequest{Spec: spec, RequestId: order.RequestID}))
	})
}

func (c *watchedCluster) FollowJob(ctx context.Context, id string) (*hopcopyv1.Job, error) {
	order := rentedcluster.Order{IsOwnJob: func(job *hopcopyv1.Job) bool { return job.GetId() == id }}
	return c.runJobCall(ctx, order, func(jobs clusterConnection) (jobResponse, error) {
		return jobs.GetJob(ctx, connect.NewRequest(&hopcopyv1.GetJobRequest{Id: id}))
	})
}

func (c *watchedCluster) CancelJob(ctx context.Context, id string) (*hopcopyv1.Job, error) {
	order := rentedcluster.Order{
		Action: rentedcluster.ActionCancel, IsOwnJob: func(job *hopcopyv1.Job) bool { return job.GetId() == id },
	}
	return c.runJobCall(ctx, order, func(jobs clusterConnection) (jobResponse, error) {
		return jobs.CancelJob(ctx, connect.NewRequest(&hopcopyv1.JobReference{Id: id}))
	})
}

// runJobCall follows the job that call returns, and meanwhile delegates this machine's credentials for it.
func (c *watchedCluster) runJobCall(
	ctx context.Context, order rentedcluster.Order, call func(clusterConnection) (jobResponse, error),
) (job *hopcopyv1.Job, _ error) {
	options, err := c.copyOptions(order)
	if err != nil {
		return nil, err
	}
	// The session of runWatch has checked the settings of a local cluster, and has enabled its work.
	err = options.runWithConnection(
		c.command,
		localcloud.PurposeInspect,
		order.IsOwnJob,
		func(jobs clusterConnection) error {
			response, err := runJobCall(c.command.ErrOrStderr(), true, func() (jobResponse, error) { return call(jobs) })
			if err != nil {
				return err
			}
			jobs.loaders = &c.loaders
			defer jobs.startDelegation(ctx, c.command.ErrOrStderr(), response.Msg)()
			job, err = c.waitForStop(ctx, jobs, response.Msg)
			return err
		},
	)
	if err != nil {
		return nil, errors.New(formatError(err))
	}
	return job, nil
}

// waitForStop logs each reason for which job waits, and its warnings.
func (c *watchedCluster) waitForStop(ctx context.Context, jobs clusterConnection, job *hopcopyv1.Job,
) (*hopcopyv1.Job, error) {
	request := &hopcopyv1.GetJobRequest{Id: job.GetId(), WaitSeconds: watchStatusInterval.Seconds()}
	for loggedReason := ""; job.GetState().IsActive(); {
		if reason := job.GetReason(); reason != "" && reason != loggedReason {
			c.log("%s: %s", job.GetId(), reason)
		}
		loggedReason = job.GetReason()
		response, err := jobs.GetJob(ctx, connect.NewRequest(request))
		if err != nil {
			return nil, err
		}
		job = response.Msg
	}
	for _, warning := range job.GetWarnings() {
		c.log("%s: Warning: %s", job.GetId(), warning)
	}
	return job, nil
}
