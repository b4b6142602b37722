package compare

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/shard"
	"github.com/hopcopy/hopcopy/internal/store"
)

// An absentMerger inserts the keys that the listing lacks, but that a destination or the previous pass has.
type absentMerger struct {
	*Config
	emit   func([]manifest.Entry) error
	output []manifest.Entry
	// matched is the current range.
	matched *keyRange
	// previousKey is the last key of the listing.
	previousKey string
	// keptDirectory is the last directory that the source has, although the listing omits it.
	keptDirectory  string
	failedPrefixes manifest.FailedPrefixes
	// emptyDirectory is the last directory whose time describeKeptDirectories has read.
	emptyDirectory store.Object
	// needed is the next entry that the previous pass had to copy. Its key is empty after the last one.
	needed     manifest.Entry
	nextNeeded func() (manifest.Entry, error, bool)
	// lastMount caches findFormerMount within one range.
	lastMount *formerMount
	// selectedDirectories is indexed by destination. It is nil until appendExcluded needs it.
	selectedDirectories []selectedDirectories
	hiddenKeys          *hiddenKeyFinder
}

func (c *Config) addAbsentKeys(ranges pipeline.Stream[*keyRange]) pipeline.Stream[[]manifest.Entry] {
	return func(ctx context.Context, emit func([]manifest.Entry) error) (err error) {
		keys := store.KeyRange{StartAfter: string(c.Checkpoint.GetLastKey()), LastKey: c.Cursor.GetLastKey()}
		needed := c.PreviousPasses.StreamNeeded(keys, c.hasSentinelGlobs(), func(err error) {
			c.warnOnce(nil, "an earlier listing is damaged, so the job may not report an uncopied key that has since left "+
				"the source: %v", err)
		})
		nextNeeded, stop := iter.Pull2(needed.Iterate(ctx))
		defer stop()
		m := &absentMerger{Config: c, emit: emit, nextNeeded: nextNeeded, previousKey: keys.StartAfter}
		m.failedPrefixes = slices.Clone(c.Checkpoint.GetFailedPrefixes())
		m.hiddenKeys = newHiddenKeyFinder(c.Source, c.KeyHider)
		if m.needed, err, _ = nextNeeded(); err != nil {
			return err
		}
		return ranges(ctx, func(matched *keyRange) error { return m.mergeRange(ctx, matched) })
	}
}

func (m *absentMerger) mergeRange(ctx context.Context, matched *keyRange) error {
	m.matched, m.lastMount = matched, nil
	key, err := m.peekKey(ctx, matched.lastKey)
	if err != nil {
		return err
	}
	if key == "" && len(matched.exposedMasks) == 0 { // The range has no entry to insert, so its entries need no copy.
		for i := range matched.entries {
			m.recordListed(&matched.entries[i])
		}
		return m.emit(slices.Clip(matched.entries))
	}
	m.output = make([]manifest.Entry, 0, len(matched.entries))
	for i := range matched.entries {
		entry := &matched.entries[i]
		if err := m.mergeThrough(ctx, entry.Key, entry); err != nil {
			return err
		}
		if mask := matched.findRestrictedMask(i); mask != 0 {
			m.appendEntry(entry.Key, mask, decision.Decision{Action: decision.Restrict}).ParentModes = entry.ParentModes
		}
		m.output = append(m.output, *entry)
		m.recordListed(entry)
	}
	if err := m.mergeThrough(ctx, matched.lastKey, new(manifest.BuildKeyEntry(matched.nextKey, 0))); err != nil {
		return err
	}
	return m.emit(m.output)
}

func (m *absentMerger) recordListed(entry *manifest.Entry) {
	m.previousKey = entry.Key
	m.failedPrefixes.AddEntry(entry)
}

func (m *absentMerger) buildEntry(key string) manifest.Entry {
	return manifest.BuildKeyEntry(key, manifest.RoleAbsent, make([]decision.Decision, len(m.Destinations))...)
}

// appendEntry outputs an entry with manifest.RoleAbsent that has decided at the destinations of mask.
func (m *absentMerger) appendEntry(key string, mask uint32, decided decision.Decision) *manifest.Entry {
	m.output = append(m.output, m.buildEntry(key))
	entry := &m.output[len(m.output)-1]
	entry.SetDecisions(mask, decided)
	return entry
}

// peekKey returns the lowest key that mergeThrough would take for lastKey, or "" if there is none.
func (m *absentMerger) peekKey(ctx context.Context, lastKey string) (string, error) {
	key := m.needed.Key
	for i := range m.matched.receiptedKeys {
		receiptedKey, err := m.matched.receiptedKeys[i].peekKey(ctx)
		if err != nil {
			return "", err
		}
		key = selectLowerKey(key, receiptedKey)
	}
	if lastKey != "" && key > lastKey {
		return "", nil
	}
	return key, nil
}

// mergeThrough takes the keys up to lastKey, or all if that is "". next is the next entry of the listing.
func (m *absentMerger) mergeThrough(ctx context.Context, lastKey string, next *manifest.Entry) error {
	for {
		key, err := m.peekKey(ctx, lastKey)
		if key == "" {
			return err
		}
		if err = m.mergeKey(ctx, key, next); err == nil && key == m.needed.Key {
			m.needed, err, _ = m.nextNeeded()
		}
		if err == nil && len(m.output) >= 2*batchEntryCount {
			err, m.output = m.emit(m.output), nil
		}
		if err != nil {
			return err
		}
	}
}

func (m *absentMerger) mergeKey(ctx context.Context, key string, next *manifest.Entry) error {
	records := make([]keyRecord, len(m.Destinations))
	for index := range m.matched.receiptedKeys {
		records[index] = m.matched.receiptedKeys[index].takeKey(key)
	}
	if err := m.appendExcluded(ctx, key, records); err != nil {
		return err
	}
	var missingMask, withdrawnMask uint32
	for index := range records {
		if facts := records[index].facts; facts.Copy == decision.CopyAbsent {
			missingMask |= 1 << index
		} else if facts.Provenance.IsWritten() && (!facts.IsRetired || m.options.DeletesRemoved) {
			withdrawnMask |= 1 << index
		}
	}
	switch {
	case key == next.Key: // A listed key is absent for a destination whose own rules exclude it.
		if mask := missingMask & next.GetMask(decision.Omit); mask != 0 {
			m.appendEntry(key, mask,
				decision.Decide(decision.Facts{Source: decision.SourceAbsent, Copy: decision.CopyAbsent}, m.options))
		}
	case !m.failedPrefixes.CoverKey(key):
		if isHidden, err := m.failHiddenKey(ctx, key, records); isHidden || err != nil {
			return err
		}
		return m.appendAbsent(ctx, key, next.Key, records)
	case withdrawnMask != 0 && m.isMatchedSentinel(key): // Its directory could not be listed.
		m.appendEntry(key, withdrawnMask, decision.Decision{Action: decision.Withdraw, Reason: decision.Unselected})
	}
	return nil
}

// appendAbsent outputs the removal of key, and then its failure at the destinations where it has vanished.
func (m *absentMerger) appendAbsent(ctx context.Context, key, nextKey string, records []keyRecord) error {
	vanishedMask := m.applyPreviousPass(key, nextKey, records)
	entry := m.buildEntry(key)
	decideRemoval := func(mask uint32, source decision.Source) {
		for index := range bitmask.IterateIndexes(mask) {
			facts := records[index].facts
			facts.Source, facts.IsFromCopy = source, entry.IsFromCopy
			if facts.Copy == decision.CopyAbsent {
				facts.Source = decision.SourceAbsent
			} else if source == decision.SourceUnmounted && strings.HasSuffix(key, "/") {
				facts.Source = decision.SourceUnknown // With --delete, the retirement of a directory drops its receipt.
			}
			entry.Decisions[index] = decision.Decide(facts, m.options)
		}
	}
	removedMask := (1<<len(records) - 1) &^ vanishedMask
	decideRemoval(removedMask, decision.SourceAbsent)
	if strings.HasSuffix(key, "/") && (strings.HasPrefix(nextKey, key) || m.mayHaveDirectory(ctx, key)) {
		decideRemoval(removedMask, decision.SourceUnknown) // A listing omits a directory that has entries.
		m.keptDirectory = key
	}
	if entry.GetMask(decision.Delete) != 0 { // Only a deletion justifies the lookups of the remaining facts.
		source, err := m.classifyMount(ctx, key)
		if err = cmp.Or(err, m.matched.copies.markEntry(ctx, &entry)); err != nil {
			return err
		}
		decideRemoval(removedMask, source)
	}
	for index, decided := range entry.Decisions {
		if decided.Reason == decision.PossibleOriginal {
			m.warnOnce(nil, "--delete keeps objects at %s, such as %q, because the source has a %s directory "+
				"in or above theirs, and so is itself a copy; if they are no originals, add --existing replace",
				m.spec.FormatDestination(index), key, store.MetadataDirectory)
		} else if decided.Action == decision.Delete && records[index].hasUnknownMount {
			decideRemoval(1<<index, decision.SourceUnmounted)
			m.warnOnce(index, "--delete keeps %q and any other copy at %s whose job has no record of the "+
				"source's mounts there, as after an upgrade, so one may be missing; check that every file system of the "+
				"source is mounted, and repeat the command once with --confirm-mounts", key, m.spec.FormatDestination(index))
		}
	}
	if entry.IsSelected() {
		m.describeKeptDirectories(ctx, &entry, nextKey)
		m.output = append(m.output, entry)
	}
	if vanishedMask != 0 {
		failure := decision.Decide(decision.Facts{Source: decision.SourceVanished}, m.options)
		vanished := m.appendEntry(key, vanishedMask, failure)
		vanished.Object, vanished.Role = m.needed.Object, manifest.RoleWhole
	}
	return nil
}

// applyPreviousPass returns the destinations at which key fails, because the previous pass had to copy it there.
// A key that was copied counts as removed at the source, unless its transfer failed and the whole source is gone.
func (m *absentMerger) applyPreviousPass(key, nextKey string, records []keyRecord) (vanishedMask uint32) {
	if key != m.needed.Key {
		return 0
	}
	isSourceLost := m.previousKey == "" && nextKey == "" && m.needed.HasReason(decision.TransferFailure)
	for index, previous := range m.needed.Decisions {
		if isSourceLost && !decision.Omitting.Contains(previous.Action) ||
			shard.WasNeeded(previous) && !isSameVersion(m.needed.Version, records[index].sourceVersion) {
			vanishedMask |= 1 << index
		}
	}
	return vanishedMask
}

// mayHaveDirectory reports whether the source may have a directory at key that holds only unselected entries.
// A bucket lists its markers in any case.
func (m *absentMerger) mayHaveDirectory(ctx context.Context, key string) bool {
	if m.knownMounts == nil {
		return false
	}
	_, err := m.Source.Stat(ctx, key)
	return !errors.Is(err, store.ErrNotFound)
}

// describeKeptDirectories sets the KeptDepth of a removed key, and the time of an empty directory above it.
func (m *absentMerger) describeKeptDirectories(ctx context.Context, entry *manifest.Entry, nextKey string) {
	for _, sourceKey := range [...]string{m.previousKey, m.keptDirectory, nextKey} {
		entry.KeptDepth = max(entry.KeptDepth, uint16(manifest.CountSharedDirectories(sourceKey, entry.Key)))
	}
	if !m.options.DeletesRemoved || m.knownMounts == nil || !strings.HasSuffix(m.previousKey, "/") ||
		!strings.HasPrefix(entry.Key, m.previousKey) {
		return
	}
	if m.emptyDirectory.Key != m.previousKey { // It may precede the checkpoint. The time stays zero if the lookup fails.
		object, _ := m.Source.Stat(ctx, m.previousKey)
		m.emptyDirectory = store.Object{Key: m.previousKey, ModTime: object.ModTime}
	}
	entry.ModTime = m.emptyDirectory.ModTime
}
