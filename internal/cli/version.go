package cli

import (
	"fmt"
	"io"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// releaseVersion is set by the linker in release builds.
var releaseVersion string

func newVersionCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the version",
		Example: "  hopcopy version --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			version := releaseVersion
			if build, ok := debug.ReadBuildInfo(); ok && version == "" {
				version = build.Main.Version
			}
			platform := runtime.GOOS + "/" + runtime.GOARCH
			document := map[string]string{"version": version, "go": runtime.Version(), "platform": platform}
			return options.printResult(command, document, func(output io.Writer) {
				fmt.Fprintln(output, "hopcopy", version, runtime.Version(), platform)
			})
		},
	}
}
