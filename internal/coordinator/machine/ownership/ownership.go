// Package ownership decides which of a cluster's jobs may write to a destination.
package ownership

import (
	"fmt"
	"iter"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// Registry answers from the records of all jobs, which it does not modify.
type Registry struct {
	// Records is in submit order.
	Records iter.Seq[*wire.JobRecord]
	// ChecksStoreIdentity is set if equal URLs may name different stores, which gateways then tell apart.
	ChecksStoreIdentity bool
	// EarlierEnds continues Records backward with the jobs that it lacks.
	EarlierEnds []JobEnd
	// ListRecords returns Records and, in submit order with them, the other jobs that share a history key with spec.
	ListRecords func(spec *hopcopyv1.JobSpec) []*wire.JobRecord
	// MayHaveClaimed is false for a job of Records that has written nothing to its destinations, such as a queued one.
	MayHaveClaimed func(jobID string) bool
}

// An overlap is a destination of an unfinished job that is nested with one of another job.
type overlap struct {
	owner *wire.JobRecord
	url   string
	// prefix is the other destination as a subdirectory of url, or empty if it is none.
	prefix string
}

func mayOwnDestinations(job *hopcopyv1.Job) bool { return !job.Spec.DryRun && job.State.IsUnfinished() }

func hasWholeRoot(spec *hopcopyv1.JobSpec) bool {
	return selection.GetDirectories(spec.GetSelection()).IsWholeRoot()
}

// mayBeSeparateStores reports whether two jobs may run although their destinations have nested URLs.
// If equal URLs do name one store, its owner record stops the second job.
func (r Registry) mayBeSeparateStores(a, b *hopcopyv1.Location) bool {
	return r.ChecksStoreIdentity && identity.CanDiffer(a, b) ||
		identity.HaveDifferentEndpoints(a, b) && (a.Region != b.Region || storeurl.IsSameLocation(a.Url, b.Url))
}

// listOverlaps returns the destinations of unfinished jobs that exclude those of spec.
func (r Registry) listOverlaps(spec *hopcopyv1.JobSpec) (overlaps []overlap) {
	for record := range r.Records {
		if mayOwnDestinations(record.Job) && hasWholeRoot(record.Job.Spec) && hasWholeRoot(spec) {
			overlaps = append(overlaps, r.listJobOverlaps(record, spec, relationExclusive)...)
		}
	}
	return overlaps
}

// listJobOverlaps returns the destinations of record that have the relation expected with one of spec.
func (r Registry) listJobOverlaps(
	record *wire.JobRecord,
	spec *hopcopyv1.JobSpec,
	expected relation,
) (overlaps []overlap) {
	for _, owned := range record.Job.Spec.Destinations {
		for _, other := range spec.Destinations {
			if identity.HaveNestedURLs(owned, other) && !r.mayBeSeparateStores(owned, other) &&
				findRelation(target{record.Job.Spec, owned}, target{spec, other}) == expected {
				found := overlap{owner: record, url: owned.Url}
				if prefix, isInside := storeurl.CutLocation(owned.Url, other.Url); isInside {
					found.prefix = prefix
				}
				overlaps = append(overlaps, found)
			}
		}
	}
	return overlaps
}

// CheckDestinations admits a destination of relationExclusive only if it is a subdirectory, and that job's
// listing is sealed. The new job's source gateway checks that this listing has no key there.
func (r Registry) CheckDestinations(spec *hopcopyv1.JobSpec) error {
	overlaps := r.listOverlaps(spec)
	for _, found := range overlaps {
		switch {
		case spec.DryRun:
		case found.prefix == "":
			return fmt.Errorf("unfinished job %s writes to %q; resume or cancel it first", found.owner.Job.Id, found.url)
		case !found.owner.IsListingSealed:
			return fmt.Errorf("unfinished job %s writes to %q, and can delegate a subdirectory only after its listing",
				found.owner.Job.Id, found.url)
		}
	}
	return checkEnclosingSize(overlaps)
}
