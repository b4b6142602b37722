package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/pprof"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/hopcopy/hopcopy/internal/base/system"
	"github.com/hopcopy/hopcopy/internal/gateway"
	"github.com/hopcopy/hopcopy/internal/gateway/control"
	"github.com/hopcopy/hopcopy/internal/localcloud/emulator"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/provision/pool"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const maxLaunchBytes = 1 << 20

func newGatewayCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "gateway (--credentials join-REGION.pem | --launch FILE)",
		Short: "Join a cluster's pool of gateway hosts, or run one gateway on a rented VM",
		Long: "With a join credential, offer this machine to the coordinators of --server (default " + defaultServerAddress +
			"),\n" +
			"and run one gateway at a time for them. With --launch, run that one gateway until its lease ends.\n" +
			"Without --launch, each flag can also be set as HOPCOPY_FLAG_NAME, in the environment or in the --config file.",
		Example: "  hopcopy gateway --server c1:7400,c2:7400,c3:7400 --credentials join-aws:us-east-1.pem --listen " +
			"10.0.1.7:7401\n" +
			"  hopcopy gateway --launch /run/hopcopy/launch.json --listen :7401 --advertise 203.0.113.7",
		Args: cobra.NoArgs,
	}
	var gatewayOptions pool.GatewayOptions
	flags := command.Flags()
	launchPath := flags.String("launch", "", "`file` with a launch description from a coordinator; - is standard input")
	flags.StringVar(&gatewayOptions.Listen, "listen", "127.0.0.1:0", "`address` on which to accept other gateways")
	flags.StringVar(&gatewayOptions.Advertise, "advertise", "",
		"`HOST[:PORT]` at which other gateways reach --listen (default: --listen)")
	// Off because of its CPU cost. Turn it on where a policy or a firewall requires TLS. See journal/hop-encryption.md.
	flags.BoolVar(&gatewayOptions.TLSPayload, "tls-payload", false,
		"encrypt sealed chunks again with TLS when sending them, at a higher CPU cost")
	// Off because its files grow by about 1 kB a second. Turn it on to see where a slow job's time goes.
	// See journal/where-the-time-goes.md.
	flags.StringVar(&gatewayOptions.TraceDirectory, "trace-dir", "",
		"existing `directory` in which each gateway records its counters, task durations and CPU profile")
	crashLogPath := flags.String("report-crash", "",
		"instead of running the gateway of --launch, tell its coordinators of a crash in its log `file`")
	flags.Lookup("report-crash").Hidden = true // Only the boot script of a rented VM uses it.
	declareSettings(command, "listen", "advertise", "tls-payload", "trace-dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *crashLogPath != "" {
			return reportCrash(command, *launchPath, *crashLogPath)
		}
		if *launchPath != "" {
			return runGateway(command, *launchPath, gatewayOptions)
		}
		return options.runPoolHost(command, gatewayOptions)
	}
	return command
}

func readLaunch(path string, stdin io.Reader) (*wire.Launch, error) {
	input, err := openInput(path, stdin)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	launch := &wire.Launch{}
	encoded, err := io.ReadAll(io.LimitReader(input, maxLaunchBytes))
	return launch, cmp.Or(err, protojson.Unmarshal(encoded, launch))
}

func reportCrash(command *cobra.Command, launchPath, logPath string) error {
	launch, err := readLaunch(launchPath, command.InOrStdin())
	if err != nil {
		return wrapExitCode(exitUsage, fmt.Errorf("read launch description: %w", err))
	}
	logFile, err := os.Open(logPath)
	if err != nil {
		return err
	}
	defer logFile.Close()
	var crashLog control.CrashLog
	if _, err := io.Copy(&crashLog, logFile); err != nil {
		return err
	}
	return crashLog.ReportCrash(command.Context(), launch)
}

func runGateway(command *cobra.Command, launchPath string, options pool.GatewayOptions) (err error) {
	system.ExitWithParent()
	config := gateway.Config{OwnsProcess: true, TLSPayload: options.TLSPayload, Logger: newLogger(command)}
	if config.Launch, err = readLaunch(launchPath, command.InOrStdin()); err != nil {
		return wrapExitCode(exitUsage, fmt.Errorf("read launch description: %w", err))
	}
	if options.TraceDirectory != "" {
		var stopTrace func() error
		if config.Trace, stopTrace, err = startTrace(options.TraceDirectory, config.Launch.GetGatewayId()); err != nil {
			return wrapExitCode(exitUsage, fmt.Errorf("--trace-dir: %w", err))
		}
		defer func() { err = errors.Join(err, stopTrace()) }()
		config.BeforeFinalReport = pprof.StopCPUProfile
	}
	attachment, err := emulator.AttachFromEnvironment()
	if err != nil {
		return err
	}
	if attachment != nil {
		config.IsEmulated = true
		config.Dial = attachment.Dial
		config.AdmitStoreUsage = attachment.AdmitStoreUsage
		config.FullPoolWindows = attachment.ShouldFillBuffers()
	}
	if config.Listener, config.AdvertiseAddress, err = options.OpenListener(); err != nil {
		return wrapExitCode(exitUsage, err)
	}
	return gateway.Run(command.Context(), config)
}

func (o *remoteOptions) runPoolHost(command *cobra.Command, options pool.GatewayOptions) error {
	o.applyDefaultServer()
	credentials, err := o.readCredentials(pki.RoleHost)
	if err != nil {
		return err
	}
	// A host that cannot bind its address fails now, and not at each launch.
	listener, address, err := options.OpenListener()
	if err != nil {
		return wrapExitCode(exitUsage, err)
	}
	listener.Close()
	if _, err := os.ReadDir(options.TraceDirectory); options.TraceDirectory != "" && err != nil {
		return wrapExitCode(exitUsage, fmt.Errorf("--trace-dir: %w", err))
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	process := pool.GatewayProcess{
		Executable: executable, Options: options, Log: command.ErrOrStderr(), HostCtx: command.Context(),
	}
	return pool.RunHost(command.Context(), pool.HostConfig{
		CoordinatorAddresses: o.serverAddresses, Credentials: credentials, Address: address,
		RunGateway: process.RunGateway, Logger: newLogger(command),
	})
}
