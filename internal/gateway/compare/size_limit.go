package compare

import (
	"context"

	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// failOversizeObjects fails each entry at the destinations that cannot hold its size, so that it is neither quoted nor
// restored for them.
func (r *Reconciler) failOversizeObjects(ctx context.Context, entries []manifest.Entry, restoresArchives bool) error {
	var masks []uint32
	for i := range entries {
		if entries[i].Size > store.PortableObjectBytes {
			masks = append(masks, make([]uint32, len(entries)-len(masks))...)
			masks[i] = entries[i].GetNeedMask()
			if restoresArchives {
				masks[i] |= findArchivedMask(&entries[i])
			}
		}
	}
	if masks == nil {
		return nil
	}
	replies, err := r.inspectDestinations(ctx, entries, masks, &wire.InspectObjectsRequest{CheckOnly: true})
	replies.applyRejections(entries)
	return err
}

// applyRejections fails the entries that a request with CheckOnly has found.
func (s StagedParts) applyRejections(entries []manifest.Entry) {
	for destinationIndex, reply := range s {
		for entryIndex, object := range reply {
			if object.Failure != "" {
				entries[entryIndex].FailDestinations(1<<destinationIndex, decision.Rejected, object.Failure)
			}
		}
	}
}
