package ownership

import (
	"cmp"
	"fmt"
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/selection"
)

// A recipient is a destination of the job that is being checked.
type recipient struct {
	*delivery
	hasFilter bool
	// previous is the delivery that this one continues, or nil. origin is the kind of the scope that has it.
	previous *delivery
	origin   scopeKind
	change   selection.FilterChange
}

// A recipientList holds the destinations of one job, with those that it omits.
type recipientList []*recipient

func describeRecipients(spec *hopcopyv1.JobSpec) (list recipientList) {
	for index, destination := range spec.ListAllDestinations() {
		d := describeDelivery(spec.GetSource(), destination)
		d.index = index
		list = append(list, &recipient{delivery: d, hasFilter: len(destination.GetRules()) > 0})
	}
	return list
}

func (l recipientList) hasLocation(d *delivery) bool {
	return slices.ContainsFunc(l, func(c *recipient) bool { return c.hasSameLocation(d) })
}

// hasRecipient reports whether a destination of l has the location, the mapping or the partner of d, or continues d.
func (l recipientList) hasRecipient(d *delivery) bool {
	return l.hasLocation(d) || slices.ContainsFunc(l, func(c *recipient) bool {
		return c.previous == d || c.getMappingScope() == d.getMappingScope() && c.mayShareServer(d) ||
			c.location.Partner != "" && c.location.Partner == d.location.Partner
	})
}

// CheckFilters returns a selection.MistakeError if a destination of the new job with spec has lost its filter, or has
// that of another recipient. A ListConflictError covers the omitted destinations too, so no division of a job avoids it.
func (r *Recipients) CheckFilters(spec *hopcopyv1.JobSpec) error {
	list := describeRecipients(spec)
	for _, c := range list {
		c.previous, c.origin = r.findPrevious(c.delivery, list)
		if later := r.findLaterRestriction(c); later != nil {
			c.previous, c.origin = later, scopePartner
		}
		if c.previous != nil {
			c.change = selection.CompareFilters(c.previous.filter, c.filter)
		}
	}
	var firstErr error
	for _, c := range list {
		last, err := r.checkFilter(c, list)
		if err == nil {
			continue
		}
		err = fmt.Errorf("destination %q follows job %s to %q: %w", c.location.Url, last.job.id, last.location.Url, err)
		if list.isListConflict(c, last) {
			return ListConflictError{err}
		} else if _, isOmitted := spec.GetOmittedDestinations()[uint32(c.index)]; !isOmitted {
			firstErr = cmp.Or(firstErr, err)
		}
	}
	return firstErr
}

// findPrevious returns the last delivery with the location or the mapping of d, or else with its partner, or else to a
// sibling that list lacks: a restricted one of its series, any of its series, or any restricted one.
func (r *Recipients) findPrevious(d *delivery, list recipientList) (*delivery, scopeKind) {
	last := selectLater(
		r.findLast(d.getLocationScope(), d.mayShareServer),
		r.findLast(d.getMappingScope(), d.mayShareServer),
	)
	if last != nil {
		return last, scopeLocation
	}
	if last = r.findLastOfPartner(d); last != nil {
		return last, scopePartner
	}
	isCandidate := func(sibling *delivery) bool { return r.mayContinueSibling(d, sibling, list) }
	return cmp.Or(
		r.findLast(
			d.getSeriesScope(),
			func(member *delivery) bool { return member.filter.IsRestricted() && isCandidate(member) },
		),
		r.findLast(d.getSeriesScope(), isCandidate),
		r.findLast(d.getSiblingScope(), isCandidate),
	), scopeChildren
}

// findLaterRestriction returns the partner's last delivery from a source that is related to that of c, if it is
// restricted, and c follows an older, unrestricted delivery.
func (r *Recipients) findLaterRestriction(c *recipient) *delivery {
	if c.previous == nil || c.previous.filter.IsRestricted() {
		return nil
	}
	isRelated := c.hasRelatedSource
	if c.previous.sourceURL == c.sourceURL { // A source that is delivered again is not a run of a series.
		isRelated = c.hasNestedSource
	}
	last := r.findLast(c.getPartnerScope(), isRelated)
	if last == nil || !last.filter.IsRestricted() || !last.getTime().After(c.previous.getTime()) {
		return nil
	}
	return last
}

func (r *Recipients) mayContinueSibling(d, sibling *delivery, list recipientList) bool {
	return d.mayShareServer(sibling) && r.isLastAtLocation(sibling) && !list.hasLocation(sibling)
}

// findLastOfPartner returns the partner's last delivery from the source of d, or else from that source's series. For a
// new source, every restriction that the partner still has counts, and one with the filter of d is preferred.
func (r *Recipients) findLastOfPartner(d *delivery) *delivery {
	isRestriction := func(other *delivery) bool {
		return other.filter.IsRestricted() && r.isLastAtLocation(other) &&
			r.findLast(other.getMappingScope(), other.mayShareServer) == other
	}
	for _, isMatch := range []func(*delivery) bool{
		d.hasSameSource,
		d.hasSameSourceSeries,
		func(other *delivery) bool { return other.filter.GetKey() == d.filter.GetKey() && isRestriction(other) },
		isRestriction,
		matchAnyDelivery,
	} {
		if last := r.findLast(d.getPartnerScope(), isMatch); last != nil {
			return last
		}
	}
	return nil
}

func (r *Recipients) isLastAtLocation(d *delivery) bool {
	return r.findLast(d.getLocationScope(), d.mayShareServer) == d
}

// checkFilter returns, with an error, the delivery whose filter c violates.
func (r *Recipients) checkFilter(c *recipient, list recipientList) (*delivery, error) {
	previous, partner := c.previous, c.location.Partner
	if !c.hasFilter {
		if last := r.findRestriction(c, list); last != nil {
			return last, selection.NewMissingFilterError(c.index)
		}
		return nil, nil
	}
	switch {
	case previous == nil || !previous.filter.IsRestricted() || previous.filter.GetKey() == c.filter.GetKey():
	case c.origin == scopeChildren && partner != "": // A new name is a new recipient.
	case c.origin == scopePartner:
		return previous, selection.NewMovedPartnerError(partner)
	case partner != "" && previous.location.Partner != "" && previous.location.Partner != partner:
		return previous, selection.NewRenamedPartnerError(previous.location.Partner, partner)
	case c.change.MayWiden() && (list.hasExchange(c) || r.hasAdoptedFilter(c, list)):
		return previous, selection.NewMovedFilterError(partner, c.index)
	}
	return nil, nil
}

// findRestriction returns a restricted delivery that c continues, or a later one to its partner, above it, below it or,
// if c is new, beside it.
func (r *Recipients) findRestriction(c *recipient, list recipientList) *delivery {
	if c.previous != nil && c.previous.filter.IsRestricted() {
		return c.previous
	}
	candidates := []*delivery{
		r.findLastOfPartner(c.delivery),
		r.findLast(c.getPartnerScope(), matchAnyDelivery),
		r.findLast(c.getDirectoryScope(scopeDescendants, c.url), func(nested *delivery) bool {
			return c.mayShareServer(nested) && r.isLastAtLocation(nested)
		}),
	}
	if c.origin == scopeChildren {
		candidates = append(candidates, r.findLast(c.getSiblingScope(), func(sibling *delivery) bool {
			return r.mayContinueSibling(c.delivery, sibling, list)
		}))
	}
	for _, ancestor := range c.listAncestors() {
		candidates = append(candidates, r.findLast(c.getDirectoryScope(scopeLocation, ancestor), c.mayShareServer))
	}
	for _, d := range candidates {
		if d != nil && d.filter.IsRestricted() && d.getTime().After(c.previous.getTime()) {
			return d
		}
	}
	return nil
}

// hasExchange reports whether c gains, without a confirmation, what another destination of l gives up.
func (l recipientList) hasExchange(c *recipient) bool {
	return slices.ContainsFunc(l, func(other *recipient) bool {
		return other.previous != nil && other.previous != c.previous && c.change.TakesShareFrom(other.change) &&
			!c.change.IsConfirmed(other.previous.filter)
	})
}

// hasAdoptedFilter reports whether c takes, without a confirmation, the last filter of a recipient that list lacks: any
// other partner, or a destination of the same source. It takes time linear in the number of recipients.
func (r *Recipients) hasAdoptedFilter(c *recipient, list recipientList) bool {
	isCandidate := false // Filters are fewer than recipients, and faster to visit.
	for _, filter := range r.filters {
		isCandidate = isCandidate || c.filter.HasSameRules(filter) || c.change.AdoptsFilter(filter)
	}
	if !isCandidate {
		return false
	}
	for s := range r.deliveries {
		if s.isWithdrawal || s.kind != scopePartner && s.kind != scopeMapping {
			continue
		}
		last := r.findLast(s, func(d *delivery) bool { return s.kind == scopePartner || d.location.Partner == "" })
		if r.takesFilterOf(c, last, list) ||
			s.kind == scopePartner && r.takesFilterOf(c, r.findLast(s, c.hasSameSource), list) {
			return true
		}
	}
	return false
}

// takesFilterOf is hasAdoptedFilter for the one delivery other, which may be nil.
func (r *Recipients) takesFilterOf(c *recipient, other *delivery, list recipientList) bool {
	if other == nil {
		return false
	}
	areNamed := c.location.Partner != "" && other.location.Partner != ""
	isRelated := areNamed || other.sourceURL == c.sourceURL || other.mapping.sourceURL == c.mapping.sourceURL
	// The removal of a destination from a command line shifts even the filter "+ **" to the next one.
	isShifted := cmp.Or(c.location.Partner, other.location.Partner) == "" && other.job == c.previous.job &&
		c.filter.GetKey() == other.filter.GetKey()
	return isRelated && (isShifted || c.change.AdoptsFilter(other.filter)) && !c.change.IsConfirmed(other.filter) &&
		!list.hasRecipient(other) && (c.origin != scopeChildren || other.getSiblingScope() != c.getSiblingScope()) &&
		!r.followsEdit(c, other)
}

// followsEdit reports whether the recipient of other still had the previous filter of c when c last had it, and has
// replaced it since by the filter of other. Then neither gains what the other had before.
func (r *Recipients) followsEdit(c *recipient, other *delivery) bool {
	s := other.getMappingScope()
	if other.location.Partner != "" {
		s = other.getPartnerScope()
	}
	newestFirst := []*delivery{other}
	for d := range r.iterateNewestFirst(s) {
		if d.getTime().Before(other.getTime()) && IsAdmitted(d.job.record) && d.hasSameSourceSeries(other) {
			newestFirst = append(newestFirst, d)
		}
	}
	index := slices.IndexFunc(newestFirst, func(d *delivery) bool { return !d.getTime().After(c.previous.getTime()) })
	if index < 0 || !newestFirst[index].filter.HasSameRules(c.previous.filter) {
		return false
	}
	change := selectLastChange(newestFirst, (*delivery).hasSameFilter)[1:]
	return len(change) > 0 && change[0].getTime().After(c.previous.getTime()) &&
		change[1].filter.HasSameRules(c.previous.filter)
}
