package cli

import (
	"cmp"
	"fmt"
	"io"
	"net"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/emulator"
	"github.com/hopcopy/hopcopy/internal/gateway"
)

func newGatewayCommand() *cobra.Command {
	command := &cobra.Command{Use: "gateway", Short: "Run a gateway for the lease of one VM", Args: cobra.NoArgs}
	command.Example = "  hopcopy gateway --launch launch.json"
	command.Flags().String("launch", "-", "where to read the launch description; - is standard input")
	listenAddress := command.Flags().String("listen", "127.0.0.1:0", "`address` on which to accept other gateways")
	command.RunE = func(command *cobra.Command, _ []string) error {
		config := gateway.Config{Launch: &hopcopyv1.Launch{}, Logger: newLogger(command)}
		encoded, err := io.ReadAll(command.InOrStdin())
		if err = cmp.Or(err, protojson.Unmarshal(encoded, config.Launch)); err != nil {
			return wrapExitCode(exitUsage, fmt.Errorf("read launch description: %w", err))
		}
		attachment, err := emulator.AttachFromEnvironment()
		if err != nil {
			return err
		}
		if attachment != nil {
			config.Dial, config.AdmitStoreUsage = attachment.Dial, attachment.AdmitStoreUsage
		}
		if config.Listener, err = net.Listen("tcp", *listenAddress); err != nil {
			return err
		}
		return gateway.Run(command.Context(), config)
	}
	return command
}
