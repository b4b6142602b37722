package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
)

// moneyFlag is an optional dollar amount.
type moneyFlag struct {
	nanodollars *int64
}

func (f *moneyFlag) Set(text string) error {
	amount, err := units.ParseMoney(text)
	f.nanodollars = proto.Int64(int64(amount))
	return err
}

func (f *moneyFlag) String() string {
	if f.nanodollars == nil {
		return ""
	}
	return units.Money(*f.nanodollars).String()
}

func (f *moneyFlag) Type() string { return "USD" }

// constraintFlags holds the constraint and planning flags that plan and cp share.
type constraintFlags struct {
	maxCost         moneyFlag
	minGbps         float64
	deadline        time.Duration
	strategy        string
	reserveFraction float64
	allowRegions    []string
	denyRegions     []string
	countries       countryFlags
	relayProviders  []string
	compression     string
}

// addConstraintFlags requires a cap, a floor, a deadline or one of the alternativeFlags.
func addConstraintFlags(command *cobra.Command, alternativeFlags ...string) *constraintFlags {
	f := &constraintFlags{}
	flags := command.Flags()
	flags.Var(&f.maxCost, "max-cost", "copy as fast as possible for at most this many US dollars")
	flags.Float64Var(&f.minGbps, "min-gbps", 0, "copy as cheaply as possible at this `rate` or faster")
	addDurationFlag(flags, &f.deadline, "deadline", "copy as cheaply as possible within this `duration`, such as 2d")
	flags.StringVar(&f.strategy, "strategy", string(solver.Multicast), "multicast, unicast or direct")
	flags.Float64Var(&f.reserveFraction, "reserve", 0,
		"`fraction` of the cost kept for overhead and retries (default automatic)")
	flags.StringArrayVar(&f.allowRegions, "allow-region", nil,
		"relay only through regions that match this `glob` (repeatable)")
	flags.StringArrayVar(&f.denyRegions, "deny-region", nil, "never use regions that match this `glob` (repeatable)")
	f.countries.addFlags(command, "relay only through")
	addRelayProviderFlag(command, &f.relayProviders)
	flags.StringVar(&f.compression, "compress", "auto",
		"auto, off, or max to send the fewest bytes whatever time that takes")
	command.MarkFlagsOneRequired(append([]string{"max-cost", "min-gbps", "deadline"}, alternativeFlags...)...)
	return f
}

// countryFlags restrict regions by their country in the profile.
type countryFlags struct {
	allowed, denied []string
}

// addFlags starts the usage of --allow-country with allowEffect.
func (f *countryFlags) addFlags(command *cobra.Command, allowEffect string) {
	command.Flags().StringSliceVar(&f.allowed, "allow-country", nil,
		allowEffect+" regions in these `countries`: ISO 3166 codes, EU or EEA")
	command.Flags().StringSliceVar(&f.denied, "deny-country", nil, "never use regions in these `countries`")
}

func addRelayProviderFlag(command *cobra.Command, providers *[]string) {
	command.Flags().StringSliceVar(providers, "relay-provider", nil,
		"also use the relay-only regions of this `provider`, such as akamai or oci (repeatable)")
}

// buildSpec returns a job specification without locations.
func (f *constraintFlags) buildSpec(command *cobra.Command) (*hopcopyv1.JobSpec, error) {
	flags := command.Flags()
	switch {
	case f.compression != "auto" && f.compression != "off" && f.compression != "max":
		return nil, wrapExitCode(exitUsage, fmt.Errorf("--compress is %q, expected auto, off or max", f.compression))
	case flags.Changed("min-gbps") && f.minGbps <= 0:
		return nil, wrapExitCode(exitUsage, fmt.Errorf("--min-gbps is %v, expected a positive rate", f.minGbps))
	case flags.Changed("deadline") && f.deadline <= 0:
		return nil, wrapExitCode(exitUsage, fmt.Errorf("--deadline is %v, expected a positive duration", f.deadline))
	}
	spec := &hopcopyv1.JobSpec{
		MaxCostNanodollars:  f.maxCost.nanodollars,
		MinGbps:             f.minGbps,
		DeadlineSeconds:     f.deadline.Seconds(),
		Strategy:            f.strategy,
		AllowRegions:        f.allowRegions,
		DenyRegions:         f.denyRegions,
		AllowCountries:      f.countries.allowed,
		DenyCountries:       f.countries.denied,
		RelayProviders:      f.relayProviders,
		DisableCompression:  f.compression == "off",
		MaximizeCompression: f.compression == "max",
	}
	if flags.Changed("reserve") {
		spec.ReserveFraction = &f.reserveFraction
	}
	return spec, nil
}
