package selection

import (
	"encoding/hex"
	"fmt"
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
)

// A FilterID identifies the rules of one destination.
type FilterID string

const (
	noFilterID FilterID = "none"
	// allKeysFilterID is that of the single rule "+ **".
	allKeysFilterID FilterID = "all"
	// filterHashSize is short, because a partner can read the IDs of the other partners' filters.
	filterHashSize = 4

	lastJobRestriction = "its last job had a filter"
)

// Filters describes the destination filters of a job, as seen from one destination.
type Filters struct {
	Own FilterID `json:"own"`
	// Partner is the destination's own.
	Partner string `json:"partner,omitempty"`
	// Others is sorted, and omits the destinations without a filter.
	Others []FilterID `json:"others,omitempty"`
}

func computeFilterID(rules []*hopcopyv1.FilterRule) FilterID {
	switch {
	case len(rules) == 0:
		return noFilterID
	case len(rules) == 1 && rules[0].GetGlob() == "**" && !rules[0].GetExclude():
		return allKeysFilterID
	}
	digest := checksum.HashObject(appendRules(nil, rules))
	return FilterID(hex.EncodeToString(digest[:filterHashSize]))
}

// DescribeFilters returns the filters of spec for the destination at destinationIndex.
func DescribeFilters(spec *hopcopyv1.JobSpec, destinationIndex int) *Filters {
	filters := &Filters{}
	for _, destination := range spec.ListAllDestinations() {
		if id := computeFilterID(destination.GetRules()); destination == spec.GetDestinations()[destinationIndex] {
			filters.Own, filters.Partner = id, destination.GetPartner()
		} else if id != noFilterID {
			filters.Others = append(filters.Others, id)
		}
	}
	slices.Sort(filters.Others)
	return filters
}

func (f *Filters) countOthers(id FilterID) (count int) {
	for _, other := range f.Others {
		if other == id {
			count++
		}
	}
	return count
}

// LastJob is what a destination has recorded of the last job that wrote to it.
type LastJob struct {
	// Filters is nil if that job preceded the field, or if IsUnreadable is set.
	Filters *Filters
	// SelectionID is the result of ComputeID.
	SelectionID  string
	IsUnreadable bool
}

// CheckFilterChange returns a MistakeError if the destination at destinationIndex was restricted in last, and its
// filter in spec is missing or has come from another destination. Both result from a change in the order of the
// destinations, and would disclose keys. It is the check against a destination's own record, which binds the jobs of
// other clusters too.
func CheckFilterChange(last LastJob, spec *hopcopyv1.JobSpec, destinationIndex int) error {
	current := DescribeFilters(spec, destinationIndex)
	isMissing := current.Own == noFilterID
	var isMisassigned bool
	restriction := lastJobRestriction
	switch previous := last.Filters; {
	case last.IsUnreadable:
		restriction = "the record of its last job is unreadable"
		isMissing = isMissing && len(current.Others) > 0
	case previous == nil:
		// SelectionID hashes the filter together with the job's globs, so it can only be compared with candidates.
		isLastSelection := func(destination *hopcopyv1.Location) bool {
			return last.SelectionID == ComputeID(spec.GetSelection(), destination)
		}
		if last.SelectionID == "" || isLastSelection(nil) || isLastSelection(spec.GetDestinations()[destinationIndex]) {
			return nil
		}
		restriction = "its last job, of an older release, had a filter or other globs"
		isMisassigned = current.Own != allKeysFilterID && slices.ContainsFunc(spec.GetDestinations(), isLastSelection)
	case previous.Own == noFilterID || previous.Own == allKeysFilterID || previous.Own == current.Own:
		return nil
	case previous.Partner != "" && current.Partner != "" && !isMissing:
		return checkNamedFilterChange(previous, current, destinationIndex)
	default:
		isMisassigned = current.countOthers(current.Own) < previous.countOthers(current.Own)
	}
	switch {
	case isMissing && (!isMisassigned || current.Partner == ""):
		return newMissingFilterError(restriction, destinationIndex)
	case isMisassigned:
		return newMovedFilterError(restriction, current.Partner, destinationIndex)
	}
	return nil
}

// checkNamedFilterChange lets a restricted partner change its filter, unless its name changes in the same job, or it
// exchanges its filter with another partner.
func checkNamedFilterChange(previous, current *Filters, destinationIndex int) error {
	switch {
	case previous.Partner != current.Partner:
		return NewRenamedPartnerError(previous.Partner, current.Partner)
	case current.countOthers(current.Own) < previous.countOthers(current.Own) &&
		current.countOthers(previous.Own) > previous.countOthers(previous.Own):
		return NewMovedFilterError(current.Partner, destinationIndex)
	}
	return nil
}

// NewRenamedPartnerError returns the MistakeError for a restricted destination with another partner and another filter.
func NewRenamedPartnerError(previousPartner, partner string) error {
	return wrapMistake(fmt.Errorf("partner %s has the destination that partner %s had, and another filter; "+
		"if that is intended, keep the name %[2]s for one job", partner, previousPartner))
}

// NewMovedPartnerError returns the MistakeError for a restricted partner with another destination and another filter.
func NewMovedPartnerError(partner string) error {
	return wrapMistake(fmt.Errorf("partner %s has another destination and another filter than in its last job; "+
		"if that is intended, give it a new name", partner))
}

// NewMissingFilterError returns the MistakeError for a restricted destination without a filter.
func NewMissingFilterError(destinationIndex int) error {
	return newMissingFilterError(lastJobRestriction, destinationIndex)
}

func newMissingFilterError(restriction string, destinationIndex int) error {
	return wrapMistake(fmt.Errorf("%s, and this job has no --destination-filter %d=FILE; "+
		"check each INDEX against the order of the destinations, or pass a FILE with the rule '+ **' to send every key",
		restriction, destinationIndex+1))
}

// NewMovedFilterError returns the MistakeError for a restricted destination with the rules of another one. partner may
// be empty.
func NewMovedFilterError(partner string, destinationIndex int) error {
	return newMovedFilterError(lastJobRestriction, partner, destinationIndex)
}

func newMovedFilterError(restriction, partner string, destinationIndex int) error {
	if partner != "" {
		return wrapMistake(fmt.Errorf("partner %s has the filter that another destination had in its last job, or rules "+
			"of it; if that is intended, insert '- %s' before its first rule", partner, confirmationGlob))
	}
	return wrapMistake(fmt.Errorf("%s, and this job moves filters between destinations; "+
		"check --destination-filter %d=FILE against the order of the destinations, "+
		"or confirm it by inserting '- %s' before the first rule of FILE", restriction, destinationIndex+1, confirmationGlob))
}
