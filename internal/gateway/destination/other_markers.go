package destination

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// The marker of an otherRoot covers objects that this job may change, so the job suspends it until its own completion.

// A markerSuspender holds the markers that a gateway has still to suspend in one pass.
type markerSuspender struct {
	mutex concurrent.IOMutex
	pass  uint32
	// pendingNames holds the files of the nested roots. It is nil until the enclosing roots' markers are suspended.
	pendingNames map[string]bool
	// completedPass is pass if no marker remains, and otherwise nil. It spares each object the mutex.
	completedPass atomic.Pointer[uint32]
	// nestedNames is the first value of pendingNames in pass. It is replaced, never modified.
	nestedNames map[string]bool
}

// useSuspension only warns if root has a marker that the job may not change.
func (d *Destination) useSuspension(
	ctx context.Context, root otherRoot, use func(receipt.Suspension, context.Context) error,
) error {
	sourceID := d.computeSourceID(root)
	if sourceID == "" {
		return nil
	}
	return d.useOtherRoot(ctx, root, func(opened store.Store) error {
		origin := d.writers.origin
		selectionID := formatShortHash(fmt.Sprintf("%q %q %q", root.addedPrefix, root.removedPrefix, origin.SelectionID))
		suspension := receipt.Suspension{
			Root: opened, SourceID: sourceID, HolderID: formatShortHash(fmt.Sprintf("%s %q", selectionID, origin.Directories)),
			Directories: origin.Directories.AddPrefix(root.addedPrefix).RemovePrefix(root.removedPrefix),
		}
		if origin.SelectionID != "" {
			suspension.SelectionID = selectionID
		}
		err := use(suspension, ctx)
		if err != nil && !errors.Is(err, store.ErrOutage) && d.config.Warn != nil {
			if marker, _ := suspension.FindMarker(ctx); marker != nil {
				d.config.Warn(fmt.Sprintf("the completion marker of %q does not follow this job's changes: %v", root.url, err))
			}
		}
		return err
	})
}

// otherMarkers holds the roots whose markers one pass may have to suspend.
type otherMarkers struct {
	pass           uint32
	enclosingRoots []otherRoot
	nestedNames    map[string]bool
}

func (d *Destination) findOtherMarkers(ctx context.Context, owner *receipt.Owner) (found otherMarkers, err error) {
	found.pass = d.tokens.getTopology().GetPass()
	err = pipeline.RunTogether(func() (err error) {
		found.enclosingRoots, err = d.findEnclosingMarkers(ctx)
		return err
	}, func() (err error) {
		found.nestedNames, err = d.listNestedRoots(ctx, owner)
		return err
	})
	return found, err
}

// findEnclosingMarkers returns the enclosing roots that have a marker to suspend or restore. The result is not nil.
func (d *Destination) findEnclosingMarkers(ctx context.Context) ([]otherRoot, error) {
	roots := []otherRoot{}
	for _, root := range d.listEnclosingRoots() {
		err := d.useSuspension(ctx, root, func(suspension receipt.Suspension, ctx context.Context) error {
			marker, err := suspension.FindMarker(ctx)
			if marker != nil {
				roots = append(roots, root)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return roots, nil
}

// readEnclosingMarkers is findEnclosingMarkers, once for each task.
func (f *finisher) readEnclosingMarkers(ctx context.Context) (err error) {
	if f.enclosingRoots == nil {
		f.enclosingRoots, err = f.findEnclosingMarkers(ctx)
	}
	return err
}

// suspendOtherMarkers precedes each change of key.
func (d *Destination) suspendOtherMarkers(ctx context.Context, pass *wire.Pass, key string) error {
	s := &d.markerSuspender
	if completed := s.completedPass.Load(); completed != nil && *completed == pass.GetNumber() {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pendingNames == nil || s.pass != pass.GetNumber() {
		s.completedPass.Store(nil)
		writer, err := d.writers.prepareWrite(ctx)
		if err != nil {
			return err
		}
		found := writer.otherMarkers
		if found.pass != pass.GetNumber() {
			if found, err = d.findOtherMarkers(ctx, writer.owner); err != nil {
				return err
			}
		}
		for _, root := range found.enclosingRoots {
			if err := d.useSuspension(ctx, root, receipt.Suspension.SuspendMarker); err != nil {
				return err
			}
		}
		s.nestedNames, s.pendingNames = found.nestedNames, maps.Clone(found.nestedNames)
		s.pass = pass.GetNumber()
	}
	if len(s.pendingNames) == 0 {
		if s.pendingNames != nil {
			s.completedPass.Store(new(s.pass))
		}
		return nil
	}
	for prefix := range manifest.IterateParents(key) {
		if name := d.locateNestedRoot(prefix); s.pendingNames[name] {
			if err := d.useSuspension(ctx, d.describeNestedRoot(prefix), receipt.Suspension.SuspendMarker); err != nil {
				return err
			}
			delete(s.pendingNames, name)
		}
	}
	return nil
}

// suspendForRemovals is suspendOtherMarkers for each of entries that is deleted or withdrawn.
func (d *Destination) suspendForRemovals(ctx context.Context, pass *wire.Pass, entries []manifest.Entry) (err error) {
	for i := 0; i < len(entries) && err == nil; i++ {
		if action := entries[i].Decisions[0].Action; action == decision.Delete || action == decision.Withdraw {
			err = d.suspendOtherMarkers(ctx, pass, entries[i].Key)
		}
	}
	return err
}

// restoreOtherMarkers follows the job's completion, and precedes the deletion of its working files.
func (f *finisher) restoreOtherMarkers(ctx context.Context) error {
	nested, err := f.readNestedRoots(ctx)
	if err == nil {
		err = f.readEnclosingMarkers(ctx)
	}
	if err != nil {
		return err
	}
	roots := slices.Concat(f.enclosingRoots, nested)
	return pipeline.RunEach(ctx, pipeline.StreamSlice(roots), lookupConcurrency,
		func(ctx context.Context, root otherRoot) error {
			return f.useSuspension(ctx, root, func(suspension receipt.Suspension, ctx context.Context) error {
				suspension.DefersKeys = f.getCoverage() == receipt.DefersKeys
				return suspension.RestoreMarker(ctx)
			})
		})
}
