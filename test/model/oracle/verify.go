package oracle

import (
	"slices"

	"github.com/hopcopy/hopcopy/test/model/history"
)

// CheckVerification checks the statuses that verify gives each key below root, one for each delivery in or below root
// that has a receipt of it, and whether verify exits with 0.
func (m *Model) CheckVerification(root history.Path, statusesByKey map[string][]string, isComplete bool) {
	hasProblem := m.markerJobs[root] == nil
	for _, key := range m.listKeys(root) {
		statuses := statusesByKey[key]
		delete(statusesByKey, key)
		expected, isRequired := m.predictStatuses(root, key)
		isUnexpected := func(status string) bool { return !slices.Contains(expected, status) }
		if isRequired && len(statuses) == 0 || slices.ContainsFunc(statuses, isUnexpected) {
			m.AddViolation("wrong verify status", "%s%s is %q, expected %q", root, key, statuses, expected)
		}
		hasProblem = hasProblem || slices.ContainsFunc(statuses, isProblem)
	}
	if len(statusesByKey) > 0 {
		m.AddViolation("wrong verify status", "%s has unexpected results %v", root, statusesByKey)
	}
	if isComplete && hasProblem || !isComplete && !hasProblem && !m.hasUnfinishedNestedRoot(root) {
		m.AddViolation("wrong verify result", "%s is complete: %v, expected %v", root, isComplete, !hasProblem)
	}
}

func isProblem(status string) bool {
	return status == "missing" || status == "altered" || status == "unreadable"
}

func (m *Model) hasUnfinishedNestedRoot(root history.Path) bool {
	return slices.ContainsFunc(m.jobs, func(job *Job) bool {
		return slices.ContainsFunc(job.Destinations, func(other history.Path) bool {
			_, isNested := other.CutPrefix(root)
			return isNested && m.markerJobs[other] == nil
		})
	})
}

// isNewest reports whether r is newer than the key's receipts in other roots.
func (s *keyState) isNewest(r *receipt) certainty {
	newest := yes
	for _, other := range s.receipts {
		switch {
		case other.root == r.root || other.maxJobNumber < r.minJobNumber:
		case other.copyGeneration != 0 && other.minJobNumber > r.maxJobNumber:
			return no
		default:
			newest = maybe
		}
	}
	return newest
}

// isReplacedFromAbove reports whether r is the newest receipt, is that of a root above root, and describes the object.
func (s *keyState) isReplacedFromAbove(r *receipt, root history.Path) bool {
	_, isAbove := root.CutPrefix(r.root)
	return isAbove && r.root != root && s.object != nil && !s.object.IsCorrupt && !s.object.IsArchived &&
		r.copyGeneration == s.object.Generation && s.isNewest(r) == yes
}

// predictStatuses also reports whether verify must name the key.
func (m *Model) predictStatuses(root history.Path, key string) (statuses []string, isRequired bool) {
	state := m.getState(root + history.Path(key))
	certainIndex := slices.IndexFunc(state.receipts, func(r *receipt) bool { return r.exists == yes })
	for index, r := range state.receipts {
		_, isInTree := r.root.CutPrefix(root)
		isSuperseded := certainIndex >= 0 && index != certainIndex && !r.isIntent &&
			state.receipts[certainIndex].root == r.root
		if _, isAbove := root.CutPrefix(r.root); isAbove && !isInTree && !isSuperseded &&
			state.object != nil && state.object.Content == r.Content && state.isNewest(r) != no {
			statuses = append(statuses, "verified", "removed_at_source") // A job above root has replaced the object.
		}
		if !isInTree || isSuperseded {
			continue
		}
		possible := m.predictReceiptStatuses(r, state.object)
		if certainIndex >= 0 && state.isReplacedFromAbove(state.receipts[certainIndex], root) {
			possible = slices.DeleteFunc(possible, func(status string) bool { return status == "altered" })
		}
		// verify does not search a directory to which no job has delivered.
		isSearched := r.root == root || slices.ContainsFunc(m.jobs, func(job *Job) bool { return job.hasMarker[root] })
		isRequired = isRequired || isSearched && index == certainIndex && (state.object != nil || !r.isSourceGone)
		if state.hasSeveralRoots && slices.ContainsFunc(possible, isProblem) {
			possible = append(possible, "superseded")
		}
		statuses = append(statuses, possible...)
	}
	return statuses, isRequired
}

func (m *Model) predictReceiptStatuses(r *receipt, object *Object) []string {
	switch {
	case object == nil:
		statuses := []string{"missing"}
		for _, job := range m.jobs {
			if slices.Contains(job.Destinations, r.root) && job.DeliversOnce {
				statuses = append(statuses, "consumed")
			}
			if slices.Contains(job.Destinations, r.root) && len(job.Rules)+len(job.Filters[r.root]) > 0 {
				statuses = append(statuses, "excluded_and_removed")
			}
		}
		return statuses
	case object.IsArchived && object.Content == r.Content && r.Content == history.EmptyContent:
		return []string{"unreadable", "verified", "removed_at_source"}
	case object.IsArchived && object.Content == r.Content:
		return []string{"unreadable"}
	case object.IsArchived:
		return []string{"unreadable", "altered"}
	case object.Content == r.Content:
		return []string{"verified", "removed_at_source"}
	}
	return []string{"altered"}
}
