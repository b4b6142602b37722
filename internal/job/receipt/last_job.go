package receipt

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store"
)

// A JobHistory holds the documents of ended jobs from which the last job of a destination follows.
type JobHistory struct {
	marker       *Marker
	isUnreadable bool
	unfinished   []Delivery
	// suspended is the suspended marker. It counts only if there is no marker.
	suspended *Marker
}

// ReadJobHistory reads the completion marker and the unfinished deliveries.
func ReadJobHistory(ctx context.Context, destination store.Metadata) (history JobHistory, err error) {
	var reads errgroup.Group
	reads.Go(func() (err error) {
		history.unfinished, err = ListUnfinished(ctx, destination)
		return err
	})
	reads.Go(func() (err error) {
		history.suspended, err = readDocument[Marker](ctx, destination, suspendedMarkerName)
		return err
	})
	history.marker, err = ReadMarker(ctx, destination)
	if listErr := reads.Wait(); err == nil && history.marker == nil {
		err = listErr
	}
	if isUndecodable(err) || store.IsObjectError(err) {
		history.isUnreadable = true
		return history, nil
	}
	return history, err
}

// HasMarker reports whether the destination has a valid completion marker.
func (h JobHistory) HasMarker() bool { return h.marker != nil }

// ListUnfinishedOrigins returns the jobs of the unfinished deliveries.
func (h JobHistory) ListUnfinishedOrigins() (origins []Origin) {
	for _, delivery := range h.unfinished {
		origins = append(origins, delivery.Origin)
	}
	return origins
}

// FindLastJob returns the last job that wrote to the destination, whose owner may be nil. A job deletes the marker
// before its first write, and its owner record remains until it has a marker or an unfinished delivery.
func (h JobHistory) FindLastJob(owner *Owner) selection.LastJob {
	var origin Origin
	switch {
	case h.marker != nil:
		origin = h.marker.Origin
	case owner != nil:
		origin = owner.Origin
	case h.isUnreadable:
		return selection.LastJob{IsUnreadable: true}
	case h.suspended != nil && !slices.ContainsFunc(h.unfinished,
		func(delivery Delivery) bool { return delivery.EndTime.After(h.suspended.CompletionTime) }):
		origin = h.suspended.Origin
	case len(h.unfinished) > 0:
		origin = slices.MaxFunc(h.unfinished, func(a, b Delivery) int { return a.EndTime.Compare(b.EndTime) }).Origin
	}
	return selection.LastJob{Filters: origin.Filters, SelectionID: origin.SelectionID}
}
