package report

import (
	"context"
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
)

// ListStatusCounts returns the number of objects with each status that a coordinator knows.
func ListStatusCounts(counts *hopcopyv1.ObjectCounts) map[Status]int64 {
	return map[Status]int64{
		StatusCopied: counts.GetCopied(), StatusReused: counts.GetReused(), StatusAdopted: counts.GetAdopted(),
		StatusUnchanged: counts.GetUnchanged(), StatusPending: counts.GetPending(), StatusFailed: counts.GetFailed(),
		StatusDeferred: counts.GetDeferred(), StatusRemovedAtSource: counts.GetRemovedAtSource(),
		StatusDeleted: counts.GetDeleted(), StatusExcluded: counts.GetExcluded(),
	}
}

// hasCounts is false for a listing of release b480bf6a or an earlier one, which says nothing of the job's other passes.
func hasCounts(job *hopcopyv1.Job) bool {
	return slices.ContainsFunc(job.GetDestinations(),
		func(progress *hopcopyv1.DestinationProgress) bool { return progress.GetCounts() != nil })
}

// omitUncounted drops the segments that follow those which the status of job counts. An interrupted listing has stored
// them, and no task has run them.
func omitUncounted(job *hopcopyv1.Job, segments pipeline.Stream[manifest.Segment]) pipeline.Stream[manifest.Segment] {
	if !hasCounts(job) {
		return segments
	}
	return func(ctx context.Context, emit func(manifest.Segment) error) error {
		objectCount, outcomeCount := job.GetObjectsTotal(), int64(0)
		for _, progress := range job.GetDestinations() {
			for _, count := range ListStatusCounts(progress.GetCounts()) {
				outcomeCount += count
			}
		}
		return segments(ctx, func(segment manifest.Segment) error {
			if objectCount <= 0 && outcomeCount <= 0 {
				return nil
			}
			for i := range segment.Entries {
				entry := &segment.Entries[i]
				if entry.Role == manifest.RoleRange {
					continue
				}
				if entry.IsListed() {
					objectCount--
				}
				for _, decided := range entry.Decisions {
					if decided.GetStatus() != "" {
						outcomeCount--
					}
				}
			}
			return emit(segment)
		})
	}
}
