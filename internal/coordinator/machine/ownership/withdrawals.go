package ownership

import (
	"cmp"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// deletesExcluded tells a withdrawal from a job that only resends withdrawn keys.
func (d *delivery) deletesExcluded() bool { return d.withdrawalSpec.GetSelection().GetDeleteExcluded() }

// A withdrawalCheck compares one destination of a job with the withdrawals that concern it.
type withdrawalCheck struct {
	*Recipients
	spec        *hopcopyv1.JobSpec
	destination *delivery
	list        recipientList
	// Only the withdrawals after since count, and with requiresAdmission only those that are admitted or have waited.
	since             time.Time
	requiresAdmission bool
}

// CheckWithdrawals returns a selection.MistakeError if the new job with spec could send withdrawn keys. A destination's
// own record supersedes all earlier ones, because its job has passed or overridden them.
func (r *Recipients) CheckWithdrawals(spec *hopcopyv1.JobSpec) error {
	for _, check := range r.listWithdrawalChecks(spec) {
		d := check.destination
		if spec.Destinations[d.index].GetResendsWithdrawn() {
			continue
		}
		if own := r.findLast(d.getLocationScope().selectWithdrawals(), d.mayShareServer); own != nil {
			if err := check.checkRules(own); err != nil {
				return err
			}
			check.since = own.getTime()
		}
		if err := check.checkRelatedScopes(); err != nil {
			return err
		}
	}
	return nil
}

// CheckLaterWithdrawals is CheckWithdrawals for an unfinished job and the withdrawals that have followed it. With
// requiresAdmission, it ignores those whose listing may yet reject their rules, except after RecordWait.
func (r *Recipients) CheckLaterWithdrawals(job *hopcopyv1.Job, requiresAdmission bool) error {
	if !r.lastWithdrawalTime.After(job.SubmitTime.AsTime()) {
		return nil
	}
	for _, check := range r.listWithdrawalChecks(job.Spec) {
		check.since, check.requiresAdmission = job.SubmitTime.AsTime(), requiresAdmission
		d := check.destination
		if err := cmp.Or(check.checkScope(d.getLocationScope(), d.mayShareServer), check.checkRelatedScopes()); err != nil {
			return err
		}
	}
	return nil
}

func (r *Recipients) listWithdrawalChecks(spec *hopcopyv1.JobSpec) (checks []withdrawalCheck) {
	list := describeRecipients(spec)
	for _, c := range list {
		if _, isOmitted := spec.OmittedDestinations[uint32(c.index)]; !isOmitted {
			d := *c.delivery
			d.index = len(checks)
			checks = append(checks, withdrawalCheck{Recipients: r, spec: spec, destination: &d, list: list})
		}
	}
	return checks
}

// checkRelatedScopes applies the withdrawals above and below the destination, and those of its partner, its mapping, its
// series and its siblings. The last three do not relate two partners with different names.
func (c withdrawalCheck) checkRelatedScopes() error {
	d := c.destination
	mayShareRecipient := func(other *delivery) bool {
		partner, otherPartner := d.location.Partner, other.location.Partner
		return (partner == "" || otherPartner == "" || partner == otherPartner) && d.mayShareServer(other)
	}
	// A sibling that had a delivery before the withdrawal, or that shares a job with its root, is another recipient.
	isFollowedSibling := func(sibling *delivery) bool {
		return !c.precedesWithdrawal(sibling) && mayShareRecipient(sibling) && !c.list.hasLocation(sibling)
	}
	err := cmp.Or(
		c.checkScope(d.getPartnerScope(), matchAnyDelivery),
		c.checkScope(d.getMappingScope(), mayShareRecipient),
		c.checkScope(d.getSeriesScope(), isFollowedSibling),
	)
	// So is another series, if that of d has a withdrawal of its own.
	isOwnWithdrawal := func(member *delivery) bool { return member.deletesExcluded() && mayShareRecipient(member) }
	if c.findLast(d.getSeriesScope().selectWithdrawals(), isOwnWithdrawal) == nil {
		err = cmp.Or(err, c.checkScope(d.getSiblingScope(), isFollowedSibling))
	}
	for _, ancestor := range d.listAncestors() {
		err = cmp.Or(err, c.checkScope(d.getDirectoryScope(scopeLocation, ancestor), d.mayShareServer))
	}
	for nested := range c.iterateNewestFirst(d.getDirectoryScope(scopeDescendants, d.url).selectWithdrawals()) {
		if err != nil || !nested.getTime().After(c.since) {
			break
		}
		err = c.checkScope(nested.getLocationScope(), d.mayShareServer)
	}
	return err
}

// precedesWithdrawal reports whether the first job to the destination's location was not later than that of d.
func (c withdrawalCheck) precedesWithdrawal(d *delivery) bool {
	last := c.findLast(c.destination.getLocationScope(), c.destination.mayShareServer)
	return last != nil && !last.firstTime.After(d.getTime())
}

// checkScope applies the last withdrawal of s for which isMatch holds, and the last such one from a related source, which
// no job from another source can therefore hide.
func (c withdrawalCheck) checkScope(s scope, isMatch func(*delivery) bool) error {
	return cmp.Or(c.checkLastWithdrawal(s, isMatch), c.checkLastWithdrawal(s, func(d *delivery) bool {
		return c.destination.hasRelatedSource(d) && isMatch(d)
	}))
}

// checkLastWithdrawal applies the last withdrawal of s for which isMatch holds. The rules of the last job that has since
// resent withdrawn keys are accepted too.
func (c withdrawalCheck) checkLastWithdrawal(s scope, isMatch func(*delivery) bool) error {
	var resend *delivery
	for d := range c.iterateNewestFirst(s.selectWithdrawals()) {
		switch {
		case !d.getTime().After(c.since):
			return nil
		case c.requiresAdmission && !IsAdmitted(d.job.record) && !d.job.hasWaited || !isMatch(d):
		case !d.deletesExcluded():
			resend = cmp.Or(resend, d)
		case resend != nil && c.checkRules(resend) == nil:
			return nil
		default:
			return c.checkRules(d)
		}
	}
	return nil
}

// isSeparateCopy reports whether the destination, which is disjoint from that of d, receives other data than the --include
// and --exclude globs of d were written for. In doubt it is false, as for a new destination of the same partner or mapping.
func (c withdrawalCheck) isSeparateCopy(d *delivery) bool {
	own := c.destination
	switch {
	case own.hasNestedSource(d):
		return false
	case own.hasSameSourceSeries(d): // Numbered mirrors differ from earlier weeks only by their own withdrawals.
		return c.findLast(own.getLocationScope().selectWithdrawals(), func(mirror *delivery) bool {
			return mirror.getTime().Before(d.getTime()) && IsAdmitted(mirror.job.record) && own.mayShareServer(mirror)
		}) != nil
	}
	isSamePartner := own.location.Partner != "" && own.location.Partner == d.location.Partner
	return c.precedesWithdrawal(d) ||
		!isSamePartner && own.getMappingScope() != d.getMappingScope() && own.getSeriesScope() != d.getSeriesScope()
}

// checkRules takes two roots of which neither contains the other for the same directory in different weeks.
func (c withdrawalCheck) checkRules(d *delivery) error {
	url, otherURL := c.destination.location.Url, d.location.Url
	rootPrefix, isNested := storeurl.CutLocation(otherURL, url)
	if !isNested {
		rootPrefix, isNested = storeurl.CutLocation(url, otherURL)
	}
	if !isNested {
		rootPrefix = ""
	}
	withdrawal := selection.NewWithdrawal(d.job.id, d.getTime(), d.withdrawalSpec, d.index)
	if !isNested && c.isSeparateCopy(d) {
		withdrawal.JobRules = nil // The destination's filter describes the recipient, and still binds.
	}
	return withdrawal.CheckRules(c.spec, c.destination.index, rootPrefix)
}
