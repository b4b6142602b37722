package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	jobspec "github.com/hopcopy/hopcopy/internal/job/spec"
	"github.com/hopcopy/hopcopy/internal/job/workstore"
)

func newWorkStoreCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "init URL",
		Short: "Mark a directory or a bucket prefix as a work store, or declare it lost",
		Long: "Create the identity file without which coordinators do not use a work store. Mount the store first.\n" +
			"Without --lost, an existing identity is kept.",
		Example: "  hopcopy work-store init /mnt/shared/work\n  hopcopy work-store init s3://lab-work/hopcopy --lost",
		Args:    requireArguments(1, 1),
	}
	isLost := command.Flags().Bool("lost", false,
		"declare that the store was lost or restored from a backup; each unfinished job then counts its cap as spent")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		location, err := jobspec.ParseWorkStoreLocation(arguments[0])
		if err != nil {
			return wrapExitCode(exitUsage, err)
		}
		url := location.GetUrl()
		identity, err := workstore.Initialize(command.Context(), url, *isLost)
		if err != nil {
			return err
		}
		document := map[string]any{"url": url, "id": identity.ID, "lost": *isLost}
		return options.printResult(command, document, func(output io.Writer) {
			fmt.Fprintf(output, "The work store %s has the identity %s.\n", url, identity.ID)
			if *isLost {
				fmt.Fprintln(output, "Each unfinished job will count its cap as spent, unless its gateways are still running.")
			}
		})
	}
	return newGroupCommand("work-store", "Manage the store that holds manifests and spend limit records", command)
}
