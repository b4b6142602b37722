package oracle

import (
	"path"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/test/model/history"
)

func isRestricting(rules []history.Rule) bool {
	return len(rules) > 0 && rules[0] != history.Rule{Glob: "**"}
}

// isFilterRefused reports whether root refuses the job, because its filter may have been lost or exchanged.
// It must precede the job's first request.
func (j *Job) isFilterRefused(root history.Path) certainty {
	answer := max(j.checkLastFilter(root, root), j.checkLastDelivery(root), j.checkOtherRoots(root))
	if len(j.Filters[root]) > 0 {
		return answer
	}
	for _, earlier := range j.model.jobs {
		for _, other := range earlier.Destinations {
			if _, isAbove := root.CutPrefix(other); isAbove {
				answer = max(answer, j.checkLastFilter(other, root))
			} else if _, isBelow := other.CutPrefix(root); isBelow {
				// The inventory may skip a directory in which the job selects no key.
				answer = max(answer, min(maybe, j.checkLastFilter(other, root)))
			}
		}
	}
	return answer
}

// checkLastFilter reports whether the filter of the last job at root refuses the job's filter for destination.
func (j *Job) checkLastFilter(root, destination history.Path) certainty {
	// The last job that wrote to root is the last complete one, or any interrupted one after it.
	var answers []certainty
	for _, earlier := range slices.Backward(j.model.jobs) {
		if earlier == j || !slices.Contains(earlier.Destinations, root) {
			continue
		}
		answers = append(answers, j.compareFilters(earlier, root, j.Filters[destination]))
		if earlier.hasMarker[root] {
			return combineAnswers(answers)
		}
	}
	return combineAnswers(append(answers, no))
}

// trimCommonDirectories removes the directory names in which both paths end.
func trimCommonDirectories(source, destination history.Path) [2]string {
	a, b := path.Clean(string(source)), path.Clean(string(destination))
	for strings.Contains(a, "/") && strings.Contains(b, "/") && path.Base(a) == path.Base(b) {
		a, b = path.Dir(a), path.Dir(b)
	}
	return [2]string{a, b}
}

// checkLastDelivery reports whether the last admitted job to root, or between the same two trees, refuses the filter.
func (j *Job) checkLastDelivery(root history.Path) certainty {
	var answers []certainty
	for _, earlier := range slices.Backward(j.model.jobs[:len(j.model.jobs)-1]) {
		for _, other := range earlier.Destinations {
			if other != root && trimCommonDirectories(earlier.Source, other) != trimCommonDirectories(j.Source, root) {
				continue
			}
			answers = append(answers, j.compareFilters(earlier, other, j.Filters[root]))
			if earlier.hasMarker[other] {
				return combineAnswers(answers)
			}
		}
	}
	return combineAnswers(append(answers, no))
}

// checkOtherRoots reports whether a restricted sibling of root, or its partner's filter at another root, may refuse the job.
func (j *Job) checkOtherRoots(root history.Path) (answer certainty) {
	getParent := func(p history.Path) string { return path.Dir(path.Clean(string(p))) }
	for _, earlier := range j.model.jobs[:len(j.model.jobs)-1] {
		for _, other := range earlier.Destinations {
			switch {
			case other == root || other.GetBucket() != root.GetBucket() || !isRestricting(earlier.Filters[other]):
			case j.PartnerPrefix != "" && j.PartnerPrefix == earlier.PartnerPrefix &&
				!slices.Equal(j.Filters[root], earlier.Filters[other]):
				return maybe
			case getParent(other) == getParent(root):
				answer = max(answer, min(maybe, j.compareFilters(earlier, other, j.Filters[root])))
			}
		}
	}
	return answer
}

// isStoppedByWithdrawal reports whether the job has failed for the rules of another job's withdrawal from the same bucket.
func (j *Job) isStoppedByWithdrawal(result Result) bool {
	if result.State != StateFailed || !strings.Contains(result.Reason, "could send keys that were withdrawn") {
		return false
	}
	for _, other := range j.model.jobs {
		for _, root := range other.Destinations {
			isOtherSelection := func(own history.Path) bool {
				return own.GetBucket() == root.GetBucket() &&
					(own != root || !slices.Equal(j.Rules, other.Rules) || !slices.Equal(j.Filters[own], other.Filters[root]))
			}
			if other.DeletesExcluded && other != j && !other.SubmitTime.Before(j.SubmitTime) &&
				slices.ContainsFunc(j.Destinations, isOtherSelection) {
				return true
			}
		}
	}
	return false
}

func combineAnswers(answers []certainty) certainty {
	if slices.Min(answers) != slices.Max(answers) {
		return maybe
	}
	return answers[0]
}

func (j *Job) compareFilters(earlier *Job, root history.Path, filter []history.Rule) certainty {
	switch {
	case !isRestricting(earlier.Filters[root]) || slices.Equal(filter, earlier.Filters[root]):
		return no
	case len(filter) == 0:
		return yes
	case j.PartnerPrefix != "" && earlier.PartnerPrefix != "" && j.PartnerPrefix != earlier.PartnerPrefix:
		// Another filter, and another partner's name. A copy between the same two trees may count too.
		return max(maybe, convertToCertainty(slices.Contains(j.Destinations, root)))
	}
	// The destination may gain a rule of another one, or pass it one of its own.
	for _, job := range j.model.jobs {
		for _, other := range slices.Concat(job.Destinations, job.WatchedRoots) {
			isShared := func(rule history.Rule) bool {
				return slices.Contains(filter, rule) || job == j && slices.Contains(earlier.Filters[root], rule)
			}
			// A filter that ends with an exclude rule, or none, includes all other keys.
			gainsOtherKeys := job == j && isRestricting(j.Filters[other]) &&
				(!isRestricting(filter) || filter[len(filter)-1].IsExclude)
			if other != root && (slices.ContainsFunc(job.Filters[other], isShared) || gainsOtherKeys) {
				return maybe
			}
		}
	}
	return no
}
