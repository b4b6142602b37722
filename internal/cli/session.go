package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/client"
	"github.com/hopcopy/hopcopy/internal/job/remote"
	jobspec "github.com/hopcopy/hopcopy/internal/job/spec"
	"github.com/hopcopy/hopcopy/internal/localcloud"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/rentedcluster"
)

// startNoticeDelay is how long a command waits for the start lock without a message.
// A suspended command holds it indefinitely.
const startNoticeDelay = 3 * time.Second

// locateCluster returns the local cluster and the options that the command line sets for it.
func (o *globalOptions) locateCluster(
	command *cobra.Command,
) (local localcloud.Cluster, options localcloud.Options, err error) {
	if o.isRemote() {
		err := fmt.Errorf("'%s' applies to a local cluster, not to --server; name one with --state-dir",
			command.CommandPath())
		return local, options, wrapExitCode(exitUsage, err)
	}
	directory := o.stateDirectory
	if directory == "" {
		home, err := os.UserHomeDir()
		if err != nil {
			return local, options, wrapExitCode(exitUsage, fmt.Errorf("--state-dir is required: %w", err))
		}
		directory = filepath.Join(home, ".local", "state", "hopcopy")
	}
	if local.Directory, err = jobspec.ResolvePath(directory); err != nil {
		return local, options, wrapExitCode(exitUsage, fmt.Errorf("--state-dir: %w", err))
	}
	options = o.clusterOptions
	if command.Flags().Changed("scale") {
		options.Scale = o.scale
	}
	if o.pricesPath != "" {
		options.PricesPath, err = jobspec.ResolvePath(o.pricesPath)
	}
	if o.profileDirectory != "" && err == nil {
		options.ProfileDirectory, err = jobspec.ResolvePath(o.profileDirectory)
	}
	return local, options, errors.Join(wrapExitCode(exitUsage, err), o.validateScale())
}

// runWithClient calls run with a client of the cluster, which it starts for the duration of the call if necessary.
func (o *globalOptions) runWithClient(
	command *cobra.Command, purpose localcloud.Purpose, run func(*client.Client) error,
) error {
	isOwnJob := func(*hopcopyv1.Job) bool { return false }
	return o.runWithConnection(command, purpose, isOwnJob, func(c clusterConnection) error { return run(c.Client) })
}

// clusterConnection is a command's access to a local or remote cluster.
type clusterConnection struct {
	*client.Client
	// session is nil for a remote cluster.
	session *localcloud.Session
	remotes remote.File
	// delegatesDefaults sends the environment's credentials for the locations without a remote too.
	delegatesDefaults bool
	// loaders is nil unless the command follows several jobs.
	loaders *loaderPool
}

// runWithConnection is runWithClient for a command that continues the jobs that isOwnJob accepts.
func (o *globalOptions) runWithConnection(command *cobra.Command, purpose localcloud.Purpose,
	isOwnJob func(*hopcopyv1.Job) bool, run func(clusterConnection) error,
) error {
	maySpend := purpose != localcloud.PurposeInspect && o.order.Action != rentedcluster.ActionCancel
	// A watch reads the configuration of a rented cluster again for each job.
	isRentedSubmit := o.rented != nil && o.order.Action == rentedcluster.ActionSubmit
	if (maySpend || isRentedSubmit) && !o.isRemote() && !o.isDemo {
		if err := o.checkDeploymentSettings(command); err != nil {
			return err
		}
	}
	if o.rented != nil {
		return o.runWithRentedCluster(command, isOwnJob, func(c rentedcluster.Connection) error {
			return run(clusterConnection{Client: c.Client, remotes: o.getRemotes(), delegatesDefaults: true})
		})
	}
	if o.isRemote() {
		return o.runWithRemoteClient(command, func(c *client.Client) error {
			return run(clusterConnection{Client: c, remotes: o.getRemotes()})
		})
	}
	local, options, err := o.locateCluster(command)
	if err != nil {
		return err
	}
	configured, err := o.readSupervision(command)
	if err != nil {
		return wrapExitCode(exitUsage, err)
	}
	options.ConfiguredBudget = configured.MonthlyBudget
	if options.WebhookURL == "" && !o.isDemo {
		options.ConfiguredWebhookURL = configured.WebhookURL
	}
	notice := time.AfterFunc(startNoticeDelay, func() {
		fmt.Fprintf(command.ErrOrStderr(),
			"Waiting for the cluster in %s; another command may be starting or stopping it.\n", local.Directory)
	})
	session, err := local.OpenSession(options, purpose)
	notice.Stop()
	if err != nil {
		return err
	}
	if maySpend {
		if url := options.ConfiguredWebhookURL; url != "" && url != session.GetWebhookURL() {
			fmt.Fprintf(command.ErrOrStderr(), "Warning: HOPCOPY_WEBHOOK is ignored, because the cluster in %s was started "+
				"without it; stop it with 'hopcopy cluster down' to change that.\n", local.Directory)
		}
		err = errors.Join(session.CheckBudget(configured.MonthlyBudget), session.CheckProfile(options))
	}
	if err == nil && purpose == localcloud.PurposeRunJobs {
		fmt.Fprintf(command.ErrOrStderr(), "Local cluster: %v\n", session.Options)
		err = session.EnableWork(command.Context(), isOwnJob)
	}
	if err == nil {
		err = run(clusterConnection{Client: session.Client, session: session, remotes: o.getRemotes()})
		if maySpend && !session.WaitForNotifications() {
			fmt.Fprintln(command.ErrOrStderr(),
				"Warning: the webhook has not accepted all events; the cluster retries them at its next start.")
		}
	}
	return errors.Join(err, session.Close())
}

// loadClusterProfile returns the scaled profile that the cluster has or would start with, and its scale.
func (o *globalOptions) loadClusterProfile(command *cobra.Command) (*profile.Profile, float64, error) {
	if o.isRemote() {
		remote, err := o.fetchRemoteCluster(command)
		return remote.profile, remote.GetScale(), err
	}
	local, options, err := o.locateCluster(command)
	if err != nil {
		return nil, 0, err
	}
	return local.LoadProfile(options)
}
