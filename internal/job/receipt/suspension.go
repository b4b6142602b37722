package receipt

// A job that changes the copy below the marker of an enclosing or nested root suspends that marker. Below that root:
//
//	suspended/complete.json   the last marker that was suspended
//	suspended/JOB/HOLDER      empty; HOLDER has changed the copy that JOB completed, and has not completed since
//
// A holder writes its file before it deletes the marker, and lists the others' again after it has restored it.

import (
	"context"
	"errors"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// SuspensionDirectory is relative to the metadata directory.
	SuspensionDirectory = "suspended"
	suspendedMarkerName = SuspensionDirectory + "/" + markerName
)

// A Suspension is one job's use of the marker of another root.
type Suspension struct {
	Root store.Metadata
	// SourceID is that of the directory that the job would copy to Root. A marker of another source is left alone.
	SourceID SourceID
	// HolderID is a file name. It is equal for a job and its rerun, which thus ends the suspension of a canceled job.
	HolderID string
}

// readValidMarker returns nil if name is absent or cannot be decoded.
func readValidMarker(ctx context.Context, root store.Metadata, name string) (*Marker, error) {
	marker, err := readDocument[Marker](ctx, root, name)
	if isUndecodable(err) {
		return nil, nil
	}
	return marker, err
}

// ReadValidMarker is ReadMarker that returns nil for a file that cannot be decoded.
func ReadValidMarker(ctx context.Context, root store.Metadata) (*Marker, error) {
	return readValidMarker(ctx, root, markerName)
}

// FindMarker returns the root's marker, or else the suspended one, or nil unless that has SourceID.
func (s Suspension) FindMarker(ctx context.Context) (*Marker, error) {
	var marker, suspended *Marker
	err := pipeline.RunTogether(func() (err error) {
		marker, err = ReadValidMarker(ctx, s.Root)
		return err
	}, func() (err error) {
		suspended, err = readValidMarker(ctx, s.Root, suspendedMarkerName)
		return err
	})
	if marker == nil && err == nil {
		marker = suspended
	}
	if marker == nil || marker.SourceID != s.SourceID {
		return nil, err
	}
	return marker, nil
}

func formatHolderDirectory(marker *Marker) string { return SuspensionDirectory + "/" + marker.JobID }

// SuspendMarker precedes the job's first change below the root.
func (s Suspension) SuspendMarker(ctx context.Context) error {
	marker, err := s.FindMarker(ctx)
	if marker == nil {
		return err
	}
	if err := s.Root.WriteMetadata(ctx, formatHolderDirectory(marker)+"/"+s.HolderID, nil); err != nil {
		return err
	}
	if err := writeDocument(ctx, s.Root.WriteMetadata, suspendedMarkerName, marker); err != nil {
		return err
	}
	return s.Root.DeleteMetadata(ctx, markerName)
}

// RestoreMarker follows the job's completion. The marker returns once it has no holder, unless a job of the root itself
// has replaced or deleted it.
func (s Suspension) RestoreMarker(ctx context.Context) error {
	marker, err := readValidMarker(ctx, s.Root, suspendedMarkerName)
	if marker == nil || marker.SourceID != s.SourceID {
		return err
	}
	if err := s.Root.DeleteMetadata(ctx, formatHolderDirectory(marker)+"/"+s.HolderID); err != nil {
		return err
	}
	if hasWriter, err := s.hasWriterSince(ctx, marker); hasWriter || err != nil {
		return err
	}
	if err := writeDocument(ctx, s.Root.CreateMetadata, markerName, marker); errors.Is(err, store.ErrExists) {
		return nil
	} else if err != nil {
		return err
	}
	if hasWriter, err := s.hasWriterSince(ctx, marker); !hasWriter {
		return err
	}
	return s.Root.DeleteMetadata(ctx, markerName)
}

// hasWriterSince reports whether marker has a holder, or a later job of its root is running or has ended unfinished.
func (s Suspension) hasWriterSince(ctx context.Context, marker *Marker) (bool, error) {
	for _, err := range s.Root.ListMetadata(ctx, formatHolderDirectory(marker)) {
		return err == nil, err
	}
	writers, err := ListUnfinishedWriters(ctx, s.Root)
	return slices.ContainsFunc(writers, func(writer Delivery) bool {
		return writer.EndTime.IsZero() || writer.EndTime.After(marker.CompletionTime)
	}), err
}
