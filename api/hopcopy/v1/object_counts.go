package hopcopyv1

import (
	"maps"
	"slices"
)

// maxKeptKeyCount bounds ObjectCounts.KeptExcludedKeys. The job's report has all of them.
const maxKeptKeyCount = 20

// AddCounts returns the sum of x and other, either of which may be nil.
func (x *ObjectCounts) AddCounts(other *ObjectCounts) *ObjectCounts {
	sum := &ObjectCounts{
		Copied:          x.GetCopied() + other.GetCopied(),
		Reused:          x.GetReused() + other.GetReused(),
		Adopted:         x.GetAdopted() + other.GetAdopted(),
		Unchanged:       x.GetUnchanged() + other.GetUnchanged(),
		Pending:         x.GetPending() + other.GetPending(),
		Failed:          x.GetFailed() + other.GetFailed(),
		Deferred:        x.GetDeferred() + other.GetDeferred(),
		RemovedAtSource: x.GetRemovedAtSource() + other.GetRemovedAtSource(),
		Deleted:         x.GetDeleted() + other.GetDeleted(),
		Replaced:        x.GetReplaced() + other.GetReplaced(),
		BytesCopied:     x.GetBytesCopied() + other.GetBytesCopied(),
		BytesReused:     x.GetBytesReused() + other.GetBytesReused(),
		BytesInPlace:    x.GetBytesInPlace() + other.GetBytesInPlace(),
		Kept:            maps.Clone(x.GetKept()),
		Excluded:        x.GetExcluded() + other.GetExcluded(),
		DeletedExcluded: x.GetDeletedExcluded() + other.GetDeletedExcluded(),
		KeptExcluded:    x.GetKeptExcluded() + other.GetKeptExcluded(),
	}
	keptKeys := slices.Concat(x.GetKeptExcludedKeys(), other.GetKeptExcludedKeys())
	sum.KeptExcludedKeys = keptKeys[:min(len(keptKeys), maxKeptKeyCount)]
	for reason, count := range other.GetKept() {
		sum.AddKept(reason, count)
	}
	return sum
}

// AddKept adds count to the element of Kept for reason.
func (x *ObjectCounts) AddKept(reason string, count int64) {
	if x.Kept == nil {
		x.Kept = map[string]int64{}
	}
	x.Kept[reason] += count
}

// AddKeptExcluded counts an excluded key whose copy has to stay for cause.
func (x *ObjectCounts) AddKeptExcluded(key, cause string) {
	if x.KeptExcluded++; len(x.KeptExcludedKeys) < maxKeptKeyCount {
		x.KeptExcludedKeys = append(x.KeptExcludedKeys, &ObjectFailure{Key: []byte(key), Cause: cause})
	}
}

// ApplyResults returns x after the keys that results counts have got their outcome. Until then they were pending,
// removed at the source or excluded. The number of keys therefore stays that of the listing.
func (x *ObjectCounts) ApplyResults(results *ObjectCounts) *ObjectCounts {
	sum := x.AddCounts(results)
	sum.Pending -= results.CountVerified() + results.GetPending() + results.GetFailed() + results.GetDeferred()
	sum.RemovedAtSource -= results.GetRemovedAtSource() + results.GetDeleted() - results.GetDeletedExcluded()
	sum.Excluded -= results.GetDeletedExcluded()
	return sum
}

// CountVerified returns the number of objects that have a receipt.
func (x *ObjectCounts) CountVerified() int64 {
	return x.GetCopied() + x.GetReused() + x.GetAdopted() + x.GetUnchanged()
}
