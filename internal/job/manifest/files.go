package manifest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// ErrSegmentLost means that a segment file is missing or corrupt. The source must be listed again.
var ErrSegmentLost = errors.New("manifest segment is missing or corrupt")

// These end the names of the files in a pass directory.
const (
	SegmentSuffix  = ".segment"
	FailuresSuffix = ".failures"
)

const failureWriteConcurrency = 8

// FormatJobDirectory returns the metadata directory that holds all of a job's manifests.
func FormatJobDirectory(jobID string) string { return "jobs/" + jobID }

// FormatPassDirectory returns the metadata directory that holds the manifest of one pass.
func FormatPassDirectory(jobID string, pass uint32) string {
	return fmt.Sprintf("%s/%d", FormatJobDirectory(jobID), pass)
}

func formatSegmentName(jobID string, pass uint32, index uint64, digest []byte) string {
	return fmt.Sprintf(
		"%s/%s-%x%s",
		FormatPassDirectory(jobID, pass),
		recordfile.FormatIndex(index),
		digest,
		SegmentSuffix,
	)
}

// WriteSegment stores a segment and returns its digest: attempt, which identifies the list task, and then the checksum
// of the file.
func WriteSegment(ctx context.Context, work store.Metadata, jobID string, pass uint32, index uint64, attempt []byte,
	segment Segment,
) ([]byte, error) {
	content, err := encodeStoredSegment(segment)
	if err != nil {
		return nil, fmt.Errorf("encode segment %d: %w", index, err)
	}
	digest := slices.Concat(attempt, recordfile.GetChecksum(content))
	ctx = store.WithRepeatableWrites(ctx) // The name determines the content.
	if err := work.WriteMetadata(ctx, formatSegmentName(jobID, pass, index, digest), content); err != nil {
		return nil, fmt.Errorf("write segment %d to the work store: %w", index, err)
	}
	return digest, nil
}

// ReadSegment reads a segment and checks it against digest. A missing or corrupt file is ErrSegmentLost, and so is one
// of an earlier release, whose decisions do not bind this one.
func ReadSegment(ctx context.Context, work store.Metadata, jobID string, pass uint32, index uint64,
	digest []byte,
) (Segment, error) {
	return ReadFile(ctx, work, formatSegmentName(jobID, pass, index, digest), digest, DecodeSegment)
}

// WriteFailures stores the keys and the decisions of the entries that failed in task. It replaces the failures of an
// earlier task with the same destinations, so a segment that is assigned again calls it even without failures.
// Failures that exceed one file become a directory of that name.
func WriteFailures(ctx context.Context, work store.Metadata, jobID string, pass uint32, task *wire.SegmentTask,
	failed []Entry,
) error {
	indexText := recordfile.FormatIndex(task.GetIndex())
	name := fmt.Sprintf("%s/%s.%08x%s", FormatPassDirectory(jobID, pass), indexText, task.GetDestinationMask(),
		FailuresSuffix)
	pieces := splitFailures(failed)
	if len(pieces) != 1 || task.GetInspectFirst() {
		if err := work.DeleteMetadata(ctx, name); err != nil {
			return err
		}
	}
	return pipeline.VisitIndexes(ctx, len(pieces), failureWriteConcurrency, func(ctx context.Context, i int) error {
		content, err := encodeStoredSegment(Segment{Entries: pieces[i]})
		if err != nil {
			return fmt.Errorf("encode the failures of segment %d: %w", task.GetIndex(), err)
		} else if len(pieces) == 1 {
			return work.WriteMetadata(ctx, name, content)
		}
		return work.WriteMetadata(ctx, fmt.Sprintf("%s/%s.%d%s", name, indexText, i, FailuresSuffix), content)
	})
}

// splitFailures returns the entries of each file.
func splitFailures(failed []Entry) (pieces [][]Entry) {
	for len(failed) > 0 {
		count := 0
		for textBytes := 0; count < len(failed) && textBytes < recordfile.TargetTextBytes; count++ {
			textBytes += failed[count].CountTextBytes()
		}
		pieces, failed = append(pieces, failed[:count]), failed[count:]
	}
	return pieces
}

// ReadFile decodes a record file of the work store. It returns ErrSegmentLost if the file is missing or corrupt, or if
// digest is not empty and does not end with its checksum.
func ReadFile[T any](ctx context.Context, work store.Metadata, name string, digest []byte,
	decode func(content []byte) (T, error),
) (decoded T, _ error) {
	content, err := work.ReadMetadata(ctx, name)
	if errors.Is(err, store.ErrNotFound) {
		return decoded, fmt.Errorf("%w: %s does not exist", ErrSegmentLost, name)
	} else if err != nil {
		return decoded, fmt.Errorf("read %s from the work store: %w", name, err)
	}
	if decoded, err = decode(content); err != nil {
		return decoded, fmt.Errorf("%w: %s: %w", ErrSegmentLost, name, err)
	}
	if fileChecksum := recordfile.GetChecksum(content); len(digest) > 0 && !bytes.HasSuffix(digest, fileChecksum) {
		return decoded, fmt.Errorf("%w: %s has checksum %x", ErrSegmentLost, name, fileChecksum)
	}
	return decoded, nil
}
