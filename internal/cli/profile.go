package cli

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

const (
	minScale = 1e-6
	maxScale = 1e6
)

func (o *profileOptions) validateScale() error {
	if o.scale >= minScale && o.scale <= maxScale {
		return nil
	}
	return wrapExitCode(exitUsage, fmt.Errorf("--scale is %v, expected %g to %g", o.scale, minScale, maxScale))
}

// loadProfile returns the profile of --profile, scaled by --scale.
func (o *profileOptions) loadProfile() (*profile.Profile, error) {
	network, err := o.loadUnscaledProfile()
	if err != nil {
		return nil, err
	}
	return network.Scale(o.scale), nil
}

func (o *profileOptions) loadUnscaledProfile() (*profile.Profile, error) {
	if err := o.validateScale(); err != nil {
		return nil, err
	}
	network, err := profile.LoadOrBuiltin(o.profileDirectory)
	if err == nil {
		network, err = network.OverlayPrices(o.pricesPath)
	}
	return network, wrapExitCode(exitUsage, err)
}

func newProfileCommand(options *globalOptions) *cobra.Command {
	return newGroupCommand("profile", "Check, measure and export profiles of regions, links and prices",
		newProfileValidateCommand(options),
		newProfileMeasureCommand(options),
		newProfileExportCommand(options),
	)
}

func newProfileValidateCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "validate [DIRECTORY]",
		Short:   "Check a profile, and name the file, line and cause of an error",
		Example: "  hopcopy profile validate --profile ./my-profile",
		Args:    requireArguments(0, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 0 {
				options.profileDirectory = arguments[0]
			}
			network, err := options.loadProfile()
			if err != nil {
				return err
			}
			return options.printProfileSummary(command, network)
		},
	}
}

func newProfileExportCommand(options *globalOptions) *cobra.Command {
	var vmQuotas, egressQuotas []string
	command := &cobra.Command{
		Use:   "export DIRECTORY",
		Short: "Write the profile in use to a new directory, with every optional column, for editing",
		Example: "  hopcopy profile export ./my-profile\n" +
			"  hopcopy profile export ./raised --max-vms 'aws:*=64' --max-vms aws:us-east-1/c6in.32xlarge=8",
		Args: requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			network, err := options.loadProfile()
			if err != nil {
				return err
			}
			for _, setting := range vmQuotas {
				if network, err = network.SetVMQuota(setting); err != nil {
					return wrapExitCode(exitUsage, fmt.Errorf("--max-vms: %w", err))
				}
			}
			for _, setting := range egressQuotas {
				if network, err = network.SetEgressQuota(setting); err != nil {
					return wrapExitCode(exitUsage, fmt.Errorf("--egress-quota: %w", err))
				}
			}
			if err := os.Mkdir(arguments[0], 0o755); err != nil {
				return wrapExitCode(exitUsage, err)
			}
			if err := network.Save(arguments[0]); err != nil {
				return err
			}
			return options.printProfileSummary(command, network)
		},
	}
	command.Flags().StringArrayVar(&vmQuotas, "max-vms", nil,
		"VM quota as `REGION[/TYPE]=COUNT`, where REGION may be a glob (repeatable)")
	command.Flags().StringArrayVar(&egressQuotas, "egress-quota", nil,
		"limit on what all VMs of a region send, as `REGION=GBPS` (repeatable)")
	return command
}

func (o *outputOptions) printProfileSummary(command *cobra.Command, network *profile.Profile) error {
	document := map[string]any{
		"valid":          true,
		"regions":        len(network.Regions),
		"links":          len(network.Links),
		"tier_schedules": len(network.Tariff.Schedules),
	}
	return o.printResult(command, document, func(output io.Writer) {
		fmt.Fprintf(
			output, "Valid profile: %d regions, %d links, %d tier schedules.\n", len(network.Regions),
			len(network.Links), len(network.Tariff.Schedules),
		)
	})
}
