package compare

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// appendExcluded outputs the deletion of key at the destinations that exclude it, and clears their records.
// The rules alone exclude a key, so neither a failed listing nor a missing mount keeps its copy.
func (m *absentMerger) appendExcluded(ctx context.Context, key string, records []keyRecord) error {
	if !slices.ContainsFunc(records, func(record keyRecord) bool { return record.isExcluded }) {
		return nil
	}
	entry := m.buildEntry(key)
	if err := m.matched.copies.markEntry(ctx, &entry); err != nil {
		return err
	}
	for index, record := range records {
		if !record.isExcluded {
			continue
		}
		records[index] = keyRecord{}
		// A copy may be an original only if the job's arguments are swapped, which those of a named partner cannot be.
		isNamed := m.spec.GetDestinations()[index].GetPartner() != ""
		record.facts.Source, record.facts.IsFromCopy = decision.SourceUnselected, entry.IsFromCopy && !isNamed
		// A directory that stays holds no data of its own.
		if decided := decision.Decide(
			record.facts,
			m.options,
		); !strings.HasSuffix(key, "/") ||
			decided.DescribeKeptCopy() == "" {
			entry.Decisions[index] = decided
		}
	}
	for index := range bitmask.IterateIndexes(entry.GetMask(decision.Delete)) {
		depth, err := m.countSelectedDirectories(ctx, key, index)
		if err != nil {
			return err
		}
		entry.KeptDepth = max(entry.KeptDepth, depth)
	}
	if entry.IsSelected() {
		m.output = append(m.output, entry)
	}
	return nil
}

// selectedDirectories finds the directories of the source that have a key for one destination.
type selectedDirectories struct {
	// isSelected caches the directories of the last key.
	isSelected map[string]bool
}

// countSelectedDirectories returns the number of directories above key that a deletion at the destination must not
// remove, because the job may write to them at the same time.
func (m *absentMerger) countSelectedDirectories(ctx context.Context, key string, index int) (depth uint16, err error) {
	location := m.spec.GetDestinations()[index]
	if _, isDirectory := storeurl.GetDirectory(location.GetUrl()); !isDirectory {
		return 0, nil
	}
	if m.selectedDirectories == nil {
		m.selectedDirectories = make([]selectedDirectories, len(m.Destinations))
	}
	cache := &m.selectedDirectories[index]
	if cache.isSelected == nil {
		cache.isSelected = map[string]bool{}
	}
	maps.DeleteFunc(cache.isSelected, func(prefix string, _ bool) bool { return !strings.HasPrefix(key, prefix) })
	for prefix := range manifest.IterateParents(key) {
		if _, isCached := cache.isSelected[prefix]; !isCached {
			if cache.isSelected[prefix], err = m.hasSelectedKey(ctx, prefix, m.destinationMatchers[index]); err != nil {
				return 0, fmt.Errorf("list the source directory %q: %w", prefix, err)
			}
		}
		if !cache.isSelected[prefix] {
			break
		}
		depth++
	}
	return depth, nil
}

// hasSelectedKey reports whether the source may have a key with prefix that the job and own include, or that concerns
// another job.
func (c *Config) hasSelectedKey(ctx context.Context, prefix string, own *selection.Matcher) (bool, error) {
	if !c.matcher.GetDirectories().ContainsKey(prefix) {
		return true, nil
	} else if !c.matcher.IsIncluded(prefix, true) || !own.IsIncluded(prefix, true) {
		return false, nil
	}
	keys := store.KeyRange{StartAfter: strings.TrimSuffix(prefix, "/"), LastKey: selection.FindDirectoryEnd(prefix)}
	for object, err := range c.Source.List(ctx, keys) {
		if err != nil {
			return true, ignoreObjectFailure(err)
		} else if strings.HasPrefix(object.Key, prefix) && c.matcher.IsIncluded(object.Key, false) && own.IsIncluded(object.Key, false) {
			return true, nil
		}
	}
	return false, ctx.Err()
}
