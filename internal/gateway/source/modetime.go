package source

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// updateAdoptedCopies gives the copies that the listing adopted the mode and modification time of their source.
// No operation may be open.
func updateAdoptedCopies(
	ctx context.Context, destinations []*destinationClient, segmentIndex uint64, t *tracker,
) error {
	requests := make([]manifest.Segment, len(destinations))
	entryIndexes := make([][]int, len(requests))
	for entryIndex := range t.entries {
		entry := &t.entries[entryIndex]
		for index := range bitmask.IterateIndexes(entry.GetMask(decision.SetMode)) {
			requests[index].Entries = append(requests[index].Entries, entry.SelectDestination(index))
			entryIndexes[index] = append(entryIndexes[index], entryIndex)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	for index, destination := range destinations {
		if len(entryIndexes[index]) > 0 {
			group.Go(func() error {
				return destination.updateCopies(ctx, segmentIndex, requests[index], t, entryIndexes[index])
			})
		}
	}
	return group.Wait()
}

func (c *destinationClient) updateCopies(
	ctx context.Context, segmentIndex uint64, request manifest.Segment, t *tracker, entryIndexes []int,
) error {
	reply, err := c.sendCall(ctx, segmentIndex, &wire.DestinationRequest{
		Kind: &wire.DestinationRequest_SetModeAndTime{SetModeAndTime: manifest.EncodeSegment(request)},
	})
	if err != nil {
		return err
	}
	if len(reply.GetVersions()) != len(entryIndexes) {
		return c.annotateError(
			fmt.Errorf("the update of %d objects returned %d versions", len(entryIndexes), len(reply.GetVersions())),
		)
	}
	for i, entryIndex := range entryIndexes {
		if err := c.decodeError(reply.GetObjectErrors()[uint32(i)]); err != nil {
			t.recordFailure(entryIndex, 1<<c.index, err)
		} else {
			t.recordPublished(entryIndex, c.index, store.Version(reply.GetVersions()[i]))
		}
	}
	return nil
}
