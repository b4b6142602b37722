package compare

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// An absentMerger inserts the keys that the listing lacks, but that a destination or the previous pass has.
type absentMerger struct {
	*Config
	emit   func([]manifest.Entry) error
	output []manifest.Entry
	// previousKey is the last key of the listing.
	previousKey string
	// keptDirectory is the last directory that the source has, although the listing omits it.
	keptDirectory  string
	failedPrefixes manifest.FailedPrefixes
	// emptyDirectory caches the result of readDirectoryTime.
	emptyDirectory store.Object
	// needed is the next entry that the previous pass had to copy. Its key is empty after the last one.
	needed     manifest.Entry
	nextNeeded func() (manifest.Entry, error, bool)
	// hasWarned means that reportKeptOriginals has done so.
	hasWarned bool
	// lastMount caches findFormerMount within one range. missingMountPoints holds those that a warning has named.
	lastMount          *formerMount
	missingMountPoints []string
}

func (c *Config) addAbsentKeys(ranges pipeline.Stream[*keyRange]) pipeline.Stream[[]manifest.Entry] {
	return func(ctx context.Context, emit func([]manifest.Entry) error) error {
		nextNeeded, stop := iter.Pull2(pipeline.Stream[manifest.Entry](c.listPreviouslyNeeded).Iterate(ctx))
		defer stop()
		m := &absentMerger{
			Config:      c,
			emit:        emit,
			nextNeeded:  nextNeeded,
			previousKey: string(c.Checkpoint.GetLastKey()),
		}
		if err := m.advanceNeeded(); err != nil {
			return err
		}
		m.failedPrefixes = manifest.ReadFailedPrefixes(c.Checkpoint)
		return ranges(ctx, func(matched *keyRange) error {
			defer m.reportKeptOriginals(matched)
			return m.mergeRange(ctx, matched)
		})
	}
}

func (m *absentMerger) reportKeptOriginals(matched *keyRange) {
	index := slices.IndexFunc(matched.surpluses, func(s surplus) bool { return s.hasKeptOriginals })
	if index >= 0 && !m.hasWarned && m.Warn != nil {
		m.hasWarned = true
		m.Warn(fmt.Sprintf("--delete keeps objects at destination %d that may be originals, because they came from a copy; "+
			"if they are not, add --existing revert", index+1))
	}
}

func (m *absentMerger) advanceNeeded() (err error) {
	m.needed, err, _ = m.nextNeeded()
	return err
}

func (m *absentMerger) mergeRange(ctx context.Context, matched *keyRange) error {
	key, err := m.peekKey(ctx, matched, matched.lastKey)
	if err != nil {
		return err
	}
	if key == "" { // The range has no key to insert, so its entries need no copy.
		for i := range matched.entries {
			m.recordListed(&matched.entries[i])
		}
		return m.emit(slices.Clip(matched.entries))
	}
	m.output = make([]manifest.Entry, 0, len(matched.entries))
	m.lastMount = nil
	for i := range matched.entries {
		entry := &matched.entries[i]
		if err := m.mergeThrough(ctx, matched, entry.Key, entry); err != nil {
			return err
		}
		m.output = append(m.output, *entry)
		m.recordListed(entry)
	}
	next := &manifest.Entry{Object: store.Object{Key: matched.nextKey}}
	if err := m.mergeThrough(ctx, matched, matched.lastKey, next); err != nil {
		return err
	}
	return m.emit(m.output)
}

func (m *absentMerger) recordListed(entry *manifest.Entry) {
	m.previousKey = entry.Key
	m.failedPrefixes.AddEntry(entry)
}

// peekKey returns the lowest key that mergeThrough would take for lastKey, or "" if there is none.
func (m *absentMerger) peekKey(ctx context.Context, matched *keyRange, lastKey string) (string, error) {
	key := m.needed.Key
	for i := range matched.surpluses {
		surplusKey, err := matched.surpluses[i].peekKey(ctx)
		if err != nil {
			return "", err
		}
		key = selectLowerKey(key, surplusKey)
	}
	if lastKey != "" && key > lastKey {
		return "", nil
	}
	return key, nil
}

// mergeThrough takes the keys up to lastKey, or all if that is "". next is the next entry of the listing.
func (m *absentMerger) mergeThrough(
	ctx context.Context, matched *keyRange, lastKey string, next *manifest.Entry,
) error {
	for {
		key, err := m.peekKey(ctx, matched, lastKey)
		if key == "" {
			return err
		}
		if err := m.mergeKey(ctx, matched, key, next); err != nil {
			return err
		}
	}
}

func (m *absentMerger) mergeKey(ctx context.Context, matched *keyRange, key string, next *manifest.Entry) error {
	var absence manifest.Absence
	// receiptMask holds the destinations with a receipt of the source version that the previous pass had to copy.
	var receiptMask uint32
	for i := range matched.surpluses {
		if isSameVersion(m.needed.Version, matched.surpluses[i].takeKey(key, &absence)) {
			receiptMask |= matched.surpluses[i].mask
		}
	}
	// A listed key is absent for a destination whose own rules exclude it.
	if excludedMask := absence.MissingMask & next.OmitMask &^ next.DeferMask; key == next.Key && excludedMask != 0 {
		m.output = append(m.output, manifest.Absence{MissingMask: excludedMask, RetireMask: excludedMask}.BuildEntry(key))
	} else if key != next.Key && !m.failedPrefixes.CoverKey(key) {
		if err := m.keepUnmountedCopies(ctx, matched, key, &absence); err != nil {
			return err
		}
		m.appendAbsent(ctx, key, next.Key, absence, receiptMask)
	} else if mask := absence.RemovedMask & absence.RetireMask; key != next.Key && mask != 0 && m.isMatchedSentinel(key) {
		m.output = append(m.output, manifest.BuildUnlistedWithdrawal(key, mask))
	}
	if len(m.output) >= 2*batchEntryCount {
		if err := m.emit(m.output); err != nil {
			return err
		}
		m.output = nil
	}
	if key == m.needed.Key {
		return m.advanceNeeded()
	}
	return nil
}

// mayHaveDirectory reports whether the source may have a directory at key that holds only unselected entries.
// A bucket lists its markers in any case.
func (m *absentMerger) mayHaveDirectory(ctx context.Context, key string) bool {
	if _, isDirectory := storeurl.GetDirectory(m.spec.GetSource().GetUrl()); !isDirectory {
		return false
	}
	_, err := m.Source.Stat(ctx, key)
	return !errors.Is(err, store.ErrNotFound)
}

func (m *absentMerger) appendAbsent(
	ctx context.Context, key, nextKey string, absence manifest.Absence, receiptMask uint32,
) {
	failedMask := m.findVanishedMask(key, nextKey, receiptMask)
	if key == m.needed.Key && m.isMatchedSentinel(key) {
		absence.RetireMask |= m.needed.DeferMask // The withdrawal of a deferred sentinel has become its deletion.
	}
	absence.RemovedMask &^= failedMask
	absence.KeptMask &^= failedMask
	absence.MissingMask &^= failedMask
	absence.RetireMask &^= failedMask
	absence.RefusedMask &^= failedMask
	m.appendRemoved(ctx, key, nextKey, absence)
	if failedMask != 0 {
		omitMask := (1<<len(m.Destinations) - 1) &^ failedMask
		m.output = append(
			m.output,
			manifest.Entry{Object: m.needed.Object, OmitMask: omitMask, Failure: manifest.VanishedFailure},
		)
	}
}

// findVanishedMask returns the destinations at which key fails, because the previous pass had to copy it there.
// A key that was copied counts as removed at the source, unless its transfer failed and the whole source is gone.
func (m *absentMerger) findVanishedMask(key, nextKey string, receiptMask uint32) uint32 {
	switch needed := &m.needed; {
	case key != needed.Key:
		return 0
	case needed.Failure == manifest.VanishedFailure: // The previous pass may not have listed the receipt's destination.
		return (1<<len(m.Destinations) - 1) &^ (needed.OmitMask | receiptMask)
	case needed.Failure != "" && m.previousKey == "" && nextKey == "":
		return (1<<len(m.Destinations) - 1) &^ needed.OmitMask
	default:
		return needed.NeedMask &^ receiptMask
	}
}

func (m *absentMerger) appendRemoved(ctx context.Context, key, nextKey string, absence manifest.Absence) {
	if strings.HasSuffix(key, "/") && (strings.HasPrefix(nextKey, key) || m.mayHaveDirectory(ctx, key)) {
		// A listing omits a directory that has entries.
		absence = manifest.Absence{MissingMask: absence.MissingMask, RetireMask: absence.MissingMask}
		m.keptDirectory = key
	}
	if absence == (manifest.Absence{}) {
		return
	}
	absence.DeletesCopies = m.DeletesRemoved && absence != manifest.Absence{KeptMask: absence.KeptMask}
	for _, sourceKey := range [...]string{m.previousKey, m.keptDirectory, nextKey} {
		absence.KeptDepth = max(absence.KeptDepth, uint16(manifest.CountSharedDirectories(sourceKey, key)))
	}
	entry := absence.BuildEntry(key)
	if absence.DeletesCopies && strings.HasSuffix(m.previousKey, "/") && strings.HasPrefix(key, m.previousKey) {
		entry.ModTime = m.readDirectoryTime(ctx, m.previousKey)
	}
	m.output = append(m.output, entry)
}

// readDirectoryTime returns the modification time of a listed directory, which may precede the checkpoint. It returns
// zero for a bucket's marker, and if the lookup fails.
func (m *absentMerger) readDirectoryTime(ctx context.Context, key string) time.Time {
	if _, isDirectory := storeurl.GetDirectory(m.spec.GetSource().GetUrl()); isDirectory && m.emptyDirectory.Key != key {
		object, _ := m.Source.Stat(ctx, key)
		m.emptyDirectory = store.Object{Key: key, ModTime: object.ModTime}
	}
	return m.emptyDirectory.ModTime
}
