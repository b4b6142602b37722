package compare

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// failRejectedKeys fails the needed entries that a destination could not publish, or that source, which may be nil,
// could not read. A transfer would find them by trying.
func (r *Reconciler) failRejectedKeys(batches pipeline.Stream[[]manifest.Entry], source store.ReadChecker, window int,
) pipeline.Stream[[]manifest.Entry] {
	// Small batches are joined, so that the source's last key meets the deletions that follow it.
	joined := pipeline.Batch(batches, batchEntryCount, batchEntryCount, func(b []manifest.Entry) int { return len(b) })
	checked := pipeline.Map(joined, window, func(ctx context.Context, group [][]manifest.Entry,
	) ([]manifest.Entry, error) {
		entries := slices.Concat(group...)
		// Versions, times and exact sizes do not affect the check, and would be most of the billed bytes.
		reduced := make([]manifest.Entry, len(entries))
		omitted := make([]decision.Decision, len(r.destinations))
		masks := make([]uint32, len(entries))
		freedNames := listFreedNames(entries)
		for i := range entries {
			entry := &entries[i]
			if mask := entry.GetNeedMask(); source != nil && mask != 0 {
				if err := source.CheckReadable(entry.Object); err != nil {
					entry.FailDestinations(mask, decision.SourceFailure, describeFailure(err))
				}
			}
			reduced[i].Object = store.Object{Key: entry.Key, Kind: entry.Kind, Size: min(entry.Size, 1)}
			reduced[i].Decisions = omitted
			masks[i] = entry.GetNeedMask() &^ freedNames.getMask(entry.Key)
		}
		replies, err := r.inspectDestinations(ctx, reduced, masks, &wire.InspectObjectsRequest{CheckOnly: true})
		replies.applyRejections(entries)
		return entries, err
	})
	return r.failOverflowingKeys(checked)
}

// freedNames holds the destinations that delete a file, by its key, or an object below a directory, by its prefix.
type freedNames map[string]uint32

func listFreedNames(entries []manifest.Entry) freedNames {
	names := freedNames{}
	for i := range entries {
		entry := &entries[i]
		if mask := entry.GetMask(decision.Delete); mask != 0 {
			names[entry.Key] |= mask
			for directory := range manifest.IterateParents(entry.Key) {
				names[directory] |= mask
			}
		}
	}
	return names
}

// getMask returns the destinations at which a deletion removes a file above key, or a directory named key.
func (n freedNames) getMask(key string) uint32 {
	mask := n[key+"/"]
	for directory := range manifest.IterateParents(key) {
		mask |= n[strings.TrimSuffix(directory, "/")]
	}
	return mask
}

// failOverflowingKeys fails, for each destination, the first entry for which it has no space.
// Later entries remain, so that the quote is that of a destination with enough space.
func (r *Reconciler) failOverflowingKeys(batches pipeline.Stream[[]manifest.Entry]) pipeline.Stream[[]manifest.Entry] {
	return func(ctx context.Context, emit func([]manifest.Entry) error) error {
		freeBytes := slices.Repeat([]units.Bytes{math.MaxInt64}, len(r.destinations))
		err := pipeline.VisitIndexes(ctx, len(freeBytes), objectConcurrency, func(ctx context.Context, index int) error {
			request := &wire.InspectObjectsRequest{Segment: manifest.EncodeEntries(nil), CheckOnly: true}
			response, err := r.destinations[index].InspectObjects(ctx, request)
			if err == nil && response.FreeBytes != nil {
				freeBytes[index] = units.Bytes(*response.FreeBytes)
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("read the free space of the destinations: %w", err)
		}
		// newBytes omits replacements, each of which needs its space only until it has freed that of the previous version.
		newBytes := make([]units.Bytes, len(freeBytes))
		return batches(ctx, func(entries []manifest.Entry) error {
			for i := range entries {
				for index := range bitmask.IterateIndexes(entries[i].GetNeedMask()) {
					neededBytes := newBytes[index] + entries[i].Size
					if entries[i].Decisions[index].IsNew {
						newBytes[index] = neededBytes
					}
					if neededBytes > freeBytes[index] {
						entries[i].FailDestinations(1<<index, decision.Rejected, fmt.Sprintf("the copy cannot fit: %s has %v free, "+
							"and needs %v up to this key", r.spec.FormatDestination(index), freeBytes[index], neededBytes))
						freeBytes[index] = math.MaxInt64
					}
				}
			}
			return emit(entries)
		})
	}
}

// checkObjects returns the entries that the destination could not publish.
func (r *InventoryServer) checkObjects(ctx context.Context, entries []manifest.Entry,
) (*wire.InspectObjectsResponse, error) {
	response := &wire.InspectObjectsResponse{}
	if reporter, isLimited := r.destination.(store.SpaceReporter); isLimited {
		if freeBytes, isKnown := reporter.ReadFreeBytes(); isKnown {
			response.FreeBytes = new(int64(freeBytes))
		}
	}
	for i := 0; i < len(entries) && ctx.Err() == nil; i++ {
		if err := r.destination.CheckObject(entries[i].Object); err != nil {
			cause := strings.ToValidUTF8(describeFailure(err), "?")
			response.Objects = append(response.Objects, &wire.InspectedObject{Index: uint32(i), Failure: cause})
		}
	}
	return response, ctx.Err()
}
