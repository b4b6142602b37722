package cli

import (
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	jobspec "github.com/hopcopy/hopcopy/internal/job/spec"
)

const labelFilterUsage = "select the jobs that have the label `NAME=VALUE` (repeatable)"

// addLabelFlag returns the map that --label fills.
func addLabelFlag(command *cobra.Command, usage string) map[string]string {
	labels := map[string]string{}
	command.Flags().Func("label", usage, func(text string) error {
		name, value, hasValue := strings.Cut(text, "=")
		if !hasValue {
			return errors.New("expected NAME=VALUE")
		}
		labels[name] = value
		return jobspec.ValidateLabels(labels)
	})
	return labels
}

// fetchJobs returns the jobs and the link probes that have all of labels, in submit order.
func (o *globalOptions) fetchJobs(
	command *cobra.Command,
	labels map[string]string,
) (jobs, probes []*hopcopyv1.Job, err error) {
	response, err := o.fetchJobPages(command, &hopcopyv1.ListJobsRequest{}, math.MaxInt)
	jobs, probes = response.GetJobs(), response.GetProbes()
	for _, probe := range probes {
		probe.Spec.Labels = map[string]string{"command": "profile measure"}
	}
	for name, value := range labels {
		lacksLabel := func(job *hopcopyv1.Job) bool { return job.GetSpec().GetLabels()[name] != value }
		jobs = slices.DeleteFunc(jobs, lacksLabel)
		probes = slices.DeleteFunc(probes, lacksLabel)
	}
	return jobs, probes, err
}
