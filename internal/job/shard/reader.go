package shard

import (
	"context"
	"errors"
	"fmt"
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
)

const readConcurrency = 8

// A Reader reads the passes of one job, using only the work store.
type Reader struct {
	Work  store.Metadata
	JobID string
	// Decode is manifest.DecodeSegment, or a function that also reads the segments of earlier releases.
	Decode func(content []byte) (manifest.Segment, error)
	// Uncounted is Job.uncounted_segments. The streams omit them.
	Uncounted []*hopcopyv1.SegmentRange
	// Destinations is Job.destinations. The streams omit the failures of their interrupted segments.
	Destinations []*hopcopyv1.DestinationProgress
	// Spec gives the partners' names to the causes of failures. It may be nil.
	Spec *hopcopyv1.JobSpec
}

// StreamPass streams the segments of a pass in index order, with the failures of their tasks.
// A gap in the indexes is manifest.ErrSegmentLost. The caller detects missing final segments by the job's totals.
func (r Reader) StreamPass(pass uint32) pipeline.Stream[manifest.Segment] {
	return r.streamSegments(pass, false)
}

// StreamUntilGap is StreamPass for a listing that may have been interrupted. A listing writes its segments
// concurrently, so a gap may follow the committed ones of each shard.
func (r Reader) StreamUntilGap(pass uint32) pipeline.Stream[manifest.Segment] {
	return r.streamSegments(pass, true)
}

// FindNewestPass returns the highest pass up to maxPass that has a file, or zero.
// A loss of coordinator state skips pass numbers.
func FindNewestPass(ctx context.Context, work store.Metadata, jobID string, maxPass uint32) (uint32, error) {
	for pass := maxPass; pass > 0; pass-- {
		for _, err := range work.ListMetadata(ctx, manifest.FormatPassDirectory(jobID, pass)) {
			if err != nil {
				return 0, fmt.Errorf("list pass %d of job %s in the work store: %w", pass, jobID, err)
			}
			return pass, nil
		}
	}
	return 0, nil
}

func (r Reader) listSegments(ctx context.Context, pass uint32) ([]indexedFiles, error) {
	return listFiles(ctx, r.Work, manifest.FormatPassDirectory(r.JobID, pass), manifest.SegmentSuffix)
}

func (r Reader) streamSegments(pass uint32, endsAtGap bool) pipeline.Stream[manifest.Segment] {
	return func(ctx context.Context, emit func(manifest.Segment) error) error {
		files, err := r.listSegments(ctx, pass)
		if err != nil && (!endsAtGap || !errors.Is(err, manifest.ErrSegmentLost)) {
			return err
		}
		files = slices.DeleteFunc(files, func(file indexedFiles) bool { return file.followsGap || r.isUncounted(file) })
		return r.streamFiles(files, func(err error) error { return err })(ctx, emit)
	}
}

func (r Reader) isUncounted(file indexedFiles) bool {
	return slices.ContainsFunc(r.Uncounted, func(uncounted *hopcopyv1.SegmentRange) bool {
		return file.index >= uncounted.First && (uncounted.Limit == 0 || file.index < uncounted.Limit) &&
			(!uncounted.HasOnlyMergedSegments || isMerged(file.index))
	})
}

// streamFiles passes the error of each unreadable file to handleError, and omits only that file if the result is nil.
func (r Reader) streamFiles(files []indexedFiles, handleError func(error) error) pipeline.Stream[manifest.Segment] {
	return pipeline.Map(pipeline.StreamSlice(files), readConcurrency, func(ctx context.Context, file indexedFiles,
	) (manifest.Segment, error) {
		segment, err := manifest.ReadFile(ctx, r.Work, file.name, file.digest, r.Decode)
		if err != nil {
			return manifest.Segment{}, handleError(err)
		}
		for _, name := range file.failureNames {
			failures, err := manifest.ReadFile(ctx, r.Work, name, nil, r.Decode)
			if err == nil {
				r.mergeFailures(segment.Entries, failures.Entries, r.getInterruptedMask(file.index))
			} else if err = handleError(err); err != nil {
				return manifest.Segment{}, err
			}
		}
		return segment, nil
	})
}

// getInterruptedMask returns the destinations at which the job has ended without a result of the segment.
func (r Reader) getInterruptedMask(segmentIndex uint64) (mask uint32) {
	for index, progress := range r.Destinations {
		if _, isInterrupted := slices.BinarySearch(progress.GetInterruptedSegments(), segmentIndex); isInterrupted {
			mask |= 1 << index
		}
	}
	return mask
}

// mergeFailures fails the work of entries where failed says so, except in ignoredMask. Both are in key order.
func (r Reader) mergeFailures(entries, failed []manifest.Entry, ignoredMask uint32) {
	for i := 0; i < len(entries) && len(failed) > 0; i++ {
		if entry := &entries[i]; entry.Key == failed[0].Key && entry.Role != manifest.RoleAbsent {
			mask := failed[0].GetMask(decision.Fail) & entry.SelectMask(decision.Working) &^ ignoredMask
			for index := range bitmask.IterateIndexes(mask) {
				cause := failed[0].Decisions[index].DescribeFailure(r.Spec, index)
				entry.FailDestinations(1<<index, decision.TransferFailure, cause)
			}
			failed = failed[1:]
		}
	}
}
