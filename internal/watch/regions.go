package watch

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
)

// A foundRegion is the result of Config.LookupRegion for the destination at index.
type foundRegion struct {
	index int
	name  string
}

// isolateOpenFailures removes the failures of the start's access checks from Spec, because they would outlast the outage.
func (w *watcher) isolateOpenFailures() {
	w.Spec.Source.OpenFailure = ""
	for index, destination := range w.Spec.GetDestinations() {
		if destination.GetOpenFailure() != "" {
			w.Log("Warning: %s gets its own jobs until one succeeds: %s",
				w.Spec.FormatDestination(index), destination.GetOpenFailure())
			w.isolatedMask |= 1 << index
			destination.OpenFailure = ""
		}
	}
}

// computeUnresolvedMask returns the destinations that have no region, and so get no job.
func (w *watcher) computeUnresolvedMask() (mask uint32) {
	for index, destination := range w.Spec.GetDestinations() {
		if destination.GetRegion() == "" {
			mask |= 1 << index
		}
	}
	return mask
}

// startRegionLookups repeats the lookup of each unresolved destination after every Interval, until it succeeds.
func (w *watcher) startRegionLookups(ctx context.Context) {
	for index := range bitmask.IterateIndexes(w.computeUnresolvedMask()) {
		location := proto.CloneOf(w.Spec.GetDestinations()[index])
		w.calls.Go(func() {
			for concurrent.Sleep(ctx, w.Interval) == nil {
				if w.LookupRegion(ctx, location) == nil {
					w.foundRegions <- foundRegion{index, location.GetRegion()}
					return
				}
			}
		})
	}
}

// setRegion isolates the destination, whose region no check has compared with the profile.
func (w *watcher) setRegion(found foundRegion) {
	if destination := w.Spec.GetDestinations()[found.index]; destination.GetRegion() == "" {
		destination.Region, w.isStale = found.name, true
		w.isolatedMask |= 1 << found.index
		w.Log("%s is in %s", w.Spec.FormatDestination(found.index), found.name)
	}
}

// adoptRegions takes the regions of unresolved destinations from jobs, which would otherwise be canceled as outdated.
// It reports whether it has set one.
func (w *watcher) adoptRegions(jobs []*hopcopyv1.Job) bool {
	unresolvedMask := w.computeUnresolvedMask()
	for index := range bitmask.IterateIndexes(unresolvedMask) {
		for _, job := range slices.Backward(jobs) {
			for _, other := range job.GetSpec().GetDestinations() {
				if hasSameURL(w.Spec.GetDestinations()[index], other) {
					w.setRegion(foundRegion{index, other.GetDeclaredRegion()})
				}
			}
		}
	}
	return w.computeUnresolvedMask() != unresolvedMask
}
