package compare

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/decision"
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
	// inspectMasks holds, by entry index, the destinations that the listing inspects.
	inspectMasks []uint32
	// checked holds the entries whose ListedDigests the listing checks.
	checked []*manifest.Entry
	// exposedMasks holds, by entry index, the destinations at which that is the first key below a directory that grants
	// more than its source, if the job may not update that key. writtenMasks holds those with a receipt of a write.
	exposedMasks, writtenMasks map[int]uint32
	// receiptedKeys is indexed by destination.
	receiptedKeys []receiptedKeys
	copies        *copyDetector
	// hidingMask holds the destinations that hide keys, as in store.KeyHider.
	hidingMask uint32
}

// isSelected reports whether the range has an entry of key that concerns the destination.
func (r *keyRange) isSelected(key string, destinationIndex int) bool {
	index, isFound := manifest.SearchEntries(r.entries, key)
	return isFound && r.entries[index].Decisions[destinationIndex].Action != decision.Omit
}

// A rangeMatcher compares the listing with the inventories.
type rangeMatcher struct {
	*Config
	inventories []*inventoryReader
	startAfter  string
	emit        func(*keyRange) error
	// retiresReceipts is the result of mayRetireReceipts.
	retiresReceipts bool
	// hashed is what the listing has undertaken to hash itself.
	hashed wire.Volume
}

// matchInventories decides on each entry from the destinations' inventories.
func (c *Config) matchInventories(batches pipeline.Stream[[]manifest.Entry]) pipeline.Stream[*keyRange] {
	return func(ctx context.Context, emit func(*keyRange) error) error {
		var fetchers sync.WaitGroup
		defer fetchers.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		retiresReceipts, err := c.mayRetireReceipts(ctx)
		if err != nil {
			return err
		}
		m := &rangeMatcher{
			Config:          c,
			startAfter:      string(c.Checkpoint.GetLastKey()),
			emit:            emit,
			retiresReceipts: retiresReceipts,
		}
		firstKey := max(m.startAfter, findSelectionStart(selectRetirable(&c.matcher, c.options)))
		for _, destination := range c.Destinations {
			inventory := &inventoryReader{
				Config:      c,
				destination: destination,
				calls:       &fetchers,
				pages:       make(chan pageResult, 1),
				offsets:     map[uint32]uint32{},
			}
			inventory.requestPage(ctx, BuildFirstRequest(c.Salt, []byte(firstKey)))
			m.inventories = append(m.inventories, inventory)
		}
		err = batches(ctx, func(entries []manifest.Entry) (err error) {
			c.hasFile.Store(c.hasFile.Load() || slices.ContainsFunc(entries, isSelectedFile))
			for len(entries) > 0 && err == nil {
				entries, err = m.emitRange(ctx, entries, entries[len(entries)-1].Key)
			}
			return err
		})
		if err == nil && c.Cursor.HasAllKeys() {
			err = c.checkWholeListing(ctx)
		}
		if err != nil {
			return err
		}
		return m.emitRemainder(ctx)
	}
}

// emitRemainder covers the rest of the shard, for as long as a destination may have receipts to retire.
func (m *rangeMatcher) emitRemainder(ctx context.Context) error {
	end := m.Cursor.GetLastKey()
	if !m.retiresReceipts {
		return m.emit(
			&keyRange{startAfter: m.startAfter, lastKey: end, nextKey: m.getKeyAfterShard(), copies: m.newCopyDetector(end)},
		)
	}
	for isFinished := end != "" && m.startAfter >= end; !isFinished; isFinished = m.startAfter == end {
		for _, inventory := range m.inventories {
			if inventory.endsAt(m.startAfter) && inventory.findRetirableKey() == "" {
				inventory.page = &wire.ListInventoryResponse{}
			}
		}
		if _, err := m.emitRange(ctx, nil, end); err != nil {
			return err
		}
	}
	return nil
}

// getKeyAfterShard stands for the source's next key after the last one of a shard, or is "" in the last shard.
// A shard ends at a key of the source, so the result is in directories that the source has.
func (c *Config) getKeyAfterShard() string {
	if end := c.Cursor.GetLastKey(); end != "" {
		return end + "\x00"
	}
	return ""
}

// emitRange emits the range up to lastKey or to the end of a page, and returns the entries that follow it.
func (m *rangeMatcher) emitRange(
	ctx context.Context, entries []manifest.Entry, lastKey string,
) ([]manifest.Entry, error) {
	nextKey := ""
	if len(entries) > 0 {
		nextKey = entries[0].Key
	}
	var hidingMask uint32
	for index, inventory := range m.inventories {
		if err := inventory.advancePage(ctx, m.startAfter, nextKey); err != nil {
			return nil, fmt.Errorf("read the inventory of destination %d: %w", index+1, err)
		}
		if pageEnd := string(inventory.page.LastKey); pageEnd != "" && (lastKey == "" || pageEnd < lastKey) {
			lastKey = pageEnd
		}
		if inventory.page.HidesKeys {
			hidingMask |= 1 << index
		}
	}
	count := sort.Search(len(entries), func(i int) bool { return entries[i].Key > lastKey })
	matched := &keyRange{
		startAfter:   m.startAfter,
		lastKey:      lastKey,
		entries:      entries[:count],
		inspectMasks: make([]uint32, count),
		exposedMasks: map[int]uint32{},
		writtenMasks: map[int]uint32{},
		copies:       m.newCopyDetector(lastKey),
		hidingMask:   hidingMask,
	}
	if count < len(entries) {
		matched.nextKey = entries[count].Key
	} else if count == 0 {
		matched.nextKey = m.getKeyAfterShard()
	}
	if err := m.matchEntries(ctx, matched); err != nil {
		return nil, err
	}
	m.startAfter = lastKey
	return entries[count:], m.emit(matched)
}

func (m *rangeMatcher) matchEntries(ctx context.Context, matched *keyRange) error {
	unrecordedMasks := make([]uint32, len(matched.entries))
	var tiered []tieredEntry
	for entryIndex := range matched.entries {
		entry := &matched.entries[entryIndex]
		source := computeFingerprint(m.Salt, &entry.Object, entry.Version)
		state := m.classifySource(entry)
		var archivedDecisions []decision.Decision
		if (state == decision.SourcePresent || state == decision.SourceArchived) && m.needsTier(entry) {
			state = decision.SourcePresent
			archivedDecisions = slices.Clone(entry.Decisions)
			tiered = append(tiered, tieredEntry{entry, archivedDecisions})
		}
		for index := range bitmask.IterateIndexes(entry.GetMask(decision.Inspect)) {
			inventory := m.inventories[index]
			facts, isUnrecorded, err := inventory.matchObject(&entry.Object, source)
			if err != nil {
				return err
			}
			facts.Source = state
			if isUnrecorded {
				unrecordedMasks[entryIndex] |= 1 << index
			}
			setsMode := facts.Copy == decision.CopyUnmodified && state != decision.SourceRecent &&
				state != decision.SourceIncomplete &&
				decision.MaySetMode(facts, m.options)
			if setsMode && inventory.needsModeInspection(&entry.Object) {
				facts = decision.Facts{Source: state}
			}
			if !setsMode && facts.Copy != decision.CopyAbsent && inventory.isFirstExposed(&entry.Object) {
				matched.exposedMasks[entryIndex] |= 1 << index
				if facts.Provenance.IsWritten() {
					matched.writtenMasks[entryIndex] |= 1 << index
				}
			}
			entry.Decisions[index] = decision.Decide(facts, m.options)
			if facts.Source = decision.SourceArchived; archivedDecisions != nil {
				archivedDecisions[index] = decision.Decide(facts, m.options)
			}
		}
	}
	if err := m.resolveTiers(ctx, tiered); err != nil {
		return fmt.Errorf("read the access tiers of the source: %w", err)
	}
	m.scheduleReads(matched, unrecordedMasks)
	return m.findReceiptedKeys(matched)
}

// scheduleReads chooses the objects that the listing hashes. unrecordedMasks is indexed like the entries.
func (m *rangeMatcher) scheduleReads(matched *keyRange, unrecordedMasks []uint32) {
	for entryIndex := range matched.entries {
		entry := &matched.entries[entryIndex]
		if entry.Class == store.ClassOffline && m.options.SkipsArchived && len(entry.ListedDigests) > 0 &&
			!m.isTooRecent(&entry.Object) {
			// No destination counts an object whose listed checksum cannot be checked.
			entry.ListedDigests = nil
			entry.SetDecisions(entry.SelectMask(^decision.Omitting),
				decision.Decision{Action: decision.Defer, Reason: decision.Archived})
		}
		inspectMask, isChecked := m.scheduleHashing(entry, unrecordedMasks[entryIndex])
		matched.inspectMasks[entryIndex] = inspectMask
		if isChecked && !entry.HasReason(decision.SourceFailure) {
			matched.checked = append(matched.checked, entry)
		}
	}
}

func (m *rangeMatcher) classifySource(entry *manifest.Entry) decision.Source {
	switch {
	case m.selection.GetCompleteOnly() && entry.HasReason(decision.Incomplete):
		return decision.SourceIncomplete
	case m.selection.GetCompleteOnly() && entry.HasReason(decision.TooRecent),
		entry.GetMask(decision.Inspect) != 0 && m.isTooRecent(&entry.Object):
		return decision.SourceRecent
	case entry.Class == store.ClassOffline:
		return decision.SourceArchived
	}
	return decision.SourcePresent
}

func (m *rangeMatcher) findReceiptedKeys(matched *keyRange) (err error) {
	if !m.retiresReceipts {
		return nil
	}
	for index, inventory := range m.inventories {
		found := receiptedKeys{destination: m.Destinations[index]}
		if found.missing, err = inventory.takeMissing(matched.lastKey); err != nil {
			return err
		}
		found.missing = slices.DeleteFunc(found.missing, func(record keyRecord) bool {
			return record.facts.Copy == decision.CopyUnrecorded && matched.isSelected(record.key, index)
		})
		if inventory.finishRange(matched.lastKey) {
			found.request = &wire.ListRemovedRequest{
				StartAfter: []byte(max(matched.startAfter, inventory.pageStart)), LastKey: []byte(matched.lastKey),
				Salt: m.Salt, IncludesUnattributed: m.Pass > 1,
			}
			for i := range matched.entries {
				if decided := &matched.entries[i].Decisions[index]; !decided.IsNew && decided.Action != decision.Omit {
					found.request.KeyHashes = append(found.request.KeyHashes, hashKey(m.Salt, matched.entries[i].Key))
				}
			}
		}
		matched.receiptedKeys = append(matched.receiptedKeys, found)
	}
	return nil
}

// reconcileRange makes the calls that the inventories leave necessary.
func (c *Config) reconcileRange(ctx context.Context, reconciler *Reconciler, matched *keyRange) error {
	calls, ctx := errgroup.WithContext(ctx)
	for i := range matched.receiptedKeys {
		calls.Go(func() error {
			keys := &matched.receiptedKeys[i]
			findSent := func(unrecorded []string) ([]bool, error) { return reconciler.findSentKeys(ctx, unrecorded, i) }
			return cmp.Or(keys.resolveUnrecorded(ctx, c.Source, findSent), keys.fetchRemoved(ctx))
		})
	}
	calls.Go(func() error {
		if err := reconciler.hasher.hashEntries(ctx, matched.checked); err != nil {
			return err
		}
		for i := range matched.entries {
			entry := &matched.entries[i]
			matched.inspectMasks[i] &= entry.GetMask(decision.Inspect)
			if entry.SelectMask(decision.Working) != 0 || c.isSentinel(entry.Key) || matched.exposedMasks[i] != 0 {
				if err := matched.copies.markEntry(ctx, entry); err != nil {
					return err
				}
			}
		}
		_, err := reconciler.reconcileEntries(ctx, matched.entries, matched.inspectMasks, duringListing)
		return err
	})
	return calls.Wait()
}
