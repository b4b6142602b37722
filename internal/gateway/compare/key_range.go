package compare

import (
	"context"
	"fmt"
	"sort"
	"sync"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"

	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A keyRange is the part of a listing in (startAfter, lastKey]. It lies within one page of each inventory.
type keyRange struct {
	// lastKey is empty in the last range, which has no upper bound.
	startAfter, lastKey string
	// nextKey is the source's first key after the range, if the range does not end at an entry.
	nextKey string
	entries []manifest.Entry
	// undecidedMasks holds, by entry index, the destinations of NeedMask that may have the content.
	undecidedMasks map[int]uint32
	// surpluses is indexed by destination.
	surpluses []surplus
}

// A rangeMatcher compares the listing with the inventories.
type rangeMatcher struct {
	*Config
	inventories []*inventoryReader
	startAfter  string
	emit        func(*keyRange) error
	// hashed is what the listing has undertaken to hash itself.
	hashed wire.Volume
}

// matchInventories sets the NeedMask of each entry from the destinations' inventories.
func (c *Config) matchInventories(batches pipeline.Stream[[]manifest.Entry]) pipeline.Stream[*keyRange] {
	return func(ctx context.Context, emit func(*keyRange) error) error {
		var fetchers sync.WaitGroup
		defer fetchers.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		guarded, err := c.protectReceipts(ctx)
		if err != nil {
			return err
		}
		m := &rangeMatcher{Config: guarded, startAfter: string(c.Checkpoint.GetLastKey()), emit: emit}
		for _, destination := range c.Destinations {
			fetcher := &pageFetcher{
				Config:      c,
				destination: destination,
				calls:       &fetchers,
				pages:       make(chan pageResult, 1),
			}
			fetcher.requestPage(ctx, BuildFirstRequest(c.Salt, []byte(max(m.startAfter, findSelectionStart(&c.matcher)))))
			m.inventories = append(m.inventories, newInventoryReader(c.Salt, fetcher))
		}
		err = c.refuseEmptySource(batches)(ctx, func(entries []manifest.Entry) (err error) {
			for len(entries) > 0 && err == nil {
				entries, err = m.emitRange(ctx, entries, entries[len(entries)-1].Key)
			}
			return err
		})
		if err != nil {
			return err
		}
		return m.emitRemainder(ctx)
	}
}

// emitRemainder covers the keys after the source's last one, for as long as a destination may have receipts to retire.
func (m *rangeMatcher) emitRemainder(ctx context.Context) error {
	if !m.RetiresReceipts {
		return m.emit(&keyRange{startAfter: m.startAfter})
	}
	for {
		for _, inventory := range m.inventories {
			if inventory.endsAt(m.startAfter) && inventory.fetcher.findRetirableKey(inventory.page) == "" {
				inventory.page = &wire.ListInventoryResponse{}
			}
		}
		if _, err := m.emitRange(ctx, nil, ""); err != nil || m.startAfter == "" {
			return err
		}
	}
}

// emitRange emits the range up to lastKey or to the end of a page, and returns the entries that follow it.
func (m *rangeMatcher) emitRange(
	ctx context.Context, entries []manifest.Entry, lastKey string,
) ([]manifest.Entry, error) {
	nextKey := ""
	if len(entries) > 0 {
		nextKey = entries[0].Key
	}
	for index, inventory := range m.inventories {
		if err := inventory.advancePage(ctx, m.startAfter, nextKey); err != nil {
			return nil, fmt.Errorf("read the inventory of destination %d: %w", index+1, err)
		}
		if pageEnd := string(inventory.page.LastKey); pageEnd != "" && (lastKey == "" || pageEnd < lastKey) {
			lastKey = pageEnd
		}
	}
	count := sort.Search(len(entries), func(i int) bool { return entries[i].Key > lastKey })
	matched := &keyRange{
		startAfter:     m.startAfter,
		lastKey:        lastKey,
		entries:        entries[:count],
		undecidedMasks: map[int]uint32{},
	}
	if count < len(entries) {
		matched.nextKey = entries[count].Key
	}
	if err := m.matchEntries(matched); err != nil {
		return nil, err
	}
	m.startAfter = lastKey
	return entries[count:], m.emit(matched)
}

func (m *rangeMatcher) matchEntries(matched *keyRange) error {
	// newMasks holds, by entry index, the destinations that have neither an object nor a receipt of the key.
	newMasks := make([]uint32, len(matched.entries))
	for entryIndex := range matched.entries {
		entry := &matched.entries[entryIndex]
		if entry.Failure != "" {
			continue
		}
		source := computeFingerprint(m.Salt, &entry.Object, entry.Version)
		isTooRecent := m.isTooRecent(&entry.Object)
		var masks [matchProvenance + 1]uint32
		for destinationIndex, inventory := range m.inventories {
			if entry.OmitMask&(1<<destinationIndex) != 0 {
				continue
			}
			result, err := inventory.matchObject(&entry.Object, source, isTooRecent)
			if err != nil {
				return err
			}
			masks[result] |= 1 << destinationIndex
			if inventory.isFromOtherSource() {
				entry.OtherSourceMask |= 1 << destinationIndex
			}
			mayGetNoUpdate := isTooRecent || m.DeliversOnce || m.selection.GetExisting().KeepsExisting()
			if mayGetNoUpdate && result != matchNone && inventory.isFirstExposed(&entry.Object) {
				entry.ExposedMask |= 1 << destinationIndex
			}
		}
		newMasks[entryIndex] = masks[matchNone]
		entry.NeedMask = masks[matchNone] | masks[matchKey] | masks[matchIdentity] | masks[matchUnrecorded]
		entry.MayReplace = entry.NeedMask != masks[matchNone]
		if isTooRecent {
			entry.DeferDelivery(entry.NeedMask)
		}
		if entry.Class == store.ClassOffline && m.selection.GetSkipArchived() && len(entry.ListedDigests) > 0 {
			// No destination counts an object whose listed checksum cannot be checked.
			entry.ListedDigests = nil
			entry.NeedMask = (1<<len(m.inventories) - 1) &^ entry.OmitMask
			entry.MayReplace = entry.MayReplace || masks[matchProvenance] != 0
			entry.DeferDelivery(entry.NeedMask)
		}
		m.scheduleHashing(entry, entry.NeedMask&masks[matchUnrecorded])
		undecidedMask := masks[matchIdentity] | masks[matchUnrecorded]
		// The content that the listing checks must also be that of the receipts.
		if len(entry.ListedDigests) > 0 && entry.CheckMask == 0 && !isTooRecent && masks[matchProvenance] != 0 {
			undecidedMask |= masks[matchProvenance]
			entry.NeedMask |= masks[matchProvenance]
			entry.MayReplace = true
		}
		if mask := entry.NeedMask & undecidedMask; mask != 0 {
			matched.undecidedMasks[entryIndex] = mask
		}
	}
	return m.findSurpluses(matched, newMasks)
}

func (m *rangeMatcher) findSurpluses(matched *keyRange, newMasks []uint32) (err error) {
	if !m.RetiresReceipts {
		return nil
	}
	for index, inventory := range m.inventories {
		found := surplus{destination: m.Destinations[index], mask: 1 << index}
		if found.missing, err = inventory.takeMissing(matched.lastKey); err != nil {
			return err
		}
		if inventory.finishRange(matched.lastKey) {
			found.request = &wire.ListRemovedRequest{
				StartAfter: []byte(max(matched.startAfter, inventory.pageStart)), LastKey: []byte(matched.lastKey),
				Salt: m.Salt, IncludesUnattributed: m.Pass > 1,
			}
			for i := range matched.entries {
				if (newMasks[i]|matched.entries[i].OmitMask)&found.mask == 0 {
					found.request.KeyHashes = append(found.request.KeyHashes, hashKey(m.Salt, matched.entries[i].Key))
				}
			}
		}
		matched.surpluses = append(matched.surpluses, found)
	}
	return nil
}

// reconcileRange makes the calls that the inventories leave necessary.
func (r *Reconciler) reconcileRange(ctx context.Context, matched *keyRange) (*keyRange, error) {
	calls, ctx := errgroup.WithContext(ctx)
	for i := range matched.surpluses {
		calls.Go(func() error { return matched.surpluses[i].fetchRemoved(ctx) })
	}
	calls.Go(func() error {
		if err := r.hasher.checkEntries(ctx, matched.entries); err != nil || len(matched.undecidedMasks) == 0 {
			return err
		}
		getMask := func(i int) uint32 { return matched.undecidedMasks[i] & matched.entries[i].NeedMask }
		if _, err := r.reconcileMasks(ctx, matched.entries, getMask, nil); err != nil || r.originals == nil {
			return err
		}
		return r.originals.protectOriginals(ctx, r.nestedRoots, matched.entries)
	})
	err := calls.Wait()
	for i := range matched.entries {
		r.applyPolicies(&matched.entries[i])
	}
	return matched, err
}

// applyPolicies decides on an entry that is archived, or that would replace other content.
func (r *Reconciler) applyPolicies(entry *manifest.Entry) {
	switch existingMask := entry.ExistingMask & entry.NeedMask; {
	case existingMask == 0:
	case r.selection.GetExisting() == hopcopyv1.ExistingPolicy_EXISTING_POLICY_SKIP:
		entry.DeferDelivery(existingMask)
	case r.selection.GetExisting() != hopcopyv1.ExistingPolicy_EXISTING_POLICY_FAIL:
	case !r.isDryRun && existingMask|entry.OmitMask != 1<<len(r.destinations)-1:
		entry.NeedMask &^= existingMask
		entry.ConflictMask = existingMask
	default:
		entry.FailDestinations(existingMask, manifest.DescribeConflict(existingMask), len(r.destinations))
		entry.ExistingMask |= existingMask
	}
	switch {
	case entry.NeedMask == 0 || entry.Class != store.ClassOffline:
	case r.selection.GetSkipArchived():
		entry.DeferDelivery(entry.NeedMask)
	default:
		entry.FailDestinations(entry.NeedMask, "the object is archived; restore it at the source, or use --archived skip",
			len(r.destinations))
	}
}
