package oracle

import (
	"slices"

	"github.com/hopcopy/hopcopy/test/model/history"
)

// CheckVerification checks the status that verify gives each key below root, and whether it exits with 0.
func (m *Model) CheckVerification(root history.Path, statusesByKey map[string]string, isComplete bool) {
	hasProblem := m.markerJobs[root] == nil
	for _, key := range m.listKeys(root) {
		status := statusesByKey[key]
		delete(statusesByKey, key)
		if expected := m.predictStatuses(root, key); !slices.Contains(expected, status) {
			m.AddViolation("wrong verify status", "%s%s is %q, expected one of %q", root, key, status, expected)
		}
		hasProblem = hasProblem || slices.Contains([]string{"missing", "altered", "unreadable"}, status)
	}
	if len(statusesByKey) > 0 {
		m.AddViolation("wrong verify status", "%s has unexpected results %v", root, statusesByKey)
	}
	if isComplete == hasProblem {
		m.AddViolation("wrong verify result", "%s is complete: %v, expected %v", root, isComplete, !hasProblem)
	}
}

// predictStatuses includes "" if verify may omit the key.
func (m *Model) predictStatuses(root history.Path, key string) (statuses []string) {
	state := m.getState(root + history.Path(key))
	isCertain := func(r *receipt) bool { return r.exists == yes && r.root == root }
	hasReceipt := slices.ContainsFunc(state.receipts, isCertain)
	if !hasReceipt {
		statuses = []string{""}
	}
	for _, r := range state.receipts {
		if !hasReceipt || isCertain(r) || r.isIntent {
			statuses = append(statuses, m.predictReceiptStatuses(r, state.object)...)
		}
	}
	return statuses
}

func (m *Model) predictReceiptStatuses(r *receipt, object *Object) []string {
	switch {
	case object == nil:
		statuses := []string{"missing"}
		if r.isSourceGone {
			statuses = append(statuses, "")
		}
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
