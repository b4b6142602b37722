package cli

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/hopcopy/hopcopy/internal/coordinator"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
	"github.com/hopcopy/hopcopy/internal/rentedcluster"
)

const gatewayBinaryUsage = "hopcopy `executable` for Linux on x86-64 that rented VMs run (default: this one)"

func newInitCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Find cloud credentials and create the work bucket, so that cp rents real VMs",
		Long: "Find the credentials of AWS, Google Cloud, Azure and Akamai, create a work bucket, and write the " +
			"configuration.\n" +
			"Afterwards, cp and job use a cluster that is rented for each job, unless --server or --state-dir names another.\n" +
			"It rents nothing, and can be run again to add a provider.",
		Example: "  hopcopy init\n  hopcopy init --provider aws,gcp --region aws:eu-west-1",
		Args:    cobra.NoArgs,
	}
	var settings rentedcluster.Settings
	var work rentedcluster.WorkStore
	flags := command.Flags()
	flags.StringSliceVar(&settings.Providers, "provider", nil,
		"use exactly these `providers` (default: all that have credentials)")
	flags.StringVar(&work.Region, "region", "",
		"source `region` to create the work bucket in; cp adds others when it needs them")
	flags.StringVar(&work.URL, "work-store", "", "`URL` in an existing bucket, instead of a new bucket")
	flags.StringVar(&settings.GatewayBinary, "gateway-binary", "", gatewayBinaryUsage)
	var supervision machine.Supervision
	addSupervisionFlags(flags, &supervision)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if err := coordinator.ValidateWebhookURL(supervision.WebhookURL); err != nil {
			return wrapExitCode(exitUsage, err)
		}
		if _, err := options.loadUnscaledProfile(); err != nil {
			return err
		}
		settings.Profile = options.profileDirectory
		if options.profileChoice.HasPricesFlag { // HOPCOPY_PRICES applies without being saved.
			settings.Prices = options.pricesPath
		}
		for _, path := range []*string{&settings.Profile, &settings.Prices, &settings.GatewayBinary} {
			if *path != "" {
				if *path, err = filepath.Abs(*path); err != nil {
					return err
				}
			}
		}
		// The budget is saved first, so that no failure leaves a cluster without it.
		if err := options.saveSupervision(supervision); err != nil {
			return err
		}
		cluster, err := rentedcluster.Initialize(command.Context(), options.configPath, settings, work, command.ErrOrStderr())
		if err == nil {
			_, err = cloud.LoadBinary(cluster.GatewayBinary)
		}
		if err != nil {
			return wrapExitCode(exitUsage, err)
		}
		document := map[string]any{"providers": cluster.Providers, "work_stores": cluster.WorkStores}
		return options.printResult(command, document, func(output io.Writer) {
			fmt.Fprintf(output, "Providers\t%s\nWork stores\t%s\n",
				strings.Join(cluster.Providers, ", "), strings.Join(cluster.WorkStores, ", "))
			fmt.Fprintln(output, "From now on, 'hopcopy cp' rents VMs and spends real money.")
		})
	}
	return command
}
