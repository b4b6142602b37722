package cli

import (
	"bufio"
	"errors"
	"fmt"
	"time"

	"github.com/hopcopy/hopcopy/internal/cli/report"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
)

// printDelivery reports a job from the delivery record at destination. It returns lookupErr if there is none.
func (r *jobReport) printDelivery(jobID, destination, format string, lookupErr error) error {
	ctx := r.command.Context()
	if format == "bill" || destination == "" {
		return lookupErr
	}
	location, target, err := r.openLocation(ctx, destination)
	if err != nil {
		return errors.Join(lookupErr, err)
	}
	defer target.Close()
	delivery, err := receipt.ReadDelivery(ctx, target, jobID)
	if delivery == nil {
		return errors.Join(lookupErr, err)
	}
	r.objects = report.StreamDelivery(target, location, delivery)
	if r.addsProviderChecksums {
		r.objects = report.AddProviderChecksums(r.objects, []store.Store{target})
	}
	err = r.printObjects(format, delivery, func(output *bufio.Writer) error {
		fmt.Fprintln(output, describeDelivery(delivery))
		return report.VisitResults(ctx, r.objects, func(result report.Result) error {
			_, err := fmt.Fprintf(output, "%s %s: %q\n", result.Time, result.Status, result.Text)
			return err
		})
	})
	if err == nil && format == "b3sum" && delivery.IsUnfinished {
		return fmt.Errorf("%w: job %s did not finish", report.ErrUnverified, jobID)
	}
	return err
}

func describeOrigin(origin receipt.Origin) string {
	if origin.Source == "" {
		return report.EscapeText("Job " + origin.JobID)
	}
	return report.EscapeText("Job " + origin.JobID + " from " + origin.Source)
}

func describeDelivery(delivery *receipt.Delivery) string {
	outcome := "completed"
	if delivery.IsUnfinished {
		outcome = "left an unfinished delivery"
	}
	if delivery.EndTime.IsZero() {
		return describeOrigin(delivery.Origin) + ":"
	}
	return fmt.Sprintf("%s %s at %s.", describeOrigin(delivery.Origin), outcome, delivery.EndTime.Format(time.RFC3339))
}
