package ownership

import (
	"iter"
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A repetition is the deliveries of finished jobs that differ in nothing but their rules, as a watch's do. Recipients
// depends only on the first and the last.
type repetition struct {
	first, last *wire.JobRecord
	// index is that of the destination in last.
	index int
}

func findRepetitions(summaries iter.Seq[*wire.JobRecord]) (repetitions []*repetition) {
	type target struct {
		sourceURL, region, url, endpoint, partner string
		deletesExcluded, resendsWithdrawn         bool
	}
	repetitionsByTarget := map[target]*repetition{}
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
			switch known := repetitionsByTarget[t]; {
			case known == nil:
				repetitionsByTarget[t] = &repetition{summary, summary, index}
				repetitions = append(repetitions, repetitionsByTarget[t])
			case hopcopyv1.CompareSubmitOrder(summary.Job, known.last.Job) > 0:
				known.last, known.index = summary, index
			case hopcopyv1.CompareSubmitOrder(summary.Job, known.first.Job) < 0:
				known.first = summary
			}
		}
	}
	return repetitions
}

// OmitRepetitions returns those of summaries on which NewRecipients depends.
func OmitRepetitions(summaries []*wire.JobRecord) []*wire.JobRecord {
	isNeeded := map[*wire.JobRecord]bool{}
	for _, known := range findRepetitions(slices.Values(summaries)) {
		isNeeded[known.first], isNeeded[known.last] = true, true
	}
	return slices.DeleteFunc(slices.Clone(summaries), func(summary *wire.JobRecord) bool { return !isNeeded[summary] })
}
