package ownership

import (
	"iter"
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A repetition is the deliveries of finished jobs that differ in nothing but their rules, as a watch's do. Recipients
// depends only on the first, the last, and the last change of the filter.
type repetition struct {
	first *wire.JobRecord
	// lastChange is the result of selectLastChange, without duplicates.
	lastChange []jobDestination
}

// A jobDestination is the destination at index in the spec of record.
type jobDestination struct {
	record *wire.JobRecord
	index  int
}

func (d jobDestination) getRules() []*hopcopyv1.FilterRule {
	return d.record.Job.Spec.Destinations[d.index].Rules
}

func (d jobDestination) hasSameFilter(other jobDestination) bool {
	return slices.EqualFunc(d.getRules(), other.getRules(), func(a, b *hopcopyv1.FilterRule) bool {
		return a.GetGlob() == b.GetGlob() && a.GetExclude() == b.GetExclude()
	})
}

func findRepetitions(summaries iter.Seq[*wire.JobRecord]) (repetitions []repetition) {
	type target struct {
		sourceURL, region, url, endpoint, partner string
		deletesExcluded, resendsWithdrawn         bool
	}
	var targets []target
	destinationsByTarget := map[target][]jobDestination{}
	for summary := range summaries {
		spec := summary.Job.Spec
		if spec.GetDryRun() || !IsAdmitted(summary) {
			continue
		}
		for index, destination := range spec.GetDestinations() {
			t := target{
				spec.GetSource().GetUrl(), destination.GetDeclaredRegion(), destination.Url, destination.Endpoint,
				destination.Partner, spec.GetSelection().GetDeleteExcluded(), destination.ResendsWithdrawn,
			}
			if destinationsByTarget[t] == nil {
				targets = append(targets, t)
			}
			destinationsByTarget[t] = append(destinationsByTarget[t], jobDestination{summary, index})
		}
	}
	for _, t := range targets {
		list := destinationsByTarget[t]
		slices.SortFunc(
			list,
			func(a, b jobDestination) int { return hopcopyv1.CompareSubmitOrder(b.record.Job, a.record.Job) },
		)
		lastChange := slices.Compact(selectLastChange(list, jobDestination.hasSameFilter))
		repetitions = append(repetitions, repetition{list[len(list)-1].record, lastChange})
	}
	return repetitions
}

// OmitRepetitions returns those of summaries on which NewRecipients depends.
func OmitRepetitions(summaries []*wire.JobRecord) []*wire.JobRecord {
	isNeeded := map[*wire.JobRecord]bool{}
	for _, known := range findRepetitions(slices.Values(summaries)) {
		isNeeded[known.first] = true
		for _, last := range known.lastChange {
			isNeeded[last.record] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(summaries), func(summary *wire.JobRecord) bool { return !isNeeded[summary] })
}
