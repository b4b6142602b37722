package manifest

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// ErrSegmentLost means that a segment file is missing or corrupt. The source must be listed again.
var ErrSegmentLost = errors.New("manifest segment is missing or corrupt")

const (
	segmentSuffix  = ".segment"
	failuresSuffix = ".failures"
)

// FormatJobDirectory returns the metadata directory that holds all of a job's manifests.
func FormatJobDirectory(jobID string) string { return "jobs/" + jobID }

// FormatPassDirectory returns the metadata directory that holds the manifest of one pass.
func FormatPassDirectory(jobID string, pass uint32) string {
	return fmt.Sprintf("%s/%d", FormatJobDirectory(jobID), pass)
}

func formatSegmentName(jobID string, pass uint32, index uint64, digest []byte) string {
	return fmt.Sprintf("%s/%010d-%x%s", FormatPassDirectory(jobID, pass), index, digest, segmentSuffix)
}

func formatFailuresName(jobID string, pass uint32, index uint64, destinationMask uint32) string {
	return fmt.Sprintf("%s/%010d.%08x%s", FormatPassDirectory(jobID, pass), index, destinationMask, failuresSuffix)
}

// WriteSegment stores a segment and returns its digest: attempt, then the checksum of the file.
// Each resumption of a listing uses a higher attempt, by which StreamPass recognizes superseded files.
func WriteSegment(ctx context.Context, work store.Metadata, jobID string, pass uint32, index, attempt uint64,
	segment Segment,
) ([]byte, error) {
	content := EncodeSegment(segment)
	digest := append(binary.BigEndian.AppendUint64(nil, attempt), recordfile.GetChecksum(content)...)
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
	return Reader{work, jobID, DecodeSegment}.readSegment(ctx, pass, index, digest)
}

func (r Reader) readSegment(ctx context.Context, pass uint32, index uint64, digest []byte) (Segment, error) {
	name := formatSegmentName(r.JobID, pass, index, digest)
	segment, fileChecksum, err := r.readFile(ctx, name)
	if err == nil && !bytes.HasSuffix(digest, fileChecksum) {
		return Segment{}, fmt.Errorf("%w: %s has checksum %x", ErrSegmentLost, name, fileChecksum)
	}
	return segment, err
}

// WriteFailures stores the keys and the decisions of the entries that failed in task. It replaces the failures of an
// earlier task with the same destinations, so a segment that is assigned again calls it even without failures.
func WriteFailures(ctx context.Context, work store.Metadata, jobID string, pass uint32, task *wire.SegmentTask,
	failed []Entry,
) error {
	name := formatFailuresName(jobID, pass, task.GetIndex(), task.GetDestinationMask())
	if len(failed) == 0 {
		return work.DeleteMetadata(ctx, name)
	}
	return work.WriteMetadata(ctx, name, EncodeEntries(failed))
}

func (r Reader) readFile(ctx context.Context, name string) (segment Segment, fileChecksum []byte, err error) {
	content, err := r.Work.ReadMetadata(ctx, name)
	if errors.Is(err, store.ErrNotFound) {
		return Segment{}, nil, fmt.Errorf("%w: %s does not exist", ErrSegmentLost, name)
	}
	if err != nil {
		return Segment{}, nil, fmt.Errorf("read %s from the work store: %w", name, err)
	}
	if segment, err = r.Decode(content); err != nil {
		return Segment{}, nil, fmt.Errorf("%w: %s: %w", ErrSegmentLost, name, err)
	}
	return segment, recordfile.GetChecksum(content), nil
}
