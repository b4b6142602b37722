package cli

import (
	"errors"

	"github.com/spf13/cobra"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

// addSchedulingFlags adds the flags that label a job and say how it waits. They set the fields of the result.
func addSchedulingFlags(command *cobra.Command) *hopcopyv1.JobSpec {
	spec := &hopcopyv1.JobSpec{
		Labels: addLabelFlag(command, "attach `NAME=VALUE` to the job, for job lists and spend reports (repeatable)"),
	}
	command.Flags().Func("retry-for",
		"wait out an outage for this `duration` before pausing (default: the planned duration and at least 6h, or "+
			"1m plus three VM boots for a store or region that has never answered)",
		func(text string) error {
			duration, err := units.ParseDuration(text)
			if duration < 0 {
				return errors.New("expected a duration that is not negative")
			}
			spec.RetryForSeconds = new(duration.Seconds())
			return err
		})
	command.Flags().Func("priority", "`level`: normal, or high to take VMs from other jobs", func(text string) error {
		if text != "normal" && text != "high" {
			return errors.New("expected normal or high")
		}
		spec.HighPriority = text == "high"
		return nil
	})
	return spec
}
