package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/cli/chart"
	"github.com/hopcopy/hopcopy/internal/cli/render"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// Assumptions about a dataset that has not been listed.
const (
	maxPlannedObjects = 1e12
	// assumedIdentityBytes is the length of a key and its version token, which a chunk and a receipt each carry.
	assumedIdentityBytes = 100
	assumedPartSize      = 8 * units.MiB
)

type planOptions struct {
	*globalOptions
	constraints     *constraintFlags
	source          string
	destinations    []string
	size            string
	objectCount     int64
	showFrontier    bool
	svgPath, lpPath string
}

func newPlanCommand(global *globalOptions) *cobra.Command {
	options := &planOptions{globalOptions: global}
	command := &cobra.Command{
		Use:   "plan --from REGION --to REGION... --size SIZE",
		Short: "Print the routes, VMs, time and cost of a copy without running it",
		Long: "Print the routes, VMs, time and cost of a copy without running it. No store is opened, so the quote\n" +
			"assumes that the destinations are empty and that nothing compresses, and omits the latency of a job's\n" +
			"store requests. 'cp --dry-run' quotes the real data.",
		Example: "  hopcopy plan --from aws:us-east-1 --to gcp:europe-west1 --to azure:koreacentral" +
			" --size 100TB --max-cost 20000\n" +
			"  hopcopy plan --from aws:us-east-1 --to azure:koreacentral --size 10TB --deadline 1h\n" +
			"  hopcopy plan --from aws:us-east-1 --to azure:koreacentral --size 10TB --frontier --svg frontier.svg",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.runPlan(command) },
	}
	flags := command.Flags()
	flags.StringVar(&options.source, "from", "", "source `region`")
	flags.StringArrayVar(&options.destinations, "to", nil, "destination `region` (repeatable)")
	flags.StringVar(&options.size, "size", "", "`size` of the dataset, such as 100TB or 4GiB")
	addParsedFlag(flags, &options.objectCount, "objects",
		"object `count`, such as 90M, for request fees, request-rate limits and framing", units.ParseCount)
	flags.BoolVar(&options.showFrontier, "frontier", false, "print the cost-against-time curve; needs no constraint")
	flags.StringVar(&options.svgPath, "svg", "", "write the route map, and with --frontier the curve, to this SVG `file`")
	flags.StringVar(&options.lpPath, "export-lp", "", "write the mixed-integer program to this LP `file`")
	for _, name := range []string{"from", "to", "size"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	options.constraints = addConstraintFlags(command, "frontier")
	flags.Lookup("compress").Usage = "auto, off or max: accepted as in cp, without effect on the quote"
	return command
}

func (o *planOptions) runPlan(command *cobra.Command) error {
	flags := command.Flags()
	hasConstraint := flags.Changed("max-cost") || flags.Changed("min-gbps") || flags.Changed("deadline")
	request, err := o.buildClusterRequest(command)
	if err != nil {
		return err
	}
	request, err = o.completeRequest(command, request, hasConstraint)
	if err != nil {
		return wrapExitCode(exitUsage, err)
	}
	if o.rented != nil {
		o.rented.ApplyToQuote(&request)
	}
	report, err := o.computeReport(request)
	if refusal, ok := errors.AsType[*quote.RefusalError](err); ok {
		return o.printRefusal(command, refusal)
	}
	if err != nil {
		return err
	}
	if o.svgPath != "" {
		if err := os.WriteFile(o.svgPath, chart.DrawSVG(request.Spec, report.ListFrontierPlans(), report.Chosen.Plan),
			0o644); err != nil {
			return err
		}
	}
	return o.printResult(command, report.BuildDocument(), func(output io.Writer) {
		if hasConstraint {
			report.PrintChosenPlan(output)
		}
		if o.showFrontier {
			report.PrintFrontier(output)
		}
	})
}

func (o *planOptions) completeRequest(
	command *cobra.Command, request quote.Request, hasConstraint bool,
) (quote.Request, error) {
	size, err := units.ParseBytes(o.size)
	if err != nil {
		return request, err
	}
	if size > solver.MaxSize {
		return request, fmt.Errorf("--size is %v, expected at most %v", size, solver.MaxSize)
	}
	if o.objectCount > maxPlannedObjects {
		return request, fmt.Errorf("--objects is %d, expected 0 to %d", o.objectCount, int64(maxPlannedObjects))
	}
	if request.Spec, err = o.constraints.buildSpec(command); err != nil {
		return request, err
	}
	spec := request.Spec
	spec.SetRegions(o.source, o.destinations...)
	spec.DryRun = true
	if !hasConstraint {
		spec.MaxCostNanodollars = proto.Int64(int64(units.MaxMoney))
	}
	assumeDataset(&request, o.objectCount, size)
	return request, quote.ValidateSpec(spec, request.Profile)
}

// assumeDataset makes request, which has its spec, describe a dataset that has not been listed.
func assumeDataset(request *quote.Request, objectCount int64, size units.Bytes) {
	request.UnlistedObjects = objectCount
	request.TotalObjects = objectCount
	requestCount := objectCount + int64(size/assumedPartSize)
	demand := &wire.Demand{
		DestinationMask: request.Spec.ComputeFullMask(), Payload: &wire.Volume{Objects: objectCount, Bytes: int64(size)},
		ReadRequests: requestCount, WriteRequests: requestCount,
	}
	if !request.IsBareModel() {
		demand.OverheadBytes = objectCount * (2*assumedIdentityBytes +
			manifest.ObjectHeaderBytes + manifest.AcknowledgementBytes + manifest.ReceiptBytes)
		readCount, writeCount := request.CountFinishRequests()
		demand.DestinationReadRequests += readCount
		demand.WriteRequests += writeCount
	}
	request.Now = time.Now()
	request.Demands = []*wire.Demand{demand}
}

func (o *planOptions) computeReport(request quote.Request) (*render.PlanReport, error) {
	vmTypes := quote.ChooseVMTypes(request)
	request.SelectVMTypes(vmTypes)
	if o.lpPath != "" {
		model, err := quote.ExportModel(request)
		if err == nil {
			err = os.WriteFile(o.lpPath, model, 0o644)
		}
		if err != nil {
			return nil, err
		}
	}
	chosen, err := quote.Compute(request)
	if err != nil {
		return nil, err
	}
	chosen.Plan.VmTypes = vmTypes
	report := &render.PlanReport{Chosen: chosen, PriceBasis: o.describePriceBasis(request, chosen)}
	if o.showFrontier {
		if report.Frontier, err = quote.ComputeFrontier(request); err != nil {
			return nil, err
		}
	}
	// The baseline is the fastest direct copy, whether or not it meets the constraint.
	request.Spec = proto.CloneOf(request.Spec)
	request.Spec.Strategy = string(solver.Direct)
	request.Spec.MinGbps = 0
	request.Spec.DeadlineSeconds = 0
	request.Spec.DryRun = false
	request.MaxCost = new(units.MaxMoney)
	report.Direct, err = quote.Compute(request)
	if _, hasNoDirectRoute := errors.AsType[*quote.RefusalError](err); hasNoDirectRoute {
		err = nil
	}
	return report, err
}

// printRefusal prints the refusal under --json, and returns it as an error.
func (o *outputOptions) printRefusal(command *cobra.Command, refusal *quote.RefusalError) error {
	document := render.RefusalDocument{
		Reason:            refusal.Reason,
		MinCostUSD:        refusal.MinCost.USD(),
		MaxThroughputGbps: float64(refusal.MaxThroughput),
	}
	return errors.Join(
		o.printResult(command, document, func(io.Writer) {}),
		wrapExitCode(exitRefused, fmt.Errorf("refused: %w", refusal)),
	)
}
