package source

import (
	"context"

	"golang.org/x/sync/errgroup"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// countFailures counts the keys that have failed at a destination since the listing. No operation may be open.
func (t *tracker) countFailures(destinationIndex int) *hopcopyv1.ObjectCounts {
	counts := &hopcopyv1.ObjectCounts{}
	for entryIndex := range t.entries {
		entry := &t.entries[entryIndex]
		if entry.Role != manifest.RoleRange && t.getFailedMask(entryIndex)&(1<<destinationIndex) != 0 {
			t.planned[entryIndex][destinationIndex].AddToCounts(counts, entry.Size, -1)
			entry.Decisions[destinationIndex].AddToCounts(counts, entry.Size, 1)
		}
	}
	return counts
}

// hasPublished reports whether a destination has got an object that it lacked in the listing.
func (t *tracker) hasPublished(destinationIndex int) bool {
	for entryIndex := range t.entries {
		if decision.Publishing.Contains(t.planned[entryIndex][destinationIndex].Action) &&
			decision.Recording.Contains(t.entries[entryIndex].Decisions[destinationIndex].Action) {
			return true
		}
	}
	return false
}

// writePartialReceipts adds the receipts of what an unfinished transfer has published to the segment's files, and
// the counts of those files to counts. No operation may be open. It has no timeout of its own, because a late write could
// replace the file of the segment's next task.
func (t *Transfer) writePartialReceipts(ctx context.Context, counts []*hopcopyv1.ObjectCounts) error {
	var group errgroup.Group
	for index, destination := range t.source.destinations {
		if !t.tracker.hasPublished(index) {
			continue
		}
		request := t.receipts.buildRequest(index, t.receipts.listReceipts(index))
		request.IsPartial = true
		group.Go(func() error {
			reply, err := destination.sendCall(ctx, request.GetSegmentIndex(), &wire.DestinationRequest{
				Kind: &wire.DestinationRequest_WriteReceipts{WriteReceipts: request},
			})
			counts[index] = counts[index].AddCounts(reply.GetCounts())
			return err
		})
	}
	return group.Wait()
}
