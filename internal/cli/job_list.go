package cli

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/hopcopy/hopcopy/internal/cli/render"
)

func newJobListCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the jobs of the last 13 months",
		Example: "  hopcopy job list --label partner=acme --json",
		Args:    cobra.NoArgs,
	}
	labels := addLabelFlag(command, labelFilterUsage)
	command.RunE = func(command *cobra.Command, _ []string) error {
		jobs, _, err := options.fetchJobs(command, labels)
		if err != nil {
			return err
		}
		documents := []render.JobDocument{}
		for _, job := range jobs {
			documents = append(documents, render.BuildJobDocument(job))
		}
		return options.printResult(command, map[string]any{"jobs": documents}, func(output io.Writer) {
			render.PrintJobTable(output, jobs)
		})
	}
	return command
}
