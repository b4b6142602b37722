package manifest

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"path"
	"strconv"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	attemptSize     = 8
	readConcurrency = 8
)

// segmentFiles locates the files of one segment index.
type segmentFiles struct {
	index  uint64
	digest []byte
	// failureNames has one file for each set of destinations that the segment was assigned for.
	failureNames []string
}

// A Reader reads the passes of one job, using only the work store.
type Reader struct {
	Work  store.Metadata
	JobID string
	// Decode is DecodeSegment, or a function that also reads the segments of earlier releases.
	Decode func(content []byte) (Segment, error)
}

// StreamPass streams the segments of a pass in index order, with the failures of their tasks.
// A gap in the indexes is ErrSegmentLost. The caller detects missing final segments by the job's totals.
func (r Reader) StreamPass(pass uint32) pipeline.Stream[Segment] {
	return r.streamSegments(pass, false)
}

// StreamUntilGap is StreamPass for a listing that may have been interrupted. A listing writes its segments
// concurrently, so a gap may follow the committed ones.
func (r Reader) StreamUntilGap(pass uint32) pipeline.Stream[Segment] {
	return r.streamSegments(pass, true)
}

// FindNewestPass returns the highest pass up to maxPass that has a file, or zero.
// A loss of coordinator state skips pass numbers.
func FindNewestPass(ctx context.Context, work store.Metadata, jobID string, maxPass uint32) (uint32, error) {
	for pass := maxPass; pass > 0; pass-- {
		for _, err := range work.ListMetadata(ctx, FormatPassDirectory(jobID, pass)) {
			if err != nil {
				return 0, fmt.Errorf("list pass %d of job %s in the work store: %w", pass, jobID, err)
			}
			return pass, nil
		}
	}
	return 0, nil
}

func (r Reader) streamSegments(pass uint32, endsAtGap bool) pipeline.Stream[Segment] {
	list := func(ctx context.Context, emit func(segmentFiles) error) error {
		files, err := listSegmentFiles(ctx, r.Work, FormatPassDirectory(r.JobID, pass))
		if err != nil && (!endsAtGap || !errors.Is(err, ErrSegmentLost)) {
			return err
		}
		return pipeline.StreamSlice(files)(ctx, emit)
	}
	return pipeline.Map(list, readConcurrency, func(ctx context.Context, files segmentFiles) (Segment, error) {
		segment, err := r.readSegment(ctx, pass, files.index, files.digest)
		for i := 0; i < len(files.failureNames) && err == nil; i++ {
			var failures Segment
			failures, _, err = r.readFile(ctx, files.failureNames[i])
			mergeFailures(segment.Entries, failures.Entries)
		}
		return segment, err
	})
}

// listSegmentFiles selects the committed file of each index. A resumed listing starts at the committed checkpoint,
// so from its first index onward it supersedes the files of all lower attempts.
// With ErrSegmentLost, it returns the files before the gap.
func listSegmentFiles(ctx context.Context, work store.Metadata, directory string) ([]segmentFiles, error) {
	var selected []segmentFiles
	var attempt []byte
	for name, err := range work.ListMetadata(ctx, directory) {
		if err != nil {
			return nil, fmt.Errorf("list %s in the work store: %w", directory, err)
		}
		file, isValid := parseFileName(name)
		selectedCount := uint64(len(selected))
		switch {
		case !isValid:
		case len(file.failureNames) > 0:
			if file.index < selectedCount {
				selected[file.index].failureNames = append(selected[file.index].failureNames, name)
			}
		case bytes.Compare(file.digest[:attemptSize], attempt) < 0:
		case file.index > selectedCount:
			return selected, fmt.Errorf("%w: %s has no segment %d", ErrSegmentLost, directory, selectedCount)
		default:
			selected = append(selected[:file.index], file)
			attempt = file.digest[:attemptSize]
		}
	}
	return selected, nil
}

func parseFileName(name string) (file segmentFiles, isValid bool) {
	stem, _, _ := strings.Cut(path.Base(name), ".")
	indexText, digestText, _ := strings.Cut(stem, "-")
	index, indexErr := strconv.ParseUint(indexText, 10, 64)
	if path.Ext(name) == failuresSuffix {
		return segmentFiles{index: index, failureNames: []string{name}}, indexErr == nil
	}
	digest, digestErr := hex.DecodeString(digestText)
	isSegment := path.Ext(name) == segmentSuffix && len(digest) == attemptSize+recordfile.ChecksumSize
	return segmentFiles{index: index, digest: digest}, indexErr == nil && digestErr == nil && isSegment
}

// mergeFailures fails the work of entries where failed says so. Both are in key order.
func mergeFailures(entries, failed []Entry) {
	for i := 0; i < len(entries) && len(failed) > 0; i++ {
		if entry := &entries[i]; entry.Key == failed[0].Key && entry.Role != RoleAbsent {
			for index := range bitmask.IterateIndexes(failed[0].GetMask(decision.Fail) & entry.SelectMask(decision.Working)) {
				entry.FailDestinations(1<<index, decision.TransferFailure, failed[0].Decisions[index].DescribeFailure(index))
			}
			failed = failed[1:]
		}
	}
}
