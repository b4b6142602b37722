package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
	"github.com/hopcopy/hopcopy/internal/provision/providers"
	"github.com/hopcopy/hopcopy/internal/rentedcluster"
)

func newCleanupCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "cleanup",
		Short: "Delete hopcopy's VMs, disks, addresses and network resources",
		Long: "Delete the VMs, disks, addresses and network resources of the cluster of 'hopcopy init', or of the stopped\n" +
			"cluster that --provisioner and --credentials name. No source or destination is touched.",
		Example: "  hopcopy cleanup\n  hopcopy cleanup --provisioner aws,gcp --credentials keys/authority.pem",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	isForced := flags.Bool("force", false,
		"also while a job is or may be running, which then counts all that it has prepaid as spent")
	deletesBucket := flags.Bool("work-bucket", false,
		"also delete the work buckets and the job history, if no job is unfinished")
	providerNames := flags.StringSlice("provisioner", nil, "the `providers` of a cluster whose coordinators you run")
	command.MarkFlagsMutuallyExclusive("provisioner", "work-bucket")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		var isBucketDeleted bool
		switch {
		case len(*providerNames) > 0:
			err = options.cleanDeployedCluster(command, *providerNames)
		case options.isRemote() || options.stateDirectory != "" || options.credentialsPath != "":
			err = wrapExitCode(exitUsage, errors.New("without --provisioner, cleanup applies to the cluster of "+
				"'hopcopy init', but --state-dir, --server, --credentials or its HOPCOPY_ setting names another; "+
				"stop a local cluster with 'hopcopy cluster down'"))
		default:
			isBucketDeleted, err = options.cleanRentedCluster(command, *isForced, *deletesBucket)
		}
		if err != nil {
			return err
		}
		return options.printResult(command, map[string]any{"work_bucket_deleted": isBucketDeleted}, func(output io.Writer) {
			fmt.Fprintln(output, "No VM or network resource of the cluster is left.")
		})
	}
	return command
}

// cleanRentedCluster reports whether it has deleted all work stores.
func (o *remoteOptions) cleanRentedCluster(command *cobra.Command, isForced, deletesBucket bool) (bool, error) {
	cluster, err := rentedcluster.Open(o.configPath, command.ErrOrStderr())
	if err != nil {
		return false, wrapExitCode(exitUsage, err)
	}
	err = cluster.DeleteResources(command.Context(), isForced, deletesBucket)
	return deletesBucket && len(cluster.WorkStores) == 0, err
}

func (o *remoteOptions) cleanDeployedCluster(command *cobra.Command, providerNames []string) error {
	authority, err := pki.ReadAuthority(o.credentialsPath)
	if err != nil {
		return wrapExitCode(exitUsage, fmt.Errorf("--credentials: %w", err))
	}
	drivers, err := providers.ConnectAll(command.Context(), providerNames, authority.DeriveClusterID())
	deleteErr := cloud.DeleteCluster(command.Context(), drivers, command.ErrOrStderr())
	return errors.Join(wrapExitCode(exitUsage, err), deleteErr)
}
