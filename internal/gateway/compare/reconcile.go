package compare

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"strings"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/history"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// Reconciler asks the destinations what they hold, and decides on each entry again. It is safe for concurrent use, and
// bounds the hashing memory of all its calls together.
type Reconciler struct {
	spec   *hopcopyv1.JobSpec
	hasher *hasher
	work   store.Metadata
	job    *history.Job
	// sendersRecord is Config.SendersRecord in a listing. A transfer has none, because it must see its job's latest files.
	sendersRecord *history.Index
	// earlierJobs may miss the files of the running job.
	earlierJobs  *history.Index
	destinations []Destination
	layout       manifest.Layout
	options      decision.Options
	// directoryMask holds the destinations at which a search for other roots costs no request.
	directoryMask uint32
}

// StagedParts holds the replies of an inspection, by destination index and entry index. The zero value has no parts.
type StagedParts []map[int]*wire.InspectedObject

// NewReconciler returns a reconciler for one job. hashMemory bounds its read buffers.
func NewReconciler(spec *hopcopyv1.JobSpec, source store.Store, work store.Metadata, destinations []Destination,
	layout manifest.Layout, hashMemory units.Bytes,
) *Reconciler {
	r := &Reconciler{
		hasher: newHasher(source, hashMemory), destinations: destinations, layout: layout,
		spec: spec, options: decision.NewOptions(spec.GetSelection()),
		work: work, job: history.DescribeJob("", spec), earlierJobs: history.NewIndexOfAllSources(work),
	}
	for index, location := range spec.GetDestinations() {
		if _, isDirectory := storeurl.GetDirectory(location.GetUrl()); isDirectory {
			r.directoryMask |= 1 << index
		}
	}
	return r
}

// Reconcile revises the decisions of a transfer at the destinations that still need an entry. A destination that has
// the content of a range entry gets decision.Omit. The entries are those of one segment, or a subsequence of them.
func (r *Reconciler) Reconcile(ctx context.Context, entries []manifest.Entry) (StagedParts, error) {
	masks := make([]uint32, len(entries))
	for i := range entries {
		masks[i] = entries[i].GetNeedMask()
	}
	return r.reconcileEntries(ctx, entries, masks, duringTransfer)
}

// GetMask returns the destinations that have staged the part at partOffset of the entry at entryIndex.
func (s StagedParts) GetMask(entryIndex int, partOffset units.Bytes) (mask uint32) {
	for destinationIndex, reply := range s {
		extents := reply[entryIndex].GetStagedExtents()
		index := sort.Search(len(extents), func(i int) bool {
			return extents[i].Offset+extents[i].Length > int64(partOffset)
		})
		if index < len(extents) && extents[index].Offset <= int64(partOffset) {
			mask |= 1 << destinationIndex
		}
	}
	return mask
}

// A stage is the part of a job that inspects the destinations.
type stage int

const (
	// duringListing counts a copy with a current receipt as unchanged. A task writes that receipt again.
	duringListing stage = iota
	duringHashing
	// duringTransfer does not rely on an entry's Checksum, which may have come from another destination.
	duringTransfer
)

// reconcileEntries decides again at the destinations of masks, which is indexed like entries.
// Before a key fails in a bucket, the receipts of the directories above and below that destination are searched too,
// and in any store the sender's record.
func (r *Reconciler) reconcileEntries(ctx context.Context, entries []manifest.Entry, masks []uint32, current stage,
) (StagedParts, error) {
	request := &wire.InspectObjectsRequest{}
	if current == duringTransfer {
		request.Layout = manifest.EncodeLayout(r.layout)
	}
	staged, err := r.decideAgain(ctx, entries, masks, request, current)
	if err != nil || r.options.Existing != decision.UpdateExisting {
		return staged, err
	}
	searchMasks := make([]uint32, len(entries))
	for i := range entries {
		for index := range bitmask.IterateIndexes(masks[i] &^ r.directoryMask) {
			switch decided := &entries[i].Decisions[index]; decided.Reason {
			case decision.ForeignObject, decision.OtherSource, decision.ModifiedCopy, decision.UnreadableCopy:
				*decided = decision.Decision{Action: decision.Send}
				searchMasks[i] |= 1 << index
			}
		}
	}
	request.SearchesOtherRoots = true
	if _, err := r.decideAgain(ctx, entries, searchMasks, request, current); err != nil {
		return nil, err
	}
	return staged, r.applySendersRecord(ctx, entries, masks, request, current)
}

// decideAgain is inspectDestinations and applyReplies.
func (r *Reconciler) decideAgain(ctx context.Context, entries []manifest.Entry, masks []uint32,
	request *wire.InspectObjectsRequest, current stage, recorded ...[]receipt.Receipt,
) (StagedParts, error) {
	replies, err := r.inspectDestinations(ctx, entries, masks, request, recorded...)
	if err != nil {
		return nil, err
	}
	return replies, r.applyReplies(ctx, entries, masks, replies, current)
}

// inspectDestinations sends each destination a copy of request with the entries whose element of masks has it.
// recorded, if given, holds the sender's receipts of each destination.
func (r *Reconciler) inspectDestinations(ctx context.Context, entries []manifest.Entry, masks []uint32,
	request *wire.InspectObjectsRequest, recorded ...[]receipt.Receipt,
) (StagedParts, error) {
	replies := make(StagedParts, len(r.destinations))
	return replies, pipeline.VisitIndexes(ctx, len(replies), len(replies), func(ctx context.Context, index int) error {
		var selected []manifest.Entry
		var entryIndexes []int
		for i := range entries {
			if masks[i]&(1<<index) != 0 {
				selected = append(selected, entries[i].SelectDestination(index))
				entryIndexes = append(entryIndexes, i)
			}
		}
		if len(selected) == 0 {
			return nil
		}
		request := proto.CloneOf(request)
		request.Segment = manifest.EncodeEntries(selected)
		if recorded != nil {
			slices.SortFunc(recorded[index], func(a, b receipt.Receipt) int { return strings.Compare(a.Key, b.Key) })
			request.SendersReceipts = receipt.Encode(recorded[index])
		}
		request.SearchesOtherRoots = request.SearchesOtherRoots || r.directoryMask&(1<<index) != 0
		response, err := r.destinations[index].InspectObjects(ctx, request)
		if err != nil {
			return fmt.Errorf("inspect objects at destination %d: %w", index+1, err)
		}
		replies[index] = make(map[int]*wire.InspectedObject, len(response.GetObjects()))
		for _, object := range response.GetObjects() {
			length := len(object.Checksum)
			if int(object.Index) >= len(selected) || length != 0 && length != len(checksum.Digest{}) {
				return fmt.Errorf("destination %d replied with index %d of %d and a checksum of %d bytes",
					index+1, object.Index, len(selected), length)
			}
			replies[index][entryIndexes[object.Index]] = object
		}
		return nil
	})
}

// applyReplies decides on entries at the destinations of masks, from the result of inspectDestinations.
func (r *Reconciler) applyReplies(ctx context.Context, entries []manifest.Entry, masks []uint32, replies StagedParts,
	current stage,
) error {
	var comparisons []*comparison
	for i := range entries {
		c := comparison{Reconciler: r, stage: current, entry: &entries[i]}
		for index := range bitmask.IterateIndexes(masks[i]) {
			inspected := replies[index][i]
			state := DecodeFacts(inspected).Copy
			// A conditional write succeeds under an absent key, so a transfer keeps its decision.
			if current != duringTransfer || state != decision.CopyAbsent && state != decision.CopyUnknown {
				c.copies = append(c.copies, inspectedCopy{inspected, index})
			}
		}
		if len(c.copies) > 0 {
			comparisons = append(comparisons, new(c))
		}
	}
	return r.hasher.visitObjects(ctx, len(comparisons),
		func(ctx context.Context, i int) error { return comparisons[i].decideCopies(ctx) })
}
