package oracle

import (
	"path"
	"slices"
	"strings"
	"time"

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

func areSiblings(a, b history.Path) bool {
	return a != b && a.GetBucket() == b.GetBucket() && path.Dir(path.Clean(string(a))) == path.Dir(path.Clean(string(b)))
}

// hasSamePartner reports whether root in j and otherRoot in other have one partner's name.
func (j *Job) hasSamePartner(root history.Path, other *Job, otherRoot history.Path) bool {
	return j.PartnerPrefix != "" && j.PartnerPrefix == other.PartnerPrefix && root.GetBucket() == otherRoot.GetBucket()
}

// checkOtherRoots reports whether a restricted sibling of root, or its partner's filter at another root, refuses the job.
// That is certain only for a new root, and only after the completion of the last job to a sibling, or of the last one from
// the same source to the partner.
func (j *Job) checkOtherRoots(root history.Path) (answer certainty) {
	isNew, filter := true, j.Filters[root]
	var siblingAnswer, partnerAnswer certainty
	for _, earlier := range j.model.jobs[:len(j.model.jobs)-1] {
		var siblingAnswers []certainty
		for _, other := range earlier.Destinations {
			isNew = isNew && other != root &&
				trimCommonDirectories(earlier.Source, other) != trimCommonDirectories(j.Source, root)
			limit := max(maybe, convertToCertainty(earlier.hasMarker[other]))
			if areSiblings(root, other) {
				siblingAnswers = append(siblingAnswers, min(limit, j.compareFilters(earlier, other, filter)))
				if len(filter) > 0 || slices.Contains(j.Destinations, other) || slices.Contains(j.WatchedRoots, other) {
					siblingAnswers = append(siblingAnswers, no) // It may be another recipient.
				}
			}
			if other != root && j.hasSamePartner(root, earlier, other) {
				isChanged := convertToCertainty(
					isRestricting(earlier.Filters[other]) && !slices.Equal(filter, earlier.Filters[other]),
				)
				answer = max(answer, min(maybe, isChanged))
				if earlier.Source == j.Source {
					partnerAnswer = min(limit, isChanged)
				}
			}
		}
		if len(siblingAnswers) > 0 {
			siblingAnswer = combineAnswers(siblingAnswers)
			answer = max(answer, min(maybe, siblingAnswer))
		}
	}
	if isNew {
		return max(answer, siblingAnswer, partnerAnswer)
	}
	return answer
}

// RecordSubmit must precede the submit of spec. A withdrawal stops other jobs while it waits for them, before its StartJob.
func (m *Model) RecordSubmit(spec *history.Copy, submitTime time.Time) {
	if spec.DeletesExcluded {
		m.withdrawals = append(m.withdrawals, &Job{Copy: spec, SubmitTime: submitTime})
	}
}

// isStoppedByWithdrawal reports whether the job has failed for a later withdrawal that outdates it.
func (j *Job) isStoppedByWithdrawal(result Result) bool {
	if result.State != StateFailed || !strings.Contains(result.Reason, "could send keys that were withdrawn") {
		return false
	}
	for _, other := range j.model.withdrawals {
		for _, otherRoot := range other.Destinations {
			isOutdated := func(root history.Path) bool { return j.mayViolateWithdrawal(root, other, otherRoot) }
			if other.Copy != j.Copy && !other.SubmitTime.Before(j.SubmitTime) &&
				slices.ContainsFunc(j.Destinations, isOutdated) {
				return true
			}
		}
	}
	return false
}

// mayViolateWithdrawal reports whether root may have the recipient of otherRoot, and j lacks a restriction that the job
// withdrawal has there.
func (j *Job) mayViolateWithdrawal(root history.Path, withdrawal *Job, otherRoot history.Path) bool {
	_, isBelow := root.CutPrefix(otherRoot)
	_, isAbove := otherRoot.CutPrefix(root)
	mayShareName := j.PartnerPrefix == "" || withdrawal.PartnerPrefix == "" ||
		j.hasSamePartner(root, withdrawal, otherRoot)
	hasSameMapping := trimCommonDirectories(j.Source, root) == trimCommonDirectories(withdrawal.Source, otherRoot)
	isRelated := isBelow || isAbove || j.hasSamePartner(root, withdrawal, otherRoot) ||
		mayShareName && (hasSameMapping || areSiblings(root, otherRoot))
	return isRelated && slices.ContainsFunc([][]history.Rule{withdrawal.Rules, withdrawal.Filters[otherRoot]},
		func(recorded []history.Rule) bool {
			// A glob with a path selects other keys in a nested root.
			dependsOnRoot := root != otherRoot && (isBelow || isAbove) &&
				slices.ContainsFunc(recorded, func(rule history.Rule) bool { return strings.Contains(rule.Glob, "/") })
			return isRestricting(recorded) &&
				(dependsOnRoot || !keepsRules(j.Rules, recorded) && !keepsRules(j.Filters[root], recorded))
		})
}

// keepsRules reports whether rules equals recorded, apart from leading exclude rules.
func keepsRules(rules, recorded []history.Rule) bool {
	for len(rules) > len(recorded) && rules[0].IsExclude {
		rules = rules[1:]
	}
	return slices.Equal(rules, recorded)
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
	previous := earlier.Filters[root]
	isGained := func(rule history.Rule) bool {
		return rule.Glob != "**" && slices.Contains(filter, rule) && !slices.Contains(previous, rule)
	}
	isLostExclude := func(rule history.Rule) bool {
		return rule.Glob != "**" && rule.IsExclude && slices.Contains(previous, rule) && !slices.Contains(filter, rule)
	}
	const unmatchedKey = "\x00"
	gainsOtherKeys := !isRestricting(filter) || matchRules(filter, unmatchedKey) && !matchRules(previous, unmatchedKey)
	// The destination may gain the filter or a rule of another one, or what another one of this job gives up.
	for _, job := range j.model.jobs {
		for _, other := range slices.Concat(job.Destinations, job.WatchedRoots) {
			rules := job.Filters[other]
			// "+ **" counts only if it may have shifted within the destinations of one job.
			isAdopted := slices.Equal(rules, filter) && (isRestricting(filter) || job == earlier) ||
				slices.ContainsFunc(rules, isGained)
			isGivenUp := isRestricting(rules) && (gainsOtherKeys || slices.ContainsFunc(rules, isLostExclude))
			if other != root && (job != j && isAdopted || job == j && isGivenUp) {
				return maybe
			}
		}
	}
	return no
}
