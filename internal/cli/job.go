package cli

import (
	"context"
	"crypto/rand"
	"fmt"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/client"
	"github.com/hopcopy/hopcopy/internal/localcloud"
	"github.com/hopcopy/hopcopy/internal/rentedcluster"
)

type jobResponse = *connect.Response[hopcopyv1.Job]

// jobAction describes a subcommand that makes one call about one job.
type jobAction struct {
	name, summary string
	purpose       localcloud.Purpose
	rentedAction  rentedcluster.Action
	// follows makes the command wait while the job is listing or running.
	follows bool
	// setsExitCode makes the job's state the command's exit code.
	setsExitCode bool
	// changesJob means that call can take effect before its reply.
	changesJob bool
	call       func(ctx context.Context, jobs *client.Client, id string) (jobResponse, error)
}

func newJobCommand(options *globalOptions) *cobra.Command {
	getJob := func(ctx context.Context, jobs *client.Client, id string) (jobResponse, error) {
		return jobs.GetJob(ctx, connect.NewRequest(&hopcopyv1.GetJobRequest{Id: id}))
	}
	return newGroupCommand("job", "Inspect and control jobs",
		newJobListCommand(options),
		newJobActionCommand(options, &jobAction{
			name: "status", summary: "Show a job's progress, spend, expected end and bottleneck", call: getJob,
		}),
		newJobActionCommand(options, &jobAction{
			name: "wait", summary: "Wait until a job ends or pauses",
			purpose: localcloud.PurposeRunJobs, follows: true, setsExitCode: true, call: getJob,
		}),
		newJobActionCommand(options, &jobAction{
			name: "pause", summary: "Finish the chunks in flight and release the job's VMs",
			follows: true, changesJob: true,
			call: func(ctx context.Context, jobs *client.Client, id string) (jobResponse, error) {
				return jobs.PauseJob(ctx, connect.NewRequest(&hopcopyv1.JobReference{Id: id}))
			},
		}),
		newJobResumeCommand(options),
		newJobReportCommand(options),
		newJobActionCommand(options, &jobAction{
			name: "cancel", summary: "End a job and remove its staged data; copied objects stay",
			purpose: localcloud.PurposeRunJobs, rentedAction: rentedcluster.ActionCancel, follows: true, changesJob: true,
			call: func(ctx context.Context, jobs *client.Client, id string) (jobResponse, error) {
				return jobs.CancelJob(ctx, connect.NewRequest(&hopcopyv1.JobReference{Id: id}))
			},
		}),
	)
}

func newJobResumeCommand(options *globalOptions) *cobra.Command {
	var maxCost moneyFlag
	requestID := rand.Text()
	action := &jobAction{
		name: "resume", summary: "Continue a paused job and wait for it", purpose: localcloud.PurposeRunJobs,
		rentedAction: rentedcluster.ActionResume, setsExitCode: true, changesJob: true,
		call: func(ctx context.Context, jobs *client.Client, id string) (jobResponse, error) {
			return jobs.ResumeJob(ctx, connect.NewRequest(
				&hopcopyv1.ResumeJobRequest{Id: id, MaxCostNanodollars: maxCost.nanodollars, RequestId: requestID}))
		},
	}
	command := newJobActionCommand(options, action)
	command.Example += " --max-cost 25"
	command.Flags().Var(&maxCost, "max-cost", "the new cap on the job's total spend")
	detach := command.Flags().Bool("detach", false, "return without waiting for the job")
	command.PreRun = func(*cobra.Command, []string) {
		action.follows = !*detach
		options.order.MaxCost = (*units.Money)(maxCost.nanodollars)
		options.order.RequestID = requestID
		options.order.IsDetached = *detach
	}
	return command
}

func newJobActionCommand(options *globalOptions, action *jobAction) *cobra.Command {
	return &cobra.Command{
		Use:     action.name + " ID",
		Short:   action.summary,
		Example: fmt.Sprintf("  hopcopy job %s job-4f2a", action.name),
		Args:    requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			isOwnJob := func(job *hopcopyv1.Job) bool { return job.GetId() == arguments[0] }
			options.order.Action = action.rentedAction
			return options.runWithConnection(command, action.purpose, isOwnJob, func(jobs clusterConnection) error {
				call := func() (jobResponse, error) { return action.call(command.Context(), jobs.Client, arguments[0]) }
				response, err := runJobCall(command.ErrOrStderr(), action.follows && action.setsExitCode, call)
				if err != nil && command.Context().Err() != nil && action.changesJob {
					return jobs.explainInterruptedCommand(command.Context(), action.name, arguments[0])
				}
				if err != nil {
					return err
				}
				job := response.Msg
				// On a shared cluster, waiting for another client's job must not give it this one's credentials.
				if action.purpose == localcloud.PurposeRunJobs && (action.name != "wait" || !options.isRemote()) {
					defer jobs.startDelegation(command.Context(), command.ErrOrStderr(), job)()
				}
				if action.follows {
					if job, err = jobs.followJob(command, job); err != nil {
						return err
					}
				}
				if action.setsExitCode {
					return options.printJobOutcome(command, job)
				}
				return options.printJob(command, job)
			})
		},
	}
}
