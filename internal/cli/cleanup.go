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
		"also delete the work buckets and their jobs, if none is unfinished and the history is exported or discarded")
	exportLocation := flags.String("export-history", "",
		"with --work-bucket: first copy the record of deliveries to this path or `URL`, for 'hopcopy history --work-store'")
	discardsHistory := flags.Bool("discard-history", false, "with --work-bucket: destroy the record of deliveries")
	command.MarkFlagsMutuallyExclusive("export-history", "discard-history")
	providerNames := flags.StringSlice("provisioner", nil, "the `providers` of a cluster whose coordinators you run")
	command.MarkFlagsMutuallyExclusive("provisioner", "work-bucket")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		var isBucketDeleted bool
		switch {
		case !*deletesBucket && (*exportLocation != "" || *discardsHistory):
			err = wrapExitCode(exitUsage, errors.New("--export-history and --discard-history need --work-bucket"))
		case len(*providerNames) > 0:
			err = options.cleanDeployedCluster(command, removePool(*providerNames))
		case options.isRemote() || options.stateDirectory != "" || options.credentialsPath != "":
			err = wrapExitCode(exitUsage, errors.New("without --provisioner, cleanup applies to the cluster of "+
				"'hopcopy init', but --state-dir, --server, --credentials or its HOPCOPY_ setting names another; "+
				"stop a local cluster with 'hopcopy cluster down'"))
		default:
			var deletion *rentedcluster.BucketDeletion
			if *deletesBucket {
				deletion = &rentedcluster.BucketDeletion{ExportURL: *exportLocation, DiscardsHistory: *discardsHistory}
			}
			isBucketDeleted, err = options.cleanRentedCluster(command, *isForced, deletion)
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
func (o *remoteOptions) cleanRentedCluster(
	command *cobra.Command,
	isForced bool,
	deletion *rentedcluster.BucketDeletion,
) (bool, error) {
	cluster, err := rentedcluster.Open(o.configPath, command.ErrOrStderr())
	if err != nil {
		return false, wrapExitCode(exitUsage, err)
	}
	if deletion != nil && deletion.ExportURL != "" {
		location, export, err := o.openLocation(command.Context(), deletion.ExportURL)
		if err != nil {
			return false, wrapExitCode(exitUsage, fmt.Errorf("--export-history: %w", err))
		}
		defer export.Close()
		deletion.Export, deletion.ExportURL = export, location.GetUrl()
	}
	err = cluster.DeleteResources(command.Context(), isForced, deletion)
	return deletion != nil && len(cluster.WorkStores) == 0, err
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
