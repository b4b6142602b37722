package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/cli/render"
	"github.com/hopcopy/hopcopy/internal/cli/report"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	jobspec "github.com/hopcopy/hopcopy/internal/job/spec"
	"github.com/hopcopy/hopcopy/internal/job/verification"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// runVerificationJob prints the job instead of its findings if it is detached, refused or paused, or fails to run.
func (o *globalOptions) runVerificationJob(command *cobra.Command, argument string, scope receipt.Scope,
	maxCost moneyFlag, detach bool,
) error {
	spec := &hopcopyv1.JobSpec{
		MaxCostNanodollars: maxCost.nanodollars,
		Verification:       &hopcopyv1.Verification{SampleFraction: scope.SampleFraction, SizesOnly: scope.SkipsContent},
	}
	var err error
	if spec.Source, err = o.resolveVerifiedLocation(command.Context(), argument); err != nil {
		return wrapExitCode(exitUsage, err)
	}
	if path, isDirectory := storeurl.GetDirectory(spec.Source.GetUrl()); isDirectory && !o.isRemote() {
		if _, err := os.Stat(path); err != nil {
			return err // As without a job, a copy that is gone is no usage error.
		}
	}
	if err = o.validateLocalJob(command, spec, detach); err == nil {
		err = o.checkStoresWithinCap(command, spec)
	}
	if err != nil {
		return wrapExitCode(exitUsage, err)
	}
	job, err := o.runJob(command, spec, detach)
	if err != nil {
		return err
	}
	if !hasFindings(job) {
		return o.printJobOutcome(command, job)
	}
	fmt.Fprintf(command.ErrOrStderr(), "%s took %s, and spent %s.\n",
		job.GetId(), render.FormatSeconds(job.GetElapsedSeconds()), render.FormatSpend(job))
	return o.printFindings(command, job)
}

func (o *globalOptions) resolveVerifiedLocation(ctx context.Context, argument string) (*hopcopyv1.Location, error) {
	location, err := o.parseLocation(argument)
	if err == nil {
		err = jobspec.BindLocation(ctx, location, o.getRemotes(), o.isRemote())
	}
	if err == nil {
		err = jobspec.LookupRegion(ctx, location, o.getRemotes())
	}
	return location, err
}

func hasFindings(job *hopcopyv1.Job) bool {
	return job.GetVerification().GetHasFindings() && job.GetState().IsTerminal()
}

// printFindings reads the work store from this machine.
func (o *globalOptions) printFindings(command *cobra.Command, job *hopcopyv1.Job) error {
	if !hasFindings(job) {
		return fmt.Errorf("job %s is %s, and has no findings; only --format bill is available",
			job.GetId(), job.GetState().Name())
	}
	work, err := report.OpenWorkStore(command.Context(), job, o.getRemotes())
	if err != nil {
		return fmt.Errorf("job %s is %s, but its findings cannot be read: %w", job.GetId(), job.GetState().Name(), err)
	}
	defer work.Close()
	return o.printVerification(command, job.GetSpec().GetSource(), job,
		func(report func(receipt.Result) error) (receipt.Summary, []receipt.NestedSummary, error) {
			return verification.ReadResult(command.Context(), work, job.GetId(), job.GetPass(), report)
		})
}
