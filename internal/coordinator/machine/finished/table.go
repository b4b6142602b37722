// Package finished holds the jobs that have left the state machine, in compressed batches. It does no I/O.
// See journal/finished-jobs.md.
package finished

import (
	"cmp"
	"slices"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/ownership"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A Table holds batches in the order of their numbers. Neither it nor they are ever modified, so readers may share it.
type Table []*wire.FinishedBatch

// PutBatch returns a table in which batch replaces any with its number. An empty batch only removes that one.
func (t Table) PutBatch(batch *wire.FinishedBatch) Table {
	index, exists := slices.BinarySearchFunc(t, batch.Number, func(other *wire.FinishedBatch, number uint64) int {
		return cmp.Compare(other.Number, number)
	})
	later := t[index:]
	if exists {
		later = later[1:]
	}
	if len(batch.IdHashes) == 0 {
		return slices.Concat(t[:index], later)
	}
	return slices.Concat(t[:index], Table{batch}, later)
}

// ChooseNumber returns the number of the next batch.
func (t Table) ChooseNumber() uint64 {
	if len(t) == 0 {
		return 1
	}
	return t[len(t)-1].Number + 1
}

func containsHash(hashes []uint64, hash uint64) bool {
	_, exists := slices.BinarySearch(hashes, hash)
	return exists
}

// FindBatch returns the batch that has the hash of jobID, or nil.
func (t Table) FindBatch(jobID string) *wire.FinishedBatch {
	hash := HashKey(jobID)
	for _, batch := range slices.Backward(t) {
		if containsHash(batch.IdHashes, hash) {
			return batch
		}
	}
	return nil
}

// FindJob returns the summary of a job, or nil.
func (t Table) FindJob(jobID string) *wire.JobRecord {
	if batch := t.FindBatch(jobID); batch != nil {
		for _, summary := range ListSummaries(batch) {
			if summary.Job.Id == jobID {
				return summary
			}
		}
	}
	return nil
}

// HasKey reports whether a job has the hash of key.
func (t Table) HasKey(key string) bool {
	hash := HashKey(key)
	return slices.ContainsFunc(t, func(batch *wire.FinishedBatch) bool { return containsHash(batch.KeyHashes, hash) })
}

// findByKey returns the summary of a job with key for which isMatch holds, or nil.
func (t Table) findByKey(key string, isMatch func(*wire.JobRecord) bool) *wire.JobRecord {
	hash := HashKey(key)
	for _, batch := range slices.Backward(t) {
		if containsHash(batch.KeyHashes, hash) {
			summaries := ListSummaries(batch)
			if index := slices.IndexFunc(summaries, isMatch); index >= 0 {
				return summaries[index]
			}
		}
	}
	return nil
}

// FindRequest returns the summary of the job that has recorded requestID, or nil.
func (t Table) FindRequest(requestID string) *wire.JobRecord {
	return t.findByKey(formatRequestKey(requestID), func(summary *wire.JobRecord) bool {
		return slices.Contains(summary.RequestIds, requestID)
	})
}

// IsListInUse reports whether a job other than excludedJobID still needs the list in directory.
func (t Table) IsListInUse(directory, excludedJobID string) bool {
	return t.findByKey(directory, func(summary *wire.JobRecord) bool {
		return summary.Job.Id != excludedJobID && !summary.Job.IsArchived &&
			slices.Contains(ListDirectories(summary.Job.Spec), directory)
	}) != nil
}

// ListPredecessors returns summaries that include, for each history key of spec, the last done job and all later ones.
func (t Table) ListPredecessors(spec *hopcopyv1.JobSpec) (predecessors []*wire.JobRecord) {
	keys := ownership.ListHistoryKeys(spec)
	hashes := make([]uint64, len(keys))
	for index, key := range keys {
		hashes[index] = HashKey(key)
	}
	lastDoneUnixNanos := make([]int64, len(keys))
	for _, batch := range slices.Backward(t) {
		isNeeded := false
		for index, hash := range hashes {
			isNeeded = isNeeded || batch.LastSubmitUnixNanos >= lastDoneUnixNanos[index] && containsHash(batch.KeyHashes, hash)
		}
		if !isNeeded {
			continue
		}
		for _, summary := range ListSummaries(batch) {
			isPredecessor := false
			for _, key := range ownership.ListHistoryKeys(summary.Job.Spec) {
				index := slices.Index(keys, key)
				isPredecessor = isPredecessor || index >= 0
				if index >= 0 && summary.Job.State == hopcopyv1.JobState_JOB_STATE_DONE && !summary.Job.Spec.DryRun {
					lastDoneUnixNanos[index] = max(lastDoneUnixNanos[index], summary.Job.SubmitTime.AsTime().UnixNano())
				}
			}
			if isPredecessor {
				predecessors = append(predecessors, summary)
			}
		}
	}
	return predecessors
}

// IterateRecipientSummaries yields at least the summaries on which ownership.NewRecipients depends.
func (t Table) IterateRecipientSummaries(yield func(*wire.JobRecord) bool) {
	for _, batch := range t {
		compressed := batch.RecipientSummaries
		if len(compressed) == 0 {
			compressed = batch.Summaries
		}
		for _, summary := range decodeSummaries(batch, compressed) {
			if !yield(summary) {
				return
			}
		}
	}
}

// ListLatestEnds returns the IDs and end times of at least minCount jobs that are no dry runs, newest batch first, or of
// all. No other job ended after otherEnd.
func (t Table) ListLatestEnds(minCount int) (ends []ownership.JobEnd, otherEnd time.Time) {
	var otherEndUnixNanos int64
	for _, batch := range slices.Backward(t) {
		if len(ends) >= minCount {
			otherEndUnixNanos = max(otherEndUnixNanos, batch.LastEndUnixNanos)
			continue
		}
		for _, summary := range slices.Backward(ListSummaries(batch)) {
			if !summary.Job.Spec.DryRun {
				ends = append(ends, ownership.JobEnd{ID: summary.Job.Id, EndUnixNanos: summary.EndUnixNanos})
			}
		}
	}
	return ends, time.Unix(0, otherEndUnixNanos)
}

// SumCommitments returns what the jobs count against the budget of each month.
func (t Table) SumCommitments() map[string]units.Money {
	sums := map[string]units.Money{}
	for _, batch := range t {
		for month, amount := range batch.MonthlyCommitments {
			sums[month] += units.Money(amount)
		}
	}
	return sums
}

// SumSpend returns the settled spend of month.
func (t Table) SumSpend(month string) (total units.Money) {
	for _, batch := range t {
		total += units.Money(batch.MonthlySpend[month])
	}
	return total
}
