package machine

import (
	"fmt"
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/outage"
)

// recordAnswers follows a result that the source, and each destination that the pass lists, have contributed to.
func recordAnswers(j *job) {
	listedMask := j.getSpec().ComputeFullMask() &^ j.record.Separation.GetUnlistedMask()
	if mask := j.record.AnsweredMask | uint64(listedMask)<<1 | 1; mask != j.record.AnsweredMask {
		j.record.AnsweredMask = mask
		j.markRecordChanged()
	}
}

// HasAnswered tells an outage from a mistake in the job or in the cluster's setup, which no waiting cures.
// A person waits for the result of a dry run or of a link probe, so these wait out nothing.
func (w waitingJob) HasAnswered(reason outage.Reason) bool {
	spec := w.getSpec()
	switch {
	case spec.DryRun || spec.Probe != nil:
		return false
	case reason.Cause == outage.Store:
		return hasAnswerKey(w.cluster, outage.FormatStoreKey(spec.ListLocations()[reason.LocationIndex]))
	case reason.Cause != outage.VMs || reason.Region == "":
		return true
	case w.pricing.GetRegion(reason.Region).MaxVMs == 0 || isInfeasible(w.job) && !w.IsProviderDown(reason.Region):
		return false
	default:
		return w.fleet.Regions.HasAnswered(reason.Region) || !spec.IsEndpointRegion(reason.Region) ||
			hasAnswerKey(w.cluster, outage.FormatRegionKey(reason.Region))
	}
}

// takeOpenFailures removes the client's failures from spec. It returns one whose store has never answered.
func takeOpenFailures(c *cluster, spec *hopcopyv1.JobSpec) error {
	for _, location := range spec.ListLocations() {
		if location.OpenFailure != "" && !hasAnswerKey(c, outage.FormatStoreKey(location)) {
			return fmt.Errorf("%w: %q has answered no earlier job, so check its name and endpoint: %s",
				ErrConflict, location.Url, location.OpenFailure)
		}
		location.OpenFailure = ""
	}
	return nil
}

func hasAnswerKey(c *cluster, key string) bool {
	return c.finished.table.HasKey(key) ||
		slices.ContainsFunc(c.jobs, func(j *job) bool { return slices.Contains(outage.ListAnswerKeys(j.record), key) })
}
