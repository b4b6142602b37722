package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"

	"github.com/spf13/cobra"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/server/web"
	jobspec "github.com/hopcopy/hopcopy/internal/job/spec"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
	"github.com/hopcopy/hopcopy/internal/rentedcluster"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

func newRentedCoordinatorCommand() *cobra.Command {
	return &cobra.Command{
		Use: rentedcluster.Command, Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			pendingJoin, err := io.ReadAll(io.LimitReader(command.InOrStdin(), maxLaunchBytes))
			if err != nil {
				return err
			}
			return rentedcluster.Serve(command.Context(), string(pendingJoin), newLogger(command))
		},
	}
}

// rentedCommandPattern matches the commands that can use the cluster of 'hopcopy init'.
var rentedCommandPattern = regexp.MustCompile(`^hopcopy (cp|history|job \w+|cluster (spend|status|page))$`)

// selectRentedCluster sets o.rented for a command that names no other cluster, if 'hopcopy init' has run.
func (o *globalOptions) selectRentedCluster(command *cobra.Command) (err error) {
	isRealQuote := command.CommandPath() == "hopcopy plan" && o.scale == 1
	isVerificationJob := command.CommandPath() == "hopcopy verify" && command.Flags().Changed("max-cost")
	if !isRealQuote && !isVerificationJob && !rentedCommandPattern.MatchString(command.CommandPath()) || o.isRemote() ||
		o.stateDirectory != "" {
		return nil
	}
	switch o.rented, err = rentedcluster.Open(o.configPath, command.ErrOrStderr()); {
	case errors.Is(err, rentedcluster.ErrNotInitialized):
		return nil
	case err != nil:
		return err
	case o.scale != 1:
		return errors.New("--scale does not apply to rented VMs; name a local cluster with --state-dir")
	}
	o.profileChoice.HasPrices = o.pricesPath != ""
	o.profileDirectory = cmp.Or(o.profileDirectory, o.rented.Profile)
	o.pricesPath = cmp.Or(o.pricesPath, o.rented.Prices)
	o.rented.Supervision, err = o.readSupervision(command)
	return err
}

// validateRentedJob rejects bad input before a coordinator is rented for it.
func (o *globalOptions) validateRentedJob(spec *hopcopyv1.JobSpec) error {
	network, err := o.loadUnscaledProfile()
	if err != nil {
		return err
	}
	for _, location := range spec.ListLocations() {
		if _, isDirectory := storeurl.GetDirectory(location.GetUrl()); isDirectory {
			return fmt.Errorf("rented VMs cannot reach the directory %q; name a local cluster with --state-dir",
				location.GetUrl())
		}
		if provider, _ := cloud.SplitRegion(location.GetRegion()); !slices.Contains(o.rented.Providers, provider) {
			return fmt.Errorf("%q needs a VM in %s, but the cluster has only the providers %v; log in and run "+
				"'hopcopy init' again",
				location.GetUrl(), location.GetRegion(), o.rented.Providers)
		}
	}
	if !o.rented.Standby && slices.Contains(spec.GetRelayProviders(), rentedcluster.UnterminatedProvider) {
		return fmt.Errorf("--relay-provider %s needs the setting standby = true, because its VMs have no termination time",
			rentedcluster.UnterminatedProvider)
	}
	workStoreURLs := o.rented.ListWorkStoreURLs()
	return cmp.Or(jobspec.Validate(spec, network, false), jobspec.CheckDestinationURLs(spec, workStoreURLs...))
}

func (o *globalOptions) runWithRentedCluster(command *cobra.Command, isOwnJob func(*hopcopyv1.Job) bool,
	run func(rentedcluster.Connection) error,
) (err error) {
	exitCode := exitRefused
	order := o.order
	order.ProfileChoice = o.profileChoice
	order.IsOwnJob = func(unfinished *hopcopyv1.Job) bool {
		if isOwnJob(unfinished) {
			exitCode = exitPaused
		}
		return isOwnJob(unfinished)
	}
	order.IsInteractive = o.needsConfirmation(command)
	order.Confirm = func(unfinished *hopcopyv1.Job, request quote.Request) error {
		return o.confirmRental(command, unfinished, request)
	}
	if order.Action != rentedcluster.ActionRead {
		if order.Profile, err = o.loadUnscaledProfile(); err != nil {
			return err
		}
	}
	err = o.rented.RunWithConnection(command.Context(), order, run)
	if rentedcluster.IsRefusal(err) {
		return wrapExitCode(exitCode, err)
	}
	return err
}

func (o *globalOptions) locateRentedPage(command *cobra.Command) (endpoint web.Endpoint, err error) {
	isOwnJob := func(*hopcopyv1.Job) bool { return false }
	err = o.runWithRentedCluster(command, isOwnJob, func(connection rentedcluster.Connection) error {
		if connection.Address == "" {
			return errors.New("a rented cluster has a status page only while a job is active; run 'hopcopy job list'")
		}
		endpoint = web.Endpoint{Addresses: []string{connection.Address}, CACertificatePEM: connection.CACertificatePEM}
		return nil
	})
	return endpoint, err
}
