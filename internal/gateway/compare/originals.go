package compare

// If the source of a job is a copy, each destination object counts as an original unless its receipt shows an ordinary
// delivery from that source. The job replaces an original only if it is unedited, and flags its receipt, so that it
// never counts as a delivery. See journal/bug-018-unrecognized-origin.md.

import (
	"context"
	"fmt"
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// An OriginalFinder finds the source objects whose original may be at a destination. It is safe for concurrent use.
type OriginalFinder struct {
	spec             *hopcopyv1.JobSpec
	sourceID         receipt.SourceID
	source           store.Store
	getAncestorStore func(url string) (store.Store, error)
	destinations     []Destination

	mutex    concurrent.IOMutex
	hasRoots bool
	roots    []*copyRoot
}

// NewOriginalFinder reads nothing. getAncestorStore returns a directory above source, and its owner closes that.
func NewOriginalFinder(spec *hopcopyv1.JobSpec, source store.Store,
	getAncestorStore func(url string) (store.Store, error), destinations []Destination,
) *OriginalFinder {
	return &OriginalFinder{
		spec: spec, sourceID: receipt.ComputeSourceID(spec.GetSource()), source: source,
		getAncestorStore: getAncestorStore, destinations: destinations,
	}
}

// Originals tells the task of a segment how to treat the originals of its entries. Its maps are keyed by entry index,
// and omit the ordinary deliveries.
type Originals struct {
	// Guards accompany the publication of the entries.
	Guards map[int]*wire.OriginalGuard
	// KeptMasks holds the destinations whose sentinel is not withdrawn, or whose directories are not restricted.
	KeptMasks map[int]uint32
	// modeUpdates holds the result of lineage.buildModeUpdate, by entry index and destination index.
	modeUpdates map[[2]int]*store.Object
}

// GetModeUpdate returns the mode and time that an adopted object gets from the entry at entryIndex, which describes
// source. It returns nil if the object must keep its own.
func (o Originals) GetModeUpdate(entryIndex, destinationIndex int, source *store.Object) *store.Object {
	if update, isOriginal := o.modeUpdates[[2]int{entryIndex, destinationIndex}]; isOriginal {
		return update
	}
	return source
}

// GetOriginalFlags returns the receipt.OriginalFlags that guard, which may be nil, gives a destination's receipt.
func GetOriginalFlags(guard *wire.OriginalGuard, destinationIndex int) (flags receipt.Flags) {
	if guard.GetCopiedBackMask()&(1<<destinationIndex) != 0 {
		flags |= receipt.FlagCopiedBack
	}
	if guard.GetFromCopyMask()&(1<<destinationIndex) != 0 {
		flags |= receipt.FlagFromCopy
	}
	return flags
}

// FindOriginals compares the segment with the present state of the destinations, which may be newer than the listing.
func (f *OriginalFinder) FindOriginals(ctx context.Context, nested *NestedRoots, segment manifest.Segment,
) (Originals, error) {
	lineages, err := f.listLineages(ctx, nested, segment.Entries, false, func(entry *manifest.Entry) uint32 {
		switch {
		case entry.Role == manifest.RoleRange:
			return 0
		case segment.IsWithdrawal && !entry.DeletesCopies, entry.Role == manifest.RoleAbsent && entry.ParentModes != "":
			return entry.RetireMask
		}
		return entry.NeedMask | entry.VerifiedMask | entry.CompareMask
	})
	if err != nil {
		return Originals{}, err
	}
	found := Originals{map[int]*wire.OriginalGuard{}, map[int]uint32{}, map[[2]int]*store.Object{}}
	existing := f.spec.GetSelection().GetExisting()
	for i := range lineages {
		found.addLineage(&lineages[i], existing == hopcopyv1.ExistingPolicy_EXISTING_POLICY_REVERT)
	}
	if existing != hopcopyv1.ExistingPolicy_EXISTING_POLICY_REPLACE {
		return found, nil
	}
	replacements := slices.DeleteFunc(lineages, func(l lineage) bool {
		return l.entry.NeedMask&(1<<l.destinationIndex) == 0 || len(l.held.GetVersion()) == 0
	})
	conflicts, err := f.selectConflicts(ctx, replacements)
	for _, l := range replacements {
		found.Guards[l.entryIndex].ReplacedVersions[uint32(l.destinationIndex)] = l.held.GetVersion()
	}
	for _, l := range conflicts {
		delete(found.Guards[l.entryIndex].ReplacedVersions, uint32(l.destinationIndex))
	}
	return found, err
}

func (o Originals) addLineage(l *lineage, isRevert bool) {
	mask := uint32(1) << l.destinationIndex
	guard := o.Guards[l.entryIndex]
	if guard == nil {
		guard = &wire.OriginalGuard{ReplacedVersions: map[uint32][]byte{}}
		o.Guards[l.entryIndex] = guard
	}
	history := l.held.GetHistory()
	isCopiedBack := l.flag == receipt.FlagCopiedBack
	// A restore does not turn the middle of a chain into an ordinary source.
	if isCopiedBack && history.GetHoldsCopy() || !isCopiedBack && guard.CopiedBackMask&mask == 0 {
		guard.FromCopyMask |= mask
	}
	if isCopiedBack {
		guard.CopiedBackMask |= mask
	}
	position := [2]int{l.entryIndex, l.destinationIndex}
	switch earlier, hasEarlier := o.modeUpdates[position]; {
	case l.entry.Role == manifest.RoleAbsent:
		if isCopiedBack || !isRevert && !history.GetIsUneditedWrite() && len(l.held.GetVersion()) > 0 {
			o.KeptMasks[l.entryIndex] |= mask
		}
	case !isRevert && (!hasEarlier || earlier != nil):
		o.modeUpdates[position] = l.buildModeUpdate()
	}
}

// protectOriginals fails each entry that would replace an edited original. If another destination needs the entry, it
// leaves that to the task, which fails it at one destination only. No task applies evidenceHidden, so that evidence
// flags no receipt.
func (f *OriginalFinder) protectOriginals(ctx context.Context, nested *NestedRoots, entries []manifest.Entry) error {
	getMask := func(entry *manifest.Entry) uint32 { return entry.ExistingMask & entry.NeedMask }
	lineages, err := f.listLineages(ctx, nested, entries, true, getMask)
	if err != nil {
		return err
	}
	conflicts, err := f.selectConflicts(ctx, lineages)
	conflictMasks := map[int]uint32{}
	for _, l := range conflicts {
		conflictMasks[l.entryIndex] |= 1 << l.destinationIndex
		isLeftToTask := l.entry.NeedMask&^conflictMasks[l.entryIndex] != 0 && !f.spec.GetDryRun() && !l.isHidden
		if l.entry.Failure == "" && !isLeftToTask {
			l.entry.FailDestinations(conflictMasks[l.entryIndex], l.describeConflict(), len(f.spec.GetDestinations()))
		}
	}
	return err
}

// selectConflicts returns the lineages whose original must not be replaced.
func (f *OriginalFinder) selectConflicts(ctx context.Context, lineages []lineage) (conflicts []lineage, _ error) {
	// undecided is indexed by destination.
	undecided := make([][]lineage, len(f.destinations))
	for _, l := range lineages {
		switch {
		case l.isReplaceableByVersion():
		case l.sourceReceipt.Key == "" || l.isUneditedCopy() || l.isSuperseded():
			conflicts = append(conflicts, l)
		default:
			undecided[l.destinationIndex] = append(undecided[l.destinationIndex], l)
		}
	}
	for destinationIndex := range undecided {
		edited, err := f.selectEdited(ctx, destinationIndex, undecided[destinationIndex])
		if err != nil {
			return nil, err
		}
		conflicts = append(conflicts, edited...)
	}
	return conflicts, nil
}

// selectEdited drops each lineage whose original still has the copied content, as after a chmod.
func (f *OriginalFinder) selectEdited(ctx context.Context, destinationIndex int, lineages []lineage,
) (edited []lineage, _ error) {
	slices.SortStableFunc(lineages, func(a, b lineage) int { return a.entryIndex - b.entryIndex })
	var copied []manifest.Entry
	var indexes []int
	for i, l := range lineages {
		if i == 0 || l.entryIndex != lineages[i-1].entryIndex { // Several roots may have a receipt of one entry.
			indexes = append(indexes, i)
		}
		object := store.Object{Key: l.entry.Key, Size: l.sourceReceipt.Size, Kind: l.sourceReceipt.Kind}
		copied = append(copied, manifest.Entry{Object: object})
	}
	hashed, err := inspectEntries(ctx, f.destinations[destinationIndex], copied, indexes, &wire.InspectObjectsRequest{})
	if err != nil {
		return nil, fmt.Errorf("hash the originals at destination %d: %w", destinationIndex+1, err)
	}
	var original *wire.InspectedObject
	for i, l := range lineages {
		if i == 0 || l.entryIndex != lineages[i-1].entryIndex {
			original = hashed[i]
		}
		if !slices.Equal(original.GetChecksum(), l.sourceReceipt.Checksum[:]) {
			edited = append(edited, l)
		}
	}
	return edited, nil
}

// listLineages returns the lineages with a flag: at most one for each root, entry and destination that getMask selects.
func (f *OriginalFinder) listLineages(ctx context.Context, nested *NestedRoots, entries []manifest.Entry,
	includesHidden bool, getMask func(*manifest.Entry) uint32,
) (lineages []lineage, _ error) {
	var entryIndexes []int
	for i := range entries {
		if getMask(&entries[i]) != 0 {
			entryIndexes = append(entryIndexes, i)
		}
	}
	if len(entryIndexes) == 0 {
		return nil, nil
	}
	roots, err := f.getRoots(ctx)
	if err != nil {
		return nil, err
	}
	nestedIndexes, err := nested.selectCovered(ctx, entries, entryIndexes)
	if err != nil {
		return nil, err
	}
	query := lineageQuery{f, entries, getMask}
	for _, evidence := range []copyEvidence{evidenceWeak, evidenceStrong} {
		// Only the listing has read the receipts of a nested root.
		traced, err := query.traceRoot(ctx, &copyRoot{evidence: evidence}, nestedIndexes[evidence])
		if err != nil {
			return nil, err
		}
		lineages = append(lineages, traced...)
	}
	for _, root := range roots {
		traced, err := query.traceRoot(ctx, root, entryIndexes)
		if err != nil {
			return nil, err
		}
		lineages = append(traced, lineages...) // A root that recognizes the origin precedes a nested one.
	}
	if !includesHidden {
		return lineages, nil
	}
	hidden, err := query.traceHidden(ctx, lineages, nestedIndexes[evidenceHidden])
	return append(lineages, hidden...), err
}

// traceHidden covers the entries below a mount that hides its ancestors, at the destinations for which no visible root
// has a lineage in flagged.
func (q lineageQuery) traceHidden(ctx context.Context, flagged []lineage, entryIndexes []int) ([]lineage, error) {
	if len(entryIndexes) == 0 {
		return nil, nil
	}
	flaggedMasks := map[*manifest.Entry]uint32{}
	for _, l := range flagged {
		flaggedMasks[l.entry] |= 1 << l.destinationIndex
	}
	getMask := q.getMask
	q.getMask = func(entry *manifest.Entry) uint32 { return getMask(entry) &^ flaggedMasks[entry] }
	return q.traceRoot(ctx, &copyRoot{evidence: evidenceHidden}, entryIndexes)
}

// A lineageQuery holds the arguments of listLineages.
type lineageQuery struct {
	*OriginalFinder
	entries []manifest.Entry
	getMask func(*manifest.Entry) uint32
}

func (q lineageQuery) traceRoot(ctx context.Context, root *copyRoot, entryIndexes []int) (flagged []lineage, _ error) {
	receipts, evidence, err := q.lookupReceipts(ctx, root, entryIndexes)
	if err != nil {
		return nil, err
	}
	for destinationIndex, destination := range q.spec.GetDestinations() {
		originIDs := listOriginIDs(q.spec.GetSource(), destination, root.prefix)
		isOrigin := root.isCopyOf(originIDs)
		var lineages []lineage
		for i, entryIndex := range entryIndexes {
			l := lineage{
				entry: &q.entries[entryIndex], entryIndex: entryIndex, destinationIndex: destinationIndex,
				sourceReceipt: receipts[i], isHidden: evidence == evidenceHidden,
				namesDestination: receipts[i].IsOrdinaryDelivery() && slices.Contains(originIDs, receipts[i].SourceID),
			}
			mayBeCopy := l.selectFlag(evidence, isOrigin, false) != 0 || evidence != evidenceNone && receipts[i].Key == ""
			if mayBeCopy && q.getMask(l.entry)&(1<<destinationIndex) != 0 {
				lineages = append(lineages, l)
			}
		}
		if err := q.loadHistories(ctx, destinationIndex, lineages); err != nil {
			return nil, err
		}
		isUnattributedOrigin := slices.ContainsFunc(lineages, func(l lineage) bool { return l.provesOrigin() })
		for _, l := range lineages {
			if l.flag = l.selectFlag(evidence, isOrigin, isUnattributedOrigin); l.flag != 0 {
				flagged = append(flagged, l)
			}
		}
	}
	return flagged, nil
}

// lookupReceipts returns the root's receipt of each entry at entryIndexes, and the evidence for those without one.
func (q lineageQuery) lookupReceipts(ctx context.Context, root *copyRoot, entryIndexes []int,
) ([]receipt.Receipt, copyEvidence, error) {
	if root.table == nil {
		return make([]receipt.Receipt, len(entryIndexes)), root.evidence, nil
	}
	keys := make([]string, len(entryIndexes))
	for i, entryIndex := range entryIndexes {
		keys[i] = root.prefix + q.entries[entryIndex].Key
	}
	receipts, err := root.table.LookupKeys(ctx, keys)
	if err != nil {
		return make([]receipt.Receipt, len(keys)), evidenceStrong, selectTransientError(err)
	}
	for i := range receipts {
		if receipts[i].SourceID == q.sourceID {
			receipts[i] = receipt.Receipt{}
		}
	}
	return receipts, root.evidence, nil
}

// loadHistories asks the destination about each key of which the listing has found an object or a receipt.
func (q lineageQuery) loadHistories(ctx context.Context, destinationIndex int, lineages []lineage) error {
	var entryIndexes []int
	for _, l := range lineages {
		if l.entry.MayReplace || l.entry.NeedMask&(1<<destinationIndex) == 0 {
			entryIndexes = append(entryIndexes, l.entryIndex)
		}
	}
	held, err := inspectEntries(ctx, q.destinations[destinationIndex], q.entries, entryIndexes,
		&wire.InspectObjectsRequest{HistoryOnly: true})
	if err != nil {
		return fmt.Errorf("read the history of keys at destination %d: %w", destinationIndex+1, err)
	}
	for i := range lineages {
		lineages[i].held = held[lineages[i].entryIndex]
	}
	return nil
}
