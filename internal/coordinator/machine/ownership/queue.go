package ownership

import (
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A relation is how two jobs use destinations with nested URLs.
type relation uint8

const (
	// relationDisjoint means that no key is in the range of both, so they run at the same time.
	relationDisjoint relation = iota
	// relationOrdered means that the later job waits for the end of the earlier one.
	relationOrdered
	// relationExclusive means that the later job is refused, unless it has a subdirectory that the earlier one delegates.
	// It is that of two jobs for the same whole root, where the first is usually an interrupted attempt at the second.
	relationExclusive
)

// A target is one destination of a job.
type target struct {
	spec     *hopcopyv1.JobSpec
	location *hopcopyv1.Location
}

// findRelation requires that the URL of one target equals or contains that of the other.
func findRelation(outer, inner target) relation {
	prefix, isInside := storeurl.CutLocation(outer.location.Url, inner.location.Url)
	if !isInside {
		return findRelation(inner, outer)
	}
	outerRange, innerRange := selection.GetDirectories(outer.spec.Selection), selection.GetDirectories(
		inner.spec.Selection,
	)
	isWholeRoot := outerRange.IsWholeRoot() && innerRange.IsWholeRoot()
	if prefix != "" {
		innerRange = selection.Directories{prefix} // The records in a subdirectory reserve all of it.
	}
	switch {
	case prefix != "" && isPartOfCopy(outer, inner): // The marker of outer covers it, whichever keys outer selects.
		return relationOrdered
	case !outerRange.Overlaps(innerRange):
		return relationDisjoint
	case !isWholeRoot:
		return relationOrdered
	}
	return relationExclusive
}

// isPartOfCopy reports whether inner copies a subdirectory of the source of outer to the same subdirectory.
func isPartOfCopy(outer, inner target) bool {
	outerMapping := mapping{outer.spec.Source.GetUrl(), outer.location.Url}
	return outerMapping.containsCopy(inner.spec.Source.GetUrl(), inner.location.Url)
}

// A Wait is the position of one job among those with which it shares keys. They run in submit order, so it needs no
// stored state. The zero value has not looked at them yet.
type Wait struct {
	owner     *wire.JobRecord
	hasLooked bool
}

// FindOwner returns an earlier unfinished job whose range overlaps that of job, or nil. It takes constant time, except
// in its first call and when that job has ended.
func (w *Wait) FindOwner(r Registry, job *hopcopyv1.Job) *hopcopyv1.Job {
	if !w.hasLooked || w.owner != nil && !holdsRange(w.owner) {
		w.owner, w.hasLooked = r.findLastPredecessor(job), true
	}
	return w.owner.GetJob()
}

// holdsRange is also true for an ended job that a loss of the coordinators' state would start again.
func holdsRange(record *wire.JobRecord) bool {
	return mayOwnDestinations(record.Job) || !record.Job.Spec.DryRun && record.StateBeforeStop.IsUnfinished()
}

func (r Registry) findLastPredecessor(job *hopcopyv1.Job) (last *wire.JobRecord) {
	hasSeparateURLs := !hasNestedDestinations(job.Spec)
	for record := range r.Records {
		if record.Job.Id == job.Id || job.Spec.DryRun {
			break
		}
		if hasSeparateURLs && areSiblings(record.Job.Spec, job.Spec) {
			continue
		}
		if holdsRange(record) && len(r.listJobOverlaps(record, job.Spec, relationOrdered)) > 0 {
			last = record
		}
	}
	return last
}

// areSiblings reports whether two jobs have disjoint directories of the same destination URLs, as those of a watch do.
// It parses no URL, because a new leader compares each pair of a long queue.
func areSiblings(a, b *hopcopyv1.JobSpec) bool {
	return slices.EqualFunc(
		a.Destinations,
		b.Destinations,
		func(x, y *hopcopyv1.Location) bool { return x.Url == y.Url },
	) &&
		!selection.GetDirectories(a.Selection).Overlaps(selection.GetDirectories(b.Selection))
}

// hasNestedDestinations reports whether the URL of one destination lies strictly inside that of another.
func hasNestedDestinations(spec *hopcopyv1.JobSpec) bool {
	for _, outer := range spec.Destinations {
		for _, inner := range spec.Destinations {
			if prefix, isInside := storeurl.CutLocation(outer.Url, inner.Url); isInside && prefix != "" {
				return true
			}
		}
	}
	return false
}
