package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"

	"github.com/spf13/cobra"

	"github.com/hopcopy/hopcopy/internal/base/config"
	"github.com/hopcopy/hopcopy/internal/coordinator/server/deployment"
	jobspec "github.com/hopcopy/hopcopy/internal/job/spec"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/provision"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
	commandprovision "github.com/hopcopy/hopcopy/internal/provision/command"
	"github.com/hopcopy/hopcopy/internal/provision/pool"
	"github.com/hopcopy/hopcopy/internal/provision/providers"
)

const defaultServerAddress = "127.0.0.1:7400"

// deploymentSettings apply to "hopcopy coordinator", and not to a local or a rented cluster.
var deploymentSettings = []string{
	"allow-region", "deny-region", "allow-country", "deny-country", "network-class", "shutdown-time", "gateway-binary",
	"id", "listen", "profile", "scale", "work-store", "packet-overhead", "lease",
	"election-timeout", "provisioner", "start-command", "list-command", "stop-command", "extend-command", "list-interval",
}

type coordinatorOptions struct {
	*globalOptions
	config                                    deployment.CoordinatorConfig
	provisionerName                           string
	allowRegions, denyRegions, networkClasses []string
	countries                                 countryFlags
	gatewayBinary                             string
	executables                               commandprovision.Config
}

func newCoordinatorCommand(global *globalOptions) *cobra.Command {
	options := &coordinatorOptions{globalOptions: global}
	command := &cobra.Command{
		Use:   "coordinator --credentials authority.pem --state-dir DIRECTORY --work-store LOCATION",
		Short: "Run one coordinator of a cluster on separate machines",
		Long: "Run one coordinator of a cluster on separate machines. --server lists all 1 or 3 coordinators (default " +
			defaultServerAddress + ").\n" +
			"Each flag other than --bootstrap can also be set as HOPCOPY_FLAG_NAME, in the environment or in the --config file.",
		Example: "  hopcopy coordinator --credentials keys/authority.pem --state-dir ./state --work-store " +
			"/mnt/shared/work --bootstrap\n" +
			"  hopcopy coordinator --config /etc/hopcopy/coordinator.env --server c1:7400,c2:7400,c3:7400 --id 2",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.completeConfig(command); err != nil {
				return wrapExitCode(exitUsage, err)
			}
			return deployment.RunCoordinator(command.Context(), options.config)
		},
	}
	flags := command.Flags()
	config := &options.config
	executables := &options.executables
	flags.IntVar(&config.Number, "id", 0,
		"this coordinator's `position` in --server, from 1; required with 3 coordinators")
	flags.StringVar(&config.ListenAddress, "listen", "",
		"`address` to bind (default: this coordinator's address in --server)")
	flags.BoolVar(&config.Bootstrap, "bootstrap", false,
		"create a new cluster if no coordinator has state; use it for the first start only")
	flags.StringVar(&config.WorkStoreURL, "work-store", "",
		"absolute path or URL of the `store` that coordinators and source gateways share")
	flags.Float64Var(&config.PacketOverhead, "packet-overhead", 0,
		"`fraction` of egress that quotes reserve for headers and retransmissions (default: from the profile's MTU)")
	flags.DurationVar(&config.Lease, "lease", 0,
		fmt.Sprintf("prepaid VM time (default: automatic for pool, %v for command, %v beyond the planned work for clouds)",
			commandprovision.DefaultLease, cloud.DefaultLease))
	flags.DurationVar(&config.Rental.ShutdownTime, "shutdown-time", 0,
		fmt.Sprintf("VM time that is prepaid after each lease (default: %v for command, %v for clouds)",
			commandprovision.DefaultShutdownTime, cloud.DefaultShutdownTime))
	flags.StringVar(&options.gatewayBinary, "gateway-binary", "", gatewayBinaryUsage)
	flags.DurationVar(&config.ElectionTimeout, "election-timeout", 0,
		"time without a heartbeat after which a new leader is elected (default: ten measured round trips, at least 800ms)")
	flags.StringVar(&options.provisionerName, "provisioner", "pool",
		"command (your executables), or a list of pool (hosts that run 'hopcopy gateway'), aws, gcp, azure and akamai")
	flags.StringVar(&executables.StartExecutable, "start-command", "", "`executable` that starts a VM")
	flags.StringVar(&executables.ListExecutable, "list-command", "", "`executable` that lists the cluster's VMs")
	flags.StringVar(&executables.StopExecutable, "stop-command", "", "`executable` that deletes a VM")
	flags.StringVar(&executables.ExtendExecutable, "extend-command", "",
		"optional `executable` that moves a VM's deadline at the provider")
	flags.DurationVar(&executables.ListInterval, "list-interval", commandprovision.DefaultListInterval,
		"time between listings of rented VMs")
	flags.StringSliceVar(&options.allowRegions, "allow-region", nil,
		"let all jobs use only regions that match these `globs`")
	flags.StringSliceVar(&options.denyRegions, "deny-region", nil,
		"let no job use regions that match these `globs`, such as 'akamai:*'")
	options.countries.addFlags(command, "let all jobs use only")
	flags.StringSliceVar(&options.networkClasses, "network-class", nil,
		"network `classes` that the provisioner applies, such as standard,internet; others cost the default network's prices")
	addSupervisionFlags(flags, &config.Supervision)
	declareSettings(command, slices.Concat(deploymentSettings, supervisionFlagNames)...)
	return command
}

func (o *remoteOptions) applyDefaultServer() {
	if !o.isRemote() {
		o.serverAddresses = []string{defaultServerAddress}
	}
}

func (o *coordinatorOptions) completeConfig(command *cobra.Command) (err error) {
	o.applyDefaultServer()
	config := &o.config
	config.Addresses = o.serverAddresses
	config.Scale = o.scale
	config.Logger = newLogger(command)
	if err := o.makePathsAbsolute(); err != nil {
		return err
	}
	config.Remotes = o.getRemotes()
	if len(config.Addresses) == 1 {
		config.Number = cmp.Or(config.Number, 1)
	}
	switch {
	case o.credentialsPath == "":
		return errMissingCredentials
	case o.stateDirectory == "" || config.WorkStoreURL == "":
		return errors.New("--state-dir and --work-store are required")
	}
	if err := config.Validate(); err != nil {
		return err
	}
	if config.Authority, err = pki.ReadAuthority(o.credentialsPath); err != nil {
		return fmt.Errorf("--credentials: %w", err)
	}
	if config.DataDirectory, err = jobspec.ResolvePath(filepath.Join(o.stateDirectory,
		pki.FormatCoordinatorID(config.Number))); err != nil {
		return fmt.Errorf("--state-dir: %w", err)
	}
	if config.WorkStoreURL, err = jobspec.CleanRemoteURL(config.WorkStoreURL); err != nil {
		return fmt.Errorf("--work-store: %w", err)
	}
	if config.Profile, err = o.loadUnscaledProfile(); err != nil {
		return err
	}
	config.UnrestrictedProfile = config.Profile
	usesClouds := o.provisionerName != "pool" && o.provisionerName != "command"
	if usesClouds && !command.Flags().Changed("network-class") {
		o.networkClasses = deployment.CloudNetworkClasses
	}
	config.Profile = config.Profile.KeepNetworkClasses(o.networkClasses)
	restriction := &hopcopyv1.JobSpec{
		AllowRegions: o.allowRegions, DenyRegions: o.denyRegions,
		AllowCountries: o.countries.allowed, DenyCountries: o.countries.denied,
	}
	if config.Profile, err = quote.RestrictRegions(config.Profile, restriction); err != nil {
		return err
	}
	if usesClouds {
		return o.configureClouds(command.Context())
	}
	config.Provisioner, err = o.buildProvisioner()
	return err
}

// makePathsAbsolute covers the files that are opened after a member of a group has changed its working directory.
func (o *coordinatorOptions) makePathsAbsolute() (err error) {
	if o.configPath = cmp.Or(o.configPath, os.Getenv(config.PathVariable)); o.configPath != "" {
		o.configPath, err = filepath.Abs(o.configPath)
	}
	executables := &o.executables
	for _, path := range []*string{
		&executables.StartExecutable, &executables.ListExecutable, &executables.StopExecutable, &executables.ExtendExecutable,
	} {
		if err == nil && strings.ContainsRune(*path, filepath.Separator) {
			*path, err = filepath.Abs(*path)
		}
	}
	return err
}

// removePool returns the providers among the names of --provisioner.
func removePool(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == "pool" })
}

func (o *coordinatorOptions) configureClouds(ctx context.Context) error {
	if o.config.Lease > cloud.MaxLease {
		return fmt.Errorf("--lease is %v, expected at most %v", o.config.Lease, cloud.MaxLease)
	}
	names := strings.Split(o.provisionerName, ",")
	providerNames := removePool(names)
	if len(providerNames) == 0 {
		return fmt.Errorf("--provisioner is %q, expected each name once", o.provisionerName)
	} else if len(providerNames) < len(names) {
		o.config.Rental.RentedProviders = providerNames
	}
	drivers, err := providers.ConnectAll(ctx, providerNames, o.config.Authority.DeriveClusterID())
	if err != nil {
		return fmt.Errorf("--provisioner (command, or a list of pool and providers): %w", err)
	}
	binary, err := cloud.LoadBinary(o.gatewayBinary)
	if err == nil {
		o.config.UseClouds(drivers, binary, o.executables.ListInterval)
	}
	return cmp.Or(err, commandprovision.ValidateListInterval(o.executables.ListInterval))
}

func (o *coordinatorOptions) buildProvisioner() (provision.Provisioner, error) {
	executables := &o.executables
	switch {
	case o.provisionerName == "pool" && (executables.StartExecutable != "" || o.config.Rental.ShutdownTime != 0):
		return nil, errors.New("--start-command and --shutdown-time require --provisioner command")
	case o.provisionerName == "pool":
		return pool.New(o.config.Profile, o.config.Logger), nil
	case executables.StartExecutable == "" || executables.ListExecutable == "" || executables.StopExecutable == "":
		return nil, errors.New("--provisioner command requires --start-command, --list-command and --stop-command")
	}
	o.config.Lease = cmp.Or(o.config.Lease, commandprovision.DefaultLease)
	o.config.Rental.ShutdownTime = cmp.Or(o.config.Rental.ShutdownTime, commandprovision.DefaultShutdownTime)
	executables.Environment = append(listForeignVariables(), "HOPCOPY_CLUSTER_ID="+o.config.Authority.DeriveClusterID())
	return commandprovision.New(*executables)
}
