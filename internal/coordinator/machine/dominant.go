package machine

import (
	"cmp"
	"slices"
)

// A bucket may take as long to complete an upload as to receive it. Objects that hold at least 1/maxDominantCount of
// a job are therefore sent first, so that their completions overlap the other transfers. See journal/bucket-stores.md.
const maxDominantCount = 16

// trackLargeObject keeps completion in largestCompletions if its object is among the largest.
func (q *segmentQueue) trackLargeObject(completion *segment) {
	index, _ := slices.BinarySearchFunc(q.largestCompletions, completion, func(a, b *segment) int {
		return cmp.Compare(b.record.Segment.Listed.GetBytes(), a.record.Segment.Listed.GetBytes())
	})
	largest := slices.Insert(q.largestCompletions, index, completion)
	q.largestCompletions = largest[:min(len(largest), maxDominantCount)]
}

// findDominantSegment returns a ready range or completion of the largest dominant object that has one, or nil.
func (j *job) findDominantSegment() *segment {
	if !j.hasBucketDestination() {
		return nil
	}
	q, neededBytes := j.segments, int64(0)
	for _, totals := range j.progress.Pass.Destinations {
		neededBytes = max(neededBytes, totals.Needed.Bytes)
	}
	for _, completion := range q.largestCompletions {
		listed := completion.record.Segment
		if listed.Listed.GetBytes() < neededBytes/maxDominantCount {
			break
		}
		if index, err := q.ready.sparse.Select(q.ready.sparse.Rank(listed.Index) - 1); err == nil && listed.Index-index <= uint64(listed.DependencyCount) {
			return q.byIndex[index]
		}
	}
	return nil
}
