package cli

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/cli/measure"
	"github.com/hopcopy/hopcopy/internal/cli/report"
	"github.com/hopcopy/hopcopy/internal/client"
	"github.com/hopcopy/hopcopy/internal/localcloud"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
)

type measureOptions struct {
	*globalOptions
	maxCost                                 moneyFlag
	outputDirectory, source                 string
	destinations, allowRegions, denyRegions []string
	countries                               countryFlags
	relayProviders                          []string
}

type measuredLinkDocument struct {
	Src       string  `json:"src"`
	Dst       string  `json:"dst"`
	GbpsPerVM float64 `json:"gbps_per_vm"`
	RTTMs     float64 `json:"rtt_ms"`
	Failure   string  `json:"failure,omitempty"`
}

func newProfileMeasureCommand(global *globalOptions) *cobra.Command {
	options := &measureOptions{globalOptions: global}
	command := &cobra.Command{
		Use:   "measure --max-cost USD [--output DIRECTORY]",
		Short: "Measure link throughput and round-trip time on the cluster, and write a profile",
		Example: "  hopcopy profile measure --max-cost 500 --output ./measured\n" +
			"  hopcopy profile measure --max-cost 20 --from aws:us-east-1 --to gcp:europe-west1" +
			" --to azure:koreacentral",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.measureProfile(command) },
	}
	flags := command.Flags()
	flags.Var(&options.maxCost, "max-cost", "spend at most this many US dollars")
	flags.StringVar(&options.outputDirectory, "output", "measured-profile", "`directory` for the measured profile")
	flags.StringVar(&options.source, "from", "", "measure only the links that plans from this `region` could use")
	flags.StringArrayVar(&options.destinations, "to", nil, "destination `region` of those plans (repeatable)")
	flags.StringArrayVar(&options.allowRegions, "allow-region", nil,
		"measure only regions that match this `glob` (repeatable)")
	flags.StringArrayVar(&options.denyRegions, "deny-region", nil, "skip regions that match this `glob` (repeatable)")
	options.countries.addFlags(command, "measure only")
	addRelayProviderFlag(command, &options.relayProviders)
	cobra.CheckErr(command.MarkFlagRequired("max-cost"))
	command.MarkFlagsRequiredTogether("from", "to")
	return command
}

func (o *measureOptions) measureProfile(command *cobra.Command) error {
	network, scale, err := o.loadClusterProfile(command)
	if err != nil {
		return err
	}
	emptyRegions, err := o.listRegionsWithoutHosts(command)
	if err != nil {
		return err
	}
	spec := &hopcopyv1.JobSpec{
		AllowRegions:   o.allowRegions,
		DenyRegions:    append(emptyRegions, o.denyRegions...),
		AllowCountries: o.countries.allowed,
		DenyCountries:  o.countries.denied,
		RelayProviders: o.relayProviders,
	}
	if len(o.destinations) > 0 {
		spec.SetRegions(o.source, o.destinations...)
	}
	links, err := measure.SelectLinks(network, spec)
	if err == nil && len(links) == 0 {
		err = errors.New("no link connects two of the selected regions")
	}
	if err != nil {
		return wrapExitCode(exitUsage, err)
	}
	probes, err := measure.BuildProbes(network, links, units.Money(*o.maxCost.nanodollars))
	if refusal, ok := errors.AsType[*quote.RefusalError](err); ok {
		return o.printRefusal(command, refusal)
	}
	if err := os.MkdirAll(o.outputDirectory, 0o755); err != nil {
		return wrapExitCode(exitUsage, err)
	}
	base := network.Scale(1 / scale)
	if o.isRemote() {
		if base, err = o.fetchUnrestrictedProfile(command); err != nil {
			return err
		}
	}
	var results []measure.Result
	err = o.runWithClient(command, localcloud.PurposeRunJobs, func(jobs *client.Client) error {
		return measure.RunProbes(command.Context(), jobs, probes, func(result measure.Result) {
			results = append(results, result)
			fmt.Fprintf(command.ErrOrStderr(), "Probed %d of %d links: %v\n", len(results), len(probes), result.LinkKey)
		})
	})
	if len(results) == 0 {
		return err
	}
	// What was paid for is saved even after an error.
	saveErr := measure.ApplyResults(base, results, scale).Save(o.outputDirectory)
	return errors.Join(err, saveErr, o.printMeasurements(command, results))
}

// printMeasurements returns an error if any probe failed.
func (o *measureOptions) printMeasurements(command *cobra.Command, results []measure.Result) (err error) {
	var spent units.Money
	var links []measuredLinkDocument
	for _, result := range results {
		spent += result.Spent
		links = append(
			links,
			measuredLinkDocument{
				result.Src,
				result.Dst,
				result.Measurement.GetGbpsPerVm(),
				result.Measurement.GetRttMs(),
				result.Failure,
			},
		)
		if result.Measurement == nil {
			err = errors.Join(err, fmt.Errorf("link %v keeps its previous values: %s", result.LinkKey, result.Failure))
		}
	}
	document := map[string]any{"profile": o.outputDirectory, "spent_usd": spent.USD(), "links": links}
	return errors.Join(err, o.printResult(command, document, func(output io.Writer) {
		for _, link := range links {
			fmt.Fprintf(output, "%s -> %s\t%v\t%.1f ms\t%s\n",
				link.Src, link.Dst, units.Gbps(link.GbpsPerVM), link.RTTMs, report.EscapeText(link.Failure))
		}
		fmt.Fprintf(output, "Wrote %s after spending %v.\n", o.outputDirectory, spent)
	}))
}
