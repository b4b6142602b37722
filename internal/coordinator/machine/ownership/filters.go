package ownership

import (
	"fmt"
	"iter"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A mapping is a source and a destination without the directory names in which both end. The copies of runs to inbox,
// of runs/41 to inbox/41 and of runs/42 to inbox/42 have one mapping, and so count as deliveries to one partner.
type mapping struct{ sourceURL, destinationURL string }

func findMapping(sourceURL, destinationURL string) mapping {
	for _, sourceRoot := range storeurl.ListAncestors(sourceURL) {
		for _, destinationRoot := range storeurl.ListAncestors(destinationURL) {
			if m := (mapping{sourceRoot, destinationRoot}); m.containsCopy(sourceURL, destinationURL) {
				return m
			}
		}
	}
	return mapping{sourceURL, destinationURL}
}

func (m mapping) containsCopy(sourceURL, destinationURL string) bool {
	destinationPrefix, isInside := storeurl.CutLocation(m.destinationURL, destinationURL)
	if !isInside {
		return false
	}
	sourcePrefix, isInside := storeurl.CutLocation(m.sourceURL, sourceURL)
	return isInside && sourcePrefix == destinationPrefix
}

// CheckFilters returns a selection.MistakeError if a destination of spec has lost or exchanged the filter of the last
// job with its location, its mapping or its partner. records are in submit order. Unlike the destination's own record of
// its filter, they cover new directories, and depend on nothing that the partner can hide or delete.
func CheckFilters(spec *hopcopyv1.JobSpec, records iter.Seq[*wire.JobRecord]) error {
	for index, destination := range spec.GetDestinations() {
		lastJob, lastIndex, isOtherLocation := findLastDelivery(spec.GetSource().GetUrl(), destination, records)
		if lastJob == nil {
			continue
		}
		last := selection.LastJob{
			Filters: selection.DescribeFilters(lastJob.GetSpec(), lastIndex), IsOtherLocation: isOtherLocation,
		}
		if err := selection.CheckFilterChange(last, spec, index); err != nil {
			return fmt.Errorf("destination %q follows job %s to %q: %w",
				destination.GetUrl(), lastJob.GetId(), lastJob.GetSpec().GetDestinations()[lastIndex].GetUrl(), err)
		}
	}
	return nil
}

// findLastDelivery returns the last job with the location or the mapping of destination. If there is none, it returns
// the last one from the same source with its partner, and isOtherLocation.
func findLastDelivery(
	sourceURL string, destination *hopcopyv1.Location, records iter.Seq[*wire.JobRecord],
) (lastJob *hopcopyv1.Job, lastIndex int, isOtherLocation bool) {
	m := findMapping(sourceURL, destination.GetUrl())
	for record := range records {
		if !mayDeliver(record) {
			continue
		}
		spec := record.GetJob().GetSpec()
		for index, other := range spec.GetDestinations() {
			switch {
			case other.GetRegion() == destination.GetRegion() && (m.containsCopy(spec.GetSource().GetUrl(), other.GetUrl()) ||
				storeurl.IsSameLocation(other.GetUrl(), destination.GetUrl())):
				lastJob, lastIndex, isOtherLocation = record.GetJob(), index, false
			case (lastJob == nil || isOtherLocation) && other.GetPartner() != "" &&
				other.GetPartner() == destination.GetPartner() && storeurl.IsSameLocation(spec.GetSource().GetUrl(), sourceURL):
				lastJob, lastIndex, isOtherLocation = record.GetJob(), index, true
			}
		}
	}
	return lastJob, lastIndex, isOtherLocation
}

// mayDeliver excludes dry runs and the jobs that have ended before their admission, as one with a wrong filter does.
func mayDeliver(record *wire.JobRecord) bool {
	job := record.GetJob()
	hasEnded := job.GetState().IsTerminal() || record.GetOutcome().IsTerminal()
	isDone := job.GetState() == hopcopyv1.JobState_JOB_STATE_DONE
	return !job.GetSpec().GetDryRun() && (!hasEnded || isDone || job.GetAdmittedPlan() != nil)
}
