package compare

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// Reconciler finds the objects and parts that destinations already hold. It is safe for concurrent use,
// and bounds the hashing memory of all its calls together.
type Reconciler struct {
	hasher       *hasher
	destinations []Destination
	layout       manifest.Layout
	// selection is set for a listing, and the other two for one that must not replace changed originals.
	selection   *hopcopyv1.Selection
	originals   *OriginalFinder
	nestedRoots *NestedRoots
	// isDryRun means that no task follows the listing.
	isDryRun bool
}

// holding is what one destination holds of one entry.
type holding struct {
	*wire.InspectedObject
	destinationIndex int
}

// StagedParts tells which destinations hold which parts. The zero value holds none.
type StagedParts struct {
	holdings map[int][]holding
}

// NewReconciler returns a reconciler for one job. hashMemory bounds its read buffers.
func NewReconciler(source store.Store, destinations []Destination, layout manifest.Layout, hashMemory units.Bytes,
) *Reconciler {
	return &Reconciler{hasher: newHasher(source, hashMemory), destinations: destinations, layout: layout}
}

// Reconcile asks the destinations in each entry's NeedMask what they hold, and updates entries in place.
// A destination that has the content moves from NeedMask to VerifiedMask; for a range entry it only leaves NeedMask.
// An entry whose source object turns out to be changed or unreadable gets a Failure.
// The entries are those of one segment, or a subsequence of them.
func (r *Reconciler) Reconcile(ctx context.Context, entries []manifest.Entry) (StagedParts, error) {
	return r.reconcileMasks(ctx, entries, func(entryIndex int) uint32 {
		return entries[entryIndex].NeedMask
	}, manifest.EncodeLayout(r.layout))
}

// AdoptCopies is Reconcile for the destinations that getMask selects. It ignores staged parts, and compares the content
// even of a copy whose receipt names another source version.
func (r *Reconciler) AdoptCopies(ctx context.Context, entries []manifest.Entry, getMask func(entryIndex int) uint32,
) error {
	replies, err := r.inspectDestinations(ctx, entries, getMask, &wire.InspectObjectsRequest{})
	if err == nil {
		_, err = r.applyReplies(ctx, entries, replies, duringTransfer)
	}
	return err
}

// GetMask returns the destinations that have staged the part at partOffset of the entry at entryIndex.
func (s StagedParts) GetMask(entryIndex int, partOffset units.Bytes) uint32 {
	var mask uint32
	for _, held := range s.holdings[entryIndex] {
		extents := held.StagedExtents
		index := sort.Search(len(extents), func(i int) bool {
			return extents[i].Offset+extents[i].Length > int64(partOffset)
		})
		if index < len(extents) && extents[index].Offset <= int64(partOffset) {
			mask |= 1 << held.destinationIndex
		}
	}
	return mask
}

// reconcileMasks is Reconcile for the destinations that getMask selects.
// A listing passes a nil layout: staged parts are then ignored, and a copy with a current receipt is unchanged.
func (r *Reconciler) reconcileMasks(ctx context.Context, entries []manifest.Entry, getMask func(entryIndex int) uint32,
	layout *wire.PartLayout,
) (StagedParts, error) {
	replies, err := r.inspectDestinations(ctx, entries, getMask, &wire.InspectObjectsRequest{Layout: layout})
	if err != nil {
		return StagedParts{}, err
	}
	if layout == nil {
		return r.applyReplies(ctx, entries, replies, duringListing)
	}
	return r.applyReplies(ctx, entries, replies, duringTransfer)
}

// A stage is the part of a job that inspects the destinations.
type stage int

const (
	// duringListing counts a copy with a current receipt as unchanged.
	duringListing stage = iota
	duringHashing
	// duringTransfer does not rely on an entry's Checksum, which may have come from another destination.
	duringTransfer
)

// applyReplies updates entries from the result of inspectDestinations.
func (r *Reconciler) applyReplies(
	ctx context.Context, entries []manifest.Entry, replies []map[int]*wire.InspectedObject, current stage,
) (StagedParts, error) {
	holdings := map[int][]holding{}
	var heldIndexes []int
	for destinationIndex, reply := range replies {
		for entryIndex, object := range reply {
			if holdings[entryIndex] == nil {
				heldIndexes = append(heldIndexes, entryIndex)
			}
			holdings[entryIndex] = append(holdings[entryIndex], holding{object, destinationIndex})
		}
	}
	slices.Sort(heldIndexes)
	return StagedParts{holdings}, r.hasher.visitObjects(ctx, len(heldIndexes), func(ctx context.Context, i int) error {
		entry := &entries[heldIndexes[i]]
		err := r.adoptEqualCopies(ctx, entry, holdings[heldIndexes[i]], current)
		for _, held := range holdings[heldIndexes[i]] {
			if held.Exists {
				entry.ExistingMask |= entry.NeedMask & (1 << held.destinationIndex)
			}
			if held.IsOwnCopy {
				entry.WithdrawableMask |= entry.ExistingMask & (1 << held.destinationIndex)
			}
		}
		return err
	})
}

// inspectDestinations sends each destination a copy of request with the entries that getMask selects for it.
// The result is indexed by destination, and then by entry.
func (r *Reconciler) inspectDestinations(
	ctx context.Context,
	entries []manifest.Entry,
	getMask func(entryIndex int) uint32,
	request *wire.InspectObjectsRequest,
) ([]map[int]*wire.InspectedObject, error) {
	replies := make([]map[int]*wire.InspectedObject, len(r.destinations))
	err := pipeline.VisitIndexes(ctx, len(r.destinations), objectConcurrency,
		func(ctx context.Context, destinationIndex int) (err error) {
			var entryIndexes []int
			for i := range entries {
				if getMask(i)&(1<<destinationIndex) != 0 {
					entryIndexes = append(entryIndexes, i)
				}
			}
			replies[destinationIndex], err = inspectEntries(ctx, r.destinations[destinationIndex], entries, entryIndexes,
				proto.CloneOf(request))
			if err != nil {
				return fmt.Errorf("inspect objects at destination %d: %w", destinationIndex+1, err)
			}
			return nil
		})
	return replies, err
}

// inspectEntries returns what a destination holds of the entries at entryIndexes, by entry index.
func inspectEntries(ctx context.Context, destination Destination, entries []manifest.Entry, entryIndexes []int,
	request *wire.InspectObjectsRequest,
) (map[int]*wire.InspectedObject, error) {
	if len(entryIndexes) == 0 {
		return nil, nil
	}
	selected := make([]manifest.Entry, len(entryIndexes))
	for i, entryIndex := range entryIndexes {
		selected[i] = entries[entryIndex]
	}
	request.Segment = manifest.EncodeSegment(manifest.Segment{Entries: selected})
	response, err := destination.InspectObjects(ctx, request)
	if err != nil {
		return nil, err
	}
	objects := make(map[int]*wire.InspectedObject, len(response.GetObjects()))
	for _, object := range response.GetObjects() {
		checksumLength := len(object.Checksum)
		if int(object.Index) >= len(selected) || checksumLength != 0 && checksumLength != len(checksum.Digest{}) {
			return nil, fmt.Errorf("reply has index %d of %d and a checksum of %d bytes",
				object.Index, len(selected), checksumLength)
		}
		objects[entryIndexes[object.Index]] = object
	}
	return objects, nil
}

func (r *Reconciler) adoptEqualCopies(
	ctx context.Context, entry *manifest.Entry, holdings []holding, current stage,
) error {
	hasContent := func(h holding) bool { return len(h.Checksum) > 0 || h.IsArchivedCopy }
	if entry.Failure != "" || !slices.ContainsFunc(holdings, hasContent) {
		return nil
	}
	digest, err := r.resolveSourceChecksum(ctx, entry, holdings, current)
	if err == nil && entry.Checksum != (checksum.Digest{}) && entry.Checksum != digest {
		err = store.ErrChanged // Another destination was recorded with different content for this version.
	}
	var attributes store.Attributes
	needsAttributes := func(h holding) bool { return h.AttributesHash != 0 || h.HasOtherModeOrTime && entry.Mode == 0 }
	if err == nil && slices.ContainsFunc(holdings, needsAttributes) {
		attributes, err = r.hasher.objects.ReadRange(ctx, entry.Object, 0, nil)
		attributes.RestoreModTime(&entry.Object)
		err = ignoreMissingVersion(err, holdings, current)
	}
	if errors.Is(err, bucket.ErrArchived) && r.selection.GetSkipArchived() {
		entry.DeferDelivery(entry.NeedMask)
		return nil
	}
	if isObjectFailure(err) {
		entry.SetFailure(describeFailure(err))
		return nil
	}
	if err != nil {
		return fmt.Errorf("hash source object %q: %w", entry.Key, err)
	}
	for _, held := range holdings {
		switch {
		case !slices.Equal(held.Checksum, digest[:]) && !held.IsArchivedCopy:
		case held.AttributesHash != 0 && attributes != nil && !hasEqualAttributes(held, r.hasher.objects, attributes):
		case entry.Role == manifest.RoleRange,
			current == duringListing && held.HasSourceVersion && !held.NeedsReceipt && !held.HasOtherModeOrTime:
			entry.NeedMask &^= 1 << held.destinationIndex
		default:
			entry.MarkVerified(held.destinationIndex, store.Version(held.Version), digest)
			if held.IsOwnCopy {
				entry.OwnCopyMask |= 1 << held.destinationIndex
			}
			if held.HasOtherModeOrTime {
				entry.ModeTimeMask |= 1 << held.destinationIndex
			}
		}
	}
	return nil
}

// ignoreMissingVersion returns err, the result of reading the source's attributes, unless the listed version has left the
// source and each copy to compare has a receipt of it. Those copies then keep their modification time.
func ignoreMissingVersion(err error, holdings []holding, current stage) error {
	isMissing := errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrChanged)
	lacksReceipt := func(h holding) bool {
		return h.AttributesHash != 0 || h.HasOtherModeOrTime && (!h.HasSourceVersion || h.NeedsReceipt)
	}
	if current != duringTransfer || !isMissing || slices.ContainsFunc(holdings, lacksReceipt) {
		return err
	}
	for _, held := range holdings {
		held.HasOtherModeOrTime = false
	}
	return nil
}

// resolveSourceChecksum reads the source object only if neither a receipt for its version nor entry has it.
func (r *Reconciler) resolveSourceChecksum(
	ctx context.Context, entry *manifest.Entry, holdings []holding, current stage,
) (checksum.Digest, error) {
	for _, held := range holdings {
		isContradicted := entry.Checksum != checksum.Digest{} && !slices.Equal(held.Checksum, entry.Checksum[:])
		if held.HasSourceVersion && len(held.Checksum) > 0 && !isContradicted {
			return checksum.Digest(held.Checksum), nil
		}
	}
	if entry.Checksum != (checksum.Digest{}) && current != duringTransfer {
		return entry.Checksum, nil
	}
	return r.hasher.hashObject(ctx, entry.Object)
}
