package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/cli/render"
	"github.com/hopcopy/hopcopy/internal/localcloud"
	"github.com/hopcopy/hopcopy/internal/localcloud/dataset"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

const (
	// demoScale keeps the emulated rates within what two cores can forward.
	demoScale = "0.012"
	// demoVMsPerRegion bounds the processes and connections, which cost CPU time at any rate.
	demoVMsPerRegion = 2
	demoMaxCost      = units.Dollar / 8
)

var demoDataset = dataset.Spec{Seed: 42, TotalBytes: 400 * units.MB, ObjectCount: 400, Content: dataset.ContentMixed}

func newDemoCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "demo",
		Short:   "Copy a generated dataset through relays to two providers, in a temporary directory",
		Example: "  hopcopy demo",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			root, err := os.MkdirTemp("", "hopcopy-demo-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(root)
			options.stateDirectory = filepath.Join(root, "state")
			options.serverAddresses = nil
			options.isDemo = true
			if !command.Flags().Changed("scale") {
				if err := command.Flags().Set("scale", demoScale); err != nil {
					return err
				}
			}
			fmt.Fprintf(command.ErrOrStderr(), "Emulating the %s profile with %d VMs per region\n",
				cmp.Or(options.profileDirectory, "built-in (modelled)"), demoVMsPerRegion)
			if err := options.limitProfile(filepath.Join(root, "profile")); err != nil {
				return wrapExitCode(exitUsage, err)
			}
			return options.runDemo(command, root)
		},
	}
}

// limitProfile saves the selected profile to directory with at most demoVMsPerRegion, and selects that copy.
func (o *profileOptions) limitProfile(directory string) error {
	selected, err := profile.LoadOrBuiltin(o.profileDirectory)
	if err != nil {
		return err
	}
	if o.profileDirectory == "" {
		selected = selected.StripDelays()
	}
	limitVMs := func(region *profile.Region) { region.MaxVMs = min(region.MaxVMs, demoVMsPerRegion) }
	o.profileDirectory = directory
	return selected.KeepGeneralRegions().EditRegions(limitVMs).Save(directory)
}

func (o *globalOptions) runDemo(command *cobra.Command, root string) error {
	spec := &hopcopyv1.JobSpec{
		Source: &hopcopyv1.Location{Region: "aws:us-east-1", Url: filepath.Join(root, "source")},
		Destinations: []*hopcopyv1.Location{
			{Region: "gcp:europe-west1", Url: filepath.Join(root, "partner-a")},
			{Region: "azure:koreacentral", Url: filepath.Join(root, "partner-b")},
		},
		MaxCostNanodollars: proto.Int64(int64(demoMaxCost)),
	}
	fmt.Fprintf(command.ErrOrStderr(), "Generating %v in %d files\n", demoDataset.TotalBytes, demoDataset.ObjectCount)
	if err := dataset.Generate(spec.GetSource().GetUrl(), demoDataset); err != nil {
		return err
	}
	job, err := o.runJob(command, spec, false)
	if err != nil {
		return err
	}
	if err := convertJobStateToError(job); err != nil {
		return err
	}
	for _, destination := range spec.GetDestinations() {
		if err := dataset.CompareTrees(spec.GetSource().GetUrl(), destination.GetUrl()); err != nil {
			return err
		}
	}
	invoice, err := localcloud.Cluster{Directory: o.stateDirectory}.ReadInvoice(job.GetId())
	if err != nil {
		return err
	}
	return o.printResult(command, map[string]any{"job": render.BuildJobDocument(job), "invoice": invoice},
		func(output io.Writer) {
			plan := job.GetAdmittedPlan()
			render.PrintRoutes(output, plan)
			fmt.Fprintln(output, "\n\tPlan\tActual")
			fmt.Fprintf(output, "Time\t%s\t%s from submit to verified\n",
				render.FormatSeconds(plan.GetDurationSeconds()), render.FormatSeconds(job.GetElapsedSeconds()))
			fmt.Fprintf(output, "Bill\t%v\t%v invoiced; the ledger counted %s\n",
				units.Money(plan.GetCostNanodollars()), units.RoundUpUSD(invoice.TotalUSD), render.FormatSpend(job))
			fmt.Fprintf(output, "\nAll %d files match the source byte for byte at both destinations.\n", job.GetObjectsTotal())
		})
}
