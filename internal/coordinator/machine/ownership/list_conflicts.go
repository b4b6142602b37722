package ownership

import "slices"

// A ListConflictError means that filters or locations may have moved between the destinations of a list, so none of
// them is safe to serve, even alone.
type ListConflictError struct{ error }

func (e ListConflictError) Unwrap() error { return e.error }

// isListConflict reports whether the violation of the delivery last by c may concern other destinations of l. One that
// another job has caused, as with another name or filter in a subdirectory, concerns only c.
func (l recipientList) isListConflict(c *recipient, last *delivery) bool {
	partner, lastPartner := c.location.Partner, last.location.Partner
	isFilterTaken := slices.ContainsFunc(l, func(other *recipient) bool {
		return other.filter.HasSameRules(last.filter) &&
			(other.previous == nil || !other.previous.filter.HasSameRules(last.filter))
	})
	switch {
	case !c.hasFilter:
		return c.hasSameLocation(last) && c.hasSameSource(last) || isFilterTaken
	case c.origin == scopePartner:
		return isFilterTaken
	case partner != "" && lastPartner != "" && lastPartner != partner:
		return slices.ContainsFunc(l, func(other *recipient) bool { return other.location.Partner == lastPartner })
	}
	return true
}
