package oracle

import (
	"slices"

	"github.com/hopcopy/hopcopy/test/model/history"
)

func isRestricting(rules []history.Rule) bool {
	return len(rules) > 0 && rules[0] != history.Rule{Glob: "**"}
}

// isFilterRefused reports whether root refuses the job, because its filter may have been lost or exchanged.
// It must precede the job's first request.
func (j *Job) isFilterRefused(root history.Path) certainty {
	// The last job that wrote to root is the last complete one, or any interrupted one after it.
	var answers []certainty
	for _, earlier := range slices.Backward(j.model.jobs) {
		if earlier == j || !slices.Contains(earlier.Destinations, root) {
			continue
		}
		answers = append(answers, j.compareFilters(earlier, root))
		if earlier.hasMarker[root] {
			return combineAnswers(answers)
		}
	}
	return combineAnswers(append(answers, no))
}

func combineAnswers(answers []certainty) certainty {
	if slices.Min(answers) != slices.Max(answers) {
		return maybe
	}
	return answers[0]
}

func (j *Job) compareFilters(earlier *Job, root history.Path) certainty {
	filter := j.Filters[root]
	switch {
	case !isRestricting(earlier.Filters[root]) || slices.Equal(filter, earlier.Filters[root]):
		return no
	case len(filter) == 0:
		return yes
	}
	for _, other := range earlier.Destinations {
		if slices.Equal(filter, earlier.Filters[other]) {
			return maybe
		}
	}
	return no
}
