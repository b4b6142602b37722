// Package cli implements the hopcopy command line.
package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/hopcopy/hopcopy/internal/cli/report"
	"github.com/hopcopy/hopcopy/internal/localcloud"
	"github.com/hopcopy/hopcopy/internal/rentedcluster"
)

// outputOptions selects the format of a command's result.
type outputOptions struct{ json bool }

// profileOptions selects the regions, links and prices that a command plans with.
type profileOptions struct {
	profileDirectory, pricesPath string
	scale                        float64
}

// remoteOptions locates the coordinators and the buckets that are not on this machine.
type remoteOptions struct {
	serverAddresses             []string
	credentialsPath, configPath string
}

// globalOptions holds the flags that every command accepts.
type globalOptions struct {
	outputOptions
	profileOptions
	remoteOptions
	stateDirectory string
	// clusterOptions is set by "cluster up" only.
	clusterOptions localcloud.Options
	// rented is nil unless the command uses the cluster of "hopcopy init".
	rented *rentedcluster.Cluster
	order  rentedcluster.Order
	// profileChoice is as in rentedcluster.Order.
	profileChoice rentedcluster.ProfileChoice
	// isDemo keeps the settings that are meant for real jobs from applying.
	isDemo bool
}

// Run executes one command line and returns the process's exit code.
func Run(arguments []string, stdout, stderr io.Writer) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	// After the first signal the default handlers are restored, so a second signal ends the process.
	context.AfterFunc(ctx, stop)

	options := &globalOptions{}
	root := newRootCommand(options)
	restrictListFlags(root)
	root.SetArgs(arguments)
	// A usage error may stop the parser before it reaches --json.
	expectsJSON := slices.Contains(arguments, "--json") || slices.Contains(arguments, "--json=true")
	jsonOutput := &trackedWriter{Writer: stdout}
	root.SetOut(stdout)
	if expectsJSON {
		root.SetOut(jsonOutput)
	}
	root.SetErr(stderr)
	hasStarted := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		options.profileChoice = rentedcluster.ProfileChoice{
			HasProfileFlag: options.profileDirectory != "", HasPricesFlag: options.pricesPath != "",
		}
		if err := cmp.Or(options.applySettings(command), command.ValidateRequiredFlags()); err != nil {
			return err
		}
		if err := options.selectRentedCluster(command); err != nil {
			return err
		}
		err := command.ValidateFlagGroups()
		hasStarted = err == nil
		return err
	}
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitDone
	}
	fmt.Fprintln(stderr, "hopcopy:", report.EscapeText(formatError(err)))
	exitCode := getExitCode(err)
	if !hasStarted {
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
		exitCode = exitUsage
		options.json = expectsJSON
	}
	if expectsJSON && !jsonOutput.isWritten {
		// stderr already has the error.
		_ = options.printResult(root, map[string]any{"error": formatError(err), "exit_code": exitCode}, func(io.Writer) {})
	}
	return exitCode
}

// trackedWriter records whether anything was written.
type trackedWriter struct {
	io.Writer
	isWritten bool
}

func (w *trackedWriter) Write(content []byte) (int, error) {
	w.isWritten = w.isWritten || len(content) > 0
	return w.Writer.Write(content)
}

func newRootCommand(options *globalOptions) *cobra.Command {
	root := &cobra.Command{
		Use:   "hopcopy",
		Short: "Copy large datasets between cloud regions through relays, under a cost cap",
		Long: "hopcopy copies a dataset from one cloud region to several others through rented relay gateways:\n" +
			"as fast as a dollar cap allows, or as cheaply as a speed floor allows.\n\n" +
			"It makes four promises, under the assumptions that docs/guarantees.md lists:\n" +
			"  1. No partial object is visible. A destination object is absent, its previous version, or complete.\n" +
			"  2. Done means verified. Every object of the job's last listing has a matching BLAKE3 checksum\n" +
			"     and a durable receipt at each of its destinations.\n" +
			"  3. The bill never passes the cap, at the prices of the profile. A job that cannot fit is refused,\n" +
			"     and one that stops fitting pauses.\n" +
			"  4. No crash loses an object or recopies a verified one. A restarted job continues where it stopped.\n\n" +
			"Exit codes: 0 done, 1 failed or canceled, 2 invalid input, 3 refused, 4 paused.",
		Example: "  hopcopy demo\n" +
			"  hopcopy init\n" +
			"  hopcopy cp s3://lab/run42 gs://partner/run42 --max-cost 20\n" +
			"  hopcopy verify gs://partner/run42\n" +
			"  source <(hopcopy completion bash)",
		SilenceUsage:  true,
		SilenceErrors: true,
		Version:       formatVersionLine(),
	}
	root.InitDefaultVersionFlag()
	root.SetVersionTemplate("{{.Version}}\n")
	flags := root.PersistentFlags()
	flags.StringVar(&options.stateDirectory, "state-dir", "",
		"`directory` of the local cluster (default ~/.local/state/hopcopy)")
	flags.StringVar(&options.profileDirectory, "profile", "",
		"profile `directory` (default: the built-in modelled profile)")
	flags.StringVar(&options.pricesPath, "prices", "",
		"CSV `file` of negotiated egress prices that overlay the profile ($HOPCOPY_PRICES)")
	flags.Float64Var(&options.scale, "scale", 1, "multiply the profile's rates and hourly prices by this `factor`")
	flags.BoolVar(&options.json, "json", false, "print one JSON document on stdout")
	options.addRemoteFlags(flags)
	root.AddCommand(
		newInitCommand(options),
		newCleanupCommand(options),
		newRentedCoordinatorCommand(),
		newPlanCommand(options),
		newProfileCommand(options),
		newDemoCommand(options),
		newCopyCommand(options),
		newJobCommand(options),
		newHistoryCommand(options),
		newVerifyCommand(options),
		newDoctorCommand(options),
		newClusterCommand(options),
		newWorkStoreCommand(options),
		newCoordinatorCommand(options),
		newGatewayCommand(options),
		newVersionCommand(options),
	)
	options.registerCompletions(root)
	return root
}

// newGroupCommand returns a command that only holds subcommands and rejects unknown ones.
func newGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(subcommands...)
	var examples []string
	for _, subcommand := range subcommands {
		if firstExample, _, _ := strings.Cut(subcommand.Example, "\n"); firstExample != "" {
			examples = append(examples, firstExample)
		}
	}
	group.Example = strings.Join(examples, "\n")
	return group
}
