package receipt

// A job that changes the copy below the marker of an enclosing or nested root suspends that marker. Below that root:
//
//	suspended/complete.json      the last marker that was suspended
//	suspended/JOB/HOLDER         the keys that HOLDER may have changed since JOB, and that no job has completed
//	suspended/JOB.deleted/TOKEN  empty; a holder, not a consumer, has deleted the marker of JOB
//
// A holder writes its file before it looks for a marker to delete, and lists the others' again after it has restored it.

import (
	"context"
	"crypto/rand"
	"errors"
	"path"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/selection"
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
	// Directories is the job's range, in the keys of Root.
	Directories selection.Directories
	// SelectionID identifies the job's filters together with its own root, or is empty if it has none.
	SelectionID string
	// DefersKeys means that the completed job covers no holder, not even HolderID: a deferred key may be outdated
	// beside those that it has changed.
	DefersKeys bool
}

// A suspensionHolder is the content of a holder's file. The zero value has every key.
type suspensionHolder struct {
	FormatVersion int                   `json:"format_version"`
	Directories   selection.Directories `json:"directories,omitzero"`
	SelectionID   string                `json:"selection_id,omitempty"`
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

func formatTokenDirectory(marker *Marker) string { return formatHolderDirectory(marker) + ".deleted" }

// SuspendMarker precedes the job's first change below the root.
func (s Suspension) SuspendMarker(ctx context.Context) error {
	for {
		marker, err := s.FindMarker(ctx)
		if marker == nil {
			return err
		}
		name := formatHolderDirectory(marker) + "/" + s.HolderID
		holder := suspensionHolder{documentVersion, s.Directories, s.SelectionID}
		if err := writeDocument(ctx, s.Root.WriteMetadata, name, holder); err != nil {
			return err
		}
		current, err := ReadValidMarker(ctx, s.Root)
		if current == nil {
			return err
		} else if current.JobID == marker.JobID {
			return s.deleteMarker(ctx, current)
		}
	}
}

// deleteMarker first writes what the restoration of marker requires.
func (s Suspension) deleteMarker(ctx context.Context, marker *Marker) error {
	err := pipeline.RunTogether(
		func() error { return writeDocument(ctx, s.Root.WriteMetadata, suspendedMarkerName, marker) },
		func() error { return s.Root.WriteMetadata(ctx, formatTokenDirectory(marker)+"/"+rand.Text(), nil) })
	if err != nil {
		return err
	}
	return s.Root.DeleteMetadata(ctx, markerName)
}

// RestoreMarker follows the job's completion. A marker that a holder has deleted returns once it has no holder, unless a
// job of the root itself has replaced or deleted it.
func (s Suspension) RestoreMarker(ctx context.Context) error {
	marker, err := readValidMarker(ctx, s.Root, suspendedMarkerName)
	if marker == nil || marker.SourceID != s.SourceID || s.DefersKeys {
		return err
	}
	holders := listNames(s.Root, formatHolderDirectory(marker), func(string) bool { return true })
	if err := pipeline.RunEach(ctx, holders, checkConcurrency, s.resolveHolder); err != nil {
		return err
	}
	var tokens []string
	for name, err := range s.Root.ListMetadata(ctx, formatTokenDirectory(marker)) {
		if err != nil {
			return err
		}
		tokens = append(tokens, name)
	}
	if len(tokens) == 0 {
		return nil
	}
	if hasWriter, err := s.hasWriterSince(ctx, marker); hasWriter || err != nil {
		return err
	}
	err = writeDocument(ctx, s.Root.CreateMetadata, markerName, marker)
	isCreated := err == nil
	if !isCreated && !errors.Is(err, store.ErrExists) {
		return err
	}
	switch hasWriter, err := s.hasWriterSince(ctx, marker); {
	case hasWriter && isCreated:
		return s.deleteMarker(ctx, marker)
	case hasWriter || err != nil:
		return err
	}
	return pipeline.RunEach(ctx, pipeline.StreamSlice(tokens), checkConcurrency, s.Root.DeleteMetadata)
}

// resolveHolder removes the directories that the completed job covers from the holder's file, or deletes that.
func (s Suspension) resolveHolder(ctx context.Context, name string) error {
	if path.Base(name) == s.HolderID {
		return s.Root.DeleteMetadata(ctx, name)
	}
	holder, err := readDocument[suspensionHolder](ctx, s.Root, name)
	if isUndecodable(err) {
		holder, err = &suspensionHolder{}, nil
	}
	if holder == nil || s.SelectionID != "" && s.SelectionID != holder.SelectionID {
		return err
	}
	uncovered := holder.Directories.RemoveCovered(s.Directories)
	switch {
	case !uncovered.OverlapsPrefix(""):
		return s.Root.DeleteMetadata(ctx, name)
	case len(uncovered) < len(holder.Directories):
		holder.Directories = uncovered
		return writeDocument(ctx, s.Root.WriteMetadata, name, holder)
	}
	return nil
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
