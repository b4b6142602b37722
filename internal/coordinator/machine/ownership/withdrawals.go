package ownership

import (
	"iter"
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A RelatedWithdrawal is a job's withdrawal at, above or below a destination.
type RelatedWithdrawal struct {
	job              *hopcopyv1.Job
	destinationIndex int
	// RootPrefix is the path from the upper of the two roots to the lower one, or "" if they are equal.
	RootPrefix string
}

// ListRelatedWithdrawals returns those of the job of record for destination.
func ListRelatedWithdrawals(record *wire.JobRecord, destination *hopcopyv1.Location) (related []RelatedWithdrawal) {
	spec := record.GetJob().GetSpec()
	for index, other := range spec.GetDestinations() {
		if !selection.RecordsWithdrawal(spec, index) || !mayDeliver(record) ||
			other.GetRegion() != destination.GetRegion() || identity.HaveDifferentEndpoints(destination, other) {
			continue
		}
		prefix, isNested := storeurl.CutLocation(other.GetUrl(), destination.GetUrl())
		if !isNested {
			prefix, isNested = storeurl.CutLocation(destination.GetUrl(), other.GetUrl())
		}
		if isNested {
			related = append(related, RelatedWithdrawal{record.GetJob(), index, prefix})
		}
	}
	return related
}

// CheckWithdrawals returns a selection.MistakeError if spec could send keys that were withdrawn from a destination. It
// applies the last withdrawal at that root, and the last one of each root above or below it, if that is newer. records
// are in submit order. Unlike the destination's own record, they depend on nothing that the partner can delete.
func CheckWithdrawals(spec *hopcopyv1.JobSpec, records iter.Seq[*wire.JobRecord]) error {
	for index, destination := range spec.GetDestinations() {
		var applicable []RelatedWithdrawal
		for record := range records {
			for _, next := range ListRelatedWithdrawals(record, destination) {
				applicable = append(slices.DeleteFunc(applicable, func(earlier RelatedWithdrawal) bool {
					return next.RootPrefix == "" || storeurl.IsSameLocation(earlier.getURL(), next.getURL())
				}), next)
			}
		}
		for _, w := range applicable {
			withdrawal := selection.NewWithdrawal(
				w.job.GetId(),
				w.job.GetSubmitTime().AsTime(),
				w.job.GetSpec(),
				w.destinationIndex,
			)
			if err := withdrawal.CheckJob(spec, index, w.RootPrefix); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w RelatedWithdrawal) getURL() string {
	return w.job.GetSpec().GetDestinations()[w.destinationIndex].GetUrl()
}

// ListWithdrawalKeys returns the keys under which the withdrawals of spec are indexed.
func ListWithdrawalKeys(spec *hopcopyv1.JobSpec) (keys []string) {
	for index, destination := range spec.GetDestinations() {
		if selection.RecordsWithdrawal(spec, index) {
			keys = append(keys, formatWithdrawalKey("at", destination.GetUrl()))
			for _, ancestor := range storeurl.ListAncestors(destination.GetUrl()) {
				keys = append(keys, formatWithdrawalKey("below", ancestor))
			}
		}
	}
	return keys
}

// ListWithdrawalLookupKeys returns keys, of which ListWithdrawalKeys has one for each job with a RelatedWithdrawal.
func ListWithdrawalLookupKeys(destination *hopcopyv1.Location) []string {
	keys := []string{formatWithdrawalKey("at", destination.GetUrl()), formatWithdrawalKey("below", destination.GetUrl())}
	for _, ancestor := range storeurl.ListAncestors(destination.GetUrl()) {
		keys = append(keys, formatWithdrawalKey("at", ancestor))
	}
	return keys
}

func formatWithdrawalKey(relation, url string) string {
	return "withdrawal " + relation + " " + storeurl.NormalizeLocation(url)
}
