package cli

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator"
	jobspec "github.com/hopcopy/hopcopy/internal/job/spec"
	"github.com/hopcopy/hopcopy/internal/localcloud"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
)

func newClusterCommand(options *globalOptions) *cobra.Command {
	return newGroupCommand("cluster", "Run the local cloud, and inspect any cluster",
		newClusterUpCommand(options),
		&cobra.Command{
			Use: "status", Short: "List the cluster's processes", Args: cobra.NoArgs,
			Example: "  hopcopy cluster status --json",
			RunE: func(command *cobra.Command, arguments []string) error {
				if options.isRemote() || options.rented != nil {
					return options.printRemoteStatus(command)
				}
				return options.bindCluster(options.printClusterStatus)(command, arguments)
			},
		},
		newClusterPageCommand(options),
		newClusterSpendCommand(options),
		newClusterCredentialsCommand(options),
		newClusterInvoiceCommand(options),
		newClusterLinkCommand(options),
		&cobra.Command{
			Use: "down", Short: "Release all VMs and stop the cluster; unfinished jobs continue at the next start",
			Args:    cobra.NoArgs,
			Example: "  hopcopy cluster down --state-dir ./cluster",
			RunE: options.bindCluster(func(command *cobra.Command, local localcloud.Cluster) error {
				return options.printEmptyResult(command, local.Stop())
			}),
		},
		newClusterNodeCommand(options),
	)
}

// bindCluster adapts a function of the local cluster to a command's RunE.
func (o *globalOptions) bindCluster(
	run func(*cobra.Command, localcloud.Cluster) error,
) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, _ []string) error {
		local, _, err := o.locateCluster(command)
		if err != nil {
			return err
		}
		return run(command, local)
	}
}

func newClusterUpCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:     "up",
		Short:   "Start the coordinators and the link emulator, or those of them that have exited",
		Example: "  hopcopy cluster up --scale 0.01 --coordinators 3 --detach",
		Args:    cobra.NoArgs,
	}
	command.Flags().IntVar(&options.clusterOptions.CoordinatorCount, "coordinators", 0,
		"`count` of coordinators, 1 or 3 (default 1)")
	command.Flags().Func("gateway-buffer",
		"`size` of each gateway's chunk memory (default: its traffic of one second and three round trips, "+
			"more beside a bucket, and at least 64MiB)",
		func(text string) (err error) {
			options.clusterOptions.GatewayBufferBytes, err = units.ParseBytes(text)
			return err
		})
	// Off because full buffers add no throughput. Turn it on to test recovery from a full relay.
	// See journal/flow-control.md.
	command.Flags().BoolVar(&options.clusterOptions.FillGatewayBuffers, "fill-gateway-buffers", false,
		"let a stalled relay fill its buffer, to test recovery; it adds no throughput")
	command.Flags().StringVar(&options.clusterOptions.WorkStoreURL, "work-store", "",
		"`location` of manifests: a directory, or a bucket in the source region (default: in the state directory)")
	command.Flags().BoolVar(&options.clusterOptions.IsRealistic, "realistic", false,
		"emulate a public cloud's VM delays, link variation, packet headers, and store latency and limits")
	command.Flags().Func("scenario",
		"`file` of VM delays, link rates and faults to replay", func(path string) (err error) {
			options.clusterOptions.ScenarioPath, err = jobspec.ResolvePath(path)
			return err
		})
	addSupervisionFlags(command.Flags(), &options.clusterOptions.Supervision)
	detach := command.Flags().Bool("detach", false, "return once every coordinator votes, and leave it running")
	command.RunE = options.bindCluster(func(command *cobra.Command, local localcloud.Cluster) error {
		if count := options.clusterOptions.CoordinatorCount; command.Flags().Changed("coordinators") && count != 1 &&
			count != 3 {
			return wrapExitCode(exitUsage, fmt.Errorf("--coordinators is %d, expected 1 or 3", count))
		}
		if err := coordinator.ValidateWebhookURL(options.clusterOptions.WebhookURL); err != nil {
			return wrapExitCode(exitUsage, err)
		}
		if err := options.resolveWorkStore(command.Context()); err != nil {
			return wrapExitCode(exitUsage, fmt.Errorf("--work-store: %w", err))
		}
		err := options.runWithConnection(command, localcloud.PurposeStayUp, nil, func(jobs clusterConnection) error {
			if _, err := jobs.GetCluster(command.Context(), connect.NewRequest(&hopcopyv1.GetClusterRequest{})); err != nil {
				return err
			}
			if err := jobs.session.WaitForVoters(command.Context()); err != nil {
				return err
			}
			return options.printClusterStatus(command, local)
		})
		for err == nil && !*detach && local.OutlivesCommands() {
			err = concurrent.Sleep(command.Context(), statusPollInterval)
		}
		if !*detach && errors.Is(command.Context().Err(), context.Canceled) {
			return local.Stop()
		}
		return err
	})
	return command
}

// resolveWorkStore makes a path absolute, and checks that the store opens before a cluster records it.
func (o *globalOptions) resolveWorkStore(ctx context.Context) error {
	if o.clusterOptions.WorkStoreURL == "" {
		return nil
	}
	location, err := jobspec.ParseWorkStoreLocation(o.clusterOptions.WorkStoreURL)
	if err != nil {
		return err
	}
	o.clusterOptions.WorkStoreURL = location.GetUrl()
	opened, err := backend.Open(ctx, o.clusterOptions.WorkStoreURL, store.Options{Region: location.GetRegion()})
	if err != nil {
		return err
	}
	return opened.Close()
}

func newClusterNodeCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use: "node ID", Short: "Run one process of the local cluster", Args: requireArguments(1, 1), Hidden: true,
	}
	command.RunE = options.bindCluster(func(command *cobra.Command, local localcloud.Cluster) error {
		id := command.Flags().Arg(0)
		return local.RunNode(command.Context(), id, newLogger(command).With("node", id))
	})
	return command
}
